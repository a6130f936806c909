package member

import "time"

// A coordinator on a choked link is worse than a dead one: the pieces that it has asked
// for drown its members' reports, while enough of its beats get out to keep them from
// replacing it. Reports alone would fit through almost any link. So a coordinator that
// stops hearing its site stops its own download, and only its own pull waits.

const (
	// minHush outlasts the retransmissions that a cleared link still owes.
	minHush = 2 * time.Second
	// Trouble that takes so many spells to come back counts as new.
	forgetAfter = 5
)

// hush is the last time that the node stopped its download for its office.
type hush struct {
	began time.Time
	// spell doubles while the trouble keeps coming back, so that a long download
	// holds the site up only a few times.
	spell time.Duration
	on    bool
	deaf  bool // as of the last tick
}

// putOfficeFirst hushes the swarm and lets it resume.
func (m *Member) putOfficeFirst() {
	roster, intake := m.election.Roster(), m.election.Intake()
	deaf := roster != nil && roster.Deaf(m.now)
	m.hush.review(m.now, deaf, m.swarm.Asking(), intake.Origin || intake.Remote)
	m.swarm.Hush(m.hush.on)
}

// review begins a spell as the coordinator goes deaf with pieces on their way, and ends
// it early once the site leases nothing. If the coordinator stays deaf, its link was
// not the cause: the spell runs out, and a minority goes on trading.
func (h *hush) review(now time.Time, deaf, asking, leasing bool) {
	switch age := now.Sub(h.began); {
	case h.on:
		h.on = age <= minHush || (age <= h.spell && (deaf || leasing))
	case deaf && !h.deaf && asking:
		if age > forgetAfter*h.spell {
			h.spell = 0
		}
		h.on, h.began, h.spell = true, now, max(minHush, 2*h.spell)
	}
	h.deaf = deaf
}
