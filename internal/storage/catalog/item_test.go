package catalog

import (
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

// The listing of a published release or an addition has every root from the start.
func TestAPartOfAListingThatHasAllItsRootsIsKnownByItsIdentifier(t *testing.T) {
	c, err := Open(vfstest.New(), "/catalog")
	if err != nil {
		t.Fatal(err)
	}
	whole, _ := seal(listing(1, 1), 0, 1, 2, 3)
	_, ids := seal(listing(1, 1), 1, 2)
	if err := c.Save(source.Target{}, whole, ids); err != nil {
		t.Fatal(err)
	}
	id, _ := releaseID(whole.Files[1:3])
	if part, found := c.Search(source.Target{ID: id}, func(Item) bool { return true }); !found || len(part.Files) != 2 {
		t.Errorf("the part has the files %v", part.Files)
	}
}

func TestALookupByIdentifierOrPrivacyReadsNoOtherListing(t *testing.T) {
	disk := vfstest.New()
	c, err := Open(disk, "/catalog")
	if err != nil {
		t.Fatal(err)
	}
	var last source.Listing
	for commit := range byte(20) {
		last, _ = seal(listing(commit, 1), 0, 1, 2, 3)
		last.Files[0].Root[9], last.Private = commit, commit == 0
		if err := c.Save(source.Target{}, last, nil); err != nil {
			t.Fatal(err)
		}
	}
	id, _ := releaseID(last.Files)
	if held, private := slices.Collect(c.Holding(id)), slices.Collect(c.AllOf(true)); len(held) != 1 || held[0].ID != id || len(private) != 1 {
		t.Errorf("%d listings may hold the identifier, and %d are private", len(held), len(private))
	}
}
