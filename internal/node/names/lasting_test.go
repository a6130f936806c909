package names

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// addMixedSite boots a site of so many lasting machines, and after them so many spot ones.
func (f *fleet) addMixedSite(name string, lasting, spot int) []*machine {
	site := f.addSite(name, lasting+spot)
	for _, m := range site[lasting:] {
		m.config.Spot = true
	}
	if len(site) > 0 {
		f.boot(site...)
	}
	return site
}

// drainSaying drains a machine, or gives up after a minute, and returns the last reason for which it has waited.
func (f *fleet) drainSaying(m *machine) (said string, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	say := func(reason string) { said = reason }
	outcome, err := m.Drain(ctx, false, say)
	if err == nil {
		err = m.AwaitKeepers(ctx, &outcome, say)
	}
	return said, err
}

// retire drains the lasting machines of a site in turn, and wipes each whose drain has passed. It returns the machines that are left.
func (f *fleet) retire(site []*machine) []*machine {
	for !site[0].config.Spot && f.drainBriefly(site[0]) == nil {
		f.wipe(site[0])
		if site = site[1:]; len(site) == 0 {
			break
		}
		f.agree(site, site...)
	}
	return site
}

func TestASpotMachineNeverStandsInForALastingOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		here, there [2]int // how many lasting and spot machines
		act         func(f *fleet, here []*machine)
	}{
		"a drained release does not return to its home": {[2]int{3, 3}, [2]int{3, 0}, func(f *fleet, here []*machine) {
			if left := f.retire(here); len(left) != 3 {
				f.t.Errorf("%v are left", addrsOf(left))
			}
		}},
		"drains at once wait beside a site of spot machines": {[2]int{3, 1}, [2]int{0, 3}, func(f *fleet, here []*machine) {
			var draining sync.WaitGroup
			for _, m := range here[:3] {
				draining.Go(func() { _ = f.drainBriefly(m) })
			}
			draining.Wait()
		}},
		"a release leaves a site of spot machines": {[2]int{0, 3}, [2]int{3, 0}, func(*fleet, []*machine) {}},
		"a spot machine's drain takes no other spot machine": {[2]int{0, 3}, [2]int{3, 0}, func(f *fleet, here []*machine) {
			if said, err := f.drainSaying(here[0]); err != nil || len(keepersOf(f.machines[3:])) != 2 {
				f.t.Errorf("the drain says %q and ends with %v, and the keepers are %v", said, err, addrsOf(keepersOf(f.machines)))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t)
				here := f.addMixedSite("here", c.here[0], c.here[1])
				f.addMixedSite("there", c.there[0], c.there[1])
				f.mustPublish(here[0], "v1")
				c.act(f, here)
				time.Sleep(3 * time.Minute)
				if keepers := keepersOf(f.machines); len(keepers) < 2 || slices.ContainsFunc(keepers, func(m *machine) bool { return m.config.Spot }) {
					t.Errorf("the keepers are %v", addrsOf(keepers))
				}
			})
		})
	}
}

func TestTheLastLastingMachineLeavesItsTableToNoSpotMachineOfItsSite(t *testing.T) {
	t.Parallel()
	for others, says := range map[int]string{0: "only spot machines are left", 2: "no other site (there) has saved"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			here, there := f.addMixedSite("here", 2, 1), f.addMixedSite("there", others, 0)
			f.move(1, there...)
			left := f.retire(here)
			if said, err := f.drainSaying(left[0]); len(left) != 2 || err == nil || !strings.Contains(said, says) {
				t.Fatalf("%v are left, and the drain says %q and ends with %v", addrsOf(left), said, err)
			}
			if f.move(0, there...); others > 0 && f.drainBriefly(left[0]) != nil {
				t.Error("the drain does not pass once the other site answers")
			}
		})
	}
}

func TestTheLastVoteDoesNotGoToAMachineWhoseDrainHasEnded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addMixedSite("here", 2, 0)
		if err := f.drainBriefly(site[0]); err != nil {
			t.Fatal(err)
		}
		if f.drainBriefly(site[1]) == nil {
			t.Fatal("both may be wiped, and neither has waited as the last")
		}
		f.wipe(site[0])
		if f.agree(site[1:], site[1]); f.drainBriefly(site[1]) != nil {
			t.Error("the last machine cannot be drained")
		}
	})
}

func TestADrainWaitsForAReleaseWithoutKeepersOfWhichItMayHaveTheLastCopy(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(f *fleet, site []*machine){
		"a keeper returns": func(f *fleet, site []*machine) {
			f.start(site[0])
			f.agree(site, slices.Concat(site[2:], site[:1])...)
		},
		"it is unpublished": func(f *fleet, site []*machine) { _ = f.unpublish(site[2]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t)
				site := f.addMixedSite("here", 8, 0)
				mirror, empty := site[6], site[7]
				f.publishTo(site[0], site[1], "v1")
				f.kill(site[:2]...)
				f.agree(site, site[2:]...)
				set(mirror, &mirror.stocked, true)
				if said, err := f.drainSaying(mirror); err == nil || !strings.Contains(said, "team/policy@v1 has no keeper") {
					t.Fatalf("the drain says %q, and ends with %v", said, err)
				}
				if err := f.drainBriefly(empty); err != nil {
					t.Errorf("a machine with no files: %v", err)
				}
				if end(f, site); f.drainBriefly(mirror) != nil {
					t.Error("the drain goes on waiting")
				}
			})
		})
	}
}

func TestADrainDoesNotWaitForTheReleasesOfASilentSite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		here, there := f.addMixedSite("here", 3, 0), f.addMixedSite("there", 2, 0)
		f.mustPublish(there[0], "v1")
		time.Sleep(time.Minute)
		f.kill(there...)
		set(here[2], &here[2].stocked, true)
		if said, err := f.drainSaying(here[2]); err != nil {
			t.Errorf("the drain says %q, and ends with %v", said, err)
		}
	})
}
