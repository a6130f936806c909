package gc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// steps implements gc.Publications for a machine that keeps none of them. It has the live tags of each by its sum.
type steps struct {
	versions
	tags map[manifest.Hash][]string
}

func (s steps) Titles(sum manifest.Hash) []inventory.Title {
	if tags, published := s.tags[sum]; published {
		return []inventory.Title{{Name: "team/policy", Version: sum.String(), Revisions: tags}}
	}
	return nil
}

// onWorker runs a test on a machine that has a model, then an unpublished step, and then a published one.
func onWorker(t *testing.T, quota int64, test func(*machine)) {
	published := steps{tags: map[manifest.Hash][]string{}}
	onMachine(t, gc.Config{Quota: quota, Published: published}, func(_ *testing.T, m *machine) {
		m.store("base", "frozen", "old", "config", "new")
		m.list("org/base", "base", "frozen")
		for step, tags := range map[string][]string{"old": nil, "new": {"v2"}} {
			listing := source.Listing{Taken: time.Now(), Files: []source.Entry{{Path: "a", Key: m.key(step)}, {Path: "b", Key: m.key("config")}}}
			if tags == nil {
				listing.Files = append(listing.Files, source.Entry{Path: "c", Key: m.key("frozen")})
			}
			published.tags[listing.Sum()] = tags
			check(m.cfg.Catalog.Save(source.Target{}, listing, nil))
		}
		test(m)
	})
}

func TestAnUnpublishedStepIsEvictedBeforeAnOlderModel(t *testing.T) {
	onWorker(t, 5*unit, func(m *machine) {
		m.keeps = []string{"old"}
		check(m.pull("next"))
		m.wantFiles("base", "config", "frozen", "new")
		if _, last := m.Evicted(); last > 0 {
			t.Error("the step counts as a last copy that the site has lost")
		}
	})
}

func TestGCRemovesWhatOnlyUnpublishedStepsHave(t *testing.T) {
	onWorker(t, 0, func(m *machine) {
		m.run(inventory.Collect)
		m.wantFiles("base", "config", "frozen", "new")
	})
}

func TestADiscardLooksOnlyAtItsOwnFilesAndTheirSharers(t *testing.T) {
	for _, pinned := range []bool{false, true} {
		onWorker(t, 0, func(m *machine) {
			m.store("far")
			m.list("org/far", "far")
			var sums []manifest.Hash
			for sum, tags := range m.cfg.Published.(steps).tags {
				if sums = append(sums, sum); pinned && tags == nil {
					m.run(inventory.Pin, "team/policy@"+sum.String())
				}
			}
			m.asked = nil
			check(m.Discard(m.t.Context(), sums))
			if pinned {
				m.wantFiles("base", "config", "far", "frozen", "new", "old")
				m.wantListings("", "", "org/base", "org/far")
			} else {
				m.wantFiles("base", "config", "far", "frozen", "new")
				m.wantListings("", "org/base", "org/far")
			}
			if slices.Contains(m.asked, m.key("far")) {
				t.Error("it has looked at the whole store")
			}
		})
	}
}
