package lease

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestARunIsUnreplicatedOnlyOnceSomebodyHasGotAsFar(t *testing.T) {
	const first, count = 300, 4
	key, began := wiretest.Key(1, 512), time.Unix(1e9, 0)
	for reached, want := range map[int]bool{0: false, first / 2: false, first - 10: true, first: true} {
		c := availability.New()
		join := func(n, held int) *availability.Member {
			m := c.Member(wiretest.Addr(n))
			c.SetPresent(m, true)
			c.Update(m, wire.Holding{Key: key, State: wire.Partial, Held: wire.Pack(wiretest.Run(key, 0, held)), Want: wire.Want{Release: 1}})
			return m
		}
		fetcher, _ := join(0, first+count), join(1, reached)
		var h unreplicated
		h.follow(began, &lease{Lease: wire.Lease{Key: key, First: first, Count: count}, to: fetcher})
		now, fs := began.Add(time.Minute), newFetchers()
		if unreplicatedPieces := h.review(now, c.File(key), &fs, 0); unreplicatedPieces.Any() != want || fs.deprioritised(now, fetcher) != want {
			t.Errorf("with the other member at piece %d, %v are unreplicated", reached, unreplicatedPieces)
		}
	}
}
