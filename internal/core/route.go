package core

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A coordinator learns that a member has no route to the hub from that member's silence, and a cut inside the site or a
// pause sounds just the same. So a member takes a remembered listing on those grounds only if it has seen for itself
// that the hub does not answer it.

const (
	// probePatience is how long the hub has to answer a probe.
	probePatience = time.Second
	// probeLife is how long an unanswered probe says anything about the route.
	probeLife = 30 * time.Second
)

// unanswered is the node's probes since the hub last answered it. The zero value means none.
type unanswered struct {
	first, last time.Time
	paused      func() bool // since the first
}

func (u unanswered) current(now time.Time) bool {
	return u.paused != nil && !u.paused() && now.Sub(u.last) < probeLife
}

func (n *Node) probeHub() {
	if !n.probes.current(n.now) {
		n.probes = unanswered{first: n.now, paused: n.WatchPauses()}
	}
	n.probes.last = n.now
	n.host.Probe()
}

// routeLost reports whether the hub has ignored this node's probes.
func (n *Node) routeLost() bool {
	return n.probes.current(n.now) && n.now.Sub(n.probes.first) >= probePatience
}

// withhold keeps an answer from the host until a probe has shown whether the hub is out of reach.
func (n *Node) withhold(q *question, answer *wire.Answer) {
	if q.withheld = answer; !n.probes.current(n.now) {
		n.probeHub()
	}
}

// withheld returns the questions that wait for a probe.
func (n *Node) withheld() (questions []*question) {
	for _, q := range n.questions {
		if q.withheld != nil {
			questions = append(questions, q)
		}
	}
	return questions
}

// reviewWithheld gives the host the answers whose probe has gone unanswered.
func (n *Node) reviewWithheld() {
	for _, q := range n.withheld() {
		n.answered(q.withheld)
	}
}

// hubAnswered takes the answer to a probe, which the coordinator has been told of.
func (n *Node) hubAnswered() {
	n.probes = unanswered{}
	for _, q := range n.withheld() {
		n.Send(n.stamp(q))
	}
}
