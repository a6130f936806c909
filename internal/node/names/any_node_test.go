package names

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Another site calls whichever node it can reach, and only the coordinator knows that the voters' disks are full.
func TestEveryNodeOfAFullSiteRefusesTheChangesOfAnother(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, disk *moodyDisk) {
		steps := longRun()
		send := func(to *machine) error {
			_, err := call.Node(f.t.Context(), there[0].calls, to.member(to.config.Self), &wire.NameChange{Command: registry.Commits(steps)[0].Encode()})
			return err
		}
		if err := send(here[1]); err != nil {
			f.t.Errorf("a site with room has refused: %v", err)
		}
		disk.full.Store(true)
		there[0].learn(steps...)
		time.Sleep(callTimeout)
		for _, m := range here {
			if err := send(m); err == nil || err.Error() != m.errFull().Error() {
				f.t.Errorf("%s has answered with %v", m.config.Self, err)
			}
		}
	})
}
