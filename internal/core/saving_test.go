package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestANodeAcknowledgesNothingUntilItsHostHasSavedIt(t *testing.T) {
	self, coordinator := wiretest.Addr(0), wiretest.Addr(1)
	p := newPausable(coordinator)
	p.host.slowDisk = true
	session := p.host.To(coordinator)
	p.Receive(session, &wire.CoordinatorInfo{Coordinator: coordinator})
	p.Receive(session, &wire.Heartbeat{Interval: time.Second, Reset: true, Joined: []wire.Addr{self, coordinator}})
	for _, saving := range []bool{true, false} {
		p.run(time.Millisecond)
		if reports := wiretest.Take[wire.Report](session); len(reports) != 1 || reports[0].Saving != saving {
			t.Fatalf("while saving is %t, it reports %+v", saving, reports)
		}
		p.Remembered(p.host.roster.Serial)
	}

	p.Leave()
	p.run(time.Millisecond)
	earlier := p.host.roster.Serial
	p.Receive(session, &wire.Heartbeat{Interval: time.Second, Voteless: []wire.Addr{self}, Unconfirmed: []wire.Addr{self}})
	p.Receive(session, &wire.Goodbye{Heard: true})
	p.run(time.Millisecond)
	for _, serial := range []uint64{earlier, p.host.roster.Serial} {
		p.Remembered(serial)
		p.run(time.Millisecond)
		acknowledged := slices.ContainsFunc(wiretest.Take[wire.Goodbye](session), func(m *wire.Goodbye) bool { return m.Heard })
		if saved := serial != earlier; acknowledged != saved || p.Left() != saved {
			t.Errorf("that the answer is saved is %t, that it is acknowledged %t, and that the node has left %t", saved, acknowledged, p.Left())
		}
	}
}
