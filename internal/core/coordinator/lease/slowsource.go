package lease

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
)

// Leases that are limited by the origin link share it about equally. So a release whose leases are far slower than
// another's is limited by its source, and cannot use the link. It is then given a route of its own: its leases fill none
// of the link's slots, take no turn from other releases, and are judged by their own usual speed.

const (
	// A release is set apart once another's leases are apartRatio times as fast, and until they are less than
	// rejoinRatio times as fast. Each must have returned minSamples leases.
	apartRatio, rejoinRatio = 4, 2
	minSamples              = 2
)

// pace is how fast one release's leases have been.
type pace struct {
	route *uplink.Route
	// shown is the rate in bytes a second that its leases have reached, waiting included. Unlike the route's, it is known
	// for small files too.
	shown   float64
	samples int
	apart   bool
}

// routeOf returns the route by which a release's leases on the origin are counted and judged.
func (o *originLink) routeOf(release uint64) *uplink.Route {
	if p := o.paces[release]; p != nil && p.apart {
		return p.route
	}
	return o.Route
}

// observe learns from a lease on the origin, and reports whether it was much slower than is usual for its route.
func (o *originLink) observe(now time.Time, l *lease, s uplink.Sample) (slow bool) {
	p := o.paces[l.release]
	if p == nil {
		p = &pace{route: uplink.New()}
		o.paces[l.release] = p
	}
	p.samples++
	p.shown += (float64(s.Bytes)/max(s.Elapsed, time.Millisecond).Seconds() - p.shown) / float64(min(p.samples, 4))
	if l.route != o.routeOf(l.release) {
		s.Epoch = 0
	}
	if !p.apart {
		slow, s.Epoch = o.Observe(now, s), 0
	}
	slowForItself := p.route.Observe(now, s)
	slow = slow || p.apart && slowForItself
	o.setApart()
	return slow
}

// setApart decides which releases are limited by their sources. One with nothing to compare it with stays as it was.
func (o *originLink) setApart() {
	var shown, flowing [2]float64 // the two highest
	for _, p := range o.paces {
		if p.samples >= minSamples {
			shown, flowing = twoHighest(shown, p.shown), twoHighest(flowing, p.route.Rate())
		}
	}
	relearn := false
	for _, p := range o.paces {
		switch rate := p.route.Rate(); {
		case p.samples < minSamples || rate == 0:
		case !p.apart:
			if p.apart = highestBut(shown, p.shown) >= apartRatio*rate; p.apart {
				relearn = true
			}
		case highestBut(flowing, rate) > 0:
			p.apart = max(highestBut(flowing, rate), highestBut(shown, p.shown)) >= rejoinRatio*rate
		}
	}
	if relearn { // Small files would never correct what the link's route has learnt from the slow source.
		var rate float64
		for _, p := range o.paces {
			if !p.apart {
				rate = max(rate, p.route.Rate())
			}
		}
		o.Relearn(rate)
	}
}

// unmeasured reports whether a release needs one more lease before its speed counts.
func (o *originLink) unmeasured(release uint64) bool {
	return o.paces[release] != nil && o.paces[release].samples < minSamples
}

func twoHighest(of [2]float64, and float64) [2]float64 {
	return [2]float64{max(of[0], and), max(of[1], min(of[0], and))}
}

func highestBut(highest [2]float64, own float64) float64 {
	if highest[0] == own {
		return highest[1]
	}
	return highest[0]
}
