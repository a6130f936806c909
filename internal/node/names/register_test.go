package names

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var someOrder = wire.StandingOrder{Target: "org/model@main", Newest: 1, Interval: time.Minute}

// wantWaitFor checks that a machine says nothing of names without some disks, says so, and cannot give them up. It then recovers without them.
func (f *fleet) wantWaitFor(m *machine, lost ...*machine) {
	f.t.Helper()
	m.giveUp()
	f.wantLatest(m, "")
	said := strings.Join(m.warnings(), "\n")
	if !strings.Contains(said, lost[0].config.Self.String()) || !strings.Contains(said, "kettle recover") {
		f.t.Errorf("the warnings are: %s", said)
	}
	if err := f.recover(m, lost...); err != nil {
		f.t.Fatal(err)
	}
}

// drainBriefly gives up after a minute.
func (f *fleet) drainBriefly(m *machine) error {
	_, err := f.drainSaying(m)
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
		f.kill(lasting...)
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
		f.kill(site[2])
		f.kill(site[1])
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
		f.boot(site[:3]...)
		if f.drainBriefly(site[2]) == nil {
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

func TestASiteThatIsNotFoundedTakesNoOrderAndDeniesNone(t *testing.T) {
	t.Parallel()
	for _, namespaces := range [][]string{{"team"}, nil} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			f.founded["here"] = true
			site := f.addSite("here", 3)
			for _, m := range site {
				m.config.Namespaces = namespaces
			}
			f.boot(site...)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var said string
			_, err := site[1].ChangeOrders(ctx, func(reason string) { said = reason }, chooseSomeOrder)
			if err == nil || !strings.Contains(said, "kettle init") {
				t.Fatalf("an order ends with %v, and had said: %s", err, said)
			}
			if unanswered, caveat, _ := site[1].CatchUp(t.Context(), ignore); len(unanswered) == 0 || !strings.Contains(caveat, "kettle init") {
				t.Errorf("%v have not answered, with the caveat %q", unanswered, caveat)
			}
			f.found(site[2])
			if time.Sleep(time.Minute); site[0].hasOrders() {
				t.Error("the order that was refused has taken effect")
			}
			if err := f.giveOrder(site[1]); err != nil || !site[1].hasOrders() {
				t.Errorf("after init, an order ends with %v", err)
			}
		})
	}
}

// Three of five are cut off, and go on running.
func TestAMinorityCannotGiveUpARunningMajority(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		most, rest := site[:3], site[3:]
		f.move(1, rest...)
		f.agree(most, most...)
		f.agree(rest, rest...)
		rest[0].giveUp()
		f.wantNoVoice(rest[0])
		f.wantLatest(most[1], "v1")
	})
}

func TestWipedSeedsThatAreCutOffDenyNoIdentifier(t *testing.T) {
	t.Parallel()
	onSite(t, 5, func(f *fleet, site []*machine) {
		f.isolateTwoWiped(site)
		if _, err := site[1].Expand(f.t.Context(), release.ID.String()[:12], [16]byte{}, func(string) {}); !errcode.Is(err, errcode.Unavailable) {
			f.t.Errorf("got %v", err)
		}
	})
}

func chooseSomeOrder(*registry.Table) ([]registry.Order, error) {
	return []registry.Order{{StandingOrder: someOrder, Generation: 1}}, nil
}

func (f *fleet) giveOrder(m *machine) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	_, err := m.ChangeOrders(ctx, ignore, chooseSomeOrder)
	return err
}

func (m *machine) hasOrders() (has bool) {
	m.read(func(t *registry.Table) { has = t.EverOrdered() })
	return has
}

// It makes no difference which of them are seeds, or whether the fleet has a namespace.
func TestWipedMachinesThatAreCutOffConfirmNoOrderThatTheirSiteLeavesOut(t *testing.T) {
	t.Parallel()
	for _, namespaces := range [][]string{{"team"}, nil} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 7)
			for _, m := range site {
				m.config.Namespaces = namespaces
			}
			wiped, rest := site[:2], site[2:]
			f.boot(site...)
			f.found(site[0])
			f.wipe(wiped...)
			f.move(1, wiped...)
			f.boot(wiped...)
			f.agree(site, rest...)
			if f.giveOrder(wiped[0]) == nil {
				t.Error("the wiped machines have taken an order")
			}
			if err := f.endNoSuchOrder(rest[1]); !errcode.Is(err, errcode.FileNotFound) {
				t.Errorf("on the rest, an unkeep ends with %v", err)
			}
		})
	}
}

func TestWipedSeedsOfAFleetWithoutANamespaceDenyNoIdentifier(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 7)
		for _, m := range site {
			m.config.Namespaces = nil
		}
		f.boot(site...)
		f.found(site[0])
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
		site := f.addSite("here", 4)
		f.boot(site...)
		f.kill(site[2:]...)
		f.agree(site[:2], site[:2]...)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var said string
		_, err := site[1].Drain(ctx, false, func(reason string) { said = reason })
		if err == nil || !strings.Contains(said, site[2].config.Self.String()) || !strings.Contains(said, "kettle recover") {
			t.Errorf("it has ended with %v, and had said: %s", err, said)
		}
		f.wantWaitFor(site[0], site[2:]...)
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

// Its machines may be wiped ones, and the rest of their site may have taken the fleet's first order.
func TestNoSiteDeniesAnOrderWhileAnotherIsNotFounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addSite("here", 3), f.addSite("there", 2)
		for _, m := range f.machines {
			m.config.Namespaces = nil
		}
		f.start(there...)
		f.boot(here...)
		f.agree(there, there...)
		f.found(here[0])
		if err := f.endNoSuchOrder(here[1]); !errcode.Is(err, errcode.Unavailable) || !strings.Contains(err.Error(), "site there") {
			t.Errorf("an unkeep ends with %v", err)
		}
		f.found(there[0])
		if err := f.endNoSuchOrder(here[1]); !errcode.Is(err, errcode.FileNotFound) {
			t.Errorf("with both founded, it ends with %v", err)
		}
	})
}
