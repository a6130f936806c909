package sha256x

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

// noise returns n bytes that depend on seed alone.
func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestChainMatchesSHA256AtEverySplit(t *testing.T) {
	data := noise(1, 5*BlockSize)
	for size := range len(data) + 1 {
		for split := 0; split <= size; split += BlockSize {
			got := Finish(Advance(Initial(), data[:split]), data[split:size], int64(size))
			if want := sha256.Sum256(data[:size]); got != want {
				t.Fatalf("%d bytes split at %d: got %x, want %x", size, split, got, want)
			}
		}
	}
}
