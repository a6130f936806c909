package availability_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

var (
	key  = wiretest.Key(1, 10)
	want = wire.Want{Release: 1}
)

func join(c *availability.Tracker, n int, h wire.Holding) *availability.Member {
	m := c.Member(wiretest.Addr(n))
	c.SetPresent(m, true)
	hold(c, m, h)
	return m
}

// hold reports a file that the member has had in use. One that is only stored would go to the index.
func hold(c *availability.Tracker, m *availability.Member, h wire.Holding) *availability.File {
	c.Update(m, wire.Holding{Key: h.Key, State: wire.Partial})
	return c.Update(m, h)
}

func partial(first, end int) wire.Holding {
	return wire.Holding{Key: key, State: wire.Partial, Held: wire.Pack(wiretest.Run(key, first, end)), Want: want}
}

func TestTallyFollowsAMembersLife(t *testing.T) {
	c := availability.New()
	join(c, 1, partial(0, 4))
	other := join(c, 2, partial(2, 6))
	for _, step := range []struct {
		name              string
		do                func()
		once, twice, paid uint
	}{
		{"present", func() {}, 6, 2, 6},
		{"silent: its pieces are paid for, and of no use", func() { c.SetPresent(other, false) }, 4, 0, 6},
		{"back", func() { c.SetPresent(other, true) }, 6, 2, 6},
		{"restarted: it may prove anything", func() { c.Update(other, wire.Holding{Key: key, State: wire.Unproven}) }, 4, 0, 10},
		{"sealed", func() { c.Update(other, wire.Holding{Key: key, State: wire.Sealed}) }, 10, 4, 10},
		{"dead", func() { c.MarkDead(other) }, 4, 0, 4},
	} {
		step.do()
		tally := c.File(key).Tally()
		if got := [...]uint{tally.Once.Count(), tally.Twice.Count(), tally.Paid.Count()}; got != [...]uint{step.once, step.twice, step.paid} {
			t.Errorf("%s: once, twice and paid are %v, want %d, %d and %d", step.name, got, step.once, step.twice, step.paid)
		}
	}
}

func TestAFileIsListedWhileSomebodyWaitsForIt(t *testing.T) {
	c := availability.New()
	m := join(c, 1, partial(0, 1))
	if len(c.Wanted()) != 1 || !slices.Equal(c.Changed(), []source.Key{key}) || len(c.Changed()) != 0 {
		t.Error("a new want is not listed, or not changed exactly once")
	}
	if c.Update(m, wire.Holding{Key: key, State: wire.Sealed, Want: want}); len(c.Wanted()) != 0 {
		t.Error("a sealed file is still waited for")
	}
	if c.Update(m, wire.Holding{Key: key}); c.File(key) != nil {
		t.Error("a file that nobody has is remembered")
	}
}

func TestAccusations(t *testing.T) {
	sealed := wire.Holding{Key: key, State: wire.Sealed}
	for name, c := range map[string]struct {
		holdings []wire.Holding
		accuses  map[int][]int
		usable   []int
	}{
		"a waiting member is believed":       {[]wire.Holding{partial(0, 0), sealed}, map[int][]int{0: {1}}, []int{0}},
		"one that needs nothing is not":      {[]wire.Holding{partial(0, 0), sealed}, map[int][]int{1: {0}}, []int{0, 1}},
		"of two, one is left to fetch":       {[]wire.Holding{partial(0, 0), partial(0, 0)}, map[int][]int{0: {1}, 1: {0}}, []int{0}},
		"nobody can accuse itself into idle": {[]wire.Holding{partial(0, 0)}, map[int][]int{0: {0}}, []int{0}},
		"the more accused is not believed": {
			[]wire.Holding{partial(0, 0), partial(0, 0), partial(0, 0)}, map[int][]int{0: {1, 2}, 1: {0}, 2: {0}}, []int{1, 2},
		},
	} {
		site := availability.New()
		for n, h := range c.holdings {
			var accused []wire.Addr
			for _, other := range c.accuses[n] {
				accused = append(accused, wiretest.Addr(other))
			}
			site.Accuse(join(site, n, h), accused, nil)
		}
		var usable []int
		for n, h := range site.File(key).Holdings {
			if h.Usable() {
				usable = append(usable, n)
			}
		}
		if !slices.Equal(usable, c.usable) {
			t.Errorf("%s: members %v are usable, want %v", name, usable, c.usable)
		}
	}
}

func TestOneMemberCannotFillTheTracker(t *testing.T) {
	c := availability.New()
	huge := func(n int) wire.Holding {
		h := wire.Holding{Key: wiretest.Key(n, 0), State: wire.Sealed}
		h.Key.Size = source.MaxSize
		return h
	}
	greedy := join(c, 1, huge(0))
	for n := range 10_000 {
		hold(c, greedy, huge(n))
	}
	if kept := len(c.Keys()); kept > 1000 {
		t.Errorf("%d files of 4 TiB are kept for one member", kept)
	}
	if join(c, 2, partial(0, 1)); c.File(key) == nil {
		t.Error("another member is turned away")
	}
	if c.Clear(greedy); hold(c, greedy, huge(9999)) == nil {
		t.Error("room is not given back")
	}
}

func TestWhoHoldsAFileAlone(t *testing.T) {
	tracker, shared, own := availability.New(), wiretest.Key(1, 4), wiretest.Key(2, 4)
	a, b := tracker.Member(wiretest.Addr(0)), tracker.Member(wiretest.Addr(1))
	want := func(when string, alone bool) {
		t.Helper()
		if got := tracker.HoldsAlone(a.Addr); got != alone {
			t.Errorf("%s, that it may hold a file alone is %t", when, got)
		}
	}
	want("before its report", true)
	for _, m := range []*availability.Member{a, b} {
		tracker.StartSession(m, &wire.Inventory{}, 0)
		tracker.SetPresent(m, true)
		tracker.Update(m, wire.Holding{Key: shared, State: wire.Sealed})
	}
	want("with a file that both have", false)
	tracker.Update(a, wire.Holding{Key: own, State: wire.Sealed})
	want("with one of its own", true)
	tracker.Update(b, wire.Holding{Key: own, State: wire.Sealed, Want: wire.Want{Release: 1}})
	want("once the other has pulled that", false)
	tracker.SetPresent(b, false)
	want("once the other is silent", true)
}

func TestAFloodOfFinishedFilesGoesToTheIndexAtOnce(t *testing.T) {
	for files, kept := range map[int]int{100: 100, 10_000: 0} {
		c := availability.New()
		m := c.Member(wiretest.Addr(1))
		c.SetPresent(m, true)
		for i := range files {
			small := key
			small.Size = int64(1 + i)
			hold(c, m, wire.Holding{Key: small, State: wire.Sealed})
		}
		for _, second := range []int64{1, 3} {
			c.Review(time.Unix(second, 0), availability.Situation{})
		}
		if len(c.Keys()) != kept {
			t.Errorf("of %d files that nobody wants, %d have holdings after 2 s, want %d", files, len(c.Keys()), kept)
		}
	}
}
