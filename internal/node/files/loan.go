package files

import (
	"bytes"
	"context"
	"io"
	"iter"
	"sync"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// maxBlockRead is the longest read that takes only its own blocks from a holder, if nothing else of its piece is expected. A model's
// headers then cost little, however large its pieces are.
const maxBlockRead = 128 << 10

// loan is one source of a file: this machine's store, or other machines.
type loan struct {
	file         *File
	root, digest manifest.Hash
	// holders is nil for the store, and pieces unless the holders are read through the window.
	holders *ranges.File
	pieces  *ranges.Pieces
	// proven is set if the file's piece hashes follow from an identifier, and so need no digest.
	proven bool

	// ended is closed when the file gives the loan up. Users counts the reads under way, and grows only while the file has the loan.
	ended chan struct{}
	users sync.WaitGroup
}

func newLoan(f *File, root, digest manifest.Hash) *loan {
	return &loan{file: f, root: root, digest: digest, ended: make(chan struct{})}
}

func (l *loan) use() ranges.Use { return ranges.Use{Key: l.file.entry.Key, Holders: l.holders} }

// await returns once the loan has ended or its file is closed, and the last read has returned.
func (l *loan) await() {
	select {
	case <-l.ended:
	case <-l.file.ctx.Done():
	}
	l.file.mu.Lock()
	if l.file.loan == l {
		l.file.loan = nil
	}
	l.file.mu.Unlock()
	l.users.Wait()
	l.file.release.excerpts.close(l)
}

// span is some bytes of one piece, counted from the start of the file.
type span struct{ start, end int64 }

// spans divides the bytes from start up to end among their pieces.
func spans(layout manifest.Layout, start, end int64) iter.Seq2[int, span] {
	return func(yield func(int, span) bool) {
		for piece := int(start / layout.PieceLength); start < end; piece++ {
			s := span{start, min(end, layout.Offset(piece+1))}
			if start = s.end; !yield(piece, s) {
				return
			}
		}
	}
}

// copy is [File.Copy] for one source.
func (l *loan) copy(ctx context.Context, plan *window.Plan, w io.Writer, start, end int64, wait Wait) (sent int64, _ error) {
	if l.holders != nil && l.pieces == nil {
		return l.copyBlocks(ctx, w, span{start, end}, wait)
	}
	for piece, s := range spans(l.file.entry.Key.Layout(), start, end) {
		n, err := l.copySpan(ctx, plan, w, piece, s, wait)
		if sent += n; err != nil {
			return sent, err
		}
	}
	return sent, nil
}

func (l *loan) copyBlocks(ctx context.Context, w io.Writer, s span, wait Wait) (int64, error) {
	return l.holders.Copy(w, s.start, s.end, func(ready <-chan struct{}) error {
		if err := wait(ready); err != nil {
			return err
		}
		return l.file.release.confirm(ctx)
	})
}

func (l *loan) copySpan(ctx context.Context, plan *window.Plan, w io.Writer, index int, s span, wait Wait) (int64, error) {
	r, layout := l.file.release, l.file.entry.Key.Layout()
	if l.holders == nil {
		if err := r.confirm(ctx); err != nil {
			return 0, err
		}
		return r.excerpts.copy(l, w, s)
	}
	// A read that reaches the end of a piece takes all of the piece. So whoever reads a whole file has checked every link to its digest.
	first, name := layout.Offset(index), l.pieces.Name(index)
	if s.end-s.start <= maxBlockRead && s.end < first+layout.Length(index) && !plan.Expects(name) && !r.Window.Has(name) {
		return l.copyBlocks(ctx, w, s, wait)
	}
	piece, err := plan.Read(ctx, l.pieces, index, s.end-s.start)
	if err != nil {
		return 0, err
	}
	defer piece.Release()
	if err := r.confirm(ctx); err != nil {
		return 0, err
	}
	return piece.Copy(w, s.start-first, s.end-first)
}

// unopened is why a stored file could not be opened.
type unopened struct{ error }

func (u unopened) Unwrap() error { return u.error }

func (l *loan) openStored() (storage.Excerpt, error) {
	file, err := l.file.release.Store.Excerpt(l.file.entry.Key)
	if err != nil {
		return storage.Excerpt{}, unopened{err}
	}
	if manifest.Root(file.Layout, file.Layer) != l.root { // A repair has changed it since.
		file.Close()
		return storage.Excerpt{}, unopened{storage.ErrChanged}
	}
	return file, nil
}

// checkDigest is [File.CheckDigest] for one source.
func (l *loan) checkDigest(ctx context.Context) error {
	r, key := l.file.release, l.file.entry.Key
	if l.pieces == nil || l.proven || key.Kind == source.SHA256 {
		return nil
	}
	plan := r.Window.NewPlan(companions{r.request.User, r.crowd})
	defer plan.Close()
	for piece, s := range spans(key.Layout(), 0, key.Size) {
		plan.Expect(l.pieces, piece, s.end-s.start)
	}
	sum := key.Hash()
	if _, err := l.copy(ctx, plan, sum, 0, key.Size, until(ctx)); err != nil {
		return err
	} else if !bytes.HasPrefix(key.Digest[:], sum.Sum(nil)) {
		return ranges.ErrFalseHolder
	}
	return nil
}
