package names

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAPublishThatIsDrainedAfterItsTagIsBoundDoesNotPassForRefused(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		whole := site[0].site
		minority := whole
		minority.Majority = false
		site[0].Observe(minority) // So the publish stops between its copies and its binding.
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		_, err := site[1].Publish(ctx, source.Target{Repo: target.Repo, Revision: "v2"}, release.ID, files, func(reason string) {
			if strings.Contains(reason, "needs a majority") && site[1].copies.setDrained(true) == nil {
				site[0].Observe(whole)
			}
		})
		if tag := f.lookUp(site[2], "v2"); tag != "v2" || !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("the tag is %q, and the publish ended with %v", tag, err)
		}
	})
}

func TestANameWithoutATagOutlivesAnUnpublishOfItsLatest(t *testing.T) {
	onSite(t, 3, func(f *fleet, site []*machine) {
		v2 := release // Nobody has its list of files.
		v2.Tag, v2.Sequence, v2.Generation = "v2", 9, 2
		v2.Sum[0]++
		site[0].learn(v2)
		latest := source.Target{Repo: target.Repo, Revision: source.DefaultRevision}
		listing, err := site[1].Resolve(f.t.Context(), latest, func(string) {
			_, _ = site[0].Unpublish(f.t.Context(), source.Target{Repo: target.Repo, Revision: v2.Tag}, func(string) {})
		})
		if err != nil || listing.Published.Tag != "v1" {
			f.t.Errorf("the name means %+v: %v", listing.Published, err)
		}
	})
}

func TestACoordinatorThatCannotDialHoldsUpNoPublish(t *testing.T) {
	var bug error
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.kill(site[0])
		time.Sleep(callTimeout)
		site[0].mute = true
		f.start(site[0])
		f.agree(site, site...)
		bug = f.publish(site[1], "v2")
	})
	knownissue.Expect(t, bug)
}
