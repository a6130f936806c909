package names

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
)

// block has a machine fail to write one kind of a keeper's records.
func (f *fleet) block(m *machine, kind string) (lift func()) {
	folder := filepath.Join(m.config.Data, "names", kind)
	lift = func() {
		if err := os.RemoveAll(folder); err != nil {
			f.t.Fatal(err)
		}
	}
	lift()
	if err := os.WriteFile(folder, nil, 0o600); err != nil {
		f.t.Fatal(err)
	}
	return lift
}

func TestALostCopyIsReplacedHoweverManyMachinesCannotWriteTheirPromise(t *testing.T) {
	t.Parallel()
	onSite(t, 2, func(f *fleet, site []*machine) {
		more := f.addSite("here", 4)
		workers, spare := more[:3], more[3]
		f.start(workers...)
		f.agree(append(site, workers...), append(site, workers...)...)
		for _, m := range workers {
			f.block(m, "kept")
		}
		f.kill(site[1])
		left := slices.Concat(site[:1], workers)
		f.agree(left, left...)
		time.Sleep(time.Minute)
		f.start(spare)
		f.agree(append(left, spare), append(left, spare)...)
		if time.Sleep(time.Minute); !spare.copies.has(registry.Key(release)) {
			f.t.Error("the only machine that can be a keeper has no copy")
		}
	})
}

func TestAKeeperForgetsTheErrorOfAPublishThatHasEnded(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		time.Sleep(checkPause)
		first, second := f.block(site[1], "proposed"), f.block(site[2], "proposed")
		if f.publish(site[0], "v1") == nil {
			f.t.Fatal("no second machine has saved the proposal, and yet it is bound")
		}
		first()
		second()
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		if _, err := site[0].Drain(ctx, false, ignore); err != nil {
			f.t.Error(err)
		}
	})
}
