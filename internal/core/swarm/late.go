package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// moveLateTransfers cancels the requests to a neighbour that is sending far more slowly than a good one would, if a
// healthy neighbour has the same piece. The next request for the piece resumes it, so only what is in flight at that
// moment is lost.
func (s *Swarm) moveLateTransfers(n *neighbour) {
	// Nothing from another site is worth waiting for once a neighbour in this one has it.
	if len(n.requests) == 0 || (!n.remote && !s.late(n)) {
		return
	}
	if !n.remote {
		s.deprioritise(n)
	}
	for _, r := range n.requests {
		elsewhere := slices.ContainsFunc(r.file.views, func(v *view) bool {
			return v.has != nil && v.has.Test(uint(r.piece)) && s.healthy(v.neighbour)
		})
		if elsewhere && !r.cancelled && !r.file.repair.guided {
			n.cancel(r)
		}
	}
}

// late reports whether a neighbour's oldest request has stopped, or is far behind the usual pace.
func (s *Swarm) late(n *neighbour) bool {
	r := n.requests[0]
	usual := timeoutFor(r.file.layout.PieceLength, s.usualRate())
	done := float64(n.progress-n.startedFrom) / float64(r.file.layout.PieceLength)
	grace := min(usual, defaultTimeout) + s.sendDelay()
	deadline := grace + time.Duration(lateFactor*done*float64(usual))
	return s.now.Sub(n.started) > deadline || s.now.Sub(n.moved) > grace || n.slow
}

// usualRate returns the rate between this node and a good neighbour with nothing else to do.
func (s *Swarm) usualRate() float64 { return slowerOf(s.down.rate, float64(s.goodUplink)) }

// blockTimeout returns how long a neighbour may take to send one block, the smallest unit in which progress is seen.
func (s *Swarm) blockTimeout(n *neighbour) time.Duration {
	// A peer states its own rate, so it must not be able to buy unlimited time with that.
	const limit = time.Minute
	return min(limit, timeoutFor(wire.MinData, slowerOf(s.down.rate, float64(n.rates.Up))))
}

// longWait returns a time in which a piece usually spreads by several hops.
func (s *Swarm) longWait() time.Duration {
	return min(max(defaultTimeout, lateFactor*timeoutFor(manifest.MinPieceLength, s.usualRate())), maxLongWait)
}

// deprioritise stops asking a neighbour, for a while, for pieces that other neighbours have.
func (s *Swarm) deprioritise(n *neighbour) {
	if n.deprioritised.IsZero() {
		n.invalidatePicks()
	}
	n.deprioritised = s.now.Add(deprioritiseTime)
}
