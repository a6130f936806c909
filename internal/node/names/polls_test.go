package names

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestALookupThatIsCancelledDoesNotChangeWhichSiteBindsTags(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, _, there []*machine, _ *moodyDisk) {
		f.move(1, there...) // For a moment this is the same as a long link.
		ctx, cancel := context.WithTimeout(f.t.Context(), 100*time.Millisecond)
		defer cancel()
		_, own, _ := there[0].findCoordinator()
		if _, _, _ = there[0].lookUp(ctx, target); own.firstSite() == nil {
			f.t.Error("the second site would bind a tag by itself")
		}
	})
}

func TestASiteWhoseSeedsAreOffIsFoundByItsOwnPolls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there, seed := f.addSite("here", 2), f.addSite("there", 2), f.addSite("there", 1)
		for _, m := range here {
			m.config.Remotes = func() map[string][]wire.Addr { return map[string][]wire.Addr{"there": addrsOf(seed)} }
		}
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		f.mustPublish(there[0], "v1")
		f.wantLatest(here[1], "v1")
	})
}
