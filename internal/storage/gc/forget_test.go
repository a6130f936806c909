package gc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// versions implements gc.Publications for a machine that keeps none of them. It has the name of each by its sum.
type versions map[manifest.Hash]string

func (versions) Kept() ([]inventory.Release, error) { return nil, nil }

func (v versions) Titles(sum manifest.Hash) []inventory.Title {
	if v[sum] == "" {
		return nil
	}
	return []inventory.Title{{Name: "team/policy", Version: v[sum], Revisions: []string{v[sum]}}}
}

func TestTheListingOfAPublishedVersionGoesWithItsLastOwnFile(t *testing.T) {
	published := versions{}
	onMachine(t, gc.Config{Quota: 4 * unit, Published: published}, func(t *testing.T, m *machine) {
		m.store("base")
		m.list("org/base", "base")
		for _, version := range []string{"1", "2", "3", "4"} {
			listing := source.Listing{Taken: time.Now()}
			for _, name := range []string{"a" + version, "b" + version, "config"} {
				listing.Files = append(listing.Files, source.Entry{Path: name, Key: m.key(name)})
			}
			published[listing.Sum()] = version
			check(m.cfg.Catalog.Save(source.Target{}, listing, nil))
			m.store("a"+version, "b"+version)
		}
		m.store("config")
		m.patrol(time.Minute)
		m.wantFiles("a4", "b3", "b4", "config")
		var listed []string
		for item := range m.cfg.Catalog.All() {
			listed = append(listed, item.Repo+published[item.Sum()])
		}
		if want := []string{"4", "3", "org/base"}; !slices.Equal(listed, want) {
			t.Errorf("the catalog has %q, want %q", listed, want)
		}
	})
}

func (versions) Protection(source.Key) storage.Protection { return storage.Unprotected }

// countedLooks has only tags that have ended, and counts the looks at the kept releases.
type countedLooks struct {
	versions
	looks *int
}

func (c countedLooks) Kept() ([]inventory.Release, error) {
	*c.looks++
	return nil, nil
}

func (countedLooks) Titles(sum manifest.Hash) []inventory.Title {
	return []inventory.Title{{Name: "team/policy", Version: sum.String()}}
}

func TestADiscardLooksAtTheKeptReleasesNoMoreForManySteps(t *testing.T) {
	var looks int
	onMachine(t, gc.Config{Published: countedLooks{looks: &looks}}, func(t *testing.T, m *machine) {
		discard := func(names ...string) int {
			var sums []manifest.Hash
			for _, name := range names {
				m.store(name)
				step := source.Listing{Files: []source.Entry{{Path: "w", Key: m.key(name), Root: manifest.Hash{1}}}}
				check(m.cfg.Catalog.Save(source.Target{}, step, nil))
				sums = append(sums, step.Sum())
			}
			looks = 0
			check(m.Discard(t.Context(), sums))
			m.wantListings()
			return looks
		}
		if one, many := discard("a"), discard("b", "c", "d", "e"); many != one {
			t.Errorf("it has looked %d times for one step, and %d times for four", one, many)
		}
	})
}
