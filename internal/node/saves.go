package node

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

// deliveredFile is what a listing learns from the delivery of one of its files. It is zero for a file that has only
// been chosen.
type deliveredFile struct{ root, id manifest.Hash }

// saveQueue takes the listings that callers want remembered to the catalog. A save costs as much as its listing is long,
// and a client of the endpoint asks for every file by itself, so the saves of one listing that wait together are one.
// It is safe for concurrent use.
type saveQueue struct {
	resolver *resolver
	slots    chan struct{}
	// titles returns the names that some files are published under, or were. It is set last.
	titles func(sum manifest.Hash) []inventory.Title

	mu      sync.Mutex
	waiting map[saveName]map[string]deliveredFile // by path
}

// saveName is the same for the callers who were given one value of a listing, which nobody changes.
type saveName struct {
	question wire.Question
	files    *source.Entry
	count    int
	private  bool
}

func newSaveQueue(r *resolver) *saveQueue {
	return &saveQueue{resolver: r, slots: make(chan struct{}, maxWaitingSaves), waiting: map[saveName]map[string]deliveredFile{}}
}

// release saves a listing, and records the given files of it as a release that can be pulled by its identifier.
// It waits for a place in the queue, and gives up if ctx ends first.
func (s *saveQueue) release(ctx context.Context, q wire.Question, listing source.Listing, sealed map[string]deliveredFile) {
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
func (s *saveQueue) files(ctx context.Context, q wire.Question, listing source.Listing, sealed map[string]deliveredFile) {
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
func (s *saveQueue) join(name saveName, sealed map[string]deliveredFile, open bool) (joined bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, joined = s.waiting[name]; !joined && open {
		s.waiting[name] = map[string]deliveredFile{}
	}
	for path, file := range sealed {
		if all := s.waiting[name]; all != nil && all[path] == (deliveredFile{}) {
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
		r.turns.Take(r.loop.Queue, func() {
			save()
			<-s.slots
		})
	})
}

// withRoots returns a listing with the roots of its sealed files, and their identifiers by path.
func withRoots(listing source.Listing, sealed map[string]deliveredFile) (_ source.Listing, ids map[string]manifest.Hash) {
	if len(sealed) == 0 {
		return listing, nil
	}
	ids = make(map[string]manifest.Hash, len(sealed))
	listing.Files = slices.Clone(listing.Files)
	for i, e := range listing.Files {
		if file, ok := sealed[e.Path]; ok {
			listing.Files[i].Root, ids[e.Path] = cmp.Or(file.root, e.Root), file.id
		}
	}
	return listing, ids
}

// chosen returns the notes for files that a caller has asked for. A pin of their release will require them.
func chosen(files []source.Entry) map[string]deliveredFile {
	notes := make(map[string]deliveredFile, len(files))
	for _, e := range files {
		notes[e.Path] = deliveredFile{}
	}
	return notes
}
