package names

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

var someOrder = wire.StandingOrder{Target: "org/model@main", Newest: 1, Interval: time.Minute}

// wantWaitFor checks that a machine says nothing of names until another is given up, and says so. It then gives that one up.
func (f *fleet) wantWaitFor(m, absent *machine) {
	f.t.Helper()
	f.wantLatest(m, "")
	said := strings.Join(m.warnings(), "\n")
	if !strings.Contains(said, absent.config.Self.String()) || !strings.Contains(said, "kettle give-up") {
		f.t.Errorf("the warnings are: %s", said)
	}
	m.giveUp()
}

// drainBriefly gives up after a minute.
func (f *fleet) drainBriefly(m *machine) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	_, err := m.Drain(ctx, false, func(string) {})
	return err
}

func TestSpotMachinesKeepNoReleaseWhileTheLastingOnesAreStopped(t *testing.T) {
	t.Parallel()
	onSite(t, 3, func(f *fleet, lasting []*machine) {
		spot := f.addSite("here", 3)
		for _, m := range spot {
			m.config.Spot = true
		}
		f.start(spot...)
		f.agree(f.machines, f.machines...)
		f.stop(lasting...)
		f.agree(spot, spot...)
		done := make(chan Outcome, 1)
		go func() {
			outcome, _ := spot[1].Publish(f.t.Context(), source.Target{Repo: target.Repo, Revision: "v2"}, release.ID, files, func(string) {})
			done <- outcome
		}()
		if time.Sleep(time.Minute); len(done) > 0 {
			f.t.Fatalf("the publish has ended with %+v", <-done)
		}
		f.start(lasting...)
		f.agree(f.machines, f.machines...)
		keepers := (<-done).Keepers
		if len(keepers) != 2 || slices.ContainsFunc(keepers, func(a wire.Addr) bool { return slices.Contains(addrsOf(spot), a) }) {
			f.t.Errorf("it is kept on %v", keepers)
		}
	})
}

func TestTheLastMachineThatRunsIsNotDrainedUntilAnotherHasItsVote(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		f.boot(site...)
		f.stop(site[2])
		f.stop(site[1])
		f.agree(site[:1], site[0])
		if f.drainBriefly(site[0]) == nil {
			t.Fatal("it may be wiped")
		}
		f.start(site[1:]...)
		f.agree(site, site...)
		if err := f.drainBriefly(site[0]); err != nil {
			t.Fatal(err)
		}
		f.kill(site...)
		f.boot(site[1:]...)
		f.mustPublish(site[1], "v1")
	})
}

func TestAVoterIsNotDrainedWhileItsSiteWaitsForAnother(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 5)
		f.boot(site...)
		f.kill(site...)
		f.boot(site[:4]...)
		if f.drainBriefly(site[3]) == nil {
			t.Error("it may be wiped, and the site would wait for it")
		}
	})
}

func TestTheOnlyMachineOfASiteMayBeDrained(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 1)
		f.boot(site...)
		if err := f.drainBriefly(site[0]); err != nil {
			t.Error(err)
		}
	})
}

func TestOrdersNeedNoFoundingAndAreNone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		f.founded["here"] = true
		site := f.addSite("here", 3)
		f.boot(site...)
		if _, err := site[1].ChangeOrders(t.Context(), func(string) {}, func(*registry.Table) ([]registry.Order, error) {
			return []registry.Order{{StandingOrder: someOrder, Generation: 1}}, nil
		}); err != nil {
			t.Fatal(err)
		}
		f.wantNoVoice(site[1])
		if said := strings.Join(site[1].warnings(), "\n"); !strings.Contains(said, "kettle init") {
			t.Errorf("the warnings are: %s", said)
		}
		f.found(site[2])
		f.mustPublish(site[1], "v1")
	})
}

// Three of five are cut off, and go on running.
func TestARunningMajorityThatAThirdOfItsSiteHasGivenUpIsInDoubt(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		most, rest := site[:3], site[3:]
		f.move(1, rest...)
		f.agree(most, most...)
		f.agree(rest, rest...)
		rest[0].giveUp()
		f.mustPublish(rest[0], "v2")
		_, d, _ := most[1].lookUp(f.t.Context(), source.Target{Repo: target.Repo, Revision: source.LatestTag})
		if tag := f.lookUp(most[1], "v2"); tag != "" || !strings.Contains(d.caveat, "have vanished") {
			f.t.Errorf("v2 is %q, and the doubt about the latest is %+v", tag, d)
		}
	})
}

func TestWipedSeedsThatAreCutOffDenyNoIdentifier(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site, 1)
		if _, err := site[1].Expand(f.t.Context(), release.ID.String()[:12], [16]byte{}, func(string) {}); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("got %v", err)
		}
	})
}

func (f *fleet) giveOrder(m *machine) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	_, err := m.ChangeOrders(ctx, ignore, func(*registry.Table) ([]registry.Order, error) {
		return []registry.Order{{StandingOrder: someOrder, Generation: 1}}, nil
	})
	return err
}

// hideOrder gives an order on two wiped machines that are cut off. It returns an error if the rest then vouch for a list without it.
func (f *fleet) hideOrder(site []*machine, newcomers ...*machine) error {
	roster := site
	site = slices.Insert(slices.Clone(site), 1, newcomers...)
	f.isolateTwoWiped(site, 1)
	f.agree(roster, site[2:]...)
	refusal := f.giveOrder(site[0])
	if unanswered, _, err := site[3].CatchUp(f.t.Context(), func(string) {}); refusal == nil && err == nil && len(unanswered) == 0 {
		return errors.New("an order is confirmed, and the rest of the site would leave it out with no warning")
	}
	return nil
}

func TestASiteThatHasLostAThirdDoubtsItsListOfOrders(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		if err := f.hideOrder(site); err != nil {
			f.t.Error(err)
		}
		if err := f.endNoSuchOrder(site[3]); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("an unkeep ends with %v", err)
		}
	})
}

// They see what a new site sees, in which orders need no founding.
func TestWipedSeedsThatAreCutOffConfirmNoOrderThatTheirSiteLeavesOut(t *testing.T) {
	t.Parallel()
	onSite(t, 7, func(f *fleet, site []*machine) {
		giveSeeds(site, site[:1])
		if err := f.hideOrder(site); err != nil {
			f.t.Error(err)
		}
		f.wantLatest(site[3], "v2")
		if _, caveat, _ := site[3].CatchUp(f.t.Context(), ignore); !strings.Contains(caveat, site[0].config.Self.String()) {
			f.t.Errorf("the caveat is %q", caveat)
		}
		site[3].giveUp()
		if unanswered, caveat, err := site[3].CatchUp(f.t.Context(), ignore); len(unanswered) > 0 || caveat != "" || err != nil {
			f.t.Errorf("after give-up, %v have not answered, with the caveat %q: %v", unanswered, caveat, err)
		}
	})
}

// Without a namespace nobody runs init, so they cannot wait for that.
func TestWipedSeedsOfAFleetWithoutANamespaceDenyNoIdentifier(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 7)
		for _, m := range site {
			m.config.Namespaces = nil
		}
		giveSeeds(site, site[:1])
		f.boot(site...)
		f.wipe(site[:2]...)
		f.move(1, site[:2]...)
		f.boot(site[:2]...)
		if _, err := site[0].Expand(t.Context(), "0123456789", [16]byte{}, ignore); !errcode.Is(err, errcode.Unavailable) {
			t.Errorf("five machines were not asked, and yet: %v", err)
		}
	})
}

func TestAPublishInASiteThatIsNotFoundedLeavesNothingKept(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		f.founded["here"] = true
		site := f.addSite("here", 3)
		f.boot(site...)
		if err := f.publish(site[1], "v1"); err == nil || len(keepersOf(site)) > 0 {
			t.Errorf("it has ended with %v, and %d machines keep it", err, len(keepersOf(site)))
		}
		if err := f.drainBriefly(site[1]); err != nil {
			t.Error(err)
		}
	})
}

func TestADrainThatWaitsForALostMachineNamesIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		f.boot(site...)
		f.kill(site[2])
		f.agree(site[:2], site[:2]...)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var said string
		_, err := site[1].Drain(ctx, false, func(reason string) { said = reason })
		if err == nil || !strings.Contains(said, site[2].config.Self.String()) || !strings.Contains(said, "kettle give-up") {
			t.Errorf("it has ended with %v, and had said: %s", err, said)
		}
		site[0].giveUp()
		if err := f.drainBriefly(site[1]); err != nil {
			t.Error(err)
		}
	})
}

func TestNoOrderIsDeniedWhileAnotherSiteIsSilent(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		if err := f.endNoSuchOrder(here[1]); !errcode.Is(err, errcode.FileNotFound) {
			f.t.Errorf("with both sites, an unkeep ends with %v", err)
		}
		f.move(1, there...)
		if err := f.endNoSuchOrder(here[1]); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("with one, it ends with %v", err)
		}
	})
}

func (f *fleet) endNoSuchOrder(m *machine) error {
	_, err := m.ChangeOrders(f.t.Context(), ignore, func(*registry.Table) ([]registry.Order, error) {
		return nil, errcode.New(errcode.FileNotFound, "there is no such order")
	})
	return err
}

// It cannot tell that from the next test's history.
func TestASiteThatHasLostOnlyItsSeedVouchesForItsOrdersOnceThatIsGivenUp(t *testing.T) {
	t.Parallel()
	onSeededSite(t, 1, 0, func(f *fleet, site []*machine) {
		f.kill(site[0])
		site[1].peak++ // A further machine has been marked as spot.
		f.agree(site, site[1:]...)
		err := f.endNoSuchOrder(site[3])
		if !errcode.Is(err, errcode.Unavailable) || !strings.Contains(err.Error(), site[0].config.Self.String()+", or run `kettle give-up`") {
			f.t.Errorf("an unkeep ends with %v", err)
		}
		site[3].giveUp()
		if err := f.endNoSuchOrder(site[3]); !errcode.Is(err, errcode.FileNotFound) {
			f.t.Errorf("after give-up, an unkeep ends with %v", err)
		}
	})
}

func TestASoleSeedAndANewcomerConfirmNoOrderThatTheirSiteLeavesOut(t *testing.T) {
	t.Parallel()
	onSeededSite(t, 1, 0, func(f *fleet, site []*machine) {
		if err := f.hideOrder(site, f.addSite("here", 1)...); err != nil {
			f.t.Error(err)
		}
	})
}

func TestNoSiteVouchesForOrdersWhileAnotherLacksItsSeeds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 7), f.addSite("there", 2)
		giveSeeds(here, here[6:])
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		f.kill(here[5:]...)
		f.agree(here, here[:5]...)
		unanswered, caveat, err := there[1].CatchUp(t.Context(), ignore)
		if !slices.Equal(unanswered, []string{"here"}) || !strings.Contains(caveat, here[6].config.Self.String()) {
			t.Errorf("%v have not answered, with the caveat %q: %v", unanswered, caveat, err)
		}
	})
}

// The rest lack one of their three seeds, and cannot know what others have been told.
func TestWipedMachinesWithFewerSeedsConfirmNoOrderThatTheirSiteLeavesOut(t *testing.T) {
	t.Parallel()
	var bug error
	onSite(t, 7, func(f *fleet, site []*machine) {
		giveSeeds(site, []*machine{site[0], site[2], site[3]})
		bug = f.hideOrder(site)
	})
	knownissue.Expect(t, bug)
}

// The membership hears them before the coordinator has their tables.
func TestASiteLeavesOutNoOrderOfWipedSeedsThatHaveJustRejoined(t *testing.T) {
	t.Parallel()
	for _, namespaces := range [][]string{{"team"}, nil} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 7)
			for _, m := range site {
				m.config.Namespaces = namespaces
			}
			wiped, rest := site[:2], site[2:]
			giveSeeds(site, wiped[:1])
			f.boot(site...)
			f.wipe(wiped...)
			f.move(1, wiped...)
			f.boot(wiped...)
			f.agree(site, rest...)
			if err := f.giveOrder(wiped[0]); err != nil {
				t.Fatal(err)
			}
			listed := func() (has bool) {
				rest[1].read(func(t *registry.Table) { has = t.EverOrdered() })
				return has
			}
			if namespaces == nil { // The rest call them only for the list.
				wiped[0].mute.Store(true)
				wiped[1].mute.Store(true)
				f.move(0, wiped...)
			}
			f.observe(site, slices.Concat(rest, wiped), false)
			if unanswered, _, err := rest[1].CatchUp(t.Context(), ignore); err == nil && len(unanswered) == 0 && !listed() {
				t.Errorf("with the namespaces %q, the order is left out with no warning", namespaces)
			}
			f.move(0, wiped...)
			wiped[0].mute.Store(false)
			wiped[1].mute.Store(false)
			time.Sleep(stallTime)
			if unanswered, _, err := rest[1].CatchUp(t.Context(), ignore); err != nil || len(unanswered) > 0 || !listed() {
				t.Errorf("with the namespaces %q, %v have not answered, and that the order is listed is %t: %v", namespaces, unanswered, listed(), err)
			}
		})
	}
}
