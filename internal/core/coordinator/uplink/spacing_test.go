package uplink

import (
	"testing"
	"time"
)

func TestLeasesAreSpacedOnceTheRateIsKnown(t *testing.T) {
	const leaseRate = 1 << 20
	now := time.Unix(1e9, 0)
	atOnce := func(r *Route) (granted int) {
		for ; granted < MinSlots && r.Spaced(now); granted++ {
			r.Granted(now, leaseRate)
		}
		return granted
	}
	if granted := atOnce(&Route{slots: MinSlots, rate: leaseRate}); granted != MinSlots {
		t.Errorf("a route that is still finding its rate granted only %d leases at once", granted)
	}
	settled := &Route{slots: MinSlots, rate: leaseRate, restUntil: now}
	if granted := atOnce(settled); granted == 0 || granted > MinSlots/2 {
		t.Errorf("a settled route granted %d leases at once", granted)
	}
	if !settled.Spaced(now.Add(time.Second / MinSlots)) {
		t.Error("the next lease is held back for longer than the link takes to carry one")
	}
}
