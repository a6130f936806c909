package lease

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
)

// Spot machines vanish together, and what they were fetching can be fetched again only out of the slack, until they are dead.
// So a file whose slack could not replace that is fetched by lasting machines: askers if there are any, and otherwise helpers.

// fragile reports whether the file's slack is too small to replace the pieces that may be on their way.
func (n *need) fragile() bool {
	return budget.Slack(n.Key.Size) < 2*uplink.MinSlots*n.Layout.PieceLength
}

// fetchForSpotAskers makes lasting helpers the fetchers of a fragile, public file that several spot machines want, and no other. The
// askers wait a moment for them, and otherwise go on by themselves.
func (p *plan) fetchForSpotAskers(n *need) {
	if n.tally.Askers.Lasting > 0 || len(n.fetchers) < 2 || n.source != nil || !n.fragile() || n.tally.Once.All() {
		return
	}
	if n.unranged || n.origin.IgnoresRange(p.now) || p.now.Before(p.helpers.pausedUntil) {
		return
	}
	lasting := func(m *availability.Member) bool { return !m.Spot && !slow(m) && !p.fetchers.resting(p.now, m) }
	if !slices.ContainsFunc(p.volunteers(), lasting) {
		return
	}
	team := p.helpers.team(p.now, n.Key)
	s := team.source
	awaited := s == nil
	if awaited {
		p.askForSource(n, team, true)
	} else if s.Usable() && s.Link == "" {
		fit := func(m *availability.Member) bool { return lasting(m) && p.sharesHub(m, team) }
		if helpers := p.recruit(n, team, min(2, n.Layout.Pieces()), fit); len(helpers) > 0 {
			n.fetchers, n.source = helpers, s
			return
		}
		awaited = len(team.invited) > 0
	}
	if awaited && p.now.Sub(n.watch.began) < reliefWait {
		n.fetchers = nil
	}
}
