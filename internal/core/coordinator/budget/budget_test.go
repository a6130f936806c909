package budget_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const pieces = 100

var (
	key    = wiretest.Key(1, pieces)
	length = key.Layout().PieceLength
	start  = time.Unix(1e9, 0)
)

// site is a book, and a tracker in which a holder and a wanter have a part in one file.
type site struct {
	*budget.Book
	tracker        *availability.Tracker
	holder, wanter *availability.Member
}

func newSite(holding wire.Holding) *site {
	c := availability.New()
	s := &site{budget.NewBook(c, func(source.Key) []wire.Leased { return nil }), c, c.Member(wiretest.Addr(1)), c.Member(wiretest.Addr(2))}
	c.SetPresent(s.holder, true)
	c.SetPresent(s.wanter, true)
	c.Update(s.holder, holding)
	c.Update(s.wanter, wire.Holding{Key: key, State: wire.Partial, Want: wire.Want{Release: 1}})
	return s
}

func half() wire.Holding {
	return wire.Holding{Key: key, State: wire.Partial, Held: wire.Pack(wiretest.Run(key, 0, pieces/2))}
}

func (s *site) budget(knowledge budget.Knowledge) budget.Budget {
	return s.Budget(start, s.tracker.File(key), knowledge)
}

// left returns how many pieces the slack still covers.
func left(b budget.Budget) (n int64) {
	for b.Affords((n + 1) * length) {
		n++
	}
	return n
}

func TestOnlyPaidPiecesAndWasteAreCharged(t *testing.T) {
	s := newSite(half())
	b := s.budget(budget.Known)
	charged := b.Charge(wiretest.Run(key, 40, 60))
	if charged != 10*length || left(b) != 15 {
		t.Errorf("ten paid pieces and ten fresh cost %d bytes, and leave %d pieces", charged, left(b))
	}
	if s.Settle(key, charged, wire.Return{Bytes: 4 * length, Wasted: length}); left(b) != 20 {
		t.Errorf("after four came and one was wasted, %d are left", left(b))
	}
}

func TestAPieceStaysPaidUntilThoseWhoMayHaveItHaveReported(t *testing.T) {
	s := newSite(half())
	s.budget(budget.Known)
	if s.tracker.MarkDead(s.holder); s.budget(budget.Known).Paid.Count() != pieces/2 {
		t.Error("a dead holder's pieces were fresh at once")
	}
	if s.wanter.Reported = start.Add(time.Second); s.budget(budget.Known).Paid.Any() {
		t.Error("they are still paid, though nobody has them")
	}
}

func TestACoordinatorWithAnUnknownBudgetMayFetchOnlyTheLastPieces(t *testing.T) {
	b := newSite(half()).budget(budget.Unknown)
	permitted := b.Permitted(wiretest.Run(key, 0, pieces))
	if !b.Paid.All() || left(b) != 4 || !permitted.Equal(wiretest.Run(key, 96, pieces)) {
		t.Errorf("%d pieces are paid, and it may fetch %d of %v", b.Paid.Count(), left(b), permitted)
	}
}

func TestLostAccountsAreReconstructed(t *testing.T) {
	for name, c := range map[string]struct {
		holding       wire.Holding
		receipt, left int64
	}{
		"not begun":                 {wire.Holding{Key: key, State: wire.Partial}, 0, 25},
		"only its end has come":     {wire.Holding{Key: key, State: wire.Partial, Held: wire.Pack(wiretest.Run(key, 96, 100))}, 0, 25},
		"sealed":                    {wire.Holding{Key: key, State: wire.Sealed}, 0, 25},
		"sealed, with a receipt":    {wire.Holding{Key: key, State: wire.Sealed}, 10, 15},
		"under way":                 {half(), 10, 4},
		"under way, with all spent": {half(), 25, 0},
	} {
		c.holding.Spent = c.receipt * length
		s := newSite(c.holding)
		if s.Reconstruct(); left(s.budget(budget.Known)) != c.left {
			t.Errorf("%s: the slack covers %d pieces, want %d", name, left(s.budget(budget.Known)), c.left)
		}
	}
}

func TestACopyFollowsItsBookUntilTheFileIsGone(t *testing.T) {
	s, next := newSite(half()), newSite(wire.Holding{})
	s.budget(budget.Known).Charge(wiretest.Run(key, 0, 10))
	var kept budget.Copy
	kept.Update(&wire.ReplicateBudget{Term: 1, Accounts: s.Changed()})
	next.Inherit(kept.Handover().Accounts)
	if b := next.budget(budget.Known); left(b) != 15 || !slices.Equal(wire.Pack(b.Paid), half().Held) {
		t.Errorf("the successor has %d pieces of slack, and %v paid", left(b), b.Paid)
	}

	s.tracker.MarkDead(s.holder)
	s.tracker.MarkDead(s.wanter)
	if kept.Update(&wire.ReplicateBudget{Term: 1, Accounts: s.Changed()}); len(kept.List()) > 0 {
		t.Errorf("a file that has left the site still has the account %+v", kept.List())
	}
}
