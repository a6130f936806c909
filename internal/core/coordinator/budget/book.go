// Package budget keeps a site within the origin bound. It records what each file has cost the origin, and decides what
// more it may cost.
//
// A piece is paid while a member that is not dead may hold it. Any other piece may be fetched for free. Fetching a paid
// piece again, and any byte that is wasted, is charged to the file's slack, and stops when the slack is spent:
//
//	origin bytes ≤ size + spent,  spent ≤ size/4 + size/25 < 0.3 × size
//
// Only the last part of a file, whose holder has long been out of reach, may take all of the 0.3.
//
// A coordinator keeps the [Book], which has an account for each file, and plans its leases by each file's [Budget].
// Its replicas keep a [Copy] of the book for the next coordinator. The package does no I/O and reads no clock.
package budget

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Any member can send a new coordinator a copy, so the memory that copies may take is limited. It is counted in pieces.
const (
	maxInheritance = 1 << 27
	minAccountCost = 1 << 9
)

// Book holds a site's accounts. An account stays open for as long as any member reports its file, an inherited copy
// lists it, or pieces of it are lent.
type Book struct {
	tracker  *availability.Tracker
	leased   func(source.Key) []wire.Leased
	accounts map[source.Key]*account
	lent     map[source.Key]*lentRecord
	newLoans []wire.LentPieces
	// inheritance is the memory that the inherited accounts take; see maxInheritance.
	inheritance int
	// leasedTo has the files with inherited leases, by fetcher.
	leasedTo map[wire.Tag][]source.Key
	// touched are the files whose accounts have changed for another reason than a member's report.
	touched []source.Key
	// stored are the accounts that are open only because slack was spent on a file that a member may still store.
	stored map[source.Key]struct{}
	// receipts are the highest that members have for files that they do not hold; see Reconstruct.
	receipts map[source.Key]int64
	// returning is as in SetReturning.
	returning bool
}

// account is what the coordinator knows of a file that its members' reports cannot tell it.
type account struct {
	spent int64
	// certain is the value that spent had when the budget was last known to be current.
	certain int64
	// inherited are the pieces that the last coordinator counted as paid, or nil. So did it those of inheritedLeases.
	inherited       *bitset.BitSet
	inheritedLeases []wire.Leased
	trail           trail
	// audited is as in wire.Account.
	audited int
}

// NewBook returns an empty book. Leased returns a new list of a file's leases on the origin, lapsed ones included; call Touch when
// that changes.
func NewBook(c *availability.Tracker, leased func(source.Key) []wire.Leased) *Book {
	return &Book{
		tracker: c, leased: leased, lent: map[source.Key]*lentRecord{}, leasedTo: map[wire.Tag][]source.Key{},
		accounts: map[source.Key]*account{}, stored: map[source.Key]struct{}{}, receipts: map[source.Key]int64{},
	}
}

func (b *Book) open(key source.Key) *account {
	if b.accounts[key] == nil {
		b.accounts[key] = &account{}
	}
	return b.accounts[key]
}

// Touch has a file's account listed by the next call of Changed.
func (b *Book) Touch(key source.Key) { b.touched = append(b.touched, key) }

// SetReturning says whether a member that was dead seems to be on its way back. Meanwhile the pieces that the site has
// lost count as paid again.
func (b *Book) SetReturning(returning bool) { b.returning = returning }

// Settle takes the end of a lease. It refunds what was charged for bytes that never came, and charges for waste.
func (b *Book) Settle(key source.Key, charged int64, ret wire.Return) {
	a := b.open(key)
	refund := max(0, charged-ret.Bytes)
	// The account may have been closed and opened again since the lease was charged.
	a.spent = max(0, a.spent+ret.Wasted-refund)
	b.Touch(key)
}

// WriteOff charges for pieces that the origin may have sent to a fetcher that will never report on them. The fetcher
// may have passed them on, so they stay paid for a while.
func (b *Book) WriteOff(f *availability.File, pieces *bitset.BitSet) {
	a := b.open(f.Key)
	a.spent += f.Bytes(pieces)
	a.trail.add(pieces)
	b.Touch(f.Key)
}

// Survives is as for a Budget.
func (b *Book) Survives(key source.Key, loss int64) bool {
	return b.open(key).spent+loss <= promised(key.Size)
}

// NoteSent records that the origin has sent some pieces. They stay paid for a while even if their fetcher has lost them
// already, since it may have passed them on.
func (b *Book) NoteSent(key source.Key, pieces *bitset.BitSet) { b.open(key).trail.add(pieces) }

// SetAudited records how far the search for a file's wrong piece has come, so that no fault makes it start again.
func (b *Book) SetAudited(key source.Key, before int) {
	if a := b.open(key); a.audited != before {
		a.audited = before
		b.Touch(key)
	}
}

// Inherit adds an earlier coordinator's accounts to the book.
func (b *Book) Inherit(accounts []wire.Account) {
	for _, inherited := range accounts {
		pieces := inherited.Key.Layout().Pieces()
		if known := b.accounts[inherited.Key]; known == nil || known.inherited == nil {
			cost := max(pieces, minAccountCost)
			if b.inheritance+cost > maxInheritance {
				continue
			}
			b.inheritance += cost
		}
		a := b.open(inherited.Key)
		paid := inherited.Paid.Unpack(pieces)
		if a.inherited != nil {
			paid.InPlaceUnion(a.inherited)
		}
		spent := min(inherited.Spent, source.MaxSize)
		a.spent = max(a.spent, spent)
		a.certain = max(a.certain, spent)
		a.inherited = paid
		b.inheritLeases(a, inherited)
		a.audited = max(a.audited, inherited.Audited)
		b.Touch(inherited.Key)
	}
}

// Disinherit says that every member has reported or died. From then on their reports say which pieces are paid, and the
// inherited lists are dropped.
func (b *Book) Disinherit() {
	b.inheritance = 0
	clear(b.leasedTo)
	for key, a := range b.accounts {
		if a.inherited != nil {
			a.inherited, a.inheritedLeases = nil, nil
			b.Touch(key)
		}
	}
}

// NoteReceipts takes the receipts of a member's first report. They count only if the budget turns out to be lost.
func (b *Book) NoteReceipts(receipts []wire.Receipt) {
	for _, r := range receipts {
		if b.receipts[r.Key] > 0 || len(b.receipts) < maxAccounts {
			b.receipts[r.Key] = max(b.receipts[r.Key], r.Spent)
		}
	}
}

// Reconstruct estimates the slack that was spent, when every member has reported and none had the latest copy of the
// budget. Each fetcher and each replica keeps a receipt of what it saw spent, and a file is charged the highest
// of them. Those with the latest receipt may be dead, so an unfinished file keeps only unknownBudgetSlack.
// That does not apply if the site has only the file's end, which this coordinator may itself have leased while it waited.
func (b *Book) Reconstruct() {
	lost := b.receipts
	b.receipts = map[source.Key]int64{}
	for _, key := range b.tracker.Keys() {
		f := b.tracker.File(key)
		if tally := f.Tally(); tally.Paid.DifferenceCardinality(endOf(f)) > 0 && len(tally.Sealed) == 0 {
			lost[key] = max(lost[key], Slack(key.Size)-unknownBudgetSlack(key.Size))
		}
		for _, h := range f.Holdings {
			lost[key] = max(lost[key], h.Spent)
		}
	}
	for key, spent := range lost {
		if spent > 0 {
			b.open(key).spent += min(spent, key.Size)
			b.Touch(key)
		}
	}
}

// ReviewStored has the next call of Changed close the accounts of stored files that have since left the site.
func (b *Book) ReviewStored() {
	for key := range b.stored {
		if b.tracker.File(key) != nil || !b.tracker.MayStore(key) {
			delete(b.stored, key)
			b.Touch(key)
		}
	}
}

// Changed returns the accounts that may have changed since the last call, in order.
func (b *Book) Changed() []wire.Account {
	keys := append(b.tracker.Changed(), b.touched...)
	b.touched = nil
	slices.SortFunc(keys, source.Key.Compare)
	var accounts []wire.Account
	for _, key := range slices.Compact(keys) {
		f := b.tracker.File(key)
		a := b.accounts[key]
		switch unreported := b.unreported(key); {
		case f != nil:
			a = b.open(key)
			account := wire.Account{Key: key, Paid: wire.Pack(b.held(f)), Leased: b.leases(key), Spent: a.spent, Audited: a.audited}
			account.Holder, account.Held = f.ChiefHolder()
			accounts = append(accounts, account)
		case unreported != nil:
			a = b.open(key)
			accounts = append(accounts, wire.Account{
				Key: key, Paid: wire.Pack(unreported), Leased: slices.Clone(a.inheritedLeases), Spent: a.spent, Audited: a.audited,
			})
		case a != nil && a.spent > 0 && b.tracker.MayStore(key):
			b.stored[key] = struct{}{}
			accounts = append(accounts, wire.Account{Key: key, Spent: a.spent})
		default: // The site has no trace of the file, so its next fetch starts afresh.
			delete(b.accounts, key)
			accounts = append(accounts, wire.Account{Key: key})
		}
	}
	return accounts
}

// paid returns the pieces that a member who is not dead may hold.
func (b *Book) paid(f *availability.File) *bitset.BitSet {
	paid := b.held(f)
	addLeased(paid, b.leases(f.Key)...)
	return paid
}

// leases returns a new list of a file's own and inherited leases.
func (b *Book) leases(key source.Key) []wire.Leased {
	return append(b.leased(key), b.open(key).inheritedLeases...)
}

// held is paid, less what only leases may have brought.
func (b *Book) held(f *availability.File) *bitset.BitSet {
	a := b.open(f.Key)
	paid := f.None()
	if f.MayBeStored() {
		return paid.SetAll()
	}
	for _, pieces := range []*bitset.BitSet{f.Tally().Paid, b.unreported(f.Key), a.trail.seen} {
		if pieces != nil {
			paid.InPlaceUnion(pieces)
		}
	}
	return paid
}

// unreported returns the pieces that are paid whatever the members report, because they are inherited or lent, or nil.
// The caller must not change them.
func (b *Book) unreported(key source.Key) (pieces *bitset.BitSet) {
	if a := b.accounts[key]; a != nil {
		pieces = a.inherited
	}
	switch lent := b.Lent(key); {
	case lent == nil || lent.None():
		return pieces
	case pieces == nil:
		return lent
	default:
		return pieces.Union(lent)
	}
}
