//go:build linux

package delivery

import (
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/scratch"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestDoctorNamesADiskThatHangs(t *testing.T) {
	c := cluster.New(t, 0, public)
	root := c.Me()
	mountOwn(c, root, "ext4")
	thaw, err := scratch.Disk(root.Home).Freeze()
	c.Must(err)
	// The kernel lets no process end while it waits for a frozen disk, so only its output can come in time.
	late := time.AfterFunc(time.Minute, func() { _ = thaw() })
	doctor := root.Command("kettle", "doctor", "--data", root.Home)
	out, err := doctor.StdoutPipe()
	said := make([]byte, 4096)
	if err == nil && doctor.Start() == nil {
		_, _ = out.Read(said)
		defer doctor.Wait()
	}
	if late.Stop() {
		c.Must(thaw())
	}
	if !strings.Contains(string(said), "does not answer") {
		t.Errorf("doctor said %q", strings.TrimRight(string(said), "\x00"))
	}
}
