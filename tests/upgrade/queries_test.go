package upgrade

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

const unknownIdentifier = 3

// ticketServer serves a different file at each path. Those under /secret/ need a ticket in the query.
type ticketServer struct {
	*httptest.Server
	// downloads counts the requests for more than a file's first byte.
	downloads atomic.Int32
	// dated makes it state Last-Modified, which older releases left out of a file's key.
	dated atomic.Bool
}

func newTicketServer(t *testing.T) *ticketServer {
	s := &ticketServer{}
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/secret/") && r.URL.RawQuery != "ticket=s3cret" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		if r.Method == http.MethodGet && r.Header.Get("Range") != "bytes=0-0" {
			s.downloads.Add(1)
		}
		w.Header().Set("ETag", `"one"`)
		w.Header().Set("Content-Type", "application/octet-stream")
		var modified time.Time
		if s.dated.Load() {
			modified = time.Unix(1e9, 0)
		}
		http.ServeContent(w, r, "", modified, bytes.NewReader(bytes.Repeat([]byte(r.URL.Path), 100_000)))
	}))
	t.Cleanup(s.Close)
	return s
}

// identify pulls a URL, and returns its file's identifier.
func identify(n *cluster.Node, url string) string {
	n.Run(0, "rm", "-rf", "got")
	return n.Run(0, "kettle", "hash", kettle(n, 0, "pull", url, "--to", "got", "--copy").Stdout).Stdout
}

// upgradeAll stops some nodes, runs each once with the given releases, and starts them with today's.
func upgradeAll(c *cluster.Cluster, nodes []*cluster.Node, between ...string) {
	for _, n := range nodes {
		n.Stop()
	}
	for _, commit := range between {
		for _, n := range nodes {
			runOnce(n, commit)
		}
	}
	for _, n := range nodes {
		n.Upgrade()
	}
	c.Settle()
}

func TestAFileThatWasPulledWithASecretQueryIsPrivateAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, releases := range map[string][]string{
		"from format 2":      {cluster.Format2},
		"from format 3":      {cluster.Format3},
		"by way of format 4": {cluster.Format3, cluster.Format4},
	} {
		t.Run(name, func(t *testing.T) {
			c, server := cluster.New(t, 0), newTicketServer(t)
			n, peer := c.Me().Running(releases[0]).Serve(), c.Me().Running(releases[0]).Serve()
			c.Settle()
			secrets := map[string]string{}
			for _, name := range []string{"cached", "pinned"} {
				url := server.URL + "/secret/" + name + "?ticket=s3cret"
				secrets[url] = identify(n, url)
				kettle(peer, 0, "pull", secrets[url], "--to", name) // Its listing is filed by identifier.
			}
			kettle(n, 0, "pin", server.URL+"/secret/pinned?ticket=s3cret")
			plain, flagged := identify(n, server.URL+"/plain"), identify(n, server.URL+"/flagged?download=true")
			upgradeAll(c, []*cluster.Node{n, peer}, releases[1:]...)
			kettle(n, 0, "init")

			before := server.downloads.Load()
			for url, id := range secrets {
				for _, asker := range []*cluster.Node{n, peer} {
					kettle(asker, unknownIdentifier, "pull", id, "--to", "stolen")
					kettle(asker, unknownIdentifier, "pull", id[:12], "--to", "stolen")
				}
				if again := identify(n, url); again != id {
					t.Errorf("%s gives %s, and gave %s", url, again, id)
				}
			}
			kettle(peer, 0, "pull", plain, "--to", "plain")
			kettle(peer, 0, "pull", flagged[:7], "--to", "flagged")
			marks, err := filepath.Glob(filepath.Join(n.Data, "marks", "*-1400000.public"))
			if err != nil || len(marks) > 0 {
				t.Errorf("a secret file is marked as public: %v (%v)", marks, err)
			}
			if spent := server.downloads.Load() - before; spent > 0 {
				t.Errorf("the stored files cost %d downloads", spent)
			}
		})
	}
}

func TestASecretFileIsClosedThoughALaterLookupClosedOnlyItsListing(t *testing.T) {
	c, server := cluster.New(t, 0), newTicketServer(t)
	n, url := c.Me().Running(cluster.Format3).Serve("--bootstrap-expect", "1"), server.URL+"/secret/w.bin?ticket=s3cret"
	identify(n, url)
	n.Stop()
	boot(n, cluster.Format4)
	identify(n, url)
	public := func() string { return n.Run(0, "find", n.Data+"/marks", "-name", "*.public").Stdout }
	before := public()
	if upgradeAll(c, c.Nodes); before == "" || public() != "" {
		t.Errorf("the public marks were %q, and are %q", before, public())
	}
}

func TestOneLookupOpensAFileWhoseQueryIsNoSecret(t *testing.T) {
	c, server := cluster.New(t, 0), newTicketServer(t)
	n := c.Me().Running(cluster.Format3).Serve("--bootstrap-expect", "1")
	unchecked := identify(n, server.URL+"/unchecked?from=docs")
	n.Stop()
	boot(n, cluster.Format4)
	checked := identify(n, server.URL+"/checked?from=docs")
	upgradeAll(c, []*cluster.Node{n})
	kettle(n, 0, "init")

	kettle(n, 0, "pull", checked[:7], "--to", "checked")
	kettle(n, unknownIdentifier, "pull", unchecked, "--to", "early")
	identify(n, server.URL+"/unchecked?from=docs")
	kettle(n, 0, "pull", unchecked[:7], "--to", "late")
}

// Format 3 stored such a file under a hash of its URL, and saved the URL nowhere.
func TestAFileThatFormat3AddedForAURLServesThatURL(t *testing.T) {
	c, server := cluster.New(t, 0), newTicketServer(t)
	n, url := c.Me().Running(cluster.Format3).Serve("--bootstrap-expect", "1"), server.URL+"/w.bin"
	n.Run(0, "curl", "-fsSO", url)
	id := kettle(n, 0, "add", "w.bin", "--url", url).Stdout
	upgradeAll(c, []*cluster.Node{n})
	kettle(n, 0, "gc", "--unused-for", "1ns")

	before := server.downloads.Load()
	if got := identify(n, url); got != id || server.downloads.Load() > before {
		t.Errorf("the URL gives %s for %s, with %d downloads", got, id, server.downloads.Load()-before)
	}
	server.Close()
	c.Must(os.RemoveAll(filepath.Join(n.Home, "got")))
	n.Run(0, "cmp", "w.bin", kettle(n, 0, "pull", url, "--to", "got").Stdout)
}

// Nothing shows that what an older release stored is of the date that the server gives now.
func TestADatedURLIsFetchedOnceMoreAndItsStoredFileStillOpens(t *testing.T) {
	c, server := cluster.New(t, 0), newTicketServer(t)
	server.dated.Store(true)
	n, url := c.Me().Running(cluster.Format4).Serve("--bootstrap-expect", "1"), server.URL+"/w.bin"
	id := identify(n, url)
	upgradeAll(c, []*cluster.Node{n})

	for _, step := range []struct {
		target  string
		fetches bool
	}{{id, false}, {url, true}, {url, false}, {id, false}} {
		before := server.downloads.Load()
		if got := identify(n, step.target); got != id || server.downloads.Load() > before != step.fetches {
			t.Errorf("%s gives %s for %s, with %d downloads", step.target, got, id, server.downloads.Load()-before)
		}
	}
}
