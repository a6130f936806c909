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

// A pull of many small files takes them a group at a time, beside its other files: it gets the group's pack if that is worth it,
// reads the files back, and hands them over together. Any file with which something is amiss goes to the pull's queue.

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
	// calls are for the pull's goroutine to make, with its context. An error ends the pull.
	calls chan func(context.Context) error
	// stop ends the work, and waits for that.
	stop func()
}

// divide returns the indexes of the entries in each group, and the entries that are in none.
func divide(entries []source.Entry) (groups [][]int, rest []source.Entry) {
	groups, others := pack.Divide(len(entries), func(i int) (pack.File, bool) {
		return pack.File{Path: entries[i].Path, Size: entries[i].Key.Size}, pack.Fits(entries[i].Key)
	})
	if len(groups) == 0 {
		return nil, entries
	}
	for _, index := range others {
		rest = append(rest, entries[index])
	}
	return groups, rest
}

// hasRoomForPacks reports whether the store can have all of a pull's files at once, and the tables of their packs too. A pack would
// not pass through a smaller store, and its tables could take the room that the last files need.
func (p *pull) hasRoomForPacks(ctx context.Context, entries []source.Entry, groups [][]int) bool {
	tables := source.Key{Kind: source.Pack}
	for _, group := range groups {
		if slices.ContainsFunc(group, func(index int) bool { return !p.isStored(entries[index].Key) }) {
			tables.Size += pack.Overhead(len(group))
		}
	}
	keys := source.Keys(entries)
	if tables.Size > 0 {
		keys = append(keys, tables)
	}
	fit, err := p.node.collector.Passage(ctx, keys)
	return err == nil && len(fit) == 0
}

// startBulk begins the work on some groups, of which there may be none.
func (p *pull) startBulk(ctx context.Context, entries []source.Entry, groups [][]int) *bulk {
	if len(groups) == 0 {
		return &bulk{stop: func() {}}
	}
	p.node.rush(len(entries), 0)
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	b := &bulk{pull: p, entries: entries, bundles: make(chan struct{}, maxBundles), calls: make(chan func(context.Context) error)}
	b.stop = func() { cancel(); running.Wait() }
	b.packs = &packFetcher{pull: p, moved: time.Now(), tell: func(f status.File) {
		_ = b.inPull(ctx, func(context.Context) error { p.tell(f); return nil })
	}}
	atOnce, later := p.node.windows.resize(p, 0, min(maxGroups, len(groups), pullWindow()/2)), p.later
	p.grouped, p.later = atOnce, effortOf(p.queue.entries)
	running.Go(func() {
		var saving sync.WaitGroup
		saving.Go(func() { p.permit.SaveChosen(ctx, entries) })
		err := b.takeAll(ctx, groups, atOnce, later)
		saving.Wait()
		_ = b.inPull(ctx, func(ctx context.Context) error {
			if p.grouped = 0; err == nil {
				p.want(ctx)
			}
			return err
		})
	})
	return b
}

// inPull has the pull's goroutine make a call, and waits for it.
func (b *bulk) inPull(ctx context.Context, call func(context.Context) error) (err error) {
	done := make(chan struct{})
	select {
	case b.calls <- func(ctx context.Context) error { defer close(done); err = call(ctx); return err }:
		<-done
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *bulk) takeAll(ctx context.Context, groups [][]int, atOnce int, later uint64) error {
	working, running := errgroup.WithContext(ctx)
	working.SetLimit(atOnce)
	seen := make(pack.Seen, len(b.entries))
	for _, group := range groups {
		keys := make([]source.Key, len(group))
		for i, index := range group {
			keys[i] = b.entries[index].Key
			later -= uint64(wire.Effort(keys[i].Size))
		}
		if table, later := seen.Table(keys), later; running.Err() == nil {
			working.Go(func() error { return b.take(running, group, keys, table, later) })
		}
	}
	return cmp.Or(working.Wait(), ctx.Err())
}

// take does the work for one group.
func (b *bulk) take(ctx context.Context, group []int, keys []source.Key, table pack.Table, later uint64) error {
	p := b.pull
	var received status.Bytes
	if table.WorthHaving(p.isStored) {
		files := make([]source.Entry, 0, len(table))
		for i, index := range group { // The table leaves out twins.
			if len(files) < len(table) && keys[i] == table[len(files)] {
				files = append(files, b.entries[index])
			}
		}
		received = b.packs.fetch(ctx, table, files, later)
	}
	if p.delivery && p.stock { // The caller keeps each file for as long as it likes, which only the queue allows.
		return b.inPull(ctx, func(ctx context.Context) error {
			files := make([]source.Entry, len(group))
			for i, index := range group {
				files[i] = b.entries[index]
			}
			p.queueLate(ctx, files)
			return nil
		})
	}
	select {
	case b.bundles <- struct{}{}:
		defer func() { <-b.bundles }()
	case <-ctx.Done():
		return ctx.Err()
	}
	read := p.node.store.ReadSmall(ctx, keys)
	defer read.Release()
	var bundle Bundle
	err := b.inPull(ctx, func(ctx context.Context) (err error) {
		if bundle, err = b.admit(ctx, group, read, received); err == nil && p.bundled == nil {
			err = b.handOverSingly(bundle)
		}
		return err
	})
	if err != nil || len(bundle.Indexes) == 0 || p.bundled == nil {
		return err
	}
	return p.bundled(bundle)
}

func (b *bulk) handOverSingly(bundle Bundle) error {
	p := b.pull
	for i, index := range bundle.Indexes {
		e := b.entries[index]
		if err := p.sealed(e, bundle.Records[i], p.node.store.Path(e.Key)); err != nil {
			return err
		}
	}
	return nil
}

// admit returns the files of a group that the caller may have now, and queues the others. It runs on the pull's goroutine.
func (b *bulk) admit(ctx context.Context, group []int, read storage.Bundle, received status.Bytes) (bundle Bundle, _ error) {
	p := b.pull
	var rest []source.Entry
	bundle = Bundle{make([]int, 0, len(group)), read.Records[:0], read.Contents[:0]}
	for i, index := range group {
		e, record := b.entries[index], read.Records[i]
		if allowed, err := b.allows(ctx, e, record); err != nil {
			return Bundle{}, err
		} else if !allowed {
			rest = append(rest, e)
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
	if len(bundle.Indexes) > 0 {
		p.stuck = 0
	}
	if len(rest) > 0 {
		p.queueLate(ctx, rest)
	}
	return bundle, nil
}

func (p *pull) queueLate(ctx context.Context, files []source.Entry) {
	p.queue.addLate(files)
	p.later += effortOf(files)
	p.want(ctx)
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
