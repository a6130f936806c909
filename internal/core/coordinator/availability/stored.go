package availability

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member's copy of a file is recorded either as a Holding or in the index, never as both. This file moves copies from
// one to the other as the site starts and stops using a file.

const (
	// minSuppliers is how many stored copies of a file are made holdings when the site needs it. With many members
	// waiting for the file it is suppliersPerWanter for each, so the cost follows demand and not the number of copies.
	minSuppliers       = 8
	suppliersPerWanter = 2
	// maxRackSearch bounds the members of a rack that are searched for a copy. A subnet may pass for a rack of thousands.
	maxRackSearch = 256
	// idleAfter is how long a file keeps its holdings after it was last needed.
	idleAfter = 10 * time.Second
	// While more than manyActive files have holdings, they keep them only until the next sweep but one. Each takes 2 KB.
	manyActive = 2 * maxWants
	// sweepPause is the time between searches for idle files.
	sweepPause = time.Second
	// maxLookedUp bounds the files that Lookup keeps, since another site may ask about any number of them.
	maxLookedUp = 1 << 16
)

// Lookup returns a file with enough holdings to supply it, or nil if the site neither has nor wants it. Use it for a
// file that no member may be waiting for, such as one that another site asks about.
func (t *Tracker) Lookup(now time.Time, key source.Key) *File {
	f := t.files[key]
	if f == nil {
		if len(t.active) >= maxLookedUp || (len(t.learning) == 0 && !t.MayStore(key)) {
			return nil
		}
		f = t.open(key)
	}
	t.Need(now, f, nil)
	return f
}

// Need says that the site is using a file. It makes holdings of some of the stored copies, if possible in the rack of
// the member that needs them, which may be nil. It also asks the members whose inventories are not complete.
func (t *Tracker) Need(now time.Time, f *File, by *Member) {
	f.needed = now
	t.activate(f)
	t.ask(f)
	slot, stored := t.index.slots[f.fingerprint]
	if !stored {
		return
	}
	tally := f.Tally()
	short := max(minSuppliers, suppliersPerWanter*len(tally.Wanters)) - len(tally.Sealed) - len(tally.Unproven)
	// One member is given the same suppliers for all of its files, so that one link serves a whole release.
	start := uint64(f.fingerprint)
	if by != nil {
		start = by.Rank
	}
	promote := func(members []*Member, limit int, state wire.State) {
		for i := 0; i < min(len(members), limit) && short > 0; i++ {
			m := members[(start%uint64(len(members))+uint64(i))%uint64(len(members))]
			if m.present && m.stored.state(slot) == state && m.hasRoom(f.Key) {
				t.promote(m, f, state)
				short--
			}
		}
	}
	if by != nil && by.Rack != "" {
		if len(f.rack(by.Rack).Holdings) <= 1 { // A rack's own copies are worth having, however many others there are.
			short = max(short, suppliersPerWanter)
		}
		promote(t.racks[by.Rack], maxRackSearch, wire.Sealed)
	}
	// A search of the whole site that came up short is not repeated until it could find more.
	version := t.changes + t.index.added
	if f.searched == version {
		return
	}
	promote(t.order, len(t.order), wire.Sealed)
	promote(t.order, len(t.order), wire.Unproven)
	// What is left in the index counts as paid in full, and without a name. That is too much for a dormant member. It
	// cannot prove its copy, but that was whole when it was last open.
	for i := 0; i < len(t.order) && short > 0; i++ {
		if m := t.order[i]; m.dormant && m.stored.state(slot) != wire.Gone && t.index.holders(f.fingerprint) > 0 {
			t.promote(m, f, wire.Sealed)
		}
	}
	if short > 0 {
		f.searched = version
	}
}

// promote makes a holding of a stored copy.
func (t *Tracker) promote(m *Member, f *File, state wire.State) {
	t.index.remove(&m.stored, f.fingerprint)
	h := t.add(m, f.Key)
	h.State = state
	h.FromIndex = true
	h.count()
	if f.Key.Kind == source.URL && state == wire.Sealed {
		// Copies of a URL's file are compared by identifier, which the index does not have.
		t.wantIdentifier(m, f.Key)
	}
}

// indexable reports whether the index can record all that matters of a member's holding.
func indexable(state wire.State, want wire.Want, spent int64) bool {
	return state == wire.Sealed && !want.Any() && spent == 0
}

func (t *Tracker) activate(f *File) {
	if !f.active {
		f.active = true
		t.active = append(t.active, f)
	}
}

// sweep moves the holdings of idle files into the index, and forgets the files that have none left.
func (t *Tracker) sweep(now time.Time) {
	if now.Sub(t.swept) < sweepPause {
		return
	}
	t.swept = now
	keep := idleAfter
	if len(t.active) > manyActive {
		keep = sweepPause
	}
	t.active = slices.DeleteFunc(t.active, func(f *File) bool {
		if t.files[f.Key] != f {
			return true // It lost its last holding, and has been forgotten already.
		}
		f.searched = 0 // A member that had no room for another holding may have some now.
		if f.needed.IsZero() {
			f.needed = now
		}
		if f.wanters > 0 || now.Sub(f.needed) <= keep {
			return false
		}
		t.deactivate(f)
		return true
	})
}

func (t *Tracker) deactivate(f *File) {
	f.active = false
	f.needed = time.Time{}
	f.asked = 0
	for _, h := range slices.Clone(f.Holdings) {
		t.demote(h)
	}
	if len(f.Holdings) == 0 {
		t.close(f)
	}
}

// demote moves a holding into the index if it can.
func (t *Tracker) demote(h *Holding) {
	if !h.FromIndex && !indexable(h.State, h.Want, h.Spent) {
		return
	}
	if t.index.add(&h.Member.stored, h.file.fingerprint, h.State == wire.Sealed) {
		t.detach(h)
	}
}

// Copy is a member's copy of a file.
type Copy struct {
	Member *Member
	Sealed bool
	// Usable is as for a Holding.
	Usable bool
}

// Copies yields every known copy of a file, whole or not, without making holdings of the stored ones.
func (t *Tracker) Copies(key source.Key) iter.Seq[Copy] {
	return func(yield func(Copy) bool) {
		if f := t.files[key]; f != nil {
			for _, h := range f.Holdings {
				if !yield(Copy{h.Member, h.State == wire.Sealed, h.Usable()}) {
					return
				}
			}
		}
		slot, stored := t.index.slots[wire.FingerprintOf(key)]
		for i := 0; stored && i < len(t.order); i++ {
			m := t.order[i]
			if state := m.stored.state(slot); state != wire.Gone && !yield(Copy{m, state == wire.Sealed, m.present}) {
				return
			}
		}
	}
}

// StoredCopies counts the sealed copies that present members have beyond the file's holdings.
func (t *Tracker) StoredCopies(f *File) int {
	n := 0
	slot, stored := t.index.slots[f.fingerprint]
	for i := 0; stored && i < len(t.order); i++ {
		if m := t.order[i]; m.present && m.stored.state(slot) == wire.Sealed {
			n++
		}
	}
	return n
}

// HasReserves reports whether members store copies of the file that have not been made holdings.
func (f *File) HasReserves() bool { return f.tracker.index.holders(f.fingerprint) > 0 }

// DrawReserves returns up to so many of those members that are present, at random. They are of different racks, and a rack
// with one copy is as likely as one with hundreds, since a fault often takes a whole rack.
func (f *File) DrawReserves(random *rand.Rand, count int) (drawn []wire.Addr) {
	var racks []string
	byRack := map[string][]wire.Addr{}
	slot, stored := f.tracker.index.slots[f.fingerprint]
	for _, m := range f.tracker.order {
		if stored && m.present && m.stored.state(slot) != wire.Gone {
			if byRack[m.Rack] == nil {
				racks = append(racks, m.Rack)
			}
			byRack[m.Rack] = append(byRack[m.Rack], m.Addr)
		}
	}
	for _, i := range random.Perm(len(racks))[:min(count, len(racks))] {
		mates := byRack[racks[i]]
		drawn = append(drawn, mates[random.IntN(len(mates))])
	}
	return drawn
}

// HoldsAlone reports whether the member at an address may have a whole file that no present member has.
func (t *Tracker) HoldsAlone(addr wire.Addr) bool {
	m := t.members[addr]
	if m == nil || !m.Listed() {
		return true
	}
	last := m // The member that had the last file probably has the next.
	elsewhere := func(fingerprint wire.Fingerprint) bool {
		has := func(other *Member) bool { return other != m && other.present && t.stores(other, fingerprint) }
		if has(last) {
			return true
		}
		i := slices.IndexFunc(t.order, has)
		if i >= 0 {
			last = t.order[i]
		}
		return i >= 0
	}
	for _, h := range m.holdings {
		if h.whole() && !elsewhere(h.file.fingerprint) {
			return true
		}
	}
	for slot := range m.stored.slots() {
		if !elsewhere(t.index.entries[slot].fingerprint) {
			return true
		}
	}
	return false
}

func (t *Tracker) stores(m *Member, fingerprint wire.Fingerprint) bool {
	if f := t.fingerprints[fingerprint]; f != nil && m.holdings[f.Key] != nil {
		return m.holdings[f.Key].whole()
	}
	slot, known := t.index.slots[fingerprint]
	return known && m.stored.state(slot) != wire.Gone
}

// whole reports whether the member has the whole file, or will find out once it has hashed it.
func (h *Holding) whole() bool { return h.State == wire.Sealed || h.State == wire.Unproven }
