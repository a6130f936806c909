package addresses

import (
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAPrefetchHasOneTimeoutForItsListingAndItsFiles(t *testing.T) {
	const timeout, listing = 15 * time.Second, 13 * time.Second
	c := cluster.New(t, 1<<10, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "w.bin", Size: 3 << 20}}})
	n := c.Serve(1)[0]
	n.Signal(syscall.SIGSTOP)
	began := time.Now()
	prefetch := n.Start("kettle", "prefetch", "--data", n.Data, "--all", "--timeout", timeout.String(), "org/model")
	time.Sleep(listing)
	n.Signal(syscall.SIGCONT)
	if r := prefetch(); r.Code != 5 || time.Since(began) >= listing+timeout {
		t.Errorf("after %s: %+v", time.Since(began), r)
	}
}
