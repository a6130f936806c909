package delivery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestARestoreWithoutHardLinksDoesNotDoubleTheStore(t *testing.T) {
	c := cluster.New(t, 0)
	n := c.Me().Serve()
	me := n.With("KETTLE_DATA=" + n.Data)
	me.Run(0, "sh", "-c", "mkdir own; head -c 2M /dev/urandom >own/large; head -c 100 /dev/urandom >own/small")
	id := me.Run(0, "kettle", "add", "own").Stdout
	n.Stop()
	me.Run(0, "sh", "-c", `for f in "$0"/store/content/*.sealed; do cp -p "$f" copy && mv -f copy "$f"; done`, n.Data)
	n.Boot()
	for _, size := range []string{"2097152", "100"} {
		twins, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "*-"+size+".sealed"))
		c.Await("the two keys share an inode", func() bool {
			a, _ := os.Stat(twins[0])
			b, _ := os.Stat(twins[1])
			return os.SameFile(a, b)
		})
	}
	me.Run(0, "kettle", "verify")
	me.Run(0, "diff", "-r", "own", me.Run(0, "kettle", "pull", id, "--to", "got").Stdout)
}

func TestADamagedAdditionIsMendedFromItsTwinAfterARestore(t *testing.T) {
	c := cluster.New(t, 0)
	n := c.Me().Serve()
	me := n.With("KETTLE_DATA=" + n.Data)
	me.Run(0, "sh", "-c", "mkdir own; head -c 2M /dev/urandom >own/large; head -c 100 /dev/urandom >own/small")
	id := me.Run(0, "kettle", "add", "own").Stdout
	n.Stop()
	me.Run(0, "sh", "-ec", `for f in "$0"/store/content/sha256-*.sealed; do
		cat "$f" >copy; printf damage | dd of=copy conv=notrunc; touch -r "$f" copy; chmod --reference "$f" copy; mv -f copy "$f"; done`, n.Data)
	n.Boot()
	c.Await("both files are whole, and on one inode each", func() bool {
		return len(strings.Fields(me.Start("find", n.Data, "-name", "*.sealed", "-links", "2")().Stdout)) == 4
	})
	me.Run(0, "kettle", "verify")
	me.Run(0, "diff", "-r", "own", me.Run(0, "kettle", "pull", id, "--to", "got").Stdout)
}

func TestABackupOfARunningNodeKeepsItsGrants(t *testing.T) {
	c := cluster.New(t, 0, private)
	n := c.Me().Serve("--bootstrap-expect", "1")
	me := n.With("KETTLE_DATA="+n.Data, "HF_TOKEN="+token)
	me.Run(0, "kettle", "pull", private.Name, "--to", "first")
	me.Run(0, "kettle", "ls") // That waits until the listing is saved.
	n.Pause()
	me.Run(0, "cp", "-a", "data", "backup")
	n.Kill()
	me.Run(0, "sh", "-c", "rm -r data; mv backup data")
	c.Inject(hub.Fault{Kind: hub.Outage})
	n.Boot()
	c.Holds(me.Run(0, "kettle", "pull", private.Name, "--to", "second").Stdout, private.Name)
}

func TestAPrivateHoldsWeightsAreItsUsersAgainAfterARestoreFromTar(t *testing.T) {
	m := newMachine(t, daemonUID, private)
	alice := m.user(aliceUID)
	dir := alice.Run(0, "kettle", "path", "--token", token, private.Name).Stdout
	m.node.Stop()
	m.Me().Run(0, "sh", "-ec", `tar -C "$0" -cf backup data; rm -r "$0"/data; tar -C "$0" -xf backup`, m.node.Home)
	if m.node.Boot(); !reads(alice, dir, shard) || reads(m.user(bobUID), dir, shard) {
		t.Error("the weights are not open to just the hold's user")
	}
}
