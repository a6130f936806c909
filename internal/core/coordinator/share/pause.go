package share

import (
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A pause lasts for as long as the short release makes good use of the links: it must come at least half as fast as the long one did.
// So a short release that is slow for its own reasons cannot hold a long one up.

const (
	// leastPause is the least that is worth it.
	leastPause = 250 * time.Millisecond
	// The short release may fall behind leastPace of the long one's by graceTime, in which it starts, and its last pieces spread.
	leastPace = 0.5
	graceTime = 1500 * time.Millisecond
	// Members are paused for term at a time, so that no pause outlives a lost message or coordinator.
	term = 1500 * time.Millisecond
	// After a pause, a release runs for at least one part in restShare of that time, so that none stops.
	restShare = 9
	// A release stops for the sake of a few of its askers for one part in stopShare of its time, at most.
	stopShare = 3
	// clearTime is how long a mesh stops, so that those who ask for the short release next are heard at once. On full links a lookup takes over a second.
	clearTime = 700 * time.Millisecond
	// Where only a rack's link is shared, that may have room for both. The short release has trialTime to reach keepsUp of the
	// long one's pace.
	trialTime = 600 * time.Millisecond
	keepsUp   = 0.6
)

// pause is one release's for another. It is kept while both are wanted, so that it happens once.
type pause struct {
	long, short uint64
	// members are those that have been told of it, and all is as in wire.Pause.
	members []*availability.Member
	all     bool
	// until is when it ends at the latest, and lapses when it does unless the short release gains more than it had at the last review.
	began, until, lapses time.Time
	gained               float64
	// renewed is when all the members were last told.
	renewed time.Time
}

// reviewPauses ends the pauses that are of no more use, and begins those that are due. The demands are in order of size.
func (s *Sharer) reviewPauses(now time.Time, demands []*demand) {
	find := func(release uint64) *demand {
		if i := slices.IndexFunc(demands, func(d *demand) bool { return d.release == release }); i >= 0 {
			return demands[i]
		}
		return nil
	}
	s.pauses = slices.DeleteFunc(s.pauses, func(p *pause) bool {
		long, short := find(p.long), find(p.short)
		if long != nil && now.Before(p.until) {
			s.prolong(now, p, long, short)
		}
		return long == nil || (short == nil && p.rested(now))
	})
	for i, long := range demands {
		for _, short := range demands[:i] {
			if short.outranks(long, 0) && s.mayPause(now, long, short) {
				s.considerPause(now, long, short)
			}
		}
	}
}

func (p *pause) rested(now time.Time) bool { return now.Sub(p.until) >= p.until.Sub(p.began)/restShare }

func (s *Sharer) mayPause(now time.Time, long, short *demand) bool {
	return !slices.ContainsFunc(s.pauses, func(p *pause) bool {
		return p.long == long.release && (p.short == short.release || !p.rested(now))
	})
}

// timeFor returns how long some bytes of a short release may take.
func (d *demand) timeFor(bytes float64) time.Duration {
	return time.Duration(min(bytes/(leastPace*d.pace), wire.MaxPause.Seconds()) * float64(time.Second))
}

// mayStop reports whether all of the release's askers may stop for so long, and counts that if so.
func (d *demand) mayStop(length time.Duration) bool {
	may := (d.stopped + length).Seconds() < float64(d.size)/d.pace/stopShare
	if may {
		d.stopped += length
	}
	return may
}

func (d *demand) wantedBy(members []*availability.Member) bool {
	return slices.ContainsFunc(members, func(m *availability.Member) bool { return d.lackedBy(m) > d.later })
}

// considerPause pauses the members that use a link for both releases.
func (s *Sharer) considerPause(now time.Time, long, short *demand) {
	if long.pace == 0 || long.paced < paceTime/2 || float64(short.left) < long.pace*leastPause.Seconds() {
		return
	}
	tried := now.Sub(short.began)
	members := s.sharing(long, short, tried >= trialTime && short.gained < keepsUp*long.pace*tried.Seconds())
	if len(members) == 0 {
		return
	}
	length := min(graceTime+long.timeFor(float64(short.left)), wire.MaxPause)
	p := &pause{long: long.release, short: short.release, began: now, until: now.Add(length), lapses: now.Add(graceTime), gained: short.gained}
	askers := long.askers(math.MaxInt)
	if s.planned(long.release) { // The children of those that pause would stop anyway.
		p.all = 2*len(members) >= len(askers) || long.mayStop(long.timeFor(leastPace*float64(short.left)))
	} else if len(members) < len(askers) && long.wantedBy(short.askers(sampleSize)) && long.mayStop(clearTime) {
		for _, m := range askers {
			s.send(m.Addr, &wire.Pause{Release: long.release, For: clearTime, All: true})
		}
	}
	s.pauses, long.pausedUntil = append(s.pauses, p), p.until
	s.widen(now, p, long, members)
}

// prolong ends a pause, or takes in the members that have begun to share links since. The short release is nil if it is over.
func (s *Sharer) prolong(now time.Time, p *pause, long, short *demand) {
	if short != nil {
		p.lapses, p.gained = now.Add(min(p.lapses.Sub(now)+long.timeFor(short.gained-p.gained), graceTime)), short.gained
	}
	if short != nil && now.Before(p.lapses) {
		s.widen(now, p, long, s.sharing(long, short, false))
		return
	}
	p.until, long.pausedUntil = now, now
	for _, m := range p.members {
		s.send(m.Addr, &wire.Pause{Release: p.long})
	}
}

// widen adds some members to a pause, and tells those that are new. Now and then it tells them all.
func (s *Sharer) widen(now time.Time, p *pause, long *demand, members []*availability.Member) {
	if p.all {
		members = append(members, long.askers(math.MaxInt)...)
	}
	told := make(map[*availability.Member]bool, len(p.members))
	for _, m := range p.members {
		told[m] = true
	}
	untold := len(p.members)
	for _, m := range members {
		if !told[m] {
			told[m], p.members = true, append(p.members, m)
		}
	}
	if now.Sub(p.renewed) >= term/3 {
		untold, p.renewed = 0, now
	}
	for _, m := range p.members[untold:] {
		s.send(m.Addr, &wire.Pause{Release: p.long, For: min(p.until.Sub(now), term), All: p.all})
	}
}

// sharing returns the members that use a link for the long release which the short one needs: a port of one of its askers or
// its holders, or the link of a rack that it enters or leaves. Racks count only if the short release has been slow, or
// shares ports too.
func (s *Sharer) sharing(long, short *demand, slow bool) (members []*availability.Member) {
	askers := long.askers(math.MaxInt)
	ports, racks := map[*availability.Member]bool{}, map[string]bool{}
	for _, m := range short.askers(math.MaxInt) {
		ports[m], racks[m.Rack] = true, true
	}
	holders := short.lead.Tally().Sealed
	for _, h := range holders {
		m := h.Member
		if len(holders) > maxParts || !s.MayPlan(short.release, m) {
			continue
		}
		ports[m], racks[m.Rack] = true, true
		if theirs := m.Holding(long.lead.Key); theirs == nil || theirs.State != wire.Sealed || !s.MayPlan(long.release, m) {
			continue
		}
		if s.planned(long.release) {
			return askers
		}
		members = append(members, m)
	}
	crosses := len(racks) > 1 || len(holders) != 1
	crowded := crosses && (slow || slices.ContainsFunc(askers, func(m *availability.Member) bool { return ports[m] }))
	return append(members, slices.DeleteFunc(askers, func(m *availability.Member) bool {
		return !ports[m] && (!crowded || m.Rack == "" || !racks[m.Rack])
	})...)
}
