package availability

import (
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A holder can be alive and yet out of reach for a long time: it is dormant, because it has been paused for longer than
// a silent machine lives, or it is a suspect, because a member that waits for it gets nothing. Its pieces stay paid.
// They are only withheld, and the budget says how many of them may be fetched again.

// Reach is a file as it looks without the holders that are out of reach.
type Reach struct {
	// Tally leaves those holders out, also of Paid.
	Tally *Tally
	// Withheld are the pieces that only they are known to hold, and Holders are those members.
	Withheld *bitset.BitSet
	Holders  []*Member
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

// GiveUpSuspects takes the operator's word that the present suspects are lost. They then count as accused.
func (t *Tracker) GiveUpSuspects() {
	for _, m := range t.order {
		if len(m.suspects) > 0 {
			m.givenUp = slices.Concat(m.givenUp, m.suspects)
			m.accused, m.suspects = slices.Concat(m.accused, m.suspects), nil
			m.recount()
		}
	}
}

// Reach returns the file without its holders that are out of reach, or nil if it has none.
func (f *File) Reach() *Reach {
	full := f.Tally()
	suspects := f.believed(func(m *Member) []wire.Addr { return m.suspects })
	suspects = slices.DeleteFunc(suspects, func(h *Holding) bool { return !h.Usable() })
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
	r := &Reach{Tally: rest.tally(f), Withheld: f.None()}
	alone := full.Paid.Difference(r.Tally.Paid)
	for _, h := range away {
		if pieces := alone.Intersection(h.Held()); pieces.Any() {
			r.Withheld.InPlaceUnion(pieces)
			r.Holders = append(r.Holders, h.Member)
		}
	}
	return r
}
