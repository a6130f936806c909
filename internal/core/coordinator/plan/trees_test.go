package plan

import (
	"maps"
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/internal/wire"
)

type machine struct{ rack, place int }

var root = machine{0, -1}

func machines(sizes []int) [][]machine {
	racks := make([][]machine, len(sizes))
	for rack, size := range sizes {
		for place := range size {
			racks[rack] = append(racks[rack], machine{rack, place})
		}
	}
	return racks
}

func arranged(local bool, sizes []int) map[machine][wire.Stripes]machine {
	racks, parents := machines(sizes), map[machine][wire.Stripes]machine{}
	var own []machine
	if local {
		own, racks = racks[0], racks[1:]
	}
	arrange(root, own, racks, nil, func(m machine, stripe int, parent machine) {
		both := parents[m]
		both[stripe] = parent
		parents[m] = both
	})
	return parents
}

func TestEveryMachineAndRackTakesOneCopyAndSendsAtMostOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes, local := rapid.SliceOfN(rapid.IntRange(1, 40), 1, 40).Draw(t, "racks"), rapid.Bool().Draw(t, "local")
		parents := arranged(local, sizes)
		sent, in, out := map[machine]int{}, make([]int, len(sizes)), make([]int, len(sizes))
		deepest := 3*bits.Len(uint(len(sizes))) + bits.Len(40) + 8
		for rack, size := range sizes {
			for place := range size {
				for stripe, parent := range parents[machine{rack, place}] {
					if sent[parent]++; parent.rack != rack {
						in[rack]++
						out[parent.rack]++
					}
					for depth := 1; parent != root; depth, parent = depth+1, parents[parent][stripe] {
						if depth > deepest {
							t.Fatalf("machine %d of rack %d is over %d hops from the holder", place, rack, deepest)
						}
					}
				}
			}
		}
		for m, stripes := range sent {
			if stripes > wire.Stripes {
				t.Errorf("%v sends %d stripes", m, stripes)
			}
		}
		for rack := range sizes {
			if want := min(rack, 1) * wire.Stripes; in[rack] != want || out[rack] > wire.Stripes {
				t.Errorf("%d stripes enter rack %d, and %d leave it", in[rack], rack, out[rack])
			}
		}
	})
}

func TestTheSpareCopyIsInTheTailAndOverloadsNobody(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOfN(rapid.IntRange(1, 12), 2, 12).Draw(t, "racks")
		sizes[0] = rapid.IntRange(0, 12).Draw(t, "the holder's mates")
		racks, tail := machines(sizes), len(sizes)-1
		sent, out := map[machine]int{}, make([]int, len(sizes))
		spare := arrange(root, racks[0], racks[1:tail], racks[tail], func(m machine, _ int, parent machine) {
			if sent[parent]++; parent.rack != m.rack {
				out[parent.rack]++
			}
		})
		for _, m := range spare {
			if sent[m]++; m.rack != tail {
				t.Errorf("%v has room, and is not in the tail", m)
			}
		}
		if most := slices.Max(slices.Collect(maps.Values(sent))); most > wire.Stripes || slices.Max(out) > wire.Stripes || out[tail] > 0 {
			t.Errorf("a machine sends %d stripes, and the racks send out %v", most, out)
		}
	})
}

func TestANewcomerMovesFewMachines(t *testing.T) {
	for size := 1; size < 300; size++ {
		before, after, moved := arranged(true, []int{size}), arranged(true, []int{size + 1}), 0
		for m, parents := range before {
			if after[m] != parents {
				moved++
			}
		}
		if moved > 2 {
			t.Errorf("the machine that joins %d gives %d of them new parents", size, moved)
		}
	}
}
