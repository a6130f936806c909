package codec

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	// maxSparseShare is the share of changed words up to which listing them is shorter than coding every word.
	maxSparseShare = 0.4
	// escape stands, in a dense delta, for a word that changed too much for one byte.
	escape = 255
)

// appendDelta codes src against a base of the same length.
func (s *scratch) appendDelta(frame, src, base []byte, at Ref, l layout) []byte {
	m := methodXOR
	width := l.width
	if changedShare(src, base) <= maxSparseShare {
		m = methodSparse
		width = 2
	} else if l.width == 2 {
		m = methodDense
	}
	from, to := l.values(len(src), width)
	if from == to {
		return appendRaw(frame, src)
	}
	values := src[from:to]
	base = base[from:to]

	frame = appendRaw(frame, src[:from])
	frame = appendHeader(frame, m, len(values))
	frame = binary.AppendUvarint(frame, at.File)
	frame = binary.AppendUvarint(frame, uint64(at.Offset)+uint64(from))
	frame = binary.AppendUvarint(frame, uint64(checksum(base)))
	switch m {
	case methodSparse:
		frame = s.appendSparse(frame, values, base)
	case methodDense:
		frame = s.appendDense(frame, values, base)
	default:
		flipped := s.first[:len(values)]
		subtle.XORBytes(flipped, values, base)
		frame = s.appendPlanes(frame, flipped, width)
	}
	return appendRaw(frame, src[to:])
}

// readDelta reads the base into out, and applies a block's changes to it.
func (s *scratch) readDelta(out []byte, in *input, m method, readBase ReadBase) error {
	file := in.uvarint()
	offset := in.uvarint()
	sum := in.uvarint()
	if in.failed || offset > math.MaxInt64-MaxLength || (m != methodXOR && len(out)%2 != 0) {
		return ErrMalformed
	}
	if !readBase(out, Ref{File: file, Offset: int64(offset)}) || uint64(checksum(out)) != sum {
		return &BaseError{File: file}
	}
	switch m {
	case methodSparse:
		s.readSparse(out, in)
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

// appendSparse lists the words that changed, as two streams of varints: how many unchanged words precede each,
// and its difference.
func (s *scratch) appendSparse(frame, values, base []byte) []byte {
	gaps := s.first[:0]
	diffs := s.second[:0]
	count := len(values) / 2
	next := 0 // the word after the last changed one
	for i := 0; i < count; {
		if i+4 <= count {
			flipped := binary.LittleEndian.Uint64(values[2*i:]) ^ binary.LittleEndian.Uint64(base[2*i:])
			if flipped == 0 {
				i += 4
				continue
			}
			i += bits.TrailingZeros64(flipped) / 16
		}
		if diff := difference(word(values, i), word(base, i)); diff != 0 {
			gaps = binary.AppendUvarint(gaps, uint64(i-next))
			diffs = binary.AppendUvarint(diffs, uint64(diff))
			next = i + 1
		}
		i++
	}
	frame = s.appendStream(binary.AppendUvarint(frame, uint64(len(gaps))), gaps)
	return s.appendStream(binary.AppendUvarint(frame, uint64(len(diffs))), diffs)
}

func (s *scratch) readSparse(out []byte, in *input) {
	count := len(out) / 2
	gaps := input{rest: s.first[:in.number(3*count)]}
	s.readStream(gaps.rest, in)
	diffs := input{rest: s.second[:in.number(3*count)]}
	s.readStream(diffs.rest, in)
	for i := 0; len(gaps.rest) > 0 && !in.failed; i++ {
		i += gaps.number(count)
		diff := diffs.number(math.MaxUint16)
		if gaps.failed || diffs.failed || i >= count {
			in.fail()
			return
		}
		putWord(out, i, applyDifference(word(out, i), uint16(diff)))
	}
	if len(diffs.rest) > 0 {
		in.fail()
	}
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
