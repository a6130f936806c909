package names

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/published"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Expand returns the one identifier in the fleet that starts with a prefix. Credential is as in [wire.Question].
func (s *Service) Expand(ctx context.Context, prefix string, credential [16]byte, waiting func(reason string),
) (manifest.Hash, error) {
	query := wire.NameSearch{Prefix: prefix, Credential: credential}
	if s.cfg.Self.IsValid() {
		query.Reach = wire.ReachFleet
		if _, err := s.catchUp(ctx, wire.NameSync{Reach: wire.ReachSite}, waiting); err != nil {
			return manifest.Hash{}, err
		}
	}
	found := s.search(ctx, query, 0)
	if len(found.IDs) == 0 { // It may have shared a search that began before the content was added.
		found = s.search(ctx, query, 0)
	}
	switch {
	case ctx.Err() != nil:
		return manifest.Hash{}, ctx.Err()
	case len(found.IDs) == 0:
		return manifest.Hash{}, doubt{unanswered: found.Unanswered}.notFound(errcode.New(errcode.FileNotFound,
			"no node knows an identifier that starts with %s; `kettle ls` shows what a machine has, and a commit is "+
				"named as ORG/NAME@COMMIT", prefix))
	case len(found.IDs) > 1:
		return manifest.Hash{}, errcode.New(errcode.Invalid,
			"both %s and %s start with %s; give more digits", found.IDs[0], found.IDs[1], prefix)
	}
	return found.IDs[0], nil
}

// filesOf returns a binding's files, from this node or any other. It waits until one that has them answers.
func (s *Service) filesOf(ctx context.Context, b wire.Binding, waiting func(reason string)) ([]source.Entry, error) {
	for {
		files := s.search(ctx, wire.NameSearch{Sum: b.Sum, Reach: wire.ReachFleet}, 0).Files
		if files != nil {
			return files, nil
		}
		waiting(fmt.Sprintf("no machine that has %s answers; start one of them, check that this site's --remote names "+
			"theirs, or publish the same files again", b))
		if !pause(ctx, pollPause, nil) {
			return nil, ctx.Err()
		}
		if now, _ := s.binding(registry.Key(b)); !now.Live() {
			return nil, errcode.New(errcode.RevisionNotFound, "%s has been unpublished", b)
		}
	}
}

// search answers a query from this node, and from all within its reach.
func (s *Service) search(ctx context.Context, query wire.NameSearch, hops int) wire.NameReply {
	found := &findings{service: s, query: query}
	if query.Prefix != "" {
		ids := s.host.Complete(query.Prefix, query.Credential)
		for _, b := range s.startingWith(query.Prefix) {
			ids = append(ids, b.ID)
		}
		found.add(wire.NameReply{IDs: ids})
	} else {
		found.add(wire.NameReply{Files: s.localFiles(query.Sum)})
	}
	if query.Reach == wire.ReachNode || found.done() {
		return found.reply
	}
	err := s.viaRegistrar(ctx, hops,
		func(r *registrar) {
			shared, _, _ := s.searches.Do(fmt.Sprint(query), func() (any, error) { return r.canvass(query), nil })
			found.add(shared.(wire.NameReply))
		},
		func(ctx context.Context, registrar peer) error {
			reply, err := s.calls.call(ctx, registrar, wire.NameRequest{Search: &query, Hops: hops + 1})
			if err == nil {
				found.add(*reply)
			}
			return err
		})
	if err != nil {
		found.add(wire.NameReply{Unanswered: []string{s.cfg.Site}})
	}
	return found.reply
}

func (s *Service) localFiles(sum manifest.Hash) []source.Entry {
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

// canvass puts a query to the members and, if it reaches that far, the other sites. For a list of files it tries the
// keepers first, which spares the rest.
func (r *registrar) canvass(query wire.NameSearch) wire.NameReply {
	ctx, cancel := context.WithTimeout(r.ctx, siteTimeout)
	defer cancel()
	found := &findings{service: r.Service, query: query}
	askAll := func(nodes []peer) {
		own := query
		own.Reach = wire.ReachNode
		var asking errgroup.Group
		asking.SetLimit(maxFanOut)
		for _, node := range nodes {
			asking.Go(func() error {
				heard := wire.NameReply{Unanswered: []string{node.site}} // Any one node may be the only one that knows.
				if ctx.Err() == nil {
					if reply, err := r.ask(ctx, node, wire.NameRequest{Search: &own}, memberTimeout); err == nil {
						heard = *reply
					}
				}
				if found.add(heard) {
					cancel()
				}
				return nil
			})
		}
		_ = asking.Wait() // No call returns an error.
	}
	askAll(r.keepersOf(query.Sum))

	var sites sync.WaitGroup
	_, remotes := r.enlist(false)
	for _, p := range remotes {
		if query.Reach == wire.ReachFleet && !found.done() {
			sites.Go(func() {
				if found.add(r.searchSite(ctx, p, query)) {
					cancel()
				}
			})
		}
	}
	var members []peer
	r.mu.Lock()
	for _, addr := range r.line {
		members = append(members, peer{addr: addr, site: r.cfg.Site})
	}
	r.mu.Unlock()
	askAll(members)
	if !r.hasSiteMajority() || r.lacksMachines() {
		found.add(wire.NameReply{Unanswered: []string{r.cfg.Site}})
	}
	sites.Wait()
	return found.reply
}

// lacksMachines reports whether a machine that is not asked may yet come back, and know an identifier.
func (s *Service) lacksMachines() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.site.Voteless > 0 || s.site.Away.Any()
}

func (r *registrar) searchSite(ctx context.Context, p *poller, query wire.NameSearch) wire.NameReply {
	query.Reach = wire.ReachSite
	reply, err := r.callSite(ctx, p, func(ctx context.Context, to peer) (*wire.NameReply, error) {
		return r.calls.call(ctx, to, wire.NameRequest{Search: &query})
	})
	if err != nil {
		return wire.NameReply{Unanswered: []string{p.site}}
	}
	return *reply
}

// keepersOf returns the nodes that are known to keep the files with a sum.
func (r *registrar) keepersOf(sum manifest.Hash) (nodes []peer) {
	var bindings []wire.Binding
	r.read(func(t *registry.Table) { bindings = t.Listing(sum) })
	if len(bindings) == 0 {
		return nil
	}
	index := registry.NewCopyIndex(r.keepers(wire.ReachFleet))
	for _, b := range bindings {
		for _, node := range index.Having(registry.Key(b), wire.CopyWhole, wire.CopyFilling) {
			nodes = append(nodes, peerOf(node))
		}
	}
	return nodes
}

// findings gathers the replies to a query, and leaves out what does not answer it. It is safe for concurrent use.
type findings struct {
	service *Service
	query   wire.NameSearch

	mu    sync.Mutex
	reply wire.NameReply
}

// add takes a reply, and reports whether there is no need for more.
func (f *findings) add(reply wire.NameReply) (done bool) {
	var bindings []wire.Binding
	if reply.Files != nil {
		f.service.read(func(t *registry.Table) { bindings = t.Listing(f.query.Sum) })
	}
	sound := len(bindings) > 0 && published.Describes(reply.Files, bindings[0])

	f.mu.Lock()
	defer f.mu.Unlock()
	if sound {
		f.reply.Files = reply.Files
	}
	for _, id := range reply.IDs {
		const enoughToRefuse = 2
		if len(f.reply.IDs) < enoughToRefuse && strings.HasPrefix(id.String(), f.query.Prefix) &&
			!slices.Contains(f.reply.IDs, id) {
			f.reply.IDs = append(f.reply.IDs, id)
		}
	}
	f.reply.Unanswered = slices.Compact(slices.Sorted(slices.Values(append(f.reply.Unanswered, reply.Unanswered...))))
	return f.reply.Files != nil
}

func (f *findings) done() bool { return f.add(wire.NameReply{}) }
