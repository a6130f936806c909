package core

import "time"

// A coordinator on a choked link is worse than a dead one: the pieces that it has asked
// for drown its members' reports, while enough of its beats get out to keep them from
// replacing it. Reports alone would fit through almost any link. So a coordinator that
// stops hearing its site stops its own download, and only its own pull waits.
//
// Going deaf with pieces on their way is an alarm, and has two effects:
//
//   - The swarm is hushed for a spell, which empties the link of its neighbours' pieces.
//   - The coordinator is strained for a while, which keeps leases from filling it again.

const (
	// minSpell outlasts the retransmissions that a cleared link still owes.
	minSpell = 2 * time.Second
	maxSpell = 32 * time.Second
	// relapseWithin is how soon a download that has resumed would choke the link again.
	relapseWithin = 4 * time.Second
	// strainedFor covers any spell that an alarm begins.
	strainedFor = maxSpell
	// futileFor is how long hushing is not tried again, once it has not helped.
	futileFor = maxSpell
)

// hush decides when the node stops its download for its office.
type hush struct {
	on bool
	// began and spell describe the last time that it did.
	began time.Time
	spell time.Duration

	deaf    bool      // as of the last review
	alarmed time.Time // the last alarm
	// futile is when it last went deaf although hushed, and so for some other reason.
	futile time.Time
}

// putOfficeFirst hushes the swarm and lets it resume.
func (m *Member) putOfficeFirst() {
	roster, intake := m.election.Roster(), m.election.Intake()
	deaf := roster != nil && roster.Deaf(m.now)
	m.hush.review(m.now, deaf, m.swarm.Asking() || len(m.leases) > 0, intake.Origin || intake.Remote)
	m.swarm.Hush(m.hush.on)
	if m.office != nil {
		m.office.Strained = m.hush.strained(m.now)
	}
}

// review begins and ends spells. Asking says whether pieces are on their way to this
// node, and leasing whether any are entering the site.
func (h *hush) review(now time.Time, deaf, asking, leasing bool) {
	wentDeaf := deaf && !h.deaf
	h.deaf = deaf
	alarm := wentDeaf && asking
	if alarm {
		h.alarmed = now
	}
	switch age := now.Sub(h.began); {
	case !h.on:
		if alarm && now.Sub(h.futile) > futileFor {
			h.begin(now)
		}
	case age <= minSpell: // The link has yet to clear, so nothing can be concluded.
	case wentDeaf:
		h.on, h.futile = false, now
	case age > h.spell: // Even if it is still deaf: a minority must go on trading.
		h.on = false
	case !deaf && !leasing: // The site has no need of its coordinator just now.
		h.on = false
	}
}

// begin starts a spell. It doubles with each relapse, so that a long download seldom
// holds the site up.
func (h *hush) begin(now time.Time) {
	spell := minSpell
	if relapse := now.Sub(h.began) <= h.spell+relapseWithin; relapse {
		spell = min(2*h.spell, maxSpell)
	}
	h.on, h.began, h.spell = true, now, spell
}

// strained reports whether the node's link may be choked, hushed or not.
func (h *hush) strained(now time.Time) bool { return now.Sub(h.alarmed) <= strainedFor }
