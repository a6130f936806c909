package upgrade

import (
	"regexp"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// removeAsAdvised ends an earlier release's addition of one file, by the command that the refusal of one identifier names.
func removeAsAdvised(n *cluster.Node, id string) {
	advice := regexp.MustCompile(`kettle (rm) (\w+) (\w+)`).FindStringSubmatch(kettle(n, 2, "rm", id).Stderr)
	kettle(n, 0, advice[1], advice[2:]...)
}

func TestARepeatedRemovalEndsNoAdditionOfAnEarlierRelease(t *testing.T) {
	c := cluster.New(t, 0)
	n := c.Me().Running(cluster.Format3).Serve()
	n.Run(0, "sh", "-c", "for d in a b; do mkdir $d; head -c 2M /dev/urandom >$d/w.bin; done")
	folder, file := kettle(n, 0, "add", "a").Stdout, kettle(n, 0, "add", "b/w.bin").Stdout
	n.Stop()
	n.Upgrade()
	for _, otherWay := range []string{"a/w.bin", "b"} {
		id := kettle(n, 0, "add", otherWay).Stdout
		kettle(n, 0, "rm", id)
		kettle(n, 2, "rm", id)
	}
	wantKept(c, n, "4.0 MiB added")
	removeAsAdvised(n, folder)
	wantKept(c, n, "2.0 MiB added")
	removeAsAdvised(n, file)
	kettle(n, 3, "rm", file)
}

func TestAFileAndAFolderOfItThatAnEarlierReleaseAddedAreTwoAdditions(t *testing.T) {
	c := cluster.New(t, 0)
	n := c.Me().Running(cluster.Format3).Serve()
	n.Run(0, "sh", "-c", "mkdir folder; head -c 2M /dev/urandom >folder/w.bin")
	folder, file := kettle(n, 0, "add", "folder").Stdout, kettle(n, 0, "add", "folder/w.bin").Stdout
	if folder == file {
		t.Fatalf("both have the identifier %s", file)
	}
	n.Stop()
	n.Upgrade()
	wantKept(c, n, "2.0 MiB added")

	kettle(n, 2, "rm", file)
	kettle(n, 2, "rm", folder)
	wantKept(c, n, "2.0 MiB added")
	kettle(n, 0, "rm", file, folder)
	kettle(n, 3, "rm", folder)
}

func TestRemovingAFileThatWasAddedBeforeAndAfterAnUpgradeWritesNoRecord(t *testing.T) {
	c := cluster.New(t, 0)
	n := c.Me().Running(cluster.Format3).Serve()
	n.Run(0, "sh", "-c", "head -c 2M /dev/urandom >w.bin")
	kettle(n, 0, "add", "w.bin")
	n.Stop()
	n.Upgrade()
	before := n.Run(0, "ls", n.Data+"/kept").Stdout
	kettle(n, 0, "rm", kettle(n, 0, "add", "w.bin").Stdout)
	if after := n.Run(0, "ls", n.Data+"/kept").Stdout; after != before {
		t.Errorf("the records were %q, and are %q; a full disk would have refused that", before, after)
	}
}
