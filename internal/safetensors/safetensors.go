// Package safetensors finds the tensors in a file of the safetensors format.
//
// Such a file starts with the length of its header, as eight little-endian bytes. The header is a JSON object that
// gives each tensor's type and its place in the rest of the file.
package safetensors

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"slices"
)

// These bound the memory and time that a file can make its reader spend.
const (
	maxHeader  = 16 << 20
	maxEntries = 1 << 17
)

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

// parse reads a header whose offsets count from dataStart. It takes one entry at a time, and keeps only the tensors.
func parse(header []byte, dataStart, size int64) ([]Tensor, error) {
	if !json.Valid(header) {
		return nil, ErrFormat
	}
	entries := json.NewDecoder(bytes.NewReader(header))
	_, _ = entries.Token() // the opening brace
	var tensors []Tensor
	for count := 0; entries.More(); count++ {
		token, _ := entries.Token()
		name, _ := token.(string)
		var entry struct {
			Type    string   `json:"dtype"`
			Offsets [2]int64 `json:"data_offsets"`
		}
		var err error
		if name == "__metadata__" {
			err = entries.Decode(new(json.RawMessage))
		} else {
			err = entries.Decode(&entry)
		}
		from, to := entry.Offsets[0], entry.Offsets[1]
		if err != nil || count == maxEntries || from < 0 || to < from || to > size-dataStart {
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
