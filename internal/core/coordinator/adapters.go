package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// lookupSite implements [lookup.Site] for a coordinator.
type lookupSite struct{ *Coordinator }

func (c lookupSite) Send(to wire.Addr, m wire.Message) {
	if member := c.roster.Member(to); member != nil && member.Link != nil && c.cfg.Carry != nil {
		c.cfg.Carry(member.Link, m)
	} else {
		c.send(to, m)
	}
}

func (c lookupSite) WallTime(now time.Time) time.Time {
	if c.cfg.WallTime == nil {
		return now
	}
	return c.cfg.WallTime(now)
}

func (c lookupSite) Broadcast(recall *wire.Recall, remote bool) (asked int, everyone bool) {
	present, all := c.roster.Size()
	everyone = present == all
	if !recall.Question.Target.ID.IsZero() {
		everyone = !c.roster.MayKnowMore(c.now)
	}
	everyone = everyone && c.roster.Blocked(c.now) == ""
	for _, m := range c.roster.Present(present) {
		m.Link.Send(recall)
		asked++
	}
	for _, s := range c.sites {
		if remote && s.Send(recall) {
			asked++
		} else if remote { // A site that cannot be asked may be the one that knows.
			everyone = false
		}
	}
	return asked, everyone
}

func (c lookupSite) Announce(refusal *wire.Refusal, remote bool) {
	present, _ := c.roster.Size()
	for _, m := range c.roster.Present(present) {
		m.Link.Send(refusal)
	}
	for _, s := range c.sites {
		if remote {
			s.Send(refusal)
		}
	}
}

func (c lookupSite) Attendance() (quorum, all bool) {
	present, members := c.roster.Size()
	return c.roster.Majority(), present == members
}

func (c lookupSite) Founded() bool { return c.cfg.Founded == nil || c.cfg.Founded() }

func (c lookupSite) Split() bool {
	for _, s := range c.sites {
		if !s.Reachable() {
			return false
		}
	}
	return c.roster.MayKnowMore(c.now) && !c.roster.AwaitsKeeper(c.now) && c.roster.Blocked(c.now) == ""
}

func (c lookupSite) Unreached() (names []string) {
	for _, s := range c.sites {
		if !s.Reachable() {
			names = append(names, "site "+s.Name)
		}
	}
	for m, present := range c.roster.All() {
		if !present {
			names = append(names, m.Addr.String())
		}
	}
	for _, machine := range c.roster.Machines().Left() {
		if c.roster.Member(machine.Addr) == nil {
			names = append(names, machine.Addr.String())
		}
	}
	if c.roster.Unnamed() {
		names = append(names, "machines that have left")
	}
	return names
}

// jobsSite implements [jobs.Site] for a coordinator.
type jobsSite struct{ *Coordinator }

func newBoard(c *Coordinator) *jobs.Board {
	cfg := jobs.Config{Self: c.cfg.Self, Name: c.cfg.Site, Tracker: c.tracker, Site: jobsSite{c}}
	for _, s := range c.sites {
		cfg.Others = append(cfg.Others, s.Name)
	}
	return jobs.NewBoard(cfg)
}

func (c jobsSite) Members() (members []jobs.Recipient) {
	for m, present := range c.roster.All() {
		entry := jobs.Recipient{Addr: m.Addr}
		if present {
			entry.Link = m.Link
		} else {
			record, _ := c.roster.Machines().At(m.Addr)
			entry.Retired = record.Retired()
		}
		members = append(members, entry)
	}
	return members
}

func (c jobsSite) Describe(addr wire.Addr) wire.Description { return c.roster.Describe(addr) }

func (c jobsSite) Left() []wire.MachineRecord { return c.roster.Departed() }

func (c jobsSite) Holdups() []wire.Holdup { return c.table.Holdups(c.now) }

func (c jobsSite) Unsure() string { return cmp.Or(c.roster.Blocked(c.now), c.roster.Relabelling()) }

// Warnings replaces the warnings about conflicting identifiers with a general one, since any user may see the result.
func (c jobsSite) Warnings() []string {
	warnings := slices.DeleteFunc(slices.Clone(c.roster.Warnings), func(w string) bool {
		return slices.Contains(c.alarms, w)
	})
	if len(c.alarms) > 0 {
		warnings = append(warnings, "a URL's file has two identifiers in this site; the daemons' logs say which")
	}
	return warnings
}

func (c jobsSite) Fetching(f *availability.File) *bitset.BitSet { return c.table.Fetching(f) }

func (c jobsSite) Forward(site string, m wire.Message) {
	for _, s := range c.sites {
		if s.Name == site {
			s.Send(m)
		}
	}
}
