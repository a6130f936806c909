package lookup_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
	"github.com/kettle-swarm/kettle/tests/knownissue"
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
		s.UsesHub(all[n], "hub")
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

	var bug error
	if got.Remembered {
		if want := []int{routeless, deaf}; !slices.Equal(turns, want) {
			t.Errorf("the turns went to %v, want %v", turns, want)
		}
		wantCommit(t, s.answer(healthy[1]), "old", true)
		bug = errors.New("two healthy askers had no turn, and got a remembered listing while the hub was well")
	}
	knownissue.Expect(t, bug)
}
