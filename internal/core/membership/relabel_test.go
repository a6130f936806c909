package membership_test

import (
	"errors"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// To the site, such a machine never started.
func TestARelabelCountsThoughItsMachineIsSwitchedOffAtOnce(t *testing.T) {
	t.Parallel()
	const last = 4
	net := fleet{size: last + 1, seeds: []int{0}}.settled()
	n := net.nodes[last]
	for _, label := range []string{"pool=old", "pool=new"} {
		net.pass(settle)
		n.cfg.Description.Labels = wire.Labels{label}.Pack()
		net.start(last)
	}
	net.vanish(last)
	net.pass(2 * settle)
	var bug error
	if record, _ := net.leaders()[0].Machines().At(n.cfg.Self); record.Description != n.cfg.Description {
		bug = errors.New("the site selects the machine by its old labels")
	}
	knownissue.Expect(t, bug)
}
