package packs

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/fetch"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

const dataset = "lab/dataset"

// newRepo returns a repository of small files, half of which are kept in git. Every repository that it returns has the same content.
func newRepo(name string) hub.Repo {
	repo := hub.Repo{Name: name}
	for i := range fileCount {
		repo.Files = append(repo.Files, hub.File{Path: nameOf(i), Size: fileSize, Content: fmt.Sprint(i), Plain: i%2 == 0})
	}
	return repo
}

// startPull returns the function that waits for a pull of the whole dataset, and checks its files.
func startPull(c *cluster.Cluster, n *cluster.Node) (wait func()) {
	to := c.TempDir()
	ended := at(n).Start("kettle", "pull", dataset, "--to", to)
	return func() {
		if r := ended(); r.Code != 0 {
			c.Fatalf("the pull exits %d: %s", r.Code, r.Stderr)
		}
		c.Holds(to, dataset)
	}
}

// wantSentOnce fails if the hub has sent more than a few files again.
func wantSentOnce(c *cluster.Cluster, except int) {
	c.Helper()
	var again int
	for _, sent := range c.Hub.Counters(cluster.Site).Files {
		if sent > fileSize {
			again++
		}
	}
	if again > except {
		c.Errorf("the hub has sent %d files more than once", again)
	}
}

func TestACrowdMakesPacksOfTheHubsFiles(t *testing.T) {
	c := cluster.New(t, 0, newRepo(dataset))
	nodes := c.Serve(4)
	for _, wait := range []func(){startPull(c, nodes[0]), startPull(c, nodes[1]), startPull(c, nodes[2])} {
		wait()
	}
	nodes[2].Restart()
	startPull(c, nodes[3])()
	for _, n := range nodes {
		wantPacked(c, n, 4)
		at(n).Run(0, "kettle", "verify")
	}
	nodes[2].Run(0, "curl", "-sfL", "-o", "one", nodes[2].URL+"/"+dataset+"/resolve/main/"+nameOf(7))
	nodes[2].Run(0, "cmp", "one", filepath.Join(at(nodes[2]).Run(0, "kettle", "path", dataset).Stdout, nameOf(7)))
	wantSentOnce(c, 0)
}

func TestAFileDoesNotComeBothInAPackAndByItself(t *testing.T) {
	for name, packsFirst := range map[string]bool{"the packs first": true, "the files first": false} {
		t.Run(name, func(t *testing.T) {
			c := cluster.New(t, 2<<20, newRepo(dataset))
			nodes := c.Serve(2)
			var whole func()
			if packsFirst {
				whole = startPull(c, nodes[0])
				c.Await("the hub sends", func() bool { return c.Hub.Sent(cluster.Site) > 10*fileSize })
			}
			some := at(nodes[1]).Start("kettle", "pull", dataset, "--include", "*/*7.bin", "--to", "some")
			if !packsFirst {
				c.Await("the hub sends", func() bool { return c.Hub.Sent(cluster.Site) > 0 })
				whole = startPull(c, nodes[0])
			}
			if whole(); some().Code != 0 {
				t.Error("the pull of some files has failed")
			}
			wantSentOnce(c, 0)
		})
	}
}

func TestTroubleWithOneFileCostsNoOtherInItsPack(t *testing.T) {
	for _, kind := range []hub.FaultKind{hub.FlipBit, hub.ServerError, hub.Throttle, hub.CutBody} {
		t.Run(string(kind), func(t *testing.T) {
			c := cluster.New(t, 0, newRepo(dataset))
			nodes := c.Serve(2)
			c.Inject(hub.Fault{Kind: kind, Path: nameOf(300), Count: 1})
			first, second := startPull(c, nodes[0]), startPull(c, nodes[1])
			first()
			second()
			wantSentOnce(c, 1)
		})
	}
}

func TestAnInterruptedPullKeepsWhatItsPacksHaveBrought(t *testing.T) {
	c := cluster.New(t, 2<<20, newRepo(dataset))
	n := c.Serve(1)[0]
	interrupted := at(n).Command("kettle", "pull", dataset, "--to", "first")
	c.Must(interrupted.Start())
	c.Await("the hub sends", func() bool { return c.Hub.Sent(cluster.Site) > fileCount*fileSize/3 })
	c.Must(interrupted.Process.Kill())
	_ = interrupted.Wait()
	time.Sleep(100 * time.Millisecond)
	startPull(c, n)()
	wantSentOnce(c, 0)
}

func TestADaemonThatIsStoppedKeepsWhatItsPacksHaveBrought(t *testing.T) {
	c := cluster.New(t, 2<<20, newRepo(dataset))
	n := c.Serve(1)[0]
	wait := startPull(c, n)
	c.Await("the hub sends", func() bool { return c.Hub.Sent(cluster.Site) > fileCount*fileSize/3 })
	n.Stop()
	n.Boot()
	wait()
	wantSentOnce(c, fileCount/6) // Those are the requests under way, at worst.
}

func TestAKillCostsNoFileOfAPackThatHadCome(t *testing.T) {
	secret := newRepo(dataset)
	secret.Access, secret.Tokens = hub.Private, []string{"hf_secret"}
	c := cluster.New(t, 1<<20, secret)
	n := c.Serve(1)[0]
	owner := at(n).With("HF_TOKEN=hf_secret")
	first := owner.Command("kettle", "pull", dataset, "--to", "first")
	c.Must(first.Start())
	c.Await("the hub sends", func() bool { return c.Hub.Sent(cluster.Site) > fileCount*fileSize/2 })
	n.Kill()
	c.Must(first.Process.Kill())
	_ = first.Wait()
	n.Boot()
	if public, _ := filepath.Glob(filepath.Join(n.Data, "marks", "*.p*")); len(public) > 0 {
		t.Errorf("the files that were kept are no longer private: %v", public)
	}
	owner.Run(0, "kettle", "pull", dataset, "--to", "second")
	c.Holds(filepath.Join(n.Home, "second"), dataset)
	var again int
	for _, sent := range c.Hub.Counters(cluster.Site).Files {
		if sent > fileSize*13/10 { // A lookup reads the first byte of a private file.
			again++
		}
	}
	if again > fetch.DefaultPackRequests { // Those are the requests under way, at worst.
		t.Errorf("the hub has sent %d files again", again)
	}
}

func TestPacksOutlastTheirCoordinatorAndTheirFetcher(t *testing.T) {
	for victim := range 2 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			c := cluster.New(t, 2<<20, newRepo(dataset))
			for range 3 {
				c.Me().Serve("--dead-after", "10s")
			}
			c.Settle()
			doomed := at(c.Nodes[victim]).Command("kettle", "pull", dataset, "--to", "doomed")
			c.Must(doomed.Start())
			c.Await("the hub sends", func() bool { return c.Hub.Sent(cluster.Site) > 10*fileSize })
			wait := startPull(c, c.Nodes[2])
			c.Nodes[victim].Kill()
			c.Must(doomed.Process.Kill())
			_ = doomed.Wait()
			wait()
		})
	}
}

func TestKnowingWhatIsInAPrivatePackIsNotAccess(t *testing.T) {
	const copycat = "other/copycat"
	secret := newRepo(dataset)
	secret.Access, secret.Tokens = hub.Private, []string{"hf_secret"}
	c := cluster.New(t, 0, secret, newRepo(copycat))
	nodes := c.Serve(3)
	for _, n := range nodes[:2] {
		at(n).With("HF_TOKEN=hf_secret").Run(0, "kettle", "pull", dataset, "--to", "secret")
		c.Holds(filepath.Join(n.Home, "secret"), dataset)
		wantPacked(c, n, 4)
	}
	nodes[1].Restart()
	c.Inject(hub.Fault{Kind: hub.RemoveFile}) // The copycat lists the digests, and does not have the bytes.
	for _, n := range nodes {
		r := at(n).Start("kettle", "pull", copycat, "--to", "stolen", "--timeout", "5s")()
		if got, _ := filepath.Glob(filepath.Join(n.Home, "stolen", "d*", "*.bin")); r.Code == 0 || len(got) > 0 {
			t.Errorf("%s exits %d, and hands over %d files", n.Listen, r.Code, len(got))
		}
	}
}
