package delivery

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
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

// withAWhole returns the operators of two machines, of which the first has all of a release, and the identifier of that.
func withAWhole(t *testing.T, repos ...hub.Repo) (whole, other cluster.User, id string) {
	c := cluster.New(t, 0, repos...)
	c.Serve(2)
	on := func(i int) cluster.User { return c.Me().With("KETTLE_DATA="+c.Nodes[i].Data, "HF_TOKEN="+token) }
	return on(0), on(1), identifierOf(on(0), repos[0].Name)
}

func identifierOf(u cluster.User, target ...string) string {
	u.Run(0, "kettle", append([]string{"pull", "--to", "hashed"}, target...)...)
	return strings.Fields(u.Run(0, "kettle", "hash", "hashed").Stdout)[0]
}

func TestARemovalByIdentifierDeniesNoPartWhereNoMachineHasTheWhole(t *testing.T) {
	whole, part, id := withAWhole(t, public)
	whole.Run(0, "kettle", "rm", id)
	part.Run(0, "kettle", "pull", public.Name, shard, "--to", "got")
	says(t, whole.Run(2, "kettle", "rm", id, "--all").Stderr, "NAME@COMMIT")
	says(t, part.Run(2, "kettle", "rm", id[:12]).Stderr, "NAME@COMMIT")
	whole.Run(3, "kettle", "unpin", id, "--all")
	part.Run(0, "kettle", "pin", public.Name)
	whole.Run(2, "kettle", "unpin", id, "--all")
	part.Run(0, "kettle", "unpin", public.Name)
	whole.Run(0, "kettle", "rm", public.Name, "--all")
	whole.Run(3, "kettle", "rm", id, "--all")
}

func TestAnIdentifierDoesNotMeanPartOfAFork(t *testing.T) {
	for _, access := range []hub.Access{hub.Public, hub.Private} {
		t.Run(string(access), func(t *testing.T) {
			original := hub.Repo{Name: "org/original", Access: access, Tokens: []string{token}, Files: files}
			fork := original
			fork.Name, fork.ForkOf = "team/fork", original.Name
			whole, part, id := withAWhole(t, original, fork)
			var held []string
			for _, name := range []string{original.Name, fork.Name} {
				held = append(held, part.Run(0, "kettle", "path", name, "--include", shard).Stdout)
				part.Run(0, "kettle", "pin", name)
			}
			whole.Run(0, "kettle", "unpin", id, "--all")
			says(t, part.Run(0, "kettle", "ls", fork.Name).Stdout, "pinned")
			whole.Run(0, "kettle", "unhold", id, "--all")
			whole.Run(0, "kettle", "rm", id, "--all")
			part.Run(3, "kettle", "ls", original.Name)
			part.Run(0, "test", "-e", held[1])
		})
	}
}

func TestTheIdentifierOfAPartDoesNotRemoveTheWholeElsewhere(t *testing.T) {
	repo := hub.Repo{Name: "org/three", Files: []hub.File{{Path: "a", Size: 7}, {Path: "b", Size: 8}, {Path: "c", Size: 9}}}
	whole, part, _ := withAWhole(t, repo)
	whole.Run(0, "kettle", "rm", repo.Name)
	id := identifierOf(whole, repo.Name, "a", "b")
	part.Run(0, "kettle", "pull", id, "--to", "got")
	whole.Run(0, "kettle", "pull", repo.Name, "--to", "got")
	whole.Run(5, "kettle", "rm", id, "--all")
	whole.Run(0, "kettle", "ls", repo.Name)
}
