package node

import (
	"cmp"
	"context"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/node/meter"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// openReading makes the parts by which callers read files that need not be stored here.
func (n *Node) openReading() {
	host, memory := filesHost{n}, window.New(n.loop.Context(), n.cfg.Memory)
	n.ranges = ranges.New(n.loop.Context(), ranges.Config{
		Self: n.cfg.Listen, Store: n.store, Window: memory, Owns: n.listings.Owns,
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
	n.files = &files.Service{Host: host, Store: n.store, Listings: n.listings, Ranges: n.ranges, Window: memory}
}

// OpenRelease is [files.Service.Open].
func (n *Node) OpenRelease(ctx context.Context, r files.Request) (*files.Release, error) {
	n.rush(0, int64(effortOf(r.Listing.Files)))
	return n.files.Open(ctx, r)
}

// filesHost implements files.Host.
type filesHost struct{ *Node }

func (h filesHost) Fetch(ctx context.Context, r files.Request, entries []source.Entry, update func(status.File),
	sealed func(source.Entry, storage.Record) error,
) error {
	// Each read checks its own bytes from the disk, so the files need no check before they are handed over.
	how := manner{delivery: true, stock: true}
	return h.fetch(ctx, r.Target, r.Listing, entries, how, r.Token, update, func(e source.Entry, record storage.Record, _ string) error {
		return sealed(e, record)
	})
}

func (h filesHost) Reserve(entries []source.Entry) (release func()) {
	return h.transfer.Reserve(entries)
}

func (h filesHost) Verify(ctx context.Context, key source.Key) {
	h.cfg.Log.Warn("a stored piece has gone bad; checking the whole file", "key", key)
	_, _ = h.transfer.ForCollector().Verify(ctx, key) // The next reader complains again.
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
	return n.withPermit(ctx, target, listing, token, func(allowed context.Context, permit *listings.Permit) error {
		if err := permit.Confirm(allowed, func(string) {}); err != nil || allowed.Err() != nil {
			return cmp.Or(context.Cause(allowed), err)
		}
		permit.SaveChosen(ctx, []source.Entry{entry})
		use(file)
		<-allowed.Done()
		return nil
	})
}

// LendUnread is Lend, except that it does not open a file that is stored already, since that may read all of it. The excerpt
// checks whatever is read from it. If that fails, the caller should call Lend.
func (n *Node) LendUnread(ctx context.Context, target source.Target, listing source.Listing, entry source.Entry, token string,
	use func(storage.Excerpt),
) error {
	defer func() {
		if n.Has(entry.Key) {
			n.ranges.Forget(entry.Key)
		}
	}()
	store, entries := n.store, []source.Entry{entry}
	record, _ := store.Record(entry.Key)
	listed := entry.Root == record.Root || entry.Root.IsZero()
	if !record.Proven || !listed || !target.ID.IsZero() || entry.Key.ByAddress() || !n.listings.Owns(listing.Owner(), entry.Key) {
		return n.Lend(ctx, target, listing, entry, token, use)
	}
	excerpt, err := store.Excerpt(entry.Key)
	if err != nil {
		return n.Lend(ctx, target, listing, entry, token, use)
	}
	defer excerpt.Close()
	defer n.transfer.Reserve(entries)()
	file := listings.File{Location: listing.Locate(entry), Record: record, Pieces: func() ([]manifest.Hash, []source.Owner, error) {
		return nil, nil, storage.ErrChanged // It has just turned private, and only an open file knows where its pieces came from.
	}}
	return n.withPermit(ctx, target, listing, token, func(allowed context.Context, permit *listings.Permit) error {
		ended := n.meter.Begin(meter.Pull)
		err := permit.Check(allowed, file, func(string) {})
		if ended(meter.ResultOf(err)); err != nil {
			return cmp.Or(context.Cause(allowed), err)
		}
		permit.SaveFiles(ctx, map[string]listings.Delivered{entry.Path: {Root: record.Root, ID: record.ID}})
		_ = store.Touch(ctx, entry.Key) // At worst it is evicted early.
		use(excerpt)
		return nil
	})
}

// withPermit calls do with a context that ends if the origin takes the caller's access away.
func (n *Node) withPermit(ctx context.Context, target source.Target, listing source.Listing, token string,
	do func(context.Context, *listings.Permit) error,
) error {
	permit := n.listings.NewPermit(target, listing, token)
	allowed, err := permit.Begin(ctx, func(string) {})
	if err != nil {
		return err
	}
	defer permit.Close()
	return do(allowed, permit)
}

// Has reports whether a file is sealed on this node.
func (n *Node) Has(key source.Key) bool {
	record, _ := n.store.Record(key)
	return record.Sealed
}

// Digest returns the SHA-256 of a file that is sealed on this node, or zero.
func (n *Node) Digest(key source.Key) manifest.Hash {
	if record, _ := n.store.Record(key); record.Sealed {
		return record.SHA256
	}
	return manifest.Hash{}
}

// Arriving returns a file that is open on this node, or nil. It may be closed at any time.
func (n *Node) Arriving(key source.Key) *storage.File { return n.transfer.Loaded(key) }

// Fetching reports whether any caller on this node is waiting for all of a file.
func (n *Node) Fetching(key source.Key) bool { return n.transfer.Wanted(key) }
