package security

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// Users that need no account.
const (
	daemonUID = 60001
	aliceUID  = 60002
	bobUID    = 60003
)

// server serves one file at every path but /to, which redirects to its query.
type server struct {
	*httptest.Server
	requests atomic.Int64
}

// newServer uses an IP of the server's own. A port of 127.0.0.1 may have been another test's, whose daemons still call it.
func newServer(t *testing.T) *server {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 128+rand.N(128), rand.N(256), 1+rand.N(254)))
	if err != nil {
		t.Fatal(err)
	}
	s := &server{}
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.requests.Add(1)
		t.Logf("%s got %s %s from %s (%s)", listener.Addr(), r.Method, r.URL, r.RemoteAddr, r.UserAgent())
		switch r.URL.Path {
		case "/to":
			http.Redirect(w, r, r.URL.RawQuery, http.StatusFound)
		case "/unversioned":
			io.WriteString(w, "the real thing")
		default:
			w.Header().Set("ETag", `"1"`)
			http.ServeContent(w, r, "file.bin", time.Time{}, strings.NewReader("the real thing"))
		}
	})
	s.Server = &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	s.Start()
	t.Cleanup(s.Close)
	return s
}

func TestOtherUsersReachOnlyAllowedOrigins(t *testing.T) {
	c := cluster.New(t, 0)
	allowed, internal := newServer(t), newServer(t)
	// This server turns on its caller once the lookup is over.
	treacherous := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Range") == "bytes=0-0" {
			allowed.Config.Handler.ServeHTTP(w, r)
		} else {
			http.Redirect(w, r, internal.URL+"/file", http.StatusFound)
		}
	}))
	defer treacherous.Close()
	daemon, alice := c.User(daemonUID), c.User(aliceUID)
	n := daemon.Serve("--allow-origin", allowed.URL, "--allow-origin", treacherous.URL)

	for _, url := range []string{
		internal.URL + "/file", allowed.URL + "/to?" + internal.URL + "/file", treacherous.URL + "/file", treacherous.URL + "/unversioned",
	} {
		if r := alice.Run(denied, "kettle", "pull", "--data", n.Data, url); !strings.Contains(r.Stderr, "--allow-origin "+internal.URL) {
			t.Errorf("%s: no advice in %s", url, r.Stderr)
		}
	}
	if internal.requests.Load() > 0 {
		t.Error("the daemon called a server that is not allowed")
	}
	alice.Run(0, "kettle", "pull", "--data", n.Data, allowed.URL+"/to?"+allowed.URL+"/file")
	daemon.Run(0, "kettle", "pull", "--data", n.Data, internal.URL+"/file")
	c.Me().Run(0, "kettle", "pull", "--data", n.Data, internal.URL+"/other")
	alice.Run(denied, "kettle", "pull", "--data", n.Data, internal.URL+"/file") // although it is cached
	alice.Run(0, "kettle", "pull", "--data", "embedded", internal.URL+"/file")  // with her own rights
}

func TestAnIdentifierIsNoWayRoundTheAllowedOrigins(t *testing.T) {
	c := cluster.New(t, 0)
	origin, me := newServer(t), c.Me()
	n, alice := c.User(daemonUID).Serve(), c.User(aliceUID)
	me.Run(0, "kettle", "pull", "--data", n.Data, origin.URL+"/file?signature=secret")
	id := me.Run(0, "kettle", "hash", "file").Stdout
	if listed := alice.Run(0, "kettle", "ls", "--json", "--data", n.Data).Stdout; strings.Contains(listed, "secret") || strings.Contains(listed, id) {
		t.Error("anyone can read", listed)
	}
	alice.Run(0, "kettle", "pull", "--data", n.Data, id)

	n.Kill()
	c.Must(os.RemoveAll(filepath.Join(n.Data, "store")))
	n.Boot()
	before := origin.requests.Load()
	if r := alice.Start("kettle", "pull", "--data", n.Data, id, "--timeout", "1s", "--json")(); r.Code == 0 ||
		origin.requests.Load() > before || strings.Contains(r.Stdout, origin.URL) {
		t.Errorf("the daemon used the URL for her, or showed it: %+v", r)
	}
	me.Run(0, "kettle", "pull", "--data", n.Data, id)
}

func TestOtherUsersCannotSayWhatAURLHolds(t *testing.T) {
	c := cluster.New(t, 0)
	origin := newServer(t)
	n, alice := c.User(daemonUID).Serve("--allow-origin", origin.URL), c.User(aliceUID)
	c.Must(os.WriteFile(filepath.Join(alice.Home, "fake"), []byte("a fake, as big"), 0o644))
	alice.Run(denied, "kettle", "add", "--data", n.Data, "fake", "--url", origin.URL+"/file")
	alice.Run(0, "kettle", "add", "--data", n.Data, "fake")
	got, err := os.ReadFile(c.Me().Run(0, "kettle", "pull", "--data", n.Data, origin.URL+"/file").Stdout)
	if string(got) != "the real thing" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestTheDaemonLendsNobodyItsRights(t *testing.T) {
	c := cluster.New(t, 0, private)
	n, alice := c.Me().Serve(), c.User(aliceUID)
	owner := c.Me().With("HF_TOKEN=" + token)
	owner.Run(0, "kettle", "pull", "--data", n.Data, private.Name, "--to", "got")

	alice.Run(noAccess, "kettle", "add", "--data", n.Data, filepath.Join(n.Home, "key"))
	alice.With("HF_TOKEN="+token).Run(noAccess, "kettle", "pull", "--data", n.Data, private.Name, "--to", filepath.Join(n.Home, "planted"))
	seen := alice.Start("sh", "-c", `find "$0" -print -type f -exec cat {} +`, n.Data)().Stdout
	for _, secret := range []string{private.Name, shard, digestOf(c, private)} {
		if strings.Contains(seen, secret) {
			t.Errorf("anyone can find %s in the data folder", secret)
		}
	}
}

func TestTheFirstUserSharesTheDaemonsCopy(t *testing.T) {
	c := cluster.New(t, 0, public)
	daemon, alice, bob := c.User(daemonUID), c.User(aliceUID), c.User(bobUID)
	n := daemon.Serve()
	if r := alice.Run(0, "kettle", "pull", "--data", n.Data, public.Name, "--to", "got", "--json"); strings.Contains(r.Stdout, `"reflink"`) {
		t.Skip("this disk has reflinks, and needs no hard links")
	}
	snapshot := bob.Run(0, "kettle", "pull", "--data", n.Data, public.Name).Stdout
	c.Holds(snapshot, public.Name)

	stored, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "*"+digestOf(c, public)+"*.sealed"))
	one, err := os.Stat(stored[0])
	c.Must(err)
	for path, first := range map[string]bool{filepath.Join(alice.Home, "got", shard): true, filepath.Join(snapshot, shard): false} {
		if other, err := os.Stat(path); err != nil || os.SameFile(one, other) != first {
			t.Errorf("%s is a link: %v (%v)", path, !first, err)
		}
	}
	if r := alice.Start("sh", "-c", "chmod u+w got/* || echo x >> got/"+shard)(); r.Code == 0 {
		t.Error("one user can change the daemon's copy")
	}
	alice.Run(0, "rm", "-rf", "got")
	c.Await("the handoffs are gone", func() bool {
		left, err := os.ReadDir(filepath.Join(n.Data, "handoff"))
		return err == nil && len(left) == 0
	})
}

func TestACopyIsAnnounced(t *testing.T) {
	c := cluster.New(t, 0, public)
	n, alice := c.User(daemonUID).Serve(), c.User(aliceUID)
	elsewhere, err := os.MkdirTemp("/dev/shm", "kettle-test-")
	c.Must(err)
	defer os.RemoveAll(elsewhere)
	c.Must(os.Chown(elsewhere, aliceUID, -1))
	var here, there syscall.Stat_t
	if syscall.Stat(n.Data, &here) == nil && syscall.Stat(elsewhere, &there) == nil && here.Dev == there.Dev {
		t.Skip("there is no second filesystem")
	}
	if r := alice.Run(0, "kettle", "pull", "--data", n.Data, public.Name, "--to", elsewhere); !strings.Contains(r.Stderr, "takes their space twice") {
		t.Error(r.Stderr)
	}
	c.Holds(elsewhere, public.Name)
}

// A caller can write to its handoff folder, and the daemon cleans up there as root.
func TestAHandoffIsNoWayToDeleteFiles(t *testing.T) {
	c := cluster.New(t, 0, public)
	n, alice := c.Me().Serve(), c.User(aliceUID)
	lift := c.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	wait := alice.Start("kettle", "pull", "--data", n.Data, public.Name, "--to", "got")
	var folders []string
	c.Await("the small file has been handed over", func() bool {
		_, err := os.Stat(filepath.Join(alice.Home, "got", "config.json"))
		folders, _ = filepath.Glob(filepath.Join(n.Data, "handoff", "*"))
		return err == nil
	})
	if r := c.User(bobUID).Start("ls", filepath.Dir(folders[0]))(); r.Code == 0 {
		t.Error("another user can find the handoff")
	}
	alice.Run(0, "mkdir", "bait")
	c.Must(os.MkdirAll(filepath.Join(alice.Home, "bait", "roots", "precious"), 0o700))
	alice.Run(0, "mv", "bait", folders[0])
	lift()
	wait()
	n.Kill()
	n.Boot()
	if _, err := os.Stat(filepath.Join(folders[0], "bait", "roots", "precious")); err != nil {
		t.Error(err)
	}
}

// A prefetch runs on other machines, with their daemons' tokens.
func TestOtherUsersCannotPrefetch(t *testing.T) {
	c := cluster.New(t, 0, private)
	n, alice := c.User(daemonUID).With("HF_TOKEN="+token).Serve(), c.User(aliceUID)
	alice.Run(denied, "kettle", "prefetch", "--data", n.Data, "--all", private.Name)
	alice.Run(notFound, "kettle", "pull", "--data", n.Data, private.Name)
	if status, _ := get(c, n.URL+"/api/models/"+private.Name); status != http.StatusUnauthorized {
		t.Error("the endpoint answered", status)
	}
}
