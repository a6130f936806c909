//go:build linux

package addresses

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// pullLate pulls a URL without an ETag long after another machine's download of it has begun, and before that ends. The file has
// become the given version in between. The server may send the client on to a place of that version's own.
func pullLate(t *testing.T, version int32, describe func(http.Header), redirects bool) (got string, downloads int32) {
	got, downloads, _ = pullAfter(t, wire.MaxAnswerAge+time.Second, version, describe, redirects)
	return got, downloads
}

// pullAfter is pullLate for any delay. It also returns the most by which the second pull has followed the first.
func pullAfter(t *testing.T, delay time.Duration, version int32, describe func(http.Header), redirects bool,
) (got string, downloads int32, apart time.Duration) {
	var latest, begun atomic.Int32
	latest.Store(1)
	finish := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent, direct := strings.CutPrefix(r.URL.Path, "/v")
		if !direct {
			if sent = fmt.Sprint(latest.Load()); redirects {
				http.Redirect(w, r, "/v"+sent, http.StatusFound)
				return
			}
		}
		describe(w.Header())
		w.Header().Set("Content-Length", "9")
		if r.Method == http.MethodGet && r.Header.Get("Range") == "" {
			begun.Add(1)
			w.(http.Flusher).Flush()
			select {
			case <-finish:
			case <-r.Context().Done():
			}
		}
		io.WriteString(w, "version "+sent)
	}))
	t.Cleanup(server.Close)
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: files[:1]})
	nodes := c.Serve(2)
	pull := func(n *cluster.Node) func() cluster.Result {
		return n.Start("kettle", "pull", "--data", n.Data, server.URL+"/model.bin")
	}
	began := time.Now()
	first := pull(nodes[0])
	c.Await("the download has begun", func() bool { return begun.Load() > 0 })
	latest.Store(version)
	time.Sleep(delay)
	second := pull(nodes[1])
	c.Await("the second pull waits", func() bool { return strings.Contains(nodes[1].Status(), "waiting for a listing") })
	// The coordinator hears a member in order, so after this it has the second question.
	nodes[1].Run(0, "kettle", "pull", "--data", nodes[1].Data, "org/model")
	apart = time.Since(began)
	close(finish)
	first()
	content, err := os.ReadFile(second().Stdout)
	c.Must(err)
	return string(content), begun.Load(), apart
}

func dated(h http.Header) { h.Set("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT") }

func undated(http.Header) {}

func TestALatePullGetsNoFileThatItsURLHasLeft(t *testing.T) {
	if got, _ := pullLate(t, 2, dated, true); got != "version 2" {
		t.Errorf("got %q", got)
	}
}

func TestALatePullGetsNoFileThatWasReplacedWithoutASign(t *testing.T) {
	if got, _ := pullLate(t, 2, undated, false); got != "version 2" {
		t.Errorf("got %q", got)
	}
}

func TestALatePullSharesAFileThatIsShownToBeUnchanged(t *testing.T) {
	if got, downloads := pullLate(t, 1, dated, true); got != "version 1" || downloads != 1 {
		t.Errorf("got %q, by %d downloads", got, downloads)
	}
}

func TestAPromptPullSharesAFileWithNoDate(t *testing.T) {
	if _, downloads, apart := pullAfter(t, time.Second, 1, undated, false); downloads != 1 && apart < wire.MaxAnswerAge*4/5 {
		t.Errorf("two pulls within %s made %d downloads", apart, downloads)
	}
}

func TestNoOlderUploadStandsInWhileObjectsAreRemoved(t *testing.T) {
	var removing atomic.Bool
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has("list-type") && removing.Load():
			io.WriteString(w, "<ListBucketResult><Contents><Key>run/gone</Key></Contents></ListBucketResult>")
		case r.URL.Query().Has("list-type"):
			io.WriteString(w, "<ListBucketResult><Contents><Key>run/a</Key></Contents></ListBucketResult>")
		case removing.Load():
			w.WriteHeader(http.StatusNotFound)
		default:
			w.Header().Set("ETag", `"v1"`)
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("the older upload"))
		}
	}))
	t.Cleanup(store.Close)
	n := cluster.New(t, 0).Serve(1)[0]
	user := n.With("AWS_ENDPOINT_URL="+store.URL, "AWS_ACCESS_KEY_ID=me", "AWS_SECRET_ACCESS_KEY=secret", "AWS_REGION=us-east-1")
	user.Run(0, "kettle", "pull", "--data", n.Data, "--to", "first", "s3://b/run/")
	removing.Store(true)
	user.Run(5, "kettle", "pull", "--data", n.Data, "--to", "second", "--timeout", "8s", "s3://b/run/")
}
