package gmac

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func FuzzTagsAreThoseOfTheStandardLibrary(f *testing.F) {
	for seed := range uint8(32) { // Half of the keys have the top bit of their hash key set.
		for _, length := range []uint32{0, 1, groupSize - Size, groupSize, groupSize + 1, 3 * groupSize, 256 << 10} {
			f.Add([]byte{seed}, length, seed)
		}
	}
	f.Fuzz(func(t *testing.T, seed []byte, length uint32, shift uint8) {
		random := make([]byte, 32+int(shift)+int(length%(1<<19)))
		_, _ = rand.NewChaCha8([32]byte(append(bytes.Clone(seed), random[:32]...))).Read(random)
		k, nonce, data := New([16]byte(random)), [NonceSize]byte(random[16:]), random[32+int(shift):]
		if got, want := k.Append([]byte{1}, nonce, data), k.gcm.Seal([]byte{1}, nonce[:], nil, data); !bytes.Equal(got, want) {
			t.Errorf("the tag of %d bytes is %x, want %x", len(data), got, want)
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	fastest, data := New([16]byte{1}), bytes.Repeat([]byte{1}, 256<<10)
	for name, k := range map[string]*Key{"fastest": fastest, "portable": {gcm: fastest.gcm}} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				k.Append(nil, [NonceSize]byte{}, data)
			}
		})
	}
}
