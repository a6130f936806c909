//go:build linux

package operations

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
)

// startWithFile starts a daemon that reads a settings file.
func (n *node) startWithFile(settings string, flags ...string) {
	n.writeSettings(settings)
	n.start(append([]string{"--config", "kettle.toml"}, flags...)...)
}

func (n *node) writeSettings(settings string) {
	n.site.check(os.WriteFile(filepath.Join(n.dir, "kettle.toml"), []byte(settings), 0o644))
}

// reload sends SIGHUP, and waits until the log has one more line with the given text.
func (n *node) reload(logged string) {
	n.site.Helper()
	before := strings.Count(n.daemon.output.String(), logged)
	n.site.check(n.daemon.cmd.Process.Signal(syscall.SIGHUP))
	n.site.await("the log says "+logged, func() bool { return strings.Count(n.daemon.output.String(), logged) > before })
}

func TestAKeyIsChangedWithoutRestarts(t *testing.T) {
	s := newSite(t, 5, waitForEver, private(repo("org/model", shards, shardSize)))
	s.link.SetLimit(1 << 20)
	forgotten := s.nodes[4] // It never gets the new key.
	s.nodes = s.nodes[:4]
	finish := s.pullAll("org/model")
	fresh := auth.NewKey()
	for _, keys := range [][]auth.Key{{s.key}, {s.key, fresh}, {fresh, s.key}, {fresh}} {
		for _, n := range s.nodes {
			n.setKeys(keys...)
			n.reload("reloaded the settings")
		}
		for _, n := range s.nodes {
			before := n.status().Received.Total()
			s.await("pieces move", func() bool { return n.status().Received.Total() > before })
		}
	}
	s.await("the links made with the old key have ended", func() bool { return !forgotten.status().Quorum })
	s.link.SetLimit(1 << 30)
	finish()
	s.awaitWhole()
	if sent := s.originBytes(); float64(sent) > 1.3*shards*shardSize {
		t.Errorf("the origin sent %d bytes", sent)
	}
}

func TestLimitsAreReloaded(t *testing.T) {
	const size = 8 << 20
	s := newSite(t, 0, nil, repo("org/first", 1, size), repo("org/second", 1, size), repo("org/third", 2, 4*size))
	n, other := s.addNode(), s.addNode()
	n.startWithFile("")
	other.startWithFile("")
	s.awaitWhole()
	n.pull("org/first")()
	n.pull("org/second")()

	n.writeSettings("quota = '9MiB'\nupload-rate = '4MiB'\nrack = 'r2'")
	n.reload("settings=[rack]")
	s.await("the store is within its new quota", func() bool {
		return strings.Contains(n.run(0, "ls"), "1 file, 8.0 MiB of a quota of 9.0 MiB")
	})
	other.pull("org/second")()
	if n.status().Counts.UploadWait == 0 {
		t.Error("no upload waited for the new rate")
	}

	n.writeSettings("quota = '1GiB'\nupload-rate = 'fast'")
	n.reload("keeping the old ones")
	s.contains(n.run(0, "ls"), "quota of 9.0 MiB")

	reloadAll := func(settings string) {
		for _, n := range s.nodes {
			n.writeSettings(settings)
			n.reload("reloaded the settings")
		}
	}
	reloadAll("origin-rate = '256KiB'")
	finish := n.pull("org/third")
	s.await("the new origin rate binds", func() bool { return strings.Contains(n.status().Diagnosis, "--origin-rate") })
	reloadAll("") // At the old rate, the pull would outlast the test's patience.
	finish()
}

func TestAReloadRefusesWhatAStartWouldRefuse(t *testing.T) {
	s := newSite(t, 0, nil, repo("org/first", 1, 1<<20))
	n := s.addNode()
	n.startWithFile("quota = '9MiB'")
	n.pull("org/first")()
	for _, mistake := range []string{"log-format = 'xml'", "namespace = 'a/b'", "publisher = 'no-such-user'", "metrics = '9100'", "remote = 'east'"} {
		n.writeSettings("quota = '1GiB'\n" + mistake)
		n.reload("keeping the old ones")
	}
	s.contains(n.run(0, "ls"), "quota of 9.0 MiB")
}
