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

// downlink is what the node has measured of its suppliers.
type downlink struct {
	*neighbourhood
	up *uplink
	// origin is how fast the origin sends to this node, and usual how fast any one supplier does, in its rack and outside.
	// Mates leaves the origin out, and near is the rate of the fastest near neighbour, or zero.
	origin timing
	usual  struct{ inside, outside, mates, near float64 }
	// intake is how fast all the suppliers in the site together send to this node, and received all that they have sent.
	intake   float64
	received int64
	// crawling is set from when every supplier has crawled until data comes quickly again. manyCrawl is set too if
	// they were more than one machine, so that the fault is probably this node's.
	crawling, manyCrawl bool
}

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
func (d *downlink) timeTransfers(n *neighbour) {
	d.noteProgress(n)
	if len(n.requests) > 0 && n.requests[0].file.key.Size >= smallTransfer {
		n.sampledTime += d.now.Sub(n.timed)
	}
	n.timed = d.now
	bytes := n.progress - n.sampledFrom
	if n.sampledTime == 0 && len(n.requests) == 0 {
		n.sampledFrom = n.progress // Small files have come, and were not timed.
	} else if (bytes >= smallTransfer && n.sampledTime > 0) || n.sampledTime > lateAfter {
		n.observe(d.now, bytes, n.sampledTime)
		n.sampledFrom = n.progress
		n.sampledTime = 0
	}
}

// TimeOrigin takes how long some bytes took to come from the origin, which is a supplier like any other.
func (s *Swarm) TimeOrigin(bytes int64, took time.Duration) {
	if bytes >= smallTransfer && took > 0 {
		s.down.origin.observe(s.now, bytes, took)
	}
}

// updateUsual works out how fast one supplier usually sends to this node: the median neighbour, or the origin. Those
// outside its rack are kept apart, since they share the rack's link.
func (d *downlink) updateUsual() {
	const recently = 5 * time.Second
	usual := func(outside bool) (rate float64) {
		var rates []float64
		for _, n := range d.neighbours {
			if !n.remote && n.outside == outside && d.now.Sub(n.measured) < recently {
				rates = append(rates, n.rate*(1-n.saved))
			}
		}
		if slices.Sort(rates); len(rates) > 0 {
			rate = rates[len(rates)/2]
		}
		return rate
	}
	var origin float64
	if d.now.Sub(d.origin.measured) < recently {
		origin = d.origin.rate
	}
	d.usual.mates = usual(false)
	d.usual.near = 0
	for _, n := range d.neighbours {
		if n.outside && d.now.Sub(n.measured) < recently && d.near(n) {
			d.usual.near = max(d.usual.near, n.rate*(1-n.saved))
		}
	}
	d.usual.inside, d.usual.outside = max(d.usual.mates, origin), max(usual(true), origin)
}

// usualFor returns how fast a supplier like the neighbour usually sends.
func (d *downlink) usualFor(n *neighbour) float64 {
	if n.outside {
		return d.usual.outside
	}
	return d.usual.inside
}

// easeDownlink cancels all but one transfer once every supplier crawls, since the node's own link may be what has
// failed. Its heartbeats would then wait behind the data of them all. The one that goes on shows when the link
// recovers.
func (s *Swarm) easeDownlink() {
	var suppliers []*neighbour
	var intake float64
	crawling := true
	for _, n := range s.neighbours {
		if n.supplying() && s.down.canJudge(n) {
			suppliers = append(suppliers, n)
			crawling = crawling && s.down.crawls(n)
		}
		if s.now.Sub(n.measured) < sampleTime { // A fast neighbour is seldom caught in mid-piece.
			intake += n.rate
		}
	}
	if intake >= 4*crawlRate {
		s.down.crawling, s.down.manyCrawl = false, false
	} else if len(suppliers) > 1 && crawling {
		s.down.crawling = true
		s.down.manyCrawl = s.down.manyCrawl || slices.ContainsFunc(suppliers, func(n *neighbour) bool { return n.link.Peer() != suppliers[0].link.Peer() })
		slices.SortStableFunc(suppliers, func(a, b *neighbour) int { return cmp.Compare(b.rate, a.rate) })
		for _, n := range suppliers[1:] {
			s.cancel(func(r *request) bool { return slices.Contains(n.requests, r) })
		}
	}
}

func (n *neighbour) supplying() bool { return len(n.requests) > 0 && !n.remote && !n.slow }

// choked reports whether the node's own link seems to have failed. A paused supplier owes answers long after a download has ended.
func (d *downlink) choked() bool {
	return d.manyCrawl && slices.ContainsFunc(d.neighbours, (*neighbour).supplying)
}

func (d *downlink) crawls(n *neighbour) bool {
	return n.rate < crawlRate && d.now.Sub(n.measured) < forgetRateAfter
}

// hasRoomFor reports whether the downlink can take a neighbour as one more supplier. While it crawls, the others are
// tried again one at a time, in case the fault was never the downlink's.
func (s *Swarm) hasRoomFor(candidate *neighbour) bool {
	if s.rack.crowdsRackLink(candidate) || s.down.crowdsHiddenLink(candidate) {
		return false
	}
	if !s.down.crawling || !s.down.crawls(candidate) {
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
