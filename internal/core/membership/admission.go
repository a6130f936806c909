package membership

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A site that is full turns newcomers away, and keeps its members.

func (c *Config) maxMembers() int { return min(cmp.Or(c.MaxMembers, LargestSite), LargestSite) }

// admits reports whether there is room for a node that wants to join. There always is for one that the roster lists. The missing
// keep their places, unless the site has no majority without their replacements.
func (r *Roster) admits(now time.Time, addr wire.Addr) bool {
	taken := len(r.members)
	if !r.hasMajority && now.Sub(r.began) > silenceTimeout(r.pulse()) {
		taken = max(len(r.sessions), taken/2)
	}
	return r.members[addr] != nil || taken < r.cfg.maxMembers() || r.cfg.isSeed(addr)
}

// turnedAway has a node wait before it asks again, and say why.
func (e *Election) turnedAway(now time.Time, limit int) {
	advice := "divide it into two sites"
	if limit < LargestSite {
		advice = "raise its daemons' limit on open files"
	}
	why := fmt.Sprintf("site %q is full: its coordinator, %s, takes at most %d machines; %s", e.cfg.Name, e.session.coordinator, limit, advice)
	e.session.close()
	e.endSearch()
	e.beginSearch(now, e.session.coordinator)
	e.search.began, e.search.refusal = now.Add(fullPause+spread(e.cfg.Self, fullPause)), why
}

// shuffle puts some addresses in an order that is this node's own.
func (c *Config) shuffle(addrs []wire.Addr) []wire.Addr {
	own, order := Rank(c.Self)|1, make(map[wire.Addr]uint64, len(addrs))
	for _, addr := range addrs {
		order[addr] = Rank(addr) * own
	}
	slices.SortFunc(addrs, func(a, b wire.Addr) int { return cmp.Compare(order[a], order[b]) })
	return addrs
}

// spread returns a node's own time within some period, so that a crowd does not act at once.
func spread(addr wire.Addr, period time.Duration) time.Duration {
	return time.Duration(float64(Rank(addr)) / math.MaxUint64 * float64(period))
}
