package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// checkpointWait outlasts the replacement of a coordinator, or of a replica.
	checkpointWait = 5 * time.Second
	// enrolmentWait outlasts a slow disk.
	enrolmentWait = 30 * time.Second
	// lookPause spaces the looks at the core during a wait for a checkpoint.
	lookPause = 250 * time.Millisecond
)

var (
	errSiteless  = errors.New("the node has never had a site, and names no other machine")
	errForgotten = errcode.New(errcode.Unavailable, "the files are kept on this machine, but it cannot reach most of its site, "+
		"which would deny their identifier; add them again once `kettle status` shows that it can")
)

// awaitCheckpoint waits until the coordinator's replicas know what this node holds, or for checkpointWait. If the node
// were paused before that, the site might wait for it for the sake of a file that it has removed.
func (n *Node) awaitCheckpoint(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkpointWait)
	defer cancel()
	_ = n.checkpoint(ctx, wire.Checkpoint{})
}

// announceAddition waits until a majority of the site knows what this node keeps. Until then its site would deny the
// addition's identifier if the node fell silent. It fails once the node counts as dead, or has not found its site in enrolmentWait.
// A node that names no other needs no site.
func (n *Node) announceAddition(ctx context.Context) error {
	n.tellKept()
	ctx, end := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { end(n.awaitCutOff(ctx)) })
	defer watching.Wait()
	defer end(nil)
	within := func(d time.Duration, request wire.Checkpoint) error {
		brief, cancel := context.WithTimeout(ctx, d)
		defer cancel()
		return n.checkpoint(brief, request)
	}
	// If the others' disks fail, it is enough that they list this node. They would then not name it as a keeper, but deny nothing without it.
	switch {
	case within(checkpointWait, wire.Checkpoint{Keeps: true, Saved: true}) == nil,
		n.checkpoint(ctx, wire.Checkpoint{Keeps: true}) == nil && within(enrolmentWait, wire.Checkpoint{Keeps: true, Enrolled: true}) == nil,
		errors.Is(context.Cause(ctx), errSiteless):
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return errcode.New(errcode.Unavailable, "the files are kept on this machine, but most disks of its site have not "+
		"saved that it is a member, and a power cut would have them deny the identifier; run `kettle doctor` there, and add the files again")
}

// awaitCutOff returns once no checkpoint can be expected, with the reason, or when ctx ends.
func (n *Node) awaitCutOff(ctx context.Context) error {
	alone := !slices.ContainsFunc(slices.Concat(n.cfg.Join, n.cfg.Contacts), func(seed wire.Addr) bool { return seed != n.cfg.Listen })
	for began := time.Now(); ; {
		var siteless, forgotten bool
		switch err := n.loop.CallWithin(ctx, func() { siteless, forgotten = n.core.Siteless(), n.core.Forgotten() }); {
		case err != nil:
			return err
		case siteless && alone:
			return errSiteless
		case siteless && time.Since(began) > enrolmentWait, !siteless && forgotten:
			return errForgotten
		}
		if err := loop.Sleep(ctx, lookPause); err != nil {
			return err
		}
	}
}

// checkpoint waits for a checkpoint for as long as ctx lasts, however often the coordinator changes.
func (n *Node) checkpoint(ctx context.Context, request wire.Checkpoint) error {
	for ctx.Err() == nil && n.loop.Context().Err() == nil {
		if _, err := call.Coordinator(ctx, n.calls, &request); !errors.Is(err, call.ErrNoCoordinator) {
			return err
		}
	}
	return cmp.Or(ctx.Err(), error(loop.ErrStopped))
}
