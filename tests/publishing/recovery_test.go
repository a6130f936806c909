package publishing

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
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

func TestASiteThatHasLostItsSeedDeniesNoTagUntilGiveUp(t *testing.T) {
	f := start(t, 4, 0, "--bootstrap-expect", "2")
	f.publish(f.here[2], "one", "team/policy@v1")
	n := f.here[3]
	f.kettle(0, n, "pull", "team/policy")
	each(f.here[:2], (*cluster.Node).Stop)
	f.awaitVoters(f.here[2:])
	f.refused(unavailable, n, "pull team/policy@v2", f.here[0].Listen, "kettle give-up")

	f.publish(f.here[2], "two", "team/policy@v2")
	said := f.kettle(0, n, "pull", "team/policy").Stderr
	if !strings.Contains(said, "Site here did not answer") || strings.Contains(said, "still means another commit") {
		t.Errorf("the pull must warn, and move the cache's ref:\n%s", said)
	}
	f.kettle(0, n, "give-up")
	f.refused(notFound, n, "pull team/policy@v3")
}

// The need for a majority must not stop a site that is run in an ordinary way. The first node is the only seed.
func TestPullsTagsAndPublishingOutlastTheEventsOfASitesLife(t *testing.T) {
	t.Parallel()
	stop, boot := (*cluster.Node).Stop, (*cluster.Node).Boot
	for name, c := range map[string]struct {
		size  int
		event func(f *fleet, site []*cluster.Node) (left []*cluster.Node)
	}{
		"a scale-down to one machine, and its restart": {4, func(_ *fleet, site []*cluster.Node) []*cluster.Node {
			each(site, stop)
			site[3].Boot()
			return site[3:]
		}},
		"losing machines one at a time": {4, func(f *fleet, site []*cluster.Node) []*cluster.Node {
			for ; len(site) > 2; site = site[1:] {
				site[0].Kill()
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
