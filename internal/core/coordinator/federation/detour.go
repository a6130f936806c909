package federation

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// forwardAfter is how often in a row a site's members may name a coordinator that then does not answer, before one of
// them is asked to forward the polls. Until then they may only have yet to notice its death.
const forwardAfter = 2

// detour is the search for a way to a site whose usual one does not do.
type detour struct {
	// named is the coordinator that the members have named since the last answer, so many times since namedAt.
	named   wire.Addr
	times   int
	namedAt time.Time
	// scout asks another node whom it follows, while the coordinator that answers has no majority.
	scout   wire.Link
	scouted time.Time
	scouts  int
}

// dialCoordinator returns a link to the coordinator that a member has named. If that is out of reach, it leads through the member.
func (s *Site) dialCoordinator(now time.Time, coordinator, member wire.Addr) wire.Link {
	d := &s.detour
	if d.named != coordinator {
		d.named, d.times, d.namedAt = coordinator, 0, now
	}
	if d.times++; d.times <= forwardAfter || now.Sub(d.namedAt) < forwardAfter*redialAfter {
		return s.dialer.Dial(coordinator, s.Name, wire.ForRemote)
	}
	d.times = 0
	link := s.dialer.Dial(member, s.Name, wire.ForRemote)
	link.Send(&wire.Forward{})
	return link
}

// Stray takes a coordinator's word that it has no majority. It is still polled, since it may be all that is left of its
// site. Meanwhile the other known nodes are asked in turn.
func (s *Site) Stray(now time.Time) {
	d := &s.detour
	others := slices.DeleteFunc(slices.Concat(s.callers[:], s.seeds, s.learnt), func(addr wire.Addr) bool {
		return !addr.IsValid() || addr == s.link.Peer()
	})
	if now.Sub(d.scouted) < redialAfter || len(others) == 0 {
		return
	}
	d.recall()
	d.scout, d.scouted = s.dialer.Dial(others[d.scouts%len(others)], s.Name, wire.ForRemote), now
	d.scouts++
	d.scout.Send(&wire.Poll{})
}

// Scouted reports whether a message is a scout's answer. If that shows another coordinator, the polls go there.
func (sites Sites) Scouted(now time.Time, link wire.Link, m wire.Message) bool {
	i := slices.IndexFunc(sites, func(s *Site) bool { return s.detour.scout == link })
	if i < 0 {
		return false
	}
	s, found := sites[i], link.Peer()
	s.detour.recall()
	if info, ok := m.(*wire.CoordinatorInfo); ok {
		found = info.Coordinator
	}
	if found.IsValid() && s.link != nil && found != s.link.Peer() {
		s.Redirect(now, &wire.CoordinatorInfo{Coordinator: found})
	}
	return true
}

func (d *detour) recall() {
	if d.scout != nil {
		d.scout.Close()
		d.scout = nil
	}
}
