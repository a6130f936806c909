package publishing

import (
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// awaitVoters waits until each of some nodes has saved a roster in which they alone vote, and has caught up on names.
func (f *fleet) awaitVoters(nodes []*cluster.Node) {
	f.Helper()
	for _, n := range nodes {
		f.Await("the roster is saved", func() bool {
			saved := state.ReadRoster(n.Data, cluster.Site)
			return len(saved.Members) == len(nodes) && saved.Edition.Number != 0
		})
		f.Await("the site answers for names", func() bool {
			r := askForNoSuchTag(n)
			return r.Code == notFound || f.thinned && strings.Contains(r.Stderr, "have vanished")
		})
	}
}

// cutPower kills some nodes so that none outlives another.
func cutPower(nodes []*cluster.Node) {
	for _, n := range nodes {
		n.Signal(syscall.SIGSTOP)
	}
	for _, n := range nodes {
		n.Kill()
	}
}

func each(nodes []*cluster.Node, do func(*cluster.Node)) {
	for _, n := range nodes {
		do(n)
	}
}

func reversed(nodes []*cluster.Node) []*cluster.Node {
	nodes = slices.Clone(nodes)
	slices.Reverse(nodes)
	return nodes
}

func TestASiteThatHasLostItsSeedNeedsNoOperator(t *testing.T) {
	f := start(t, 4, 0, "--bootstrap-expect", "2")
	f.publish(f.here[2], "one", "team/policy@v1")
	n := f.here[3]
	each(f.here[:2], (*cluster.Node).Stop)
	f.awaitVoters(f.here[2:])
	f.refused(notFound, n, "pull team/policy@v2")
	f.publish(f.here[2], "two", "team/policy@v2")
	if said := f.expect(n, "team/policy", "two"); strings.Contains(said, "did not answer") {
		t.Errorf("the pull warns:\n%s", said)
	}
}

// voters returns the nodes that one names as its site's voters.
func (f *fleet) voters(n *cluster.Node) []*cluster.Node {
	var s status.Node
	if json.Unmarshal([]byte(n.Status()), &s) != nil || s.Names == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(f.here), func(other *cluster.Node) bool {
		return !slices.Contains(s.Names.Voters, netip.MustParseAddrPort(other.Listen))
	})
}

// fiveVoters returns a site of eight that has published v1, with its voters and the rest. Every machine has pulled that.
func fiveVoters(t *testing.T) (f *fleet, voters, rest []*cluster.Node) {
	f = start(t, 8, 0, "--bootstrap-expect", "5")
	f.Await("there are five voters", func() bool { return len(f.voters(f.here[0])) == 5 })
	f.publish(f.here[0], "one", "team/policy@v1")
	for _, n := range f.here {
		f.expect(n, "team/policy", "one")
	}
	voters = f.voters(f.here[0])
	return f, voters, without(f.here, voters...)
}

func TestAfterAPowerCutOneMachineOfEightIsWaitedForUntilItIsGivenUp(t *testing.T) {
	f, voters, rest := fiveVoters(t)
	cutPower(f.here)
	each(without(f.here, rest[0]), (*cluster.Node).Boot)
	f.Await("the site names that machine and the step", func() bool {
		return strings.Contains(rest[1].Status(), "and "+rest[0].Listen+" may know more; bring it back, or run `kettle give-up`")
	})
	f.kettle(0, rest[1], "give-up")
	f.publish(rest[1], "two", "team/policy@v2")
	f.expect(voters[0], "team/policy", "two")
}

func TestStatusAndDoctorSayWhatToDoWhenMostVotersAreGoneForGood(t *testing.T) {
	f, voters, rest := fiveVoters(t)
	n := rest[0]
	doctor := func() string { return n.Start("kettle", "doctor", "--data", n.Data)().Stdout }
	for _, said := range []string{f.kettle(0, n, "status").Stdout, doctor()} {
		_, row, _ := strings.Cut(strings.ToLower(said), "voters")
		row, _, _ = strings.Cut(row, "\n")
		if slices.ContainsFunc(voters, func(v *cluster.Node) bool { return !strings.Contains(row, v.Listen) }) {
			t.Errorf("the voters are not named:\n%s", said)
		}
	}

	cutPower(voters[:3])
	for _, say := range []func() string{n.Status, doctor} {
		f.Await("it names a lost voter and the step", func() bool {
			_, trouble, _ := strings.Cut(say(), "published names wait")
			return strings.Contains(trouble, voters[0].Listen) && strings.Contains(trouble, "kettle give-up")
		})
	}
	if said := f.expect(n, "team/policy", "one"); !strings.Contains(said, "Site here did not answer") {
		t.Errorf("the pull does not warn:\n%s", said)
	}
	f.publishTimesOut(n, "two", "team/policy@v2", "kettle give-up")

	f.kettle(0, n, "give-up")
	f.refused(invalid, rest[1], "publish "+f.write(checkpoint("two"))+" team/policy@v1", "for good")
	f.publish(rest[1], "two", "team/policy@v2")
	f.expect(voters[4], "team/policy", "two")
	f.expect(voters[4], "team/policy@v1", "one")
}

func TestWhatSpotMachinesPublishOutlastsThem(t *testing.T) {
	f := start(t, 2, 0, patient...)
	spot := []*cluster.Node{f.Me().Serve("--spot"), f.Me().Serve("--spot")}
	f.Settle()
	id := f.publish(spot[0], "one", "team/policy@v1")
	each(spot, f.wipe)
	if keepers := f.keepers(f.here)[id[:40]]; len(keepers) != 2 {
		t.Errorf("%d lasting machines keep the release", len(keepers))
	}
	f.expect(f.here[0], "team/policy", "one")
}

// The need for a majority must not stop a site that is run in an ordinary way. The first node is the only seed.
func TestPullsTagsAndPublishingOutlastTheEventsOfASitesLife(t *testing.T) {
	t.Parallel()
	stop, boot := (*cluster.Node).Stop, (*cluster.Node).Boot
	for name, c := range map[string]struct {
		size  int
		event func(f *fleet, site []*cluster.Node) (left []*cluster.Node)
	}{
		"a scale-down to two machines, and their restart": {4, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			each(site, stop)
			each(site[2:], boot)
			f.Await("status names the step", func() bool { return strings.Contains(site[3].Status(), "may know more") })
			f.kettle(0, site[3], "give-up")
			return site[2:]
		}},
		"losing machines one at a time": {4, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			for ; len(site) > 2; site = site[1:] {
				site[0].Kill()
				f.thinned = len(site) == 3
				f.awaitVoters(site[1:])
			}
			return site
		}},
		"a restart in the order of the shutdown": {3, func(_ *fleet, site []*cluster.Node) []*cluster.Node {
			each(site, stop)
			each(site, boot)
			return site
		}},
		"a power cut, after which the seed is last": {3, func(_ *fleet, site []*cluster.Node) []*cluster.Node {
			cutPower(site)
			each(reversed(site), boot)
			return site
		}},
		"a new disk for the seed of a site of two": {2, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			f.wipe(site[0])
			site[0].Boot()
			return site
		}},
		"a new disk for the other": {2, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			f.wipe(site[1])
			site[1].Boot()
			return site
		}},
		"giving up a lost majority": {3, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			cutPower(site[:2])
			f.Await("status names the step", func() bool { return strings.Contains(site[2].Status(), "kettle give-up") })
			f.kettle(0, site[2], "give-up")
			return site[2:]
		}},
		"giving up the last machine of a shutdown": {3, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			each(site, stop)
			each(site[:2], boot)
			f.Await("status names the step", func() bool { return strings.Contains(site[1].Status(), "kettle give-up") })
			f.kettle(0, site[1], "give-up")
			return site[:2]
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, c.size, 0)
			f.publish(f.here[0], "one", "team/policy@v1")
			for _, n := range f.here { // So the release outlasts its keepers.
				f.expect(n, "team/policy", "one")
			}
			f.awaitVoters(f.here)

			left := c.event(f, f.here)
			f.awaitVoters(left)
			n := left[len(left)-1]
			f.kettle(0, n, "pull", "org/model", "--to", f.Me().Home)
			f.expect(n, "team/policy", "one")
			if len(left) == 1 { // A publish needs a second machine.
				f.here[0].Boot()
			}
			f.publish(n, "two", "team/policy@v2")
			f.kettle(0, n, "unpublish", "team/policy@v1")
			f.expect(left[0], "team/policy", "two")
		})
	}
}
