package swarm

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file has the one definition of a slow uplink. Neighbours and the coordinator only hear the verdict.
//
// Invariant: what a node has been seen to send is only a lower bound on its uplink, unless nothing else can have been
// the limit. So any sample can raise the rate, but only a limited sample lowers it, or makes the node slow.
//
// A sample is limited if all through it, on the links to two neighbours, the kernel had data waiting for the network,
// and each of those neighbours usually gets twice as much from one supplier as this whole uplink was sending. One
// neighbour is not enough, since its own link may just have failed. If the node's own limit on uploads has been holding
// the data back for cappedTime, it does not matter what the neighbours usually get.

// cappedTime lets a short burst end at the node's own limit. A verdict would have the site fetch those pieces again.
const cappedTime = 10 * time.Second

// uplink measures what the node sends to its site.
type uplink struct {
	*neighbourhood
	// rate is in bytes a second, and was last confirmed at measured.
	rate     float64
	measured time.Time
	// fast is when a sample was last twice the threshold, and suspended since when the verdict is; see reviewWitnesses.
	fast, suspended time.Time
	// latest is the rate in the tick that ended at counted.
	latest  float64
	counted time.Time
	// sent is all that has been delivered.
	sent int64
	// limited is when a limited sample last set the rate, and acquitted is set once that verdict has ended.
	limited   time.Time
	acquitted bool
	witnesses []*neighbour // of that sample
	// slowBelow is the site's threshold. While a verdict stands it can only rise, so that a new coordinator, which
	// knows little of the site, does not acquit the node.
	slowBelow float64
	// recent is the current sample, and backlog the one that has been limited so far.
	recent, backlog sample
	// clear is the last tick at which no data was waiting for the network, and blocked the last at which some had
	// been waiting for a whole sample.
	clear, blocked time.Time
	// capped is the last tick at which the node's own limit held data back, and cappedSince when that began to happen.
	capped, cappedSince time.Time
}

// sample counts bytes since some time.
type sample struct {
	began time.Time
	bytes int64
}

func (s sample) rate(now time.Time) float64 {
	return float64(s.bytes) / max(now.Sub(s.began), sampleTime).Seconds()
}

func (u *uplink) slow() bool { return !u.limited.IsZero() && !u.acquitted && u.rate < u.slowBelow }

// noteCap takes whether the node's own limit is holding data back, and reports whether it has long been doing so.
func (u *uplink) noteCap(now time.Time, capped bool) bool {
	if !capped {
		return false
	}
	if now.Sub(u.capped) > cappedTime/2 {
		u.cappedSince = now
	}
	u.capped = now
	return now.Sub(u.cappedSince) >= cappedTime
}

// count takes the bytes that have been delivered since the last tick.
func (u *uplink) count(now time.Time, bytes int64) {
	u.latest, u.counted = float64(bytes)/now.Sub(u.counted).Seconds(), now
	u.sent += bytes
	u.recent.bytes += bytes
	u.backlog.bytes += bytes
	if now.Sub(u.measured) > forgetRateAfter {
		u.rate = 0
	}
	rate := u.recent.rate(now)
	if u.rate = max(u.rate, rate); 2*rate > u.rate {
		u.measured = now
	}
	if u.slowBelow > 0 && rate > 2*u.slowBelow {
		u.fast = now
	}
	if now.Sub(u.recent.began) >= sampleTime {
		u.recent = sample{began: now}
	}
	if now.Sub(u.limited) > forgetRateAfter || (u.slowBelow > 0 && !u.slow()) {
		u.acquitted = true
	}
}

// SetSlowBelow takes the rate under which an uplink is slow for this site, or zero if that is unknown.
func (s *Swarm) SetSlowBelow(rate int64) {
	if rate > 0 && (!s.up.slow() || float64(rate) > s.up.slowBelow) {
		s.up.slowBelow = float64(rate)
	}
}

// Uplink returns the verdict on the node's uplink.
func (s *Swarm) Uplink() wire.Uplink {
	u := s.up
	return wire.Uplink{
		Rate: int64(u.rate), Proven: u.rate >= max(u.slowBelow, crawlRate), Slow: u.slow(),
		Limiting: s.now.Sub(u.limited) < restTime,
		Choked:   s.down.choked() && slices.ContainsFunc(s.order, (*file).wants),
		Hoards:   s.rack.hoarding(),
		Outruns:  s.rack.outruns(),
		Carries:  s.rack.ownership.carries,
		Roomy:    s.rack.roomy(),
		Capped:   s.now.Sub(u.capped) < forgetRateAfter,
	}
}

// resting reports whether the node uploads only what nobody else has. A slow uplink could add little to the swarm, and
// its uploads would delay the node's own requests. But now and then it takes any request, to see if it has recovered.
func (u *uplink) resting() bool {
	return u.clogged() || (u.slow() && u.now.Sub(u.limited)%(restTime+trialTime) < restTime)
}

// clogged reports whether uploads have lately crawled, so that the node's own messages may be seconds late.
func (u *uplink) clogged() bool { return u.rate < crawlRate && u.now.Sub(u.blocked) < restTime }

// measureUplink asks the kernel how the uploads have fared since the last tick, and reports whether the uplink has
// just turned out to be slow.
func (u *uplink) measureUplink(count func(*neighbour, int64)) (turnedSlow bool) {
	wasSlow := u.slow()
	var bytes int64
	backlogged := false
	for _, n := range u.neighbours {
		delivered := u.noteDelivery(n)
		bytes += delivered
		count(n, delivered)
		backlogged = backlogged || n.delivery.Backlogged
	}
	u.count(u.now, bytes)
	u.reviewWitnesses()
	u.reviewBacklog()
	if !backlogged {
		u.clear = u.now
	} else if u.now.Sub(u.clear) > sampleTime {
		u.blocked = u.now
	}
	return u.slow() && !wasSlow
}

// shareVerdict tells the neighbours of a change in the verdict.
func (s *Swarm) shareVerdict() {
	verdict := s.Uplink()
	// Deltas ask so little of an uplink that they never prove it, and a holder would then send them on one link, and so one core.
	verdict.Proven = verdict.Proven || slices.ContainsFunc(s.neighbours, (*neighbour).sendsDeltas)
	for _, n := range s.neighbours {
		changed := n.told.Slow != verdict.Slow || n.told.Hoards != verdict.Hoards || (n.partner && n.told.Carries != verdict.Carries)
		if (changed || (n.twin && n.told.Proven != verdict.Proven)) && !n.remote {
			n.told = verdict
			n.link.Send(new(verdict))
		}
	}
}

// reviewWitnesses suspends a verdict on an uplink that was fast a moment ago, if the neighbours that showed it to be slow are
// slow themselves. Several ports can fail together. It stands again if the uplink shows no better in a trial.
func (u *uplink) reviewWitnesses() {
	u.witnesses = slices.DeleteFunc(u.witnesses, func(n *neighbour) bool { return n.slow || !u.slow() })
	if u.slow() && len(u.witnesses) < witnesses && u.now.Sub(u.fast) < restTime {
		u.acquitted, u.suspended, u.fast = true, u.now, time.Time{}
	} else if !u.suspended.IsZero() && u.now.Sub(u.suspended) > 2*trialTime {
		u.acquitted, u.suspended = u.rate >= u.slowBelow, time.Time{}
	}
}

// reviewBacklog lowers the rate once a sample has been limited for long enough. The neighbours that show this must
// still be taking data, or they may simply be cut off.
func (u *uplink) reviewBacklog() {
	u.backlog.began = cmp.Or(u.backlog.began, u.now)
	rate := u.backlog.rate(u.now)
	capped := u.noteCap(u.now, slices.ContainsFunc(u.neighbours, func(n *neighbour) bool {
		return n.delivery.Backlogged && n.delivery.Capped
	}))
	var taking []*neighbour
	waiting := 0
	for _, n := range u.neighbours {
		if n.delivery.Backlogged && !n.twin && (capped || n.usual > 2*rate) {
			waiting++
			if n.delivered.Sub(u.backlog.began) > limitedTime/2 {
				taking = append(taking, n)
			}
		}
	}
	if len(taking) >= witnesses && u.now.Sub(u.backlog.began) >= limitedTime {
		u.rate = rate
		u.measured = u.now
		u.limited, u.acquitted, u.witnesses = u.now, false, taking
		u.recent = sample{began: u.now}
	}
	if waiting < witnesses || u.limited.Equal(u.now) {
		u.backlog = sample{began: u.now}
	}
}

// noteDelivery returns how many bytes have reached a neighbour's machine since the last call.
func (u *uplink) noteDelivery(n *neighbour) int64 {
	if !n.uploading {
		return 0
	}
	before := n.delivery.Acknowledged
	queued := n.link.Queued()
	n.delivery = n.link.Delivery()
	// A socket that has just closed counts nothing, and the link's end is reported only later.
	n.delivery.Acknowledged = max(n.delivery.Acknowledged, before)
	n.uploading = queued > 0 || n.delivery.Sent-n.delivery.Acknowledged > wire.MinData
	n.delivery.Backlogged = n.delivery.Backlogged && n.uploading
	n.draining = n.delivery.Backlogged && queued == 0
	if n.delivery.Acknowledged > before {
		n.delivered = u.now
		n.uploadMoved = u.now
	}
	return n.delivery.Acknowledged - before
}
