package hfproxy

import (
	"maps"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A client asks for a branch or a tag, and then for files by the commit. The node has to remember those files under every
// name that has led there, since in an outage the next client may ask for any of them.

// These bound the commits whose names are kept, and the names of each.
const maxNamedCommits, maxNames = 1 << 10, 16

// names has the time at which the hub gave each of some names a commit.
type names map[source.Target]time.Time

// nameBook has the names that have lately led to each commit, and are yet to be saved. It is safe for concurrent use.
type nameBook struct {
	mu      sync.Mutex
	unsaved *ttlcache.Cache[question, names]
}

func newNameBook() *nameBook {
	return &nameBook{unsaved: ttlcache.New(ttlcache.WithCapacity[question, names](maxNamedCommits),
		ttlcache.WithTTL[question, names](listings.AccessLife), ttlcache.WithDisableTouchOnHit[question, names]())}
}

func (b *nameBook) add(commit question, name source.Target, taken time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := names{}
	if item := b.unsaved.Get(commit); item != nil && len(item.Value()) < maxNames {
		all = item.Value()
	}
	all[name] = taken
	b.unsaved.Set(commit, all, ttlcache.DefaultTTL)
}

func (b *nameBook) of(commit question) names {
	b.mu.Lock()
	defer b.mu.Unlock()
	if item := b.unsaved.Get(commit); item != nil {
		return maps.Clone(item.Value())
	}
	return nil
}

func (b *nameBook) drop(commit question, saved names) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if item := b.unsaved.Get(commit); item != nil {
		maps.DeleteFunc(item.Value(), func(name source.Target, taken time.Time) bool { return saved[name].Equal(taken) })
	}
}

// saveNames has the node remember the file under the names that had led to its commit when it was asked for.
func (t *transfer) saveNames() {
	for name, taken := range t.names {
		if listing := t.listing; name != t.target || !taken.Equal(listing.Taken) { // The fetch saves that one.
			listing.Taken = taken
			t.node.NoteName(t.r.Context(), name, listing, t.entry, t.token())
		}
	}
	if t.r.Context().Err() == nil {
		t.leads.drop(t.commit, t.names)
	}
}
