package names

import (
	"context"
	"errors"
	"sync"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A keeper must be told the list of files once, and a long one may take minutes to send.

// longListsAtOnce is how many long lists one publish sends at a time. Each is encoded by itself, and may take hundreds of megabytes.
const longListsAtOnce = 2

// tell sends a request with the list of files, unless the node turns out to have that for another share.
func (r *recruiter) tell(ctx context.Context, node wire.Keeper, request *wire.KeepCopy) (wire.KeepReply, error) {
	listed := *request
	if listed.Files = r.files; !(wire.Body{Value: &listed}).Long() {
		return call.Node(ctx, r.calls, peerOf(node), &listed)
	}
	defer r.renewMeanwhile(ctx, *request)()
	select {
	case r.longLists <- struct{}{}:
		defer func() { <-r.longLists }()
	case <-ctx.Done():
		return wire.KeepReply{}, ctx.Err()
	}
	if r.binding.Share > 0 {
		if reply, err := call.Node(ctx, r.calls, peerOf(node), request); reply.Copy >= wire.CopyStalled || errors.Is(err, call.ErrSilent) {
			return reply, err
		}
	}
	return call.Node(ctx, r.calls, peerOf(node), &listed)
}

// renewMeanwhile repeats a request to the nodes that have been told already, until stop is called. Their proposals would else lapse,
// and they would need the list again.
func (r *recruiter) renewMeanwhile(ctx context.Context, request wire.KeepCopy) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	request.HashedWithin = 0 // The replies are not used.
	for _, node := range r.chosen {
		if !r.told[node.Addr] {
			continue
		}
		renewing.Go(func() {
			for pause(ctx, beatPause, nil) {
				_, _ = call.Node(ctx, r.calls, peerOf(node), &request)
			}
		})
	}
	return func() {
		cancel()
		renewing.Wait()
	}
}
