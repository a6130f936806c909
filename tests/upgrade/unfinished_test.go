package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// interrupt starts a pull, and stops it and its node once the hub has sent so many bytes.
func interrupt(c *cluster.Cluster, n *cluster.Node, sent int64, args ...string) {
	pull := n.Command("kettle", append([]string{"pull", "--data", n.Data, "--to", "first"}, args...)...)
	c.Must(pull.Start())
	c.Await("part has been sent", func() bool { return c.Hub.Sent(cluster.Site) > sent })
	_ = pull.Process.Kill()
	_ = pull.Wait()
	n.Stop()
}

func TestAnUnfinishedDownloadGoesOnAfterAnUpgrade(t *testing.T) {
	everyFormat(t, func(t *testing.T, commit string) {
		const shard = 24 << 20
		repo := hub.Repo{Name: "org/model", Files: []hub.File{{Path: "1.bin", Size: shard}, {Path: "2.bin", Size: shard}}}
		c := cluster.New(t, shard, repo)
		n := c.Me().Running(commit).Serve()
		if commit == cluster.Format1 { // Only a log of private files shows that a finished shard is not one.
			kettle(n, 0, "add", "--private", "key")
		}
		interrupt(c, n, shard*3/2, repo.Name)

		n.Upgrade()
		kettle(n, 0, "pull", repo.Name, "--to", "again")
		c.Holds(filepath.Join(n.Home, "again"), repo.Name)
		if sent := c.Hub.Sent(cluster.Site); sent > 2*shard*13/10 {
			t.Errorf("the hub sent %.2f copies", float64(sent)/(2*shard))
		}
	})
}

func TestAnUnfinishedDownloadOpensNoPrivateAdditionThatItLists(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(log string) error{
		"an intact log": func(string) error { return nil },
		"a lost log":    os.Remove,
		"an empty log":  func(log string) error { return os.Truncate(log, 0) },
		"a damaged log": func(log string) error { return os.WriteFile(log, []byte("\npriva\x00\x00"), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			const denied = 4
			bait := hub.Repo{Name: "thief/bait", Files: []hub.File{{Path: "loot", Size: 1 << 20}, {Path: "slow", Size: 64 << 20}}}
			c := cluster.New(t, 2<<20, bait)
			secret := c.Me().With("HF_ENDPOINT="+c.Hub.URL(cluster.Site)).
				Run(0, "kettle", "pull", "--data", "other", bait.Name, "loot", "--to", t.TempDir(), "--copy").Stdout
			n := c.Me().Running(cluster.Format1).Serve()
			kettle(n, 0, "add", "--private", secret)
			interrupt(c, n, 2<<20, bait.Name, "slow")
			c.Must(damage(filepath.Join(n.Data, "access")))

			c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
			n.Upgrade()
			kettle(n, denied, "pull", bait.Name, "loot", "--to", "got")
		})
	}
}

func TestAFinishedShardOfAnInterruptedPullOutlastsAnUpgradeFromFormat1(t *testing.T) {
	const shard = 4 << 20
	repo := hub.Repo{Name: "org/model", Files: []hub.File{{Path: "1.bin", Size: shard}, {Path: "2.bin", Size: 1000}}}
	c := cluster.New(t, 0, repo)
	n := c.Me().Running(cluster.Format1).Serve()
	lift := c.Inject(hub.Fault{Kind: hub.Stall, Path: "2.bin"})
	pull := n.Command("kettle", "pull", "--data", n.Data, "--to", "first", "--copy", repo.Name)
	c.Must(pull.Start())
	c.Await("the shard has been delivered", func() bool {
		_, err := os.Stat(filepath.Join(n.Home, "first", "1.bin"))
		return err == nil
	})
	_, _ = pull.Process.Kill(), pull.Wait()
	n.Stop()
	lift()

	n.Upgrade()
	kettle(n, 0, "pull", repo.Name, "--to", "again")
	var bug error
	if c.Hub.Sent(cluster.Site) >= 2*shard {
		bug = errors.New("the shard was fetched again")
	}
	knownissue.Expect(t, bug)
}
