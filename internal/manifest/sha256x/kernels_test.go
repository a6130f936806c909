package sha256x

import (
	"crypto/sha256"
	"slices"
	"syscall"
	"testing"
)

// choices returns each kernel that this CPU can run on its own, and all at once.
func choices() map[string]kernels {
	all := map[string]kernels{"portable": {}, "fastest": fastest}
	if fastest.wide != nil {
		all["wide"] = kernels{wide: fastest.wide}
	}
	if fastest.quad != nil {
		all["quad"] = kernels{quad: fastest.quad}
	}
	if fastest.pairFused != nil {
		all["pairFused"] = kernels{pairFused: fastest.pairFused}
	}
	if fastest.fused != nil {
		all["fused"] = kernels{fused: fastest.fused}
	}
	if fastest.wideFused != nil {
		all["wideFused"] = kernels{wideFused: fastest.wideFused}
	}
	return all
}

// compare checks every choice against crypto/sha256 on data that follows prefix,
// a whole number of blocks.
func compare(t *testing.T, prefix, data []byte) {
	t.Helper()
	var want [][32]byte
	for leaf := range slices.Chunk(data, LeafSize) {
		want = append(want, sha256.Sum256(leaf))
	}
	want = append(want, [32]byte{}) // nothing is written past the last leaf
	whole := sha256.Sum256(slices.Concat(prefix, data))

	for name, k := range choices() {
		got := make([][32]byte, len(want))
		if k.leaves(got, data); !slices.Equal(got, want) {
			t.Errorf("%s: wrong leaves for %d bytes", name, len(data))
		}
		if len(data)%BlockSize != 0 {
			continue
		}
		clear(got)
		s := k.advanceLeaves(Advance(Initial(), prefix), got, data)
		if !slices.Equal(got, want) {
			t.Errorf("%s: wrong leaves beside the chain for %d bytes", name, len(data))
		}
		if Finish(s, nil, int64(len(prefix)+len(data))) != whole {
			t.Errorf("%s: wrong state after %d bytes", name, len(data))
		}
		if stride := len(data) / (Lanes * LeafSize) * LeafSize; stride > 0 {
			compareLanes(t, name, k, data[:Lanes*stride], want)
		}
	}
}

// compareLanes starts each lane from an unrelated state.
func compareLanes(t *testing.T, name string, k kernels, data []byte, leaves [][32]byte) {
	t.Helper()
	var states, want [Lanes]State
	stride := len(data) / Lanes
	for lane := range states {
		states[lane] = State(noise(byte(lane), StateSize))
		want[lane] = advance(states[lane], data[lane*stride:][:stride])
	}
	got := make([][32]byte, len(data)/LeafSize)
	if k.advanceLanes(&states, got, data); states != want || !slices.Equal(got, leaves[:len(got)]) {
		t.Errorf("%s: wrong lanes of %d bytes", name, stride)
	}
}

func TestKernelsMatchSHA256(t *testing.T) {
	for name := range choices() {
		t.Log("testing", name)
	}
	data := noise(2, 36*LeafSize)
	for leaves := range 35 {
		for _, extra := range []int{0, 1, BlockSize, LeafSize - 1} {
			misaligned := data[leaves:]
			compare(t, noise(byte(leaves), leaves%3*BlockSize), misaligned[:leaves*LeafSize+extra])
		}
	}
}

// A fuzzer cannot grow inputs to 16 leaves, so it patches a backdrop instead.
func FuzzKernels(f *testing.F) {
	backdrop := noise(3, 40*LeafSize)
	f.Add([]byte("kettle"), uint32(0), uint16(16*LeafSize/BlockSize), uint8(0), uint8(0))
	f.Add([]byte{0xff, 0x80}, uint32(LeafSize-1), uint16(19*LeafSize/BlockSize), uint8(7), uint8(55))
	f.Fuzz(func(t *testing.T, patch []byte, at uint32, blocks uint16, shift, extra uint8) {
		data := slices.Clone(backdrop)[shift:]
		data = data[:(int(blocks)*BlockSize+int(extra%BlockSize))%len(data)]
		copy(data[at%uint32(len(data)+1):], patch)
		compare(t, patch[:len(patch)/BlockSize*BlockSize], data)
	})
}

// measure reports the CPU time of hash, which a busy machine disturbs less than
// wall time. It hashes one chunk that stays in cache, as one just received is.
func measure(b *testing.B, hash func(dst [][32]byte, data []byte)) {
	data, dst := noise(4, 64*LeafSize), make([][32]byte, 64)
	cpu := func() float64 {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
	}
	b.SetBytes(int64(len(data)))
	start := cpu()
	for b.Loop() {
		hash(dst, data)
	}
	b.ReportMetric((cpu()-start)*(1<<30)/(float64(b.N)*float64(len(data))), "cpu-s/GiB")
}

func BenchmarkAdvance(b *testing.B) {
	measure(b, func(_ [][32]byte, data []byte) { Advance(Initial(), data) })
}

func BenchmarkLeaves(b *testing.B) {
	for name, k := range choices() {
		b.Run(name, func(b *testing.B) { measure(b, k.leaves) })
	}
}

func BenchmarkAdvanceLeaves(b *testing.B) {
	for name, k := range choices() {
		b.Run(name, func(b *testing.B) {
			measure(b, func(dst [][32]byte, data []byte) { k.advanceLeaves(Initial(), dst, data) })
		})
	}
}

func BenchmarkAdvanceLanes(b *testing.B) {
	for name, k := range choices() {
		b.Run(name, func(b *testing.B) {
			measure(b, func(dst [][32]byte, data []byte) { k.advanceLanes(new([Lanes]State), dst, data) })
		})
	}
}
