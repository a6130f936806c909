package membership_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// At some moments a report is on its way, and its answer follows the prompt.
func TestOnlyAnAnnouncementAsksMembersToReportAtOnce(t *testing.T) {
	for delay := time.Duration(0); delay < 6*tick; delay += tick {
		announce(t, delay)
	}
}

func announce(t *testing.T, delay time.Duration) {
	t.Helper()
	net := settled(5, 0)
	r, adder := net.nodes[0].Roster(), net.nodes[4]
	prompted := func() (count int) {
		net.pass(tick)
		for _, n := range net.nodes[1:] {
			if n.TakePrompt() {
				count++
			}
		}
		return count
	}
	net.pass(delay)
	adder.keeps += 100
	m := r.Member(adder.cfg.Self)
	r.Reported(net.now, m, &wire.Report{Term: adder.Term(), Keeps: adder.keeps})
	if known, count := r.Announce(m), prompted(); known || count != 4 {
		t.Errorf("known is %t, and %d of 4 members are prompted", known, count)
	}
	net.pass(time.Second)
	if known, count := r.Announce(m), prompted(); !known || count != 0 {
		t.Errorf("after their reports, known is %t and %d are prompted", known, count)
	}
}
