package node

import (
	"cmp"
	"context"

	"github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/transport/descriptors"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// maxStreamedFiles bounds the stored files that streams have open. Each stream reads few at a time.
const maxStreamedFiles = 256

// openReading makes the parts by which callers read files that need not be stored here.
func (n *Node) openReading(readers *ranges.Readers) {
	host, memory := filesHost{n}, window.New(n.loop.Context(), n.cfg.Memory)
	n.ranges = ranges.New(n.loop.Context(), ranges.Config{
		Self: n.cfg.Listen, Store: n.store, Window: memory, Readers: readers, Owns: n.listings.Owns,
		Dial: func(holder wire.Addr, site string) wire.Link {
			return n.transport.Dial(holder, cmp.Or(site, n.cfg.Site), wire.ForRanges)
		},
		Calls: n.calls, Verify: host.Verify, Serving: n.newPulse(),
		Counted: func(bytes int64, remote bool) {
			received := status.Bytes{Site: bytes}
			if remote {
				received = status.Bytes{Remote: bytes}
			}
			n.loop.Post(func() { n.transfer.CountReceived(received) })
		},
	})
	n.files = &files.Service{
		Host: host, Store: n.store, Listings: n.listings, Ranges: n.ranges, Window: memory, Meter: n.meter,
		Excerpts: files.NewExcerpts(min(descriptors.StoredFiles()/8, maxStreamedFiles)),
	}
}

// OpenRelease is [files.Service.Open].
func (n *Node) OpenRelease(ctx context.Context, r files.Request) (*files.Release, error) {
	n.rush(0, int64(effortOf(r.Listing.Files)))
	return n.files.Open(ctx, r)
}

// SpareStep is [files.Service.Spare].
func (n *Node) SpareStep(ctx context.Context, listing source.Listing, entries []source.Entry) *files.Step {
	return n.files.Spare(ctx, listing, entries)
}

// ResolveRetired is [names.Service.ResolveRetired].
func (n *Node) ResolveRetired(ctx context.Context, target source.Target, waiting func(reason string)) (source.Listing, error) {
	return n.names.ResolveRetired(ctx, target, waiting)
}

// Lend is [files.Service.Lend].
func (n *Node) Lend(ctx context.Context, r files.Request, e source.Entry, use func(context.Context, *files.File)) error {
	return n.files.Lend(ctx, r, e, use)
}

// filesHost implements files.Host.
type filesHost struct{ *Node }

func (h filesHost) Fetch(ctx context.Context, r files.Request, entries []source.Entry, update func(status.File),
	sealed func(source.Entry, storage.Record) error,
) error {
	handOver := func(e source.Entry, record storage.Record, _ string) error { return sealed(e, record) }
	if r.Sources == files.FromStore { // A client that asks for one file at a time usually goes on to the rest.
		return h.fetchPart(ctx, r.Target, r.Listing, entries, manner{expected: effortOf(r.Listing.Files)}, r.Token, update, handOver)
	}
	// Each read checks its own bytes from the disk, so the files need no check before they are handed over.
	return h.fetch(ctx, r.Target, r.Listing, entries, manner{delivery: true, stock: true}, r.Token, update, handOver)
}

func (h filesHost) Withdrawn(listing source.Listing) error { return h.names.Withdrawn(listing) }

func (h filesHost) Reserve(entries []source.Entry) (release func()) {
	return h.transfer.Reserve(entries)
}

func (h filesHost) Verify(ctx context.Context, key source.Key) {
	h.cfg.Log.Warn("a stored piece has gone bad; checking the whole file", "key", key)
	_, _ = h.transfer.ForCollector().Verify(ctx, key) // The next reader complains again.
}

// Has reports whether a file is sealed on this node.
func (n *Node) Has(key source.Key) bool {
	record, _ := n.store.Record(key)
	return record.Sealed
}

// Arriving returns a file that is open on this node, or nil. It may be closed at any time.
func (n *Node) Arriving(key source.Key) *storage.File { return n.transfer.Loaded(key) }

// Fetching reports whether any caller on this node is waiting for all of a file.
func (n *Node) Fetching(key source.Key) bool { return n.transfer.Wanted(key) }
