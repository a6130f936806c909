package local

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func FuzzAnExtentIsPackedFromItsParts(f *testing.F) {
	file := make([]byte, 5*partLength+77)
	_, _ = rand.NewChaCha8([32]byte{}).Read(file)
	size := int64(len(file))
	for _, e := range [][4]int64{
		{0, size, size, 1},
		{size - 1, 1, 1, 1},
		{9, 1000, 4096, 1200},
		{partLength - 5, 10, 2 * partLength, 3},
		{3, 1, 2, 600_000},
		{0, partLength, partLength, 5},
		{7, partLength + 9, 2 * partLength, 2},
		{0, 512, partLength, 6},
		{0, size + 1, size + 1, 1},
		{-1, 5, 5, 1},
		{0, 0, 0, 1},
		{0, 5, 4, 2},
		{0, 5, 5, 0},
		{math.MaxInt64, 1, 1, 1},
		{0, 1, math.MaxInt64, 2},
		{0, 1 << 20, 1 << 20, 1 << 44},
	} {
		f.Add(e[0], e[1], e[2], e[3], uint32(70_001))
	}
	f.Fuzz(func(t *testing.T, offset, length, stride, rows int64, write uint32) {
		e := Extent{0, offset, length, stride, rows}
		if !e.fits(size) {
			return
		}
		var want []byte
		for row := range rows {
			want = append(want, file[offset+row*stride:][:length]...)
		}
		const guard = 100
		got := make([]byte, len(want)+guard)
		for start, end := range e.parts() {
			if start >= end || start/partLength != (end-1)/partLength {
				t.Fatalf("a part runs from %d to %d", start, end)
			}
			w := &rowWriter{extent: e, rows: got, at: start}
			for p := range slices.Chunk(file[start:end], max(int(write), 64)) {
				_, _ = w.Write(p)
			}
		}
		if !bytes.Equal(got, append(want, make([]byte, guard)...)) {
			t.Error("wrong bytes")
		}
	})
}
