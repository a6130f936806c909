package swarm

import (
	"math"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// capacity estimates what one direction of the node's link can carry. The number of transfers at once,
// their deadlines and the size of their socket buffers all follow from it.
//
// The estimate is the throughput while transfers are under way. That is only a lower bound
// if the peers at the other ends are the limit. So any sample can raise the estimate, but
// only one taken with many peers at once can lower it.
type capacity struct {
	// rate is in bytes a second, and zero while unknown.
	rate    float64
	sampled time.Time
	// reached is set if the link has been seen full. Until then the rate is only a lower bound.
	reached bool
	// inflated is set once coded pieces have counted toward the rate. They count at their decoded length. That is right
	// for the rest of their release, but may be far more than the link can carry of the next one.
	inflated bool

	// load is what the link has been doing since the last call of elapse.
	load load

	// These make up the current sample. Busy is the time with transfers under way, and crowded is the part of it with
	// enough peers to fill the link.
	bytes         int64
	busy, crowded time.Duration
}

// load sums up the transfers in one direction.
type load struct {
	// open is set if any transfer is large enough to show a rate, and crowded if there are
	// enough of them that the link, and not the peers, must be the limit.
	open, crowded bool
	// peers counts the links with a transfer.
	peers int
	// slots is how many slots the transfers take, and bytes how much they have to carry.
	slots float64
	bytes int64
}

// slotsFor returns how many slots a transfer takes, given the rate of the peer's link.
// A slow peer cannot use a whole share, and a fast one can use more. The square root is
// there because the peer's estimate may only reflect the share that we have been giving it.
// In plain proportion, more transfers would mean smaller shares, which would allow still more.
func (c *capacity) slotsFor(peerRate int64) float64 {
	const least, most = 1.0 / 8, uploadSlots / 2
	switch {
	case c.rate == 0:
		return uploadSlots / 2
	case peerRate == 0:
		return 1
	default:
		return min(max(math.Sqrt(float64(peerRate)/c.rate), least), most)
	}
}

// slotShare returns how much of its slots a transfer of some bytes uses. Small files spend their time on round trips,
// so several go at once. Together they are then large enough to show the link's rate.
func slotShare(bytes int64) float64 { return min(1, float64(bytes)/(manifest.MinPieceLength/2)) }

// hasRoom reports whether the link could finish one more transfer promptly.
func (c *capacity) hasRoom(slots float64) bool {
	// On a very fast link each transfer is limited by its core, so the usual number would not fill it.
	if float64(max(c.load.peers+1, uploadSlots))*coreRate < c.rate && c.load.peers < maxConnections {
		return true
	}
	return c.load.slots+0.5 <= slots || float64(c.load.bytes) < c.rate*horizon.Seconds()
}

// elapse accounts for time during which the load stayed the same.
func (c *capacity) elapse(d time.Duration) {
	if c.load.open {
		c.busy += d
	}
	if c.load.crowded {
		c.crowded += d
	}
}

// count adds bytes that have crossed the link to the sample, unless the time that they took was left out of it. That is
// so for small pieces, and for those from a slow neighbour.
func (c *capacity) count(bytes int64) {
	if c.load.open {
		c.bytes += bytes
	}
}

// update ends the current sample and adjusts the rate, if the sample is large enough to be trusted.
func (c *capacity) update(now time.Time) {
	// A frame that is partly across has not been counted yet.
	sample := float64(c.bytes+wire.MinData) / max(c.busy, time.Microsecond).Seconds()
	wholePiece := c.bytes >= manifest.MinPieceLength
	crowded := 2*c.crowded > c.busy
	switch {
	case wholePiece && float64(c.bytes) > 2*c.rate*sampleTime.Seconds():
		c.rate = sample
	case c.clearlyFaster(sample):
		c.rate = sample
	case c.busy < sampleTime && (!wholePiece || c.load.open):
		age := now.Sub(c.sampled)
		if age > forgetRateAfter || (c.inflated && !c.load.open && age > forgetInflatedAfter) {
			c.rate = 0
			c.reached = false
			c.inflated = false
		}
		return
	case c.rate == 0 && (crowded || c.bytes > 0):
		c.rate = sample
	case c.bytes < minSampleBytes && (!crowded || sample > c.rate/2):
		return // So few frames can show that a link has become much slower, but nothing finer.
	case crowded || sample > c.rate:
		c.rate = math.Sqrt(c.rate * sample)
	}
	*c = capacity{rate: c.rate, sampled: now, reached: c.reached || crowded, inflated: c.inflated, load: c.load}
}

// clearlyFaster reports whether a short sample already shows that a fast link carries more than its estimate.
// Bytes are counted in lumps of up to a whole transfer, so the sample must be several times what is under way.
func (c *capacity) clearlyFaster(sample float64) bool {
	return sample > max(1.25*c.rate, 2*coreRate) && c.busy >= shortSampleTime &&
		c.bytes >= max(4*c.load.bytes, fastSampleBytes)
}

// timeoutFor returns how long to allow for so many bytes on a link of the given rate, which other transfers share.
func timeoutFor(bytes int64, rate float64) time.Duration {
	if rate == 0 {
		return defaultTimeout
	}
	seconds := 4 * float64(bytes) / rate
	return max(minTimeout, time.Duration(min(seconds, time.Hour.Seconds())*float64(time.Second)))
}

// sendDelay returns how long a message may wait behind this node's own uploads.
func (s *Swarm) sendDelay() time.Duration {
	if s.up.load.slots == 0 {
		return 0
	}
	if s.up.rate == 0 {
		return defaultTimeout
	}
	return time.Duration(4 * wire.MinData / s.up.rate * float64(time.Second))
}

// slowerOf returns the lower of two rates, leaving out one that is unknown.
func slowerOf(a, b float64) float64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// Rates returns the estimates of the node's own link.
func (s *Swarm) Rates() wire.LinkRates {
	return wire.LinkRates{Up: int64(s.up.rate), Down: int64(s.down.rate)}
}

// shareRates sends a neighbour the estimates of this node's link, if they have changed enough to matter. The rate of
// the downlink matters only to a neighbour that is sending to this node.
func (s *Swarm) shareRates(n *neighbour) {
	differ := func(a, b int64) bool { return 2*max(a, b) > 3*min(a, b) }
	rates := s.Rates()
	changed := differ(rates.Up, n.toldRates.Up) || (len(n.requests) > 0 && differ(rates.Down, n.toldRates.Down))
	due := n.toldRates.Up == 0 && rates.Up > 0 || s.now.Sub(n.toldAt) >= s.affordablePause()
	if changed && due && !n.remote && len(n.views) > 0 {
		n.toldRates = rates
		n.toldAt = s.now
		n.link.Send(&rates)
	}
}

// rankUplinks marks the neighbours whose uplinks are slow. It compares them with the second fastest neighbour, because
// the fastest may be a single server beside which all the others would look slow.
func (s *Swarm) rankUplinks() {
	var first, second int64
	known := 0
	for _, n := range s.neighbours {
		if up := n.rates.Up; up > 0 {
			known++
			second = max(second, min(first, up))
			first = max(first, up)
		}
	}
	s.goodUplink = second
	if known <= 2 {
		s.goodUplink = first
	}
	for _, n := range s.neighbours {
		if slow := s.isSlow(n.rates.Up); slow != n.slow {
			n.slow = slow
			n.invalidatePicks()
			n.takeBackScarce()
		}
	}
}

// isSlow reports whether an uplink is known to be far slower than that of a good neighbour.
func (s *Swarm) isSlow(uplink int64) bool { return uplink > 0 && uplink < s.goodUplink/slowFactor }
