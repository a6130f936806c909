package upgrade

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnOldGrantIsNoProofForACopyOfAHistory(t *testing.T) {
	const denied = 4
	secret := model("org/secret")
	secret.Access, secret.Tokens = hub.Private, []string{"owner"}
	c := cluster.New(t, 0, secret)
	n := c.Me().Running(cluster.Format4).Serve()
	pull := func(token string) int {
		return n.With("HF_TOKEN="+token).Start("kettle", "pull", "--data", n.Data, secret.Name, "--to", c.TempDir())().Code
	}
	if code := pull("owner"); code != 0 {
		t.Fatalf("the owner's pull exits %d", code)
	}
	c.Hub.SetAccess(secret.Name, hub.Private, "early", "late") // The name now leads to a copy that has only pointers.
	c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: secret.Files[1].Path})
	if code := pull("early"); code != 0 {
		t.Fatalf("under the earlier release, the pull of the copy exits %d", code)
	}
	n.Stop()
	n.Upgrade()
	for _, token := range []string{"late", "early"} {
		if code := pull(token); code != denied {
			t.Errorf("the pull of the copy with the token %q exits %d", token, code)
		}
	}
}

// leftAsCache upgrades a stopped node, and returns an error unless it then keeps an addition.
func leftAsCache(n *cluster.Node) error {
	n.Upgrade()
	if list := kettle(n, 0, "ls").Stdout; !strings.Contains(list, "added by") {
		return fmt.Errorf("the addition is cache: %s", list)
	}
	return nil
}

// relistedAddition returns a stopped node with an addition of format 2 that two conversions have left as cache. Its folder was copied
// without times, with one subfolder last. Its listing was lost, and has come again from a later `add` on another machine.
func relistedAddition(c *cluster.Cluster, copiedLast string) *cluster.Node {
	n, id := disguisedAddition(c, cluster.Format2)
	time.Sleep(vfs.Backdate)
	runOnce(n, cluster.Format3)
	copyWithoutTimes(n)
	runOnce(n, cluster.Format4)
	copyWithoutTimes(n)
	n.Run(0, "sh", "-c", `cd "$0"; sleep 0.1; find "$1" -type f -exec touch {} + && touch store/content/*`, n.Data, copiedLast)
	n.Run(0, "sh", "-c", `rm "$0"/catalog/*/*`, n.Data) // A listing that is on the disk keeps its date.
	boot(n, cluster.Format4)
	other := c.Me().Running(cluster.Format4).Serve()
	c.Settle()
	kettle(other, 0, "add", filepath.Join(n.Home, "folder"))
	kettle(n, 0, "pull", id, "--to", "again", "--copy")
	if list := kettle(n, 0, "ls").Stdout; strings.Contains(list, "added by") {
		c.Fatalf("an earlier conversion has kept it: %s", list)
	}
	other.Stop()
	n.Stop()
	return n
}

func TestAnOldAdditionThatWasListedAgainIsKeptIfItsMarkIsOld(t *testing.T) {
	if err := leftAsCache(relistedAddition(cluster.New(t, 0), "store")); err != nil {
		t.Error(err)
	}
}

func TestAnOldAdditionThatWasListedAgainIsKeptIfItsMarkWasCopiedLast(t *testing.T) {
	if err := leftAsCache(relistedAddition(cluster.New(t, 0), "marks")); err != nil {
		t.Error(err)
	}
}

func TestAPrivateAdditionThatTwoConversionsLeftAsCacheIsKept(t *testing.T) {
	t.Parallel()
	for _, copiedAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("copied again ", copiedAgain), func(t *testing.T) {
			repo := model("org/gated")
			repo.Access, repo.Tokens = hub.Private, []string{"token"}
			c := cluster.New(t, 0, repo)
			n := c.Me().With("HF_TOKEN=token").Running(cluster.Format2).Serve()
			addPrivately(c, n, repo.Name)
			n.Stop()
			runOnce(n, cluster.Format3)
			copyWithoutTimes(n)
			if runOnce(n, cluster.Format4); copiedAgain {
				copyWithoutTimes(n)
				n.Run(0, "sh", "-c", `sleep 0.1; touch "$0"/marks/*`, n.Data)
			}
			if err := leftAsCache(n); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAPrivateAdditionThatFormat4OnlyPulledStaysCache(t *testing.T) {
	repo := model("org/gated")
	repo.Access, repo.Tokens = hub.Private, []string{"token"}
	c := cluster.New(t, 0, repo)
	adder := c.Me().With("HF_TOKEN=token").Running(cluster.Format4).Serve()
	puller := c.Me().With("HF_TOKEN=token").Running(cluster.Format4).Serve()
	c.Settle()
	addPrivately(c, adder, repo.Name)
	kettle(puller, 0, "pull", repo.Name, "--to", "pulled")
	if puller.Stop(); leftAsCache(puller) == nil {
		t.Error("a machine that only pulled the files keeps them")
	}
	if adder.Stop(); leftAsCache(adder) != nil {
		t.Error("the adder does not keep them")
	}
}
