package listings

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxWaitingSaves bounds the listings that callers can have waiting for the catalog, and so their memory, and how long
// a search, an eviction or a shutdown waits behind them.
const maxWaitingSaves = 8

// Delivered is what a listing learns from the delivery of one of its files. It is zero for a file that has only
// been chosen.
type Delivered struct{ Root, ID manifest.Hash }

// saveQueue takes the listings that callers want remembered to the catalog. A save costs as much as its listing is long,
// and a client of the endpoint asks for every file by itself, so the saves of one listing that wait together are one.
// It is safe for concurrent use.
type saveQueue struct {
	resolver *resolver
	slots    chan struct{}
	// titles returns the names that some files are published under, or were. It is set last.
	titles func(sum manifest.Hash) []inventory.Title

	mu      sync.Mutex
	waiting map[saveName]map[string]Delivered // by path
}

// saveName is the same for the callers who were given one value of a listing, which nobody changes.
type saveName struct {
	question wire.Question
	files    *source.Entry
	count    int
	private  bool
}

func newSaveQueue(r *resolver) *saveQueue {
	return &saveQueue{resolver: r, slots: make(chan struct{}, maxWaitingSaves), waiting: map[saveName]map[string]Delivered{}}
}

// release saves a listing, and records the given files of it as a release that can be pulled by its identifier.
// It waits for a place in the queue, and gives up if ctx ends first.
func (s *saveQueue) release(ctx context.Context, q wire.Question, listing source.Listing, sealed map[string]Delivered) {
	if s.enter(ctx) {
		s.inTurn(func() {
			listing, ids := withRoots(listing, sealed)
			save := s.resolver.catalog.Save
			if !q.Target.ID.IsZero() && listing.Origin() == source.NoOrigin && len(s.titles(listing.Sum())) == 0 {
				save = s.resolver.catalog.SavePulledAddition // A later publish of the same files must not take them with it.
			}
			s.resolver.store(q, listing, ids, save)
		})
	}
}

// files is release for files that were not asked for together. There may be none.
func (s *saveQueue) files(ctx context.Context, q wire.Question, listing source.Listing, sealed map[string]Delivered) {
	if len(listing.Files) == 0 {
		return
	}
	name := saveName{q, &listing.Files[0], len(listing.Files), listing.Private}
	if s.join(name, sealed, false) || !s.enter(ctx) {
		return
	}
	if s.join(name, sealed, true) {
		<-s.slots
		return
	}
	s.inTurn(func() {
		s.mu.Lock()
		sealed := s.waiting[name]
		delete(s.waiting, name)
		s.mu.Unlock()
		listing, ids := withRoots(listing, sealed)
		s.resolver.store(q, listing, ids, s.resolver.catalog.SaveFiles)
	})
}

// join adds files to the save that waits under a name, and reports whether there was one. With open, it otherwise
// begins one.
func (s *saveQueue) join(name saveName, sealed map[string]Delivered, open bool) (joined bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, joined = s.waiting[name]; !joined && open {
		s.waiting[name] = map[string]Delivered{}
	}
	for path, file := range sealed {
		if all := s.waiting[name]; all != nil && all[path] == (Delivered{}) {
			all[path] = file
		}
	}
	return joined
}

func (s *saveQueue) enter(ctx context.Context) bool {
	select {
	case s.slots <- struct{}{}:
		return true
	case <-ctx.Done():
	case <-s.resolver.loop.Context().Done():
	}
	return false
}

// inTurn runs a save among the catalog's other operations, and then gives up its place.
func (s *saveQueue) inTurn(save func()) {
	r := s.resolver
	r.loop.Post(func() {
		r.turns.Take(r.loop, func() {
			save()
			<-s.slots
		})
	})
}

// withRoots returns a listing with the roots of its sealed files, and their identifiers by path.
func withRoots(listing source.Listing, sealed map[string]Delivered) (_ source.Listing, ids map[string]manifest.Hash) {
	if len(sealed) == 0 {
		return listing, nil
	}
	ids = make(map[string]manifest.Hash, len(sealed))
	listing.Files = slices.Clone(listing.Files)
	for i, e := range listing.Files {
		if file, ok := sealed[e.Path]; ok {
			listing.Files[i].Root, ids[e.Path] = cmp.Or(file.Root, e.Root), file.ID
		}
	}
	return listing, ids
}

// chosen returns the notes for files that a caller has asked for. A pin of their release will require them.
func chosen(files []source.Entry) map[string]Delivered {
	notes := make(map[string]Delivered, len(files))
	for _, e := range files {
		notes[e.Path] = Delivered{}
	}
	return notes
}

// AwaitSaves returns once the listings that are being saved are in the catalog.
func (s *Service) AwaitSaves() error {
	var saved <-chan struct{}
	if err := s.loop.Call(func() { saved = s.InTurn(func() {}) }); err != nil {
		return err
	}
	<-saved
	return nil
}

// NoteName remembers a file that has been lent under one more name of its commit.
func (s *Service) NoteName(ctx context.Context, target source.Target, listing source.Listing, entry source.Entry, token string) {
	s.saves.files(ctx, s.question(target, token), listing, chosen([]source.Entry{entry}))
}

// NoteRelease marks some files of a listing as used now, and records them as one release that peers can pull by its
// identifier. Fetch does both for the files that it gets, but a caller does not ask it for those that it has already.
func (s *Service) NoteRelease(ctx context.Context, target source.Target, listing source.Listing, files []source.Entry,
	token string,
) {
	notes, whole := chosen(files), true
	for _, e := range files {
		_ = s.cfg.Store.Touch(ctx, e.Key) // At worst it is evicted early.
		if record, _ := s.cfg.Store.Record(e.Key); record.Sealed && !s.gate.privateElsewhere(listing, e, record) {
			notes[e.Path] = Delivered{Root: record.Root, ID: record.ID}
		} else {
			whole = false
		}
	}
	if whole {
		s.saves.release(ctx, s.question(target, token), listing, notes)
	} else {
		s.saves.files(ctx, s.question(target, token), listing, notes)
	}
}
