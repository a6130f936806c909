package gc

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Host is the node whose disk a collector looks after. Its methods may block.
type Host interface {
	// Uses says who is using each file.
	Uses(keys []source.Key) ([]Use, error)
	// Companions returns a key, and those that its pull asked for at the same time, or
	// nothing if no pull wants it any more. Later are those that the pull has yet to ask for, in order.
	Companions(key source.Key) (now, later []source.Key, _ error)
	// Ask asks the coordinator which of some files this machine should evict last.
	Ask(ctx context.Context, surplus *wire.Surplus) (wire.Keep, error)
	// AwaitListings returns once the catalog has every listing pulled so far.
	AwaitListings() error
	// CloseAbandoned closes the unfinished files that nobody is using.
	CloseAbandoned(ctx context.Context) error
	// Remove deletes a file unless a caller on this machine needs it by now. A file
	// that neighbours are reading stays too, unless force is set.
	Remove(ctx context.Context, key source.Key, force bool) (removed bool, err error)
	// Verify hashes what the store has of a file.
	Verify(ctx context.Context, key source.Key) (Health, error)
	// Unshare is [storage.File.Unshare].
	Unshare(ctx context.Context, key source.Key) error
}

// Health is the outcome of a verification.
type Health int

// The outcomes.
const (
	Damaged    Health = iota // a piece is bad or cannot be read, or the file has vanished
	Unfinished               // it lacks pieces, and no fault was found
	Whole
)

// Use is what keeps a file on the disk for now.
type Use struct {
	// Wanted is set if a caller on this machine needs the file, and Traded if a neighbour does.
	Wanted, Traded bool
}

// Publications is what a node knows of published releases.
type Publications interface {
	// Kept returns the published and the ordered releases that this node must keep. While it returns an error, nothing is removed.
	Kept() ([]inventory.Release, error)
	// Protection says how those keep a file, or may do so. It does not block.
	Protection(key source.Key) storage.Protection
	// Titles returns the published names of the files with a [source.Listing.Sum], if they have any.
	Titles(sum manifest.Hash) []inventory.Title
}

func (g *Collector) published() ([]inventory.Release, error) {
	if g.cfg.Published == nil {
		return nil, nil
	}
	return g.cfg.Published.Kept()
}

// releasesOf returns the release that a remembered listing is of, once for each name that it is published under.
func (g *Collector) releasesOf(item catalog.Item) (releases []inventory.Release) {
	r := inventory.NewRelease(item.Listing, item.Revisions, item.ID)
	r.Parts, r.Asked, r.Entire = item.Parts(), source.Keys(item.Copy().Chosen()), item.Entire()
	if item.Origin() == source.HubOrigin {
		r.Realm = item.Realm
	}
	if !r.ID.IsZero() {
		r.Identified = len(r.Paths)
	}
	if g.cfg.Published != nil && item.Origin() == source.NoOrigin {
		for _, title := range g.cfg.Published.Titles(item.Sum()) {
			releases = append(releases, inventory.Release{Title: title, ID: r.ID, Paths: r.Paths, Repeats: r.Repeats, Parts: r.Parts, Asked: r.Asked})
		}
	}
	if len(releases) == 0 || item.Added() { // An addition outlasts the tags that have its files.
		return append(releases, r)
	}
	return releases
}
