package core

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// giveUp is the state of the operator's request to give members up. Its times are the host's.
type giveUp struct {
	began, asked time.Time // when the operator began to ask, and last did
	done         bool      // a coordinator has said so since
}

// GiveUp asks the coordinator to give up the members that do not answer, or send nothing. It reports whether the site has a
// majority, and all its members have answered since the operator began to ask. Repeat it until then.
func (n *Node) GiveUp(first bool) (done bool) {
	g := &n.giveUp
	if g.asked = n.hostNow; first {
		g.began, g.done = n.hostNow, false
	}
	if !n.election.Seeking() {
		n.Send(&wire.GiveUp{})
	}
	return g.done && n.election.Majority() && n.election.Absent() == 0
}

func (n *Node) hearGiveUp(m *wire.GiveUp) {
	switch g := &n.giveUp; {
	case m.Done:
		g.done = true
	case n.hostNow.Sub(g.asked) < wire.GiveUpLife:
		n.Send(&wire.GiveUp{Ticket: m.Ticket, Waited: n.hostNow.Sub(g.began)})
	}
}
