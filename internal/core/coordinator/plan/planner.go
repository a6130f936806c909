// Package plan arranges the machines that ask for a warm release in two trees, each of which carries every other piece.
//
// When a release spreads from a few holders, every port must be full from the first moment to the last. A mesh fills its
// links only once neighbours hold different pieces, and that backlog is still there at the end. In the trees (trees.go) each
// machine and each rack receives one copy and sends at most one, and the last machine is only a few pieces behind the first.
//
// A plan takes in machines that ask near its start, and replaces one that has stopped (broadcast.go). One that lags or asks late goes
// to the edge of the trees (edge.go), and a holder that is slow, busy or lost gives way to another (holders.go). If too many lag or
// ask late, the plan ends for good, and the mesh, whose links have stayed open, does the rest. So a plan can cost time, but decides
// nothing else. journal/planned-trees.md and journal/the-edge-of-a-plan.md have the measurements.
//
// The package does no I/O and reads no clock.
package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// graveShare is the share of its parent's intake under which a link is worth ending an earlier coordinator's plan for.
const graveShare = 0.7

// Planner has the broadcasts of one site.
type Planner struct {
	// MayUse, if set, says whether a release's plan may start at a holder.
	MayUse func(release uint64, holder *availability.Member) bool

	send       func(wire.Addr, wire.Message)
	ended      func(Ending)
	broadcasts []*broadcast // in the order in which they were first asked for
	byRelease  map[uint64]*broadcast
}

// Ending says why a plan has ended before its release was complete.
type Ending struct {
	Members int
	Lasted  time.Duration
	Cause   string
	// Machine is the one that the cause speaks of, if it speaks of one.
	Machine wire.Addr
}

// New returns a planner that sends its plans to members with one function, and reports their ends to another, which may be nil.
func New(send func(wire.Addr, wire.Message), ended func(Ending)) *Planner {
	return &Planner{send: send, ended: ended, byRelease: map[uint64]*broadcast{}}
}

// Reported takes a holding that has just been reported.
func (p *Planner) Reported(h *availability.Holding) {
	if !h.Wants() || !wire.Plannable(h.File().Key) {
		return
	}
	b := p.byRelease[h.Want.Release]
	if b == nil {
		if holders := len(h.File().Tally().Sealed); holders == 0 || holders > maxHolders || h.Held().Any() {
			return
		}
		b = p.add(h.Want.Release)
	}
	b.asks(h)
}

func (p *Planner) add(release uint64) *broadcast {
	b := &broadcast{release: release, send: p.send, report: p.ended, places: map[*availability.Member]*place{}}
	p.broadcasts, p.byRelease[release] = append(p.broadcasts, b), b
	return b
}

// Running reports whether a release follows a plan.
func (p *Planner) Running(release uint64) bool {
	return p.byRelease[release] != nil && p.byRelease[release].phase == running
}

// Failing takes a member's complaint.
func (p *Planner) Failing(now time.Time, m *availability.Member, complaint *wire.PlanFailing) {
	b := p.byRelease[complaint.Release]
	if b == nil || b.phase != running || b.places[m] == nil {
		p.disown(m, complaint)
		return
	}
	switch own := b.places[m]; {
	case complaint.Trouble == wire.StripeStopped:
		b.suspect(now, slices.Concat(own.ancestors(0), own.ancestors(1)))
	case complaint.Trouble == wire.SlowSource && b.pardons < maxNewTops:
		b.port = max(b.port, float64(complaint.Rate))
	case complaint.Trouble != wire.Lagging, own.atEdge():
	case complaint.Laggard.IsValid():
		b.judgeLag(now, own, complaint)
	default:
		b.end("a machine's stripe stopped for long, or the machine was paused", m.Addr)
	}
}

// disown answers a complaint of a plan that has ended, or that an earlier coordinator made. Nobody can mend that plan, so a member
// whose stripe has stopped leaves it. Those below a slow link do not know that they wait for it, so then all do.
func (p *Planner) disown(m *availability.Member, complaint *wire.PlanFailing) {
	ended := &wire.Plan{Release: complaint.Release}
	switch {
	case complaint.Trouble == wire.StripeStopped:
		p.send(m.Addr, ended)
	case complaint.Laggard.IsValid() && float64(complaint.Rate) < graveShare*float64(complaint.Intake) && p.byRelease[complaint.Release].unplanned():
		var lead *availability.File // which most wait for
		for h := range m.Holdings() {
			if f := h.File(); h.Wants() && h.Want.Release == complaint.Release &&
				(lead == nil || cmp.Or(cmp.Compare(len(f.Tally().Wanters), len(lead.Tally().Wanters)), f.Key.Compare(lead.Key)) > 0) {
				lead = f
			}
		}
		if lead == nil {
			return
		}
		for _, h := range lead.Tally().Wanters {
			p.send(h.Member.Addr, ended)
		}
	}
}

// Review looks for members and holders that have finished or stopped. Call it at each tick, and when a member's presence changes.
func (p *Planner) Review(now time.Time) {
	p.broadcasts = slices.DeleteFunc(p.broadcasts, func(b *broadcast) bool {
		if b.review(now); len(b.files) > 0 {
			return false
		}
		delete(p.byRelease, b.release)
		return true
	})
	for _, b := range p.broadcasts {
		if b.phase == running {
			b.reviewPaces()
			b.chooseHolders(p.policyFor(b))
		}
		if b.phase == running && !b.changed {
			b.reviewStragglers(now)
		}
	}
}

func (p *Planner) policyFor(b *broadcast) holderPolicy {
	return holderPolicy{load: p.load, mayUse: func(m *availability.Member) bool { return p.MayUse == nil || p.MayUse(b.release, m) }}
}

// load counts the broadcasts that a holder could supply.
func (p *Planner) load(holder *availability.Member) (count int) {
	for _, b := range p.broadcasts {
		if len(b.files) > 0 && sealed(holder, b.files[0]) {
			count++
		}
	}
	return count
}

// Flush sends the members whose parents have changed their new plans.
func (p *Planner) Flush(now time.Time) {
	for _, b := range p.broadcasts {
		b.asked, b.now = cmp.Or(b.asked, now), now
		b.judgeSuspects(now)
		if b.phase == gathering && b.changed && b.worthPlanning() {
			b.phase, b.began = running, now
		}
		if b.phase == running && b.changed && b.mayRearrange(now) {
			b.chooseHolders(p.policyFor(b))
		}
		if b.phase != running {
			b.changed = false
		} else if b.changed && b.mayRearrange(now) {
			b.rearrange(now)
		}
	}
}
