package node

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func newRanges(n *Node) *ranges.Service {
	return ranges.New(n.loop.Context(), ranges.Config{
		Self: n.cfg.Listen, Site: n.cfg.Site, Store: n.openFiles.store, Owns: n.listings.Owns,
		Dial: func(holder wire.Addr) wire.Link { return n.transport.Dial(holder, n.cfg.Site, wire.ForRanges) },
		Ask:  func(m *wire.FindHolders) { n.loop.Post(func() { n.core.Send(m) }) },
		Verify: func(ctx context.Context, key source.Key) {
			n.cfg.Log.Warn("a stored piece has gone bad; checking the whole file", "key", key)
			_, _ = collectorHost{n}.Verify(ctx, key) // The next reader complains again.
		},
		Counted: func(bytes int64) { n.loop.Post(func() { n.counters.received.Site += bytes }) },
	})
}

// LendRemote calls use with a file that stays on the other members that have sealed it, and then waits until ctx or the
// caller's access ends. It fails with ranges.ErrNoHolder if there are none.
func (n *Node) LendRemote(ctx context.Context, target source.Target, listing source.Listing, entry source.Entry, token string,
	use func(*ranges.File),
) error {
	if entry.Key.ByAddress() { // Without a digest, the site must first compare its copies.
		return ranges.ErrNoHolder
	}
	file, err := n.ranges.Open(ctx, listing, entry)
	if err != nil {
		return err
	}
	permit, quietly := n.listings.NewPermit(target, listing, token), func(string) {}
	allowed, err := permit.Begin(ctx, quietly)
	if err != nil {
		return err
	}
	defer permit.Close()
	if err := permit.Confirm(allowed, quietly); allowed.Err() != nil {
		return context.Cause(allowed)
	} else if err != nil {
		return err
	}
	permit.SaveChosen(ctx, []source.Entry{entry})
	use(file)
	<-allowed.Done()
	return nil
}

// Has reports whether a file is sealed on this node.
func (n *Node) Has(key source.Key) bool {
	record, _ := n.openFiles.store.Record(key)
	return record.Sealed
}

// Fetching reports whether any caller on this node is waiting for all of a file.
func (n *Node) Fetching(key source.Key) bool {
	var wanted bool
	return n.loop.Call(func() { wanted = len(n.wants.byKey[key]) > 0 }) == nil && wanted
}
