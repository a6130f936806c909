package lease

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// The files of a pack have no leases of their own, so the pack claims them from its first draft until its fetcher has reported
// which of them came. The lease may end long before that: the fetcher's disk may be slow, or its process may stop and start again.
// The replicas hear of each claimed file before the lease is sent, so a claim also outlasts the coordinator.

// unreported is a member that may have files of a pack which the tracker does not know of.
type unreported struct {
	pack source.Key
	by   *availability.Member
	// since is when its lease was sent, or else returned.
	since time.Time
	// whole is set if that lease has brought all its bytes.
	whole bool
}

// awaitReport notes that a member may take a file from the origin. It does nothing unless that is a pack.
func (ps *packs) awaitReport(now time.Time, key source.Key, m *availability.Member) {
	if isPack(key) && !slices.ContainsFunc(ps.unreported, func(u unreported) bool { return u.pack == key && u.by == m }) {
		ps.unreported = append(ps.unreported, unreported{pack: key, by: m, since: now})
	}
}

func (ps *packs) noteReturn(now time.Time, l *lease, ret wire.Return) {
	for i, u := range ps.unreported {
		if u.pack == l.Key && u.by == l.to {
			ps.unreported[i].since, ps.unreported[i].whole = now, ret.Bytes >= l.Bytes()
		}
	}
}

// adoptPacks takes over the packs that a member is fetching or sealing as its session begins.
func (t *Table) adoptPacks(now time.Time, m *availability.Member) {
	var keys []source.Key
	for h := range m.Holdings() {
		if key := h.File().Key; isPack(key) && (t.fetchedBy(key, m) || h.Wants() && h.Held().All()) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, source.Key.Compare)
	for _, key := range keys {
		t.packs.awaitReport(now, key, m)
		t.book.Touch(key)
	}
}

func (t *Table) fetchedBy(key source.Key, m *availability.Member) bool {
	return slices.ContainsFunc(t.leasesOf[key], func(l *lease) bool { return l.fetches() && l.to == m })
}

// settled reports whether the tracker has heard all that it will of a pack's files from their fetcher. A member reports the files
// that it has salvaged with the lease's return, and those of a whole pack with its seal.
func (p *plan) settled(u unreported) bool {
	m := u.by
	if m.Dormant() { // As for any file that has no slack.
		return true
	} else if !m.Present() || !m.Listed() || p.fetchedBy(u.pack, m) {
		return false
	}
	h := m.Holding(u.pack)
	sealing := h != nil && h.State == wire.Partial && h.Held().Any() && (h.Wants() || h.Held().All())
	recovering := h != nil && h.State == wire.Unproven && u.whole // Its disk has failed the seal, and it is trying again.
	return !sealing && !recovering || p.now.Sub(u.since) > hungAfter
}

// endClaims stops waiting for some reports.
func (t *Table) endClaims(over func(unreported) bool) {
	t.packs.unreported = slices.DeleteFunc(t.packs.unreported, func(u unreported) bool {
		ended := over(u)
		if ended {
			t.book.Touch(u.pack)
		}
		return ended
	})
}

// unreportedLeases returns the leases on a pack that have ended, and whose files have yet to be reported. To the replicas they go on.
func (t *Table) unreportedLeases(key source.Key) (list []wire.Leased) {
	if !isPack(key) {
		return nil
	}
	for _, u := range t.packs.unreported {
		if u.pack == key && !t.fetchedBy(key, u.by) {
			list = append(list, wire.Leased{To: wire.Tag(u.by.Rank), Count: key.Layout().Pieces()})
		}
	}
	return list
}

// fetcherOf returns a member that has yet to report a pack's files, or nil.
func (ps *packs) fetcherOf(pack source.Key) *availability.Member {
	if i := slices.IndexFunc(ps.unreported, func(u unreported) bool { return u.pack == pack }); i >= 0 {
		return ps.unreported[i].by
	}
	return nil
}

// setClaimed has a pack claim its files, or free them.
func (t *Table) setClaimed(e *enlisted, claimed bool) {
	if e.claimed == claimed {
		return
	}
	e.claimed = claimed
	for _, file := range e.files {
		if claimed {
			t.packs.claimedBy[file] = e
		} else if t.packs.claimedBy[file] == e {
			delete(t.packs.claimedBy, file)
		}
		t.cfg.Tracker.Expect(file, t.packs.claimedBy[file] != nil)
	}
}

// comesInPack reports whether the origin may be sending a file in a pack, or has sent it to a member that has yet to say so.
func (p *plan) comesInPack(key source.Key) bool {
	return p.packs.claimedBy[key] != nil || key.Tiny() && (p.packs.blind || p.packs.inherited && p.cfg.Tracker.KnownEarlier(key))
}

// silentPackFetcher returns the member that holds up a file because it fell silent with the file's pack, or nil.
func (t *Table) silentPackFetcher(file source.Key) *availability.Member {
	if e := t.packs.claimedBy[file]; e != nil {
		if m := t.packs.fetcherOf(e.key); m != nil && !m.Present() {
			return m
		}
	}
	return nil
}
