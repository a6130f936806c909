package coding

import (
	"cmp"
	"errors"
	"hash/maphash"
	"io"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/safetensors"
)

// tensor is a range of a file that other files may have another version of.
type tensor struct {
	// name is a hash of the tensor's name and type. Its shape is left out, so that an embedding
	// that has gained rows still matches in the others.
	name       uint64
	start, end int64
	// origin is the offset at which the whole tensor would start. It is before start if this is one rank's slice.
	origin int64
}

func (t tensor) contains(offset int64) bool { return t.start <= offset && offset < t.end }

var nameSeed = maphash.MakeSeed()

// readTensors returns a file's tensors in the order in which they lie, or none if it is of another format.
// The error comes from the file.
func readTensors(file io.ReaderAt, size int64) ([]tensor, error) {
	all, err := safetensors.Tensors(file, size)
	if errors.Is(err, safetensors.ErrFormat) {
		return nil, nil
	}
	shortest := int64(minProbeLength)
	if int64(len(all)) > max(fewTensors, size/bytesPerTensor) {
		shortest = bytesPerTensor
	}
	var tensors []tensor
	for _, t := range all {
		if t.End-t.Start >= shortest {
			name := maphash.Comparable(nameSeed, [2]string{t.Name, t.Type})
			tensors = append(tensors, tensor{name: name, start: t.Start, end: t.End, origin: t.Start - t.Before})
		}
	}
	return tensors, err
}

// readHeader reports whether the base's header has been read. It reads it, unless the deadline has passed.
func (b *base) readHeader(h *headers, deadline time.Time) bool {
	if b.tensors.Load() == nil && time.Now().Before(deadline) {
		// A header that cannot be read is not tried again. That only loses the file as a base.
		tensors, _ := h.tensors(b.key, b)
		tensors = slices.SortedFunc(slices.Values(tensors), func(a, b tensor) int { return cmp.Compare(a.name, b.name) })
		b.tensors.Store(&tensors)
	}
	return b.tensors.Load() != nil
}

// sameTensors matches a range that starts in the first of some tensors with the base's version of that tensor. The match
// goes on through those that follow it in both files, so that thousands of small tensors make few blocks. The base's header
// has been read.
func (b *base) sameTensors(tensors []tensor, start, end int64) (match, bool) {
	theirs, m := *b.tensors.Load(), match{base: b, start: start}
	for n, t := range tensors {
		i, found := slices.BinarySearchFunc(theirs, t.name, func(t tensor, name uint64) int { return cmp.Compare(t.name, name) })
		if !found || t.start >= end {
			break
		}
		shift := theirs[i].origin - t.origin
		if (n > 0 && shift != m.shift) || !theirs[i].contains(max(start, t.start)+shift) {
			break
		}
		if m.shift, m.end = shift, min(end, t.end, theirs[i].end-shift); m.end < t.end {
			break
		}
	}
	return m, m.end > m.start
}
