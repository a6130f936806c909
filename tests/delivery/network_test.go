package delivery

import (
	"path/filepath"
	"strings"
	"testing"

	fusefs "github.com/hanwen/go-fuse/v2/fs"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// mountShared mounts a folder as a machine would mount a poor file server: locks reach only this mount, and there are
// no extended attributes and no unnamed files.
func mountShared(c *cluster.Cluster, exported, dir string) {
	root, err := fusefs.NewLoopbackRoot(exported)
	c.Must(err)
	mountFUSE(c, fusefs.NewNodeFS(root, &fusefs.Options{}), dir)
}

func TestMachinesWriteEachFileOnceOnAFileServerWithoutLocks(t *testing.T) {
	repo := hub.Repo{Name: "org/model", Files: append([]hub.File{{Path: "second.bin", Size: 16 << 20}}, files...)}
	c := cluster.New(t, 0, repo)
	exported := c.Me().Home
	nodes := c.Serve(4)
	for _, n := range nodes {
		mountShared(c, exported, filepath.Join(n.Home, "shared"))
	}
	if copies := pullTogether(c, repo, "--to", "shared/model"); copies != len(repo.Files) {
		t.Errorf("%d files were written", copies)
	}
	if copies := pullTogether(c, repo, "--to", "shared/model"); copies != 0 {
		t.Errorf("%d files were written again", copies)
	}
	if left := c.Me().Run(0, "find", exported, "-name", ".kettle*", "!", "-path", "*/.cache/huggingface/.kettle-pull-*").Stdout; left != "" {
		t.Errorf("left behind: %s", left)
	}
}

func TestDoctorNoticesNetworkFilesystems(t *testing.T) {
	c := cluster.New(t, 0)
	me := c.Me().With("KETTLE_HUB=" + c.Hub.URL(cluster.Site))
	shared := filepath.Join(me.Home, "shared")
	mountShared(c, c.Me().Home, shared)
	for variable, want := range map[string]string{"KETTLE_DATA": "--data", "HF_HOME": "kettle run", "UNRELATED": ""} {
		said := me.With(variable+"="+shared+"/not/yet").Run(0, "kettle", "doctor").Stdout
		if strings.Contains(said, "network filesystem (fuse.sshfs)") != (want != "") || !strings.Contains(said, want) {
			t.Errorf("with %s there:\n%s", variable, said)
		}
	}
}
