package delivery

import (
	"errors"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestARemovalByIdentifierReachesMachinesWithPartOfAPrivateRelease(t *testing.T) {
	repo := hub.Repo{Name: "org/private", Access: hub.Private, Tokens: []string{"one"}, Files: []hub.File{{Path: "a", Size: 9}, {Path: "b", Size: 9}}}
	c := cluster.New(t, 0, repo)
	c.Serve(2)
	on := func(i int) cluster.User { return c.Me().With("KETTLE_DATA="+c.Nodes[i].Data, "HF_TOKEN=one") }
	whole, part := on(0), on(1)
	id := strings.Fields(whole.Run(0, "kettle", "hash", whole.Run(0, "kettle", "pull", repo.Name, "--to", "got").Stdout).Stdout)[0]
	part.Run(0, "kettle", "pull", repo.Name, "a", "--to", "got")
	whole.Run(0, "kettle", "rm", id, "--all")
	part.Run(3, "kettle", "ls", repo.Name)
}

func TestARemovalByIdentifierFindsAPartWhereNoMachineHasTheWhole(t *testing.T) {
	c := cluster.New(t, 0, public)
	c.Serve(2)
	whole, part := c.Me().With("KETTLE_DATA="+c.Nodes[0].Data), c.Me().With("KETTLE_DATA="+c.Nodes[1].Data)
	id := strings.Fields(whole.Run(0, "kettle", "hash", whole.Run(0, "kettle", "pull", public.Name, "--to", "got").Stdout).Stdout)[0]
	whole.Run(0, "kettle", "rm", id)
	part.Run(0, "kettle", "pull", public.Name, shard, "--to", "got")
	var bug error
	if whole.Start("kettle", "rm", id, "--all")().Code == 3 {
		bug = errors.New("no machine is said to have anything")
	}
	knownissue.Expect(t, bug)
}
