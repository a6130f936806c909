package member

import "time"

// A coordinator on a choked link is worse than a dead one: the pieces that it has asked
// for drown its members' reports, while enough of its beats get out to keep them from
// replacing it. Reports alone would fit through almost any link. So a coordinator that
// stops hearing its site stops its own download, and only its own pull waits.

const (
	// minHush outlasts the retransmissions that a cleared link still owes.
	minHush = 2 * time.Second
	maxHush = 32 * time.Second
	// relapseWithin is how soon a download that has resumed would choke the link again.
	relapseWithin = 4 * time.Second
)

// hush is the last time that the node stopped its download for its office.
type hush struct {
	began time.Time
	// spell doubles with each relapse, so that a long download seldom holds the site up.
	spell time.Duration
	on    bool
	deaf  bool // as of the last tick
	// lapsed is when it last went deaf with pieces on their way, and acquitted when it
	// last did so although hushed, and so for some other reason.
	lapsed, acquitted time.Time
}

// putOfficeFirst hushes the swarm and lets it resume.
func (m *Member) putOfficeFirst() {
	roster, intake := m.election.Roster(), m.election.Intake()
	deaf := roster != nil && roster.Deaf(m.now)
	m.hush.review(m.now, deaf, m.swarm.Asking() || len(m.leases) > 0, intake.Origin || intake.Remote)
	m.swarm.Hush(m.hush.on)
	if m.office != nil {
		m.office.Strained = m.now.Sub(m.hush.lapsed) <= maxHush
	}
}

// review begins a spell as the coordinator goes deaf with pieces on their way, and ends
// it early once the site leases nothing. If the coordinator stays deaf, its link was
// not the cause: the spell runs out, and a minority goes on trading.
func (h *hush) review(now time.Time, deaf, asking, leasing bool) {
	age, lapse := now.Sub(h.began), deaf && !h.deaf
	if h.deaf = deaf; lapse && asking {
		h.lapsed = now
	}
	switch {
	case h.on && age <= minHush:
	case h.on && lapse:
		h.on, h.acquitted = false, now
	case h.on:
		h.on = age <= h.spell && (deaf || leasing)
	case lapse && asking && now.Sub(h.acquitted) > maxHush:
		if age > h.spell+relapseWithin {
			h.spell = 0
		}
		h.on, h.began, h.spell = true, now, min(max(minHush, 2*h.spell), maxHush)
	}
}
