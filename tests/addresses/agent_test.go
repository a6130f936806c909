//go:build linux

package addresses

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// stalledURL is a site of three, and a URL without an ETag whose server sends only headers.
type stalledURL struct {
	*cluster.Cluster
	url             string
	agent           *cluster.Node // It does not coordinate.
	others          []*cluster.Node
	begun, underWay atomic.Int32 // downloads
}

// newStalledURL calls asked before it answers each request.
func newStalledURL(t *testing.T, asked func(*stalledURL), flags ...string) *stalledURL {
	u := &stalledURL{Cluster: cluster.New(t, 0, hub.Repo{Name: "org/model", Files: files[:1]})}
	for range 3 {
		u.Me().Serve(flags...)
	}
	u.Settle()
	nodes := slices.Clone(u.Nodes)
	if strings.Contains(nodes[1].Status(), `"coordinator":"`+nodes[0].Listen) {
		slices.Reverse(nodes)
	}
	u.agent, u.others = nodes[0], nodes[1:]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked(u)
		w.Header().Set("Content-Length", "7")
		if r.Method == http.MethodGet && r.Header.Get("Range") == "" {
			u.begun.Add(1)
			u.underWay.Add(1)
			defer u.underWay.Add(-1)
			w.(http.Flusher).Flush()
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
		}
	}))
	t.Cleanup(server.Close)
	u.url = server.URL + "/model.bin"
	return u
}

func (u *stalledURL) pull(nodes ...*cluster.Node) {
	for _, n := range nodes {
		cmd := n.Command("kettle", "pull", "--data", n.Data, "--to", "url", u.url)
		u.Must(cmd.Start())
		u.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	}
}

func (u *stalledURL) awaitDownload() {
	u.Await("a download has begun", func() bool { return u.underWay.Load() > 0 })
}

func TestADownloaderThatPausesBeforeItsFirstByteIsNotReplaced(t *testing.T) {
	u := newStalledURL(t, func(*stalledURL) {})
	u.pull(u.agent)
	u.awaitDownload()
	u.pull(u.others...)
	// The coordinator hears a member in order, so after this it has heard of the download.
	u.agent.Run(0, "kettle", "pull", "--data", u.agent.Data, "org/model")
	u.agent.Signal(syscall.SIGSTOP)
	time.Sleep(7 * time.Second) // A young coordinator waits five for a missing member.
	if got := u.underWay.Load(); got > 1 {
		t.Errorf("the file is being downloaded %d times", got)
	}
}

func TestAnAgentThatPausesBeforeItsDownloadCostsNoCopy(t *testing.T) {
	var asked atomic.Bool
	paused, woken := make(chan struct{}), make(chan struct{})
	u := newStalledURL(t, func(u *stalledURL) {
		if asked.Swap(true) {
			return
		}
		u.agent.Signal(syscall.SIGSTOP)
		close(paused)
		select { // A signal takes a while, in which the agent could read its answer and go on.
		case <-woken:
		case <-t.Context().Done():
		}
	}, "--dead-after", "10s")
	u.pull(u.agent)
	<-paused
	u.pull(u.others...)
	u.awaitDownload()
	u.agent.Signal(syscall.SIGCONT)
	close(woken)
	for end := time.Now().Add(25 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if u.underWay.Load() > 1 {
			t.Fatal("the agent has woken, and downloads the file beside its replacement")
		}
	}
}

func TestADryRunDownloadsNoFileWithoutAnETag(t *testing.T) {
	u := newStalledURL(t, func(*stalledURL) {})
	got := u.agent.Run(0, "kettle", "pull", "--data", u.agent.Data, "--dry-run", "--json", "--timeout", "20s", "--to", "url", u.url)
	if !strings.Contains(got.Stdout, `{"path":"model.bin","size":7,"present":false}`) || u.underWay.Load() > 0 {
		t.Errorf("%d downloads are under way, and the preview is %s", u.underWay.Load(), got.Stdout)
	}
}

func TestADryRunSaysThatASizeIsUnknown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.(http.Flusher).Flush() }))
	t.Cleanup(server.Close)
	n := cluster.New(t, 0).Serve(1)[0]
	got := n.Run(0, "kettle", "pull", "--data", n.Data, "--dry-run", "--to", "url", server.URL+"/model.bin")
	if !strings.Contains(got.Stdout, "of unknown size") {
		t.Errorf("the preview is %s", got.Stdout)
	}
}

func TestADownloadingCoordinatorThatIsPausedCostsNoCopy(t *testing.T) {
	u := newStalledURL(t, func(*stalledURL) {})
	i := slices.IndexFunc(u.Nodes, func(n *cluster.Node) bool { return strings.Contains(u.agent.Status(), `"coordinator":"`+n.Listen) })
	u.pull(u.Nodes[i])
	u.awaitDownload()
	u.Nodes[i].Signal(syscall.SIGSTOP)
	other := u.Nodes[(i+1)%len(u.Nodes)]
	u.Await("the others wait for it", func() bool {
		r := other.Start("kettle", "pull", "--data", other.Data, "--to", "url", "--timeout", "8s", u.url)()
		return u.begun.Load() > 1 || strings.Contains(r.Stderr, "may be downloading it")
	})
	if u.begun.Load() > 1 {
		t.Fatal("another machine downloads the file beside the paused one")
	}
	u.Nodes[i].Kill()
	u.pull(other)
	u.Await("another machine has taken over from the dead one", func() bool { return u.begun.Load() == 2 })
}

func TestAMinorityDownloadsNoFileWithoutAnETag(t *testing.T) {
	var asked atomic.Bool
	u := newStalledURL(t, func(*stalledURL) { asked.Store(true) })
	for _, n := range u.others {
		n.Signal(syscall.SIGKILL)
	}
	u.Await("it knows that it is alone", func() bool { return strings.Contains(u.agent.Status(), "nodes can be reached") })
	wait := u.agent.Start("kettle", "pull", "--data", u.agent.Data, "--to", "url", "--timeout", "15s", u.url)
	u.Await("it has looked the URL up", asked.Load)
	if r := wait(); u.begun.Load() > 0 || !strings.Contains(r.Stderr, "nodes can be reached") {
		t.Errorf("it began %d downloads, and said: %s", u.begun.Load(), r.Stderr)
	}
}

func TestAURLWithoutAnETagNeedsNoDaemon(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("weights")) }))
	t.Cleanup(server.Close)
	n := cluster.New(t, 0).Me()
	n.Run(0, "kettle", "pull", "--timeout", "1m", "--to", "url", server.URL+"/model.bin")
}
