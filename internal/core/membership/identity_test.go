package membership_test

import (
	"fmt"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestDescriptionsOutlastARestartOfTheWholeSite(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 100} {
		net := fleet{size: size, seeds: []int{0}}.settled()
		for i, n := range net.nodes {
			n.cfg.Description = wire.Description{Name: fmt.Sprint("gpu-", i), Labels: wire.Labels{fmt.Sprint("n=", i)}.Pack()}
			n.cfg.Rack = fmt.Sprint("r", i%3)
		}
		all, off := upTo(0, size), net.nodes[size-1]
		net.start(all...)
		net.pass(2 * settle)
		net.kill(all...)
		net.start(all[:size-1]...)
		for _, when := range []string{"silent", "away"} {
			net.pass(settle)
			got, _ := net.leaders()[0].Machines().At(off.cfg.Self)
			if got.ID != off.disk.machine || got.Description != off.cfg.Description || got.Rack != off.cfg.Rack || got.HasLeft() != (when == "away") {
				t.Errorf("in a site of %d, the machine that is %s is listed as %+v", size, when, got)
			}
			net.pass(deadAfter)
		}
	}
}

// The new machine has saved a roster by the time that the site first hears it, so only its ID shows that it is another.
func TestANewMachineHidesNoKeeperThoughItHasTheRosterAlready(t *testing.T) {
	t.Parallel()
	net := settled(5, 0)
	net.kill(4)
	net.pass(2 * splitWait)
	net.nodes[4].disk.machine, net.nodes[4].keeps = 0, 0
	net.start(4)
	net.wantDoubt(t, "while the keeper is off", true)
}

func TestNeitherOfTwoClonesHidesTheOther(t *testing.T) {
	t.Parallel()
	for lost := 3; lost <= 4; lost++ {
		net := withSpareAddress()
		net.start(4)
		net.wantDoubt(t, "while both run", false)
		net.kill(0, lost)
		net.start(0)
		net.wantDoubt(t, fmt.Sprint("once node ", lost, " is lost with the coordinator"), true)
		net.start(0)
		net.wantDoubt(t, "under the next coordinator", true)
	}
}

// The coordinator is lost, with all its messages in flight, at the first moment at which `kettle nodes` would show the new labels.
func TestARelabelOutlastsACoordinatorThatIsLostAtOnce(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 30, 100} {
		net := fleet{size: size, seeds: []int{0}}.settled()
		last := size - 1
		n := net.nodes[last]
		lists := func() bool {
			record, _ := net.leaders()[0].Machines().At(n.cfg.Self)
			return record.Description == n.cfg.Description
		}
		for _, label := range []string{"pool=old", "pool=new"} {
			net.pass(settle)
			n.cfg.Description.Labels = wire.Labels{label}.Pack()
			net.start(last)
			for began := net.now; !lists() || net.leaders()[0].Relabelling() != ""; net.pass(tick) {
				if net.now.Sub(began) > settle {
					t.Fatalf("in a site of %d, the coordinator never lists %s", size, label)
				}
			}
		}
		net.vanish(0, last)
		if net.pass(2 * settle); !lists() {
			t.Errorf("in a site of %d, the next coordinator lists other labels", size)
		}
	}
}

func TestANewSiteIsSureOfItsLabels(t *testing.T) {
	t.Parallel()
	net := boot(30, 0)
	for i, n := range net.nodes {
		n.cfg.Description = wire.Description{Name: fmt.Sprint("gpu-", i), Labels: wire.Labels{"pool=a"}.Pack()}
	}
	net.start(upTo(0, 30)...)
	net.pass(settle)
	if why := net.leaders()[0].Relabelling(); why != "" {
		t.Error(why)
	}
	for _, m := range net.leaders()[0].Machines().Records() {
		if m.Relabelled && m.Addr != net.nodes[0].cfg.Self {
			t.Errorf("%s counts as relabelled, so its record cannot wait for a thin uplink", m.Name)
		}
	}
}
