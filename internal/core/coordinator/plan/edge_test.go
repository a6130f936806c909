package plan

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A parent that runs an older version reports no lag, so only the members' progress shows it.
func TestAPlanEndsIfAMemberFallsFarBehindUnreported(t *testing.T) {
	const members, pieces, release = 8, 128, 1
	key := source.Key{Kind: source.SHA256, Size: pieces * manifest.MinPieceLength}
	for slowdown, wantEnd := range map[int]bool{1: false, 4: true} {
		var ending *Ending
		tracker, planner := availability.New(), New(func(wire.Addr, wire.Message) {}, func(e Ending) { ending = &e })
		now := time.Unix(1, 0)
		report := func(node, held int) {
			m := tracker.Member(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(node)}), 1))
			tracker.SetPresent(m, true)
			m.Reported = now
			h := wire.Holding{Key: key, State: wire.Sealed, Want: wire.Want{Release: release}}
			if held < pieces {
				h.State, h.Held = wire.Partial, wire.Pack(bitset.New(pieces).FlipRange(0, uint(held)))
			}
			tracker.Update(m, h)
			if held < pieces {
				planner.Reported(m.Holding(key))
			}
		}
		report(members, pieces)
		for held := range pieces {
			for node := range members - 1 {
				report(node, held)
			}
			report(members-1, held/slowdown)
			planner.Review(now)
			planner.Flush(now)
			now = now.Add(100 * time.Millisecond)
		}
		if (ending != nil) != wantEnd || planner.Running(release) == wantEnd {
			t.Errorf("with a member that is %d times as slow, the plan ended: %+v", slowdown, ending)
		}
	}
}
