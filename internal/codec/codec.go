// Package codec shrinks model weights without loss, alone or as differences from a base that the receiver holds.
//
// A frame is a sequence of blocks, each coded by the method that suits its bytes. The encoder looks only at the bytes,
// so it works on any file format. docs/reference/protocol.md specifies the frames.
//
// The functions are pure and safe for concurrent use. [Decode] accepts any input: it never writes outside its buffer,
// and its time and memory are bounded by the lengths of the frame and the buffer.
package codec

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// MaxLength is the most that a frame may decode to.
const MaxLength = 256 << 10

// ErrMalformed means that no encoder made a frame.
var ErrMalformed = errors.New("malformed coded frame")

// BaseError means that the bytes of a base could not be read, or are not the ones that the encoder had.
type BaseError struct{ File uint64 }

func (*BaseError) Error() string {
	return "the base of a delta is missing or differs from the sender's"
}

// method is the first byte of a block. The numbers are part of the protocol.
type method byte

const (
	methodRaw method = iota
	methodPlanes
	// The methods from here on need a base.
	methodSparse
	methodDense
	methodXOR
	methodQuick // a sparse delta whose streams are bare bytes
)

// Effort says how much time a coder may spend to save bytes.
type Effort uint8

const (
	// Quick makes only deltas, at about the speed of memory. That costs less CPU than encrypting and sending what it saves.
	Quick Effort = iota
	// Thorough adds entropy coding, which leaves under half as much of a delta, and shrinks weights that have no base too.
	Thorough
)

// Ref says where the base of a block is: in which file, and from what offset.
type Ref struct {
	File   uint64
	Offset int64
}

// ReadBase fills p with the bytes that a Ref points at, and reports whether it could.
type ReadBase func(p []byte, at Ref) bool

var castagnoli = sync.OnceValue(func() *crc32.Table { return crc32.MakeTable(crc32.Castagnoli) })

func checksum(p []byte) uint32 { return crc32.Checksum(p, castagnoli()) }

// scratch is the working memory of one call. Nothing in it carries over to the next.
type scratch struct {
	huffman huff0.Scratch
	planes  [MaxLength]byte
	// first has room for all the masks and differences of a sparse delta, which come to 9/7 of its length and a line.
	first  [MaxLength / 2 * 3]byte
	second [MaxLength]byte
	sample [sampleLength]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Append codes src, which has at most MaxLength bytes, and appends the blocks to a frame.
// Bytes that do not shrink grow by a few bytes of header.
func Append(frame, src []byte, effort Effort) []byte {
	if effort == Quick || len(src) == 0 {
		return appendRaw(frame, src)
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	return s.appendAlone(frame, src, s.guessLayout(src))
}

// AppendDelta is like Append, but codes the differences from base where that is shorter. The base is as long as src,
// and the decoder will find it at the given place.
func AppendDelta(frame, src, base []byte, at Ref, effort Effort) []byte {
	if len(src) == 0 {
		return frame
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	if effort == Quick {
		delta := s.appendSparse(appendBase(frame, methodQuick, base, at), src, base, s.first[:], Quick)
		if len(delta)-len(frame) < len(src) {
			return delta
		}
		return appendRaw(frame, src)
	}
	var delta []byte
	isSparse := changedShare(src, base) <= maxSparseShare
	if isSparse {
		delta = s.appendSparse(appendBase(frame, methodSparse, base, at), src, base, s.first[:], Thorough)
		if float64(len(delta)-len(frame)) < shortDelta*float64(len(src)) {
			return delta
		}
	}
	l := s.guessLayout(src)
	if !isSparse {
		delta = s.appendDenseDelta(frame, src, base, at, l)
	}
	if float64(len(delta)-len(frame)) < l.ratio*float64(len(src)) {
		return delta
	}
	return s.appendAlone(frame, src, l)
}

func (s *scratch) appendAlone(frame, src []byte, l layout) []byte {
	if l.ratio > maxRatio {
		return appendRaw(frame, src)
	}
	from, to := l.values(len(src), l.width)
	coded := appendRaw(frame, src[:from])
	coded = appendHeader(coded, methodPlanes, to-from)
	coded = s.appendPlanes(coded, src[from:to], l.width)
	coded = appendRaw(coded, src[to:])
	if len(coded)-len(frame) >= len(src) {
		return appendRaw(frame, src)
	}
	return coded
}

func appendHeader(frame []byte, m method, length int) []byte {
	return binary.AppendUvarint(append(frame, byte(m)), uint64(length))
}

func appendRaw(frame, src []byte) []byte {
	if len(src) == 0 {
		return frame
	}
	return append(appendHeader(frame, methodRaw, len(src)), src...)
}

// Decode fills dst from a frame. A frame of any other length is malformed. The error is ErrMalformed or a *BaseError.
// The effort is Quick if any block is a quick delta.
func Decode(dst, frame []byte, readBase ReadBase) (Effort, error) {
	effort := Thorough
	if len(dst) > MaxLength {
		return effort, ErrMalformed
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	in := &input{rest: frame}
	for len(in.rest) > 0 {
		m := method(in.byte())
		out := dst[:in.number(len(dst))]
		dst = dst[len(out):]
		switch {
		case len(out) == 0 || m > methodQuick:
			in.fail()
		case m == methodRaw:
			copy(out, in.bytes(len(out)))
		case m == methodPlanes:
			s.readPlanes(out, in)
		default:
			if err := s.readDelta(out, in, m, readBase); err != nil {
				return effort, err
			}
			if m == methodQuick {
				effort = Quick
			}
		}
	}
	if in.failed || len(dst) > 0 {
		return effort, ErrMalformed
	}
	return effort, nil
}

// input is the unread part of a frame. After a failure every read returns nothing, so callers check only at the end.
type input struct {
	rest   []byte
	failed bool
}

func (in *input) fail() {
	in.rest = nil
	in.failed = true
}

// bytes returns the next n bytes, or nil if there are fewer.
func (in *input) bytes(n int) []byte {
	if n > len(in.rest) {
		in.fail()
		return nil
	}
	p := in.rest[:n]
	in.rest = in.rest[n:]
	return p
}

func (in *input) byte() byte {
	if p := in.bytes(1); len(p) == 1 {
		return p[0]
	}
	return 0
}

func (in *input) uvarint() uint64 {
	value, n := binary.Uvarint(in.rest)
	if n <= 0 {
		in.fail()
		return 0
	}
	in.rest = in.rest[n:]
	return value
}

// number reads a varint that must not exceed a limit.
func (in *input) number(limit int) int {
	value := in.uvarint()
	if value > uint64(limit) {
		in.fail()
		return 0
	}
	return int(value)
}
