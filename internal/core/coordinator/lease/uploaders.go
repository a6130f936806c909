package lease

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
)

// A fetched piece helps the site only once its fetcher has passed it on. Each member reports whether its uplink is
// proven, slow, or neither. Pieces that no proven uploader holds are at risk: if their holders turn out to be slow,
// they must be fetched again out of the file's slack.

// SlowBelow returns the rate under which an uplink is slow for the site, given the median of the members' rates. That
// is a tenth of the median. But an uplink that cannot pass on what one lease brings is slow however slow the rest are,
// and one that carries a quarter of the origin link is good enough however fast they are.
func (t *Table) SlowBelow(median int64) int64 {
	origin := t.origin.Throughput()
	if origin == 0 {
		return median / 10
	}
	return min(max(median/10, origin/uplink.MinSlots), origin/4)
}

func proven(h *availability.Holding) bool { return h.Member.Uplink.Proven }

func slow(m *availability.Member) bool { return m.Uplink.Slow }

// shared reports whether several members want the file, and so wait for each other's pieces.
func (n *need) shared() bool { return len(n.tally.Wanters) > 1 || n.source != nil }

// uploadHandicap returns the handicap, in leases, that a member gets for its uplink when a fetcher is chosen. An
// unproven member gets little or none, unless the file's slack could not replace what it would fetch.
func (p *plan) uploadHandicap(m *availability.Member, n *need) int {
	switch {
	case !n.shared() || m.Uplink.Proven:
		return 0
	case slow(m), p.wholeOnly(n) && !n.tally.Twice.IsSuperSet(m.Holding(n.Key).Held()): // It has yet to pass on what it has.
		return 2 * uplink.MaxSlots
	case !n.anyProven:
		return 0
	case n.overexposed():
		return uplink.MinSlots / 2
	default:
		return 1
	}
}

const (
	// unprovenWait is how long the origin link waits for some member to pass its pieces on, once none may be given more.
	unprovenWait = time.Second
	// companyWait is how long a lone asker may only be the first of several that ask together.
	companyWait = 250 * time.Millisecond
)

// allowance returns how many more pieces of a file a member may be given. Until it has proved its uplink, the slack must be able
// to replace all that only it has or is fetching. Its port may pass small messages and no pieces.
func (p *plan) allowance(n *need, h *availability.Holding) int {
	lone := len(n.tally.Wanters) < 2 && (p.cfg.Tracker.Size() == 1 || p.now.Sub(n.watch.began) > companyWait)
	if proven(h) || lone || n.source != nil || n.Key.Tiny() || p.wholeOnly(n) {
		return n.Layout.Pieces()
	}
	if p.fetchers.records[h.Member] == nil {
		return max(1, int(n.budget.Left()/n.Layout.PieceLength))
	}
	alone := p.leased(n.File, func(l *lease) bool { return l.to == h.Member && l.fetches() })
	alone.InPlaceUnion(h.Held())
	alone.InPlaceDifference(n.tally.Twice)
	return max(flag(alone.None()), int((n.budget.Left()-n.Bytes(alone))/n.Layout.PieceLength))
}

// chooseWithinAllowance is choose for a lease on the origin, which it shortens to the fetcher's allowance. If nobody passes
// anything on, no choice is better than another, and the allowances are lifted.
func (p *plan) chooseWithinAllowance(o *offer, eligible func(*availability.Holding) bool) *availability.Member {
	w := o.watch
	if to := p.chooseFetcher(o.need, func(h *availability.Holding) bool { return eligible(h) && p.allowance(o.need, h) > 0 }); to != nil {
		w.exhaustedSince = time.Time{}
		o.lease.Count = min(o.lease.Count, p.allowance(o.need, to.Holding(o.Key)))
		return to
	}
	to := p.chooseFetcher(o.need, eligible)
	if to != nil && w.exhaustedSince.IsZero() {
		w.exhaustedSince = p.now
	}
	if p.now.Sub(w.exhaustedSince) < unprovenWait {
		return nil
	}
	return to
}

// overexposed reports whether the slack could not replace what is at risk of the file, and one more piece.
func (n *need) overexposed() bool { return !n.budget.AffordsOptional(n.exposed + n.Layout.PieceLength) }

// risk ranks a file by how much of it would be exposed after one more lease, in thousandths. It is zero while the slack
// could replace all of that. Lower is better.
func (p *plan) risk(n *need) int64 {
	const whole = 1000
	exposed := n.exposed
	if !n.anyProven {
		exposed += n.Layout.PieceLength // So a small file waits for a proven uploader, while there is other work.
	}
	switch {
	case !n.overexposed() || p.cfg.Tracker.Size() == 1:
		return 0
	case !n.shared() && !n.Key.Tiny():
		return whole - 1 // The others may never ask, so a lone asker finishes its files one by one from here on.
	default:
		return whole * exposed / n.Key.Size
	}
}
