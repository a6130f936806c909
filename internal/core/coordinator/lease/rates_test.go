package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAnOriginRateThatIsSetLaterStopsNoDownload(t *testing.T) {
	s, next := newSite(2), wiretest.Key(2, 8)
	s.want(key, s.members...)
	s.pass(time.Minute)
	s.wantDone(t, s.members[0], pieces)

	s.SetRates(1<<20, 0)
	s.want(next, s.members...)
	s.pass(10 * time.Second)
	if held := s.members[0].held[next]; !held.All() {
		t.Errorf("at 1 MiB a second, %d pieces of 8 have come in ten seconds", held.Count())
	}
}
