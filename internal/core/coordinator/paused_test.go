package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// The record is 240 KB, so about four members can be sent it in a second.
func TestALongRecordOfAPauseReachesEveryMemberInTurn(t *testing.T) {
	o := joinedSite(31)
	holder, others := o.members[30], o.members[:30]
	holder.inventory = &wire.Inventory{}
	for n := range 20000 {
		holder.inventory.Files.Add(wire.Fingerprint(2*n+2), true)
	}
	o.pass(5 * time.Second)
	holder.silent = true
	for _, m := range others {
		m.deaf = true // So what it is sent stays in its link.
	}
	o.pass(1500 * time.Millisecond)
	o.dialer.To(holder.Peer()).TCP = wire.Delivery{Accepted: true}
	keeps := map[*member]bool{}
	keepers := func(after time.Duration) int {
		o.pass(after)
		for _, m := range others {
			for _, update := range wiretest.Take[wire.ReplicateBudget](m.Link) {
				if update.Saved {
					keeps[m] = update.Stored != nil
				}
			}
		}
		return len(slices.DeleteFunc(slices.Clone(others), func(m *member) bool { return !keeps[m] }))
	}
	if n := keepers(2 * time.Second); n < 4 || n > 15 {
		t.Errorf("at first, %d members keep it", n)
	}
	if n := keepers(10 * time.Second); n != len(others) {
		t.Errorf("in the end, %d do", n)
	}
	holder.silent = false
	if n := keepers(time.Second); n != 0 {
		t.Errorf("once the holder is back, %d do", n)
	}
}
