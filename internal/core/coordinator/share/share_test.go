package share

import (
	"math"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const tick = 100 * time.Millisecond

// site is a sharer, and the last that each member has heard from it. Each release is one file, and has that file's number.
type site struct {
	*Sharer
	tracker *availability.Tracker
	now     time.Time
	keys    map[int]source.Key
	allots  map[wire.Addr]*wire.Allot
	paused  map[wire.Addr]time.Time
}

func newSite() *site {
	s := &site{
		tracker: availability.New(), now: time.Unix(1e9, 0), keys: map[int]source.Key{},
		allots: map[wire.Addr]*wire.Allot{}, paused: map[wire.Addr]time.Time{},
	}
	s.Sharer = New(func(to wire.Addr, m wire.Message) {
		switch m := m.(type) {
		case *wire.Allot:
			s.allots[to] = m
		case *wire.Pause:
			s.paused[to] = s.now.Add(m.For)
		}
	}, func(uint64) bool { return false })
	return s
}

func (s *site) member(n int) *availability.Member {
	m := s.tracker.Member(wiretest.Addr(n))
	if !m.Present() && m.Reported.IsZero() {
		m.Reported = s.now
		s.tracker.SetPresent(m, true)
	}
	return m
}

func (s *site) release(number, pieces int, holders ...int) {
	s.keys[number] = wiretest.Key(number, pieces)
	for _, n := range holders {
		s.tracker.Update(s.member(n), wire.Holding{Key: s.keys[number], State: wire.Partial})
		s.tracker.Update(s.member(n), wire.Holding{Key: s.keys[number], State: wire.Sealed})
	}
}

func (s *site) wants(n, release, held int) {
	key := s.keys[release]
	s.tracker.Update(s.member(n), wire.Holding{
		Key: key, State: wire.Partial, Held: wire.Pack(wiretest.Run(key, 0, held)), Want: wire.Want{Release: uint64(release)},
	})
}

func (s *site) tick() {
	s.now = s.now.Add(tick)
	s.Review(s.now, s.tracker.Wanted())
}

func (s *site) part(holder, release int) wire.Lot {
	if m := s.allots[wiretest.Addr(holder)]; m != nil {
		for _, l := range m.Lots {
			for f := range l.Files.All() {
				if f == wire.FingerprintOf(s.keys[release]) {
					return l
				}
			}
		}
	}
	return wire.Lot{}
}

// checkDivision fails unless each piece of some releases is in the part of one holder, and the holders have about as much to send.
func (s *site) checkDivision(t *testing.T, releases int, holders ...int) {
	t.Helper()
	loads, all := make([]float64, len(holders)), 0.0
	for release := 1; release <= releases; release++ {
		for piece := range s.keys[release].Layout().Pieces() {
			place, senders := wire.PlaceOf(s.keys[release], piece), 0
			for i, holder := range holders {
				if l := s.part(holder, release); l.From <= place && place < l.To {
					senders, loads[i], all = senders+1, loads[i]+1, all+1
				}
			}
			if senders != 1 {
				t.Fatalf("piece %d of release %d is in %d parts", piece, release, senders)
			}
		}
	}
	for _, load := range loads {
		if math.Abs(load*float64(len(holders))/all-1) > 0.05 {
			t.Fatalf("the holders have %v pieces to send", loads)
		}
	}
}

func TestEachScarcePieceIsAllottedOnceAndTheHoldersHaveEqualLoads(t *testing.T) {
	s, holders := newSite(), []int{1, 2, 3, 4, 5, 6}
	const releases = 14
	for release := 1; release <= releases; release++ {
		s.release(release, 100+10*release, holders...)
		s.wants(10+release, release, 0)
	}
	s.tick()
	s.checkDivision(t, releases, holders...)
	if s.MayPlan(1, s.member(1)) {
		t.Error("a plan may start at a holder that other releases need")
	}
	before := s.part(1, releases)
	for range allotPause / tick {
		s.wants(10+releases-1, releases-1, 20)
		s.tick()
	}
	if after := s.part(1, releases); after.From != before.From || after.To != before.To {
		t.Errorf("a little progress has changed a part from %v to %v", before, after)
	}
	s.wants(10+releases-1, releases-1, 0)
	s.tracker.SetPresent(s.member(6), false)
	s.tick()
	s.checkDivision(t, releases, holders[:5]...)
}

func TestEachReleaseHasAHolderToItselfIfThereAreEnough(t *testing.T) {
	s := newSite()
	for release, holders := range map[int][]int{1: {1}, 2: {1, 2}, 3: {1, 3}} {
		s.release(release, 128, holders...)
		s.wants(10+release, release, 0)
	}
	s.tick()
	s.checkDivision(t, 3, 1, 2, 3)
	for release := 1; release <= 3; release++ {
		if !s.MayPlan(uint64(release), s.member(release)) || s.MayPlan(uint64(release), s.member(1)) != (release == 1) {
			t.Errorf("the plan of release %d may not start at its own holder alone", release)
		}
	}
	s.wants(12, 2, 128)
	s.wants(13, 3, 128)
	for range allotPause / tick {
		s.tick()
	}
	if lots := s.allots[wiretest.Addr(1)].Lots; len(lots) > 0 {
		t.Errorf("with only one release left, the holder has the lots %v", lots)
	}
}

func TestOnlyAReleaseThatWouldBeLeftAloneGetsMoreThanAnEqualShare(t *testing.T) {
	s := newSite()
	for i, pieces := range []int{64, 64, 128, 192} {
		s.release(i+1, pieces, 1, 2)
		s.wants(10+i, i+1, 0)
	}
	s.tick()
	for i, want := range []float64{1, 1, 1, 1.3} {
		if got := float64(s.part(1, i+1).Weight) / float64(s.part(1, 1).Weight); math.Abs(got-want) > 0.1 {
			t.Errorf("release %d has %.2f shares, want %.2f", i+1, got, want)
		}
	}
}

func TestAPauseLastsForAsLongAsTheShortReleaseMakesUseOfIt(t *testing.T) {
	const asker, pace = 5, 5 // pieces for each tick
	for name, c := range map[string]struct {
		holders     []int
		pace        int
		least, most time.Duration
	}{
		"somewhat slower": {[]int{2}, 3, 6 * time.Second, 7 * time.Second},
		"from the origin": {nil, 5, 3500 * time.Millisecond, 4500 * time.Millisecond},
		"far slower":      {[]int{2}, 1, time.Second, 3 * time.Second},
	} {
		s := newSite()
		s.release(1, 1000, 1)
		for i := range 30 {
			s.wants(asker, 1, i*pace)
			s.tick()
		}
		s.release(2, 200, c.holders...)
		var paused time.Duration
		for held := 0; held < 200; held += c.pace {
			s.wants(asker, 2, held)
			if s.tick(); s.now.Before(s.paused[wiretest.Addr(asker)]) {
				paused += tick
			}
			if left := s.paused[wiretest.Addr(asker)].Sub(s.now); left > 2*time.Second {
				t.Fatalf("%s: the pause would outlive its coordinator by %v", name, left)
			}
		}
		s.tracker.Update(s.member(asker), wire.Holding{Key: s.keys[2], State: wire.Sealed})
		if s.tick(); paused < c.least || paused > c.most || s.now.Before(s.paused[wiretest.Addr(asker)]) {
			t.Errorf("%s: the pause lasted %v, and ends in %v", name, paused, s.paused[wiretest.Addr(asker)].Sub(s.now))
		}
	}
}
