package delivery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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
