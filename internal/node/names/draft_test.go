package names

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestADraftGetsItsSecondCopyAndNoTagUntilItIsFinal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 2)
		f.boot(site...)
		var final atomic.Bool
		time.AfterFunc(2*proposalLife, func() {
			if !site[1].Keeps(files[0].Key) || len(site[0].tagged("v1")) > 0 {
				t.Errorf("the draft has no second copy, or has the tags %v", site[0].tagged("v1"))
			}
			final.Store(true)
		})
		draft := Draft{Target: source.Target{Repo: target.Repo, Revision: "v1"}, ID: release.ID, Files: files, Final: final.Load}
		if _, err := site[0].PublishDraft(t.Context(), draft, func(string) {}); err != nil || !final.Load() {
			t.Fatalf("it ended with %v, or too soon", err)
		}
		f.wantLatest(site[1], "v1")
	})
}

func TestTheMachineThatHasHadAHeadStartBecomesTheKeeper(t *testing.T) {
	onSite(t, 9, func(f *fleet, site []*machine) {
		draft := Draft{Target: source.Target{Repo: target.Repo, Revision: "v2"}, ID: release.ID, Files: files, Final: func() bool { return true }}
		draft.HeadStart = site[0].NewHeadStart()
		for range 2 {
			draft.HeadStart.Add(files[0])
			draft.HeadStart.Send()
		}
		time.Sleep(time.Second)
		first := slices.IndexFunc(site, func(m *machine) bool { return m.caching.Load() == 2 })
		if first < 0 {
			f.t.Fatal("no machine is fetching both files")
		}
		outcome, err := site[0].PublishDraft(f.t.Context(), draft, func(string) {})
		if err != nil || !slices.Equal(outcome.Keepers, []wire.Addr{site[0].cfg.Self, site[first].cfg.Self}) {
			f.t.Errorf("%s had a head start, and the publish ended with %v and %v", site[first].cfg.Self, outcome.Keepers, err)
		}
		if time.Sleep(headStartLife); site[first].caching.Load() > 0 {
			f.t.Error("it still waits for files that do not come")
		}
	})
}
