// Package budget keeps the origin bound: what each file has cost a site, and what
// more it may.
//
// A piece is paid while a member that is not dead may hold it. The rest are fresh,
// and fetched freely. Everything else that costs origin bytes is charged to the
// file's slack, and stops when the slack is spent:
//
//	origin bytes ≤ size + spent,  spent ≤ size/4 + size/25 < 0.3 × size
//
// A coordinator keeps the [Book], plans by each file's [Budget], and has its
// successors keep a [Copy]. The package does no I/O and reads no clock.
package budget

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Any member may hand accounts over, so what they can cost is bounded, in pieces.
const (
	maxInheritance = 1 << 27
	minAccountCost = 1 << 9
)

// Book is a site's accounts. One stays open for as long as the census or an
// inheritance has any trace of its file.
type Book struct {
	census   *availability.Census
	leased   func(*availability.File) *bitset.BitSet
	accounts map[source.Key]*account
	// inheritance is the cost of the inherited accounts; see maxInheritance.
	inheritance int
	// touched are the keys whose accounts changed other than through the census.
	touched []source.Key
	// stored are the accounts that are open only because slack was spent on a file that a member may still store.
	stored map[source.Key]struct{}
}

// account is what no member can report of a file.
type account struct {
	spent int64
	// certain is what was spent when the coordinator last knew of all spending.
	certain int64
	// inherited are the pieces that the last coordinator counted as paid, or nil.
	inherited *bitset.BitSet
	trail     trail
}

// NewBook returns an empty book. Leased returns a new set of a file's pieces that
// are under leases on the origin, lapsed ones included, or were lent to another site;
// call Touch when that changes.
func NewBook(c *availability.Census, leased func(*availability.File) *bitset.BitSet) *Book {
	return &Book{census: c, leased: leased, accounts: map[source.Key]*account{}, stored: map[source.Key]struct{}{}}
}

func (b *Book) open(key source.Key) *account {
	if b.accounts[key] == nil {
		b.accounts[key] = &account{}
	}
	return b.accounts[key]
}

// Touch has a file's account listed by the next call of Changed.
func (b *Book) Touch(key source.Key) { b.touched = append(b.touched, key) }

// Settle corrects what a lease was charged in advance, once it has ended.
func (b *Book) Settle(key source.Key, charged int64, ret wire.Return) {
	a, refund := b.open(key), max(0, charged-ret.Bytes)
	// The account may have been closed and opened again since the lease was charged.
	a.spent = max(0, a.spent+ret.Wasted-refund)
	b.Touch(key)
}

// WriteOff charges for pieces that the origin may have sent to a fetcher who will
// never say. It may also have passed them on, so they stay paid for a while.
func (b *Book) WriteOff(f *availability.File, pieces *bitset.BitSet) {
	a := b.open(f.Key)
	a.spent += f.Bytes(pieces)
	a.trail.add(pieces)
	b.Touch(f.Key)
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
		a, paid := b.open(inherited.Key), inherited.Paid.Unpack(pieces)
		if a.inherited != nil {
			paid.InPlaceUnion(a.inherited)
		}
		spent := min(inherited.Spent, source.MaxSize)
		a.spent, a.certain, a.inherited = max(a.spent, spent), max(a.certain, spent), paid
		b.Touch(inherited.Key)
	}
}

// Disinherit says that every member has reported or died, so the census alone
// now says what is paid.
func (b *Book) Disinherit() {
	b.inheritance = 0
	for key, a := range b.accounts {
		if a.inherited != nil {
			a.inherited = nil
			b.Touch(key)
		}
	}
}

// Reconstruct says that the last coordinator's accounts are lost for good, and that
// every member has reported. Each file is charged the highest of its fetchers' receipts.
// The last fetcher may be dead, so one that is under way keeps its blind slack at most.
func (b *Book) Reconstruct() {
	for _, key := range b.census.Keys() {
		f, lost := b.census.File(key), int64(0)
		if tally := f.Tally(); tally.Paid.Any() && len(tally.Sealed) == 0 {
			lost = Slack(key.Size) - unknownBudgetSlack(key.Size)
		}
		for _, h := range f.Holdings {
			lost = max(lost, min(h.Spent, key.Size))
		}
		if lost > 0 {
			b.open(key).spent += lost
			b.Touch(key)
		}
	}
}

// ReviewStored has the next call of Changed close the accounts of stored files that have since left the site.
func (b *Book) ReviewStored() {
	for key := range b.stored {
		if b.census.File(key) != nil || !b.census.MayStore(key) {
			delete(b.stored, key)
			b.Touch(key)
		}
	}
}

// Changed returns the accounts that may have changed since the last call, in order.
func (b *Book) Changed() []wire.Account {
	keys := append(b.census.Changed(), b.touched...)
	b.touched = nil
	slices.SortFunc(keys, source.Key.Compare)
	var accounts []wire.Account
	for _, key := range slices.Compact(keys) {
		f, a := b.census.File(key), b.accounts[key]
		switch {
		case f != nil:
			accounts = append(accounts, wire.Account{Key: key, Paid: wire.Pack(b.paid(f)), Spent: b.open(key).spent})
		case a != nil && a.inherited != nil:
			accounts = append(accounts, wire.Account{Key: key, Paid: wire.Pack(a.inherited), Spent: a.spent})
		case a != nil && a.spent > 0 && b.census.MayStore(key):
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
	a, paid := b.open(f.Key), b.leased(f)
	if f.MayBeStored() {
		return paid.SetAll()
	}
	for _, pieces := range []*bitset.BitSet{f.Tally().Paid, a.inherited, a.trail.seen} {
		if pieces != nil {
			paid.InPlaceUnion(pieces)
		}
	}
	return paid
}
