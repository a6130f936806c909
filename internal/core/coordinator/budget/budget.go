package budget

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
)

// Slack is the most that a file may be charged. It stops short of the promised
// 0.3, because the origin also counts bytes that nobody sees arrive.
func Slack(size int64) int64 { return size / 4 }

// unknownBudgetSlack is what a blind coordinator may add to the charges that it knows of.
// Its predecessor may have spent all of the slack, so this has to fit on top.
func unknownBudgetSlack(size int64) int64 { return size / 25 }

// promised is the most that a file may cost beyond its size.
func promised(size int64) int64 { return size / 10 * 3 }

// Sight is how much a coordinator knows of what the origin has sent.
type Sight uint8

// The degrees of sight.
const (
	// Clear means that the book and the census cover every member.
	Clear Sight = iota
	// BudgetUnknown means that a member may be running whose holdings nobody knows. Every
	// piece then counts as paid.
	BudgetUnknown
	// Untested means that the coordinator may not lease, and so cannot tell.
	Untested
)

// Budget is one file's account, for one round of decisions.
type Budget struct {
	// Paid are the pieces that would cost slack, as the round began. The caller must not change them.
	Paid *bitset.BitSet

	file          *availability.File
	account       *account
	budgetUnknown bool
	limit         int64 // the most that may have been spent
}

// Budget brings a file's account up to date, and returns it for planning.
func (b *Book) Budget(now time.Time, f *availability.File, sight Sight) Budget {
	a := b.open(f.Key)
	if a.trail.follow(now, f) {
		b.Touch(f.Key)
	}
	budget := Budget{Paid: b.paid(f), file: f, account: a, limit: Slack(f.Key.Size)}
	switch sight {
	case Clear:
		a.certain = a.spent
	case BudgetUnknown:
		budget.Paid, budget.budgetUnknown = f.All(), true
		budget.limit = min(budget.limit, a.certain+unknownBudgetSlack(f.Key.Size))
	case Untested:
	}
	return budget
}

// Spent returns how many bytes of the slack are used up.
func (b Budget) Spent() int64 { return b.account.spent }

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

// AffordsOptional is Affords for spending that only saves time. It leaves half the
// slack for pieces that cannot be had in any other way.
func (b Budget) AffordsOptional(bytes int64) bool {
	return b.Affords(bytes) && b.account.spent+bytes <= Slack(b.file.Key.Size)/2
}

// Survives reports whether the promise would hold if so many more bytes were lost.
// Unlike spending, loss is not stopped by the end of the slack.
func (b Budget) Survives(loss int64) bool { return b.account.spent+loss <= promised(b.file.Key.Size) }

// Permitted returns those of some pieces that the origin may be asked for, slack allowing.
// For a blind coordinator that is only the file's last, up to the blind slack. As they
// are the same for all, any number that know nothing of each other spend it once.
func (b Budget) Permitted(pieces *bitset.BitSet) *bitset.BitSet {
	if !b.budgetUnknown {
		return pieces
	}
	size, layout := b.file.Key.Size, b.file.Layout
	first := int((size - unknownBudgetSlack(size) + layout.PieceLength - 1) / layout.PieceLength)
	return pieces.Intersection(b.file.Run(first, layout.Pieces()-first))
}
