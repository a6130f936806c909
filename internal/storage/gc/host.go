package gc

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Host is the node whose disk a janitor looks after. Its methods may block.
type Host interface {
	// Uses says who is using each file.
	Uses(keys []source.Key) ([]Use, error)
	// Companions returns a key, and those that its pull asked for at the same time, or
	// nothing if no pull wants it any more.
	Companions(key source.Key) ([]source.Key, error)
	// Ask sends the coordinator a question, whose answer goes to Janitor.Kept.
	Ask(surplus *wire.Surplus)
	// AwaitListings returns once the catalog has every listing pulled so far.
	AwaitListings() error
	// CloseAbandoned closes the unfinished files that nobody is using.
	CloseAbandoned(ctx context.Context) error
	// Remove deletes a file unless a caller on this machine needs it by now. A file
	// that neighbours are reading stays too, unless force is set.
	Remove(ctx context.Context, key source.Key, force bool) (removed bool, err error)
	// Verify reports whether a file that was sealed is still whole.
	Verify(ctx context.Context, key source.Key) (sound bool, err error)
}

// Use is what keeps a file on the disk for now.
type Use struct {
	// Wanted is set if a caller on this machine needs the file, and Traded if a neighbour does.
	Wanted, Traded bool
}
