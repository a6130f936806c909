package xet

import (
	"bytes"
	"crypto/sha3"
	"encoding/hex"
	"fmt"
	"hash"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// content is as in testdata/vectors.py.
func content(kind string, size int) []byte {
	period, err := strconv.Atoi(kind)
	if err != nil {
		return sha3.SumSHAKE128(fmt.Appendf(nil, "%s %d", kind, size), size)
	}
	return bytes.Repeat(sha3.SumSHAKE128(fmt.Appendf(nil, "%s %d", kind, size), period), size/period+1)[:size]
}

func TestTheHashIsThatOfTheHubsLibrary(t *testing.T) { checkVectors(t, "testdata/vectors.txt", New) }

func TestTheEarlyHashIsThatOfItsJavaScriptLibrary(t *testing.T) {
	checkVectors(t, "testdata/early.txt", NewEarly)
}

func checkVectors(t *testing.T, path string, newHash func() hash.Hash) {
	vectors, err := os.ReadFile(path)
	if err != nil || len(vectors) == 0 {
		t.Fatal("there are no vectors:", err)
	}
	for line := range strings.Lines(string(vectors)) {
		var kind, want string
		var size int
		if _, err := fmt.Sscan(line, &kind, &size, &want); err != nil {
			t.Fatal(err)
		}
		h := newHash()
		for part := range slices.Chunk(content(kind, size), size/2+7) {
			h.Sum(nil) // It changes nothing.
			h.Write(part)
		}
		if got := hex.EncodeToString(h.Sum(nil)); got != want {
			t.Errorf("%s %d gives %s, not %s", kind, size, got, want)
		}
	}
}

func TestAChunkEndsAtItsLeastSizeAndNoSooner(t *testing.T) {
	chunks, _ := new(digest).cut(content("random", 1<<20))
	short := slices.MinFunc(chunks, func(a, b []byte) int { return len(a) - len(b) })
	for _, size := range []int{minChunk - 1, minChunk} {
		got, _ := new(digest).cut(slices.Concat(make([]byte, size-window), short[len(short)-window:], make([]byte, maxChunk)))
		if (len(got[0]) == size) != (size == minChunk) {
			t.Errorf("an end after %d bytes gives a chunk of %d", size, len(got[0]))
		}
	}
}

func BenchmarkHash(b *testing.B) {
	for _, size := range []int{100 << 10, 256 << 20} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			data := content("random", size)
			b.SetBytes(int64(size))
			for b.Loop() {
				h := New()
				h.Write(data)
				h.Sum(nil)
			}
		})
	}
}
