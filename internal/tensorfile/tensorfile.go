// Package tensorfile tells whether a file of tensors has been cut short, in the formats other than safetensors that say where they end.
//
// It reads only structure, and no tensor. A file that it does not understand is never called cut.
package tensorfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"path"
	"regexp"
	"strconv"
	"strings"
)

// IsCut reports whether a file ends before its format says that it does. The name matters only for formats that have no signature.
func IsCut(name string, file io.ReaderAt, size int64) (bool, error) {
	c := &cursor{file: file, size: size}
	head, extension := string(c.read(min(size, 8))), strings.ToLower(path.Ext(name))
	switch c.at = 0; {
	case c.err != nil || size == 0:
	case strings.HasPrefix(zipStart, head[:min(len(head), len(zipStart))]):
		walkZip(c)
	case strings.HasPrefix(head, "GGUF"):
		walkGGUF(c)
	case strings.HasPrefix(head, "\x93NUMPY"):
		walkNumPy(c)
	case head == "\x89HDF\r\n\x1a\n":
		walkHDF5(c)
	case extension == ".msgpack" && (head[0]&0xf0 == 0x80 || head[0] == 0xde): // a map
		walkMessagePack(c)
	case (extension == ".onnx" || extension == ".pb") && (head[0] == 0x08 || head[0] == 0x0a): // the first field
		walkProtobuf(c)
	case len(head) > 1 && head[0] == pickleProtocol && 2 <= head[1] && head[1] <= 5:
		walkPickle(c)
	}
	if isCut := errors.Is(c.err, errCut); isCut || errors.Is(c.err, errForeign) {
		return isCut, nil
	}
	return false, c.err
}

const zipStart = "PK\x03\x04"

// walkZip looks for the record that is written last. Only zeros may follow that. Torch, NumPy and Keras save such archives. It reads no
// directory, since a .distcp file is many archives in a row.
func walkZip(c *cursor) {
	const end, endSize, maxComment = "PK\x05\x06", 22, 1<<16 - 1
	c.at = max(c.size-endSize-maxComment, 0)
	tail := c.read(c.size - c.at)
	padding := len(bytes.TrimRight(tail, "\x00"))
	for at := len(tail) - endSize; at >= 0; at-- {
		if string(tail[at:at+len(end)]) == end {
			if next := at + endSize + int(binary.LittleEndian.Uint16(tail[at+endSize-2:])); padding <= next && next <= len(tail) {
				return
			}
		}
	}
	c.stop(errCut)
}

// numPyHeader matches an array of numbers, and gives their size and its shape.
var numPyHeader = regexp.MustCompile(`'descr': '[<>|][biufcV](\d+)'.*'shape': \(([\d, ]*)\)`)

func walkNumPy(c *cursor) {
	c.skip(6)
	lengthSize := min(2*c.little(1), 4) // by the major version
	c.skip(1)
	header := numPyHeader.FindSubmatch(c.text(c.little(int64(lengthSize))))
	if header == nil {
		c.stop(errForeign)
		return
	}
	size := uint64(1)
	for factor := range strings.FieldsFuncSeq(string(header[1])+","+string(header[2]), func(r rune) bool { return r == ',' || r == ' ' }) {
		number, _ := strconv.ParseUint(factor, 10, 64) // Past the range, it is the greatest.
		size *= number
	}
	c.skip(size)
}

// walkHDF5 reads the superblock, which has the file's length once its writer has closed it.
func walkHDF5(c *cursor) {
	c.skip(8)
	version := c.little(1)
	// These lie before the size of an address, and between that and the first address.
	before, after := uint64(0), uint64(2)
	if version < 2 {
		before, after = 4, 10+4*version
	}
	c.skip(before)
	addressSize := c.little(1)
	if version > 3 || addressSize > 8 {
		c.stop(errForeign)
	}
	c.skip(after + 2*addressSize)
	if c.little(int64(addressSize)) != uint64(c.size) {
		c.stop(errCut)
	}
}

// walkProtobuf passes over the fields of one message. A model is one of those, so a cut is almost never between two.
func walkProtobuf(c *cursor) {
	for c.err == nil && c.at < c.size {
		switch c.varint() & 7 {
		case 0:
			c.varint()
		case 1:
			c.skip(8)
		case 2:
			c.skip(c.varint())
		case 5:
			c.skip(4)
		default:
			c.stop(errForeign)
		}
	}
}

// walkMessagePack passes over one value, as Flax saves it.
func walkMessagePack(c *cursor) {
	for left := uint64(1); left > 0 && c.err == nil; left-- {
		switch kind := c.little(1); {
		case kind < 0x80 || kind >= 0xe0 || 0xc0 <= kind && kind <= 0xc3: // The kind is the value.
		case kind < 0x90:
			left += 2 * (kind & 0x0f)
		case kind < 0xa0:
			left += kind & 0x0f
		case kind < 0xc0:
			c.skip(kind & 0x1f)
		case kind <= 0xc6: // bytes
			c.skip(c.big(1 << (kind - 0xc4)))
		case kind <= 0xc9: // an extension, such as an array
			c.skip(c.big(1<<(kind-0xc7)) + 1)
		case kind <= 0xd3: // a number
			c.skip(1 << (kind & 3))
		case kind <= 0xd8: // an extension of a fixed size
			c.skip(1<<(kind-0xd4) + 1)
		case kind <= 0xdb: // a text
			c.skip(c.big(1 << (kind - 0xd9)))
		case kind <= 0xdd:
			left += c.big(2 << (kind - 0xdc))
		default:
			left += 2 * c.big(2<<(kind-0xde))
		}
	}
}
