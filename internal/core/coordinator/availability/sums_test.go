package availability_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestRunningSumsEqualARecount(t *testing.T) {
	const members, pieces = 9, 150
	key := wiretest.Key(1, pieces)
	for seed := range uint64(20) {
		random, tracker := rand.New(rand.NewPCG(seed, 0)), availability.New()
		for step := range 300 {
			n := random.IntN(members)
			m := tracker.Member(wiretest.Addr(n))
			tracker.SetRack(m, []string{"", "a", "b"}[n%3])
			switch first := random.IntN(pieces); random.IntN(12) {
			case 0:
				tracker.MarkDead(m)
			case 1:
				tracker.SetDormant(m)
			case 2:
				tracker.Accuse(m, []wire.Addr{wiretest.Addr(random.IntN(members))}[:random.IntN(2)], nil)
			case 3:
				tracker.SetUplink(m, wire.Uplink{Proven: random.IntN(2) == 0})
			case 4, 5, 6:
				tracker.SetPresent(m, random.IntN(4) > 0)
			default:
				tracker.Update(m, wire.Holding{
					Key: key, Want: wire.Want{Release: random.Uint64N(3)},
					State: []wire.State{wire.Partial, wire.Partial, wire.State(random.IntN(5))}[random.IntN(3)],
					Held:  wire.Pack(wiretest.Run(key, first, first+random.IntN(pieces-first))),
				})
			}
			if f := tracker.File(key); f != nil {
				if wrong := recount(f); wrong != "" {
					t.Fatalf("seed %d, step %d: %s is wrong", seed, step, wrong)
				}
			}
		}
	}
}

// recount works out a file's sums from all its holdings, and names one that differs.
func recount(f *availability.File) (wrong string) {
	once, twice, safe, lacked := f.None(), f.None(), f.None(), f.None()
	var usable, wanters []*availability.Holding
	wants := map[wire.Want]bool{}
	for _, h := range f.Holdings {
		if !h.Usable() {
			continue
		}
		usable = append(usable, h)
		twice.InPlaceUnion(once.Intersection(h.Held()))
		once.InPlaceUnion(h.Held())
		if h.Member.Uplink.Proven {
			safe.InPlaceUnion(h.Held())
		}
		if h.Wants() {
			lacked.InPlaceUnion(f.All().Difference(h.Held()))
			wanters, wants[h.Want] = append(wanters, h), true
		}
	}
	sets := map[string][2]*bitset.BitSet{
		"Once": {once, f.Tally().Once}, "Twice": {twice, f.Tally().Twice},
		"AtRisk": {once.Difference(safe), f.AtRisk()}, "Lacked": {lacked, f.Lacked()},
	}
	if i := slices.IndexFunc(usable, func(h *availability.Holding) bool { return h.Rack() != nil }); i >= 0 {
		rack, beyond := usable[i].Rack(), f.None()
		for _, h := range usable {
			if h.Rack() != rack {
				beyond.InPlaceUnion(h.Held())
			}
		}
		sets["Beyond"] = [...]*bitset.BitSet{beyond, f.Beyond(rack)}
		sets["HeldOnlyBy"] = [...]*bitset.BitSet{once.Difference(beyond), f.HeldOnlyBy(rack.Holdings)}
	}
	for name, pair := range sets {
		if !pair[0].Equal(pair[1]) {
			return name
		}
	}
	tally := f.Tally()
	unlisted := func(h *availability.Holding) bool {
		return !slices.Contains(tally.Wanters, h) || !slices.Contains(tally.Wants, h.Want)
	}
	if len(tally.Wanters) != len(wanters) || len(tally.Wants) != len(wants) || slices.ContainsFunc(wanters, unlisted) {
		return "Wanters or Wants"
	}
	return ""
}
