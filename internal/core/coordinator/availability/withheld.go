package availability

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A holder can be alive and yet out of reach for a long time. It is dormant if it has been paused for longer than a silent
// machine lives, stalled if its disk has hung for as long, and a suspect if a member that waits for it gets nothing. Its
// pieces stay paid. They are only withheld, and the budget says how many of them may be fetched again.

// debt is the wait for a member that is out of reach. It spans files and pulls, and only the member's progress ends it.
type debt struct {
	waited  time.Duration // in which some wanted piece was to be had from nobody else
	counted time.Time
	givenUp bool // by the operator
}

// maxDebtGap is the most that one round of planning adds to a debt. In a longer gap, nothing was asked of the member.
const maxDebtGap = time.Second

// overdue counts the time since the last call as waited, and reports whether the wait is over.
func (d *debt) overdue(now time.Time, patience time.Duration) bool {
	if !d.counted.IsZero() {
		d.waited += min(now.Sub(d.counted), maxDebtGap)
	}
	d.counted = now
	return d.givenUp || d.waited > patience
}

// Reach is a file as it looks without the holders that are out of reach.
type Reach struct {
	// Away are those holders' holdings. Tally leaves them out, also of Paid.
	Away  []*Holding
	Tally *Tally
	// Withheld are the pieces that only they may hold, and Holders are those members. Both leave out the members that
	// have been waited for long enough.
	Withheld *bitset.BitSet
	Holders  []*Member
}

// SetStalled records whether a member's disk has hung while it opens files, so that its unproven copies will stay so.
func (t *Tracker) SetStalled(m *Member, stalled bool) {
	if m.stalled != stalled {
		m.stalled, m.debt = stalled, debt{}
	}
}

// SetDormant says that a silent member is no longer waited for, except for what it is known to hold.
func (t *Tracker) SetDormant(m *Member) {
	m.present, m.dormant = false, true
	if m.state == incomplete {
		t.setState(m, unreported)
	}
	for _, h := range m.holdings { // Its next session starts with all that it wants.
		h.countWant(-1)
		h.Want = wire.Want{}
		if h.FromIndex { // See Need.
			h.State = wire.Sealed
		}
	}
	t.changes++
	m.recount()
}

// Dormant reports whether the member has been silent for long, on a machine that shows it to be alive.
func (m *Member) Dormant() bool { return m.dormant }

// Idle reports whether the member is known to receive no pieces, although it does not report.
func (m *Member) Idle() bool { return m.Left || m.dormant }

// GiveUpSuspects takes the operator's word that the present suspects and the stalled members are lost. The suspects then
// count as accused.
func (t *Tracker) GiveUpSuspects() {
	for _, m := range t.order {
		m.debt.givenUp = m.stalled
		for _, d := range m.debts {
			d.givenUp = true
		}
		if len(m.suspects) > 0 {
			m.accused, m.suspects = slices.Concat(m.accused, m.suspects), nil
			m.recount()
		}
	}
}

// stuck reports whether the holding is a copy that a hung disk keeps from being checked.
func (h *Holding) stuck() bool { return h.Member.stalled && h.State == wire.Unproven }

// Proving reports whether some member is checking its copy of the file, and its disk has not hung.
func (f *File) Proving() bool {
	return slices.ContainsFunc(f.Tally().Unproven, func(h *Holding) bool { return !h.stuck() })
}

// overdue reports whether a holding that is out of reach has been waited for long enough, by the site or by one of the askers.
func (h *Holding) overdue(now time.Time, patience time.Duration, askers []*Holding) bool {
	over := (h.Member.dormant || h.stuck()) && h.Member.debt.overdue(now, patience)
	for _, asker := range askers {
		if d := asker.Member.debts[h.Member.Addr]; d != nil && d.overdue(now, patience) {
			over = true
		}
	}
	return over
}

// Reach returns the file without its holders that are out of reach, or nil if it has none. Patience is how long each is waited for.
func (f *File) Reach(now time.Time, patience time.Duration) *Reach {
	full := f.Tally()
	suspects := f.believed(func(m *Member) []wire.Addr { return m.suspects })
	suspects = slices.DeleteFunc(suspects, func(h *Holding) bool { return !h.Usable() })
	for _, h := range full.Unproven {
		if h.stuck() && !slices.Contains(suspects, h) {
			suspects = append(suspects, h)
		}
	}
	away := slices.Clip(suspects)
	for _, h := range f.list(asSilent) {
		if h.Member.dormant {
			away = append(away, h)
		}
	}
	if len(away) == 0 {
		return nil
	}
	rest := f.sums
	rest.usable, rest.proven, rest.waiting, rest.paid = rest.usable.clone(), rest.proven.clone(), rest.waiting.clone(), rest.paid.clone()
	rest.wants = bag[wire.Want]{slices.Clone(rest.wants.values), maps.Clone(rest.wants.entries)}
	for _, h := range away {
		rest.replace(h.counted, counted{})
	}
	for as := asWanter; as <= asSealed && len(suspects) > 0; as++ {
		rest.lists[as] = slices.DeleteFunc(slices.Clone(rest.lists[as]), func(h *Holding) bool { return slices.Contains(suspects, h) })
	}
	r := &Reach{Away: away, Tally: rest.tally(f), Withheld: f.None()}
	alone := full.Paid.Difference(r.Tally.Paid)
	accusers := slices.DeleteFunc(slices.Clone(f.sums.lists[asAccuser]), func(h *Holding) bool { return slices.Contains(suspects, h) })
	for _, h := range away {
		pieces := alone
		if h.State != wire.Unproven || h.Member.dormant {
			pieces = alone.Intersection(h.Held())
		}
		if pieces.Any() && !h.overdue(now, patience, accusers) {
			r.Withheld.InPlaceUnion(pieces)
			r.Holders = append(r.Holders, h.Member)
		}
	}
	return r
}
