package names

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// isolateTwoWiped publishes v2, and then has two machines start by themselves with empty disks.
func (f *fleet) isolateTwoWiped(site []*machine) {
	f.mustPublish(site[2], "v2")
	f.wipe(site[:2]...)
	f.move(1, site[:2]...)
	f.boot(site[:2]...)
}

func TestTwoWipedMachinesThatReachNobodyElseHideNoTag(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site)
		f.wantLatest(site[0], "")
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		var said string
		_, err := site[1].Unpublish(ctx, target, func(reason string) { said = reason })
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(said, "kettle init") {
			f.t.Errorf("an unpublish ended with %v, and had said: %s", err, said)
		}
	})
}

func TestAFirstPublishDoesNotWaitForASeedThatIsNotStarted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		f.boot(site[:2]...)
		f.mustPublish(site[0], "v1")
	})
}

func TestWipedMachinesThatAreFirstBackAfterAPowerCutWait(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.kill(site...)
		first := site[2:4]
		f.wipe(first...)
		f.boot(first...)
		f.wantNoVoice(first[1])
	})
}

func TestTwoWipedSeedsOfThreeBindNoTagUntilTheOperatorFoundsThem(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site)
		f.wantNoVoice(site[1])
		if said := strings.Join(site[1].warnings(), "\n"); !strings.Contains(said, "kettle init") {
			f.t.Errorf("the warnings are: %s", said)
		}
		site[1].giveUp()
		f.wantNoVoice(site[1])
		f.found(site[1])
		f.mustPublish(site[0], "v3")
	})
}

func TestASeedThatIsNoMemberTellsWipedMachinesOfTheirSite(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site)
		f.move(0, site...)
		time.Sleep(time.Minute)
		if got := f.lookUp(site[0], source.DefaultRevision); got != "" && got != "v2" {
			f.t.Errorf("the latest tag is %q", got)
		}
		f.agree(site, site...)
		f.wantWaitFor(site[0], site[:2]...)
		f.wantLatest(site[0], "v2")
	})
}

func TestWipedMachinesThatIncludeEverySeedBindNoTakenTag(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		if f.isolateTwoWiped(site); f.publish(site[0], "v1") == nil {
			f.t.Error("v1 is bound again")
		}
	})
}

func TestWipedSeedsThatAreCutOffConfirmNoPublishThatTheirSiteDenies(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		there := f.addSite("there", 1)
		f.boot(there...)
		f.isolateTwoWiped(site)
		f.wantNoVoice(site[0])
		f.move(1, there...) // It reaches only the wiped machines.
		f.agree(site, site[2:]...)
		f.wantWaitFor(site[3], site[:2]...)
		f.mustPublish(site[3], "v4")
		time.Sleep(time.Minute)
		if tag := f.lookUp(there[0], "v4"); tag != "" {
			f.t.Errorf("in the other site, v4 is %q", tag)
		}
		f.move(0, there...)
		f.move(0, site...)
		f.agree(site, site...)
		time.Sleep(time.Minute) // The other site finds a machine that answers.
		f.wantLatest(site[0], "v4")
		f.wantLatest(there[0], "v4")
	})
}

func TestEmptyDisksWaitForAMachineThatIsAway(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		back := site[:2]
		f.wipe(back...)
		f.kill(site[2])
		f.start(back...)
		f.observe(back, back, true)
		f.wantNoVoice(site[1])
	})
}

func TestAWipedMajorityFoundsNoTable(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.kill(site...) // To the wiped machines, a firewall that rejects looks the same.
		f.wipe(site[2:]...)
		f.boot(site[2:]...)
		f.wantNoVoice(site[3])
	})
}

func TestASiteThatIsNotFoundedLetsPullsGoToTheHub(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		for _, m := range site {
			m.config.Namespaces = nil
		}
		f.boot(site...)
		for _, m := range site {
			if !m.informed() {
				t.Errorf("%s is still waiting to learn the namespaces", m.config.Self)
			}
		}
	})
}

func TestASeedWithAnEmptyDiskDoesNotAnswerAlone(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, site []*machine) {
		f.wipe(site[0])
		f.move(1, site[0])
		f.boot(site[0])
		f.wantNoVoice(site[0])
	})
}

func TestWipedMachinesDoNotAnswerAnotherSiteForTheirOwn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 6), f.addSite("there", 1)
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		f.move(1, here[2:]...)
		f.agree(here, here[2:]...)
		f.mustPublish(here[2], "v2")
		f.wipe(here[:2]...)
		f.boot(here[:2]...)
		f.wantNoVoice(here[1])
		f.wantLatest(there[0], "")
	})
}

func TestOneRecoveryIsEnoughAfterMostSeedsAreLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		f.boot(site...)
		f.mustPublish(site[0], "v1")
		f.kill(site[:2]...)
		f.agree(site[2:], site[2])
		f.wantWaitFor(site[2], site[:2]...)
		f.wantLatest(site[2], "v1")
	})
}

func TestASilentSeedDoesNotSlowEveryLookup(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.move(1, site[0])
		for _, roster := range [][]*machine{site, site[1:]} {
			f.agree(roster, site[1:]...)
			var waited time.Duration
			for range 10 {
				time.Sleep(250 * time.Millisecond)
				began := time.Now()
				f.wantLatest(site[2], "v1")
				waited += time.Since(began)
			}
			if waited > time.Second {
				f.t.Errorf("in a roster of %d, ten lookups have waited for %s", len(roster), waited)
			}
		}
	})
}
