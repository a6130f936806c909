package names

import (
	"context"
	"testing"
	"time"
)

func TestALookupThatIsCancelledDoesNotChangeWhichSiteBindsTags(t *testing.T) {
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
