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
