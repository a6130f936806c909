package codec

import (
	"encoding/binary"
	"math/bits"
)

//go:generate go run -C asm . -pkg codec -out ../lines_amd64.s -stubs ../lines_amd64.go

// lineLength is how many bytes one 64-bit word of a mask covers.
const lineLength = 64

// kernels are the shortcuts that a CPU offers, for a multiple of eight lines. Both may be nil, and the Go code in this file
// does whatever they leave undone. They return the number of differences.
type kernels struct {
	packLines   func(mask, diffs, src, base *byte, lines int) int
	unpackLines func(out, mask, diffs *byte, lines int) int
}

// kernelLines returns how many lines of so many bytes a kernel takes.
func kernelLines(length int) int { return length / lineLength &^ 7 }

// usable has each set of kernels that this CPU can run, the slowest first.
var (
	usable  = append([]kernels{{}}, detect()...)
	fastest = usable[len(usable)-1]
)

// maskLength returns the length of the mask of so many bytes. Bit i%8 of its byte i/8 stands for byte i.
func maskLength(length int) int { return (length + 7) / 8 }

// pack marks in mask the bytes in which src differs from base, and returns their differences modulo 256. Those are at the
// start of room, which is a line longer than src.
func (k kernels) pack(mask, room, src, base []byte) (diffs []byte) {
	mask, room, base = mask[:maskLength(len(src))], room[:len(src)+lineLength], base[:len(src)]
	var done, count int
	if lines := kernelLines(len(src)); lines > 0 && k.packLines != nil {
		done, count = lines*lineLength, k.packLines(&mask[0], &room[0], &src[0], &base[0], lines)
	}
	compare(mask[done/8:], src[done:], base[done:])
	for line := done; line < len(src); line += lineLength {
		for changed := maskWord(mask[line/8:]); changed != 0; changed &= changed - 1 {
			i := line + bits.TrailingZeros64(changed)
			room[count] = src[i] - base[i]
			count++
		}
	}
	return room[:count]
}

// unpack adds diffs to the bytes of out that mask marks. There is one difference for each mark, none lies past the end of
// out, and the capacity of diffs exceeds its length by a line.
func (k kernels) unpack(out, mask, diffs []byte) {
	mask, diffs = mask[:maskLength(len(out))], diffs[:len(diffs)+lineLength]
	var done, count int
	if lines := kernelLines(len(out)); lines > 0 && k.unpackLines != nil {
		done, count = lines*lineLength, k.unpackLines(&out[0], &mask[0], &diffs[0], lines)
	}
	for line := done; line < len(out); line += lineLength {
		for changed := maskWord(mask[line/8:]); changed != 0; changed &= changed - 1 {
			out[line+bits.TrailingZeros64(changed)] += diffs[count]
			count++
		}
	}
}

// compare fills the mask of src and base.
func compare(mask, src, base []byte) {
	base = base[:len(src)]
	i := 0
	for ; i+8 <= len(src); i += 8 {
		mask[i/8] = nonzeroBytes(binary.LittleEndian.Uint64(src[i:i+8]) ^ binary.LittleEndian.Uint64(base[i:i+8]))
	}
	if i < len(src) {
		mask[i/8] = nonzeroBytes(maskWord(src[i:]) ^ maskWord(base[i:]))
	}
}

// nonzeroBytes returns a bit for each of eight bytes. It has no branch, since nothing predicts which weights change.
func nonzeroBytes(eight uint64) byte {
	const low7, gatherTopBits = 0x7f7f_7f7f_7f7f_7f7f, 0x0002_0408_1020_4081
	return byte((eight&low7 + low7 | eight) &^ low7 * gatherTopBits >> 56)
}

// maskWord returns the first eight bytes of p, padded with zeros.
func maskWord(p []byte) (word uint64) {
	if len(p) >= 8 {
		return binary.LittleEndian.Uint64(p)
	}
	for i, b := range p {
		word |= uint64(b) << (8 * i)
	}
	return word
}

// countMarks returns how many bits of a mask are set.
func countMarks(mask []byte) (count int) {
	for ; len(mask) >= 8; mask = mask[8:] {
		count += bits.OnesCount64(binary.LittleEndian.Uint64(mask))
	}
	return count + bits.OnesCount64(maskWord(mask))
}
