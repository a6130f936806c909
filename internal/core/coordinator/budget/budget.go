package budget

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
)

// Slack is the most that a file may be charged. It is less than the promised 0.3, because the origin also counts bytes
// that were still on their way when a response was abandoned.
func Slack(size int64) int64 { return size / 4 }

// unknownBudgetSlack is what a coordinator may spend while its budget is not current. An earlier coordinator may have
// spent all of the slack, so this has to fit on top of it.
func unknownBudgetSlack(size int64) int64 { return size / 25 }

// promised is the most that a file may cost beyond its size.
func promised(size int64) int64 { return size / 10 * 3 }

// Knowledge is how much a coordinator knows of what the origin has sent.
type Knowledge uint8

// The degrees of knowledge.
const (
	// Known means that the budget accounts for every member.
	Known Knowledge = iota
	// Unknown means that a member may be running whose pieces nobody knows of. Every piece then counts as paid.
	Unknown
	// Undecided means that the coordinator may not grant leases just now, and so has not found out.
	Undecided
)

// Budget is one file's account, for one round of decisions.
type Budget struct {
	// Paid are the pieces that would cost slack, as the round began. The caller must not change them.
	Paid *bitset.BitSet

	file    *availability.File
	account *account
	unknown bool
	limit   int64 // the most that may have been spent
}

// Budget brings a file's account up to date, and returns it for planning.
func (b *Book) Budget(now time.Time, f *availability.File, knowledge Knowledge) Budget {
	a := b.open(f.Key)
	if a.trail.follow(now, f) {
		b.Touch(f.Key)
	}
	budget := Budget{Paid: b.paid(f), file: f, account: a, limit: Slack(f.Key.Size)}
	if b.returning {
		budget.Paid.InPlaceUnion(a.trail.lost)
	}
	switch knowledge {
	case Known:
		a.certain = a.spent
	case Unknown:
		budget.Paid = f.All()
		budget.unknown = true
		budget.limit = min(budget.limit, a.certain+unknownBudgetSlack(f.Key.Size))
	case Undecided:
	}
	return budget
}

// Excuse lets some pieces be fetched again for free in this round. It does nothing while the budget is unknown.
func (b *Budget) Excuse(pieces *bitset.BitSet) {
	if !b.unknown {
		b.Paid = b.Paid.Difference(pieces)
	}
}

// AllowLastPart lets the file use all that the origin bound allows in this round, if that covers the given pieces, which
// are the last that it lacks. It reports whether it does.
func (b *Budget) AllowLastPart(pieces *bitset.BitSet) bool {
	fits := !b.unknown && b.Survives(b.Cost(pieces))
	if fits {
		b.limit = promised(b.file.Key.Size)
	}
	return fits
}

// Spent returns how many bytes of the slack are used up.
func (b Budget) Spent() int64 { return b.account.spent }

// Audited is as in wire.Account.
func (b Budget) Audited() int { return b.account.audited }

// Cost returns the slack that it takes to fetch some pieces.
func (b Budget) Cost(pieces *bitset.BitSet) int64 { return b.file.Bytes(pieces.Intersection(b.Paid)) }

// Charge pays in advance for fetching some pieces, and returns the cost.
func (b Budget) Charge(pieces *bitset.BitSet) int64 {
	cost := b.Cost(pieces)
	b.account.spent += cost
	return cost
}

// Affords reports whether the slack covers so many more bytes.
func (b Budget) Affords(bytes int64) bool { return b.account.spent+bytes <= b.limit }

// Left returns how many bytes of the slack are not used up.
func (b Budget) Left() int64 { return b.limit - b.account.spent }

// AffordsOptional is like Affords, for spending that only saves time. It leaves half of the slack for pieces that
// cannot be had in any other way.
func (b Budget) AffordsOptional(bytes int64) bool {
	return b.Affords(bytes) && b.account.spent+bytes <= Slack(b.file.Key.Size)/2
}

// Survives reports whether the origin bound would hold if so many more bytes were lost. A piece that is lost with its
// fetcher has to be fetched again even when no slack is left, so the caller must leave room for that.
func (b Budget) Survives(loss int64) bool { return b.account.spent+loss <= promised(b.file.Key.Size) }

// Permitted returns those of the given pieces that the origin may be asked for, if the slack covers them. While the
// budget is unknown, that is only the end of the file, up to unknownBudgetSlack. Every coordinator picks the same
// pieces, so a series of them that know nothing of each other spend that amount only once.
func (b Budget) Permitted(pieces *bitset.BitSet) *bitset.BitSet {
	if !b.unknown {
		return pieces
	}
	return pieces.Intersection(endOf(b.file))
}

// endOf returns the pieces of a file that may be leased while the budget is unknown.
func endOf(f *availability.File) *bitset.BitSet {
	size := f.Key.Size
	first := int((size - unknownBudgetSlack(size) + f.Layout.PieceLength - 1) / f.Layout.PieceLength)
	return f.Run(first, f.Layout.Pieces()-first)
}
