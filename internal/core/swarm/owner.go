package swarm

import (
	"math"
	"slices"
	"time"
)

// Where a rack's link is much thinner than its ports, several gateways only get in each other's way. Their transfers overrun the
// link, and each piece waits for a bid. So the rack's first gateway, its owner, watches whether it could carry the link alone. While it
// can, the others stand by. They keep their neighbours, and take over as soon as the owner says otherwise or brings nothing.
//
// Owners are introduced to owners, so those then send each other's racks all that leaves them, from one queue.

const (
	// An owner takes charge once single transfers to and from its mates are portToSpare times as fast as its whole download, and lateFactor
	// times as fast as those from other racks. The first shows that its port is not full, and the second that the rack's link is.
	portToSpare = 1.25
	// An owner in charge takes nothing from its mates, and so cannot time its own downlink. It steps back when its download has fallen
	// to slump of the best, and takes charge again if its mates then show that the port is sound.
	slump = 0.6
)

// ownership is an owner's verdict.
type ownership struct {
	// carries is as in wire.Uplink, and changed is when it last did.
	carries bool
	changed time.Time
	// intake is the sample of the download that began with so many bytes received. Rate is the mean of the last few, and best
	// the highest since the verdict changed.
	intake     sample
	rate, best float64
	// samples counts those of the present download.
	samples int
	// asked is when the coordinator was last asked for more neighbours ahead of a report.
	asked time.Time
}

// reviewOwnership is called at each tick.
func (s *Swarm) reviewOwnership() {
	k, o := s.rack, &s.rack.ownership
	if took := s.now.Sub(o.intake.began); took >= sampleTime/2 {
		if s.down.received > o.intake.bytes {
			o.samples++
		} else if !slices.ContainsFunc(s.order, (*file).wants) {
			o.samples = 0
		}
		o.rate += (float64(s.down.received-o.intake.bytes)/took.Seconds() - o.rate) / float64(min(max(o.samples, 1), 4))
		o.intake, o.best = sample{s.now, s.down.received}, max(o.best, o.rate)
	}
	if carries := k.owns(s.order) && !k.hasRival() && k.canCarry(); carries != o.carries {
		o.carries, o.changed, o.best = carries, s.now, o.rate
		for _, f := range s.order {
			if f.gateway() {
				k.promiseAgain(f, true)
			}
		}
	}
	lonely := func(f *file) bool { return f.gateway() && !s.leavesExports(f) && s.lonely(f, true, true) }
	if o.carries && s.now.Sub(o.asked) > sampleTime && slices.ContainsFunc(s.order, lonely) {
		o.asked, s.urgent = s.now, true
	}
}

// owns reports whether the node is the owner for all that it brings into its rack. A file that is still coming from the origin starts
// in many racks at once, and needs every way out of them. One that has lately hoarded would only do so again.
func (k *rack) owns(files []*file) (owns bool) {
	for _, f := range files {
		if f.gateway() && f.held != nil {
			if owns = f.release.owner && !f.unchained && f.route() == nil; !owns {
				return false
			}
		}
	}
	return owns && !k.up.slow() && k.now.Sub(k.hoards.until) > forgetRateAfter
}

// hasRival reports whether another owner is in charge, and is to stay so. A new coordinator may name one before it has heard of the first.
func (k *rack) hasRival() bool {
	return slices.ContainsFunc(k.neighbours, func(n *neighbour) bool {
		inCharge := n.carries && slices.ContainsFunc(n.views, (*view).partner) && k.now.Sub(k.fromMate) < stuckAfter
		return inCharge && (!k.ownership.carries || n.link.Peer().Compare(k.Self) < 0)
	})
}

// canCarry compares the rates inside the rack with those at which pieces enter it.
func (k *rack) canCarry() bool {
	o, outside := &k.ownership, k.down.usual.outside
	if o.carries {
		return k.toMates() > lateFactor/2*outside && o.rate > slump*o.best
	}
	fromMates := k.now.Sub(k.fromMate) < k.now.Sub(o.changed) && k.now.Sub(o.changed) > sampleTime
	return fromMates && outside > 0 && min(k.toMates(), k.down.usual.mates) > max(portToSpare*o.rate, lateFactor*outside)
}

// roomy is as in wire.Uplink. The first samples of a download say nothing, since it has yet to pick up speed.
func (k *rack) roomy() bool {
	const settled = 3
	return k.ownership.samples >= settled && k.down.usual.mates > 2*portToSpare*k.ownership.rate
}

// toMates returns the median of the rates that mates have stated in their requests, or zero.
func (k *rack) toMates() float64 {
	var rates []float64
	for _, n := range k.neighbours {
		if !n.outside && !n.remote && n.usual > 0 && !math.IsInf(n.usual, 1) && k.now.Sub(n.traded) < restTime {
			rates = append(rates, n.usual)
		}
	}
	if slices.Sort(rates); len(rates) == 0 {
		return 0
	}
	return rates[(len(rates)-1)/2]
}

// outpacesMates reports whether an owner in charge has many pieces that its mates still wait for. If its uplink has failed, all of those
// must enter the rack again, so it brings no more.
func (k *rack) outpacesMates(f *file) bool {
	return k.ownership.carries && f.entry.hoard.pieces.Count() >= wellAhead && slices.ContainsFunc(f.views, func(v *view) bool {
		return v.wants && !v.neighbour.outside && !v.neighbour.remote
	})
}

// standsBy reports whether the owner brings a file into the rack alone.
func (k *rack) standsBy(f *file) bool {
	return !k.ownership.carries && k.now.Sub(k.fromMate) < max(stuckAfter, k.patience()) && slices.ContainsFunc(f.views, func(v *view) bool {
		return v.partner() && v.neighbour.carries && k.sound(v.neighbour) && !k.stuck(v.neighbour)
	})
}
