package coordinator

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// statuses has what the members keep for the fleet. It is not replicated, since every session begins with a whole status.
type statuses struct {
	// byMember has no empty status.
	byMember map[wire.Addr]wire.MemberStatus
	// keepersChanged is set when a member's copies have changed, or a member with copies has come or gone.
	keepersChanged bool
}

func (s *statuses) hear(from wire.Addr, news wire.MemberStatus) {
	if news != (wire.MemberStatus{}) {
		s.byMember[from] = s.byMember[from].With(news)
		s.keepersChanged = s.keepersChanged || news.Copies != nil
	}
}

func (s *statuses) notePresence(addr wire.Addr) {
	s.keepersChanged = s.keepersChanged || s.byMember[addr].HasCopies()
}

func (s *statuses) forget(addr wire.Addr) {
	s.notePresence(addr)
	delete(s.byMember, addr)
}

// Members is as in core.Node.
func (c *Coordinator) Members() (members []wire.Member) {
	for m := range c.roster.Entries() {
		info := c.roster.Describe(m.Addr).Info(m.Addr)
		info.Silent = !m.Present()
		members = append(members, wire.Member{MachineInfo: info, Status: c.statuses.byMember[m.Addr], Hub: c.lookups.HubOf(m.Addr)})
	}
	return members
}

// Keepers is as in core.Node.
func (c *Coordinator) Keepers() (keepers []wire.Keeper) {
	for addr, status := range c.statuses.byMember {
		if m := c.roster.Member(addr); status.HasCopies() && m != nil && m.Present() {
			keepers = append(keepers, wire.Keeper{
				Addr: addr, Site: c.cfg.Site, Rack: m.Rack, Spot: m.Spot, Bytes: status.Copies.Bytes, Copies: status.Copies.Copies,
			})
		}
	}
	slices.SortFunc(keepers, func(a, b wire.Keeper) int { return a.Addr.Compare(b.Addr) })
	return keepers
}

// TakeKeepersChanged is as in core.Node.
func (c *Coordinator) TakeKeepersChanged() (changed bool) {
	changed, c.statuses.keepersChanged = c.statuses.keepersChanged, false
	return changed
}
