package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/names"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/published"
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
		Data: cfg.Data, Site: cfg.Site, Rack: cfg.Rack, Spot: cfg.Spot, Self: cfg.Listen, Namespaces: cfg.Namespaces, Keeper: n.keeper,
		Remotes: func() map[string][]wire.Addr { return n.reloaded.Load().Remotes },
		Grace:   cmp.Or(cfg.RestartGrace, membership.DefaultRestartGrace), Log: cfg.Log,
		DeadAfter: cmp.Or(cfg.DeadAfter, membership.DefaultDeadAfter),
	}, namesHost{n}, n.calls, table, n.table)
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

// Publish stores a file, or the files of a folder, and publishes them, whole or as a part. A tag is for good, so nothing is
// bound if a file has changed meanwhile, or if confirm, which is called once all are stored, fails.
func (n *Node) Publish(ctx context.Context, target source.Target, part source.Part, shards source.Shards, files []Addition, folder bool,
	waiting func(reason string), confirm func() error,
) (outcome names.Outcome, err error) {
	if err := n.names.Admit(ctx, target.Repo, waiting); err != nil {
		return names.Outcome{}, err
	}
	if len(files) == 0 { // Only a part can be empty.
		if err := confirm(); err != nil {
			return names.Outcome{}, err
		}
		return n.names.PublishPart(ctx, target, part, shards, nil, waiting)
	}
	waiting(n.names.WithTrouble("the node is storing and hashing the files"))
	in, err := n.importFiles(ctx, files, folder, importManner{publishes: target, part: part, waiting: waiting, show: func(percent int64) {
		waiting(n.names.WithTrouble(fmt.Sprintf("the node is %d%% through storing and hashing the files", percent)))
	}})
	defer in.Release()
	if err != nil {
		return names.Outcome{}, err
	}
	defer func() {
		if err == nil {
			n.listings.OpenImported(source.Keys(in.listing.Files))
			n.listPublished(in, outcome)
		}
	}()
	n.names.NoteHoles(in.listing.Files, shards)
	n.offerLarge(in.listing.Files)
	check := func(ctx context.Context) error {
		if err := in.checkOriginals(ctx); err != nil {
			return err
		}
		return confirm()
	}
	if part == (source.Part{}) {
		return n.publishWhile(ctx, names.Draft{Target: target, ID: in.id, Files: in.listing.Files, Begun: in.headStart.begun}, check, waiting)
	}
	if err := check(ctx); err != nil {
		return names.Outcome{}, err
	}
	return n.names.PublishPart(ctx, target, part, shards, in.listing.Files, waiting)
}

// listPublished saves the list of the release that some files are all or a part of. A publisher that is no keeper could not else take
// over from those.
func (n *Node) listPublished(in imported, outcome names.Outcome) {
	whole := in.listing
	if whole.Files = outcome.Files; whole.Files == nil {
		return
	}
	if err := n.catalog.Save(source.Target{}, whole, in.ids); err != nil {
		n.cfg.Log.Warn("cannot save the list of a published release's files; its keepers have it", "error", err)
	}
}

// offerLarge opens the first large files of a release for peers, which check each piece themselves. If this machine's own check
// opened them, the second copy could begin only once they had been read back from the disk.
func (n *Node) offerLarge(files []source.Entry) {
	const most = 64 // More would be closed again at once.
	var keys []source.Key
	for _, e := range files {
		if !e.Key.Tiny() && len(keys) < most {
			keys = append(keys, e.Key)
		}
	}
	n.loop.Post(func() {
		for _, key := range keys {
			n.core.EnsureOpen(key)
		}
	})
}

// publishWhile makes the second copy of some files during a check, and binds their tag if that passes.
func (n *Node) publishWhile(ctx context.Context, draft names.Draft, check func(context.Context) error,
	waiting func(reason string),
) (outcome names.Outcome, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	var checked atomic.Bool
	draft.Final = checked.Load
	group.Go(func() error {
		err := check(ctx)
		checked.Store(err == nil)
		return err
	})
	group.Go(func() (err error) {
		outcome, err = n.names.PublishDraft(ctx, draft, waiting)
		return err
	})
	err := group.Wait()
	return outcome, err
}

// Unpublish is [names.Service.Unpublish].
func (n *Node) Unpublish(ctx context.Context, target source.Target, waiting func(reason string)) (names.Outcome, error) {
	if err := n.names.Admit(ctx, target.Repo, waiting); err != nil {
		return names.Outcome{}, err
	}
	return n.names.Unpublish(ctx, target, waiting)
}

// Retire is [names.Service.Retire].
func (n *Node) Retire(ctx context.Context, target source.Target, keep int, waiting func(reason string)) (names.Outcome, error) {
	if err := n.names.Admit(ctx, target.Repo, waiting); err != nil {
		return names.Outcome{}, err
	}
	return n.names.Retire(ctx, target, keep, waiting)
}

// Alias is [names.Service.Alias].
func (n *Node) Alias(ctx context.Context, alias source.Target, tag string, waiting func(reason string)) (names.Outcome, error) {
	if err := n.names.Admit(ctx, alias.Repo, waiting); err != nil {
		return names.Outcome{}, err
	}
	return n.names.Alias(ctx, alias, tag, waiting)
}

// Tags is [names.Service.Tags], or [names.Service.Names] for a namespace.
func (n *Node) Tags(ctx context.Context, name string, waiting func(reason string)) (names.Outcome, error) {
	if source.CheckNamespace(name) == nil {
		if err := n.names.Admit(ctx, name+"/name", waiting); err != nil {
			return names.Outcome{}, err
		}
		return n.names.Names(ctx, name, waiting)
	}
	if err := n.names.Admit(ctx, name, waiting); err != nil {
		return names.Outcome{}, err
	}
	return n.names.Tags(ctx, name)
}

// Drained is [names.Service.Drained].
func (n *Node) Drained() bool { return n.names.Drained() }

// Expand returns the identifier that starts with a prefix, of something that the token may pull.
func (n *Node) Expand(ctx context.Context, prefix, token string, waiting func(reason string)) (manifest.Hash, error) {
	return n.names.Expand(ctx, prefix, listings.CredentialOf(token), waiting)
}

// namesHost implements names.Host.
type namesHost struct{ *Node }

// Dial implements names.Host.
func (n namesHost) Dial(peer wire.Addr, site string, purpose wire.Purpose) wire.Link {
	if site == n.cfg.Site {
		if link := n.tunnels.Dial(peer, purpose); link != nil {
			return link
		}
	}
	return n.transport.Dial(peer, site, purpose)
}

// FetchCopy implements names.Host. It is an ordinary pull from peers, which delivers nothing.
func (n namesHost) FetchCopy(ctx context.Context, listed, files []source.Entry, progress func(status.File), sealed keep.Sealed) error {
	listing := source.Listing{Files: listed, Taken: time.Now()}
	unbound := !n.isBound(listing)
	if unbound {
		n.listings.ExpectImported(source.Keys(files))
	}
	err := n.fetch(ctx, source.Target{}, listing, files, manner{unlisted: unbound}, "", progress, sealed)
	if n.isBound(listing) {
		n.listings.OpenImported(source.Keys(files))
	}
	return err
}

// Promised implements names.Host.
func (n namesHost) Promised(ctx context.Context, listed, files []source.Entry) {
	n.listings.NotePublished(ctx, source.Listing{Files: listed, Taken: time.Now()}, files)
}

// AwaitDrafts implements names.Host.
func (n namesHost) AwaitDrafts(ctx context.Context, name, tag string) {
	n.drafts.AwaitHandover(ctx, name, tag)
}

// everySecond calls f on another goroutine, until stop has returned.
func everySecond(f func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var calling sync.WaitGroup
	calling.Go(func() {
		for loop.Sleep(ctx, time.Second) == nil {
			f()
		}
	})
	return func() {
		cancel()
		calling.Wait()
	}
}

// Held implements names.Host.
func (n namesHost) Held(files []source.Entry) (bytes int64) {
	for _, e := range files {
		if n.store.IsSealed(e.Key) {
			bytes += e.Key.Size
		} else if file := n.transfer.Loaded(e.Key); file != nil {
			bytes += min(int64(file.Held().Count())*e.Key.Layout().PieceLength, e.Key.Size)
		}
	}
	return bytes
}

// Has implements names.Host.
func (n namesHost) Has(files []source.Entry) bool { return keptStore(n).Has(files) }

// Empty implements names.Host.
func (n namesHost) Empty() bool {
	files, _ := n.store.Size()
	return files == 0
}

// Files implements names.Host.
func (n namesHost) Files(b wire.Binding) []source.Entry {
	if files := n.CatalogFiles(b); files != nil {
		return files
	}
	return n.mirrored(b)
}

// CatalogFiles implements names.Host. Every pull and every addition leaves its list in the catalog.
func (n namesHost) CatalogFiles(b wire.Binding) (files []source.Entry) {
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

// Traded implements names.Host.
func (n namesHost) Traded(files []source.Key) (traded []source.Key) {
	uses, _ := n.transfer.ForCollector().Uses(files) // It fails only if the node is stopping.
	for i, use := range uses {
		if use.Traded {
			traded = append(traded, files[i])
		}
	}
	return traded
}

// Discard implements names.Host.
func (n namesHost) Discard(ctx context.Context, ended []wire.Binding) {
	sums := make([]manifest.Hash, len(ended))
	for i, b := range ended {
		sums[i] = b.Sum
	}
	if err := n.collector.Discard(ctx, sums); err != nil {
		n.cfg.Log.Debug("leaving an unpublished release to eviction", "name", ended[0], "reason", err)
	}
}

// Lasting implements names.Host.
func (n namesHost) Lasting(ctx context.Context) ([]wire.Keeper, bool, error) {
	var machines []wire.Keeper
	var absent bool
	if err := n.loop.CallWithin(ctx, func() {
		for _, m := range n.core.Lasting() {
			machines = append(machines, wire.Keeper{Addr: m.Addr, Rack: m.Rack, Spot: m.Spot})
		}
		absent = n.core.Absent() > 0
	}); err != nil {
		return nil, false, err
	}
	return machines, absent, nil
}

// Racks implements names.Host.
func (n namesHost) Racks(ctx context.Context) (map[wire.Addr]string, error) {
	var racks map[wire.Addr]string
	if err := n.loop.CallWithin(ctx, func() { racks = n.core.Racks() }); err != nil {
		return nil, err
	}
	return racks, nil
}

// Complete implements names.Host. A file behind a secret query has no pull by identifier, so its digits name nothing.
func (n namesHost) Complete(prefix string, credential listings.Credential) []manifest.Hash {
	if n.listings.AwaitSaves() != nil {
		return nil
	}
	return n.catalog.Complete(prefix, func(item catalog.Item) bool {
		return n.listings.HasHad(item.Listing, credential) && (!item.HasQuery() || !item.Private)
	})
}
