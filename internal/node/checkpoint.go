package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// checkpointWait outlasts the replacement of a coordinator, or of a replica.
	checkpointWait = 5 * time.Second
	// enrolmentWait outlasts a slow disk.
	enrolmentWait = 30 * time.Second
	// The first request for an addition's checkpoint only has the site told, so it is soon repeated.
	firstCheckpointRetry, checkpointRetry = 4 * time.Millisecond, 250 * time.Millisecond
)

// checkpoints maps the ID of each checkpoint that is awaited to a channel.
type checkpoints struct{ sync.Map }

func (c *checkpoints) deliver(id uint64) {
	if waiter, ok := c.Load(id); ok {
		select {
		case waiter.(chan struct{}) <- struct{}{}:
		default:
		}
	}
}

// awaitCheckpoint waits until the coordinator's replicas know what this node holds, or for checkpointWait. If the node
// were paused before that, the site might wait for it for the sake of a file that it has removed.
func (n *Node) awaitCheckpoint(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkpointWait)
	defer cancel()
	_ = n.checkpoint(ctx, wire.Checkpoint{}, func(answered bool) bool { return answered })
}

// announceAddition waits until a majority of the site knows what this node keeps. Until then its site would deny the
// addition's identifier if the node fell silent. It fails once the node counts as dead, unless it has never had a site.
func (n *Node) announceAddition(ctx context.Context) error {
	n.tellKept()
	var unheard bool
	enough := func(answered bool) bool {
		unheard = !answered && !n.core.Siteless()
		return !unheard || n.core.Forgotten()
	}
	within := func(d time.Duration, request wire.Checkpoint) error {
		brief, cancel := context.WithTimeout(ctx, d)
		defer cancel()
		return n.checkpoint(brief, request, enough)
	}
	// If the others' disks fail, it is enough that they list this node. They would then not name it as a keeper, but deny nothing without it.
	err := within(checkpointWait, wire.Checkpoint{Keeps: true, Saved: true})
	if err != nil {
		err = n.checkpoint(ctx, wire.Checkpoint{Keeps: true}, enough)
		if err == nil && !unheard && within(enrolmentWait, wire.Checkpoint{Keeps: true, Enrolled: true}) != nil {
			return cmp.Or(ctx.Err(), error(errcode.New(errcode.Unavailable, "the files are kept on this machine, but most disks of its site have not "+
				"saved that it is a member, and a power cut would have them deny the identifier; run `kettle doctor` there, and add the files again")))
		}
	}
	if err == nil && unheard {
		return errcode.New(errcode.Unavailable, "the files are kept on this machine, but it cannot reach most of its site, "+
			"which would deny their identifier; add them again once `kettle status` shows that it can")
	}
	return err
}

// checkpoint asks for one checkpoint after another until enough, which runs on the loop, is content.
func (n *Node) checkpoint(ctx context.Context, request wire.Checkpoint, enough func(answered bool) bool) error {
	id, answers := rand.Uint64(), make(chan struct{}, 1)
	request.ID = id
	n.checkpoints.Store(id, answers)
	defer n.checkpoints.Delete(id)
	for answered, done, pause := false, false, firstCheckpointRetry; ; pause = min(2*pause, checkpointRetry) {
		if err := n.loop.CallWithin(ctx, func() {
			if done = enough(answered); !done && !answered {
				n.core.Checkpoint(request)
			}
		}); err != nil || done {
			return err
		}
		select {
		case <-answers:
			answered = true
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
			answered = false
		}
	}
}
