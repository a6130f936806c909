package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The coordinator's pause makes it open a new term. One member goes on reporting, and never acknowledges that.
func TestAMemberThatAcknowledgesNoTermDoesNotStopARepair(t *testing.T) {
	o := newSite(6)
	o.members[5].deaf = true
	o.election.Woke(o.now, time.Second)
	doubter := o.members[1]
	o.report(doubter, wire.Holding{Key: key, State: wire.Doubted, Want: wanting.Want})
	if o.pass(10 * time.Second); !slices.ContainsFunc(doubter.leases, func(l *wire.Lease) bool { return l.Audit }) {
		t.Error("nobody looks for the wrong piece")
	}
}
