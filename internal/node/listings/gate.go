package listings

import (
	"log/slog"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// gate is what this node remembers of the origins' answers: the listings in its catalog, and the grants and refusals in its
// ledger. record.go records them, report.go and memory.go answer from them, and
// marks.go and closing.go say what they mean for the stored files.
// It is safe for concurrent use, and its methods may wait for the disk.
type gate struct {
	ledger  *ledger.Ledger
	catalog *catalog.Catalog
	store   *storage.Store
	// pins returns the pinned releases. It is set last, since the garbage collector keeps them.
	pins func() ([]inventory.Release, error)
	// served is [Host.Served].
	served func(by ledger.Owner, key source.Key) bool
	log    *slog.Logger
	// hub is the name of the hub that gave the listings, grants and refusals.
	hub string
	// settling is held while an addition is opened or closed, so that two of the same files cannot do both.
	settling sync.Mutex
	// closing is held while a repository's files are closed or opened. It guards fetching, which has the permits of public listings
	// with the subject that would close each, and open, which has the repositories that have been listed as public.
	closing  sync.Mutex
	fetching map[*Permit]ledger.Subject
	open     map[ledger.Subject]source.Target
	reviewed sync.Once

	// permissions and refusals have the recent answers to each caller, by commit.
	permissions, refusals recent
	// pinsUsed has the callers whom the hub has recently refused a commit, and who were given it because it is pinned.
	pinsUsed recent
	// throttles has the lookups that the hub is rate-limiting, by repository.
	throttles *ttlcache.Cache[recentKey, struct{}]
	// announced has when each pin was last heard of.
	announced *ttlcache.Cache[ledger.Owner, time.Time]
	// commits has those that anybody in the site has lately looked up, by the owner that each is if its origin gives no identifier.
	commits *ttlcache.Cache[ledger.Owner, source.Target]
}

// maxThrottles bounds gate.throttles.
const maxThrottles = 1 << 14

func openGate(cfg Config) (*gate, error) {
	stored := ledger.Config{FS: cfg.FS, Data: cfg.Data, Hub: cfg.Hub, Stored: cfg.Store.MayHave, PacksOf: cfg.Store.PacksOf}
	stored.Files, stored.Remembers = cfg.Store.Keys(), cfg.Catalog.Any
	for _, r := range cfg.Store.Packs() {
		stored.Files = append(stored.Files, r.Key)
	}
	book, err := ledger.Open(stored)
	if err != nil {
		return nil, err
	}
	g := &gate{
		ledger: book, catalog: cfg.Catalog, store: cfg.Store, log: cfg.Log, hub: cfg.HubName,
		fetching: map[*Permit]ledger.Subject{}, open: map[ledger.Subject]source.Target{},
		permissions: newRecent(), refusals: newRecent(), pinsUsed: newRecent(),
		throttles: ttlcache.New(ttlcache.WithCapacity[recentKey, struct{}](maxThrottles)),
		announced: ttlcache.New(ttlcache.WithCapacity[ledger.Owner, time.Time](maxAnnounced)),
		commits:   ttlcache.New(ttlcache.WithCapacity[ledger.Owner, source.Target](maxCommits)),
	}
	cfg.Store.OnTwin, cfg.Store.OnNew, cfg.Store.OnGone = g.markTwin, book.MarkNew, book.Unmark
	cfg.Store.PackHooks.Before, cfg.Store.PackHooks.Gone = g.markPacked, book.UnmarkPacked
	cfg.Store.PackHooks.Moving, cfg.Store.PackHooks.Found = book.MarkMoving, book.MarkFound
	return g, nil
}

func (g *gate) warn(err error) {
	if err != nil {
		g.log.Warn("cannot save who has access to what; it is kept in memory until the disk takes it", "error", err)
	}
}

// recent records, for access.MaxAge, when each of some things last happened to a caller.
type recent struct {
	times *ttlcache.Cache[recentKey, time.Time]
}

type recentKey struct {
	target     source.Target
	credential Credential
	// path is set for a permission to read only one file.
	path string
}

// permitted returns what the hub has let a caller read by giving it a listing of a commit. A partial listing is
// permission for its one file, since a gated repository leaves some files open to all.
func permitted(commit source.Target, l source.Listing, credential Credential) recentKey {
	key := recentKey{target: commit, credential: credential}
	if l.Partial {
		key.path = "/"
		for _, file := range l.Files {
			key.path += file.Path
		}
	}
	return key
}

func newRecent() recent {
	return recent{ttlcache.New(ttlcache.WithDisableTouchOnHit[recentKey, time.Time]())}
}

func (r recent) add(key recentKey) { r.addAt(key, time.Now()) }

// addAt is add for something that happened earlier. It does not replace a later time.
func (r recent) addAt(key recentKey, at time.Time) {
	r.times.DeleteExpired()
	if !r.has(key, age(at)) {
		r.times.Set(key, at, access.MaxAge)
	}
}

// last returns when something last happened, or zero if that is not known.
func (r recent) last(key recentKey) time.Time {
	if added := r.times.Get(key); added != nil {
		return added.Value()
	}
	return time.Time{}
}

func (r recent) has(key recentKey, within time.Duration) bool {
	last := r.last(key)
	return !last.IsZero() && age(last) < within
}

// forget drops what has happened to every caller at a target.
func (r recent) forget(target source.Target) {
	for _, key := range r.times.Keys() {
		if key.target == target {
			r.times.Delete(key)
		}
	}
}
