package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync"
)

// This file judges bytes from a small sample, so that content which will not shrink costs almost nothing.

const (
	// A sample is made of slices from all over the input. Each starts at a multiple of the widest value.
	sampleSlices = 16
	sliceLength  = 128
	sampleLength = sampleSlices * sliceLength

	// maxRatio is the expected ratio of coded to raw bytes above which coding is not worth its time.
	maxRatio = 0.98
)

// layout is a guess at how some bytes divide into values.
type layout struct {
	// width is the length of a value, and phase is where the first whole one starts.
	width, phase int
	// ratio is the share of the bytes that is expected to remain after coding them as planes.
	ratio float64
}

// values returns the range of so many bytes that holds whole values of a width.
func (l layout) values(length, width int) (from, to int) {
	from = min(l.phase%width, length)
	return from, from + (length-from)/width*width
}

// sampleOf calls visit with the start of each slice of a sample. Input shorter than one slice has none.
func sampleOf(length int, visit func(start int)) {
	stride := max(length/sampleSlices&^3, sliceLength)
	for i := 0; i < sampleSlices && i*stride+sliceLength <= length; i++ {
		visit(i * stride)
	}
}

// Compressible reports whether Append is likely to shrink src. It reads 2 KiB of it.
func Compressible(src []byte) bool { return !looksRandom(src) }

// looksRandom reports whether two bytes of a sample are about as seldom equal as two random ones are.
func looksRandom(src []byte) bool {
	var counts [256]uint16
	var total, equalPairs int
	sampleOf(len(src), func(start int) {
		for _, b := range src[start:][:sliceLength] {
			equalPairs += int(counts[b])
			counts[b]++
		}
		total += sliceLength
	})
	const tolerance = 1.1
	return float64(equalPairs) < tolerance*float64(total*(total-1)/2)/256
}

// guessLayout tries every width and phase on a sample, and returns the one that codes best.
func (s *scratch) guessLayout(src []byte) layout {
	best := layout{width: 2, ratio: 1}
	if len(src) < sliceLength || looksRandom(src) {
		return best
	}
	sample := s.sample[:0]
	sampleOf(len(src), func(start int) { sample = append(sample, src[start:][:sliceLength]...) })
	// Wider values must do clearly better, or chance would choose them for pairs of narrow ones.
	const margin = 0.01
	for _, width := range []int{1, 2, 4} {
		toBeat := best.ratio - margin
		for phase := range width {
			l := layout{width: width, phase: phase}
			from, to := l.values(len(sample), width)
			l.ratio = s.planesRatio(sample[from:to], width)
			if l.ratio < min(toBeat, best.ratio) {
				best = l
			}
		}
	}
	return best
}

func (s *scratch) planesRatio(values []byte, width int) float64 {
	split(s.planes[:], values, width)
	count := len(values) / width
	var total float64
	for plane := range width {
		total += entropy(s.planes[plane*count:][:count])
	}
	return total / float64(8*len(values))
}

// weightedLogs holds n·log₂(n) for every count that a sample can have.
var weightedLogs = sync.OnceValue(func() *[sampleLength + 1]float64 {
	var table [sampleLength + 1]float64
	for n := 1; n < len(table); n++ {
		table[n] = float64(n) * math.Log2(float64(n))
	}
	return &table
})

// entropy estimates how many bits a sample's bytes would take under the best code for their source.
// It includes the Miller–Madow correction, without which a short sample looks more predictable than it is.
func entropy(sample []byte) float64 {
	var counts [256]uint16
	for _, b := range sample {
		counts[b]++
	}
	logs := weightedLogs()
	total := logs[len(sample)]
	symbols := 0
	for _, n := range counts {
		total -= logs[n]
		symbols += int(min(n, 1))
	}
	return total + float64(symbols-1)/(2*math.Ln2)
}

// changedShare estimates the share of bytes in which src differs from base.
func changedShare(src, base []byte) float64 {
	var changed, total int
	sampleOf(len(src), func(start int) {
		var mask [sliceLength / 8]byte
		compare(mask[:], src[start:][:sliceLength], base[start:])
		changed += countMarks(mask[:])
		total += sliceLength
	})
	return float64(changed) / float64(max(total, 1))
}

// Distance says how much src differs from a base of the same length, in bits a byte. It reads about 4 KiB, from all over
// them. Of several bases, the one at the least distance gives about the shortest delta. Related is false if the base is no
// closer than unrelated values of its kind would be.
func Distance(src, base []byte) (distance float64, related bool) {
	// Shifted by whole values, the base stands in for unrelated content with the same statistics.
	const shift, length = 4, 2 * sliceLength
	var near, unrelated, total int
	for start, stride := 0, max(len(src)/sampleSlices, length); start < len(src); start += stride {
		for i := start + shift; i+8 <= min(start+length, len(src)); i += 8 {
			eight := binary.LittleEndian.Uint64(src[i:])
			near += bitLengths(eight ^ binary.LittleEndian.Uint64(base[i:]))
			unrelated += bitLengths(eight ^ binary.LittleEndian.Uint64(base[i-shift:]))
			total += 8
		}
	}
	return float64(near) / float64(max(total, 1)), 10*near <= 9*unrelated
}

// bitLengths returns the sum of bits.Len8 over eight bytes.
func bitLengths(eight uint64) int {
	eight |= eight >> 1 & 0x7f7f_7f7f_7f7f_7f7f
	eight |= eight >> 2 & 0x3f3f_3f3f_3f3f_3f3f
	eight |= eight >> 4 & 0x0f0f_0f0f_0f0f_0f0f
	return bits.OnesCount64(eight)
}
