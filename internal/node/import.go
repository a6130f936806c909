package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file takes a user's files into the store, for `kettle add` and `kettle publish`. There are three steps: room is
// reserved for all of them, each is stored, and each is compared with its original. Within a step, no file depends on another.

// twinPatience is how long an import that does not fit waits for another, which may be of the same files.
const twinPatience = 10 * time.Minute

// imported is some files that have been stored. They have inodes of their own, and stay until Release is called.
type imported struct {
	id        manifest.Hash
	listing   source.Listing
	ids       map[string]manifest.Hash // by path
	plan      *importPlan
	headStart *headStart
	Release   func()
}

// importManner is how an import for a publish differs from one for an addition.
type importManner struct {
	// byUser counts the files towards the users' half of the store.
	byUser bool
	// publishes is set for a publish. Other machines then take the files meanwhile, and its keepers read them back from their disks.
	publishes source.Target
	part      source.Part
	// show is told the progress every second.
	show func(percent int64)
	// waiting is set for a publish, which waits for as long as other machines read the files that would make its room.
	waiting func(reason string)
}

func (m importManner) isPublish() bool { return m.publishes.Repo != "" }

// importFiles stores a file, or the files of a folder. The caller must check the originals before it uses the identifier, and release
// the result, even after an error. New files are closed to all until [listings.Service.OpenImported].
func (n *Node) importFiles(ctx context.Context, files []Addition, folder bool, how importManner) (in imported, err error) {
	in = imported{listing: source.Listing{Taken: time.Now()}, ids: map[string]manifest.Hash{}, Release: func() {}}
	pathBytes := 0
	for _, f := range files {
		pathBytes += len(f.Path)
	}
	if problem := wire.CheckListing(len(files), pathBytes); problem != nil {
		return in, problem
	}
	plan, err := n.planImports(files, how)
	if err != nil {
		return in, err
	}
	room, release, err := plan.reserve(ctx, how)
	if err != nil {
		return in, err
	}
	in.Release = release
	_, bytes := room.Stored()
	n.rush(len(files), bytes)
	if how.isPublish() {
		headStart := n.beginHeadStart(ctx, how.publishes, how.part, plan)
		in.headStart, in.Release = headStart, func() {
			headStart.end()
			release()
		}
	}
	defer everySecond(func() {
		done, all := room.Stored()
		how.show(100 * done / max(all, 1))
	})()
	stored := make([]source.Entry, len(files))
	if err := plan.importPacks(n.listings.Importing(ctx), room, stored); err != nil {
		return in, err
	}
	err = plan.each(n.listings.Importing(ctx), func(ctx context.Context, i int) error {
		if stored[i].Key.Valid() {
			return nil
		}
		record, err := n.importFile(ctx, room, i, files[i], in.headStart)
		if known := plan.keys[i]; err == nil && known.Valid() && known != record.Key {
			return errChanged(files[i].Path)
		} else if err != nil {
			return fmt.Errorf("%s: %w", files[i].Path, err)
		}
		stored[i] = source.Entry{Path: files[i].Path, Key: record.Key, Root: record.Root}
		return nil
	})
	in.listing.Files = slices.DeleteFunc(stored, func(e source.Entry) bool { return !e.Key.Valid() })
	for _, e := range in.listing.Files {
		in.id = manifest.FileID(e.Key.Size, e.Key.Digest, e.Root)
		in.ids[e.Path] = in.id
	}
	if err != nil {
		return in, err
	}
	if folder {
		if in.id, err = in.listing.ReleaseID(); err != nil {
			return in, errcode.New(errcode.Invalid, "%v", err)
		}
	}
	in.plan = plan
	return in, nil
}

// importPlan is what is known of some files before they are stored.
type importPlan struct {
	node  *Node
	files []Addition
	// first takes each file to be new. Keys are set for those that have had to be hashed.
	first []storage.Import
	keys  []source.Key
}

// planImports asks once for each filesystem whether the store can reflink from it.
func (n *Node) planImports(files []Addition, how importManner) (*importPlan, error) {
	p := &importPlan{node: n, files: files, first: make([]storage.Import, len(files)), keys: make([]source.Key, len(files))}
	clones := map[uint64]bool{} // by device
	for i, f := range files {
		info := vfs.Info{Size: min(max(f.Size, 0), source.MaxSize), Device: f.Device}
		if _, known := clones[f.Device]; !known || f.File != nil {
			if err := f.use(func(f Addition) (err error) {
				info, err = vfs.Describe(f.File)
				if _, known := clones[info.Device]; err == nil && !known {
					clones[info.Device] = n.store.CanClone(f.File)
				}
				return vfs.Problem(err)
			}); err != nil {
				return nil, fmt.Errorf("%s: %w", f.Path, err)
			}
		}
		p.first[i] = storage.Import{Size: info.Size, Copy: !clones[info.Device], ReadBackLater: how.isPublish()}
	}
	return p, nil
}

// order returns the indexes of the files. The largest go first, since each file's SHA-256 can use only one core.
func (p *importPlan) order() []int {
	order := make([]int, len(p.files))
	for i := range order {
		order[i] = i
	}
	// Small files stay in the order of their paths, which is likely that of their disk.
	rank := func(i int) int64 { return max(p.first[i].Size, manifest.MinPieceLength) }
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(rank(b), rank(a)) })
	return order
}

// each calls do for the indexes of the files, many at once, until one call fails. All additions share the node's importers, which bounds
// their memory. Each also has one of its own, so that another user's disk that hangs cannot stop it.
func (p *importPlan) each(ctx context.Context, do func(ctx context.Context, index int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(smallAtOnce()) // The limit on descriptors may have been lowered since the start.
	own := make(chan struct{}, 1)
	for _, i := range p.order() {
		taken := p.node.largeImporters
		if storage.Small(p.first[i].Size) {
			taken = p.node.smallImporters
		}
		select {
		case own <- struct{}{}:
			taken = own
		case taken <- struct{}{}:
		}
		if running.Err() != nil {
			<-taken
			break
		}
		group.Go(func() error {
			defer func() { <-taken }()
			return do(running, i)
		})
	}
	err := group.Wait()
	return cmp.Or(ctx.Err(), err)
}

// reserve sets room aside for the files. Those that are stored already need none, but only a hash can tell, so that is
// tried only if they do not fit otherwise.
func (p *importPlan) reserve(ctx context.Context, how importManner) (_ *storage.Reservation, release func(), _ error) {
	collector := p.node.collector
	need, deadline := storage.Need{Imports: p.first}, time.Now().Add(twinPatience)
	for {
		room, release, refusal := collector.ReserveImports(ctx, need, how.byUser, how.waiting)
		if !errcode.Is(refusal, errcode.NoSpace) {
			return room, release, refusal
		}
		twinUnderWay := collector.ImportsLike(need.Imports)
		less, err := p.withoutStored(ctx)
		unchanged := slices.Equal(less.Imports, need.Imports)
		switch {
		case err != nil:
			return nil, nil, err
		case unchanged && how.waiting != nil && errors.Is(refusal, gc.ErrReadByPeers): // That refusal came after a wait.
		case unchanged && (!twinUnderWay || time.Now().After(deadline)):
			return nil, nil, refusal
		case unchanged:
			if err := loop.Sleep(ctx, progressPause); err != nil {
				return nil, nil, err
			}
		}
		need = less
	}
}

// withoutStored returns what the files need, given what the store has. It hashes those that have the size of a stored file.
func (p *importPlan) withoutStored(ctx context.Context) (storage.Need, error) {
	store := p.node.store
	sizes := map[int64]bool{}
	for _, key := range store.Keys() {
		sizes[key.Size] = true
	}
	need := storage.Need{Imports: slices.Clone(p.first)}
	err := p.each(ctx, func(ctx context.Context, i int) error {
		if !sizes[p.first[i].Size] || p.keys[i].Valid() {
			return nil
		}
		return p.files[i].use(func(f Addition) (err error) {
			if p.keys[i], err = storage.ContentKey(ctx, f.File, p.first[i].Size); err != nil {
				return fmt.Errorf("%s: %w", f.Path, err)
			}
			return nil
		})
	})
	if err != nil {
		return need, err
	}
	for i, in := range p.first {
		if key, sealed := store.StoredAs(p.keys[i]); sealed || store.Has(key) { // One that is damaged is repaired from a copy.
			need.Files = append(need.Files, key)
			need.Imports[i].Stored, need.Imports[i].Copy = true, in.Copy && (!sealed || store.Overwritable(key))
		}
	}
	return need, nil
}

// importFile stores the file at an index of a reservation's imports.
func (n *Node) importFile(ctx context.Context, room *storage.Reservation, index int, f Addition, early *headStart) (storage.Record, error) {
	var records []storage.Record
	err := f.use(func(f Addition) error {
		ctx, keys, err := n.keysAt(ctx, f)
		if err != nil {
			return err
		}
		return n.collector.WithRoomFor(ctx, room.ImportSize(index), func() (err error) { // Another program may have taken it.
			if records, err = room.ImportShowing(ctx, index, f.File, early.preview(index), keys...); err != nil {
				early.endPreview(index, source.Key{})
			}
			return err
		})
	})
	if err != nil {
		return storage.Record{}, err
	}
	n.loop.Post(func() { n.transfer.Imported(records) })
	if early.endPreview(index, records[0].Key); records[0].Unshared {
		return records[0], nil
	}
	return records[0], n.collector.Unshare(ctx, records[0].Key)
}

// checkOriginals fails unless the files are still what was stored of them, since the identifier could else name a mix of two
// states. Unless the caller has watched a file, it compares the bytes, since a write through a mapping need not move a file's times.
func (in imported) checkOriginals(ctx context.Context) error {
	p, stored, readers := in.plan, in.listing.Files, storage.NewReaders()
	return p.each(ctx, func(ctx context.Context, i int) error {
		if untouched := p.files[i].Untouched; untouched != nil && untouched() {
			return nil
		}
		return p.files[i].use(func(f Addition) error { return p.node.checkOriginal(ctx, f.File, stored[i], readers) })
	})
}

func (n *Node) checkOriginal(ctx context.Context, file *os.File, stored source.Entry, readers *storage.Readers) error {
	now, err := vfs.Describe(file)
	if err == nil && now.Size == stored.Key.Size {
		var same bool
		if same, err = n.store.IsIn(ctx, stored.Key, file, readers); same {
			return nil
		}
	}
	if err != nil {
		return vfs.Problem(fmt.Errorf("checking %s: %w", stored.Path, err))
	}
	return errChanged(stored.Path)
}

func errChanged(path string) error {
	return errcode.New(errcode.Changed, "%s changed meanwhile; try again once nothing writes to it", path)
}
