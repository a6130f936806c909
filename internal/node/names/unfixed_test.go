package names

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// A download that is waiting for a file asks Withdrawn about its listing, and ends with that error.
func TestADownloadOfANameWithoutATagOutlivesAnUnpublishOfItsLatest(t *testing.T) {
	var bug error
	onSite(t, 3, func(f *fleet, site []*machine) {
		ctx, quiet := f.t.Context(), func(string) {}
		v2, other := source.Target{Repo: target.Repo, Revision: "v2"}, slices.Clone(files)
		other[0].Key.Digest[0]++
		other[0].Root[0]++
		id := manifest.FileID(1, other[0].Key.Digest, other[0].Root)
		if _, err := site[0].Publish(ctx, v2, id, other, quiet); err != nil {
			f.t.Fatal(err)
		}
		listing, err := site[1].Resolve(ctx, source.Target{Repo: target.Repo, Revision: source.DefaultRevision}, quiet)
		if err != nil || listing.Published.Tag != v2.Revision {
			f.t.Fatalf("the name means %+v: %v", listing.Published, err)
		}
		if _, err := site[0].Unpublish(ctx, v2, quiet); err != nil {
			f.t.Fatal(err)
		}
		f.wantLatest(site[1], "v1")
		if err := site[1].Withdrawn(listing); errcode.Is(err, errcode.RevisionNotFound) {
			bug = fmt.Errorf("v1 is live, but the download ends as not found: %w", err)
		}
	})
	knownissue.Expect(t, bug)
}
