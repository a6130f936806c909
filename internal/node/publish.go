package node

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/names"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// This file connects the node to package names, which manages published names.

func openNames(n *Node) (*names.Service, error) {
	cfg := n.cfg
	return names.Open(names.Config{
		Data: cfg.Data, Site: cfg.Site, Rack: cfg.Rack, Self: cfg.Listen, Namespaces: cfg.Namespaces,
		Remotes: func() map[string][]wire.Addr { return n.reloaded.Load().Remotes },
		Grace:   cmp.Or(cfg.RestartGrace, membership.DefaultRestartGrace), Log: cfg.Log,
	}, namesHost{n})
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
		var reason string
		if err := n.loop.Call(func() { reason = n.core.WhyNoCoordinator() }); err != nil {
			return false, err
		}
		if reason != said {
			said = reason
			waiting(reason)
		}
	}
	return true, nil
}

// MayPublish reports whether the operator has made a user a publisher.
func (n *Node) MayPublish(uid int) bool { return slices.Contains(n.cfg.Publishers, uid) }

// Publish stores a file, or the files of a folder, and then is [names.Service.Publish].
func (n *Node) Publish(ctx context.Context, target source.Target, files []Addition, folder bool,
	waiting func(reason string),
) (names.Outcome, error) {
	if err := n.names.Admit(ctx, target.Repo, waiting); err != nil {
		return names.Outcome{}, err
	}
	waiting("the node is storing and hashing the files")
	var listing source.Listing
	var id manifest.Hash
	for _, f := range files {
		record, release, err := n.storeReserved(ctx, f)
		if err != nil {
			return names.Outcome{}, fmt.Errorf("%s: %w", f.Path, err)
		}
		defer release()
		listing.Files = append(listing.Files, source.Entry{Path: f.Path, Key: record.Key, Root: record.Root})
		id = record.ID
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
	return n.names.Publish(ctx, target, id, listing.Files, waiting)
}

// checkQuota fails if the given files, with those that are published already, would exceed the quota. Published files
// are never evicted, so no room could be made.
func (n *Node) checkQuota(files []source.Entry) error {
	if n.cfg.Quota == 0 {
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
	if len(keys) > before && total > n.cfg.Quota {
		return errcode.New(errcode.NoSpace, "this machine would keep %s of published files, over its --quota of %s; "+
			"unpublish old tags, or publish from another machine",
			humanize.IBytes(uint64(total)), humanize.IBytes(uint64(n.cfg.Quota)))
	}
	return nil
}

// storeReserved adds a file, making room for it if need be, and keeps it from eviction until release is called.
func (n *Node) storeReserved(ctx context.Context, f Addition) (record storage.Record, release func(), err error) {
	info, err := f.File.Stat()
	if err != nil {
		return record, nil, errcode.New(errcode.Disk, "%v", err)
	}
	for {
		err = n.collector.WithRoomFor(ctx, info.Size(), func() (err error) {
			record, err = n.addFile(ctx, Addition{Path: f.Path, File: f.File})
			return err
		})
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

// Expand returns the identifier that starts with a prefix, of something that the token may pull.
func (n *Node) Expand(ctx context.Context, prefix, token string, waiting func(reason string)) (manifest.Hash, error) {
	return n.names.Expand(ctx, prefix, n.fingerprint(token), waiting)
}

// namesHost implements names.Host.
type namesHost struct{ *Node }

// Dial implements names.Host.
func (n namesHost) Dial(peer wire.Addr, site string, purpose wire.Purpose) wire.Link {
	return n.transport.Dial(peer, site, purpose)
}

// Secure implements names.Host. It is an ordinary pull from peers, which delivers nothing.
func (n namesHost) Secure(ctx context.Context, files []source.Entry, moved func()) (intact func() bool, _ error) {
	if err := n.collector.Await(ctx); err != nil {
		return nil, err
	}
	type sealedFile struct {
		path     string
		size     int64
		modified time.Time
	}
	var sealed []sealedFile
	held := map[string]int64{}
	err := n.Fetch(ctx, source.Target{}, source.Listing{Files: files, Taken: time.Now()}, files, "",
		func(f status.File) {
			if f.Held > held[f.Path] {
				held[f.Path] = f.Held
				moved()
			}
		},
		func(e source.Entry, r storage.Record, path string) error {
			sealed = append(sealed, sealedFile{path, e.Key.Size, r.Modified})
			moved()
			return nil
		})
	if err != nil {
		return nil, err
	}
	return func() bool {
		return n.Has(files) && !slices.ContainsFunc(sealed, func(f sealedFile) bool {
			info, err := os.Stat(f.path)
			return err != nil || info.Size() != f.size || !info.ModTime().Equal(f.modified)
		})
	}, nil
}

// Has implements names.Host.
func (n namesHost) Has(files []source.Entry) bool {
	return !slices.ContainsFunc(files, func(e source.Entry) bool {
		record, _ := n.openFiles.store.Record(e.Key)
		return !record.Sealed
	})
}

// Discard implements names.Host.
func (n namesHost) Discard(ctx context.Context, b wire.Binding) {
	request := inventory.Request{Action: inventory.Remove, Names: []string{b.Name + "@" + b.Commit()}}
	if _, err := n.collector.Manage(ctx, request, inventory.Caller{Operator: true}); err != nil {
		n.cfg.Log.Debug("leaving an unpublished release to eviction", "name", b, "reason", err)
	}
}

// Capacity implements names.Host.
func (n namesHost) Capacity() int64 {
	usage, _ := n.collector.Usage() // If that fails, the disk counts as full.
	capacity := usage.Bytes + usage.Free - n.cfg.KeepFree
	if usage.Quota > 0 {
		return min(capacity, usage.Quota)
	}
	return capacity
}

// Complete implements names.Host. It leaves out listings of URLs with a query, since the query may be a secret and the
// full identifier would be enough to pull the files.
func (n namesHost) Complete(prefix string, credential catalog.Credential) []manifest.Hash {
	if n.resolver.awaitSaves() != nil {
		return nil
	}
	return n.resolver.catalog.Complete(prefix, func(item catalog.Item) bool {
		return item.Allows(credential) && !item.HasQuery()
	})
}
