package names

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestADraftGetsItsSecondCopyAndNoTagUntilItIsFinal(t *testing.T) {
	t.Parallel()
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
