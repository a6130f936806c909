package share

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A pause costs the long release no more than the short one's bytes would have on a full link, and a little to start and
// stop. So a short release that is slow for its own reasons cannot hold a long one up.

const (
	// leastPause is the least that is worth it. A pause may last for as long again, and pauseFactor times what the short release should take.
	leastPause  = 250 * time.Millisecond
	pauseFactor = 1.25
	// After a pause, a release runs for at least one part in restShare of that time, so that none stops.
	restShare = 9
	// Where only a rack's link is shared, that may have room for both. The short release has trialTime to reach keepsUp of the
	// long one's rate.
	trialTime = 400 * time.Millisecond
	keepsUp   = 0.7
)

// pause is one release's for another. It is kept while both are wanted, so that it happens once.
type pause struct {
	long, short uint64
	// members are those that are paused, and nil once the pause has ended.
	members      []*availability.Member
	began, until time.Time
}

// reviewPauses ends the pauses whose short releases are over, and begins those that are due. The demands are in order of size.
func (s *Sharer) reviewPauses(now time.Time, demands []*demand) {
	s.pauses = slices.DeleteFunc(s.pauses, func(p *pause) bool {
		over := s.began[p.short].IsZero()
		if over && now.Before(p.until) {
			s.tell(p.members, &wire.Pause{Release: p.long})
			p.until = now
		}
		return s.began[p.long].IsZero() || (over && p.rested(now))
	})
	for i, long := range demands {
		for _, short := range demands[:i] {
			if wire.MuchShorter(short.size, long.size) && s.mayPause(now, long, short) {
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

func (s *Sharer) tell(members []*availability.Member, m *wire.Pause) {
	for _, member := range members {
		s.send(member.Addr, m)
	}
}

// considerPause pauses the askers of the long release that share a link with the short one.
func (s *Sharer) considerPause(now time.Time, long, short *demand) {
	askers, hurried := long.askers(), short.askers()
	if len(askers) == 0 || len(hurried) == 0 {
		return
	}
	// Where ports or racks' links are full, a machine sends about as fast as it receives.
	rates := make([]int64, len(askers))
	for i, m := range askers {
		rates[i] = m.Uplink.Rate
	}
	slices.Sort(rates)
	rate, last := float64(rates[len(rates)/2]), hurried[len(hurried)-1]
	left := short.left(last)
	if rate == 0 || float64(left) < rate*leastPause.Seconds() || !wire.MuchShorter(left, long.left(askers[0])) {
		return
	}
	tried := last.Reported.Sub(s.began[short.release])
	slow := tried >= trialTime && float64(short.size-left) < keepsUp*rate*tried.Seconds()
	members := sharing(long, short, slow)
	if len(members) == 0 {
		return
	}
	if s.planned(long.release) && 2*len(members) >= len(askers) { // Their children would stop anyway.
		members = askers
	}
	length := min(leastPause+time.Duration(pauseFactor*float64(left)/rate*float64(time.Second)), wire.MaxPause)
	s.pauses = append(s.pauses, &pause{long: long.release, short: short.release, members: members, began: now, until: now.Add(length)})
	s.tell(members, &wire.Pause{Release: long.release, For: length, All: len(members) == len(askers)})
}

// sharing returns the askers of the long release that use a link which the short one needs: a port of one of its askers or
// its only holder, or the link of a rack that it enters or leaves. Racks count only if the short release has been slow, or
// shares ports too.
func sharing(long, short *demand, slow bool) []*availability.Member {
	askers, holders := long.askers(), short.lead.Tally().Sealed
	ports, racks := map[*availability.Member]bool{}, map[string]bool{}
	for _, m := range short.askers() {
		ports[m], racks[m.Rack] = true, true
	}
	if len(holders) == 1 {
		holder := holders[0].Member
		if theirs := long.lead.Tally().Sealed; len(theirs) == 1 && theirs[0].Member == holder {
			return askers
		}
		ports[holder], racks[holder.Rack] = true, true
	}
	crosses := len(racks) > 1 || len(holders) > 1
	crowded := crosses && (slow || slices.ContainsFunc(askers, func(m *availability.Member) bool { return ports[m] }))
	return slices.DeleteFunc(askers, func(m *availability.Member) bool {
		return !ports[m] && (!crowded || m.Rack == "" || !racks[m.Rack])
	})
}
