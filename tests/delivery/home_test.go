package delivery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAPullWhoseHomeCannotHaveItsStoreUsesTheHubsCache(t *testing.T) {
	if _, err := os.Stat(config.SystemData); err == nil {
		t.Skip("no pull uses its home on a machine that has " + config.SystemData)
	}
	for name, spoil := range map[string]func(c *cluster.Cluster, data string){
		"small": func(c *cluster.Cluster, data string) {
			c.User(aliceUID) // skips the test without root
			c.Must(unix.Mount("tmpfs", data, "tmpfs", 0, "size=4m,mode=700"))
			c.Cleanup(func() { _ = unix.Unmount(data, unix.MNT_DETACH) })
		},
		"without a lock": func(c *cluster.Cluster, data string) {
			c.Must(os.Symlink("missing/lock", filepath.Join(data, "control.lock")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			const repo = "org/large"
			c := cluster.New(t, 0, hub.Repo{Name: repo, Files: []hub.File{{Path: "model.bin", Size: 8 << 20}}})
			u := c.Me().With("HF_ENDPOINT=" + c.Hub.URL(cluster.Site))
			data := filepath.Join(u.Home, ".cache", "kettle")
			c.Must(os.MkdirAll(data, 0o700))
			spoil(c, data)
			if got := u.Start("kettle", "pull", repo)(); got.Code == 0 || !strings.Contains(got.Stderr, "--data") {
				t.Errorf("with no other place, the pull ended with %+v", got)
			}
			c.Holds(strings.TrimSpace(u.With("HF_HOME="+t.TempDir()).Run(0, "kettle", "pull", repo).Stdout), repo)
		})
	}
}
