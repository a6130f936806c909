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

func TestAMemberStaysPresentAndAnsweredWhileItsLargeMessageIsArriving(t *testing.T) {
	o := running(t, 3)
	m := o.Member(everyone[2])
	link := m.Link.(*wiretest.Link)
	for range 10 {
		link.Sent = nil
		for range time.Second / step {
			link.Bytes += 1 << 20
			o.pass(step, 0, 1)
		}
		if heartbeats := len(wiretest.Take[wire.Heartbeat](link)); !m.Present() || heartbeats == 0 {
			t.Fatalf("after %d MiB, present is %v, and a second brought %d heartbeats", link.Bytes>>20, m.Present(), heartbeats)
		}
	}
	if o.pass(3*time.Second, 0, 1); m.Present() {
		t.Error("it is still present once the message has stalled")
	}
}
