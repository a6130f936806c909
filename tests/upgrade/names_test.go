package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// publish publishes a folder whose one file has a word, and returns the result.
func publish(c *cluster.Cluster, n *cluster.Node, word, name string) cluster.Result {
	dir := c.Me().Home
	c.Must(os.WriteFile(filepath.Join(dir, "word"), []byte(strings.Repeat(word, 1<<18)), 0o644))
	defer func() { c.Must(os.RemoveAll(dir)) }()
	return n.Start("kettle", "publish", "--data", n.Data, dir, name)()
}

// pulled returns the word that a target gives, and what the pull said.
func pulled(c *cluster.Cluster, n *cluster.Node, target string) (word, said string) {
	dir := c.Me().Home
	said = kettle(n, 0, "pull", target, "--to", dir).Stderr
	content, err := os.ReadFile(filepath.Join(dir, "word"))
	c.Must(err)
	return string(content[:len(content)>>18]), said
}

func TestEveryTagTombstoneAndKeptCopyComesThrough(t *testing.T) {
	eachFormat(t, func(t *testing.T, commit string) {
		for _, off := range []int{0, 1} {
			t.Run(fmt.Sprint(off, " off"), func(t *testing.T) { upgradeNames(cluster.New(t, 0), commit, off) })
		}
	})
}

// upgradeNames has a site of four lose power, and come back upgraded without so many machines.
func upgradeNames(c *cluster.Cluster, commit string, off int) {
	var site []*cluster.Node
	for range 4 {
		site = append(site, c.Me().Running(commit).Serve("--namespace", "team", "--bootstrap-expect", "3", "--restart-grace", "2s"))
	}
	c.Settle()
	tags := []string{"z", "y", "x", "w", "ended"}
	for i, tag := range tags { // So every machine is a keeper.
		if r := publish(c, site[i%len(site)], tag, "team/policy@"+tag); r.Code != 0 {
			c.Fatalf("%+v", r)
		}
	}
	kettle(site[0], 0, "unpublish", "team/policy@ended")
	for _, n := range site {
		n.Kill()
	}
	back := site[:len(site)-off]
	for _, n := range back {
		n.Upgrade()
	}
	for _, lost := range site[len(back):] { // An earlier release may have confirmed a tag on it and one other disk.
		c.Await("status names it", func() bool { return strings.Contains(back[0].Status(), "kettle recover --lost "+lost.Listen) })
		kettle(back[0], 0, "recover", "--lost", lost.Listen)
	}
	for _, n := range back {
		kettle(n, 0, "gc", "--unused-for", "1ns") // Only kept copies outlast that.
	}

	check := func(n *cluster.Node, latest string) {
		for _, tag := range tags[:4] {
			if word, _ := pulled(c, n, "team/policy@"+tag); word != tag {
				c.Errorf("the tag %s gives %q", tag, word)
			}
		}
		for _, tag := range tags {
			if r := publish(c, n, "other", "team/policy@"+tag); r.Code != 2 {
				c.Errorf("publishing other files as %s: %+v", tag, r)
			}
		}
		c.Await("the site answers for names", func() bool {
			word, said := pulled(c, n, "team/policy")
			if word != latest {
				c.Fatalf("the latest tag gives %q", word)
			}
			return !strings.Contains(said, "did not answer")
		})
		kettle(n, 3, "pull", "team/policy@ended")
	}
	check(back[0], "w")
	if r := publish(c, back[1], "new", "team/policy@new"); r.Code != 0 {
		c.Fatalf("%+v", r)
	}
	for _, n := range site[len(back):] {
		n.Upgrade()
	}
	check(site[len(site)-1], "new")
	c.Await("every release has two keepers", func() bool {
		kept := 0
		for _, n := range site {
			kept += strings.Count(kettle(n, 0, "ls", "--json").Stdout, `"published":true`)
		}
		return kept == 2*len(tags)
	})
}

// The upgraded side goes on by itself before the rest have joined it. That must not keep it from starting its voters.
func TestNamesComeThroughASlowRollingUpgrade(t *testing.T) {
	const grace = 2 * time.Second
	c := cluster.New(t, 0)
	for range 5 {
		c.Me().Running(cluster.Format2).Serve("--namespace", "team", "--restart-grace", grace.String())
	}
	c.Settle()
	if r := publish(c, c.Nodes[0], "old", "team/policy@old"); r.Code != 0 {
		t.Fatalf("%+v", r)
	}
	for _, n := range c.Nodes {
		n.Stop()
		n.Upgrade()
		time.Sleep(2 * grace) // It is the pace of the rollout.
	}
	if r := publish(c, c.Nodes[1], "new", "team/policy@new"); r.Code != 0 {
		t.Fatalf("%+v", r)
	}
	if word, _ := pulled(c, c.Nodes[4], "team/policy@old"); word != "old" {
		t.Errorf("the old tag gives %q", word)
	}
}
