package lease_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// Every lease takes one tick here, so larger files make a faster origin.
func TestOnlyAFastOriginFillsSeveralFilesAtOnce(t *testing.T) {
	for size, several := range map[int64]bool{64 << 20: false, 8 << 30: true} {
		s := newSite(1)
		m := s.members[0]
		for i := range 8 {
			key := wiretest.Key(i+1, 1)
			key.Size = size
			m.wants[key] = wire.Want{Release: 1, Origin: true}
			s.hold(m, key, 0, 0)
		}
		s.pass(tick)
		s.plan()
		leased := map[source.Key]bool{}
		for _, l := range m.leases {
			leased[l.Key] = true
		}
		if len(leased) == 0 || (len(leased) > 1) != several {
			t.Errorf("%d files of %d bytes are leased at once", len(leased), size)
		}
	}
}
