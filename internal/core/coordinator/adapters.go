package coordinator

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// canvassed is the coordinator as its desk sees it.
type canvassed struct{ *Coordinator }

func (c canvassed) Send(to wire.Addr, m wire.Message) { c.send(to, m) }

func (c canvassed) SendToSites(m wire.Message) {
	for _, s := range c.sites {
		s.Send(m)
	}
}

func (c canvassed) WallTime(now time.Time) time.Time {
	if c.cfg.WallTime == nil {
		return now
	}
	return c.cfg.WallTime(now)
}

func (c canvassed) Canvass(recall *wire.Recall, remote bool) (asked int, everyone bool) {
	present, all := c.roster.Size()
	everyone = present == all && c.roster.Blocked(c.now) == ""
	for _, m := range c.roster.Present(present) {
		m.Link.Send(recall)
		asked++
	}
	for _, s := range c.sites {
		if remote && s.Send(recall) {
			asked++
		} else if remote && s.Unknown() {
			everyone = false
		}
	}
	return asked, everyone
}

// mustered is the coordinator as its board sees it.
type mustered struct{ *Coordinator }

func newBoard(c *Coordinator) *jobs.Board {
	cfg := jobs.Config{Self: c.cfg.Self, Name: c.cfg.Site, Census: c.census, Site: mustered{c}}
	for _, s := range c.sites {
		cfg.Others = append(cfg.Others, s.Name)
	}
	return jobs.NewBoard(cfg)
}

func (c mustered) Roll() (roll []jobs.Member) {
	for m, present := range c.roster.All() {
		entry := jobs.Member{Addr: m.Addr}
		if present {
			entry.Link = m.Link
		}
		roll = append(roll, entry)
	}
	return roll
}

func (c mustered) Unsure() string { return c.roster.Blocked(c.now) }

// Warnings leaves out the alarms' own words, which have identifiers in them.
func (c mustered) Warnings() []string {
	warnings := slices.DeleteFunc(slices.Clone(c.roster.Warnings), func(w string) bool { return slices.Contains(c.alarms, w) })
	if len(c.alarms) > 0 {
		warnings = append(warnings, "a URL's file has two identifiers in this site; the daemons' logs say which")
	}
	return warnings
}

func (c mustered) Fetching(f *availability.File) *bitset.BitSet { return c.table.Fetching(f) }

func (c mustered) Forward(site string, m wire.Message) {
	for _, s := range c.sites {
		if s.Name == site {
			s.Send(m)
		}
	}
}
