// Package prefetch tracks the progress of a `kettle prefetch`, from the job statuses that reach the command. The
// command itself remembers which machines were ever selected, so a machine that restarts, or that a coordinator
// forgets, still counts.
//
// The package does no I/O and reads no clock.
package prefetch

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Terms are what an operator expects of an order.
type Terms struct {
	// Size is what each machine has to get.
	Size int64
	// Expect is the least number of machines.
	Expect int
	// Patience is how long an absent machine or site is waited for.
	Patience time.Duration
}

// Campaign is one order being followed.
type Campaign struct {
	order wire.Order
	terms Terms
	began time.Time
	// heard is when any job status last came. Until one has, the sites are not known.
	heard time.Time
	sites map[string]*site
}

type site struct {
	// heard is when a job status last came, and since when the site has been waited for.
	heard, since time.Time
	counted      bool // some job status has listed the whole site
	unsure       string
	machines     map[wire.Addr]*machine
}

type machine struct {
	wire.Machine
	heard time.Time
}

// New starts following an order.
func New(now time.Time, order wire.Order, terms Terms) *Campaign {
	c := &Campaign{order: order, terms: terms, began: now, sites: map[string]*site{}}
	for _, name := range order.Sites {
		c.include(now, name)
	}
	return c
}

func (c *Campaign) include(now time.Time, name string) {
	if c.sites[name] == nil {
		c.sites[name] = &site{since: now, machines: map[wire.Addr]*machine{}}
	}
}

// Hear takes a job status; home is the issuer's own site. It fails if the order names
// a site that cannot be reached from there.
func (c *Campaign) Hear(now time.Time, home string, t wire.JobStatus) error {
	if t.Order != c.order.ID {
		return nil
	}
	if t.Site == home {
		known := append([]string{home}, t.Others...)
		for _, name := range c.order.Sites {
			if !slices.Contains(known, name) {
				return errcode.New(errcode.Invalid, "there is no site %q; this one knows of %s, and learns of others from --remote",
					name, strings.Join(known, ", "))
			}
		}
		if c.heard = now; len(c.order.Sites) == 0 {
			for _, name := range known {
				c.include(now, name)
			}
		}
	}
	if s := c.sites[t.Site]; s != nil {
		s.hear(now, t, len(c.order.Selector) > 0)
	}
	return nil
}

func (s *site) hear(now time.Time, t wire.JobStatus, selective bool) {
	if s.heard, s.unsure = now, t.Unsure; t.Unsure == "" {
		s.counted = true
	}
	unlisted := maps.Clone(s.machines)
	for _, news := range t.Machines {
		delete(unlisted, news.Addr)
		m := s.machines[news.Addr]
		switch {
		case m == nil:
			s.machines[news.Addr] = &machine{news, now}
		case news.Phase <= wire.Failed:
			*m = machine{news, now}
		case news.Phase == wire.Silent && m.Phase == wire.Unknown:
			m.Machine = news
		default:
			m.miss()
		}
	}
	for addr, m := range unlisted {
		if m.Phase == wire.Unknown && selective { // It has turned out not to be selected.
			delete(s.machines, addr)
		}
		m.miss()
	}
}

// miss marks a machine as silent. Having finished is no excuse, since its copy may be lost with it.
func (m *machine) miss() {
	if m.Phase == wire.Working || m.Phase == wire.Done {
		m.Phase, m.Rate, m.Why = wire.Silent, 0, ""
	}
}

// Status returns how the order is going.
func (c *Campaign) Status(now time.Time) Status {
	st := Status{Elapsed: now.Sub(c.began), Expect: max(c.terms.Expect, 1), Over: true}
	if c.heard.IsZero() {
		st.Waiting = "this machine's site has no coordinator that answers"
		st.Over = st.Elapsed > c.terms.Patience
	}
	for _, name := range slices.Sorted(maps.Keys(c.sites)) {
		row, over := c.sites[name].status(now, name, c.terms)
		st.Sites, st.Over = append(st.Sites, row), st.Over && over
	}
	st.sum()
	if st.Over { // With many hosts, this is too much work to do at every update.
		st.UnknownHosts = slices.DeleteFunc(slices.Clone(c.order.Hosts), st.has)
	}
	if st.Machines < c.terms.Expect && st.Elapsed <= c.terms.Patience {
		st.Over = false // They may be booting.
	}
	return st
}

// status also reports whether there is nothing more to wait for in the site.
func (s *site) status(now time.Time, name string, terms Terms) (row Site, over bool) {
	row.Name, over = name, true
	stale := now.Sub(s.heard) > wire.JobStatusLife(len(s.machines))
	for _, m := range slices.SortedFunc(maps.Values(s.machines), func(a, b *machine) int { return a.Addr.Compare(b.Addr) }) {
		shown := *m
		if shown.Size = terms.Size; stale {
			shown.miss()
		}
		shown.Held = min(shown.Held, shown.Size)
		absent := shown.Phase == wire.Silent || shown.Phase == wire.Unknown
		if shown.Phase == wire.Working || (absent && now.Sub(m.heard) <= terms.Patience) {
			over = false
		}
		if shown.Phase == wire.Silent {
			shown.Why = "silent for " + now.Sub(m.heard).Round(time.Second).String()
		}
		row.machines = append(row.machines, shown.Machine)
	}
	if !s.counted {
		row.Waiting = cmp.Or(s.unsure, "it has not answered")
		over = over && now.Sub(s.since) > terms.Patience
	}
	return row, over
}
