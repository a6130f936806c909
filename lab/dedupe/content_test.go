package dedupe

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

// Files are given the same few bytes at the same few places, so that they share
// much and then part ways. Each must read as a plain slice would.
func TestFilesReadAsTheyWereWritten(t *testing.T) {
	places := rapid.Custom(func(t *rapid.T) int {
		return rapid.IntRange(0, 3).Draw(t, "block")*blockSize + rapid.SampledFrom([]int{0, 0, 1, 999, blockSize - 1}).Draw(t, "byte")
	})
	rapid.Check(t, func(t *rapid.T) {
		p := newPool(rapid.Int64Range(0, 40).Draw(t, "room") * blockSize)
		if rapid.Bool().Draw(t, "every hash collides") {
			p.hash = func([]byte) uint64 { return 0 }
		}
		files, models := []*content{newContent(p), newContent(p)}, make([][]byte, 2)
		extend := func(i, size int) { models[i] = append(models[i], make([]byte, max(0, size-len(models[i])))...) }
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				i, at := rapid.IntRange(0, 1).Draw(t, "file"), places.Draw(t, "at")
				data := bytes.Repeat([]byte{rapid.ByteRange(1, 2).Draw(t, "value")}, max(1, places.Draw(t, "length")))
				done := files[i].writeAt(data, int64(at))
				if done < len(data) && p.room > 0 {
					t.Fatalf("wrote %d bytes of %d, with room to spare", done, len(data))
				}
				if done > 0 {
					extend(i, at+done)
					copy(models[i][at:], data[:done])
				}
			},
			"resize": func(t *rapid.T) {
				i, size := rapid.IntRange(0, 1).Draw(t, "file"), places.Draw(t, "size")
				files[i].resize(int64(size))
				extend(i, size)
				models[i] = models[i][:size]
			},
			"": func(t *rapid.T) {
				from, got := places.Draw(t, "from"), make([]byte, 8*blockSize)
				for i, model := range models {
					if n := files[i].readAt(got, int64(from)); !bytes.Equal(got[:n], model[min(from, len(model)):]) {
						t.Fatalf("file %d is not what was written", i)
					}
				}
			},
		})
	})
}

// This is how a swarm writes: pieces in any order, several at once, in chunks
// that fit no block. There is room for exactly one copy.
func TestAnyOrderOfPiecesTakesOneCopy(t *testing.T) {
	const piece, pieces, chunk = 4 * blockSize, 6, 50_000
	data := randomBytes(t, piece*pieces)
	p := newPool(int64(len(data)))
	for node := range 20 {
		c := newContent(p)
		for from := 0; from < piece; from += chunk {
			for i := range pieces {
				start := (node + i) % pieces * piece
				part := data[start+from : start+min(piece, from+chunk)]
				if c.writeAt(part, int64(start+from)) < len(part) {
					t.Fatalf("copy %d found the pool full", node)
				}
			}
			if len(c.own) > pieces {
				t.Fatalf("%d pieces in flight hold %d blocks of their own", pieces, len(c.own))
			}
		}
		if len(c.own) > 0 {
			t.Fatalf("a whole copy holds %d blocks of its own", len(c.own))
		}
	}
}
