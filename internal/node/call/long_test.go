package call_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestACallThatFollowsALongRequestAtOnceDoesNotWaitBehindIt(t *testing.T) {
	simulate(t, func(t *testing.T, w *network) {
		w.longTime = time.Minute
		a, b := w.add("here"), w.add("here").answerSearches()
		call.Handle(b.Calls, func(context.Context, wire.Link, *wire.PartCall) (wire.PartReply, error) { return wire.PartReply{}, nil })
		var calls sync.WaitGroup
		calls.Go(func() {
			if _, err := call.Node(t.Context(), a.Calls, b.Peer, &wire.PartCall{Part: source.Part{Index: 1, Count: 1}, Files: longList}); err != nil {
				t.Error(err)
			}
		})
		synctest.Wait()
		reply, err := call.Node(t.Context(), a.Calls, b.Peer, &wire.NameSearch{})
		wantAnswerOf(t, b, reply, err)
		calls.Wait()
	})
}
