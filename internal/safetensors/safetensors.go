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
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
)

// These bound the memory and time that a file can make its reader spend.
const (
	// maxHeader is the reference reader's limit.
	maxHeader = 100_000_000
	// maxEntries is more than a valid header can have, since each entry names a type, a shape and two offsets.
	maxEntries = maxHeader / 48
)

const (
	prefixLength = 8
	jsonSpace    = " \t\r\n"
)

// ErrFormat means that a file is not in the safetensors format.
var ErrFormat = errors.New("not a safetensors file")

// ShortError means that a file starts as a safetensors file, and ends before its header says. It matches [ErrFormat].
type ShortError struct {
	// Size is the file's size. Needed is the least size that the header allows.
	Size, Needed int64
}

func (e ShortError) Error() string {
	return fmt.Sprintf("the file has %d bytes, and its header needs at least %d", e.Size, e.Needed)
}

func (ShortError) Unwrap() error { return ErrFormat }

// Tensor is one tensor of a file.
type Tensor struct {
	Name, Type string
	// Start and End are offsets in the file.
	Start, End int64
	// Before is how many bytes the rows before this one's take, if it is known to be a slice of a larger tensor.
	Before int64
}

// Tensors returns the tensors of a file that are not empty, in the order in which they lie. They do not overlap.
// The error is ErrFormat or a ShortError, or comes from the file.
func Tensors(file io.ReaderAt, size int64) ([]Tensor, error) {
	header, err := readHeader(file, size)
	if err != nil {
		return nil, err
	}
	tensors, end, err := parse(header, prefixLength+int64(len(header)))
	if err == nil && end > size {
		return nil, ShortError{size, end}
	}
	return tensors, err
}

// Names returns the names of all of a file's tensors, sorted. The error is as for [Tensors].
func Names(file io.ReaderAt, size int64) ([]string, error) {
	header, err := readHeader(file, size)
	if err != nil {
		return nil, err
	}
	var entries map[string]struct{}
	if json.Unmarshal(header, &entries) != nil {
		return nil, ErrFormat
	}
	delete(entries, "__metadata__")
	return slices.Sorted(maps.Keys(entries)), nil
}

func readHeader(file io.ReaderAt, size int64) ([]byte, error) {
	var start [prefixLength + 1]byte
	if size < prefixLength {
		return nil, ErrFormat
	}
	start[prefixLength] = '{' // The file may end right after the length.
	if n, err := file.ReadAt(start[:], 0); int64(n) < min(size, int64(len(start))) {
		return nil, err
	}
	length, first := binary.LittleEndian.Uint64(start[:]), start[prefixLength]
	mayBeObject := first == '{' || bytes.IndexByte([]byte(jsonSpace), first) >= 0
	if length == 0 || length > maxHeader || !mayBeObject {
		return nil, ErrFormat
	}
	dataStart := prefixLength + int64(length)
	if dataStart > size {
		return nil, ShortError{size, dataStart}
	}
	header := make([]byte, length)
	if n, err := file.ReadAt(header, prefixLength); n < len(header) {
		return nil, err
	}
	return header, nil
}

// parse reads a header whose offsets count from dataStart. It takes one entry at a time, and keeps only the tensors.
// End is the file offset at which the header says that the data ends.
func parse(header []byte, dataStart int64) (tensors []Tensor, end int64, _ error) {
	if !json.Valid(header) || bytes.TrimLeft(header, jsonSpace)[0] != '{' {
		return nil, 0, ErrFormat
	}
	entries := json.NewDecoder(bytes.NewReader(header))
	_, _ = entries.Token() // the opening brace
	var metadata json.RawMessage
	var shapes []json.RawMessage
	for count := 0; entries.More(); count++ {
		token, _ := entries.Token()
		name, _ := token.(string)
		var entry struct {
			Type    string          `json:"dtype"`
			Offsets [2]int64        `json:"data_offsets"`
			Shape   json.RawMessage `json:"shape"`
		}
		var err error
		if name == "__metadata__" {
			err = entries.Decode(&metadata)
		} else {
			err = entries.Decode(&entry)
		}
		from, to := entry.Offsets[0], entry.Offsets[1]
		isRange := 0 <= from && from <= to && to <= math.MaxInt64-dataStart
		if err != nil || count == maxEntries || !isRange {
			return nil, 0, ErrFormat
		}
		if end = max(end, dataStart+to); to > from {
			tensors = append(tensors, Tensor{Name: name, Type: entry.Type, Start: dataStart + from, End: dataStart + to})
			shapes = append(shapes, entry.Shape)
		}
	}
	placeSlices(tensors, shapes, metadata)
	slices.SortFunc(tensors, func(a, b Tensor) int { return cmp.Compare(a.Start, b.Start) })
	for i := 1; i < len(tensors); i++ {
		if tensors[i].Start < tensors[i-1].End {
			return nil, 0, ErrFormat
		}
	}
	return tensors, end, nil
}
