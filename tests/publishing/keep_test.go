package publishing

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

const modelSize = 3 << 20

func model(name string) hub.Repo {
	return hub.Repo{Name: name, Files: []hub.File{{Path: "w.bin", Size: modelSize}}}
}

// plainSite returns a site without a namespace.
func plainSite(t *testing.T, size int, flags []string, repos ...hub.Repo) *fleet {
	f := &fleet{Cluster: cluster.New(t, 0, repos...)}
	for range size {
		f.here = append(f.here, f.Me().Serve(flags...))
	}
	f.Settle()
	f.Found()
	return f
}

// head returns the commit of a repository's default branch.
func (f *fleet) head(repo string) string {
	versions := f.Hub.Versions(repo, hub.DefaultBranch)
	return versions[len(versions)-1].Commit
}

// push gives a repository new weights, and returns the commit.
func (f *fleet) push(repo, word string) string {
	release, err := f.Hub.Commit(repo, hub.DefaultBranch, []hub.File{{Path: "w.bin", Size: modelSize, Content: word}})
	f.Must(err)
	return release.Commit
}

// awaitOrdered waits until some machines keep exactly the given commits or identifiers for standing orders, whole.
func (f *fleet) awaitOrdered(nodes []*cluster.Node, versions ...string) {
	f.Helper()
	want := map[string]bool{}
	for _, version := range versions {
		want[version[:40]] = true
	}
	for _, n := range nodes {
		f.Await(fmt.Sprint(n.Listen, " keeps ", want), func() bool {
			got := map[string]bool{}
			for _, r := range f.releases(n) {
				if r.Ordered {
					got[r.Version[:40]] = r.Sealed == r.Listed
				}
			}
			return maps.Equal(got, want)
		})
	}
}

// awaitListed waits until the list of orders says some things.
func (f *fleet) awaitListed(n *cluster.Node, says ...string) {
	f.Helper()
	f.Await(fmt.Sprintf("the list of orders says %q", says), func() bool {
		list := n.Start("kettle", "keep", "--data", n.Data, "--timeout", "20s")().Stdout
		return !slices.ContainsFunc(says, func(text string) bool { return !strings.Contains(list, text) })
	})
}

func TestMachinesThatJoinAreWipedOrAreRelabelledFollowAnOrder(t *testing.T) {
	f := start(t, 3, 0)
	trainer := f.here[0]
	f.kettle(0, trainer, "keep", "team/policy", "--label", "role=rollout", "--newest", "2")
	f.awaitListed(trainer, "no machine is selected")
	workers := []*cluster.Node{f.Me().Serve("--label", "role=rollout", "--spot")}
	var ids []string
	for _, tag := range []string{"step-9", "step-10", "step-11"} {
		ids = append(ids, f.publish(trainer, tag, "team/policy@"+tag))
		f.awaitOrdered(workers, ids[max(0, len(ids)-2):]...)
	}
	f.refused(invalid, workers[0], "rm team/policy@step-11", "kettle unkeep")
	f.kettle(0, workers[0], "rm", "team/policy@step-9")

	f.wipe(workers[0])
	workers[0].Boot()
	f.awaitOrdered(f.here)
	f.here[2].Restart("--label", "role=rollout")
	workers = append(workers, f.here[2])
	f.awaitOrdered(workers, ids[1:]...)
	f.awaitListed(trainer, "2 versions, on 2 of 2 machines")

	f.kettle(0, trainer, "unpublish", "team/policy@step-11")
	f.awaitOrdered(workers, ids[:2]...)
	f.kettle(0, f.here[1], "unkeep", "Team/Policy")
	f.awaitOrdered(workers)
	f.refused(notFound, trainer, "unkeep team/policy", "no such order")
}

func TestAnOrderOutlivesAPowerCutInASiteWithoutANamespace(t *testing.T) {
	f := plainSite(t, 3, nil, model("org/model"))
	f.kettle(0, f.here[2], "keep", "org/model", "--all", "--interval", "200ms")
	first := f.head("org/model")
	f.awaitListed(f.here[0], "1 version, on 3 of 3 machines")
	for _, n := range f.here {
		n.Kill()
	}

	alone := f.here[1] // It has neither its site nor the hub to ask.
	lift := f.Inject(hub.Fault{Kind: hub.ServerError})
	alone.Boot()
	f.kettle(0, alone, "gc", "--unused-for", "1ns")
	f.awaitOrdered(f.here[1:2], first)
	lift()
	f.wipe(f.here[0])
	f.here[0].Boot()
	f.here[2].Boot()
	f.awaitOrdered(f.here, first)
	f.awaitOrdered(f.here, f.push("org/model", "second"))
	if sent := f.Hub.Sent(cluster.Site); sent > 2*modelSize*13/10 {
		t.Errorf("the hub sent %d bytes for two commits of %d", sent, modelSize)
	}
}

func TestAMachineThatMissedAnUnkeepDoesNotBringTheOrderBack(t *testing.T) {
	f := plainSite(t, 3, nil, model("org/model"))
	f.kettle(0, f.here[0], "keep", "org/model", "--all")
	f.kettle(0, f.here[0], "keep", "org/model", "--host", f.here[1].Listen)
	f.awaitOrdered(f.here, f.head("org/model"))
	f.here[2].Stop()
	f.kettle(0, f.here[1], "unkeep", "org/model", "--all")
	f.here[2].Boot()
	f.awaitOrdered(without(f.here, f.here[1]))
	f.awaitOrdered(f.here[1:2], f.head("org/model"))
}

func TestAnOrderThatCannotFitSaysSoAndEvictsNothing(t *testing.T) {
	f := plainSite(t, 2, []string{"--quota", "5MiB"}, model("org/model"), model("org/pinned"),
		hub.Repo{Name: "org/cached", Files: []hub.File{{Path: "w.bin", Size: 1 << 20}}})
	full := f.here[1]
	f.kettle(0, full, "pull", "org/pinned", "--to", f.Me().Home)
	f.kettle(0, full, "pin", "org/pinned")
	f.kettle(0, full, "pull", "org/cached", "--to", f.Me().Home)
	f.kettle(0, f.here[0], "keep", "org/model", "--all", "--interval", "200ms")
	f.awaitListed(f.here[0], "on 1 of 2 machines", full.Listen, "3.0 MiB pinned")
	f.kettle(0, full, "ls", "org/pinned", "org/cached")
	for page, says := range map[string]string{"/metrics": "kettle_orders_failed 1", "/-/page/orders.json": "3.0 MiB pinned"} {
		if text := f.get(full, page); !strings.Contains(text, says) {
			t.Errorf("%s does not say %q:\n%s", page, says, text)
		}
	}

	f.kettle(0, full, "unpin", "org/pinned")
	f.awaitOrdered(f.here, f.head("org/model"))
	f.refused(noSpace, full, "pull org/pinned --to "+f.Me().Home, "kept for standing orders")
	f.awaitOrdered(f.here, f.push("org/model", "second")) // There is room for only one, so the first must give way.
}

func TestAPrivateOrderUsesEachDaemonsOwnToken(t *testing.T) {
	const daemons, operators = "hf_daemons", "hf_operators"
	secret := model("org/secret")
	secret.Access, secret.Tokens = hub.Private, []string{daemons, operators}
	f := plainSite(t, 2, nil, secret)
	trusted, untrusted := f.Me().With("HF_TOKEN="+daemons).Serve("--label", "gpu=a"), f.Me().Serve("--label", "gpu=b")
	n := f.here[0]
	f.kettle(notFound, n, "keep", "org/secret", "--label", "gpu")
	n.With("HF_TOKEN="+operators).Run(0, "kettle", "keep", "--data", n.Data, "org/secret", "--label", "gpu", "--interval", "200ms")
	f.awaitOrdered([]*cluster.Node{trusted}, f.head("org/secret"))
	f.awaitListed(n, "on 1 of 2 machines", untrusted.Listen, "this daemon has no token")
	f.awaitOrdered([]*cluster.Node{untrusted})
	if n.Remembers(daemons) || untrusted.Remembers(daemons) || trusted.Remembers(operators) {
		t.Error("a token has left its machine")
	}

	user := f.User(1001)
	user.Run(denied, "kettle", "unkeep", "--data", n.Data, "org/secret")
	for _, shown := range []string{user.Run(0, "kettle", "keep", "--data", n.Data).Stdout, f.get(n, "/-/page/orders.json"), untrusted.Status()} {
		if strings.Contains(shown, "secret") || !strings.Contains(shown, "(private)") {
			t.Errorf("anyone is shown:\n%s", shown)
		}
	}
}

func TestKeepRefusesMistakes(t *testing.T) {
	f := plainSite(t, 2, nil, model("org/model"))
	n := f.here[0]
	f.refused(invalid, n, "keep org/model", "choose the machines")
	f.refused(invalid, n, "keep --all", "say what to keep")
	f.refused(invalid, n, "keep org/model --all --newest 0", "--newest")
	f.refused(invalid, n, "keep org/model --site mars", "no site")
	f.refused(invalid, n, "keep "+f.Hub.BareURL(cluster.Site, "w.bin")+" --all", "a URL has no versions")
	f.refused(notFound, n, "keep org/model@nightly --all")
	f.refused(notFound, n, "keep org/model --all --include *.gguf", "no file")
	f.awaitListed(n, "no standing orders")
}
