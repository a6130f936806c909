//go:build linux

package delivery

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAPullWithoutADaemonNeedsNoRoomInTheHome(t *testing.T) {
	c := cluster.New(t, 0, fitsOnce)
	c.User(aliceUID) // skips the test without root
	me := c.Me().With("KETTLE_HUB=" + c.Hub.URL(cluster.Site))
	c.Must(unix.Mount("tmpfs", me.Home, "tmpfs", 0, "size=4m"))
	t.Cleanup(func() { _ = unix.Unmount(me.Home, unix.MNT_DETACH) })
	var bug error
	if r := me.Start("kettle", "pull", fitsOnce.Name, "--to", c.TempDir())(); r.Code == 6 {
		bug = errors.New(r.Stderr)
	}
	knownissue.Expect(t, bug)
}
