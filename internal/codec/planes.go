package codec

import (
	"encoding/binary"
	"math/bits"
)

// In trained weights only the exponents are predictable. So the values are dealt into planes, one for each of their
// bytes, and each plane is a stream of its own. Values of two or four bytes are first rotated left by one bit,
// which moves the sign out of the top byte and leaves the whole exponent of a BF16 or a float32 in it.

// appendPlanes codes src, which is a whole number of little-endian values of some width.
func (s *scratch) appendPlanes(frame, src []byte, width int) []byte {
	frame = append(frame, byte(width))
	planes := s.planes[:len(src)]
	split(planes, src, width)
	count := len(src) / width
	for plane := range width {
		frame = s.appendStream(frame, planes[plane*count:][:count])
	}
	return frame
}

func (s *scratch) readPlanes(out []byte, in *input) {
	width := int(in.byte())
	if (width != 1 && width != 2 && width != 4) || len(out)%width != 0 {
		in.fail()
		return
	}
	planes := s.planes[:len(out)]
	count := len(out) / width
	for plane := range width {
		s.readStream(planes[plane*count:][:count], in)
	}
	join(out, planes, width)
}

// Masks for working on four 16-bit values in one 64-bit word.
const (
	lowBits  = 0x0001_0001_0001_0001
	lowBytes = 0x00ff_00ff_00ff_00ff
	lowPairs = 0x0000_ffff_0000_ffff
)

// split deals values into planes, which it lays end to end, the lowest first.
func split(planes, values []byte, width int) {
	count := len(values) / width
	switch width {
	case 1:
		copy(planes, values)
	case 2:
		i := 0
		for ; i+4 <= count; i += 4 {
			four := binary.LittleEndian.Uint64(values[2*i:])
			four = four<<1&^lowBits | four>>15&lowBits
			binary.LittleEndian.PutUint32(planes[i:], gather(four))
			binary.LittleEndian.PutUint32(planes[count+i:], gather(four>>8))
		}
		for ; i < count; i++ {
			value := bits.RotateLeft16(word(values, i), 1)
			planes[i] = byte(value)
			planes[count+i] = byte(value >> 8)
		}
	case 4:
		for i := range count {
			value := bits.RotateLeft32(binary.LittleEndian.Uint32(values[4*i:]), 1)
			planes[i] = byte(value)
			planes[count+i] = byte(value >> 8)
			planes[2*count+i] = byte(value >> 16)
			planes[3*count+i] = byte(value >> 24)
		}
	}
}

// join undoes split.
func join(values, planes []byte, width int) {
	count := len(values) / width
	switch width {
	case 1:
		copy(values, planes)
	case 2:
		i := 0
		for ; i+4 <= count; i += 4 {
			low := scatter(binary.LittleEndian.Uint32(planes[i:]))
			four := low | scatter(binary.LittleEndian.Uint32(planes[count+i:]))<<8
			binary.LittleEndian.PutUint64(values[2*i:], four&^lowBits>>1|four&lowBits<<15)
		}
		for ; i < count; i++ {
			putWord(values, i, bits.RotateLeft16(uint16(planes[i])|uint16(planes[count+i])<<8, -1))
		}
	case 4:
		for i := range count {
			value := uint32(planes[i]) | uint32(planes[count+i])<<8 |
				uint32(planes[2*count+i])<<16 | uint32(planes[3*count+i])<<24
			binary.LittleEndian.PutUint32(values[4*i:], bits.RotateLeft32(value, -1))
		}
	}
}

// gather packs the low bytes of four 16-bit values.
func gather(four uint64) uint32 {
	four &= lowBytes
	four = (four | four>>8) & lowPairs
	return uint32(four | four>>16)
}

// scatter undoes gather.
func scatter(packed uint32) uint64 {
	four := uint64(packed)
	four = (four | four<<16) & lowPairs
	return (four | four<<8) & lowBytes
}

func word(p []byte, i int) uint16 { return binary.LittleEndian.Uint16(p[2*i:]) }

func putWord(p []byte, i int, value uint16) { binary.LittleEndian.PutUint16(p[2*i:], value) }
