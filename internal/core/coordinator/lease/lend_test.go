package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestALenderThatHasStoppedPoolingFetchesWhatItLent(t *testing.T) {
	s := newPair(1 << 20)[0]
	s.Book().NoteLent(s.now, key, wiretest.Run(key, 0, pieces/2))
	s.SetRates(0, 0)
	s.want(key, s.members...)
	s.pass(time.Minute)
	s.wantDone(t, s.members[0], pieces)
}
