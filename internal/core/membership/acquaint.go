package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// When most of a large site vanishes, the head of the line may go with it, and each survivor then coordinates itself. So that they
// can find each other, every member is sent the addresses of all members, once, soon after it has joined. That list is never
// brought up to date, and need not be: of any two members, the one with the later list knows the other.

// acquainter is the coordinator's end of that.
type acquainter struct {
	list     *wire.Acquaintances // or nil
	listedAt time.Time
}

// acquaint sends the list to some of the members that lack one. Many share each, so that they can pass it to each other.
func (r *Roster) acquaint(now time.Time) {
	if r.abridged {
		return
	}
	most := maxAcquainted
	if r.rush { // The coordinator has little time, and the longer the list, the more each takes.
		most = max(1, most*watchedAs/max(len(r.members), watchedAs))
	}
	a, left, waiting := &r.acquainter, most, false
	for m := range r.all {
		switch {
		case m.acquainted || m.steward || !m.Present() || left == 0:
		case m.since.Before(a.listedAt):
			m.acquainted = true
			left--
			r.cfg.Carry(m.Link, a.list)
		default:
			waiting = true
		}
	}
	if waiting && left == most && now.Sub(a.listedAt) > r.interval() {
		a.list, a.listedAt = &wire.Acquaintances{Contents: &wire.Contents{Members: wire.PackAddrs(r.line.addrs())}}, now
	}
}

// nearestFirst orders addresses for a search. Those next to this node's come first, since a rack is cut off as a whole.
func (c *Config) nearestFirst(addrs []wire.Addr) []wire.Addr {
	sorted := slices.SortedFunc(slices.Values(addrs), wire.Addr.Compare)
	own, _ := slices.BinarySearchFunc(sorted, c.Self, wire.Addr.Compare)
	from, to := max(own-c.head()/2, 0), min(own+c.head()/2, len(sorted))
	return slices.Concat(c.shuffle(sorted[from:to]), c.shuffle(slices.Concat(sorted[:from], sorted[to:])))
}
