package storage

import (
	"context"
	"sync"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A file's key is known only once all of it has been hashed. Until then peers can trade its pieces under a [source.Draft] key.
// The machine that imports the file serves them from a [Preview]. Any other stores them as it would any partial file, and gives
// them to the real key with [Store.Rename].
//
// Invariant: nothing is sealed under a draft key, and nothing under one outlasts the process.

// Preview gives out the pieces of a file that is being imported, each as soon as it has been hashed and written. Until it is closed,
// [Store.Reopen] returns its file, which is only to be read. It is safe for concurrent use, and a nil one does nothing.
type Preview struct {
	file   *File
	gained func(piece int)

	mu sync.Mutex // guards what follows; taken before the file's locks
	// waiting has the proofs of the pieces from next on, which have been hashed but not written. The data has written bytes.
	waiting []proof
	next    int
	written int64
}

// NewPreview returns an empty preview for [Reservation.ImportShowing]. Gained is called for each piece, and must not block.
func (s *Store) NewPreview(key source.Key, gained func(piece int)) *Preview {
	f := s.newFile(key)
	f.table, f.data = newTable(f.layout), refused{err: ErrMissing}
	f.closing = func() error { return nil } // It may be opened again.
	s.previews.Store(key, f)
	return &Preview{file: f, gained: gained}
}

// Close ends the preview. Whoever has its file open must have closed that.
func (p *Preview) Close() {
	f := p.file
	f.store.previews.Delete(f.key)
	f.stop(ErrClosed)
	f.swapping.Lock()
	defer f.swapping.Unlock()
	_ = f.data.Close() // It was only read.
}

// show gives the preview its data and its annex. It must come before any piece.
func (p *Preview) show(path string, a annex) error {
	if p == nil {
		return nil
	}
	f := p.file
	data, err := f.store.fs.Open(path, vfs.Read)
	if err != nil {
		return err
	}
	f.swapping.Lock()
	defer f.swapping.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.data, f.ledger.File = data, a.file
	return nil
}

// hashed takes the proof of the next piece.
func (p *Preview) hashed(found proof) {
	p.advance(func() { p.waiting = append(p.waiting, found) })
}

// wrote says that the data has so many bytes.
func (p *Preview) wrote(bytes int64) {
	p.advance(func() { p.written = bytes })
}

func (p *Preview) advance(change func()) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	layout := p.file.layout
	for change(); len(p.waiting) > 0 && layout.Offset(p.next)+layout.Length(p.next) <= p.written; p.next++ {
		p.file.hold(p.next, p.waiting[0])
		p.waiting = p.waiting[1:]
		p.gained(p.next)
	}
}

// preview is Reopen for a draft key that has one.
func (s *Store) preview(key source.Key) (_ *File, found bool) {
	stored, found := s.previews.Load(key)
	f, _ := stored.(*File)
	return f, found
}

// Rename gives what is stored under a draft key, which must be closed, to the key of the same content. It does nothing if that
// content is stored already. A wrong key costs only time, since the file has yet to be sealed.
func (s *Store) Rename(ctx context.Context, draft, key source.Key) error {
	for _, k := range []source.Key{draft, key} {
		if f, err := s.acquire(ctx, k); err != nil || f != nil {
			return err
		}
		defer s.release(k, nil)
	}
	proven, closedHere := s.proven.LoadAndDelete(draft)
	if !closedHere || s.Has(key) || len(s.Twins(key)) > 0 {
		return nil
	}
	s.announceNew(key)
	// The ledger goes first, since data without one would be hashed in vain. Neither rename need be durable.
	for _, suffix := range []string{ledgerSuffix, partSuffix} {
		if err := s.fs.Rename(s.path(draft, suffix), s.path(key, suffix)); err != nil {
			return vfs.Problem(err)
		}
	}
	s.proven.Store(key, proven)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records.remove(draft)
	s.records.put(Record{Key: key, Used: now()})
	return nil
}

// inherit takes over the table that a partial file had under its draft key, and reports whether there was one. This process has hashed
// those pieces. Nobody has guarded them since, but a delivery reads them back.
func (f *File) inherit() bool {
	proven, found := f.store.proven.LoadAndDelete(f.key)
	if !found || f.frozen {
		return false
	}
	f.table, f.unread = proven.(*table).clone(), true // An upload may still look at the closed draft's.
	f.allocate()
	f.useHugePages()
	f.announce()
	signal(f.dirty)
	return true
}
