package storage

import (
	"io"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// checkedReader reads a sealed file a piece at a time, and keeps the last piece.
type checkedReader struct {
	store  *Store
	key    source.Key
	claims []Claim // nil until the first read
	piece  int
	data   []byte // of that piece, or empty
}

// PeekChecked returns a reader that is like Peek, except that it checks every piece against its hash, and fails with
// ErrChanged if one differs. The reader is for one goroutine, and needs no closing.
func (s *Store) PeekChecked(key source.Key) io.ReaderAt { return &checkedReader{store: s, key: key} }

func (r *checkedReader) ReadAt(p []byte, offset int64) (n int, err error) {
	layout := r.key.Layout()
	for n < len(p) {
		at := offset + int64(n)
		if at < 0 || at >= layout.Size {
			return n, io.EOF
		}
		piece := int(at / layout.PieceLength)
		if err := r.load(piece); err != nil {
			return n, err
		}
		n += copy(p[n:], r.data[at-layout.Offset(piece):])
	}
	return n, nil
}

func (r *checkedReader) load(piece int) error {
	if len(r.data) > 0 && r.piece == piece {
		return nil
	}
	layout := r.key.Layout()
	if r.claims == nil {
		file, err := r.store.fs.Open(r.store.path(r.key, ledgerSuffix), vfs.Read)
		if err != nil {
			return err
		}
		r.claims, _ = ledger{file}.claims(layout.Pieces()) // A damaged claim matches no piece.
		_ = file.Close()
		r.data = make([]byte, 0, layout.Length(0))
	}
	data := r.data[:layout.Length(piece)]
	r.data = r.data[:0]
	if err := r.store.Peek(r.key, data, layout.Offset(piece)); err != nil {
		return err
	}
	hasher := manifest.NewPieceHasher(layout)
	_, _ = hasher.Write(data)
	if hasher.Sum() != r.claims[piece].Hash {
		return ErrChanged
	}
	r.piece = piece
	r.data = data
	return nil
}
