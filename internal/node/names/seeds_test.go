package names

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// onSeededSite is onSite for five machines with some settings. The first few are the seeds.
func onSeededSite(t *testing.T, seeds, expect int, test func(f *fleet, site []*machine)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		giveSeeds(site, site[:seeds])
		for _, m := range site {
			m.config.BootstrapExpect = expect
		}
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		test(f, site)
	})
}

func TestWipedSeedsThatAreCutOffConfirmNoPublishThatTheirSiteDenies(t *testing.T) {
	for _, expect := range []int{0, 2} {
		onSeededSite(t, 2, expect, func(f *fleet, site []*machine) {
			f.wantLatest(site[3], "v1")
			f.isolateTwoWiped(site, 2)
			most := site[2:]
			f.agree(site, most...)
			f.mustPublish(site[0], "v3")
			if tag, latest := f.lookUp(most[1], "v3"), f.lookUp(most[1], source.DefaultRevision); tag != "" || latest != "" {
				f.t.Errorf("v3 was confirmed, but for the majority it is %q, and the latest tag is %q", tag, latest)
			}
			b, doubt, err := most[1].lookUp(f.t.Context(), source.Target{Repo: target.Repo, Revision: "latest"}, func(string) {})
			if b.Tag != "v2" || err != nil || !strings.Contains(doubt.caveat, site[0].config.Self.String()) {
				f.t.Errorf("the majority gives %q with %+v: %v", b.Tag, doubt, err)
			}
			f.mustPublish(most[1], "v4")

			f.move(0, site...)
			f.agree(site, site...)
			if tag := f.lookUp(most[1], "v3"); tag != "v3" {
				f.t.Errorf("after the cut, v3 is %q", tag)
			}
			f.wantLatest(site[0], "v4")
		})
	}
}

func TestASilentSeedDoesNotSlowEveryLookup(t *testing.T) {
	onSeededSite(t, 1, 0, func(f *fleet, site []*machine) {
		f.move(1, site[0])
		for _, roster := range [][]*machine{site, site[1:]} {
			f.agree(roster, site[1:]...)
			var waited time.Duration
			for range 10 {
				time.Sleep(headCountLife)
				began := time.Now()
				f.wantLatest(site[2], "")
				waited += time.Since(began)
			}
			if waited > 2*retryPatience {
				f.t.Errorf("in a roster of %d, ten lookups have waited for %s", len(roster), waited)
			}
		}
	})
}

func TestAnotherSiteHearsThatSeedsAreMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 5), f.addSite("there", 1)
		giveSeeds(here, here[:2])
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		f.isolateTwoWiped(here, 2)
		f.agree(here, here[2:]...)
		f.mustPublish(here[0], "v3")
		_, doubt, err := there[0].lookUp(t.Context(), source.Target{Repo: target.Repo, Revision: "v3"}, func(string) {})
		if !errcode.Is(err, errcode.Unavailable) || !slices.Equal(doubt.unanswered, []string{"here"}) || doubt.caveat == "" {
			t.Errorf("got %+v: %v", doubt, err)
		}
	})
}

func TestWipedSeedsThatHavePublishedDenyNoNameThatTheyHaveLost(t *testing.T) {
	onSeededSite(t, 1, 0, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site, 1)
		f.mustPublish(site[0], "v3")
		f.mustPublish(site[2], "v4")
		if tag := f.lookUp(site[1], "v2"); tag != "" {
			f.t.Errorf("v2 is %q", tag)
		}
		listing, err := site[1].Resolve(f.t.Context(), source.Target{Repo: target.Repo, Revision: "latest"}, func(string) {})
		if err != nil || !strings.Contains(listing.Published.Caveat, "--bootstrap-expect") {
			f.t.Errorf("the latest tag is %+v: %v", listing.Published, err)
		}
	})
}

func TestWipedMachinesThatAreAsManyAsExpectedDenyNoTag(t *testing.T) {
	var bug error
	onSeededSite(t, 1, 2, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site, 1)
		if f.lookUp(site[1], "v2") == "none" {
			bug = errors.New("v2 is denied")
		}
	})
	knownissue.Expect(t, bug)
}

func TestWipedMachinesWithFewOfTheSeedsStartNoElectorate(t *testing.T) {
	onSeededSite(t, 3, 3, func(f *fleet, site []*machine) {
		f.kill(site...) // To the wiped machines, a firewall that rejects looks the same.
		f.wipe(site[2:]...)
		f.boot(site[2:]...)
		f.wantNoVoice(site[3])
	})
}

func TestMissingSeedsRaiseNoDoubtIfTheyCannotBeASecondSite(t *testing.T) {
	for name, c := range map[string]struct {
		seeds, expect, lost int
		giveUp              bool
	}{
		"half of the seeds answer":     {seeds: 2, expect: 2, lost: 1},
		"too few machines are missing": {seeds: 2, expect: 3, lost: 2},
		"they have been given up":      {seeds: 2, expect: 2, lost: 2, giveUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			onSeededSite(t, c.seeds, c.expect, func(f *fleet, site []*machine) {
				left := site[c.lost:]
				f.move(1, site[:c.lost]...)
				f.agree(site, left...)
				if c.giveUp {
					f.agree(left, left...)
					f.wantLatest(left[1], "")
					left[1].GiveUp(f.t.Context())
					f.kill(left...)
					f.boot(left...)
				}
				f.wantLatest(left[1], "v1")
				if tag := f.lookUp(left[1], "v2"); tag != "none" {
					f.t.Errorf("v2 is %q", tag)
				}
			})
		})
	}
}

func TestOneGiveUpIsEnoughAfterMostSeedsAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		for _, m := range site {
			m.config.Seeds, m.config.BootstrapExpect = func() []wire.Addr { return addrsOf(site) }, 1
		}
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		f.kill(site[:2]...)
		f.agree(site[2:], site[2])
		site[2].GiveUp(t.Context())
		time.Sleep(callTimeout)
		f.wantLatest(site[2], "v1")
	})
}
