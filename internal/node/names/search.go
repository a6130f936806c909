package names

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/published"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Expand returns the one identifier in the fleet that starts with a prefix. Credential is as in [wire.Question].
func (s *Service) Expand(ctx context.Context, prefix string, credential [16]byte, waiting func(reason string),
) (manifest.Hash, error) {
	query := wire.NameSearch{Prefix: prefix, Credential: credential}
	var unasked []string
	if s.cfg.Self.IsValid() {
		d, err := s.catchUp(ctx, waiting)
		if err != nil {
			return manifest.Hash{}, err
		}
		query.Reach, unasked = wire.ReachFleet, d.unasked
	}
	found := s.search(ctx, query)
	if len(found.IDs) == 0 { // It may have shared a search that began before the content was added.
		found = s.search(ctx, query)
	}
	switch {
	case ctx.Err() != nil:
		return manifest.Hash{}, ctx.Err()
	case len(found.IDs) == 0:
		d := doubt{unanswered: union(found.Unanswered, unasked)}
		if len(d.unanswered) == 0 && found.Unfounded != "" {
			d.caveat = wire.UnfoundedAdvice("site " + found.Unfounded)
		}
		return manifest.Hash{}, d.notFound(errcode.New(errcode.FileNotFound,
			"no node knows an identifier that starts with %s; `kettle ls` shows what a machine has, and a commit is "+
				"named as ORG/NAME@COMMIT", prefix))
	case len(found.IDs) > 1:
		return manifest.Hash{}, errcode.New(errcode.Invalid,
			"both %s and %s start with %s; give more digits", found.IDs[0], found.IDs[1], prefix)
	}
	return found.IDs[0], nil
}

// Founded reports whether the site descends from `kettle init`, as far as this node knows. A node without peers answers for
// itself, and needs no founding.
func (s *Service) Founded() bool { return !s.cfg.Self.IsValid() || s.replica.Status().Founded }

// filesOf returns a binding's files, from this node or any other. It waits until one that has them answers.
func (s *Service) filesOf(ctx context.Context, b wire.Binding, waiting func(reason string)) ([]source.Entry, error) {
	for {
		found := &findings{service: s, query: wire.NameSearch{Sum: b.Sum}}
		if found.add(s.search(ctx, wire.NameSearch{Sum: b.Sum, Reach: wire.ReachFleet})) {
			return found.reply.Files, nil
		}
		// A firewall may keep the coordinator from the keepers, and not this node.
		placed, _ := call.Coordinator(ctx, s.calls, &wire.PlaceCopy{Key: registry.CopyKey(registry.Shares(b)[0]), Beside: s.asKeeper()})
		if found.askAll(ctx, peersOf(placed.Keepers)) {
			return found.reply.Files, nil
		}
		waiting(fmt.Sprintf("no machine that has %s answers; start one of them, check that this site's --remote names "+
			"theirs, or publish the same files again", b))
		if !pause(ctx, beatPause, nil) {
			return nil, ctx.Err()
		}
		if now, _ := s.binding(registry.Key(b)); !now.Live() {
			return nil, errcode.New(errcode.RevisionNotFound, "%s has been unpublished", b)
		}
	}
}

// search answers a query from this node, and from all within its reach.
func (s *Service) search(ctx context.Context, query wire.NameSearch) wire.SearchReply {
	found := &findings{service: s, query: query}
	if query.Prefix != "" {
		ids := s.host.Complete(query.Prefix, query.Credential)
		for _, b := range s.startingWith(query.Prefix) {
			ids = append(ids, b.ID)
		}
		found.add(wire.SearchReply{IDs: ids})
	} else {
		found.add(wire.SearchReply{Files: s.localFiles(query.Sum)})
	}
	if query.Reach == wire.ReachNode || found.done() {
		return found.reply
	}
	reply, err := viaCoordinator(ctx, s, func(c *coordinator) (wire.SearchReply, error) {
		select { // The search goes on for those who ask again, since a long list may be on its way.
		case shared := <-s.searches.DoChan(fmt.Sprint(query), func() (any, error) { return c.canvass(query), nil }):
			return shared.Val.(wire.SearchReply), nil
		case <-ctx.Done():
			return wire.SearchReply{}, ctx.Err()
		}
	}, passOn(s, &query))
	if err != nil {
		reply.Unanswered = []string{s.cfg.Site}
	}
	found.add(reply)
	return found.reply
}

func (s *Service) localFiles(sum manifest.Hash) []source.Entry {
	if files, ok := s.lists.Load(sum); ok {
		return files.([]source.Entry)
	}
	if files := s.copies.files(sum); files != nil {
		return files
	}
	var bindings []wire.Binding
	s.read(func(t *registry.Table) { bindings = t.Listing(sum) })
	if len(bindings) == 0 {
		return nil
	}
	return s.host.Files(bindings[0])
}

// checkList returns the list with a sum, if some files are that. For a while it goes on returning the same slice, which is then
// checked and packed only once.
func (s *Service) checkList(sum manifest.Hash, files []source.Entry) []source.Entry {
	if files == nil {
		return nil
	}
	if known, ok := s.lists.Load(sum); ok {
		return known.([]source.Entry)
	}
	var bindings []wire.Binding
	s.read(func(t *registry.Table) { bindings = t.Listing(sum) })
	if len(bindings) == 0 || !published.Describes(files, bindings[0]) {
		return nil
	}
	known, had := s.lists.LoadOrStore(sum, files)
	if !had {
		time.AfterFunc(listLife, func() { s.lists.Delete(sum) })
	}
	return known.([]source.Entry)
}

// canvass puts a query to the members and, if it reaches that far, the other sites. For a list of files it tries the
// keepers first, which spares the rest.
func (c *coordinator) canvass(query wire.NameSearch) wire.SearchReply {
	ctx, cancel := call.WithPatience(c.ctx, siteTimeout)
	defer cancel()
	found := &findings{service: c.Service, query: query}
	if found.askAll(ctx, c.keepersOf(query.Sum)) {
		return found.reply
	}
	var sites sync.WaitGroup
	if query.Reach == wire.ReachFleet {
		for _, p := range c.enlist() {
			sites.Go(func() {
				if found.add(c.searchSite(ctx, p, query)) {
					cancel()
				}
			})
		}
	}
	site := c.observed()
	var members []call.Peer
	for _, addr := range site.Members {
		members = append(members, c.member(addr))
	}
	if found.askAll(ctx, members) {
		cancel()
	}
	if !site.Majority || site.Away { // A machine that is not asked may yet come back, and know an identifier.
		found.add(wire.SearchReply{Unanswered: []string{c.cfg.Site}})
	}
	if !c.Founded() { // Its machines may have lost their disks, and be cut off from the rest.
		found.add(wire.SearchReply{Unfounded: c.cfg.Site})
	}
	sites.Wait()
	return found.reply
}

func (c *coordinator) searchSite(ctx context.Context, p *poller, query wire.NameSearch) wire.SearchReply {
	query.Reach = wire.ReachSite
	reply, err := call.Site(ctx, c.calls, p.site, &query)
	if err != nil {
		return wire.SearchReply{Unanswered: []string{p.site}}
	}
	return reply
}

// keepersOf returns the nodes that are known to keep the files with a sum.
func (c *coordinator) keepersOf(sum manifest.Hash) (nodes []call.Peer) {
	var bindings []wire.Binding
	c.read(func(t *registry.Table) { bindings = t.Listing(sum) })
	if len(bindings) == 0 {
		return nil
	}
	index := registry.NewCopyIndex(c.keepers())
	for _, b := range bindings {
		for _, share := range registry.Shares(b) { // Each keeper of a share has the whole list.
			if share.Share > 0 && len(nodes) >= maxSample {
				break
			}
			nodes = append(nodes, peersOf(index.Having(registry.CopyKey(share), wire.CopyWhole, wire.CopyFilling, wire.CopyCached))...)
		}
	}
	return nodes
}

func peersOf(nodes []wire.Keeper) (peers []call.Peer) {
	for _, node := range nodes {
		peers = append(peers, peerOf(node))
	}
	return peers
}

// findings gathers the replies to a query, and leaves out what does not answer it. It is safe for concurrent use.
type findings struct {
	service *Service
	query   wire.NameSearch

	mu    sync.Mutex
	reply wire.SearchReply
}

// askAll puts the query to some nodes, and reports whether there is no need for more.
func (f *findings) askAll(ctx context.Context, nodes []call.Peer) (done bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	query := f.query
	query.Reach = wire.ReachNode
	var asking errgroup.Group
	asking.SetLimit(maxFanOut)
	for _, node := range nodes {
		asking.Go(func() error {
			heard := wire.SearchReply{Unanswered: []string{node.Site}} // Any one node may be the only one that knows.
			if ctx.Err() == nil {
				if reply, err := ask(ctx, f.service, node, &query, memberTimeout); err == nil {
					heard = reply
				}
			}
			if f.add(heard) {
				cancel()
			}
			return nil
		})
	}
	_ = asking.Wait() // No call returns an error.
	return f.done()
}

// add takes a reply, and reports whether there is no need for more.
func (f *findings) add(reply wire.SearchReply) (done bool) {
	files := f.service.checkList(f.query.Sum, reply.Files)
	f.mu.Lock()
	defer f.mu.Unlock()
	if files != nil {
		f.reply.Files = files
	}
	for _, id := range reply.IDs {
		const enoughToRefuse = 2
		if len(f.reply.IDs) < enoughToRefuse && strings.HasPrefix(id.String(), f.query.Prefix) &&
			!slices.Contains(f.reply.IDs, id) {
			f.reply.IDs = append(f.reply.IDs, id)
		}
	}
	f.reply.Unanswered = slices.Compact(slices.Sorted(slices.Values(append(f.reply.Unanswered, reply.Unanswered...))))
	f.reply.Unfounded = cmp.Or(f.reply.Unfounded, reply.Unfounded)
	return f.reply.Files != nil
}

func (f *findings) done() bool { return f.add(wire.SearchReply{}) }
