package swarm

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A link lags if it brings less than its stripe's rate while the parent has more to send. Whatever is slow further up leaves the
// parent with no more than the one piece that it is relaying, so only the first slow link on a path shows a backlog.

const (
	// leastBacklog is how many announced pieces show that the parent has a whole one.
	leastBacklog = 2
	// A link must fall short for lagTime, or lagGaps of the stripe's gaps. That outlasts a retransmission timeout.
	lagTime = 400 * time.Millisecond
	lagGaps = 3
	// A lost packet holds up the announcements too. So if those go on, crawlSamples in a row under crawlShare of the rate are enough.
	crawlSamples = 2
	crawlShare   = 0.3
	// maxComplaints is how often the node says that a link lags, before it gives up waiting for an answer.
	maxComplaints = 3
)

// linkState is what a stripe's parent has sent in all, and how many pieces it has announced that have yet to come.
type linkState struct {
	progress int64
	backlog  int
}

// lagWatch follows one stripe's link.
type lagWatch struct {
	// The current sample began at sampled, in this state. The last one took so long, and brought share of what it should have.
	sampled time.Time
	state   linkState
	share   float64
	// doubted is when a sample last fell well short.
	doubted time.Time
	run     lagRun
}

// lagRun sums up the samples since a link began to fall short.
type lagRun struct {
	// deficit is in bytes, and from is the backlog at the start.
	deficit float64
	from    int
	// lasted is the length of the samples that fell short, in which so many bytes came. The last crawls of them were far too slow.
	lasted time.Duration
	came   int64
	crawls int
}

// sample is called at each tick, and reports whether the link lags.
func (l *lagWatch) sample(now time.Time, link linkState, supply *tally) bool {
	gap, took, before := supply.gap(), now.Sub(l.sampled), l.state
	came := link.progress - before.progress
	if l.sampled.IsZero() || gap == 0 || came < 0 || link.backlog < leastBacklog {
		l.sampled, l.state, l.share, l.run = now, link, 1, lagRun{from: link.backlog}
		return false
	}
	if 4*took < 3*gap {
		return false
	}
	due := supply.piece() * took.Seconds() / gap.Seconds()
	l.sampled, l.state, l.share = now, link, float64(came)/due
	r := &l.run
	if r.deficit += wire.LagShare*due - float64(came); r.deficit <= 0 {
		*r = lagRun{from: link.backlog}
	}
	if l.share >= crawlShare {
		r.crawls = 0
	} else if link.backlog > before.backlog {
		r.crawls++
	}
	if l.share >= wire.LagShare {
		return false
	}
	if r.lasted, r.came = r.lasted+took, r.came+came; r.deficit < supply.piece()/2 {
		return false
	}
	l.doubted = now
	return r.crawls >= crawlSamples || (r.lasted >= max(lagTime, lagGaps*gap) && link.backlog >= r.from+leastBacklog)
}

// findLaggard returns the machine that keeps a stripe behind, if one does, and the rate of that stripe. A slow port of the node's own
// holds up both stripes.
func (s *Swarm) findLaggard(r *route) (laggard wire.Addr, rate float64) {
	if r.edge {
		return laggard, 0
	}
	links, w := s.linksOf(r), &r.watch
	var lags [wire.Stripes]bool
	for stripe := range w.stripes {
		lags[stripe] = w.stripes[stripe].lag.sample(s.now, links[stripe], &w.stripes[stripe].supply)
	}
	for stripe, lagging := range lags {
		if !lagging {
			continue
		}
		own, other := &w.stripes[stripe].lag, &w.stripes[1-stripe].lag
		laggard, rate = r.parents[stripe], float64(own.run.came)/own.run.lasted.Seconds()
		if r.parents[0] != r.parents[1] && other.share < min(wire.LagShare, 2*own.share+crawlShare/2) {
			laggard = s.Self
		}
		w.complaints++
		own.run, other.run = lagRun{from: own.state.backlog}, lagRun{from: other.state.backlog}
		break
	}
	return laggard, rate
}

// linksOf returns the state of each stripe's link. If they share a parent, each has half of its progress.
func (s *Swarm) linksOf(r *route) (links [wire.Stripes]linkState) {
	for _, a := range r.fresh {
		links[wire.StripeOf(a.piece)].backlog++
	}
	for _, n := range s.neighbours {
		switch stripes := r.from(n); {
		case stripes == allStripes:
			links[0].progress, links[1].progress = links[0].progress+n.progress/2, links[1].progress+n.progress/2
		case stripes.has(0):
			links[0].progress += n.progress
		case stripes.has(1):
			links[1].progress += n.progress
		}
		for _, q := range n.requests {
			if q.route == r && !q.cancelled && !q.announced.IsZero() && r.from(n).has(q.piece) {
				links[wire.StripeOf(q.piece)].backlog++
			}
		}
	}
	return links
}

// prompt reports whether the piece of a stripe that is on its way can be expected soon.
func (w *routeWatch) prompt(now time.Time, stripe int) bool {
	s := &w.stripes[stripe]
	gap := s.supply.gap()
	return w.since.IsZero() && now.Sub(s.lag.doubted) > 2*lagTime && (gap == 0 || now.Sub(s.moved) < lagGaps*gap)
}
