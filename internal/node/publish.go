package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/node/names"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/published"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// This file connects the node to package names, which manages published names.

func openNames(n *Node) (*names.Service, error) {
	cfg, table := n.cfg, names.NewTable()
	if err := openTable(n, table); err != nil {
		return nil, err
	}
	return names.Open(names.Config{
		Data: cfg.Data, Site: cfg.Site, Rack: cfg.Rack, Spot: cfg.Spot, Self: cfg.Listen, Namespaces: cfg.Namespaces,
		Seeds:   func() []wire.Addr { return n.reloaded.Load().Join },
		Remotes: func() map[string][]wire.Addr { return n.reloaded.Load().Remotes },
		Grace:   cmp.Or(cfg.RestartGrace, membership.DefaultRestartGrace), Log: cfg.Log,
		BootstrapExpect: cfg.BootstrapExpect,
	}, namesHost{n}, table, n.table)
}

// OwnsName reports whether a repository's name is in one of the fleet's namespaces. The hub must not be asked about
// such a name, so a node that has just started waits until its site has told it the namespaces.
func (n *Node) OwnsName(ctx context.Context, repo string, waiting func(reason string)) (bool, error) {
	if source.Namespace(repo) == "" {
		return false, nil
	}
	for said := ""; !n.names.Owns(repo); {
		select {
		case <-n.names.Greeted():
			if said != "" {
				waiting("")
			}
			return n.names.Owns(repo), nil
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(progressPause):
		}
		var view core.View
		if err := n.loop.Call(func() { view = n.core.View() }); err != nil {
			return false, err
		}
		if reason := cmp.Or(append(slices.Clip(view.Warnings), view.Isolated)...); reason != said {
			said = reason
			waiting(reason)
		}
	}
	return true, nil
}

// MayPublish reports whether the operator has made a user a publisher.
func (n *Node) MayPublish(uid int) bool { return slices.Contains(n.cfg.Publishers, uid) }

// Publish stores a file, or the files of a folder, and then is [names.Service.Publish]. A tag is for good, so nothing is
// bound if a file has changed meanwhile, or if confirm, which is called once all are stored and after any wait before that, fails.
func (n *Node) Publish(ctx context.Context, target source.Target, files []Addition, folder bool,
	waiting func(reason string), confirm func() error,
) (names.Outcome, error) {
	if err := n.names.Admit(ctx, target.Repo, waiting); err != nil {
		return names.Outcome{}, err
	}
	waiting("the node is storing and hashing the files")
	admitted, err := n.admitAdditions(ctx, files)
	if err != nil {
		return names.Outcome{}, err
	}
	defer admitted.End()
	if err := n.checkRoom(ctx, admitted, true, func([]source.Key) error { return nil }); err != nil {
		return names.Outcome{}, err
	}
	var listing source.Listing
	var id manifest.Hash
	for _, f := range files {
		var record storage.Record
		var release func()
		err := f.use(func(f Addition) (err error) {
			record, release, err = n.storeReserved(ctx, f, func() ([]storage.Record, error) {
				return n.openFiles.store.CopyFile(ctx, f.File)
			})
			return err
		})
		if err != nil {
			return names.Outcome{}, fmt.Errorf("%s: %w", f.Path, err)
		}
		defer release()
		admitted.Stored(record.Key.Size)
		listing.Files = append(listing.Files, source.Entry{Path: f.Path, Key: record.Key, Root: record.Root})
		id = record.ID
	}
	if err := cmp.Or(n.checkOriginals(ctx, files, listing.Files), confirm()); err != nil {
		return names.Outcome{}, err
	}
	if folder {
		var err error
		if id, err = listing.ReleaseID(); err != nil {
			return names.Outcome{}, errcode.New(errcode.Invalid, "%v", err)
		}
	}
	if err := n.checkQuota(listing.Files); err != nil {
		return names.Outcome{}, err
	}
	if err := admitted.makeRoom(ctx, listing.Files); err != nil {
		return names.Outcome{}, err
	}
	return n.names.Publish(ctx, target, id, listing.Files, waiting)
}

// checkOriginals fails unless the files are still what was stored of them. It compares the bytes, because a write
// through a mapping need not move a file's times.
func (n *Node) checkOriginals(ctx context.Context, files []Addition, stored []source.Entry) error {
	for i, e := range stored {
		if err := files[i].use(func(f Addition) error { return n.checkOriginal(ctx, f.File, e) }); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) checkOriginal(ctx context.Context, file *os.File, stored source.Entry) error {
	now, err := vfs.Describe(file)
	if err == nil && now.Size == stored.Key.Size {
		var same bool
		if same, err = vfs.Compare(ctx, file, n.openFiles.store.PeekChecked(stored.Key), now.Size); same {
			return nil
		}
	}
	if _, ofDisk := errors.AsType[syscall.Errno](err); ofDisk {
		return vfs.Problem(fmt.Errorf("checking %s: %w", stored.Path, err))
	}
	return errChanged(stored.Path)
}

// checkQuota fails if the given files, with those that are published already, would exceed the quota. Published files
// are never evicted, so no room could be made.
func (n *Node) checkQuota(files []source.Entry) error {
	quota := n.reloaded.Load().Quota
	if quota == 0 {
		return nil
	}
	kept, _ := n.names.Kept() // A damaged list stops eviction, and need not stop this too.
	keys := inventory.Keys(kept)
	before := len(keys)
	for _, e := range files {
		keys[e.Key] = true
	}
	var total int64
	for key := range keys {
		total += key.Size
	}
	if len(keys) > before && total > quota {
		return errcode.New(errcode.NoSpace, "this machine would keep %s of published files, over its --quota of %s; "+
			"unpublish old tags, or publish from another machine",
			humanize.IBytes(uint64(total)), humanize.IBytes(uint64(quota)))
	}
	return nil
}

// storeReserved adds a file, making room for it if need be, and keeps it from eviction until release is called.
func (n *Node) storeReserved(ctx context.Context, f Addition, store func() ([]storage.Record, error),
) (record storage.Record, release func(), err error) {
	info, err := f.File.Stat()
	if err != nil {
		return record, nil, errcode.New(errcode.Disk, "%v", err)
	}
	try := func() error {
		records, err := store()
		if err != nil {
			return err
		}
		record = records[0]
		return n.loop.Call(func() { n.openFiles.imported(records) })
	}
	for {
		// WithRoomFor wakes the patrol, which would evict for the quota before it is known that all the files will do.
		if err = try(); errcode.Is(err, errcode.NoSpace) {
			err = n.collector.WithRoomFor(ctx, info.Size(), try)
		}
		if err != nil {
			return record, nil, err
		}
		entry := []source.Entry{{Key: record.Key}}
		release = jobHost{n}.Reserve(entry)
		// An eviction or `kettle rm` may have taken the file before it was reserved.
		if err = n.collector.Await(ctx); err == nil && (namesHost{n}).Has(entry) {
			return record, release, nil
		}
		release()
		if err != nil {
			return record, nil, err
		}
	}
}

// Unpublish is [names.Service.Unpublish].
func (n *Node) Unpublish(ctx context.Context, target source.Target, waiting func(reason string)) (names.Outcome, error) {
	if err := n.names.Admit(ctx, target.Repo, waiting); err != nil {
		return names.Outcome{}, err
	}
	return n.names.Unpublish(ctx, target, waiting)
}

// Drain is [names.Service.Drain], and then fails if the node has pins. Nobody can know that an origin will still have a
// pinned release, so only the operator can say that this copy may go.
func (n *Node) Drain(ctx context.Context, undo bool, waiting func(reason string)) (names.Outcome, error) {
	outcome, err := n.names.Drain(ctx, undo, waiting)
	if err != nil || undo {
		return outcome, err
	}
	pins, err := n.collector.Pins()
	if err != nil || len(pins) == 0 {
		return outcome, err
	}
	// Keepers answer for a published name and for an identifier. A repository or a URL with the same files has only its pin.
	keepable := func(pin inventory.Release) bool { return n.names.Owns(pin.Name) || pin.Version == pin.ID.String() }
	kept := map[manifest.Hash]bool{}
	for _, b := range outcome.Bindings {
		kept[b.ID], kept[cmp.Or(b.Folder, b.ID)] = true, true
	}
	var pinned []string
	for _, pin := range pins {
		if !kept[pin.ID] || !keepable(pin) {
			pinned = append(pinned, fmt.Sprintf("%s (%.12s)", pin.Name, pin.Version))
		}
	}
	if len(pinned) == 0 {
		return outcome, nil
	}
	const maxNamed = 20
	if more := len(pinned) - maxNamed; more > 0 {
		pinned = append(pinned[:maxNamed], fmt.Sprintf("%d more, which `kettle ls` marks", more))
	}
	return outcome, errcode.New(errcode.Invalid, "this machine may have the only copy of what is pinned on it: %s; "+
		"pull and pin on another machine what you still need, `kettle unpin` it here, and drain again",
		english.WordSeries(pinned, "and"))
}

// Expand returns the identifier that starts with a prefix, of something that the token may pull.
func (n *Node) Expand(ctx context.Context, prefix, token string, waiting func(reason string)) (manifest.Hash, error) {
	return n.names.Expand(ctx, prefix, listings.CredentialOf(token), waiting)
}

// namesHost implements names.Host.
type namesHost struct{ *Node }

// Dial implements names.Host.
func (n namesHost) Dial(peer wire.Addr, site string, purpose wire.Purpose) wire.Link {
	return n.transport.Dial(peer, site, purpose)
}

// Secure implements names.Host. It is an ordinary pull from peers, which delivers nothing, and leaves each file
// with an inode of its own.
func (n namesHost) Secure(ctx context.Context, files []source.Entry, moved func()) (intact func() bool, _ error) {
	if err := n.collector.Await(ctx); err != nil {
		return nil, err
	}
	type sealedFile struct {
		path     string
		key      source.Key
		modified time.Time
	}
	defer n.watchWork(files, moved)()
	var sealed []sealedFile
	held := map[string]int64{}
	err := n.Fetch(ctx, source.Target{}, source.Listing{Files: files, Taken: time.Now()}, files, "",
		func(f status.File) {
			if f.Held > held[f.Path] {
				held[f.Path] = f.Held
				moved()
			}
		},
		func(e source.Entry, _ storage.Record, path string) error {
			sl := n.openFiles.loadedSlot(e.Key)
			if sl == nil {
				return storage.ErrClosed
			}
			defer moved()
			return n.collector.WithRoomFor(ctx, e.Key.Size, func() error {
				record, err := sl.file.Isolate(ctx)
				if err == nil {
					sealed = append(sealed, sealedFile{path, e.Key, record.Modified})
				}
				return err
			})
		})
	if err != nil {
		return nil, err
	}
	return func() bool {
		return n.Has(files) && !slices.ContainsFunc(sealed, func(f sealedFile) bool {
			info, err := os.Stat(f.path)
			return err != nil || info.Size() != f.key.Size || !info.ModTime().Equal(f.modified) ||
				n.openFiles.store.Exposed(f.key)
		})
	}, nil
}

// watchWork calls moved now and then while the store is hashing or copying any of some files, until stop is called.
func (n *Node) watchWork(files []source.Entry, moved func()) (stop func()) {
	keys := make([]source.Key, len(files))
	for i, e := range files {
		keys[i] = e.Key
	}
	worked, unwatch := n.openFiles.store.Watch(keys)
	done := make(chan struct{})
	go func() {
		defer unwatch()
		for {
			select {
			case <-done:
				return
			case <-time.After(time.Second):
			}
			if worked() {
				moved()
			}
		}
	}()
	return func() { close(done) }
}

// Has implements names.Host.
func (n namesHost) Has(files []source.Entry) bool {
	return !slices.ContainsFunc(files, func(e source.Entry) bool {
		record, _ := n.openFiles.store.Record(e.Key)
		return !record.Sealed || n.openFiles.troubles.has(e.Key)
	})
}

// Files implements names.Host. Every pull and every addition leaves its list in the catalog.
func (n namesHost) Files(b wire.Binding) (files []source.Entry) {
	n.catalog.Search(source.Target{ID: b.ID}, func(item catalog.Item) bool {
		if published.Describes(item.Files, b) {
			files = item.Files
		}
		for i := 0; files == nil && b.File != "" && i < len(item.Files); i++ { // Its content may be here under another name.
			e := item.Files[i]
			if renamed := []source.Entry{{Path: b.File, Key: e.Key, Root: e.Root}}; published.Describes(renamed, b) {
				files = renamed
			}
		}
		return files != nil
	})
	return files
}

// Discard implements names.Host.
func (n namesHost) Discard(ctx context.Context, b wire.Binding) {
	request := inventory.Request{Action: inventory.Remove, Names: []string{b.Name + "@" + b.Commit()}}
	for _, title := range n.names.Titles(b.Sum) { // Names that have all ended must not spare each other's files.
		if len(title.Revisions) == 0 && !strings.EqualFold(title.Name, b.Name) {
			request.Names = append(request.Names, title.Name+"@"+title.Version)
		}
	}
	if _, err := n.collector.Manage(ctx, request, inventory.Caller{Operator: true}); err != nil {
		n.cfg.Log.Debug("leaving an unpublished release to eviction", "name", b, "reason", err)
	}
}

// Lasting implements names.Host.
func (n namesHost) Lasting(ctx context.Context) ([]wire.Keeper, bool, error) {
	var machines []wire.Keeper
	var absent bool
	if err := n.loop.CallWithin(ctx, func() {
		for _, m := range n.core.Lasting() {
			machines = append(machines, wire.Keeper{Addr: m.Addr, Rack: m.Rack})
		}
		absent = n.core.View().Members < len(n.roster.listed)
	}); err != nil {
		return nil, false, err
	}
	return machines, absent, nil
}

// Complete implements names.Host. It leaves out listings of URLs with a query, since the query may be a secret and the
// full identifier would be enough to pull the files.
func (n namesHost) Complete(prefix string, credential catalog.Credential) []manifest.Hash {
	if n.listings.AwaitSaves() != nil {
		return nil
	}
	return n.catalog.Complete(prefix, func(item catalog.Item) bool {
		return item.Allows(credential) && !item.HasQuery()
	})
}
