package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// If no member has a file, ranges of it are read from another site's holders, provided that the sites pool their links or the
// file has no origin. They count against the same rate as leases, and go ahead of them.

const (
	// distantPatience is how long the other sites have to name holders.
	distantPatience = time.Second
	// distantLife is how long it is remembered what the ranges of a file have cost, and maxDistant for how many files.
	distantLife = time.Minute
	maxDistant  = 1 << 12
	// maxAskers bounds the calls that wait for one search.
	maxAskers = 1 << 14
)

// distantFiles are those that members have lately looked for in other sites.
type distantFiles map[source.Key]*distantFile

type distantFile struct {
	// The latest search began at asked. Its askers wait for the pending sites, or for the first that has holders.
	asked   time.Time
	askers  []caller
	pending []string
	found   wire.Holders

	used    time.Time
	crossed int64
}

func (c *Coordinator) distantFile(key source.Key) *distantFile {
	stale := func(_ source.Key, f *distantFile) bool { return c.now.Sub(f.used) > distantLife }
	if f := c.distant[key]; f == nil || stale(key, f) {
		if len(c.distant) == maxDistant {
			maps.DeleteFunc(c.distant, stale)
		}
		if c.distant == nil || len(c.distant) == maxDistant {
			c.distant = distantFiles{}
		}
		c.distant[key] = &distantFile{}
	}
	c.distant[key].used = c.now
	return c.distant[key]
}

// findHolders answers a member, at once or when the other sites have.
func (c *Coordinator) findHolders(asker caller, from wire.Addr, m *wire.FindHolders) {
	member := c.tracker.Member(from)
	here := c.finder.answer(c.now, c.tracker, member.Rack, member.Rank, m)
	if len(here.Addrs) == 0 && c.regrouping(c.now) && (here.Unsure || c.coverage.Awaited() > 0) {
		asker.postpone() // A holder may be about to report.
		return
	}
	if len(here.Addrs) > 0 || len(c.sites) == 0 || !c.table.Pools() && !m.NoOrigin {
		asker.answer(here)
		return
	}
	f := c.distantFile(m.Key)
	if len(f.askers) == maxAskers {
		asker.postpone()
		return
	}
	life := holdersLife
	if len(f.pending) > 0 {
		life = 2 * distantPatience // In the second half, askers do not wait for a site that has been silent.
	}
	if c.now.Sub(f.asked) > life {
		f.asked, f.pending, f.found = c.now, nil, wire.Holders{Key: m.Key}
		for _, site := range c.sites {
			if site.Send(m) {
				f.pending = append(f.pending, site.Name)
			}
		}
	}
	f.found.Unsure, f.found.Coming, f.askers = here.Unsure, here.Coming, append(f.askers, asker)
	if c.answerAskers(f); len(f.askers) == 1 {
		c.searches = append(c.searches, f)
	}
}

// foundElsewhere takes another site's answer.
func (c *Coordinator) foundElsewhere(site string, m *wire.Holders) {
	f := c.distant[m.Key]
	if f == nil || !slices.Contains(f.pending, site) {
		return
	}
	f.pending = slices.DeleteFunc(f.pending, func(name string) bool { return name == site })
	if len(m.Addrs) > 0 {
		f.pending, f.found.Addrs, f.found.Site = nil, m.Addrs, site
	}
	c.answerAskers(f)
}

// reviewSearches answers the members for whom other sites have taken too long.
func (c *Coordinator) reviewSearches() {
	c.searches = slices.DeleteFunc(c.searches, func(f *distantFile) bool {
		c.answerAskers(f)
		return len(f.askers) == 0
	})
}

func (c *Coordinator) answerAskers(f *distantFile) {
	found := f.found.Site != ""
	if !found && len(f.pending) > 0 && c.now.Sub(f.asked) < distantPatience {
		return
	}
	// A site that is still being dialled has not been asked. A later search asks it.
	dialling := c.now.Sub(c.began) < 2*distantPatience && slices.ContainsFunc(c.sites, (*federation.Site).Unknown)
	if dialling && !found {
		f.asked = time.Time{}
	}
	for _, asker := range f.askers {
		if dialling && !found {
			asker.postpone()
		} else {
			asker.answer(new(f.found))
		}
	}
	f.askers = nil
}

// cross lets a member read some bytes from another site.
func (c *Coordinator) cross(asker caller, m *wire.Crossing) {
	if !slices.ContainsFunc(c.sites, func(s *federation.Site) bool { return s.Name == m.Site }) {
		asker.postpone() // The member had its holders from an earlier coordinator, and gives them up in the end.
		return
	}
	f := c.distantFile(m.Key)
	f.crossed += m.Bytes
	asker.answer(&wire.CrossingReply{Wait: c.table.Reserve(c.now, m.Site, m.Bytes), Crowded: f.crossed > m.Key.Size})
}
