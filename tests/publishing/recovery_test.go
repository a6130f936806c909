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
		f.Await("the site answers for names", func() bool { return answersForNames(n) })
		f.Await("they all vote on names", func() bool { return len(without(nodes, f.voters(n)...)) == 0 })
	}
}

// recover waits until a node's status names some lost machines and the step, and takes that step.
func (f *fleet) recover(n *cluster.Node, lost ...*cluster.Node) {
	f.Helper()
	args := []string{"--lost"}
	for _, gone := range lost {
		args = append(args, gone.Listen)
		f.Await("status names the machine and the step", func() bool {
			_, step, _ := strings.Cut(n.Status(), "`kettle recover --lost")
			return strings.Contains(step, gone.Listen)
		})
	}
	f.kettle(0, n, "recover", args...)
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
	f.awaitVoters(f.here)
	n := f.here[3]
	f.here[0].Stop()
	f.awaitVoters(f.here[1:])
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

// sixVoters returns a site of six that has published v1. Every machine has pulled that.
func sixVoters(t *testing.T) *fleet {
	f := start(t, 6, 0, "--bootstrap-expect", "4")
	f.publish(f.here[0], "one", "team/policy@v1")
	for _, n := range f.here {
		f.expect(n, "team/policy", "one")
	}
	f.awaitVoters(f.here)
	return f
}

func TestAfterAPowerCutOneMachineOfSixIsNotWaitedFor(t *testing.T) {
	f := sixVoters(t)
	cutPower(f.here)
	each(f.here[:5], (*cluster.Node).Boot)
	f.publish(f.here[1], "two", "team/policy@v2")
	f.expect(f.here[2], "team/policy", "two")
}

func TestStatusAndDoctorSayWhatToDoWhenMostVotersAreGoneForGood(t *testing.T) {
	f := sixVoters(t)
	voters, rest := f.here, f.here[4:]
	n := rest[0]
	doctor := func() string { return n.Start("kettle", "doctor", "--data", n.Data)().Stdout }
	for _, said := range []string{f.kettle(0, n, "status").Stdout, doctor()} {
		_, row, _ := strings.Cut(strings.ToLower(said), "voters")
		row, _, _ = strings.Cut(row, "\n")
		if slices.ContainsFunc(voters, func(v *cluster.Node) bool { return !strings.Contains(row, v.Listen) }) {
			t.Errorf("the voters are not named:\n%s", said)
		}
	}

	cutPower(voters[:4])
	for _, say := range []func() string{n.Status, doctor} {
		f.Await("it names a lost voter and the step", func() bool {
			_, trouble, _ := strings.Cut(say(), "published names and orders wait")
			return strings.Contains(trouble, voters[0].Listen) && strings.Contains(trouble, "kettle recover")
		})
	}
	if said := f.expect(n, "team/policy", "one"); !strings.Contains(said, "Site here did not answer") {
		t.Errorf("the pull does not warn:\n%s", said)
	}
	f.kettle(0, n, "give-up")
	f.publishTimesOut(n, "two", "team/policy@v2", "kettle recover")

	f.refused(invalid, n, "recover", "--lost")
	f.refused(invalid, n, "recover --lost "+voters[0].Listen, voters[3].Listen)
	f.recover(n, voters[:4]...)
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
			f.recover(site[3], site[:2]...)
			f.kettle(0, site[3], "give-up")
			return site[2:]
		}},
		"losing machines one at a time": {4, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			for ; len(site) > 2; site = site[1:] {
				site[0].Kill()
				f.awaitVoters(site[1:])
				f.kettle(0, site[1], "give-up")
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
		"a new disk for the seed of a site of three": {3, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			f.wipe(site[0])
			site[0].Boot()
			return site
		}},
		"a new disk in a site of two": {2, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			f.wipe(site[1])
			site[1].Boot()
			f.recover(site[1], site[1])
			return site
		}},
		"giving up a lost majority": {3, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			cutPower(site[:2])
			f.Await("status names the step", func() bool { return strings.Contains(site[2].Status(), "kettle give-up") })
			f.kettle(0, site[2], "give-up")
			f.recover(site[2], site[:2]...)
			return site[2:]
		}},
		"losing the last machine of a shutdown": {3, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			each(site, stop)
			each(site[:2], boot)
			f.recover(site[1], site[2])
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
