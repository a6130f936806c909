//go:build linux

package delivery

import (
	"errors"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAStoredReleaseIsHeldOnAReadOnlyDisk(t *testing.T) {
	m, disk := newTightMachine(t, public)
	root := m.user(0)
	root.Run(0, "kettle", "pull", public.Name, "--to", "first")
	m.node.Stop()
	m.Must(unix.Mount("", disk, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	m.node.Log = filepath.Join(root.Home, "log")
	m.node.Boot()
	var bug error
	if r := root.Start("kettle", "path", public.Name)(); r.Code == 7 {
		bug = errors.New(r.Stderr)
	}
	knownissue.Expect(t, bug)
}
