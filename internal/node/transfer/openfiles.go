package transfer

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// openFiles holds the stored files that are open, and carries out the core's disk operations on them.
type openFiles struct {
	loop  *coreLoop
	store *storage.Store
	wants *wants
	log   *slog.Logger
	// diskFailed is Config.DiskFailed.
	diskFailed func()
	// collector makes room for wanted files. It is set last, since it needs openFiles.
	collector *gc.Collector
	// origin tells the parts of an object whose checksum needs them.
	origin *origin.Client
	// private records which files are private. That fact is sent and received with each piece.
	private *access.Ledger

	slots map[source.Key]*slot
	// turns orders the operations on each key, across a close and the next open.
	turns  map[source.Key]*loop.Turns
	loaded sync.Map // source.Key to *slot, for the links' goroutines

	troubles diskTroubles
	recovery recovery
	// opens and uploads are what waits for the disk to open a file, and to read a piece for a peer.
	opens, uploads diskWaits
	// lastDoubt is when a stored piece was last complained of, or could not be sent.
	lastDoubt atomic.Pointer[time.Time]
}

// slot is the state of a file from when it is opened until it is closed. Opening it again makes a new slot.
type slot struct {
	key    source.Key
	ctx    context.Context // It ends the slot's operations when it closes.
	cancel context.CancelFunc
	// file is set by the operation that opens it, and may be used once that has finished.
	file *storage.File
	// assemblies are the pieces that are partly here. The links' goroutines use them too.
	assemblies assemblies
	provenance provenance

	// cache is set if this node is only a helper for the file, and keeps its pieces in memory. When the file moves to
	// the store, successor is the slot that replaces this one, and copyTo is the successor's file as soon as that is
	// open.
	cache     *storage.Cache
	successor *slot
	copyTo    atomic.Pointer[storage.File]

	loaded     bool
	doubted    bool
	adopted    bool            // it has a checksum of parts, and a sealed peer's piece hashes that are yet to be judged
	spoiled    []manifest.Hash // the piece hashes from when the file was first doubted, until it is sealed
	rechecking bool
	received   status.Bytes
}

func newOpenFiles(l *coreLoop, w *wants, cfg Config) *openFiles {
	return &openFiles{
		loop: l, store: cfg.Store, wants: w, log: cfg.Log, origin: cfg.Origin, private: cfg.Ledger, diskFailed: cfg.DiskFailed,
		slots: map[source.Key]*slot{}, turns: map[source.Key]*loop.Turns{},
		troubles: diskTroubles{byKey: map[source.Key]*diskTrouble{}},
		recovery: recovery{loop: l, patience: diskPatience, keys: map[source.Key]bool{}},
	}
}

// reportStored tells the core what is on disk.
func (s *openFiles) reportStored() {
	for _, r := range append(s.store.Inventory(), s.store.Packs()...) {
		state := wire.Unproven
		if r.Sealed && r.Proven {
			state = wire.Sealed
		}
		s.loop.core.Stored(r.Key, state, r.ID)
		if !r.Sealed && s.store.MayBeWhole(r.Key) {
			s.retryLater(r.Key, nil)
		}
	}
}

// imported tells the core of files that the store has sealed by itself.
func (s *openFiles) imported(records []storage.Record) {
	for _, r := range records {
		if sl := s.slots[r.Key]; sl != nil && sl.cache == nil {
			if sl.loaded { // The site must not lease what is here while the seal takes its turn.
				s.report(sl, false)
			}
			s.Seal(r.Key)
		}
		s.endTrouble(r.Key)
		s.loop.core.Stored(r.Key, wire.Sealed, r.ID)
	}
}

// loadedSlot returns a loaded file, or nil. Any goroutine may call it.
func (s *openFiles) loadedSlot(key source.Key) *slot {
	loaded, _ := s.loaded.Load(key)
	sl, _ := loaded.(*slot)
	return sl
}

// operate runs op off the loop, after the file's earlier operations. It then runs the function that op returns on the
// loop, unless the file has been closed meanwhile. It does nothing for a cached file or a draft, which are never sealed.
func (s *openFiles) operate(key source.Key, op func(sl *slot) (result func())) {
	sl := s.slots[key]
	if sl.cache != nil || key.Kind == source.Draft {
		return
	}
	s.turns[key].Take(s.loop.Queue, func() {
		if sl.file != nil && sl.ctx.Err() == nil {
			s.conclude(sl, op(sl))
		}
	})
}

func (s *openFiles) conclude(sl *slot, result func()) {
	s.loop.Post(func() {
		if s.slots[sl.key] == sl {
			result()
		}
	})
}

// Open implements core.Host.
func (s *openFiles) Open(key source.Key, create bool) {
	if cached := s.slots[key]; cached != nil {
		s.storeCached(cached)
		return
	}
	sl := &slot{key: key}
	sl.ctx, sl.cancel = context.WithCancel(s.loop.Context())
	s.slots[key] = sl
	s.open(sl, create)
}

func (s *openFiles) open(sl *slot, create bool) {
	open := s.store.Reopen
	if create {
		open = s.collector.Open
	}
	ctx := storage.InRelease(sl.ctx, s.releaseSize(sl.key))
	s.turnsOf(sl.key).Take(s.loop.Queue, func() {
		var err error
		defer s.opens.end(s.opens.begin(sl.key))
		sl.file, err = open(storage.WithProgress(ctx, s.opens.progress), sl.key)
		s.conclude(sl, func() { s.opened(sl, create, err) })
	})
}

func (s *openFiles) opened(sl *slot, create bool, err error) {
	switch {
	case err == nil:
		sl.loaded = true
		s.loaded.Store(sl.key, sl)
		// A sync may fail with nobody waiting for it. Only opening the file again ends that error.
		sl.file.OnFailure(func(err error) { s.conclude(sl, func() { s.broke(sl, err) }) })
		s.load(sl, false)
	case errors.Is(err, gc.ErrUnwanted) && s.wants.best(sl.key) != nil: // Another pull has asked for it since.
		s.open(sl, create)
	case create:
		s.refuse(sl, errcode.From(err))
	default:
		s.discard(sl, err)
	}
}

func (s *openFiles) turnsOf(key source.Key) *loop.Turns {
	if s.turns[key] == nil {
		s.turns[key] = &loop.Turns{}
	}
	return s.turns[key]
}

// refuse fails the wants for a file that could not be opened for writing. The pieces that the store has are still
// offered to peers, or the site would fetch them from the origin again.
func (s *openFiles) refuse(sl *slot, why *errcode.Error) {
	s.wants.abandon(sl.key, why)
	if why.Kind == errcode.NoSpace {
		s.discard(sl, nil)
	} else {
		s.discard(sl, why)
	}
	if s.store.Has(sl.key) {
		s.loop.core.Stored(sl.key, wire.Unproven, manifest.Hash{})
	}
}

// Close implements core.Host.
func (s *openFiles) Close(key source.Key) {
	sl := s.slots[key]
	sl.cancel()
	delete(s.slots, key)
	s.loaded.Delete(key)
	if sl.successor != nil {
		sl = sl.successor
	}
	s.inTurn(key, func() {
		if sl.file == nil {
			return
		}
		if err := sl.file.Close(); err != nil {
			s.log.Warn("cannot close a file cleanly; it will be hashed again", "key", key, "error", err)
		}
	})
}

// noteLate is called for a piece that has been stored. If its file has been closed meanwhile, the core has told the site of
// that without the piece, or has forgotten it. So the file is looked at again.
func (s *openFiles) noteLate(key source.Key) {
	if s.slots[key] == nil && key.Kind != source.Draft {
		s.retryLater(key, nil)
		s.retry(key)
	}
}

// inTurn runs a job after a file's earlier operations, and before any later opening.
func (s *openFiles) inTurn(key source.Key, job func()) {
	t := s.turnsOf(key)
	done := t.Take(s.loop.Queue, job)
	s.loop.Work(func() {
		<-done
		s.loop.Post(func() {
			if t.Latest(done) && s.slots[key] == nil {
				delete(s.turns, key)
			}
		})
	})
}

// load reports a file that has just been opened or checked. It ends the file's pulls if what they fetched cannot be read,
// since another fetch would most likely be unreadable too, and so on without end.
func (s *openFiles) load(sl *slot, proven bool) {
	if _, err := sl.file.Aside(); err != nil && s.fetchedForWant(sl) {
		s.wants.abandon(sl.key, diskProblem(vfs.Problem(err)))
	}
	s.report(sl, proven)
}

// report tells the core what a file holds now.
func (s *openFiles) report(sl *slot, proven bool) {
	held := sl.file.Held()
	record, sealed := sl.file.Record()
	state := wire.Partial
	if sl.doubted = sl.doubted && held.All() && !sealed; sl.doubted {
		state = wire.Doubted
	} else if sealed {
		state = wire.Sealed
	}
	if aside, err := sl.file.Aside(); aside > 0 {
		s.noteFault(sl, err)
	} else if sealed {
		s.endTrouble(sl.key)
	}
	if sl.file.Shut() && s.wants.best(sl.key) != nil && s.wants.heldBack[sl.key] == nil {
		s.loop.core.Want(sl.key, wire.Want{}) // No piece may be asked for until there is room to repair the file.
		s.seekRoom(sl.key)
	}
	s.loop.core.Loaded(sl.key, state, held, record.ID, proven)
}

// fetchedForWant reports whether any of a file has been fetched for a caller who still wants it.
func (s *openFiles) fetchedForWant(sl *slot) bool {
	return slices.ContainsFunc(s.wants.byKey[sl.key], func(x *Want) bool { return !x.done && sl.received.Since(x.before).Total() > 0 })
}

// broke fails the pulls of a file that cannot be written. Its pieces are still served, unless the failure has left them
// in doubt.
func (s *openFiles) broke(sl *slot, err error) {
	if s.slots[sl.key] != sl {
		return
	}
	s.wants.abandon(sl.key, diskProblem(err))
	if err := sl.file.Err(); err != nil {
		s.discard(sl, err)
	}
}

// lose ends the pulls of a file that cannot be read, and closes it.
func (s *openFiles) lose(sl *slot, err error) {
	s.wants.abandon(sl.key, diskProblem(err))
	s.discard(sl, err)
}

// discard closes a file whose state is no longer known. If that is the disk's fault, the file is tried again later.
func (s *openFiles) discard(sl *slot, fault error) {
	if fault != nil && s.store.Has(sl.key) {
		s.noteFault(sl, fault)
	}
	s.loop.core.Loaded(sl.key, wire.Gone, nil, manifest.Hash{}, false)
}

func diskProblem(err error) *errcode.Error {
	why := errcode.From(err)
	if why.Passing() {
		why.Kind = errcode.Disk
	}
	return why
}

// progress describes a file.
func (s *openFiles) progress(key source.Key) status.File {
	f := status.File{Key: key, Waiting: s.loop.core.Waiting(key)}
	if s.wants.heldBack[key] != nil {
		f.Waiting = "checking the copy on this machine's disk, and making room for the rest"
	}
	if sl := s.slots[key]; sl != nil && sl.loaded {
		f.Held, f.Received = sl.file.Durable(), sl.received
		if record, sealed := sl.file.Record(); sealed {
			f.ID = record.ID
		}
	}
	return f
}
