package ranges

import (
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
		"four stages":             {[]int{0, 100, 200, 300}, 0, false},
		"two replicas":            {[]int{0, 100, 0, 100}, 0, false},
		"three replicas":          {[]int{0, 100, 0, 100, 0}, 0, true},
		"three in turn":           {[]int{0, 0, 0}, time.Second, false},
		"three that barely touch": {[]int{0, 19, 19}, 0, false},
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
