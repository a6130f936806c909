package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file takes a user's files into the store, for `kettle add` and `kettle publish`. There are three steps: room is
// reserved for all of them, each is stored, and each is compared with its original. Within a step, no file depends on another.

// twinPatience is how long an import that does not fit waits for another, which may be of the same files.
const twinPatience = 10 * time.Minute

// eachFile calls do for the numbers up to count, many at once, until one call fails. All additions share the node's
// importers, which bounds their memory. Each also has one of its own, so that another user's disk that hangs cannot stop it.
func (n *Node) eachFile(ctx context.Context, count int, do func(ctx context.Context, i int) error) error {
	group, running := errgroup.WithContext(ctx)
	start := func(i int, taken chan struct{}) {
		group.Go(func() error {
			defer func() { <-taken }()
			return do(running, i)
		})
	}
	own, shared := make(chan struct{}, 1), n.openFiles.importers
	for i := 0; i < count && running.Err() == nil; i++ {
		select {
		case own <- struct{}{}:
			start(i, own)
		case shared <- struct{}{}:
			start(i, shared)
		}
	}
	err := group.Wait()
	return cmp.Or(ctx.Err(), err)
}

// imported is some files that have been stored. They have inodes of their own, and stay until Release is called.
type imported struct {
	id      manifest.Hash
	listing source.Listing
	ids     map[string]manifest.Hash // by path
	Release func()
}

// importFiles stores a file, or the files of a folder. It fails if one has changed meanwhile, since the identifier would
// then name a mix of two states. ByUser counts them towards the users' half of the store. The caller must release the
// result, which after an error has the files that were stored before it.
func (n *Node) importFiles(ctx context.Context, files []Addition, folder, byUser bool) (in imported, err error) {
	in = imported{listing: source.Listing{Taken: time.Now()}, ids: map[string]manifest.Hash{}, Release: func() {}}
	plan, err := n.planImports(ctx, files)
	if err != nil {
		return in, err
	}
	room, release, err := plan.reserve(ctx, byUser)
	if err != nil {
		return in, err
	}
	in.Release = release
	records := make([]storage.Record, len(files))
	err = plan.each(ctx, func(ctx context.Context, i int) error {
		record, err := n.importFile(ctx, room, i, files[i])
		if known := plan.keys[i]; err == nil && known.Valid() && known != record.Key {
			return errChanged(files[i].Path)
		} else if err != nil {
			return fmt.Errorf("%s: %w", files[i].Path, err)
		}
		records[i] = record
		return nil
	})
	for i, record := range records {
		if path := files[i].Path; record.Sealed {
			in.listing.Files = append(in.listing.Files, source.Entry{Path: path, Key: record.Key, Root: record.Root})
			in.id, in.ids[path] = record.ID, record.ID
		}
	}
	if err != nil {
		return in, err
	}
	if folder {
		if in.id, err = in.listing.ReleaseID(); err != nil {
			return in, errcode.New(errcode.Invalid, "%v", err)
		}
	}
	return in, n.checkOriginals(ctx, files, in.listing.Files)
}

// importPlan is what is known of some files before they are stored.
type importPlan struct {
	node  *Node
	files []Addition
	// first takes each file to be new. Keys are set for those that have had to be hashed.
	first []storage.Import
	keys  []source.Key
}

// planImports looks at each file's size, and asks once for each filesystem whether the store can reflink from it.
func (n *Node) planImports(ctx context.Context, files []Addition) (*importPlan, error) {
	p := &importPlan{node: n, files: files, first: make([]storage.Import, len(files)), keys: make([]source.Key, len(files))}
	var clones sync.Map // from a device to a function that gives the answer
	return p, n.eachFile(ctx, len(files), func(_ context.Context, i int) error {
		err := files[i].use(func(f Addition) error {
			info, err := vfs.Describe(f.File)
			if err != nil {
				return vfs.Problem(err)
			}
			canClone, _ := clones.LoadOrStore(info.Device, sync.OnceValue(func() bool { return n.openFiles.store.CanClone(f.File) }))
			p.first[i] = storage.Import{Size: info.Size, Copy: !canClone.(func() bool)()}
			return nil
		})
		if err != nil {
			return fmt.Errorf("%s: %w", files[i].Path, err)
		}
		return nil
	})
}

// each is eachFile for the indexes of the files. The largest go first, since each file's SHA-256 can use only one core.
func (p *importPlan) each(ctx context.Context, do func(ctx context.Context, index int) error) error {
	order := make([]int, len(p.files))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(p.first[b].Size, p.first[a].Size) })
	return p.node.eachFile(ctx, len(order), func(ctx context.Context, i int) error { return do(ctx, order[i]) })
}

// reserve sets room aside for the files. Those that are stored already need none, but only a hash can tell, so that is
// tried only if they do not fit otherwise.
func (p *importPlan) reserve(ctx context.Context, byUser bool) (_ *storage.Reservation, release func(), _ error) {
	collector := p.node.collector
	need, deadline := storage.Need{Imports: p.first}, time.Now().Add(twinPatience)
	for {
		room, release, refusal := collector.ReserveImports(ctx, need, byUser)
		if !errcode.Is(refusal, errcode.NoSpace) {
			return room, release, refusal
		}
		twinUnderWay := collector.ImportsLike(need.Imports)
		less, err := p.withoutStored(ctx)
		unchanged := slices.Equal(less.Imports, need.Imports)
		switch {
		case err != nil:
			return nil, nil, err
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
	store := p.node.openFiles.store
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
func (n *Node) importFile(ctx context.Context, room *storage.Reservation, index int, f Addition) (storage.Record, error) {
	var records []storage.Record
	err := f.use(func(f Addition) error {
		keys, err := n.keysAt(ctx, f)
		if err != nil {
			return err
		}
		return n.collector.WithRoomFor(ctx, room.ImportSize(index), func() (err error) { // Another program may have taken it.
			records, err = room.Import(ctx, index, f.File, keys...)
			return err
		})
	})
	if err == nil {
		err = n.loop.Call(func() { n.openFiles.imported(records) })
	}
	if err != nil {
		return storage.Record{}, err
	}
	return records[0], n.collector.Unshare(ctx, records[0].Key)
}

// checkOriginals fails unless the files are still what was stored of them. It compares the bytes, because a write
// through a mapping need not move a file's times.
func (n *Node) checkOriginals(ctx context.Context, files []Addition, stored []source.Entry) error {
	readers := storage.NewReaders()
	return n.eachFile(ctx, len(stored), func(ctx context.Context, i int) error {
		return files[i].use(func(f Addition) error { return n.checkOriginal(ctx, f.File, stored[i], readers) })
	})
}

func (n *Node) checkOriginal(ctx context.Context, file *os.File, stored source.Entry, readers *semaphore.Weighted) error {
	excerpt, err := n.openFiles.store.Excerpt(stored.Key)
	if err != nil {
		return fmt.Errorf("%s: %w", stored.Path, err)
	}
	defer excerpt.Close()
	excerpt.Data, excerpt.Readers = file, readers
	now, err := vfs.Describe(file)
	if err == nil && now.Size == stored.Key.Size {
		if err = excerpt.Check(ctx); err == nil {
			return nil
		}
	}
	if _, ofDisk := errors.AsType[syscall.Errno](err); ofDisk {
		return vfs.Problem(fmt.Errorf("checking %s: %w", stored.Path, err))
	}
	return errChanged(stored.Path)
}

func errChanged(path string) error {
	return errcode.New(errcode.Changed, "%s changed meanwhile; try again once nothing writes to it", path)
}
