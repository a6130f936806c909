package site

// Term returns the latest term that this node has heard of.
func (e *Election) Term() uint64 { return e.memory.term }

// Announce tells every present member the latest term now, rather than in answer
// to its next report.
func (r *Roster) Announce() {
	for m := range r.all {
		if m.Present() {
			r.sendBeat(m)
		}
	}
}

// Carries reports whether the present members that agree to something are a majority.
func (r *Roster) Carries(agrees func(*Member) bool) bool {
	voted, votes := func(m *Member) bool { return !m.guest && m.Present() && agrees(m) }, 0
	for _, m := range r.members {
		if voted(m) {
			votes++
		}
	}
	return r.carried(votes, voted)
}
