package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// A pull of many small files first takes them a group at a time: it gets the group's pack if that is worth it, reads the files back,
// and hands them over together. Any file with which something is amiss is left for the pull's queue.

const (
	// maxGroups is how many groups of one pull are under way at once, and maxBundles how many of those are in memory.
	maxGroups  = 96
	maxBundles = 32
)

// Bundle is some small files of a pull that have just been verified. It is valid during the call that is given it.
type Bundle struct {
	// Indexes says which of the pull's entries the files are. They ascend by path.
	Indexes  []int
	Records  []storage.Record
	Contents [][]byte
}

// errNeedsOpening ends the check of a file that is private elsewhere. Only an open file knows where its pieces came from.
var errNeedsOpening = errors.New("the file has to be opened")

// bulk is the part of a pull that works in groups.
type bulk struct {
	pull    *pull
	entries []source.Entry
	packs   *packFetcher
	bundles chan struct{} // has an element for each bundle in memory

	// mu is held by the group that uses the pull, which otherwise belongs to one goroutine. It also guards rest.
	mu   sync.Mutex
	rest []int
}

// takeInBulk delivers what it can of a pull's files, and returns the others.
func (p *pull) takeInBulk(ctx context.Context, entries []source.Entry) (rest []source.Entry, _ error) {
	groups, others := pack.Divide(len(entries), func(i int) (pack.File, bool) {
		return pack.File{Path: entries[i].Path, Size: entries[i].Key.Size}, pack.Fits(entries[i].Key)
	})
	if len(groups) == 0 {
		return entries, nil
	}
	p.node.rush(len(entries), 0)
	b := &bulk{
		pull: p, entries: entries, rest: others, bundles: make(chan struct{}, maxBundles),
		packs: &packFetcher{pull: p, moved: time.Now()},
	}
	working, running := errgroup.WithContext(ctx)
	working.SetLimit(p.node.windows.resize(p, 0, min(maxGroups, pullWindow())))
	seen, later := make(pack.Seen, len(entries)), p.later
	for _, group := range groups {
		keys := make([]source.Key, len(group))
		for i, index := range group {
			keys[i] = entries[index].Key
			later -= uint64(wire.Effort(keys[i].Size))
		}
		if table, later := seen.Table(keys), later; running.Err() == nil {
			working.Go(func() error { return b.take(running, group, keys, table, later) })
		}
	}
	if err := cmp.Or(working.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	slices.Sort(b.rest)
	for _, index := range b.rest {
		rest = append(rest, entries[index])
	}
	p.later = effortOf(rest)
	return rest, nil
}

// take does the work for one group.
func (b *bulk) take(ctx context.Context, group []int, keys []source.Key, table pack.Table, later uint64) error {
	p := b.pull
	var received status.Bytes
	if table.WorthHaving(p.isStored) {
		received = b.packs.fetch(ctx, table, b.entries[group[0]], later)
	}
	select {
	case b.bundles <- struct{}{}:
		defer func() { <-b.bundles }()
	case <-ctx.Done():
		return ctx.Err()
	}
	read := p.node.store.ReadSmall(ctx, keys)
	defer read.Release()
	bundle, err := b.admit(ctx, group, read, received)
	if err != nil || len(bundle.Indexes) == 0 {
		return err
	} else if p.bundled != nil {
		return p.bundled(bundle)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, index := range bundle.Indexes {
		e := b.entries[index]
		if err := p.sealed(e, bundle.Records[i], p.node.store.Path(e.Key)); err != nil {
			return err
		}
	}
	return nil
}

// admit returns the files of a group that the caller may have now, and notes the others as left over.
func (b *bulk) admit(ctx context.Context, group []int, read storage.Bundle, received status.Bytes) (bundle Bundle, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.pull
	bundle = Bundle{make([]int, 0, len(group)), read.Records[:0], read.Contents[:0]}
	for i, index := range group {
		e, record := b.entries[index], read.Records[i]
		if allowed, err := b.allows(ctx, e, record); err != nil {
			return Bundle{}, err
		} else if !allowed {
			b.rest = append(b.rest, index)
			continue
		}
		p.noteDelivered(ctx, e, record)
		if p.bundled == nil || received.Total() > 0 { // Whoever takes bundles knows from them how far the pull is.
			p.tell(status.File{Path: e.Path, Key: e.Key, Held: e.Key.Size, ID: record.ID, Received: received})
			received = status.Bytes{}
		}
		p.note.Sealed(e.Path)
		bundle = Bundle{append(bundle.Indexes, index), append(bundle.Records, record), append(bundle.Contents, read.Contents[i])}
	}
	return bundle, nil
}

// allows reports whether a file has been read, and may be handed over without being opened.
func (b *bulk) allows(ctx context.Context, e source.Entry, record storage.Record) (bool, error) {
	p := b.pull
	if !record.Sealed || p.node.transfer.Troubled(e.Key) {
		return false, nil
	} else if err := p.checkIdentifier(e, record); err != nil {
		return false, err
	}
	file := listings.File{Location: p.listing.Locate(e), Record: record, Pieces: func() ([]manifest.Hash, []source.Owner, error) {
		return nil, nil, errNeedsOpening
	}}
	err := p.permit.Check(ctx, file, func(reason string) { p.tell(status.File{Path: e.Path, Key: e.Key, Waiting: reason}) })
	if errors.Is(err, errNeedsOpening) {
		return false, nil
	}
	return err == nil, err
}
