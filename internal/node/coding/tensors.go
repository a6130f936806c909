package coding

import (
	"cmp"
	"errors"
	"hash/maphash"
	"io"
	"slices"

	"github.com/kettle-swarm/kettle/internal/safetensors"
)

// tensor is a range of a file that other files may have another version of.
type tensor struct {
	// name is a hash of the tensor's name and type. Its shape is left out, so that an embedding
	// that has gained rows still matches in the others.
	name       uint64
	start, end int64
}

// unnamed stands for all of a file whose tensors are not known. It matches other files of the same size.
const unnamed = 0

var nameSeed = maphash.MakeSeed()

// readTensors returns a file's tensors in the order in which they lie, or none if it is of another format.
// The error comes from the file.
func readTensors(file io.ReaderAt, size int64) ([]tensor, error) {
	all, err := safetensors.Tensors(file, size)
	if errors.Is(err, safetensors.ErrFormat) {
		return nil, nil
	}
	var tensors []tensor
	for _, t := range all {
		if t.End-t.Start >= minTensorSize && len(tensors) < maxTensors {
			name := maphash.Comparable(nameSeed, [2]string{t.Name, t.Type}) | 1
			tensors = append(tensors, tensor{name: name, start: t.Start, end: t.End})
		}
	}
	return tensors, err
}

// find returns the base's version of a tensor. It reads the header if it has not yet.
func (b *base) find(h *headers, name uint64) (tensor, bool) {
	if b.tensors.Load() == nil {
		// A header that cannot be read is not tried again. That only loses the file as a base.
		tensors, _ := h.tensors(b.key, b)
		tensors = slices.SortedFunc(slices.Values(tensors), func(a, b tensor) int { return cmp.Compare(a.name, b.name) })
		b.tensors.Store(&tensors)
	}
	tensors := *b.tensors.Load()
	i, found := slices.BinarySearchFunc(tensors, name, func(t tensor, name uint64) int { return cmp.Compare(t.name, name) })
	if !found {
		return tensor{}, false
	}
	return tensors[i], true
}
