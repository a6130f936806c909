package delivery

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// serveConfig starts a hub whose git names objects by SHA-256, with one file, and returns a user of it who has no daemon.
func serveConfig(c *cluster.Cluster, content *atomic.Value, send http.HandlerFunc) cluster.User {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text := content.Load().(string)
		switch {
		case strings.Contains(r.URL.Path, "/revision/"):
			fmt.Fprintf(w, `{"sha": "%x", "private": false}`, sha256.Sum256([]byte(text)))
		case strings.Contains(r.URL.Path, "/tree/"):
			oid := fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "blob %d\x00%s", len(text), text)))
			_ = json.NewEncoder(w).Encode([]any{map[string]any{"type": "file", "path": "config.json", "size": len(text), "oid": oid}})
		case send != nil:
			send(w, r)
		default:
			http.ServeContent(w, r, path.Base(r.URL.Path), time.Time{}, strings.NewReader(text))
		}
	}))
	c.Cleanup(server.Close)
	me := c.Me()
	return me.With("KETTLE_DATA="+filepath.Join(me.Home, "data"), "KETTLE_HUB="+server.URL)
}

func valueOf(text string) *atomic.Value {
	var v atomic.Value
	v.Store(text)
	return &v
}

func TestARepositoryOfSHA256IsPulledAndPruned(t *testing.T) {
	content := valueOf("first")
	me := serveConfig(cluster.New(t, 0), content, nil)
	first := me.Run(0, "kettle", "pull", "org/model").Stdout
	if got := me.Run(0, "cat", first+"/config.json").Stdout; got != "first" {
		t.Errorf("got %q", got)
	}
	content.Store("second")
	second := me.Run(0, "kettle", "pull", "org/model", "--prune").Stdout
	if left := me.Run(0, "ls", filepath.Dir(second)).Stdout; left != fmt.Sprintf("%x", sha256.Sum256([]byte("second"))) {
		t.Errorf("the snapshots are %q", left)
	}
}

func TestAFileIsHeldToItsGitNameOfSHA256(t *testing.T) {
	me := serveConfig(cluster.New(t, 0), valueOf("right"), func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "config.json", time.Time{}, strings.NewReader("wrong"))
	})
	me.Run(8, "kettle", "pull", "org/model", "--to", "got")
}

func TestAPullSaysThatTheEgressAllowanceIsUsedUp(t *testing.T) {
	me := serveConfig(cluster.New(t, 0), valueOf("text"), func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusPaymentRequired) })
	if said := me.Run(4, "kettle", "pull", "org/model", "--timeout", "1m").Stderr; !strings.Contains(said, "egress allowance") {
		t.Error(said)
	}
}

func TestAPullNeedsNoHomeIfTheCacheIsElsewhere(t *testing.T) {
	c := cluster.New(t, 0, public)
	for _, home := range []string{"", "/"} {
		for _, variable := range []string{"HF_HOME", "HF_HUB_CACHE"} {
			alice := c.User(aliceUID)
			alice = alice.With("HOME="+home, variable+"="+alice.Home, "KETTLE_HUB="+c.Hub.URL(cluster.Site))
			c.Holds(alice.Run(0, "kettle", "pull", public.Name).Stdout, public.Name)
			held := alice.Run(0, "kettle", "run", public.Name, "--", alice.Command("kettle").Path, "path", public.Name).Stdout
			if !strings.HasPrefix(held, alice.Home) {
				t.Errorf("with %s, a command in a job has another data folder: %s", variable, held)
			}
		}
	}
}
