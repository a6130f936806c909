package codec

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math"
)

const (
	// maxSparseShare is the share of changed bytes up to which listing them is shorter than coding every value.
	maxSparseShare = 0.2
	// shortDelta is the ratio of coded to raw bytes below which a delta is not compared with coding that has no base.
	shortDelta = 0.25
	// escape stands, in a dense delta, for a word that changed too much for one byte.
	escape = 255
)

// appendBase appends the start of a delta's block.
func appendBase(frame []byte, m method, base []byte, at Ref) []byte {
	frame = appendHeader(frame, m, len(base))
	frame = binary.AppendUvarint(frame, at.File)
	frame = binary.AppendUvarint(frame, uint64(at.Offset))
	return binary.AppendUvarint(frame, uint64(checksum(base)))
}

// appendDenseDelta codes every value of src against a base of the same length.
func (s *scratch) appendDenseDelta(frame, src, base []byte, at Ref, l layout) []byte {
	from, to := l.values(len(src), l.width)
	if from == to {
		return appendRaw(frame, src)
	}
	values := src[from:to]
	base = base[from:to]

	frame = appendRaw(frame, src[:from])
	at.Offset += int64(from)
	if l.width == 2 {
		frame = s.appendDense(appendBase(frame, methodDense, base, at), values, base)
	} else {
		flipped := s.first[:len(values)]
		subtle.XORBytes(flipped, values, base)
		frame = s.appendPlanes(appendBase(frame, methodXOR, base, at), flipped, l.width)
	}
	return appendRaw(frame, src[to:])
}

// readDelta reads the base into out, and applies a block's changes to it.
func (s *scratch) readDelta(out []byte, in *input, m method, readBase ReadBase) error {
	file := in.uvarint()
	offset := in.uvarint()
	sum := in.uvarint()
	if in.failed || offset > math.MaxInt64-MaxLength || (m == methodDense && len(out)%2 != 0) {
		return ErrMalformed
	}
	if !readBase(out, Ref{File: file, Offset: int64(offset)}) || uint64(checksum(out)) != sum {
		return &BaseError{File: file}
	}
	switch m {
	case methodSparse:
		s.readSparse(out, in, s.first[:], Thorough)
	case methodQuick:
		s.readSparse(out, in, s.first[:], Quick)
	case methodDense:
		s.readDense(out, in)
	default:
		flipped := s.first[:len(out)]
		s.readPlanes(flipped, in)
		subtle.XORBytes(out, out, flipped)
	}
	return nil
}

// ordered maps a 16-bit float to an integer, so that neighbouring floats become neighbouring integers.
// It is its own inverse.
func ordered(value uint16) uint16 { return value ^ uint16(int16(value)>>15)>>1 }

// difference returns how many representable values lie between two floats. Steps of 0, −1, 1, −2, 2 and so on
// become 0, 1, 2, 3, 4.
func difference(value, base uint16) uint16 {
	steps := int16(ordered(value) - ordered(base))
	return uint16(steps<<1 ^ steps>>15)
}

// applyDifference undoes difference.
func applyDifference(base, diff uint16) uint16 {
	return ordered(ordered(base) + (diff>>1 ^ -(diff & 1)))
}

// appendDense codes one byte of difference for every word. The words that need more follow whole, as planes.
func (s *scratch) appendDense(frame, values, base []byte) []byte {
	diffs := s.first[:len(values)/2]
	escaped := s.second[:]
	escapes := 0
	for i := range diffs {
		value := word(values, i)
		diff := min(int(difference(value, word(base, i))), escape)
		diffs[i] = byte(diff)
		// Escapes cannot be predicted, so this avoids a branch: every word is written, and only an escape is kept.
		putWord(escaped, escapes, value)
		escapes += (diff + 1) >> 8
	}
	return s.appendPlanes(s.appendStream(frame, diffs), escaped[:2*escapes], 2)
}

func (s *scratch) readDense(out []byte, in *input) {
	diffs := s.first[:len(out)/2]
	s.readStream(diffs, in)
	escaped := s.second[:2*bytes.Count(diffs, []byte{escape})]
	s.readPlanes(escaped, in)
	for i, diff := range diffs {
		if diff == escape {
			putWord(out, i, word(escaped, 0))
			escaped = escaped[2:]
		} else {
			putWord(out, i, applyDifference(word(out, i), uint16(diff)))
		}
	}
}
