package ranges

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

type idleLink struct{ wire.Link }

func (*idleLink) Queued() int64 { return 0 }

func TestOnlyMachinesThatReadTheSamePiecesAtOnceAreACrowd(t *testing.T) {
	for name, c := range map[string]struct {
		firsts  []int // of each machine's 20 pieces
		gap     time.Duration
		crowded bool
	}{
		"four stages":                  {[]int{0, 100, 200, 300}, 0, false},
		"two replicas":                 {[]int{0, 100, 0, 100}, 0, false},
		"three of a small part":        {[]int{0, 0, 0}, 0, false},
		"three replicas of two stages": {[]int{0, 100, 0, 100, 0, 100}, 0, false},
		"many replicas of two stages":  {slices.Repeat([]int{0, 100}, 200), 0, true},
		"as many in turn":              {slices.Repeat([]int{0, 100}, 200), time.Second, false},
		"two replicas of three stages": {[]int{0, 100, 200, 0, 100, 200}, 0, false},
		"six in turn":                  {[]int{0, 0, 0, 0, 0, 0}, time.Second, false},
		"six that barely touch":        {[]int{0, 19, 19, 100, 200, 300}, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			all, crowded := newCrowds(), false
			for _, first := range c.firsts {
				link, demand := &idleLink{}, &wire.Demand{Key: source.Key{Size: 1 << 30}, First: first, Last: first + 19}
				all.add(link, demand)
				crowded = all.add(link, demand)
				time.Sleep(c.gap)
			}
			if crowded != c.crowded {
				t.Errorf("%s are a crowd: %t", name, crowded)
			}
		})
	}
}

func TestAFewMachinesAreACrowdOnceTheyHaveAskedForMoreThanTheFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, key, links := newCrowds(), source.Key{Size: 1 << 30}, []*idleLink{{}, {}, {}, {}}
		pieces := key.Layout().Pieces()
		for piece := range pieces {
			for _, link := range links {
				if crowded := all.add(link, &wire.Demand{Key: key, First: piece, Last: piece}); crowded != (piece >= pieces/4) {
					t.Fatalf("at piece %d of %d, four machines are a crowd: %t", piece, pieces, crowded)
				}
			}
		}
	})
}

func TestManyReadersOfASmallPartNeedOnlyThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newCrowds()
		for range 6 {
			if all.add(&idleLink{}, &wire.Demand{Key: source.Key{Size: 1 << 30}, Last: 19}) {
				t.Fatal("they were told to fetch the whole file")
			}
		}
	})
}

func TestMachinesThatShareNoPieceThreeWaysAreNeverACrowd(t *testing.T) {
	key := source.Key{Size: 1 << 30}
	quarter := key.Layout().Pieces() / 4
	for name, stages := range map[string][]int{"four stages": {0, 1, 2, 3}, "two replicas of each": {0, 1, 2, 3, 0, 1, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			all := newCrowds()
			for _, stage := range stages { // Each touches the one before, so together they ask for more than the file.
				if all.add(&idleLink{}, &wire.Demand{Key: key, First: max(stage*quarter-1, 0), Last: (stage+1)*quarter - 1}) {
					t.Errorf("%s are a crowd", name)
				}
			}
		})
	}
}
