package packs

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// A lease on one of its files stands in for a store that takes minutes to read.
func TestADaemonThatIsStillOpeningItsStoreStops(t *testing.T) {
	c := cluster.New(t, 0)
	n := c.Serve(1)[0]
	n.Stop()
	format, err := os.Open(filepath.Join(n.Data, "store", "format"))
	c.Must(err)
	defer format.Close()
	_, err = unix.FcntlInt(format.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	c.Must(err)
	lease := func() int {
		kind, err := unix.FcntlInt(format.Fd(), unix.F_GETLEASE, 0)
		c.Must(err)
		return kind
	}
	n.Launch()
	c.Await("the daemon opens its store", func() bool { return lease() != unix.F_WRLCK })
	n.Stop()
	if log, _ := os.ReadFile(n.Log); !bytes.Contains(log, []byte("stopped before the data folder was open")) {
		t.Error("the daemon has waited for its store")
	}
}
