package node

import (
	"context"
	"io"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
)

const (
	// maxPredecessors is how many older files are compared with a new one. Each costs up to three requests to the hub.
	maxPredecessors = 3
	// maxListings is how many remembered listings are searched for them, the newest first.
	maxListings = 256
	// searchLife is how long the result of a search is used.
	searchLife = time.Minute
	// headerGrowth is how much a fine-tuned shard may differ in size from the one that it was trained from. Only their
	// headers differ in length.
	headerGrowth = 64 << 10
)

// xetSource reads from the hub by Xet, and finds the stored files from which a new one may be partly copied.
// It is safe for concurrent use.
type xetSource struct {
	hub     *hf.Client
	store   *storage.Store
	catalog *catalog.Catalog
	private *access.Ledger

	mu      sync.Mutex // guards what follows, and is held during a search so that a file's leases share one
	found   map[source.Key][]source.Location
	cleaned time.Time
}

// opener returns a function that reads ranges of a file by Xet. reader is the private repository that granted the
// callers access, or zero. The result is nil if the node does not use Xet, or the file is not on the hub.
func (x *xetSource) opener(loc source.Location, token string, reader access.Owner,
) func(context.Context, int64, int64) (io.ReadCloser, error) {
	if x == nil || loc.Origin() != source.HubOrigin || loc.Key.Kind != source.SHA256 || loc.Key.Tiny() || loc.Link != "" {
		return nil
	}
	return func(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
		var held []hf.Held
		for _, old := range x.predecessors(loc) {
			// Whoever uploads a file chooses its terms, and can claim any digest for it. So the hub's consent is not enough
			// to copy from a private file: it must be private to this very repository.
			if len(held) < maxPredecessors && !x.private.PrivateElsewhere(old.Key, reader) {
				held = append(held, hf.Held{Location: old, Content: x.store.PeekChecked(old.Key)})
			}
		}
		return x.hub.OpenXet(ctx, loc, token, offset, length, held)
	}
}

// predecessors returns the stored files that may be earlier versions of one. They have the same path, and either are
// in the same repository or have nearly the same size. Those of the same repository come first.
func (x *xetSource) predecessors(loc source.Location) []source.Location {
	x.mu.Lock()
	defer x.mu.Unlock()
	if time.Since(x.cleaned) > searchLife {
		x.found = map[source.Key][]source.Location{}
		x.cleaned = time.Now()
	}
	found, searched := x.found[loc.Key]
	if searched {
		return found
	}
	var others []source.Location
	for old := range x.storedAs(loc.Path) {
		switch {
		case old.Key == loc.Key:
		case old.Repo == loc.Repo:
			found = append(found, old)
		case max(old.Key.Size-loc.Key.Size, loc.Key.Size-old.Key.Size) <= headerGrowth:
			others = append(others, old)
		}
	}
	x.found[loc.Key] = slices.Concat(found, others)
	return x.found[loc.Key]
}

// storedAs yields, once each, the sealed files that the hub has lately listed under a path.
func (x *xetSource) storedAs(path string) iter.Seq[source.Location] {
	return func(yield func(source.Location) bool) {
		seen := map[source.Key]bool{}
		left := maxListings
		for item := range x.catalog.All() {
			if left--; left < 0 {
				return
			}
			i := slices.IndexFunc(item.Files, func(e source.Entry) bool { return e.Path == path })
			if i < 0 {
				continue
			}
			loc := item.Locate(item.Files[i])
			record, _ := x.store.Record(loc.Key)
			if !record.Sealed || seen[loc.Key] || loc.Origin() != source.HubOrigin || loc.Key.Kind != source.SHA256 {
				continue
			}
			seen[loc.Key] = true
			if !yield(loc) {
				return
			}
		}
	}
}
