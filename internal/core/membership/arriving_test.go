package membership

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestACoordinatorIsNotSilentWhileALargeMessageIsArriving(t *testing.T) {
	now := time.Unix(1e9, 0)
	link := new(wiretest.Link)
	s := session{link: link}
	s.hear(now, &wire.Heartbeat{}, false)
	for range 10 * time.Second / step {
		now, link.Bytes = now.Add(step), link.Bytes+1<<20
		if s.silent(now) {
			t.Fatalf("it is silent after %d MiB", link.Bytes>>20)
		}
	}
	if !s.silent(now.Add(silenceTimeout(s.interval()) + step)) {
		t.Error("it is not silent once the message has stalled")
	}
}
