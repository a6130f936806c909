package listings

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// holdAnswer keeps back the hub's next answer about the branch, which it has already made, until release is called.
func (s *site) holdAnswer() (held <-chan struct{}, release func()) {
	behind, err := url.Parse(s.Hub.URL(cluster.Site))
	s.Must(err)
	made, released := make(chan struct{}), make(chan struct{})
	var taken atomic.Bool
	s.spoil(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.Contains(r.URL.Path, "/revision/") || taken.Swap(true) {
			return false
		}
		proxy := httputil.NewSingleHostReverseProxy(behind)
		proxy.ModifyResponse = func(*http.Response) error {
			close(made)
			<-released
			return nil
		}
		proxy.ServeHTTP(w, r)
		return true
	})
	release = sync.OnceFunc(func() { close(released) })
	s.Cleanup(release)
	return made, release
}

func TestAPausedNodeGivesNoOldCommit(t *testing.T) {
	s := newSite(t)
	s.serve(3)
	asker, sleeper := s.Nodes[1], s.Nodes[2]
	s.pull(asker, repo)
	time.Sleep(branchLife)
	held, release := s.holdAnswer()
	first := asker.Start("kettle", "pull", "--data", asker.Data, "--to", "first", repo)
	<-held
	joined := make(chan struct{})
	go func() {
		defer close(joined)
		s.get(sleeper, repo)
	}()
	time.Sleep(500 * time.Millisecond) // If the request is later than this, it only gets a lookup of its own.
	sleeper.Signal(syscall.SIGSTOP)
	release()
	first()
	s.push("second")
	time.Sleep(branchLife)
	sleeper.Signal(syscall.SIGCONT)
	<-joined
	_, want := s.head()
	if got, _ := s.get(sleeper, repo); got != want {
		t.Errorf("after its pause, the node gave %.8s, and the branch has %.8s", got, want)
	}
}

func TestAWithdrawnURLIsNotDeliveredFromMemory(t *testing.T) {
	c := cluster.New(t, 0)
	var status atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if code := int(status.Load()); code != 0 {
			w.WriteHeader(code)
			return
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("weights"))
	}))
	t.Cleanup(server.Close)
	n := c.Serve(1)[0]
	for _, step := range []struct {
		status    int32
		delivered bool
	}{
		{0, true},
		{http.StatusGone, false},
		{http.StatusServiceUnavailable, false},
		{0, true},
		{http.StatusServiceUnavailable, true},
	} {
		status.Store(step.status)
		timeout := cluster.Patience
		if !step.delivered {
			timeout = 5 * time.Second
		}
		r := n.Start("kettle", "pull", "--data", n.Data, "--to", "out", "--timeout", timeout.String(), server.URL+"/model.bin")()
		if (r.Code == 0) != step.delivered {
			t.Fatalf("while the server's status is %d, the pull exited with %d:\n%s", step.status, r.Code, r.Stderr)
		}
	}
}

func TestAPinnedURLOutlastsItsWithdrawal(t *testing.T) {
	c := cluster.New(t, 0)
	var gone atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("ETag", `"1"`); gone.Load() {
			http.NotFound(w, r)
			return
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("weights"))
	}))
	t.Cleanup(server.Close)
	n, address := c.Serve(1)[0], server.URL+"/model.bin"
	n.Run(0, "kettle", "pull", "--data", n.Data, "--to", "first", address)
	n.Run(0, "kettle", "pin", "--data", n.Data, address)
	gone.Store(true)
	if r := n.Run(0, "kettle", "pull", "--data", n.Data, "--to", "second", address); !strings.Contains(r.Stderr, "pinned") {
		t.Errorf("the pull did not say that it used the pin:\n%s", r.Stderr)
	}
}

func TestAFailedSecondLookPassesOffNoOldCommit(t *testing.T) {
	s := newSite(t)
	s.serve(2)
	var looks atomic.Int32
	moved := make(chan struct{})
	s.spoil(func(w http.ResponseWriter, r *http.Request) bool {
		if page := len(r.URL.Query().Get("page")); isTree(r) && looks.Load() == 1 && page < 16 {
			if page == 0 {
				s.push("second")
			} else if page == 12 {
				close(moved)
			}
			time.Sleep(500 * time.Millisecond)
			w.Header().Set("Link", `<?recursive=true&page=`+strings.Repeat("x", page+1)+`>; rel="next"`)
			_, _ = w.Write([]byte("[]"))
			return true
		}
		failed := strings.Contains(r.URL.Path, "/revision/") && looks.Add(1) == 2
		if failed {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return failed
	})
	first := s.Nodes[0].Start("kettle", "pull", "--data", s.Nodes[0].Data, "--to", "first", repo)
	<-moved
	got, remembered := s.pull(s.Nodes[1], repo)
	if _, want := s.head(); got != want && !remembered {
		t.Errorf("six seconds after a push, a pull got %.8s and not %.8s", got, want)
	}
	first()
}

func TestAQuietPullSaysThatItUsedMemory(t *testing.T) {
	s := newSite(t)
	s.serve(1)
	n := s.Nodes[0]
	if r := n.Run(0, "kettle", "pull", "--data", n.Data, "--quiet", repo); r.Stderr != "" {
		t.Errorf("a quiet pull said:\n%s", r.Stderr)
	}
	s.fail()
	if r := n.Run(0, "kettle", "pull", "--data", n.Data, "--quiet", repo); !strings.Contains(r.Stderr, "earlier listing") {
		t.Errorf("a quiet pull from memory said only:\n%s", r.Stderr)
	}
}

func TestAPinDoesNotAnswerForAnExpiredToken(t *testing.T) {
	s := newSite(t)
	s.serve(1)
	n := s.Nodes[0]
	old, _ := s.head()
	s.pull(n, repo)
	n.Run(0, "kettle", "pin", "--data", n.Data, repo)
	s.push("second")
	s.pull(n, repo)
	s.spoil(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Authorization") != "" {
			w.WriteHeader(http.StatusUnauthorized)
		}
		return r.Header.Get("Authorization") != ""
	})
	if r := n.With("HF_TOKEN=expired").Start("kettle", "pull", "--data", n.Data, repo)(); strings.Contains(r.Stdout, old) {
		t.Errorf("an expired token got the pinned commit:\n%s", r.Stderr)
	}
}

func TestARequestThatTimedOutInAPauseIsNoOutage(t *testing.T) {
	s := newSite(t)
	s.serve(3)
	s.pull(s.Nodes[0], repo)
	s.push("second")
	time.Sleep(branchLife)
	sleeper := s.Nodes[2]
	held, release := s.holdAnswer()
	pull := sleeper.Start("kettle", "pull", "--data", sleeper.Data, repo)
	<-held
	sleeper.Signal(syscall.SIGSTOP)
	time.Sleep(12 * time.Second) // A request times out after ten.
	sleeper.Signal(syscall.SIGCONT)
	r := pull()
	release()
	if commit, _ := s.head(); !strings.Contains(r.Stdout, commit) {
		t.Errorf("the pull did not get the newest commit:\n%s", r.Stderr)
	}
}
