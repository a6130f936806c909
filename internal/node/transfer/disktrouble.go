package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Invariant: a stored file that the disk has failed to open or read is tried again until it works, or has been removed.
// Meanwhile the site is offered only what can be read, the file counts as no copy of a published release, and the
// node's status warns of it.

const (
	// The pause before a file is tried again doubles from the first of these to the last.
	firstDiskPause = 500 * time.Millisecond
	lastDiskPause  = 15 * time.Second
	// Trying may hash the whole file, so the pause also grows with the time that took, up to maxDiskPause.
	diskPauseFactor = 10
	maxDiskPause    = 5 * time.Minute
)

// diskTrouble is the state of a file that is being tried again.
type diskTrouble struct {
	// failing is set if the disk gave an error. Otherwise it gave wrong bytes.
	failing bool
	pause   time.Duration
	// timer starts the next try. It is nil during one.
	timer *time.Timer
	// renewed is set if the file failed again during a try, whose success is then out of date.
	renewed bool
}

// diskTroubles are the files that are being tried again. Only the loop changes them.
type diskTroubles struct {
	mu    sync.Mutex // guards the map, for readers off the loop
	byKey map[source.Key]*diskTrouble
}

// has reports whether a file is in trouble. Any goroutine may call it.
func (d *diskTroubles) has(key source.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byKey[key] != nil
}

func (d *diskTroubles) add(key source.Key, t *diskTrouble) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.byKey[key] = t
}

func (d *diskTroubles) end(key source.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if t := d.byKey[key]; t != nil && t.timer != nil {
		t.timer.Stop()
	}
	delete(d.byKey, key)
}

// warnings names no file, since any user may read them.
func (d *diskTroubles) warnings() []string {
	var failing int
	for _, t := range d.byKey {
		if t.failing {
			failing++
		}
	}
	if failing == 0 {
		return nil
	}
	return []string{fmt.Sprintf("this machine's disk fails to open or read %d of its stored files; "+
		"they are kept and tried again, and the daemon's log has the errors", failing)}
}

// retryLater notes that some or all of a file is out of use. Err is the disk's error, if it gave one.
func (s *openFiles) retryLater(key source.Key, err error) {
	if t := s.troubles.byKey[key]; t != nil {
		t.failing, t.renewed = t.failing || err != nil, true
		return
	}
	if err != nil {
		s.log.Warn("cannot use a stored file; it is kept, and will be tried again", "key", key, "error", err)
		s.diskFailed()
	}
	t := &diskTrouble{failing: err != nil, pause: firstDiskPause}
	s.troubles.add(key, t)
	s.schedule(key, t, t.pause)
}

// noteFault is retryLater for a file that was in use.
func (s *openFiles) noteFault(sl *slot, err error) {
	whole := s.store.IsSealed(sl.key)
	if sl.file != nil {
		aside, _ := sl.file.Aside()
		whole = int(sl.file.Held().Count())+aside == sl.key.Layout().Pieces()
	}
	if whole && err != nil {
		s.recovery.add(sl.key)
	}
	s.retryLater(sl.key, err)
}

// endTrouble stops trying a file.
func (s *openFiles) endTrouble(key source.Key) {
	s.troubles.end(key)
	s.recovery.remove(key)
}

func (s *openFiles) schedule(key source.Key, t *diskTrouble, pause time.Duration) {
	t.timer = time.AfterFunc(pause, func() { s.loop.Post(func() { s.retry(key) }) })
}

// retry tries a file now, if it is in trouble and no try is under way.
func (s *openFiles) retry(key source.Key) {
	t := s.troubles.byKey[key]
	if t == nil || t.timer == nil {
		return
	}
	t.timer.Stop()
	t.timer, t.renewed = nil, false
	sl := s.slots[key]
	s.inTurn(key, func() {
		began := time.Now()
		var found diskFinding
		if sl == nil || sl.cache != nil {
			found = s.tryClosed(s.loop.Context(), key)
		} else {
			found = s.tryOpen(sl)
		}
		took := time.Since(began)
		s.loop.Post(func() { s.tried(key, t, found, took) })
	})
}

// diskFinding is the outcome of a try.
type diskFinding struct {
	well bool
	err  error
	// tell, if set, reports what can be read now. It runs on the loop.
	tell func()
}

func (s *openFiles) tryOpen(sl *slot) diskFinding {
	if sl.file == nil { // It failed to open, which is noted already.
		return diskFinding{}
	}
	gained, err := sl.file.Reread(sl.ctx)
	if err != nil {
		return diskFinding{}
	}
	aside, err := sl.file.Aside()
	return diskFinding{well: aside == 0, err: err, tell: func() {
		if gained && s.slots[sl.key] == sl {
			s.report(sl, false) // Pieces that are still aside have an old error, and their replacements may be on the way.
		}
	}}
}

// tryClosed opens a file and closes it again. The site hears of it only if some of it can be read, so that nobody
// waits again for a disk that is still failing.
func (s *openFiles) tryClosed(ctx context.Context, key source.Key) diskFinding {
	file, err := s.store.Reopen(ctx, key)
	if err != nil {
		return diskFinding{well: errors.Is(err, storage.ErrAbsent), err: err}
	}
	defer func() { _ = file.Close() }() // If that fails, so will the next use.
	if _, err := file.Mend(ctx); err != nil {
		return diskFinding{err: err}
	}
	if _, sealed := file.Record(); !sealed && s.mayUnpack(key) && file.Held().All() { // Nobody asks for it again, only for its files.
		if _, err := file.Seal(ctx); err != nil && !errors.Is(err, storage.ErrDigest) {
			return diskFinding{err: err}
		}
	}
	aside, err := file.Aside()
	found := diskFinding{well: aside == 0, err: err}
	if record, sealed := file.Record(); sealed {
		found.tell = func() { s.loop.core.Stored(key, wire.Sealed, record.ID) }
	} else if file.Held().Any() {
		found.tell = func() { s.loop.core.Stored(key, wire.Unproven, manifest.Hash{}) }
	}
	return found
}

func (s *openFiles) tried(key source.Key, t *diskTrouble, found diskFinding, took time.Duration) {
	if s.troubles.byKey[key] != t { // It has been sealed or removed meanwhile.
		return
	}
	if found.well && !t.renewed {
		s.endTrouble(key)
	} else {
		t.failing = t.failing || found.err != nil
		if !s.recovery.keys[key] {
			t.pause = min(2*t.pause, lastDiskPause)
		}
		s.schedule(key, t, min(t.pause+diskPauseFactor*took, maxDiskPause))
	}
	if found.tell != nil {
		found.tell()
	}
}
