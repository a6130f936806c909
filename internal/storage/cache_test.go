package storage

import (
	"testing"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func TestACacheFreesDroppedAndAbandonedPieces(t *testing.T) {
	s := newSample(fourPieces)
	c := NewCache(s.key)
	for _, piece := range []int{0, 3} {
		check(t, put(c.File(), piece, nil, s.piece(piece)))
	}
	abandoned, running := c.File().Write(1, nil), c.File().Write(2, nil)
	for _, w := range []*Writer{abandoned, running} {
		_, err := w.Write(s.piece(w.piece)[:100])
		check(t, err)
	}
	abandoned.Abort()

	c.Drop(bitset.New(4).Set(0))
	_, err := running.Write(s.piece(2)[100:])
	check(t, err)
	_, err = running.Commit()
	check(t, err)
	s.expect(t, c.File(), 2, 3)
	if len(c.memory.pieces) != 2 {
		t.Errorf("the cache has memory for %d pieces, and holds 2", len(c.memory.pieces))
	}
	_, err = c.File().ReadAt(make([]byte, 1), 0)
	wantError(t, err, ErrMissing)
}

func TestCachedPiecesSealInTheStore(t *testing.T) {
	s := newSample(fourPieces)
	c := NewCache(s.key)
	for _, piece := range []int{3, 1, 0} {
		check(t, put(c.File(), piece, nil, s.piece(piece)))
	}
	f := openFile(t, openStore(t, vfs.OS{}, t.TempDir()), s.key)
	s.write(t, f, 1)
	check(t, c.CopyTo(t.Context(), f))
	s.expect(t, f, 0, 1, 3)
	s.finish(t, f)
}
