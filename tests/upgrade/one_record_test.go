package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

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
	kettle(n, 0, "rm", folder)
	wantKept(c, n, "2.0 MiB added")
	kettle(n, 0, "rm", file)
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

	kettle(n, 0, "rm", file)
	var bug error
	if status := kettle(n, 0, "status").Stdout; !strings.Contains(status, "2.0 MiB added") {
		bug = fmt.Errorf("removing the file has ended the folder's addition: %s", status)
	}
	knownissue.Expect(t, bug)
}
