package names

import (
	"context"
	"errors"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// handleCalls registers the handler of each request about names, copies and orders.
func (s *Service) handleCalls() {
	call.Handle(s.calls, s.serveSync)
	call.Handle(s.calls, s.serveChange)
	call.Handle(s.calls, s.serveBind)
	handleAsCoordinator(s, (*coordinator).refer)

	handleAsCoordinator(s, (*coordinator).serveGreeting)
	call.Handle(s.calls, s.serveNotice)
	call.Handle(s.calls, func(ctx context.Context, _ wire.Link, query *wire.NameSearch) (wire.SearchReply, error) {
		return s.search(ctx, *query), nil
	})

	handleAsCoordinator(s, (*coordinator).place)
	handleAsCoordinator(s, func(c *coordinator, _ context.Context, _ wire.Link, query *wire.FindKeepers) (wire.KeeperList, error) {
		if query.Unkept {
			return wire.KeeperList{Unkept: c.unkept()}, nil
		}
		return wire.KeeperList{Keepers: c.wholeKeepers(query.Key)}, nil
	})
	call.Handle(s.calls, s.serveKeep)
	call.Handle(s.calls, func(ctx context.Context, _ wire.Link, order *wire.TrimCopy) (wire.NoResult, error) {
		return wire.NoResult{}, s.copies.trim(ctx, *order)
	})
	call.Handle(s.calls, func(ctx context.Context, _ wire.Link, request *wire.PartCall) (wire.PartReply, error) {
		return s.routePart(ctx, *request)
	})
	call.Handle(s.calls, s.routeOrders)
}

// handleAsCoordinator is [call.Handle] for a request that only a coordinator can answer.
func handleAsCoordinator[Q wire.Callable[R], R any](s *Service, answer func(*coordinator, context.Context, wire.Link, Q) (R, error)) {
	call.Handle(s.calls, func(ctx context.Context, from wire.Link, request Q) (zero R, _ error) {
		if _, own, _ := s.findCoordinator(); own != nil {
			return answer(own, ctx, from, request)
		}
		return zero, call.ErrNoCoordinator
	})
}

func (s *Service) serveBind(ctx context.Context, _ wire.Link, request *wire.BindTag) (wire.BindReply, error) {
	bound, _, err := s.bind(ctx, func(string) {}, request.Proposal)
	if err != nil {
		return wire.BindReply{}, err
	}
	return wire.BindReply{Bound: &bound}, nil
}

func (s *Service) serveNotice(_ context.Context, _ wire.Link, notice *wire.NameNotice) (wire.NameGreeting, error) {
	s.takeNotice(*notice, nil)
	return *s.greeting(), nil
}

func (s *Service) serveKeep(_ context.Context, _ wire.Link, request *wire.KeepCopy) (reply wire.KeepReply, err error) {
	if request.Withdrawn {
		s.copies.endProposal(registry.CopyKey(request.Binding), s.copies.proposalOf(*request))
		return reply, nil
	}
	if reply.Copy, err = s.copies.keep(*request); request.Measure && reply.Copy == wire.CopyFilling {
		reply.Held = s.host.Held(s.copies.kept.State(registry.CopyKey(request.Binding)).Files)
	}
	reply.AwaitsRoom = s.copies.kept.State(registry.CopyKey(request.Binding)).AwaitsRoom
	_, reply.Crowded = errors.AsType[crowdedError](err)
	reply.InShareOrder = true
	return reply, err
}

func peerOf(k wire.Keeper) call.Peer { return call.Peer{Addr: k.Addr, Site: k.Site} }

// member returns a node of this site.
func (s *Service) member(addr wire.Addr) call.Peer { return call.Peer{Addr: addr, Site: s.cfg.Site} }

// ask is [call.Node] with less patience.
func ask[R any](ctx context.Context, s *Service, to call.Peer, request wire.Callable[R], patience time.Duration) (R, error) {
	ctx, cancel := call.WithPatience(ctx, patience)
	defer cancel()
	return call.Node(ctx, s.calls, to, request)
}

// viaCoordinator calls here if this node coordinates its site, and otherwise there. It starts over after a takeover.
func viaCoordinator[R any](ctx context.Context, s *Service, here func(*coordinator) (R, error), there func(context.Context, call.Peer) (R, error),
) (R, error) {
	return call.WithCoordinator(ctx, s.calls, func(ctx context.Context, to call.Peer) (zero R, _ error) {
		if to.Addr != s.cfg.Self {
			return there(ctx, to)
		}
		if _, own, _ := s.findCoordinator(); own != nil {
			return here(own)
		}
		return zero, call.ErrNoCoordinator
	})
}

// passOn returns the there of viaCoordinator for a request that is passed on as it is.
func passOn[R any](s *Service, request wire.Callable[R]) func(context.Context, call.Peer) (R, error) {
	return func(ctx context.Context, to call.Peer) (R, error) { return call.Node(ctx, s.calls, to, request) }
}
