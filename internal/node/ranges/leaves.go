package ranges

import (
	"context"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxLeafSets bounds the pieces whose leaves are remembered. Each takes 32 KiB at most.
const maxLeafSets = 256

// pieceName is a piece of a file. A reader adds the hash that the leaves have been checked against.
type pieceName struct {
	key   source.Key
	index int
	hash  manifest.Hash
}

// leafSet is the hashes of one piece's blocks.
type leafSet struct {
	ready  chan struct{} // closed once the rest is set
	leaves []manifest.Hash
	err    error
}

// leafCache lets all who need a piece's leaves share the work of getting them.
type leafCache struct {
	sets *ttlcache.Cache[pieceName, *leafSet]
	work func(func()) bool
}

func newLeafCache(work func(func()) bool) *leafCache {
	return &leafCache{ttlcache.New(ttlcache.WithCapacity[pieceName, *leafSet](maxLeafSets)), work}
}

// start returns a piece's set, and has a worker fill it if it is new. A failure is not remembered.
func (c *leafCache) start(piece pieceName, get func() ([]manifest.Hash, error)) *leafSet {
	item, found := c.sets.GetOrSet(piece, &leafSet{ready: make(chan struct{})})
	set := item.Value()
	finish := func(leaves []manifest.Hash, err error) {
		if set.leaves, set.err = leaves, err; err != nil {
			c.sets.Delete(piece)
		}
		close(set.ready)
	}
	if !found && !c.work(func() { finish(get()) }) {
		finish(nil, context.Canceled)
	}
	return set
}

func (s *leafSet) await(ctx context.Context) ([]manifest.Hash, error) {
	select {
	case <-s.ready:
		return s.leaves, s.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
