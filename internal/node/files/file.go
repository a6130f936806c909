package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// maxRepairs bounds how many times one handle has its stored file repaired.
const maxRepairs = 3

// File is the handle to one file of a release. Its methods are safe for concurrent use.
type File struct {
	release *Release
	entry   source.Entry
	ctx     context.Context // It ends when the handle or its release is closed.
	cancel  context.CancelFunc
	// turn is the file's place among those that have become ready.
	turn atomic.Int64

	mu sync.Mutex // guards what follows
	// At most one of loan and search is set.
	loan   *loan
	search *search
	// root is that of the first loan. Every later one must have the same, or a reader could get a mixture.
	root manifest.Hash
	// digest is the file's SHA-256, and holders is set if the latest loan was theirs.
	digest  manifest.Hash
	holders *ranges.File
	// repairs counts the loans whose stored copy was bad, and fault says how the last was. Damaged is set until that copy has been verified.
	repairs int
	fault   error
	damaged bool
}

// search is one attempt to find a source for a file.
type search struct {
	done chan struct{} // closed once the file has a loan, or err is set
	err  error
	// optional is set if the search ends with neither, rather than fetch the file.
	optional bool
}

// File returns a new handle to one of the listing's files. Nothing is fetched until it is read or prepared.
func (r *Release) File(e source.Entry) *File {
	f := &File{release: r, entry: e}
	f.ctx, f.cancel = context.WithCancel(r.ctx)
	f.turn.Store(lastTurn)
	return f
}

// Resume is File for one that an earlier daemon has said was ready, with some root. The calls must come in the order of those answers.
// Its caller may be waiting for it, so it gets ready even with no source, and is fetched once it is read.
func (r *Release) Resume(e source.Entry, root manifest.Hash) *File {
	f := r.File(e)
	f.root = root
	f.turn.Store(r.turns.Add(1))
	return f
}

// Close lets the file be evicted, and ends its fetches.
func (f *File) Close() {
	f.cancel()
	f.release.forget(f.entry.Key)
}

// Root returns the root of the piece hashes that reads are checked against, once the file has a source.
func (f *File) Root() manifest.Hash {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.root
}

// Digest returns the file's SHA-256, as its source has recorded that.
func (f *File) Digest() manifest.Hash {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.digest
}

// Holders returns the machines that the file is read from, or nil if it is read from the store.
func (f *File) Holders() *ranges.File {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.holders
}

// Expect says that the bytes from start up to end will be read, after all those that the release expects already. They are then
// fetched ahead of the reader. It is a hint, and does nothing until the file has a source.
func (f *File) Expect(start, end int64) {
	f.mu.Lock()
	l := f.loan
	f.mu.Unlock()
	if l != nil && l.pieces != nil {
		for piece, span := range spans(f.entry.Key.Layout(), start, end) {
			f.release.plan.Expect(l.pieces, piece, span.end-span.start)
		}
	}
}

// ReadAt is [io.ReaderAt.ReadAt], with a context.
func (f *File) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	size := f.entry.Key.Size
	n, err := f.Copy(ctx, bytes.NewBuffer(p[:0]), min(offset, size), min(offset+int64(len(p)), size))
	if err == nil && int(n) < len(p) {
		err = io.EOF
	}
	return int(n), err
}

// Copy writes the bytes from start up to end, which must lie in the file, and returns how many it wrote. No byte is written before it
// has been checked, or after the caller has lost access. W must not keep or change what it is given.
func (f *File) Copy(ctx context.Context, w io.Writer, start, end int64) (int64, error) {
	return f.CopyWaiting(ctx, w, start, end, until(ctx))
}

// ErrNoSource means that a file has lost its source, and that the caller should call [File.Await].
var ErrNoSource = errors.New("the file has no source")

// TryCopy is Copy, but fails with ErrNoSource instead of waiting for a source.
func (f *File) TryCopy(ctx context.Context, w io.Writer, start, end int64) (int64, error) {
	return f.copy(ctx, w, start, end, nil, until(ctx))
}

// Await returns once the file has a source.
func (f *File) Await(ctx context.Context) error {
	l, err := f.borrow(until(ctx))
	if err == nil {
		l.users.Done()
	}
	return err
}

// Wait returns nil once a channel is closed, or an error that ends the read.
type Wait func(ready <-chan struct{}) error

func until(ctx context.Context) Wait {
	return func(ready <-chan struct{}) error {
		select {
		case <-ready:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// CopyWaiting is Copy for a caller that has something to do while it waits for a source or for blocks, such as to keep its client alive.
// It returns the errors of w and of wait as they are.
func (f *File) CopyWaiting(ctx context.Context, w io.Writer, start, end int64, wait Wait) (int64, error) {
	return f.copy(ctx, w, start, end, wait, wait)
}

func (f *File) copy(ctx context.Context, w io.Writer, start, end int64, forSource, forBlocks Wait) (int64, error) {
	at := start
	for at < end {
		l, err := f.borrow(forSource)
		if err != nil {
			return at - start, err
		}
		ended := f.release.holding.beginRead()
		n, err := l.copy(ctx, f.release.plan, w, at, end, forBlocks)
		ended()
		l.users.Done()
		if at += n; err != nil && !f.replace(l, err) {
			return at - start, f.explain(err)
		}
	}
	return at - start, nil
}

// CheckDigest is for a caller that reads all of the file, and must not finish before it has returned. Most digests are checked by
// the reads themselves, or when the file was sealed here. For the rest, it hashes the file in order, in step with the caller.
func (f *File) CheckDigest(ctx context.Context) error {
	for {
		l, err := f.borrow(until(ctx))
		if err != nil {
			return err
		}
		err = l.checkDigest(ctx)
		if l.users.Done(); err == nil || !f.replace(l, err) {
			return f.explain(err)
		}
	}
}

// explain names the file in an error that is about its content or its disk.
func (f *File) explain(err error) error {
	if errcode.Is(err, errcode.Corrupt) || errcode.Is(err, errcode.Disk) {
		return fmt.Errorf("%s: %w", f.entry.Path, err)
	}
	return err
}

// borrow returns the file's source, once there is one. The caller must call Done on its users. With a nil wait, it may fail
// with ErrNoSource.
func (f *File) borrow(wait Wait) (*loan, error) {
	for f.ctx.Err() == nil {
		f.mu.Lock()
		if l := f.loan; l != nil {
			l.users.Add(1)
			f.mu.Unlock()
			return l, nil
		} else if wait == nil {
			f.mu.Unlock()
			return nil, ErrNoSource
		}
		s, isNew := f.beginSearch()
		f.mu.Unlock()
		if isNew {
			f.release.startSearch(s, f)
		}
		if err := wait(s.done); err != nil {
			return nil, err
		} else if s.err != nil {
			return nil, s.err
		}
	}
	return nil, context.Cause(f.ctx)
}

// beginSearch returns the search that is under way, or a new one that the caller must carry out. The caller holds the lock.
func (f *File) beginSearch() (_ *search, isNew bool) {
	if isNew = f.search == nil; isNew {
		f.search = &search{done: make(chan struct{})}
	}
	return f.search, isNew
}

// endSearch gives the file a loan, or fails the reads that wait for one. An optional search may do neither.
func (f *File) endSearch(l *loan, err error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if l != nil && !f.root.IsZero() && f.root != l.root {
		err = f.explain(ranges.ErrFalseHolder)
	}
	if f.search.err = cmp.Or(context.Cause(f.ctx), err); f.search.err == nil && l != nil {
		f.loan, f.root, f.digest, f.holders = l, l.root, l.digest, l.holders
	}
	close(f.search.done)
	err, f.search = f.search.err, nil
	return err
}

// replace ends a loan if its read has failed for a reason that another source could cure, and reports whether it has.
func (f *File) replace(l *loan, err error) bool {
	_, bad := errors.AsType[*storage.BadPieceError](err)
	_, closed := errors.AsType[unopened](err)
	switch {
	case bad || closed:
		f.endLoan(l, err)
	case errors.Is(err, ranges.ErrNoHolder) && f.release.request.Sources == Anywhere:
		f.endLoan(l, nil)
	default:
		return false
	}
	return true
}

// endLoan has later reads find another source. Fault is set if the loan's stored copy has failed.
func (f *File) endLoan(l *loan, fault error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.loan == l {
		f.loan = nil
		close(l.ended)
		if fault != nil {
			f.repairs, f.fault, f.damaged = f.repairs+1, fault, true
		}
	}
}

// repair has a stored copy verified, if a read has found it bad. It reports whether any read ever has, and returns an error if another
// copy in this store is not worth a try.
func (f *File) repair() (failed bool, hopeless error) {
	f.mu.Lock()
	repairs, fault, damaged := f.repairs, f.fault, f.damaged
	f.damaged = false
	f.mu.Unlock()
	if repairs > maxRepairs {
		return true, errcode.New(errcode.Disk, "the node's copy keeps going bad (%v); check its disk, and what else writes to it", fault)
	}
	if damaged {
		f.release.Host.Verify(f.ctx, f.entry.Key)
	}
	return repairs > 0, nil
}
