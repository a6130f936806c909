package swarm

import (
	"slices"
	"time"
)

// Where a rack's link is much thinner than its ports, several gateways only get in each other's way. Their transfers overrun the
// link, and each piece waits for a bid. So the rack's first gateway, its owner, watches whether it could carry the link alone. While it
// can, the others stand by. They keep their neighbours, and take over as soon as the owner says otherwise or brings nothing.
//
// Owners are introduced to owners, so those then send each other's racks all that leaves them, from one queue.

const (
	// A mate must get a piece portToSpare times as fast as the whole download goes, and lateFactor times as fast as one transfer from
	// another rack. The first shows that the owner's port is not full, and the second that the rack's link is.
	portToSpare = 1.25
	// The owner may be leastLag pieces behind the other racks, or one part in lagShare. Beyond that its own port may be at fault.
	leastLag = 32
	lagShare = 16
)

// ownership is an owner's verdict.
type ownership struct {
	// carries is as in wire.Uplink, and doubted is since when the evidence has been against it, or zero.
	carries bool
	doubted time.Time
	// intake is the sample of the download that began with so many bytes received, and rate the last one's result.
	intake sample
	rate   float64
}

// reviewOwnership is called at each tick.
func (k *rack) reviewOwnership(files []*file) {
	o := &k.ownership
	if took := k.now.Sub(o.intake.began); took >= sampleTime/2 {
		o.rate = float64(k.down.received-o.intake.bytes) / took.Seconds()
		o.intake = sample{k.now, k.down.received}
	}
	switch able := k.couldCarry(files); {
	case able && k.linkIsThin():
		o.carries, o.doubted = true, time.Time{}
	case o.doubted.IsZero() && able: // One sample may catch a burst, or a busy core.
		o.doubted = k.now
	case !able || k.now.Sub(o.doubted) > sampleTime:
		o.carries = false
	}
}

// couldCarry reports whether the node owns all that it brings into its rack, and keeps up with the other racks. A file that is still
// coming from the origin starts in many racks at once, and needs every way out of them.
func (k *rack) couldCarry(files []*file) bool {
	pieces := 0
	for _, f := range files {
		if !f.gateway() || f.held == nil {
			continue
		}
		if !f.release.owner || f.unchained || f.route() != nil {
			return false
		}
		pieces += f.layout.Pieces()
	}
	ahead, outsiders := 0, 0
	for _, n := range k.neighbours {
		if pieces > 0 && n.outside && len(n.views) > 0 {
			if outsiders++; n.lead() > max(leastLag, pieces/lagShare) {
				ahead++
			}
		}
	}
	return 2*ahead < outsiders && !k.up.slow() && !k.hoarding()
}

// lead returns how many more pieces the neighbour has than the node, of the files that the node wants.
func (n *neighbour) lead() (pieces int) {
	for _, v := range n.views {
		if f := v.file; f.wants() && f.held != nil && v.has != nil {
			pieces += int(v.has.Count()) - int(f.held.Count())
		}
	}
	return pieces
}

// linkIsThin compares the rates that mates have stated in their requests with those at which pieces enter the rack.
func (k *rack) linkIsThin() bool {
	var rates []float64
	for _, n := range k.neighbours {
		if !n.outside && !n.remote && n.usual > 0 && k.now.Sub(n.traded) < restTime {
			rates = append(rates, n.usual)
		}
	}
	slices.Sort(rates)
	outside := k.down.usual.outside
	return len(rates) > 0 && outside > 0 && rates[(len(rates)-1)/2] > max(portToSpare*k.ownership.rate, lateFactor*outside)
}

// standsBy reports whether the owner brings a file into the rack alone.
func (k *rack) standsBy(f *file) bool {
	return !f.release.owner && k.now.Sub(k.fromMate) < max(stuckAfter, k.patience()) && slices.ContainsFunc(f.views, func(v *view) bool {
		return v.partner() && v.neighbour.carries && k.sound(v.neighbour) && !k.stuck(v.neighbour)
	})
}
