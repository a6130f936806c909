// Package safetensors finds the tensors in a file of the safetensors format.
//
// Such a file starts with the length of its header, as eight little-endian bytes. The header is a JSON object that
// gives each tensor's type and its place in the rest of the file.
package safetensors

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"slices"
)

// maxHeader bounds the memory that a file can make its reader spend. It is enough for about 100,000 tensors.
const maxHeader = 16 << 20

// ErrFormat means that a file is not in the safetensors format.
var ErrFormat = errors.New("not a safetensors file")

// Tensor is one tensor of a file.
type Tensor struct {
	Name, Type string
	// Start and End are offsets in the file.
	Start, End int64
}

// Tensors returns the tensors of a file that are not empty, in the order in which they lie. They do not overlap.
// The error is ErrFormat, or comes from the file.
func Tensors(file io.ReaderAt, size int64) ([]Tensor, error) {
	const prefixLength = 8
	var start [prefixLength + 1]byte
	if size < int64(len(start)) {
		return nil, ErrFormat
	}
	if n, err := file.ReadAt(start[:], 0); n < len(start) {
		return nil, err
	}
	length := binary.LittleEndian.Uint64(start[:])
	if length > uint64(min(maxHeader, size-prefixLength)) || start[prefixLength] != '{' {
		return nil, ErrFormat
	}
	header := make([]byte, length)
	if n, err := file.ReadAt(header, prefixLength); n < len(header) {
		return nil, err
	}
	return parse(header, prefixLength+int64(length), size)
}

// parse reads a header whose offsets count from dataStart.
func parse(header []byte, dataStart, size int64) ([]Tensor, error) {
	var entries map[string]json.RawMessage
	if json.Unmarshal(header, &entries) != nil {
		return nil, ErrFormat
	}
	delete(entries, "__metadata__")
	var tensors []Tensor
	for name, text := range entries {
		var entry struct {
			Type    string   `json:"dtype"`
			Offsets [2]int64 `json:"data_offsets"`
		}
		err := json.Unmarshal(text, &entry)
		from, to := entry.Offsets[0], entry.Offsets[1]
		if err != nil || from < 0 || to < from || to > size-dataStart {
			return nil, ErrFormat
		}
		if to > from {
			tensors = append(tensors, Tensor{Name: name, Type: entry.Type, Start: dataStart + from, End: dataStart + to})
		}
	}
	slices.SortFunc(tensors, func(a, b Tensor) int { return cmp.Compare(a.Start, b.Start) })
	for i := 1; i < len(tensors); i++ {
		if tensors[i].Start < tensors[i-1].End {
			return nil, ErrFormat
		}
	}
	return tensors, nil
}
