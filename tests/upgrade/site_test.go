package upgrade

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// fullSite is a site of format 4 that has one of everything that a conversion must carry over.
type fullSite struct {
	*cluster.Cluster
	// added and ordered are the identifiers of two additions of the first machine. A standing order has the others keep the second.
	added, ordered string
	// held is a folder that the second machine holds.
	held string
	// additions is how many each machine should have.
	additions []int
}

func newFullSite(t *testing.T) *fullSite {
	private := model("org/private")
	private.Access, private.Tokens, private.Files[1].Content = hub.Private, []string{"owner"}, "private"
	bait := hub.Repo{Name: "thief/bait", Files: []hub.File{{Path: "loot", Size: private.Files[1].Size, Content: "private"}}}
	s := &fullSite{Cluster: cluster.New(t, 0, private, bait, model("org/pinned"), model("org/held"), model("org/ordered"),
		model("org/unordered"), model("org/cached"))}
	s.additions = []int{3, 0, 0, 0}
	s.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
	for range 4 {
		s.Me().Running(cluster.Format4).Serve("--namespace", "team")
	}
	s.Settle()
	first, second := s.Nodes[0], s.Nodes[1]
	for i, tag := range []string{"one", "two", "ended", "three"} {
		if r := publish(s.Cluster, s.Nodes[i], tag, "team/policy@"+tag); r.Code != 0 {
			t.Fatalf("%+v", r)
		}
	}
	kettle(first, 0, "unpublish", "team/policy@ended")

	first.Run(0, "sh", "-c", `mkdir folder; echo {} >folder/config.json
		for name in folder/w.bin secret.bin ordered.bin; do head -c 2M /dev/urandom >$name; done`)
	s.added, s.ordered = kettle(first, 0, "add", "folder").Stdout, kettle(first, 0, "add", "ordered.bin").Stdout
	kettle(first, 0, "add", "--private", "secret.bin")
	for _, target := range []string{"org/ordered", "org/unordered", "team/policy", s.ordered} {
		kettle(first, 0, "keep", target, "--all")
	}
	kettle(first, 0, "unkeep", "org/unordered")
	for _, n := range s.Nodes {
		s.Await("the orders are carried out", func() bool { return strings.Count(kettle(n, 0, "ls", "--json").Stdout, `"ordered":true`) == 3 })
		kettle(n, 0, "pull", s.ordered, "--to", "first", "--copy")
		kettle(n, 0, "pull", "org/ordered", "--to", "second", "--copy")
	}

	for _, name := range []string{"org/pinned", "org/private", "org/cached"} {
		second.With("HF_TOKEN=owner").Run(0, "kettle", "pull", "--data", second.Data, name, "--to", "first-"+name, "--copy")
	}
	kettle(second, 0, "pin", "org/pinned", "org/private")
	s.held = kettle(second, 0, "path", "org/held", "--hold", "1h").Stdout
	return s
}

// check evicts all cache, and then asks for everything that must have stayed.
func (s *fullSite) check() {
	first, second, last := s.Nodes[0], s.Nodes[1], s.Nodes[3]
	sent := s.Hub.Sent(cluster.Site)
	for _, n := range s.Nodes {
		kettle(n, 0, "gc", "--unused-for", "1ns")
		kettle(n, 0, "verify")
	}
	for i, n := range s.Nodes {
		list := kettle(n, 0, "ls").Stdout
		if want := s.additions[i]; strings.Count(list, "  added by") != want || strings.Contains(list, "org/cached") {
			s.Errorf("machine %d should have %d additions and no cache:\n%s", i, want, list)
		}
		if list := kettle(n, 0, "ls", "--json").Stdout; strings.Count(list, `"ordered":true`) != 3 {
			s.Errorf("machine %d has lost an ordered copy: %s", i, list)
		}
	}
	s.checkNames()

	const denied = 4
	kettle(last, denied, "pull", "thief/bait", "--to", "loot")
	kettle(second, 3, "pull", "org/private", "--to", "loot")
	kettle(last, unknownIdentifier, "pull", first.Run(0, "kettle", "hash", "secret.bin").Stdout, "--to", "loot")
	last.With("HF_TOKEN=owner").Run(0, "kettle", "pull", "--data", last.Data, "org/private", "--to", "private")
	s.Holds(filepath.Join(last.Home, "private"), "org/private")

	s.Inject(hub.Fault{Kind: hub.Outage})
	s.Holds(s.held, "org/held")
	kettle(second, 5, "rm", "org/held")
	for _, name := range []string{"org/pinned", "org/ordered"} {
		kettle(last, 0, "pull", name, "--to", name)
		s.Holds(filepath.Join(last.Home, name), name)
	}
	kettle(last, 0, "pull", s.added, "--to", "added")
	last.Run(0, "cmp", "added/w.bin", filepath.Join(first.Home, "folder/w.bin"))
	last.Run(0, "cmp", kettle(last, 0, "pull", s.ordered, "--to", "ordered").Stdout, filepath.Join(first.Home, "ordered.bin"))
	if more := s.Hub.Sent(cluster.Site) - sent; more > 1 { // The hub gives no _id, so the owner's token reads one byte.
		s.Errorf("the hub sent %d bytes of what was stored", more)
	}
}

func (s *fullSite) checkNames() {
	last := s.Nodes[3]
	for target, want := range map[string]string{"@one": "one", "@two": "two", "@three": "three", "": "three"} {
		if word, _ := pulled(s.Cluster, last, "team/policy"+target); word != want {
			s.Errorf("team/policy%s gives %q", target, word)
		}
	}
	kettle(last, 3, "pull", "team/policy@ended")
	for _, tag := range []string{"one", "ended"} {
		if r := publish(s.Cluster, last, "other", "team/policy@"+tag); r.Code != 2 {
			s.Errorf("publishing other files as %s: %+v", tag, r)
		}
	}
	orders := kettle(last, 0, "keep").Stdout
	for target, stands := range map[string]bool{"org/ordered": true, "team/policy": true, s.ordered[:12]: true, "org/unordered": false} {
		if strings.Contains(orders, target) != stands {
			s.Errorf("the order for %s has changed:\n%s", target, orders)
		}
	}
	mustPublish(s.Cluster, last, "four")
	for _, n := range s.Nodes {
		s.Await("the order brings the new tag", func() bool { return strings.Contains(kettle(n, 0, "ls").Stdout, "four") })
	}
}

func (s *fullSite) upgradeAtOnce() {
	for _, n := range s.Nodes {
		n.Kill()
	}
	for _, n := range s.Nodes {
		n.Upgrade()
	}
}

// convertAgain upgrades the site, and then restarts each machine after a command in its store.
func (s *fullSite) convertAgain(command string) {
	s.upgradeAtOnce()
	s.Gather()
	for _, n := range s.Nodes {
		n.Stop()
		n.Run(0, "sh", "-c", `cd "$0"/store && `+command, n.Data)
		n.Boot()
		awaitReady(s.Cluster, n)
	}
}

func TestASiteOfFormat4LosesNothingInItsUpgrade(t *testing.T) {
	t.Parallel()
	roll := func(s *fullSite, nodes []*cluster.Node) {
		for _, n := range nodes {
			n.Stop()
			n.Upgrade()
			awaitReady(s.Cluster, n)
		}
	}
	for name, upgrade := range map[string]func(s *fullSite){
		"one machine at a time, as the guide says": func(s *fullSite) { roll(s, s.Nodes) },
		"with the seed last": func(s *fullSite) {
			nodes := slices.Clone(s.Nodes)
			slices.Reverse(nodes)
			roll(s, nodes)
		},
		"after a power cut": (*fullSite).upgradeAtOnce,
		"and a second conversion, as if the first had been cut off": func(s *fullSite) { s.convertAgain("touch upgrading-4") },
		"and a second conversion, for lack of the format file": func(s *fullSite) {
			s.convertAgain("rm format")
			s.additions = []int{3, 1, 1, 1} // What a machine has pulled by identifier may then be its own.
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFullSite(t)
			upgrade(s)
			s.Gather()
			s.check()
		})
	}
}
