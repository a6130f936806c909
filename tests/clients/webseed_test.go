package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// python is Debian's own, which alone sees Debian's modules.
const python = "/usr/bin/python3"

func TestLibtorrentDownloadsFromANode(t *testing.T) {
	if exec.Command(python, "-c", "import libtorrent").Run() != nil {
		cluster.Missing(t, "python3-libtorrent")
	}
	driver, _ := filepath.Abs("../conformance/libtorrent_driver.py")
	c := cluster.New(t, 0, model)
	n, me := c.Serve(1)[0], c.Me()
	me.Run(0, "kettle", "pull", "--data", n.Data, model.Name, "--to", "pulled")
	c.Must(os.Mkdir(filepath.Join(me.Home, "lone"), 0o755))
	c.Must(os.WriteFile(filepath.Join(me.Home, "lone", "added.txt"), []byte("by other means"), 0o644))
	me.Run(0, "kettle", "add", "--data", n.Data, "lone")

	for _, seed := range []struct {
		path, saved string
		byID        bool
	}{
		{"pulled/" + shard, "*", false},
		{"pulled/config.json", "*", false},
		{"pulled/" + shard, "*", true},
		{"pulled", "release", true},
		{"lone", ".", true},
	} {
		id, webseed := me.Run(0, "kettle", "hash", seed.path).Stdout, n.URL+"/webseed/"
		if seed.byID {
			webseed += id + "/"
		}
		me.Run(0, "kettle", "torrent", seed.path, "-o", "t.torrent", "--webseed", webseed)
		folder := t.TempDir()
		me.Run(0, python, "-B", driver, "download", "t.torrent", folder)
		saved, _ := filepath.Glob(filepath.Join(folder, seed.saved))
		if got := me.Run(0, "kettle", "hash", saved[0]).Stdout; got != id {
			t.Errorf("%s from %s: got %s, want %s", seed.path, webseed, got, id)
		}
	}
}
