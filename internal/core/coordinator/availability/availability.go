// Package availability tracks which members of a site hold and want which pieces, like a BitTorrent tracker. The
// coordinator fills a [Tracker] from the members' reports, and plans leases and introductions from it.
//
// A file that is in use has a [Holding] for each member that holds or wants it (availability.go), and a [Tally] that
// sums those up (file.go). The sums are kept by differences (sums.go, counter.go), also for each rack (rack.go).
// The holdings of a member that others accuse of sending wrong data or none are left out
// (accusation.go), or only withheld (withheld.go). The many files that are only stored are in a compact index instead (index.go). They are learned in
// the background (inventory.go, requests.go), and become holdings when they are needed (stored.go).
// Until a member reports to a new coordinator, the last one's word stands for it (hearsay.go).
//
// The package does no I/O and reads no clock.
package availability

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// These bound what one member can make the coordinator remember and plan for. A
// key of forty bytes can name a file of 262,144 pieces.
const (
	maxHoldings = 1 << 18
	maxPieces   = 1 << 24
	maxWants    = 1 << 12
)

// Tracker records the files of every member that is not dead.
type Tracker struct {
	members map[wire.Addr]*Member
	files   map[source.Key]*File
	wanted  []*File
	changed map[source.Key]struct{}
	round   uint64 // counts the calls of Changed

	order        []*Member // in order of arrival
	fingerprints map[wire.Fingerprint]*File
	racks        map[string][]*Member
	index        index
	// changes counts the times that a member has come or gone.
	changes uint64
	// active are the files that the site has needed, or that a member with an inventory has reported, and that have not
	// been idle since. Swept is when they were last searched for idle ones.
	active []*File
	swept  time.Time

	situation Situation
	// learning are the members whose inventories are incomplete. Present and silent sum up which requests they have
	// answered, as of the last review.
	learning        []*Member
	present, silent unanswered
	// earlier are the files that the site was known to have before those members' sessions began. The value says
	// whether some member may have had the whole file.
	earlier map[wire.Fingerprint]bool
	// expected are the files that may reach the site at any moment without a holding; see Expect.
	expected map[wire.Fingerprint]struct{}
	// paused are the members that seem to be paused.
	paused []*Member
	// pausedChanged is set if OfPaused may have something new to return.
	pausedChanged bool
	// saved has those that are credited with files on the word of a disk, and the edition of that disk's roster.
	saved map[*Member]uint64
	// hearsayTerm is the term of the copy from which members that have yet to report are credited with files, or zero.
	hearsayTerm uint64
	// coverageChanged is set if the replicas have yet to be told which members are covered now.
	coverageChanged bool
	untold          []wire.Addr // the members of whom they are to be told
	requests
}

// Member is the tracker's record of one node of the site.
type Member struct {
	Addr wire.Addr
	// Rack is set by Tracker.SetRack.
	Rack string
	// Spot is set if the machine may be taken away at any time.
	Spot bool
	// Rank is membership.Rank of the address, a hash that orders the members.
	Rank uint64
	// Neighbours is how many peers the member trades with.
	Neighbours int
	// Uplink is its verdict on its own uplink, and is set by Tracker.SetUplink.
	Uplink wire.Uplink
	// Reported is when its last report came.
	Reported time.Time
	// Left is set from its goodbye until its next report. It receives no pieces meanwhile.
	Left bool

	present bool
	dormant bool
	stalled bool
	// debt is its own, while it is dormant or stalled.
	debt debt
	// accused and suspects are other members, by this one's word. debts has the suspects', also of those that the operator
	// has given up, which count as accused.
	accused, suspects []wire.Addr
	debts             map[wire.Addr]*debt
	holdings          map[source.Key]*Holding
	starved           []*Holding
	supplied          bag[uint64]
	// pieces and wants are sums over holdings.
	pieces, wants int
	stored        row
	inventory
}

// Present reports whether the member can be reached.
func (m *Member) Present() bool { return m.present }

// Holding returns what the member has of a file, or nil.
func (m *Member) Holding(key source.Key) *Holding { return m.holdings[key] }

// Holdings yields all of those, in no order.
func (m *Member) Holdings() iter.Seq[*Holding] { return maps.Values(m.holdings) }

// Starved returns the member's wanted files of which no neighbour has a piece that it lacks.
// The caller must neither change nor keep the list.
func (m *Member) Starved() []*Holding { return m.starved }

// Supplied reports whether a neighbour has pieces for the member of any file of a release.
func (m *Member) Supplied(release uint64) bool { return m.supplied.entries[release].count > 0 }

// Holding is what one member has and wants of one file.
type Holding struct {
	Member *Member
	State  wire.State
	Want   wire.Want
	// ID is that of the copy when it was last sealed. It stays while the member hashes the copy again.
	ID manifest.Hash
	// Audited, Arrived and Spent are as in wire.Holding.
	Audited int
	Arrived int
	Spent   int64
	// Opening is set until the member has the file open, and could work on a lease.
	Opening bool
	// FromIndex is set if the holding was made from the index, and the member has not reported it since. It has no ID.
	FromIndex bool
	Helping   wire.Helping

	file                    *File
	held                    *bitset.BitSet // in state Partial
	discounted              bool           // the member is accused, so the file's tally leaves this holding out
	starved, gateway, owner bool
	rack                    *Rack
	// counted is its part in the file's sums, and places where it is in each list, from 1.
	counted counted
	places  [roles]int32
}

// File returns the file that is held.
func (h *Holding) File() *File { return h.file }

// Usable reports whether the member can be counted on to supply or fetch the file:
// it is present, and no accusation stands against it.
func (h *Holding) Usable() bool {
	h.file.discount()
	return h.Member.present && !h.discounted
}

// Starved reports whether the member is waiting for the file, and no neighbour has a piece that it lacks.
func (h *Holding) Starved() bool { return h.places[asStarved] != 0 }

// Downloads reports whether the member may be taking the file from its peers, for itself or as a helper.
func (h *Holding) Downloads() bool { return h.Wants() || h.Helping == wire.Stored }

// Wants reports whether the member is waiting for the file.
func (h *Holding) Wants() bool { return h.Want.Any() && h.State != wire.Sealed }

// Held returns the member's verified pieces. The caller must not change them.
func (h *Holding) Held() *bitset.BitSet {
	switch h.State {
	case wire.Partial:
		return h.held
	case wire.Doubted, wire.Sealed:
		return h.file.All()
	default:
		return nothing
	}
}

var nothing = bitset.New(0)

// New returns an empty tracker.
func New() *Tracker {
	return &Tracker{
		members: map[wire.Addr]*Member{}, files: map[source.Key]*File{}, changed: map[source.Key]struct{}{},
		fingerprints: map[wire.Fingerprint]*File{}, index: newIndex(), earlier: map[wire.Fingerprint]bool{},
		saved: map[*Member]uint64{}, racks: map[string][]*Member{}, expected: map[wire.Fingerprint]struct{}{},
	}
}

// Member returns a member, adding it as silent if it is new.
func (t *Tracker) Member(addr wire.Addr) *Member {
	m := t.members[addr]
	if m == nil {
		m = &Member{Addr: addr, Rank: membership.Rank(addr), holdings: map[source.Key]*Holding{}}
		m.stored.tag = wire.Tag(m.Rank)
		t.members[addr] = m
		t.order = append(t.order, m)
	}
	return m
}

// File returns a file that has holdings or is needed, or nil. One that is only in the index takes [Tracker.Lookup].
func (t *Tracker) File(key source.Key) *File { return t.files[key] }

// Keys returns the keys of all such files, in order.
func (t *Tracker) Keys() []source.Key {
	return slices.SortedFunc(maps.Keys(t.files), source.Key.Compare)
}

// Wanted returns the files that some member is waiting for, in the order in which they were first wanted.
func (t *Tracker) Wanted() []*File {
	t.wanted = slices.DeleteFunc(t.wanted, func(f *File) bool {
		f.listed = f.wanters > 0
		return !f.listed
	})
	return t.wanted
}

// IsWanted reports whether Wanted lists a file.
func (t *Tracker) IsWanted(key source.Key) bool {
	f := t.File(key)
	return f != nil && f.wanters > 0
}

// Changed returns the keys of the files whose holdings changed since the last call.
func (t *Tracker) Changed() []source.Key {
	keys := slices.SortedFunc(maps.Keys(t.changed), source.Key.Compare)
	clear(t.changed)
	t.round++
	return keys
}

// SetPresent records whether a member can be reached.
func (t *Tracker) SetPresent(m *Member, present bool) {
	if m.dormant {
		m.debt = debt{}
	}
	m.present, m.dormant = present, false
	if present {
		t.unpause(m)
	}
	t.changes++
	m.recount()
}

// SetUplink records a member's verdict on its uplink.
func (t *Tracker) SetUplink(m *Member, verdict wire.Uplink) {
	changed := verdict.Proven != m.Uplink.Proven || verdict.Slow != m.Uplink.Slow
	if m.Uplink = verdict; changed {
		m.recount()
	}
}

// Clear forgets all that a member holds.
func (t *Tracker) Clear(m *Member) {
	t.pausedChanged = t.pausedChanged || m.stored.paused
	for _, h := range m.holdings {
		t.remove(h)
	}
	t.index.clear(&m.stored)
}

// Leave takes a member's goodbye, and forgets the pieces that it holds only in memory.
func (t *Tracker) Leave(m *Member) {
	m.Left = true
	for _, h := range m.holdings {
		if h.Helping == wire.Cached {
			t.remove(h)
		}
	}
}

// MarkDead forgets a member.
func (t *Tracker) MarkDead(m *Member) {
	t.Clear(m)
	m.present = false
	t.unpause(m)
	t.setState(m, unreported)
	t.SetRack(m, "")
	delete(t.members, m.Addr)
	t.order = slices.DeleteFunc(t.order, func(other *Member) bool { return other == m })
}

// Update records one holding from a report. It returns the file, or nil if the member now has no Holding for it.
func (t *Tracker) Update(m *Member, report wire.Holding) *File {
	h := m.holdings[report.Key]
	if h == nil {
		fingerprint := wire.FingerprintOf(report.Key)
		if indexable(report.State, report.Want, report.Spent) && t.index.add(&m.stored, fingerprint, true) {
			return nil
		}
		t.index.remove(&m.stored, fingerprint)
	}
	switch {
	case report.State == wire.Gone && h != nil:
		t.remove(h)
		return nil
	case report.State == wire.Gone, h == nil && !m.hasRoom(report.Key):
		return nil
	case h == nil:
		h = t.add(m, report.Key)
	}
	f := h.file
	t.activate(f)
	h.countWant(-1)
	h.State = report.State
	h.Want = report.Want
	if report.State == wire.Sealed {
		f.sums.ids.replace(h.ID, report.ID)
		h.ID = report.ID
	}
	h.held = nil
	h.Audited, h.Arrived = report.Audited, report.Arrived
	h.Spent = report.Spent
	h.Opening = report.Opening
	h.FromIndex = false
	h.Helping = report.Helping
	if h.Wants() && m.wants == maxWants {
		h.Want = wire.Want{} // The member will report it again when it asks for peers.
	}
	if h.State == wire.Partial {
		h.held = report.Held.Unpack(f.Layout.Pieces())
	}
	h.countWant(+1)
	if f.wanters > 0 && !f.listed {
		f.listed = true
		t.wanted = append(t.wanted, f)
	}
	h.starved = report.Starved
	h.gateway = h.Downloads() && (h.gateway || report.Gateway) // The report may have crossed the appointment.
	h.owner = h.gateway && (h.owner || report.Owner)
	h.count()
	return f
}

func (t *Tracker) open(key source.Key) *File {
	f := t.files[key]
	if f == nil {
		f = &File{Key: key, Layout: key.Layout(), tracker: t, fingerprint: wire.FingerprintOf(key)}
		t.files[key] = f
		t.fingerprints[f.fingerprint] = f
	}
	return f
}

func (t *Tracker) close(f *File) {
	delete(t.files, f.Key)
	delete(t.fingerprints, f.fingerprint)
	t.touch(f)
}

func (t *Tracker) add(m *Member, key source.Key) *Holding {
	f := t.open(key)
	h := &Holding{Member: m, file: f, rack: f.rack(m.Rack)}
	m.pieces += f.Layout.Pieces()
	m.holdings[key] = h
	h.place(&f.Holdings, asHolder, true)
	return h
}

func (t *Tracker) remove(h *Holding) {
	f := h.file
	t.detach(h)
	if len(f.Holdings) == 0 {
		t.close(f)
	}
}

// detach takes a holding away from its member and its file.
func (t *Tracker) detach(h *Holding) {
	h.countWant(-1)
	h.Member.pieces -= h.file.Layout.Pieces()
	delete(h.Member.holdings, h.file.Key)
	h.place(&h.file.Holdings, asHolder, false)
	h.file.sums.ids.replace(h.ID, manifest.Hash{})
	h.count()
}

func (t *Tracker) touch(f *File) {
	f.tally, f.judged = nil, false
	if f.touched != t.round+1 {
		f.touched = t.round + 1
		t.changed[f.Key] = struct{}{}
	}
}

func (m *Member) recount() {
	for _, h := range m.holdings {
		h.count()
	}
}

func (m *Member) hasRoom(key source.Key) bool {
	return len(m.holdings) < maxHoldings && m.pieces+key.Layout().Pieces() <= maxPieces
}

func (h *Holding) countWant(delta int) {
	if h.Wants() {
		h.file.wanters += delta
		h.Member.wants += delta
	}
}

// Size returns how many members the tracker knows.
func (t *Tracker) Size() int { return len(t.members) }
