// Package lease decides who brings which pieces into a site, and from where.
//
// A piece that no member can supply is either fresh, or stranded: paid for
// already, and perhaps still held by a member that is silent but not dead. Fresh
// pieces are leased freely. Everything else that costs origin bytes is charged to
// the file's slack, and stops when the slack is spent. That is the origin bound:
//
//	origin bytes ≤ size + spent,  spent ≤ slack < 0.3 × size
//
// The package does no I/O and reads no clock.
package lease

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/remote"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config connects a table to the rest of its coordinator.
type Config struct {
	Site   string
	Census *census.Census
	Sites  remote.Sites
	// WANRate caps what is taken from each other site, in bytes a second. If it
	// is set, the sites pool their origin links.
	WANRate int64
	// OriginLimit, if set, caps what the site takes from the origin, in bytes a second.
	OriginLimit int64
	Rand        *rand.Rand
	Send        func(wire.Addr, wire.Message)
}

// Table is a site's leases.
type Table struct {
	Config

	leases   []*lease
	accounts map[source.Key]*account
	fetchers map[*census.Member]*fetcher
	releases map[uint64]*health
	origin   *route
	imports  map[string]*route
	// spread is how long a fetched run usually takes to gain a second copy.
	spread time.Duration
	// held is when OriginLimit last held a grant back.
	held time.Time
	// inheritance is the cost of the inherited accounts; see maxInheritance.
	inheritance int
	// touched are the keys whose accounts changed other than through the census.
	touched []source.Key
	// round numbers the plans that have granted something.
	round uint64
}

// lease is a granted lease. Unless it has lapsed, no other covers its pieces.
type lease struct {
	wire.Lease
	to      *census.Member
	release uint64
	granted time.Time
	epoch   int   // of its route's trial when it was granted
	charged int64 // slack paid in advance
	// round is set while the lease is a draft, which its holder has not been sent.
	round   uint64
	revoked time.Time // zero until it is asked back
	// lapsed is set once its holder has gone silent, maybe with the pieces.
	lapsed bool
}

// New returns an empty table.
func New(cfg Config) *Table {
	return &Table{
		Config: cfg, accounts: map[source.Key]*account{}, fetchers: map[*census.Member]*fetcher{},
		releases: map[uint64]*health{}, origin: newRoute(), imports: map[string]*route{},
		spread: initialSpread,
	}
}

// OriginRate estimates what the origin link achieves, in bytes a second.
func (t *Table) OriginRate() int64 { return int64(t.origin.rate * float64(t.origin.slots)) }

// Idle reports whether the origin link has room for another lease.
func (t *Table) Idle() bool { return t.count(fromOrigin) < t.origin.slots }

// Stalled says that the coordinator did not run for a while, so that leases
// whose returns are waiting to be read do not look overdue.
func (t *Table) Stalled(d time.Duration) {
	for _, l := range t.leases {
		if l.granted = l.granted.Add(d); !l.revoked.IsZero() {
			l.revoked = l.revoked.Add(d)
		}
	}
}

func (t *Table) route(site string) *route {
	if site == "" {
		return t.origin
	}
	if t.imports[site] == nil {
		t.imports[site] = newRoute()
	}
	return t.imports[site]
}

// Adopt replaces a member's leases with those that it says it is working on.
func (t *Table) Adopt(now time.Time, m *census.Member, working []wire.Lease) {
	t.writeOff(func(l *lease) bool {
		return l.to == m && !slices.ContainsFunc(working, func(w wire.Lease) bool { return w.ID == l.ID })
	})
	for _, w := range working {
		if l := t.find(m, w.ID); l != nil {
			if !l.revoked.IsZero() { // That may have been lost with the last session.
				t.Send(m.Addr, &wire.Revoke{ID: l.ID})
			}
			continue
		}
		if h := m.Holding(w.Key); h != nil {
			t.add(&lease{Lease: w, to: m, release: h.Want.Release, granted: now, epoch: -1})
		}
	}
}

// Lapse gives up waiting for a member that has gone silent. Its leases are revoked
// only as their pieces are leased again: breaking one off costs bytes, which a small
// file cannot afford.
func (t *Table) Lapse(now time.Time, m *census.Member) {
	for _, l := range slices.Clone(t.leases) {
		switch {
		case l.to != m || l.lapsed:
		case l.round != 0:
			t.Return(now, m, wire.Return{ID: l.ID})
		default:
			l.lapsed = true
			t.fetcher(m).rest(now)
		}
	}
}

// revive restores the lapsed leases of members who are back, where nobody has taken over.
func (t *Table) revive(now time.Time) {
	for _, l := range t.leases {
		if l.lapsed && l.revoked.IsZero() && l.to.Usable() {
			l.lapsed, l.granted, l.epoch = false, now, -1
		}
	}
}

// supersede revokes the lapsed leases that a new one overlaps. An import leaves
// those on the origin alone: if it fails, what they had read would be read again.
func (t *Table) supersede(now time.Time, w wire.Lease) {
	for _, l := range t.leases {
		if w.Site != "" && l.Site == "" {
			continue
		}
		if l.lapsed && l.Key == w.Key && l.First < w.First+w.Count && w.First < l.First+l.Count {
			t.revoke(now, l)
		}
	}
}

// Drafts returns the latest round that has leases waiting to be sent, or zero.
func (t *Table) Drafts() uint64 {
	if slices.ContainsFunc(t.leases, func(l *lease) bool { return l.round != 0 }) {
		return t.round
	}
	return 0
}

// retract undoes the drafts. By the time they could be sent, another coordinator
// may have leased the same pieces.
func (t *Table) retract(now time.Time) {
	for _, l := range slices.Clone(t.leases) {
		if l.round != 0 {
			t.Return(now, l.to, wire.Return{ID: l.ID})
		}
	}
}

// Dispatch sends the leases drafted up to a round. Call it only once every
// successor has that round's accounts: then no byte leaves the origin that the
// next coordinator does not know of, even if this one has been cut off and does
// not know it yet.
func (t *Table) Dispatch(now time.Time, round uint64) {
	for _, l := range t.leases {
		if l.round != 0 && l.round <= round {
			l.round, l.granted = 0, now
			t.Send(l.to.Addr, new(l.Lease))
		}
	}
}

// Bury drops a dead member's leases.
func (t *Table) Bury(m *census.Member) {
	t.writeOff(func(l *lease) bool { return l.to == m })
	delete(t.fetchers, m)
}

// writeOff drops leases that will never be returned. Whatever they leave to be
// fetched again, the origin may have sent already.
func (t *Table) writeOff(gone func(*lease) bool) {
	var dropped []*lease
	t.leases = slices.DeleteFunc(t.leases, func(l *lease) bool {
		if gone(l) {
			dropped = append(dropped, l)
		}
		return gone(l)
	})
	for _, l := range dropped {
		t.touched = append(t.touched, l.Key)
		if f := t.Census.File(l.Key); f != nil && l.Site == "" && !l.Audit {
			lost := run(f, l.First, l.Count)
			lost.InPlaceDifference(f.Tally().Once)
			lost.InPlaceDifference(t.leased(f, live))
			t.account(l.Key).spent += f.Bytes(lost)
			t.account(l.Key).trail.add(lost)
		}
	}
}

// Return ends a lease, and learns from how it went.
func (t *Table) Return(now time.Time, m *census.Member, ret wire.Return) {
	l := t.find(m, ret.ID)
	if l == nil {
		return
	}
	t.leases = slices.DeleteFunc(t.leases, func(other *lease) bool { return other == l })
	t.touched = append(t.touched, l.Key)
	a := t.account(l.Key)
	if l.Audit {
		t.audited(now, l, ret.Problem)
		return
	}
	// A lease may be taken back before its holder has run out of patience. If that
	// hid the silence, a dead link would never count as down.
	if ret.Bytes == 0 && ret.Problem == nil && !l.revoked.IsZero() && !l.lapsed {
		ret.Problem = problem.New(problem.Unavailable, "the origin sent nothing for %s", ret.Elapsed.Round(100*time.Millisecond))
	}
	ret.Bytes, ret.Wasted = min(ret.Bytes, l.Bytes()), min(ret.Wasted, l.Bytes()+wire.InFlight)
	r := t.route(l.Site)
	if ret.Bytes > 0 && ret.Problem == nil && !l.lapsed {
		if r.observe(now, l, ret) {
			t.fetcher(m).bench(now)
		}
	}
	if l.Site != "" {
		r.health.record(now, l, ret)
		return
	}
	t.spendOrigin(ret.Bytes - l.Bytes())
	// The account may have been closed and opened again since the lease was charged.
	a.spent = max(0, a.spent+ret.Wasted-max(0, l.charged-ret.Bytes))
	if ret.Bytes > 0 && l.charged == 0 {
		a.lone = append(a.lone, loneRun{first: l.First, count: l.Count, by: m, since: now})
	}
	if ret.Problem != nil {
		t.fetcher(m).rest(now)
	}
	switch {
	case ret.Problem != nil && ret.Problem.Kind == problem.Denied:
		t.denied(m, l.Key, ret.Problem)
	case ret.Problem != nil && (ret.Problem.Kind == problem.Disk || ret.Problem.Kind == problem.NoSpace):
		// The member's own trouble: its pull ends, and the origin is not to blame.
	default:
		t.health(l.release).record(now, l, ret)
	}
}

func (t *Table) add(l *lease) {
	t.leases = append(t.leases, l)
	t.touched = append(t.touched, l.Key)
}

func (t *Table) find(m *census.Member, id wire.LeaseID) *lease {
	for _, l := range t.leases {
		if l.ID == id && l.to == m {
			return l
		}
	}
	return nil
}

func (t *Table) revoke(now time.Time, l *lease) {
	if l.revoked.IsZero() {
		l.revoked = now
		t.Send(l.to.Addr, &wire.Revoke{ID: l.ID})
	}
}

// count returns how many leases that have not lapsed match.
func (t *Table) count(match func(*lease) bool) int {
	n := 0
	for _, l := range t.leases {
		if !l.lapsed && match(l) {
			n++
		}
	}
	return n
}

func live(l *lease) bool       { return !l.lapsed && !l.Audit }
func fromOrigin(l *lease) bool { return l.Site == "" && !l.Audit }
