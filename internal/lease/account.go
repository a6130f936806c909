package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/census"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// slack is the most that a file may be charged. It stops short of the promised
// 0.3, because the origin also counts bytes that nobody sees arrive.
func slack(size int64) int64 { return size / 4 }

// bound is the most that is promised.
func bound(size int64) int64 { return size / 10 * 3 }

// blindSlack is what a blind coordinator may add to the charges that it knows of.
// Its predecessor may have spent all of the slack, so this has to fit on top.
func blindSlack(size int64) int64 { return size / 25 }

// blindPieces returns the only pieces that a blind coordinator may lease: the
// file's last, up to blindSlack. As they are the same for all, any number of
// coordinators that know nothing of each other spend it once between them.
func blindPieces(f *census.File) *bitset.BitSet {
	length := f.Layout.PieceLength
	first := int((f.Key.Size - blindSlack(f.Key.Size) + length - 1) / length)
	return run(f, first, f.Layout.Pieces()-first)
}

// Any member may hand accounts over, so what they can cost is bounded, in pieces.
const (
	maxInheritance = 1 << 27
	minAccountCost = 1 << 9
)

// account is what the table knows of a file beyond who holds it.
type account struct {
	spent int64
	// certain is what was spent when the coordinator last knew of all spending.
	certain int64
	// inherited are the pieces that the last coordinator counted as paid.
	inherited *bitset.BitSet
	lone      []loneRun
	trail     trail
	// lingering are the pieces that only benched members have held since a time.
	lingering      *bitset.BitSet
	lingeringSince time.Time

	strandedSince time.Time
	audit         audit
	notice        notice
}

// loneRun is a fetched run that may have no second copy yet.
type loneRun struct {
	first, count int
	by           *census.Member
	since        time.Time
}

func (t *Table) account(key source.Key) *account {
	if t.accounts[key] == nil {
		t.accounts[key] = &account{}
	}
	return t.accounts[key]
}

// Inherit adds an earlier coordinator's accounts to what the table knows.
func (t *Table) Inherit(accounts []wire.Account) {
	for _, inherited := range accounts {
		if known := t.accounts[inherited.Key]; known == nil || known.inherited == nil {
			cost := max(inherited.Key.Layout().Pieces(), minAccountCost)
			if t.inheritance+cost > maxInheritance {
				continue
			}
			t.inheritance += cost
		}
		a := t.account(inherited.Key)
		paid := inherited.Paid.Unpack(inherited.Key.Layout().Pieces())
		if a.inherited != nil {
			paid.InPlaceUnion(a.inherited)
		}
		a.spent, a.inherited = max(a.spent, min(inherited.Spent, source.MaxSize)), paid
		a.certain = max(a.certain, min(inherited.Spent, a.spent))
		t.touched = append(t.touched, inherited.Key)
	}
}

// Disinherit says that every member has reported or died, so the census alone
// now says what is paid.
func (t *Table) Disinherit() {
	t.inheritance = 0
	for key, a := range t.accounts {
		if a.inherited != nil {
			a.inherited = nil
			t.touched = append(t.touched, key)
		}
	}
}

// Forfeit says that the accounts are lost for good, and that every member has
// reported. Each file is charged the highest of its fetchers' receipts. The last
// fetcher may be dead, so one that is under way keeps its blind slack at most.
func (t *Table) Forfeit() {
	for _, key := range t.Census.Keys() {
		f, lost := t.Census.File(key), int64(0)
		if tally := f.Tally(); tally.Paid.Any() && len(tally.Sealed) == 0 {
			lost = slack(key.Size) - blindSlack(key.Size)
		}
		for _, h := range f.Holdings {
			lost = max(lost, min(h.Spent, key.Size))
		}
		if lost > 0 {
			t.account(key).spent += lost
			t.touched = append(t.touched, key)
		}
	}
}

// Changed returns the accounts that may have changed since the last call.
func (t *Table) Changed() []wire.Account {
	keys := append(t.Census.Changed(), t.touched...)
	t.touched = nil
	slices.SortFunc(keys, source.Key.Compare)
	var accounts []wire.Account
	for _, key := range slices.Compact(keys) {
		f, a := t.Census.File(key), t.accounts[key]
		switch {
		case f != nil:
			accounts = append(accounts, wire.Account{Key: key, Paid: wire.Pack(t.paid(f)), Spent: t.account(key).spent})
		case a != nil && a.inherited != nil:
			accounts = append(accounts, wire.Account{Key: key, Paid: wire.Pack(a.inherited), Spent: a.spent})
		default: // The site has no trace of the file, so its next fetch starts afresh.
			delete(t.accounts, key)
			accounts = append(accounts, wire.Account{Key: key})
		}
	}
	return accounts
}

// paid returns the pieces that a member who is not dead may hold.
func (t *Table) paid(f *census.File) *bitset.BitSet {
	a, paid := t.account(f.Key), t.leased(f, fromOrigin)
	paid.InPlaceUnion(f.Tally().Paid)
	for _, pieces := range []*bitset.BitSet{a.inherited, a.trail.seen} {
		if pieces != nil {
			paid.InPlaceUnion(pieces)
		}
	}
	return paid
}

// leased returns the pieces under the file's leases that match.
func (t *Table) leased(f *census.File, match func(*lease) bool) *bitset.BitSet {
	pieces := f.None()
	for _, l := range t.leases {
		if l.Key == f.Key && match(l) {
			pieces.InPlaceUnion(run(f, l.First, l.Count))
		}
	}
	return pieces
}

func run(f *census.File, first, count int) *bitset.BitSet {
	return f.None().FlipRange(uint(first), uint(first+count))
}
