package local_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// dyingNode makes each change that it is asked for, and stops before it has answered.
type dyingNode struct {
	local.Node
	local.Namer
	local.Member
	stop    context.CancelFunc
	changes int
	drained bool
}

func (n *dyingNode) change() error {
	n.changes++
	n.stop()
	return context.Canceled
}

func (n *dyingNode) GiveUp(context.Context, func(string)) ([]wire.Addr, error) {
	return nil, n.change()
}

func (n *dyingNode) Manage(context.Context, inventory.Request, inventory.Caller) (inventory.Report, error) {
	return inventory.Report{}, n.change()
}

func (n *dyingNode) Drain(_ context.Context, undo bool, _ func(string)) (local.Publication, error) {
	n.drained = !undo
	return local.Publication{}, n.change()
}

func (n *dyingNode) Drained() bool { return n.drained }

// take runs the node for one request of a command.
func (n *dyingNode) take(t *testing.T, planned *plan.Plan, call func(local.Client) (any, error)) error {
	t.Helper()
	client := local.Client{Data: t.TempDir(), Plan: planned}
	socket, err := local.Listen(client.Data)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	n.stop = stop
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() {
		if err := errors.Join(socket.Serve(ctx, n), socket.Close()); err != nil {
			t.Error(err)
		}
	})
	_, err = call(client)
	return err
}

func TestAChangeWithoutARecordIsNotMadeAgainAfterARestart(t *testing.T) {
	manage := func(action inventory.Action) func(local.Client) (any, error) {
		return func(c local.Client) (any, error) { return c.Manage(t.Context(), inventory.Request{Action: action}) }
	}
	for name, call := range map[string]func(local.Client) (any, error){
		"give-up":      func(c local.Client) (any, error) { return c.GiveUp(t.Context(), nil) },
		"drain":        func(c local.Client) (any, error) { return c.Drain(t.Context(), false, nil) },
		"drain --undo": func(c local.Client) (any, error) { return c.Drain(t.Context(), true, nil) },
		"rm":           manage(inventory.Remove),
		"unpin":        manage(inventory.Unpin),
	} {
		node, planned := &dyingNode{}, &plan.Plan{}
		if err := node.take(t, planned, call); !errors.Is(err, local.ErrUnreachable) {
			t.Fatalf("%s: %v", name, err)
		}
		node.drained = !node.drained // Somebody has done the opposite.
		if err := node.take(t, planned, call); node.changes != 1 || !errcode.Is(err, errcode.Unavailable) {
			t.Errorf("%s acted %d times, and ended with %v", name, node.changes, err)
		}
	}
}

func TestADrainThatNobodyHasUndoneGoesOnAfterARestart(t *testing.T) {
	node, planned := &dyingNode{}, &plan.Plan{}
	for range 2 {
		err := node.take(t, planned, func(c local.Client) (any, error) { return c.Drain(t.Context(), false, nil) })
		if !errors.Is(err, local.ErrUnreachable) {
			t.Fatal(err)
		}
	}
}
