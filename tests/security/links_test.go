package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnotherUsersLinkInASharedCacheLeadsOnlyWhereThatUserCanWrite(t *testing.T) {
	c := cluster.New(t, 0, public)
	n, alice, bob := c.Serve(1)[0], c.User(aliceUID), c.User(bobUID)
	repo := "models--" + strings.ReplaceAll(public.Name, "/", "--")
	alice.Run(0, "sh", "-c", "chmod 755 .; mkdir -m 700 closed; mkdir -m 755 own; mkdir -m 777 closed/inner open")
	for i, test := range []struct {
		maker    cluster.User
		link, to string
		code     int
	}{
		{bob, repo, "own", 7}, {bob, repo + "/blobs", "own", 7}, {bob, repo, "closed/inner", 7}, {bob, repo, "open", 0}, {alice, repo, "own", 0},
	} {
		shared, to := filepath.Join(alice.Home, "shared"+strings.Repeat("-", i)), filepath.Join(alice.Home, test.to)
		link := filepath.Join(shared, test.link)
		alice.Run(0, "mkdir", "-m", "777", shared)
		test.maker.Run(0, "mkdir", "-p", "-m", "777", filepath.Dir(link))
		test.maker.Run(0, "ln", "-s", to, link)
		alice.Run(test.code, "kettle", "pull", "--data", n.Data, "--cache-dir", shared, public.Name)
		if written, _ := os.ReadDir(to); len(written) > 0 != (test.code == 0) {
			t.Errorf("through a link at %s, %s got %v", test.link, test.to, written)
		}
	}
}
