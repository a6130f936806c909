// Package coordinator is the office that one node of each site holds. It reads
// the members' reports into the census, and from it grants leases, shares
// lookups and introduces peers. All of its state is soft.
//
// The package does no I/O and reads no clock.
package coordinator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/lease"
	"github.com/kettle-swarm/kettle/internal/lookup"
	"github.com/kettle-swarm/kettle/internal/muster"
	"github.com/kettle-swarm/kettle/internal/remote"
	"github.com/kettle-swarm/kettle/internal/site"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config is what a coordinator needs beyond its roster.
type Config struct {
	Self    wire.Addr
	Site    string
	Remotes map[string][]wire.Addr
	WANRate int64
	// OriginLimit is in bytes a second; see lease.Config.
	OriginLimit int64
	Dialer      wire.Dialer
	Rand        *rand.Rand
}

// Coordinator lives for as long as its node leads one roster.
type Coordinator struct {
	cfg     Config
	roster  *site.Roster
	census  *census.Census
	sites   remote.Sites
	table   *lease.Table
	desk    *lookup.Desk
	board   *muster.Board
	mesh    mesh
	standby standby
	alarms  []string // of source keys with two identifiers

	dispatched uint64 // the last round of leases sent

	now    time.Time // of the input being handled
	urgent bool      // something has happened that should not wait for a tick
}

// New takes office, with whatever copy the last coordinator left this node.
func New(now time.Time, cfg Config, roster *site.Roster, inherited Copy) *Coordinator {
	c := &Coordinator{
		cfg: cfg, roster: roster, census: census.New(), sites: remote.New(cfg.Dialer, cfg.Remotes),
		mesh: newMesh(), standby: standby{began: now}, now: now,
	}
	c.table = lease.New(lease.Config{
		Site: cfg.Site, Census: c.census, Sites: c.sites, WANRate: cfg.WANRate, Rand: cfg.Rand, Send: c.Send,
		OriginLimit: cfg.OriginLimit,
	})
	c.inherit(inherited.Handover())
	c.desk = lookup.New(c)
	c.board = newBoard(c)
	return c
}

// Roster returns the roster that this coordinator leads.
func (c *Coordinator) Roster() *site.Roster { return c.roster }

// Resign ends the links that only a coordinator has. It returns the accounts, for
// whoever comes next.
func (c *Coordinator) Resign() Copy {
	c.sites.Close()
	return c.standby.sent
}

// Send sends a message to a member, if it has a session.
func (c *Coordinator) Send(to wire.Addr, m wire.Message) {
	if member := c.roster.Member(to); member != nil && member.Link != nil {
		member.Link.Send(m)
	}
}

// Canvass implements lookup.Site.
func (c *Coordinator) Canvass(recall *wire.Recall, abroad bool) (asked int, everyone bool) {
	present, all := c.roster.Size()
	everyone = present == all && c.roster.Blocked(c.now) == ""
	for _, m := range c.roster.Present(present) {
		m.Link.Send(recall)
		asked++
	}
	for _, s := range c.sites {
		if abroad && s.Send(recall) {
			asked++
		} else if abroad && s.Unknown() {
			everyone = false
		}
	}
	return asked, everyone
}

// Receive takes a message from a member's session.
func (c *Coordinator) Receive(now time.Time, link wire.Link, m wire.Message) {
	from := c.roster.Sender(link)
	if from == nil {
		return
	}
	c.now = now
	switch m := m.(type) {
	case *wire.Report:
		c.report(from, m)
	case *wire.Standby:
		c.inherit(m)
	case *wire.Copied:
		c.standby.confirm(now, link, m.Round)
	case *wire.Goodbye:
		c.roster.Left(now, from)
	case *wire.Lookup:
		c.desk.Ask(now, from.Addr, m.Question)
	case *wire.Surplus:
		c.keep(from.Addr, m)
	case *wire.Withdraw:
		c.desk.Withdraw(from.Addr, m.Question)
	case *wire.Answer:
		c.desk.Answered(now, from.Addr, m)
	case *wire.Memory:
		c.desk.Remembered(now, from.Addr, m)
	case *wire.Card:
		c.board.Card(from.Addr, m)
	case *wire.Order, *wire.Survey:
		c.board.Receive(now, link, m)
	}
}

func (c *Coordinator) report(from *site.Member, r *wire.Report) {
	first := c.roster.Reported(c.now, from)
	c.absorb()
	m := c.census.Member(from.Addr)
	m.Rack, m.Neighbours, m.Behind = from.Rack, r.Neighbours, r.Behind
	m.Reported = c.now
	if first {
		c.census.Clear(m)
		c.desk.Forget(m.Addr)
		c.mesh.forget(m)
	}
	c.census.Accuse(m, r.Shunned)
	var met []*census.Member
	for _, h := range r.Holdings {
		old := m.Holding(h.Key)
		fresh := h.Want.Any() && (old == nil || !old.Want.Any() || old.State == wire.Unproven)
		f := c.census.Update(m, h)
		if f == nil {
			continue
		}
		if fresh {
			c.urgent = c.urgent || c.table.Idle()
			if waiting := c.table.Waiting(h.Key); waiting != "" {
				c.Send(m.Addr, &wire.Notice{Key: h.Key, Waiting: waiting})
			}
		}
		c.checkIdentifier(m.Addr, f, h)
		met = c.introduce(m, f, h, met)
	}
	if first {
		c.table.Adopt(c.now, m, r.Leases)
	}
	for _, ret := range r.Returns {
		c.table.Return(c.now, m, ret)
		c.urgent = true
	}
}

// absorb carries the roster's changes into everything that depends on them.
func (c *Coordinator) absorb() {
	for _, change := range c.roster.Changes() {
		m := c.census.Member(change.Addr)
		switch change.Presence {
		case site.Present:
			c.census.SetPresent(m, true)
		case site.Silent:
			c.census.SetPresent(m, false)
			c.table.Lapse(c.now, m)
			c.desk.Silent(m.Addr)
			c.urgent = true
		case site.Dead:
			c.table.Bury(m)
			c.census.Bury(m)
			c.board.Forget(m.Addr)
			c.desk.Forget(m.Addr)
			c.mesh.forget(m)
		}
	}
}

// Tick lets time pass.
func (c *Coordinator) Tick(now time.Time) {
	c.now, c.urgent = now, true
	c.desk.Tick(now)
	c.board.Tick(now)
	c.ripen()
	c.standby.passOverDeaf(now, c.table.Drafts() != 0)
	c.roster.Warnings = slices.Concat(c.sites.Warnings(), c.alarms)
	if blocked := c.roster.Blocked(now); blocked != "" && c.standby.overdue(now) {
		c.roster.Warnings = append(c.roster.Warnings, blocked)
	}
}

// Stalled says that this node itself did not run for a while.
func (c *Coordinator) Stalled(d time.Duration) {
	c.sites.Stalled(d)
	c.table.Stalled(d)
}

// Flush acts on the inputs since the last call.
func (c *Coordinator) Flush(now time.Time) {
	c.now = now
	c.absorb()
	if c.urgent {
		c.urgent = false
		c.plan(now)
	}
	if round := c.standby.confirmed(); c.table.Drafts() != 0 && round > c.dispatched && c.roster.Blocked(now) == "" {
		c.dispatched = round
		c.table.Dispatch(now, round)
	}
}

func (c *Coordinator) plan(now time.Time) {
	successors := c.successors()
	situation := lease.Situation{Blocked: c.roster.Blocked(now), Officers: []wire.Addr{c.cfg.Self}}
	if len(successors) > 0 {
		situation.Officers = append(situation.Officers, successors[0].Addr)
	}
	situation.Blind = situation.Blocked == "" && c.blind()
	situation.Awaiting = c.roster.Awaited() > 0
	for _, f := range c.census.Wanted() {
		c.prove(f)
	}
	c.sites.Poll(now, c.table.Plan(now, situation))
	c.roster.Intake = c.table.Intake(now)
	c.copyTo(successors)
}
