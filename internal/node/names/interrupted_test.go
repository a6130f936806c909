package names

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// withCutOffPublish runs a test on a site of six whose coordinator is publishing other files as v2. It and its second keeper
// were cut off from the rest once the publish had begun, and the rest have gone on. The channel gives the end of that publish.
func withCutOffPublish(t *testing.T, test func(f *fleet, site []*machine, first <-chan error)) {
	t.Helper()
	onSite(t, 6, func(f *fleet, site []*machine) {
		hide := func(hidden bool) {
			for _, m := range site[2:] {
				set(m, &m.hidden, hidden)
			}
		}
		cut, first := sync.OnceFunc(func() { f.move(1, site[:2]...) }), make(chan error, 1)
		hide(true)
		set(site[0], &site[0].onKeep, func(request wire.KeepCopy) {
			if request.Binding.Tag == "v2" {
				cut()
			}
		})
		go func() { first <- f.publishOther(site[0], "v2") }()
		time.Sleep(time.Second)
		hide(false)
		if f.agree(site, site[2:]...); len(first) > 0 {
			f.t.Fatalf("the publish has ended on two machines of six: %v", <-first)
		}
		test(f, site, first)
	})
}

func TestAPublishThatLosesItsMajorityDeliversNothingUntilThatIsBack(t *testing.T) {
	t.Parallel()
	withCutOffPublish(t, func(f *fleet, site []*machine, first <-chan error) {
		for _, m := range site[:2] {
			if b, _, err := m.lookUp(f.t.Context(), source.Target{Repo: target.Repo, Revision: "v2"}); !errcode.Is(err, errcode.Unavailable) {
				f.t.Errorf("v2 is %+v: %v", b, err)
			}
		}
		f.move(0, site...)
		f.agree(site, site...)
		if err := <-first; err != nil {
			f.t.Error(err)
		}
		f.wantLatest(site[3], "v2")
	})
}

func TestAPublishThatLosesItsMajorityDoesNotSpoilAConfirmedTag(t *testing.T) {
	t.Parallel()
	withCutOffPublish(t, func(f *fleet, site []*machine, first <-chan error) {
		f.mustPublish(site[2], "v2")
		f.kill(site[2]) // The others must remember who won.
		f.move(0, site...)
		left := slices.Delete(slices.Clone(site), 2, 3)
		f.agree(left, left...)
		if err := <-first; !errcode.Is(err, errcode.Invalid) {
			f.t.Errorf("the loser's publish ended with %v", err)
		}
		time.Sleep(time.Minute)
		for _, m := range left {
			f.wantLatest(m, "v2")
			if b := m.tagged("v2"); len(b) != 1 || b[0].ID != release.ID {
				f.t.Errorf("v2 is %+v", b)
			}
			kept, _ := m.Kept()
			for _, r := range kept {
				if r.Paths[files[0].Key] == "" {
					f.t.Errorf("%s still keeps the loser's files", m.config.Self)
				}
			}
		}
	})
}

func TestASiteInWhichMostCannotBeCalledStillPublishes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		for _, m := range site[2:] {
			m.closed.Store(true)
		}
		f.boot(site...)
		f.mustPublish(site[1], "v1")
		f.wantLatest(site[2], "v1")
	})
}
