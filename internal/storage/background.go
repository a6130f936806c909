package storage

import (
	"errors"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

const (
	// syncInterval is how long a written piece may stay unsynced, and so bounds what a power cut can lose.
	syncInterval = time.Second
	// writebackBytes is how much may be written before the kernel is asked to start writing it to disk. That keeps the
	// final sync short when the file is sealed.
	writebackBytes = 8 << 20
)

// follow advances the whole-file hash over the pieces that arrived without the right starting state, by reading them
// back from the disk; see table. It runs until the file is closed.
func (f *File) follow() {
	for f.Err() == nil {
		select {
		case <-f.ctx.Done():
		case <-f.stalled:
			if err := f.relink(); err != nil {
				_ = f.fail(err)
			}
		}
	}
}

// errOvertaken ends a relink that is no longer at the frontier.
var errOvertaken = errors.New("the frontier has moved")

// relink hashes the held pieces at the frontier from the true state, so that the frontier can pass them. A large file waits
// for this one hash, so it reads huge pages where they lie, and leaves any other reading to another core.
func (f *File) relink() error {
	f.mu.Lock()
	piece, start, drops := f.table.frontier, f.table.state, f.drops
	end := piece
	for f.table.has(end) && (end == piece || f.table.proofs[end].Start == unknown) {
		end++
	}
	f.mu.Unlock()
	for ; piece < end && f.Err() == nil; piece++ {
		l := manifest.NewLinker(f.layout, start)
		if !f.linkInPlace(l, piece) {
			break
		} else if !f.cross(piece, start, l, drops) {
			signal(f.stalled)
			return nil
		}
		start = l.End(piece)
	}
	if end == piece {
		return nil
	}
	l := manifest.NewLinker(f.layout, start)
	link := func(span []byte, offset int64) error {
		if _, _ = l.Write(span); offset+int64(len(span)) < f.layout.Offset(piece)+f.layout.Length(piece) {
			return nil
		}
		if !f.cross(piece, start, l, drops) {
			return errOvertaken
		}
		piece, start = piece+1, l.End(piece)
		l = manifest.NewLinker(f.layout, start)
		return nil
	}
	err := fanOut(f.ctx, watched{f, regrown{f}}, f.layout.Offset(piece), min(f.layout.Offset(end), f.layout.Size), link)
	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(err, errOvertaken) || f.drops != drops {
		signal(f.stalled)
		return nil
	}
	return err
}

// linkInPlace passes a piece to a linker with no copy, and reports whether it could. If not, the linker is spoilt.
func (f *File) linkInPlace(l *manifest.Linker, piece int) bool {
	f.swapping.RLock()
	huge := f.huge
	f.swapping.RUnlock()
	link := func(chunk []byte) bool {
		_, _ = l.Write(chunk)
		return true
	}
	end := f.layout.Offset(piece) + f.layout.Length(piece)
	for offset := f.layout.Offset(piece); offset < end; offset += f.layout.ChunkLength() {
		if !huge.Use(offset, min(f.layout.ChunkLength(), end-offset), link) {
			return false
		}
	}
	f.noteWork()
	return true
}

// cross gives the piece at the frontier its true link, unless any piece has been dropped since drops were counted. It reports
// whether the next piece is now at the frontier.
func (f *File) cross(piece int, start sha256x.State, l *manifest.Linker, drops int) bool {
	f.lockPiece(piece)
	defer f.unlockPiece(piece)
	atFrontier := func(piece int) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return f.drops == drops && f.table.frontier == piece
	}
	if !atFrontier(piece) {
		return false
	}
	claim, _ := f.Claim(piece)
	claim.Start = start
	_ = f.ledger.putClaim(piece, claim) // the Start only speeds up the next Open
	f.annex().putMidstates(piece, l.Midstates())
	f.hold(piece, proof{claim, l.End(piece)})
	return atFrontier(piece + 1)
}

// regrown reads zeros beyond the end of a file that someone has truncated. Seal notices the damage later, and then only
// the affected pieces are dropped.
type regrown struct{ *File }

func (r regrown) ReadAt(p []byte, off int64) (int, error) {
	n, err := r.File.ReadAt(p, off)
	if errors.Is(err, ErrChanged) {
		clear(p[n:])
		return len(p), nil
	}
	return n, err
}

// keepDurable syncs the file while it has unsynced pieces, until it is closed.
func (f *File) keepDurable() {
	var due <-chan time.Time
	var started int64 // held bytes when writeback last began
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-due:
			due = nil
			_ = f.Sync() // a failure lasts, and the next write or Seal reports it
		case <-f.dirty:
			if due == nil {
				due = time.After(syncInterval)
			}
			if held, _ := f.progress(); held < started || held >= started+writebackBytes {
				started = held
				f.swapping.RLock()
				f.data.StartSync()
				f.swapping.RUnlock()
			}
		}
	}
}

func (f *File) progress() (held, durable int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.table.bytes, f.durable
}

// Sync makes every held piece durable now, instead of within a second or so.
func (f *File) Sync() error {
	if err := f.Err(); err != nil {
		return err
	}
	return f.flush()
}

func (f *File) flush() error {
	f.syncing.Lock()
	defer f.syncing.Unlock()
	if held, durable := f.progress(); held == durable {
		return nil
	}
	return f.syncAll()
}

// syncAll syncs the data, the ledger and their names. The caller holds syncing.
func (f *File) syncAll() error {
	held, _ := f.progress()
	if err := f.syncFiles(); err != nil {
		return err
	}
	if f.readOnly { // Nothing has been written, and data is durable before it gets the sealed name.
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.frozen {
			f.durable = held
		}
		return nil
	}
	if !f.named {
		if err := f.store.syncNames(); err != nil {
			return f.failSync(err)
		}
	}
	f.synced(held)
	return nil
}

// syncFiles syncs the data and the ledger, but not their names. The caller holds syncing.
func (f *File) syncFiles() error {
	if err := f.Err(); err != nil && !errors.Is(err, ErrClosed) {
		return err
	}
	if f.readOnly {
		return nil
	}
	if err := syncFile(f.data, f.ledger); err != nil {
		return f.failSync(err)
	}
	return nil
}

// failSync ends the file, since a second sync would report success without saving what the first lost.
func (f *File) failSync(err error) error {
	_ = f.fail(err)
	return classify(err)
}

// synced notes that the file's names are durable, and so many of its bytes. The caller holds syncing.
func (f *File) synced(bytes int64) {
	f.named = true
	f.mu.Lock()
	defer f.mu.Unlock()
	f.durable = bytes
}

// syncFile syncs a file, and others with it. After a failure it evicts them from the page cache, so that the next Open does not
// read unsaved data there and take it for saved.
func syncFile(files ...vfs.File) error {
	err := vfs.SyncAll(files...)
	if err != nil {
		for _, file := range files {
			file.Evict()
		}
	}
	return err
}
