package membership

import "slices"

// An addition, or the undo of a drain, ends only once the site would remember it. These are the degrees of that.

// Announce reports whether the next coordinator would know what a member keeps: a majority has it in its roster, and so have
// the present members that are first in line. Those that lack it are told at once, and asked to answer.
func (r *Roster) Announce(keeper *Entry) (known bool) {
	undoing := keeper.retired && !keeper.stated.Drained // No majority has accepted the undo yet.
	return !r.cfg.Self.IsValid() || r.announce(keeper.listed) && !undoing && keeper.role != nonVoter
}

// announce is Announce for the changes of the roster up to some place in its log.
func (r *Roster) announce(listed int) (known bool) {
	if !r.cfg.Self.IsValid() {
		return true
	}
	for _, m := range r.Stewards() {
		// One that has yet to answer is not asked again, so that a thousand additions cost few more heartbeats than one.
		if m.knows < listed && !m.prompted && !m.nextHeartbeat.IsZero() && !r.abridged {
			m.prompted = true
			r.sendHeartbeat(m)
		}
	}
	has := func(m *Entry) bool { return m.Addr == r.cfg.Self || m.knows >= listed }
	lacks := func(m *Entry) bool { return !has(m) }
	if r.large() { // Any one of the stewards may be the only one that the majority has left.
		return r.agreed() && !slices.ContainsFunc(r.Stewards(), lacks)
	}
	return r.agreed() && !slices.ContainsFunc(r.Present(heirs), lacks) && r.hasQuorum(has)
}

// Saved reports whether what has been announced of a member would also outlast a power cut of the whole site.
func (r *Roster) Saved(keeper *Entry) bool {
	has := func(m *Entry) bool { return m.saves >= keeper.listed }
	if r.large() {
		return !slices.ContainsFunc(r.Stewards(), func(m *Entry) bool { return !has(m) })
	}
	return !r.cfg.Self.IsValid() || len(r.members) == 1 || r.hasQuorum(has)
}

// Enrolled reports whether the site would at least remember a member after a power cut, and so deny nothing without it.
func (r *Roster) Enrolled(member *Entry) bool {
	has := func(m *Entry) bool { return m.everSaves >= member.enrolled }
	if r.large() {
		return 2*len(slices.DeleteFunc(slices.Clone(r.Stewards()), has)) < len(r.Stewards())
	}
	return r.Saved(member) || r.hasQuorum(has)
}

// TakePrompt reports, once, that the last heartbeat has asked for a report at once.
func (e *Election) TakePrompt() (prompted bool) {
	prompted, e.session.heartbeat.Prompt = e.session.heartbeat.Prompt, false
	return prompted
}
