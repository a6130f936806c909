package names

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/manifest"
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

func TestAKeeperSparesTheBaseOfTheNewestStepWhileThatSpreads(t *testing.T) {
	t.Parallel()
	onSite(t, 2, func(f *fleet, site []*machine) {
		keeper := site[1]
		step := func(n byte) []source.Key {
			const size = 2 << 20
			weights := []source.Entry{{Path: "w", Key: source.Key{Kind: source.SHA256, Digest: [32]byte{n}, Size: size}, Root: manifest.Hash{n}}}
			tagged, id := source.Target{Repo: target.Repo, Revision: "step-" + strconv.Itoa(int(n))}, manifest.FileID(size, [32]byte{n}, manifest.Hash{n})
			if _, err := site[0].Publish(f.t.Context(), tagged, id, weights, ignore); err != nil {
				f.t.Fatal(err)
			}
			f.retireAllBut(site[0], tagged.Revision)
			return source.Keys(weights)
		}
		expect := func(when string, after time.Duration, removed int64) {
			if time.Sleep(after); keeper.discarded.Load() != removed {
				f.t.Errorf("%s, %d steps have been removed, want %d", when, keeper.discarded.Load(), removed)
			}
		}
		step(1)
		expect("after a step whose base is too small for deltas", time.Second, 1)
		second := step(2)
		expect("before anybody has asked", time.Second, 1)
		set(keeper, &keeper.traded, second)
		expect("during a long download", 4*checkPause, 1)
		set(keeper, &keeper.traded, nil)
		step(3)
		expect("once it is no longer the base", time.Second, 2)
		expect("when nobody asks", 2*checkPause, 3)
	})
}

// Its slow disk has yet to save the unpublish, so it still protects the files.
func TestAKeeperRefusesNoCopyForTheRoomOfAnUnpublishedOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		keeper, disk := site[2], &moodyDisk{}
		site[1].secure, keeper.disk = noRoom, disk
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		set(keeper, &keeper.secure, func(ctx context.Context, files []source.Entry, moved func()) error {
			if keeper.copies.has(registry.Key(release)) {
				return noRoom(ctx, files, moved)
			}
			return nil
		})
		disk.slow.Store(true)
		if err := f.unpublish(site[0]); err != nil {
			t.Fatal(err)
		}
		f.mustPublish(site[0], "v2")
	})
}
