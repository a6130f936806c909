package sim

import "slices"

// This file decides when a cut that is shorter than DeadAfter may cost a copy: if one side, with its newcomers, is over half of
// the site's size. That a node says it has gone on is not enough.

// tenure is what a machine brings to its side of a rift.
type tenure struct {
	// newcomer is set if it has run during the rift while no agreed roster on its disk listed it.
	newcomer bool
	// size is how many lasting machines its disk listed as agreed when the rift opened.
	size int
}

func (r *rift) noteTenures(s *place) {
	for _, m := range s.machines {
		if m.isNewcomer() {
			r.tenures[m] = tenure{newcomer: true}
		} else if _, noted := r.tenures[m]; !noted {
			r.tenures[m] = tenure{size: count(s.machines, func(other *machine) bool { return other.lasts() && m.hasAgreedOn(other) })}
		}
	}
}

func (m *machine) isNewcomer() bool { return m.process != nil && !m.hasAgreedOn(m) }

// hasAgreedOn reports whether an agreed roster on a machine's disk lists another.
func (m *machine) hasAgreedOn(other *machine) bool {
	saved := m.disk.roster
	unconfirmed := slices.Contains(saved.Members, other.addr) && slices.Contains(saved.Unconfirmed, other.addr)
	return saved.Edition.Number > 0 && slices.Contains(saved.Listed(), other.addr) && !unconfirmed
}

// wentOnWithNewcomers reports whether a machine has gone on without a majority, and the machines that it reaches were enough for that.
func (r *rift) wentOnWithNewcomers(m *machine) bool {
	if m.process == nil || !m.process.core.Seceded() {
		return false
	}
	var lasting, newcomers, size int
	for _, other := range m.site.machines {
		if other.process == nil || m.world.network.parts(m, other) {
			continue
		}
		size = max(size, r.tenures[other].size)
		if other.lasts() {
			lasting++
		}
		if other.lasts() && r.tenures[other].newcomer {
			newcomers++
		}
	}
	return newcomers > 0 && size > 0 && 2*lasting > size
}
