package call_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// network joins nodes in memory. Its tests run on a simulated clock.
type network struct {
	t     testing.TB
	nodes map[wire.Addr]*node
	// longTime is how long a long message takes to arrive, and inSession is set if its link shows nothing meanwhile.
	longTime  time.Duration
	inSession bool
}

type node struct {
	*call.Calls
	call.Peer
	network *network
	// deaf is set while nothing reaches the node, and refusing while nothing listens there.
	deaf, refusing atomic.Bool
	// dialled counts its links, and onSession has the calls to its coordinator's state machine.
	dialled   atomic.Int64
	onSession chan *wire.Call
}

func newNetwork(t testing.TB) *network { return &network{t: t, nodes: map[wire.Addr]*node{}} }

// add starts a node. The contacts of a site are all its nodes, in the order in which they were added.
func (w *network) add(site string) *node {
	n := &node{Peer: call.Peer{Addr: wiretest.Addr(len(w.nodes)), Site: site}, network: w, onSession: make(chan *wire.Call, 100)}
	n.Calls = call.New(w.t.Context(), call.Config{
		Self: n.Addr, Site: site, Dialer: n, SendOnSession: func(c *wire.Call) { n.onSession <- c },
		Contacts: func(_ context.Context, site string) (addrs []wire.Addr) {
			for i := range len(w.nodes) {
				if other := w.nodes[wiretest.Addr(i)]; other.Site == site {
					addrs = append(addrs, other.Addr)
				}
			}
			return addrs
		},
	})
	w.nodes[n.Addr] = n
	w.t.Cleanup(n.Wait)
	return n
}

func (n *node) Dial(to wire.Addr, _ string, _ wire.Purpose) wire.Link {
	n.dialled.Add(1)
	near, far := newEnd(n), newEnd(n.network.nodes[to])
	near.other, far.other = far, near
	if near.refused = far.at.refusing.Load(); near.refused {
		near.Close()
	}
	return near
}

// end is one end of a link.
type end struct {
	wire.Link
	at      *node
	other   *end
	refused bool
	inbox   chan wire.Message // A nil message ends the link.
	arrived atomic.Int64
}

func newEnd(at *node) *end {
	e := &end{at: at, inbox: make(chan wire.Message, 1<<16)}
	go e.read(at.network.t.Context())
	return e
}

func (e *end) read(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case m := <-e.inbox:
			if m == nil {
				e.at.Closed(e)
				return
			}
			for left := e.at.network.longTime; wire.Weight(m) > wire.SmallMessage && left > 0 && loop.Sleep(ctx, time.Second) == nil; left -= time.Second {
				if !e.InSession() && !e.at.deaf.Load() {
					e.arrived.Add(wire.SmallMessage)
				}
			}
			if !e.at.deaf.Load() {
				e.at.Received(e, m)
			}
		}
	}
}

func (e *end) Send(m wire.Message) {
	received, err := wiretest.RoundTrip(m)
	if err != nil {
		panic(err)
	}
	e.other.inbox <- received
}

func (e *end) Close() {
	e.inbox <- nil
	e.other.inbox <- nil
}

func (e *end) Peer() wire.Addr { return e.other.at.Addr }
func (e *end) Progress() int64 { return e.arrived.Load() }
func (e *end) InSession() bool { return e.at.network.inSession }

func (e *end) Delivery() wire.Delivery {
	return wire.Delivery{Established: !e.refused, Acknowledged: e.other.arrived.Load()}
}
