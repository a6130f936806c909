package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// An identifier outlives its files, which may have neither an origin nor keepers. So before a pull of such files evicts a
// last copy, the fleet is asked afresh, and each must be whole on some machine that answers. Until then the pull waits, as
// it would if it had the room.
//
// Two nodes may each be about to evict what the other is asking for. So from before it asks, a node says that it lacks what it
// would evict, and at least one of the two hears that.

const (
	// supplyPause is the time between two such questions, and supplyPatience that between two looks for other room.
	supplyPause    = 2 * time.Second
	supplyPatience = 10 * time.Second
	noSupply       = "no machine that answers has this file, and making room for it would evict the site's last copy of another; " +
		"add it again, or bring its holder back"
)

// mayBeLost reports whether a target is an identifier that has no keepers.
func (n *Node) mayBeLost(target source.Target) bool {
	return !target.ID.IsZero() && !n.names.Published(target.ID)
}

// needsPeers reports whether only another node could supply a file.
func (n *Node) needsPeers(l source.Listing, e source.Entry) bool {
	return !l.Locate(e).HasOrigin() && n.listings.Lacks(e)
}

// awaitSupply reports whether each file that may be lost is whole on some machine, and waits a while for that.
func (n *Node) awaitSupply(ctx context.Context, target source.Target, l source.Listing, files []source.Entry, token string,
	update func(status.File),
) bool {
	whilePulling := ctx
	ctx, cancel := context.WithTimeout(ctx, supplyPatience)
	defer cancel()
	for {
		missing := slices.DeleteFunc(slices.Clone(files), func(e source.Entry) bool { return !n.needsPeers(l, e) })
		if len(missing) == 0 || !n.mayBeLost(target) {
			return true
		}
		tell := func(reason string) { update(status.File{Path: missing[0].Path, Key: missing[0].Key, Waiting: reason}) }
		n.listings.NoteEvicting(1)
		whole := n.listings.WholeInFleet(ctx, target, token, tell)
		i := slices.IndexFunc(missing, func(e source.Entry) bool { return !whole[e.Root] })
		if i < 0 {
			context.AfterFunc(whilePulling, func() { n.listings.NoteEvicting(-1) })
			return true
		}
		n.listings.NoteEvicting(-1)
		update(status.File{Path: missing[i].Path, Key: missing[i].Key, Waiting: noSupply})
		if loop.Sleep(ctx, supplyPause/2+rand.N(supplyPause)) != nil { // Two that have heard each other must fall out of step.
			return false
		}
	}
}

// MakeRoomForCopies is [gc.Collector.MakeRoomForCopies], for some files of a target's listing.
func (n *Node) MakeRoomForCopies(ctx context.Context, target source.Target, l source.Listing, files, copies []source.Entry,
	token string, update func(status.File),
) error {
	supplied := !n.mayBeLost(target) || !slices.ContainsFunc(files, func(e source.Entry) bool { return n.needsPeers(l, e) })
	for {
		if err := errcode.From(n.collector.MakeRoomForCopies(ctx, files, copies, supplied)); err == nil {
			return nil
		} else if !err.Unsupplied {
			return err
		}
		if supplied = n.awaitSupply(ctx, target, l, files, token, update); ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// regroup withdraws the pull's wants, since their room would cost a last copy, and makes them again after awaitSupply.
func (p *pull) regroup(ctx context.Context) error {
	var again []source.Entry
	for _, x := range p.wants {
		again = append(again, x.location.Entry)
	}
	defer jobHost{p.node}.Reserve(again)()
	p.drop(p.wants)
	p.wants, p.queue, p.later = nil, append(again, p.queue...), p.later+effortOf(again)
	p.keys, p.granted = source.Keys(p.queue), make(chan grant, cap(p.granted))
	clear(p.shown)
	p.node.windows.leave(p)
	if p.supplied = p.node.awaitSupply(ctx, p.target, p.listing, p.queue, p.token, p.tell); ctx.Err() != nil {
		return ctx.Err()
	}
	p.want()
	return nil
}
