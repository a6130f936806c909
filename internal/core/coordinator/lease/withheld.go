package lease

import (
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// suspectWait is how long a suspect has to deliver a file before the site plans without it. The suspicion may date from
// an earlier file, and from a fault that is over.
const suspectWait = 3 * time.Second

// socketsHold is how much of a response can be sent to a process that reads nothing, by Linux's default buffers at both ends.
const socketsHold = 10 << 20

// allowForWithheld plans a file without its holders that are out of reach, once nothing else can be fetched. Their
// pieces cost slack like those of any silent member. But they have been waited for long enough to be a tail, so a file
// that has no slack, or a last part that fits under the origin bound, is fetched again even so. After Config.GiveUpAfter
// they are dead, and so is the rest.
func (p *plan) allowForWithheld(n *need) {
	// A holder is out of reach only once it has supplied nothing for Config.DeadAfter.
	reach := n.Reach(p.now, p.cfg.GiveUpAfter-p.cfg.DeadAfter)
	if reach != nil {
		n.away = reach.Away
	}
	// What only a cache holds keeps the rest from being fetched; see aheadOfAskers.
	blocks := func(h *availability.Holding) bool {
		return h.Helping == wire.Cached && !reach.Tally.Once.IsSuperSet(h.Held())
	}
	if reach == nil || len(reach.Tally.Wanters) == 0 || (!n.tally.Paid.All() && !slices.ContainsFunc(n.away, blocks)) {
		n.watch.withheldSince = time.Time{}
		return
	}
	if n.watch.withheldSince.IsZero() {
		n.watch.withheldSince = p.now
	}
	if p.now.Sub(n.watch.withheldSince) < suspectWait {
		return
	}
	free := n.tally.Paid.Difference(reach.Tally.Paid)
	waits := !n.Key.Tiny()
	if waits {
		free.InPlaceDifference(reach.Withheld)
	}
	n.tally, n.withheldBy = reach.Tally, reach.Holders
	n.budget.Excuse(free)
	if waits && reach.Withheld.Any() && reach.Tally.Once.Union(reach.Withheld).All() {
		n.lastPart = n.budget.AllowLastPart(reach.Withheld.Difference(p.leased(n.File, (*lease).brings)))
	}
}

// writeOffDormant drops the leases of dormant members. The origin may have sent each into its fetcher's socket. So
// where fetching those pieces again would pass the bound, the leases stay, and keep them paid until the member is dead.
func (t *Table) writeOffDormant() {
	var over []*lease
	for _, l := range t.leases {
		if l.to.Dormant() && !t.withholds(l) {
			over = append(over, l)
		}
	}
	if len(over) > 0 {
		t.writeOff(func(l *lease) bool { return slices.Contains(over, l) })
	}
}

func (t *Table) withholds(l *lease) bool {
	f := t.cfg.Tracker.File(l.Key)
	if f == nil || !l.fetches() || l.Key.Tiny() {
		return false
	}
	replaced := f.Tally().Once.Union(t.leased(f, (*lease).brings))
	var lost int64
	for _, l := range t.leasesOf[l.Key] {
		if l.fetches() && l.to.Dormant() {
			lost += min(f.Bytes(f.Run(l.First, l.Count).Difference(replaced)), socketsHold)
		}
	}
	return lost > 0 && !t.book.Survives(l.Key, lost)
}

// withheldAdvice names the holder that a file waits for, and the way out.
func (n *need) withheldAdvice() string {
	m := n.withheldBy[0]
	why := "which sends nothing; check the firewall between the machines, and its disk"
	if m.Dormant() {
		why = "which seems to be paused, or unable to connect"
	}
	return fmt.Sprintf("they are on %s, %s. Fetching them again would pass the origin bound, "+
		"so that waits for --give-up-after, or for `kettle give-up`", m.Addr, why)
}
