package lookup_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// The first turn goes to a member that has lost its route, and the second to a deaf one. The two members that are asked
// for their opinions are paused. When the route comes back, the lookup that stalled meanwhile is blamed on the hub.
func TestHealthyAskersGetATurnAfterARoutelessAndADeafOne(t *testing.T) {
	const (
		routeless, deaf = 0, 1
		silentAt        = time.Second
		healedAt        = 5850 * time.Millisecond // the route is back, and the paused members go on
	)
	healthy, paused := []int{2, 3}, []int{4, 5}
	s, old := newSite(), commit("old", 1)
	var all []wire.Addr
	for n := range 6 {
		all = append(all, wiretest.Addr(n))
		s.links[all[n]] = new(wiretest.Link)
		s.UsesHub(all[n], "hub", "hub")
		s.hub.Reached(s.now, all[n])
	}
	s.ask(branch, deaf)
	s.origin(branch, old, nil)

	s.now = s.now.Add(10 * time.Second)
	s.ask(branch, routeless, healthy[0], healthy[1], deaf)
	s.now = s.now.Add(10 * time.Millisecond) // Questions arrive between ticks.
	began, answering, recalls := s.now, slices.Clone(healthy), 0
	var turns []int
	var got *wire.Answer
	if !s.passUntil(time.Minute, func() bool {
		switch s.now.Sub(began) {
		case silentAt:
			s.Silent(all[deaf])
			s.hub.Silent(all[deaf])
		case healedAt:
			answering = slices.Concat([]int{routeless}, healthy, paused)
			s.hub.Reached(s.now, all[routeless]) // The hub answers another request of its.
		}
		for _, member := range s.hub.Review(s.now, true, func() []wire.Addr { return all }) {
			if slices.Contains(answering, slices.Index(all, member)) {
				s.hub.Reached(s.now, member)
			}
		}
		for n, member := range all {
			for _, order := range wiretest.Take[wire.Lookup](s.links[member]) {
				if !order.ForOthers {
					turns = append(turns, n)
				}
				if slices.Contains(healthy, n) {
					s.Answered(s.now, member, &wire.Answer{Question: branch, Listing: commit("new", 2)})
				}
			}
		}
		for ; recalls < s.recalls; recalls++ {
			for _, n := range answering {
				s.Remembered(s.now, all[n], &wire.Memory{Question: branch, Listing: old})
			}
		}
		got = s.answer(healthy[0])
		return got.Listing != nil
	}) {
		t.Fatalf("no listing came; the turns went to %v", turns)
	}

	if got.Remembered {
		t.Errorf("two healthy askers got a remembered listing while the hub was well; the turns went to %v", turns)
	}
}

// fault is a time, from the start, for which a member is deaf, or has no route to the hub.
type fault struct {
	until   time.Duration
	deaf    bool
	rejects bool // a lookup with no route fails at once, and does not hang
}

func (f fault) at(t time.Duration) bool { return t < f.until }

// play has some members ask, each at its time, until the last has a listing. The hub answers probes, and lookups if it is
// well. It returns that member's answer, when it came, and how many members were sent to the hub with a token.
func play(faults []fault, asks []time.Duration, well bool) (got *wire.Answer, took time.Duration, agents int) {
	s, old := newSite(), commit("old", 1)
	var all []wire.Addr
	for n := range faults {
		all = append(all, wiretest.Addr(n))
		s.links[all[n]] = new(wiretest.Link)
		s.UsesHub(all[n], "hub", "hub")
		s.hub.Reached(s.now, all[n])
	}
	s.now = s.now.Add(time.Minute)
	began, recalls, sent := s.now, 0, map[int]bool{}
	s.passUntil(time.Minute, func() bool {
		took = s.now.Sub(began)
		probes := s.hub.Review(s.now, true, func() []wire.Addr { return all })
		for n, f := range faults {
			switch {
			case n < len(asks) && took == asks[n]:
				s.ask(branch, n)
			case f.deaf && took == 2*time.Second && f.at(took):
				s.Silent(all[n])
				s.hub.Silent(all[n])
			}
			if f.deaf && took == f.until {
				s.Returned(s.now, all[n])
			}
			if !f.at(took) && slices.Contains(probes, all[n]) || took == f.until && f.until > 0 {
				s.hub.Reached(s.now, all[n])
			}
			if f.deaf && f.at(took) {
				continue
			}
			for _, order := range wiretest.Take[wire.Lookup](s.links[all[n]]) {
				if !order.ForOthers {
					sent[n] = true
				}
				if f.at(took) && f.rejects {
					s.Answered(s.now, all[n], &wire.Answer{Question: branch, Problem: down})
				} else if !f.at(took) && well {
					s.Answered(s.now, all[n], &wire.Answer{Question: branch, Listing: commit("new", 2)})
				}
			}
			if recalls < s.recalls {
				s.Remembered(s.now, all[n], &wire.Memory{Question: branch, Listing: old})
			}
		}
		recalls = s.recalls
		got = s.answer(len(asks) - 1)
		return got.Listing != nil
	})
	return got, took, len(sent)
}

func TestNoFaultsOfOthersGiveAHealthyAskerMemory(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		within := func(d time.Duration) time.Duration {
			return time.Duration(random.Int64N(int64(d))).Truncate(50 * time.Millisecond)
		}
		faults := make([]fault, 2+random.IntN(15))
		asks := make([]time.Duration, 2+random.IntN(len(faults)-1))
		healthy := len(asks) - 1
		asks[healthy] = within(7 * time.Second)
		for n := range faults {
			if n != healthy {
				faults[n] = fault{until: within(9 * time.Second), deaf: random.IntN(2) == 0, rejects: random.IntN(2) == 0}
			}
		}
		// An answer with NoRoute is not taken by a member that reaches the hub.
		if got, took, _ := play(faults, asks, true); got.Listing == nil || got.Remembered && !got.NoRoute {
			t.Errorf("seed %d: after %v a healthy asker has %+v; the faults are %+v", seed, took, got, faults)
		}
	}
}

func TestAFewStalledLookupsSpeakForACrowd(t *testing.T) {
	const crowd = 50
	got, took, agents := play(make([]fault, crowd), make([]time.Duration, crowd), false)
	if !got.Remembered || got.NoRoute || took > 9*time.Second || agents > 9 {
		t.Errorf("after %v and the lookups of %d members, the last has %+v", took, agents, got)
	}
}

func TestARefusalThatMayBeForOneMachineIsGivenOnlyToThat(t *testing.T) {
	s, blocked := newSite(), &errcode.Error{Kind: errcode.Invalid, MayBeLocal: true}
	s.ask(branch, 0, 1)
	s.origin(branch, nil, blocked)
	if got := s.answer(0); got.Problem == nil {
		t.Errorf("the agent got %+v", got)
	}
	s.origin(branch, commit("new", 2), nil)
	wantCommit(t, s.answer(1), "new", false)
}
