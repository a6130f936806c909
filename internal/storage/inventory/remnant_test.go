package inventory_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// An addition keeps each file under two digests, and lists only one of them.
func TestAnotherDigestOfACompleteReleasesFileRevivesNoRemnant(t *testing.T) {
	for id, shown := range map[manifest.Hash]bool{{1}: false, {2}: true, {}: true} {
		s := &inventory.Snapshot{}
		s.SetFiles([]inventory.File{
			{File: evict.File{Key: key(0), ID: manifest.Hash{1}}, Sealed: true},
			{File: evict.File{Key: key(1), ID: id}, Sealed: true},
			{File: evict.File{Key: key(5)}, Sealed: true},
		})
		s.Add(release("org/evicted", "a", "main", false, 1, 2, 3))
		s.Add(release("org/whole", "b", "main", false, 0, 5))
		s.FindTwins()
		s.FindRemnants()
		if s.Has(s.Releases[0]) != shown {
			t.Errorf("if its only file has the identifier %s, it is %t that the release is shown", id, !shown)
		}
	}
}
