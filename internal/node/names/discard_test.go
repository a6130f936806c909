package names

import (
	"strconv"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

func (f *fleet) retireAllBut(m *machine, tag string) {
	if _, err := m.Retire(f.t.Context(), source.Target{Repo: target.Repo, Revision: tag}, 1, ignore); err != nil {
		f.t.Error(err)
	}
}

func TestAKeeperTakesANewCopyWhileItRemovesMany(t *testing.T) {
	t.Parallel()
	onSite(t, 2, func(f *fleet, site []*machine) {
		const steps = maxDiscards + 10
		for i := range steps {
			f.mustPublish(site[0], strconv.Itoa(i+1))
		}
		set(site[1], &site[1].discardTime, time.Second)
		f.retireAllBut(site[0], strconv.Itoa(steps))
		f.mustPublish(site[0], "next")
		time.Sleep(callTimeout)
		for _, m := range site {
			if got := m.discarded.Load(); got != steps {
				f.t.Errorf("%s has removed %d of %d releases", m.config.Self, got, steps)
			}
		}
	})
}

func TestAKeeperSparesARetiredStepOnlyWhileItIsDownloaded(t *testing.T) {
	t.Parallel()
	for _, withdrawn := range []bool{false, true} {
		onSite(t, 2, func(f *fleet, site []*machine) {
			keeper := site[1]
			set(keeper, &keeper.traded, source.Keys(files))
			if err := f.publishOther(site[0], "v2"); err != nil {
				f.t.Fatal(err)
			}
			f.retireAllBut(site[0], "v2")
			if time.Sleep(2 * checkPause); keeper.discarded.Load() > 0 || keeper.Keeps(files[0].Key) {
				f.t.Error("the step is not cache")
			}
			if !withdrawn {
				set(keeper, &keeper.traded, nil)
			} else if err := f.unpublish(site[0]); err != nil {
				f.t.Fatal(err)
			}
			if time.Sleep(2 * checkPause); keeper.discarded.Load() != 1 {
				f.t.Error("the step has not been removed")
			}
		})
	}
}
