package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// The fetcher passes a file on, and its disk then fails to sync it. So the coordinator hears of the lease's end and of the
// file's loss in one report, and never sees the file held.
func TestAFileThatItsFetcherLosesAtOnceMayHaveBeenPassedOn(t *testing.T) {
	for passedOn, wantLeases := range map[bool]int{true: 1, false: 2} {
		s := newSite(2)
		key := source.Key{Kind: source.SHA256, Digest: [32]byte{1}, Size: 13 << 10}
		s.want(key, s.members...)
		s.plan()
		fetcher, peer := s.members[0], s.members[1]
		if len(fetcher.leases) == 0 {
			fetcher, peer = peer, fetcher
		}
		s.Tracker.Update(fetcher.Member, wire.Holding{Key: key, State: wire.Gone})
		s.Return(s.now, fetcher.Member, wire.Return{ID: fetcher.leases[0].ID, Bytes: key.Size, Elapsed: tick})
		for waited := time.Duration(0); waited < time.Second; waited += tick {
			if passedOn && waited == 2*tick {
				s.hold(peer, key, 0, 1)
			}
			peer.Reported = s.now
			s.plan()
			s.now = s.now.Add(tick)
		}
		if s.asked != wantLeases {
			t.Errorf("passed on: %v; the origin was asked %d times", passedOn, s.asked)
		}
	}
}
