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
	// distantPatience is how long the other sites have to name holders. A member repeats its question meanwhile.
	distantPatience = time.Second
	// distantLife is how long it is remembered what the ranges of a file have cost, and maxDistant for how many files.
	distantLife = time.Minute
	maxDistant  = 1 << 12
)

// distantFiles are those that members have lately looked for in other sites.
type distantFiles map[source.Key]*distantFile

type distantFile struct {
	// The latest search began at asked. Its askers wait for the pending sites, or for the first that has holders.
	asked   time.Time
	askers  []wire.Addr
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
func (c *Coordinator) findHolders(asker wire.Addr, m *wire.FindHolders) {
	member := c.tracker.Member(asker)
	here := c.finder.answer(c.now, c.tracker, member.Rack, member.Rank, m)
	if len(here.Addrs) == 0 && c.regrouping(c.now) && (here.Unsure || c.coverage.Awaited() > 0) {
		return // A holder may be about to report, and the member asks again.
	}
	if len(here.Addrs) > 0 || len(c.sites) == 0 || !c.table.Pools() && !m.NoOrigin {
		c.send(asker, here)
		return
	}
	f := c.distantFile(m.Key)
	life := holdersLife
	if len(f.pending) > 0 {
		life = 2 * distantPatience // The second half is for the askers to come back.
	}
	if c.now.Sub(f.asked) > life {
		f.asked, f.pending, f.found = c.now, nil, wire.Holders{Key: m.Key}
		for _, site := range c.sites {
			if site.Send(m) {
				f.pending = append(f.pending, site.Name)
			}
		}
	}
	if f.found.Unsure = here.Unsure; !slices.Contains(f.askers, asker) {
		f.askers = append(f.askers, asker)
	}
	c.answerAskers(f)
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

func (c *Coordinator) answerAskers(f *distantFile) {
	dialling := c.now.Sub(c.began) < 2*distantPatience && slices.ContainsFunc(c.sites, (*federation.Site).Unknown)
	if f.found.Site == "" && (dialling || len(f.pending) > 0 && c.now.Sub(f.asked) < distantPatience) {
		return
	}
	for _, asker := range f.askers {
		c.send(asker, new(f.found))
	}
	f.askers = nil
}

// cross lets a member read some bytes from another site.
func (c *Coordinator) cross(reader wire.Addr, m *wire.Crossing) {
	if !slices.ContainsFunc(c.sites, func(s *federation.Site) bool { return s.Name == m.Site }) {
		return
	}
	f := c.distantFile(m.Key)
	f.crossed += m.Bytes
	c.send(reader, &wire.CrossingReply{ID: m.ID, Wait: c.table.Reserve(c.now, m.Site, m.Bytes), Crowded: f.crossed > m.Key.Size})
}
