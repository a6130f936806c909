package availability

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member with many stored files does not list them when its session starts. The coordinator collects its inventory
// a page at a time in the background, and meanwhile asks it about each file that the site needs.
//
// The invariant: if a member that has reported and is not dead has the whole of a needed file, then the file has a
// holding for that member, or [File.MayBeStored] or [File.Searching] is true once [Tracker.Review] has run.
//
// A member that falls silent before its inventory is complete cannot be asked. If nothing is known about it, it may
// store anything. But usually it is covered: it stores no file beyond those that the site was known to have before,
// either from the member's last session or from the last coordinator. It then holds up no other file.

// inventoryState is how much of a member's inventory the coordinator has.
type inventoryState uint8

const (
	// unreported is the state of a member that has yet to report to this coordinator.
	unreported inventoryState = iota
	incomplete
	complete
)

// inventory is the coordinator's progress with one member's stored files.
type inventory struct {
	state inventoryState
	// coveredBefore says how long the member stays covered: until another coordinator opens this term or a later one,
	// under which the member may get files that are unknown here.
	coveredBefore uint64

	// These are IDs of InventoryRequests: the first that named the needed files in this session, the last that asked
	// for a page, and the last that the member has answered.
	firstRequest, lastPage, answered uint64
	// identify are the keys whose identifiers the member is about to be asked for.
	identify []source.Key
}

// Situation is what the tracker needs to know from the rest of the coordinator.
type Situation struct {
	// ForeignTerm is the latest term that another coordinator opened.
	ForeignTerm uint64
	// Awaiting is set while some member has yet to report.
	Awaiting bool
}

// Listed reports whether the tracker has all of the member's files.
func (m *Member) Listed() bool { return m.state == complete }

// SilentUnlisted returns the members that fell silent before they had listed all their files.
func (t *Tracker) SilentUnlisted() []*Member {
	return slices.DeleteFunc(slices.Clone(t.learning), (*Member).Present)
}

func (t *Tracker) covered(m *Member) bool { return m.coveredBefore > t.situation.ForeignTerm }

func (t *Tracker) setForeignTerm(term uint64) {
	if term != t.situation.ForeignTerm {
		t.retell(t.order...)
	}
	t.situation.ForeignTerm = term
	t.dropHearsayBefore(term)
}

// StartSession takes the start of a member's session, in place of all that was known of the member. The inventory is
// that of its first report, and foreignTerm is as in [Situation].
func (t *Tracker) StartSession(m *Member, inv *wire.Inventory, foreignTerm uint64) {
	t.setForeignTerm(foreignTerm)
	if inv != nil && inv.More {
		t.rememberFiles(m)
	}
	t.Clear(m)
	m.inventory = inventory{state: m.state, coveredBefore: m.coveredBefore}
	if inv == nil || !inv.More {
		t.setState(m, complete)
		return
	}
	t.setState(m, incomplete)
	t.joined = append(t.joined, m)
	m.firstRequest = math.MaxUint64
}

// UpdateInventory takes the stored files in a report. It reports whether that settles anything about a needed file.
func (t *Tracker) UpdateInventory(m *Member, inv *wire.Inventory) (news bool) {
	if inv == nil {
		return false
	}
	for fingerprint, sealed := range inv.Files.All() {
		f := t.fingerprints[fingerprint]
		if f == nil || m.holdings[f.Key] == nil {
			t.index.add(&m.stored, fingerprint, sealed)
			news = news || f != nil
		}
	}
	if m.state != incomplete {
		return news
	}
	awaited := m.answered < t.lastAsked
	if answered := min(inv.Answers, t.lastRequest); answered >= m.firstRequest && answered > m.answered {
		if m.answered < m.lastPage && m.lastPage <= answered {
			t.pagesArrived++
		}
		m.answered = answered
	}
	if !inv.More {
		t.setState(m, complete)
	}
	return news || awaited
}

func (t *Tracker) setState(m *Member, state inventoryState) {
	switch {
	case state == incomplete && m.state != incomplete:
		t.learning = append(t.learning, m)
	case state != incomplete && m.state == incomplete:
		t.learning = slices.DeleteFunc(t.learning, func(other *Member) bool { return other == m })
	}
	m.state = state
	t.retell(m)
	if state == complete {
		m.coveredBefore = t.situation.ForeignTerm + 1
	}
}

// Review brings the files up to date for a round of planning.
func (t *Tracker) Review(now time.Time, s Situation) {
	t.setForeignTerm(s.ForeignTerm)
	t.situation = s
	t.forgetEarlierFiles()
	t.sweep(now)
	for _, f := range t.Wanted() {
		var by *Member
		if t.index.holders(f.fingerprint) > 0 && len(f.Tally().Wanters) > 0 {
			by = f.Tally().Wanters[0].Member
		}
		t.Need(now, f, by)
	}
	t.present = unanswered{}
	t.silent = unanswered{}
	for _, m := range t.learning {
		if m.present {
			t.present.add(m.answered, t.covered(m))
		} else {
			t.silent.add(m.answered, t.covered(m))
		}
	}
	for _, f := range t.Wanted() {
		if stored := f.MayBeStored(); stored != f.mayBeStored {
			f.mayBeStored = stored
			t.changed[f.Key] = struct{}{}
		}
	}
}

// unanswered sums up some members whose inventories are incomplete.
type unanswered struct{ covered, uncovered laggard }

// laggard is the member of a group that has answered the fewest requests, if the group has any members.
type laggard struct {
	exists   bool
	answered uint64
}

func (u *unanswered) add(answered uint64, covered bool) {
	l := &u.uncovered
	if covered {
		l = &u.covered
	}
	if !l.exists || answered < l.answered {
		*l = laggard{exists: true, answered: answered}
	}
}

// mayStore reports whether one of the members may store a file without having said so. Asked is the request that named
// the file, if any, and earlier says whether the site was known to have it.
func (u *unanswered) mayStore(asked uint64, earlier bool) bool {
	owes := func(l laggard) bool { return l.exists && (asked == 0 || l.answered < asked) }
	return owes(u.uncovered) || (earlier && owes(u.covered))
}

func (t *Tracker) mayStore(f wire.Fingerprint, asked uint64) bool {
	whole, earlier := t.earlier[f]
	return t.index.holders(f) > 0 || (whole && t.situation.Awaiting) || t.silent.mayStore(asked, earlier)
}

// MayStore reports whether a member that is not dead may have a file for which it has no holding.
func (t *Tracker) MayStore(key source.Key) bool { return t.suspects(key) || t.Learning() }

func (t *Tracker) suspects(key source.Key) bool {
	f := wire.FingerprintOf(key)
	_, earlier := t.earlier[f]
	return earlier || t.mayStore(f, 0)
}

// Learning reports whether a member is still listing its files, and may have any.
func (t *Tracker) Learning() bool {
	return slices.ContainsFunc(t.learning, func(m *Member) bool { return !t.covered(m) })
}

// Knows reports whether a member wants a file, or may have some of it. It leaves out the members that Learning is about.
func (t *Tracker) Knows(key source.Key) bool { return t.files[key] != nil || t.suspects(key) }

// MayBeStored reports whether, as of the last review, a member may have the whole file although it has no holding. If
// the file is needed and too few usable members have it, that member is silent.
func (f *File) MayBeStored() bool { return f.tracker.mayStore(f.fingerprint, f.asked) }

// Searching reports whether, as of the last review, a present member may have the file and has yet to say.
func (f *File) Searching() bool {
	_, earlier := f.tracker.earlier[f.fingerprint]
	return f.tracker.present.mayStore(f.asked, earlier)
}

// rememberFiles keeps what a member had in its last session, which covers it until it has listed its files again.
func (t *Tracker) rememberFiles(m *Member) {
	for slot := range m.stored.slots() {
		t.remember(t.index.entries[slot].fingerprint, true)
	}
	for _, h := range m.holdings {
		t.remember(h.file.fingerprint, h.file.Tally().Paid.All())
	}
}

func (t *Tracker) remember(f wire.Fingerprint, whole bool) {
	wasWhole, known := t.earlier[f]
	if (known && whole && !wasWhole) || (!known && len(t.earlier) < maxStored) {
		t.earlier[f] = whole
		t.index.changed[f] = struct{}{}
	}
}

// Expect says whether a member may get a file without a report, as the fetcher of a pack gets the pack's files. The replicas are told
// of such a file, so the next coordinator looks for it; see KnownEarlier.
func (t *Tracker) Expect(key source.Key, expected bool) {
	f := wire.FingerprintOf(key)
	if expected {
		t.expected[f] = struct{}{}
	} else {
		delete(t.expected, f)
	}
	if t.index.holders(f) == 0 {
		t.index.changed[f] = struct{}{}
	}
}

// KnownEarlier reports whether the site had or expected a file before the sessions of the members that have yet to list theirs.
func (t *Tracker) KnownEarlier(key source.Key) bool {
	_, earlier := t.earlier[wire.FingerprintOf(key)]
	return earlier
}

// forgetEarlierFiles drops what was known before, once every member has listed its files.
func (t *Tracker) forgetEarlierFiles() {
	if len(t.earlier) == 0 || len(t.learning) > 0 || t.situation.Awaiting {
		return
	}
	for f := range t.earlier {
		t.index.changed[f] = struct{}{}
	}
	t.earlier = map[wire.Fingerprint]bool{}
}

// Inherit takes an earlier coordinator's record of the site's files. Alive says whether an address is in the roster.
func (t *Tracker) Inherit(replica *wire.ReplicateBudget, alive func(wire.Addr) bool) {
	// A member may have finished any of these files since the copy was made, and would then not report it. A file that
	// only its leases would make whole is looked for too, but is paid only as the budget says.
	for _, a := range replica.Accounts {
		t.remember(wire.FingerprintOf(a.Key), a.Paid.Unpack(a.Key.Layout().Pieces()).All())
	}
	if replica.Stored == nil {
		return
	}
	for f, whole := range replica.Stored.Added.All() {
		t.remember(f, whole)
	}
	for _, addr := range replica.Stored.Covered {
		if replica.Term != 0 && alive(addr) {
			m := t.Member(addr)
			m.coveredBefore = max(m.coveredBefore, replica.Term+1)
		}
	}
	for _, addr := range replica.Stored.Uncovered {
		if alive(addr) && t.Member(addr).state == unreported {
			t.setState(t.Member(addr), incomplete)
		}
	}
	t.retell(t.order...)
}

// retell has the replicas told again whether some members are covered.
func (t *Tracker) retell(members ...*Member) {
	t.coverageChanged = true
	for _, m := range members {
		t.untold = append(t.untold, m.Addr)
	}
}

// StoredChanges returns what the replicas need to know of the stored files, beyond what the last call returned. It
// returns nil if there is nothing.
func (t *Tracker) StoredChanges() *wire.StoredFiles {
	if len(t.index.changed) == 0 && !t.coverageChanged {
		return nil
	}
	t.coverageChanged = false
	changes := &wire.StoredFiles{}
	for _, m := range t.paused {
		changes.Paused = append(changes.Paused, m.stored.tag)
	}
	for _, f := range slices.Sorted(maps.Keys(t.index.changed)) {
		whole, earlier := t.earlier[f]
		_, expected := t.expected[f]
		if slot, stored := t.index.slots[f]; stored {
			changes.Add(f, wire.StoredFile{Whole: true, Holder: t.index.entries[slot].named})
		} else if earlier || expected {
			changes.Add(f, wire.StoredFile{Whole: whole})
		} else {
			changes.Removed.Add(f, false)
		}
	}
	t.index.changed = map[wire.Fingerprint]struct{}{} // Clearing it would keep its memory.
	slices.SortFunc(t.untold, wire.Addr.Compare)
	for _, addr := range slices.Compact(t.untold) {
		switch m := t.members[addr]; {
		case m != nil && (m.state == complete || t.covered(m)):
			changes.Covered = append(changes.Covered, addr)
		case m != nil && m.state == incomplete:
			changes.Uncovered = append(changes.Uncovered, addr)
		default:
			changes.Unknown = append(changes.Unknown, addr)
		}
	}
	t.untold = nil
	return changes
}
