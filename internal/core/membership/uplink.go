package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The coordinator's uplink must carry a heartbeat to every member, and every lease waits for a message from each
// replica. So these roles should go to machines with ordinary links, but the line of succession is only a hash.
//
// The coordinator therefore moves members with slow uplinks to the end of the line, and names them in its heartbeats.
// If its own uplink is slow, it does the same to itself and steps down. Who coordinates never affects the origin
// bound, so a wrong verdict costs only the moment that a takeover takes.
//
// There are two kinds of evidence. Once pieces are moving, every member reports its verdict on its own uplink.
// Before that, the coordinator can still see its own heartbeats pile up in its sockets.

// uplink is what the coordinator knows of one member's link.
type uplink struct {
	reported    wire.Uplink
	steppedDown time.Time     // when it last said that it had stepped down
	delivery    wire.Delivery // of its session, just before the last heartbeat
	slow        bool          // as of the last review
	sound       time.Time     // the last review at which it had reported nothing wrong
}

// onTrial reports whether a verdict is too new to be worth a takeover. The ports of its neighbours may be what has failed, and
// an uplink that still sends this much carries the sessions until it has been tried again.
func (u *uplink) onTrial(now time.Time) bool {
	return !u.reported.Choked && u.reported.Rate >= ordinaryRate && now.Sub(u.sound) < uplinkTrial
}

// uplinks is the coordinator's view of the site's links, and of its own.
type uplinks struct {
	reviewed time.Time
	median   int64 // of the rates that members have reported
	// current is being collected, and previous ended at the last review.
	current, previous heartbeatLag
	// slowAtHead are the slow members that would otherwise be near the head of the line.
	slowAtHead []wire.Addr
}

// heartbeatLag sums up how the coordinator's sessions were doing whenever a heartbeat was due.
type heartbeatLag struct {
	samples int
	late    int   // the samples in which even the heartbeat before the last had not arrived
	bytes   int64 // that arrived between samples
}

// congested reports whether most sessions are behind, although they have little to carry. It takes most of them,
// because a few members may have slow links of their own. Large messages, such as a listing for every member, can put
// any link behind for a while, and do not count.
func (b heartbeatLag) congested() bool {
	const fewest = 4
	return b.samples >= fewest && 3*b.late > 2*b.samples && b.bytes < int64(b.samples)*minSessionBytes
}

// keepsUp reports whether nearly all sessions had delivered their heartbeats in time at the last review. A large site may give
// no samples, since its stewards do not wait to be asked, and the others are behind leaders.
func (u *uplinks) keepsUp(large bool) bool {
	lag := u.previous
	return lag.samples > 8*lag.late || lag.samples == 0 && large
}

// sampleDelivery notes whether a session is behind. It is called when the member has just reported, so a member that is
// cut off gives no samples.
func (u *uplinks) sampleDelivery(m *Entry) {
	last := m.uplink.delivery
	m.uplink.delivery = m.Link.Delivery()
	if last.Sent == 0 {
		return
	}
	b := &u.current
	b.samples++
	b.bytes += m.uplink.delivery.Acknowledged - last.Acknowledged
	if m.uplink.delivery.Acknowledged < last.Sent {
		b.late++
	}
}

// reviewUplinks decides from time to time which members are slow. It reports whether the coordinator should step down.
func (r *Roster) reviewUplinks(now time.Time) (stepDown bool) {
	u := &r.uplinks
	if now.Sub(u.reviewed) < uplinkReviewPause {
		return false
	}
	// Pieces can put a sound link behind for a moment, so once they move it takes two reviews.
	congested := u.current.congested() && (u.previous.congested() || u.median == 0)
	*u = uplinks{reviewed: now, previous: u.current, median: r.medianUplink()}
	r.fitInterval(now, u.median)
	steppedDown := 0
	fast := 0
	for m := range r.all {
		m.uplink.slow = m.uplink.reported.Slow || (m.uplink.reported.Choked && u.median >= ordinaryRate)
		if !m.uplink.slow {
			m.uplink.sound = now
		}
		if now.Sub(m.uplink.steppedDown) < stepDownFor {
			m.uplink.slow = true
			steppedDown++
		}
		if m.Addr == r.cfg.Self {
			if m.uplink.slow && !m.uplink.reported.Slow && now.Sub(m.uplink.steppedDown) >= stepDownFor && r.manyMissing(now) {
				m.uplink.slow = false // It is choked because its suppliers have gone.
			}
			m.uplink.slow = m.uplink.slow || congested
			stepDown = m.uplink.slow && (congested || !m.uplink.onTrial(now))
		}
		switch {
		case !m.uplink.slow && m.Present() && m.role != nonVoter && (!m.Spot || r.cfg.Spot):
			fast++
		case m.uplink.slow && fast < lineHead && len(u.slowAtHead) < wire.MaxSlow:
			u.slowAtHead = append(u.slowAtHead, m.Addr)
		}
	}
	// With only one other member, there is no telling whose link is the slow one.
	return stepDown && fast > 0 && r.present > 2 && steppedDown < maxSteppedDown
}

// manyMissing reports whether a third of the members have missed a report.
func (r *Roster) manyMissing(now time.Time) bool {
	return 3*r.count(func(m *Entry) bool { return now.Sub(m.heard) > 2*r.intervalOf(m) }) > len(r.members)
}

// fitInterval has the members report less often where links are so thin that their reports would slow the coordinator's
// own download. It takes small steps, because the members' timeouts follow only with their next heartbeats.
func (r *Roster) fitInterval(now time.Time, linkRate int64) {
	var target time.Duration
	if usual := reportInterval(len(r.members)); linkRate > 0 {
		affordable := time.Duration(r.present) * reportBytes * time.Second / time.Duration(max(1, linkRate/reportShare))
		target = min(max(0, affordable-usual), maxStretch*usual, maxUsualInterval-usual)
	}
	r.strain.interval = r.strain.leastInterval(now)
	target = max(target, r.strain.interval-r.usualPulse())
	step := r.interval() / 5
	r.stretch = min(max(target, r.stretch-step), r.stretch+step)
}

// MedianUplink returns the median of the rates that present members have lately reported, or zero if there are none.
func (r *Roster) MedianUplink() int64 { return r.uplinks.median }

func (r *Roster) medianUplink() int64 {
	var rates []int64
	for m := range r.all {
		if m.Present() && m.uplink.reported.Rate > 0 {
			rates = append(rates, m.uplink.reported.Rate)
		}
	}
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return rates[(len(rates)-1)/2]
}

// stepDown hands the site over to the next node in line.
func (e *Election) stepDown(now time.Time) {
	e.steppedDown = now
	slow := e.roster.uplinks.slowAtHead
	e.resign()
	e.session.heartbeat.Slow = append(slices.Clone(slow), e.cfg.Self)
	e.seek(now)
	e.search.bePatient()
}
