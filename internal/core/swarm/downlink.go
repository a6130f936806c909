package swarm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A node has no estimate of its downlink, and asks every neighbour that has something to give. It only times each
// supplier.

// timing is how fast a source sends to this node.
type timing struct {
	// rate is in bytes a second, and zero until measured.
	rate     float64
	measured time.Time
}

// observe blends a sample into the rate. The mean is geometric, so that neither a burst nor a stall outweighs the rest.
// A sample that ended for want of data replaces the rate, so that a link that fails is noticed at once.
func (t *timing) observe(now time.Time, bytes int64, took time.Duration) {
	sample := float64(bytes+wire.MinData) / took.Seconds() // A frame that is partly across has not been counted yet.
	if t.rate > 0 && bytes >= smallTransfer {
		sample = math.Sqrt(t.rate * sample)
	}
	*t = timing{sample, now}
}

// timeTransfers adds the time since the last call to the neighbour's sample, if it owed a large piece, and ends a
// sample that is large or long enough.
func (s *Swarm) timeTransfers(n *neighbour) {
	s.noteProgress(n)
	if len(n.requests) > 0 && n.requests[0].file.key.Size >= smallTransfer {
		n.sampledTime += s.now.Sub(n.timed)
	}
	n.timed = s.now
	bytes := n.progress - n.sampledFrom
	if n.sampledTime == 0 && len(n.requests) == 0 {
		n.sampledFrom = n.progress // Small files have come, and were not timed.
	} else if (bytes >= smallTransfer && n.sampledTime > 0) || n.sampledTime > lateAfter {
		n.observe(s.now, bytes, n.sampledTime)
		n.sampledFrom = n.progress
		n.sampledTime = 0
	}
}

// TimeOrigin takes how long some bytes took to come from the origin, which is a supplier like any other.
func (s *Swarm) TimeOrigin(bytes int64, took time.Duration) {
	if bytes >= smallTransfer && took > 0 {
		s.origin.observe(s.now, bytes, took)
	}
}

// updateUsual works out how fast one supplier usually sends to this node: the median neighbour, or the origin. Those
// outside its rack are kept apart, since they share the rack's link.
func (s *Swarm) updateUsual() {
	const recently = 5 * time.Second
	usual := func(outside bool) (rate float64) {
		var rates []float64
		for _, n := range s.neighbours {
			if !n.remote && n.outside == outside && s.now.Sub(n.measured) < recently {
				rates = append(rates, n.rate*(1-n.saved))
			}
		}
		if slices.Sort(rates); len(rates) > 0 {
			rate = rates[len(rates)/2]
		}
		return rate
	}
	var origin float64
	if s.now.Sub(s.origin.measured) < recently {
		origin = s.origin.rate
	}
	s.usual.mates = usual(false)
	s.usual.near = 0
	for _, n := range s.neighbours {
		if n.outside && s.now.Sub(n.measured) < recently && s.near(n) {
			s.usual.near = max(s.usual.near, n.rate*(1-n.saved))
		}
	}
	s.usual.inside, s.usual.outside = max(s.usual.mates, origin), max(usual(true), origin)
}

// usualFor returns how fast a supplier like the neighbour usually sends.
func (s *Swarm) usualFor(n *neighbour) float64 {
	if n.outside {
		return s.usual.outside
	}
	return s.usual.inside
}

// easeDownlink cancels all but one transfer once every supplier crawls, since the node's own link may be what has
// failed. Its heartbeats would then wait behind the data of them all. The one that goes on shows when the link
// recovers.
func (s *Swarm) easeDownlink() {
	var suppliers []*neighbour
	var intake float64
	crawling := true
	for _, n := range s.neighbours {
		if n.supplying() && s.canJudge(n) {
			suppliers = append(suppliers, n)
			crawling = crawling && s.crawls(n)
		}
		if s.now.Sub(n.measured) < sampleTime { // A fast neighbour is seldom caught in mid-piece.
			intake += n.rate
		}
	}
	if intake >= 4*crawlRate {
		s.crawling, s.manyCrawl = false, false
	} else if len(suppliers) > 1 && crawling {
		s.crawling = true
		s.manyCrawl = s.manyCrawl || slices.ContainsFunc(suppliers, func(n *neighbour) bool { return n.link.Peer() != suppliers[0].link.Peer() })
		slices.SortStableFunc(suppliers, func(a, b *neighbour) int { return cmp.Compare(b.rate, a.rate) })
		for _, n := range suppliers[1:] {
			s.cancel(func(r *request) bool { return slices.Contains(n.requests, r) })
		}
	}
}

func (n *neighbour) supplying() bool { return len(n.requests) > 0 && !n.remote && !n.slow }

// choked reports whether the node's own link seems to have failed. A paused supplier owes answers long after a download has ended.
func (s *Swarm) choked() bool {
	return s.manyCrawl && slices.ContainsFunc(s.neighbours, (*neighbour).supplying) && slices.ContainsFunc(s.order, (*file).wants)
}

func (s *Swarm) crawls(n *neighbour) bool {
	return n.rate < crawlRate && s.now.Sub(n.measured) < forgetRateAfter
}

// hasRoomFor reports whether the downlink can take a neighbour as one more supplier. While it crawls, the others are
// tried again one at a time, in case the fault was never the downlink's.
func (s *Swarm) hasRoomFor(candidate *neighbour) bool {
	if s.crowdsRackLink(candidate) || s.crowdsHiddenLink(candidate) {
		return false
	}
	if !s.crawling || !s.crawls(candidate) {
		return true
	}
	flowing := 0
	for _, n := range s.neighbours {
		if n.supplying() && !s.stuck(n) {
			flowing++
		}
	}
	return flowing == 0 || (flowing == 1 && s.now.Sub(candidate.measured) > restTime)
}
