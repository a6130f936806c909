package codec

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/lab/weights"
)

// checkKernels compares every set with the definition, and checks that none writes outside what it was given.
func checkKernels(t rapid.TB, src, base []byte) {
	wantMask, wantDiffs := make([]byte, maskLength(len(src))), []byte{}
	for i := range src {
		if src[i] != base[i] {
			wantMask[i/8] |= 1 << (i % 8)
			wantDiffs = append(wantDiffs, src[i]-base[i])
		}
	}
	guard := bytes.Repeat([]byte{0xa5}, 2*lineLength)
	guarded := func(p []byte) (whole, inner []byte) {
		whole = slices.Concat(guard, p, guard)
		return whole, whole[len(guard):][:len(p):len(p)]
	}
	for set, k := range usable {
		allMask, mask := guarded(random(len(wantMask)))
		allRoom, room := guarded(random(len(src) + lineLength))
		allOut, out := guarded(base)
		diffs := k.pack(mask, room, src, base)
		if !bytes.Equal(mask, wantMask) || !bytes.Equal(diffs, wantDiffs) || countMarks(mask) != len(diffs) {
			t.Fatalf("set %d packed %d bytes wrongly", set, len(src))
		}
		if k.unpack(out, mask, diffs); !bytes.Equal(out, src) {
			t.Fatalf("set %d unpacked %d bytes wrongly", set, len(src))
		}
		for _, whole := range [][]byte{allMask, allRoom, allOut} {
			if !bytes.HasPrefix(whole, guard) || !bytes.HasSuffix(whole, guard) {
				t.Fatalf("set %d wrote outside its buffers", set)
			}
		}
	}
}

func TestKernelsAgreeAtEveryLengthAndDensity(t *testing.T) {
	noise := random(2 * MaxLength)
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.OneOf(rapid.IntRange(0, 20*lineLength), rapid.IntRange(0, MaxLength), rapid.Just(MaxLength)).Draw(t, "length")
		base := noise[rapid.IntRange(0, lineLength).Draw(t, "alignment"):][:length]
		src, density := slices.Clone(base), rapid.IntRange(0, 256).Draw(t, "changes in 256")
		for i := range src {
			if int(noise[MaxLength+i]) < density {
				src[i] += max(noise[len(noise)-1-i], 1)
			}
		}
		checkKernels(t, src, base)
		roundTrip(t, src, base, Quick)
	})
}

func FuzzKernels(f *testing.F) {
	f.Add(checkpoint("a", weights.Run)[:700], checkpoint("a")[:600])
	f.Fuzz(func(t *testing.T, src, base []byte) {
		checkKernels(t, src, slices.Concat(base, src[min(len(base), len(src)):])[:len(src)])
	})
}

func BenchmarkKernels(b *testing.B) {
	base := checkpoint("a")
	mask, room := make([]byte, MaxLength/8), make([]byte, MaxLength+lineLength)
	ours, theirs := make([]byte, MaxLength), make([]byte, MaxLength)
	for _, change := range []weights.Change{weights.Step, weights.Run, weights.FineTune} {
		src := checkpoint("a", change)
		for set, k := range usable {
			b.Run(fmt.Sprintf("%s/set %d", change, set), func(b *testing.B) {
				b.SetBytes(MaxLength)
				for i := 0; b.Loop(); i++ {
					// The bytes are in the cache, as after a read. They differ, or the branches would be learnt.
					at := i % (len(src) / MaxLength) * MaxLength
					b.StopTimer()
					copy(ours, src[at:])
					copy(theirs, base[at:])
					b.StartTimer()
					k.unpack(theirs, mask, k.pack(mask, room, ours, theirs))
				}
			})
		}
	}
}
