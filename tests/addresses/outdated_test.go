//go:build linux

package addresses

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// sharedDownload is a URL without an ETag that one node has downloaded, and that another is slowly getting from it.
type sharedDownload struct {
	downloader, other *cluster.Node
	downloads         atomic.Int32
	// finish waits for the other's pull, and checks its file.
	finish func()
}

func shareDownload(t *testing.T, size int) *sharedDownload {
	c, d := cluster.New(t, 0), new(sharedDownload)
	content := make([]byte, size)
	rand.Read(content)
	answer := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Length", fmt.Sprint(len(content))); r.Method == http.MethodGet {
			d.downloads.Add(1)
			select {
			case <-answer:
				w.Write(content)
			case <-r.Context().Done():
			}
		}
	}))
	t.Cleanup(server.Close)
	c.Me().Serve()
	d.downloader, d.other = c.Me().Serve("--upload-rate", "256KiB"), c.Me().Serve()
	c.Settle()

	first := d.downloader.Start("kettle", "pull", "--data", d.downloader.Data, server.URL+"/model.bin")
	c.Await("the download has begun", func() bool { return d.downloads.Load() > 0 })
	second := d.other.With("KETTLE_SITE="+cluster.Site).Start("kettle", "pull", "--data", d.other.Data, server.URL+"/model.bin")
	c.Await("the second pull shares the lookup", func() bool { return strings.Contains(d.other.Status(), "waiting for a listing") })
	close(answer)
	first()
	c.Await("the second pull has saved its listing", func() bool {
		return d.other.Start("kettle", "ls", "--data", d.other.Data, server.URL+"/model.bin")().Code == 0
	})
	d.finish = func() {
		result := second()
		if got, _ := os.ReadFile(result.Stdout); !bytes.Equal(got, content) {
			t.Errorf("got %d bytes, and %+v", len(got), result)
		}
	}
	return d
}

func TestAURLWithoutAnETagOutlivesTheNodeThatDownloadedIt(t *testing.T) {
	d := shareDownload(t, 8<<20)
	d.downloader.Stop()
	d.finish()
}

func TestARestartDoesNotDownloadAURLWithoutAnETagAgain(t *testing.T) {
	d := shareDownload(t, 2<<20)
	before := d.downloads.Load()
	d.other.Restart()
	if d.finish(); d.downloads.Load() != before {
		t.Errorf("the file was downloaded %d times", d.downloads.Load())
	}
}

func TestAPullOfABranchOutlivesItsCommit(t *testing.T) {
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: files})
	dropped := c.Hub.Versions("org/model", hub.DefaultBranch)[0].Commit
	behind, err := url.Parse(c.Hub.URL(cluster.Site))
	c.Must(err)
	var squashed atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/resolve/") && !squashed.Swap(true) {
			if _, err := c.Hub.Commit("org/model", hub.DefaultBranch, append(files[:len(files):len(files)], hub.File{Path: "new", Size: 9})); err != nil {
				t.Error(err)
			}
		}
		if squashed.Load() && strings.Contains(r.URL.Path, dropped) {
			w.Header().Set("X-Error-Code", "RevisionNotFound")
			w.WriteHeader(http.StatusNotFound)
			return
		}
		httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	n := c.Me().Serve("--hub", front.URL)
	c.Holds(n.Run(0, "kettle", "pull", "--data", n.Data, "--to", "model", "org/model").Stdout, "org/model")
}

func TestAFileWithoutAChecksumIsNotCalledVerified(t *testing.T) {
	c := cluster.New(t, 0)
	var flips atomic.Int32
	flips.Store(1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		content := []byte("the weights")
		if r.Method == http.MethodGet && r.Header.Get("Range") != "bytes=0-0" && flips.Add(-1) == 0 {
			content[4] ^= 1
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}))
	t.Cleanup(server.Close)
	n := c.Serve(1)[0]
	result := n.Run(0, "kettle", "pull", "--data", n.Data, server.URL+"/model.bin")
	if strings.Contains(result.Stderr, "Verified") || flips.Load() > 0 {
		t.Errorf("with %d flips to go, the pull says %q", flips.Load(), result.Stderr)
	}
}

func TestAWrongDeliveryIsReplacedOnceTheNodeHasTheRightFile(t *testing.T) {
	c := cluster.New(t, 0)
	var wrong atomic.Bool
	wrong.Store(true)
	right := make([]byte, 2<<20)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		content := bytes.Clone(right)
		if wrong.Load() {
			content[4] ^= 1
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}))
	t.Cleanup(server.Close)
	n, address := c.Serve(1)[0], server.URL+"/model.bin"
	pull := func(args ...string) (isRight bool) {
		got, err := os.ReadFile(n.Run(0, "kettle", append([]string{"pull", "--data", n.Data, address}, args...)...).Stdout)
		c.Must(err)
		return bytes.Equal(got, right)
	}
	pull("--to", "first")
	pull("--to", "second", "--copy")
	time.Sleep(2 * time.Second) // Only a file that has been left alone gets a stamp.
	pull("--to", "second", "--copy")
	wrong.Store(false)
	n.Run(0, "kettle", "rm", "--data", n.Data, address)
	if !pull("--to", "first", "--force-download") || !pull("--to", "second", "--copy") {
		t.Error("a wrong file is still there")
	}
}

// frontOf serves the cluster's hub, except for the requests that intercept says it has answered.
func frontOf(c *cluster.Cluster, intercept func(http.ResponseWriter, *http.Request) bool) string {
	behind, err := url.Parse(c.Hub.URL(cluster.Site))
	c.Must(err)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, r)
		}
	}))
	c.Cleanup(front.Close)
	return front.URL
}

func TestTwoTargetsOfAJobWithOneNameHaveOneCommit(t *testing.T) {
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "a", Size: 9}, {Path: "b", Size: 9}}})
	var push sync.Once
	n := c.Me().Serve("--hub", frontOf(c, func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "/resolve/") {
			push.Do(func() {
				if _, err := c.Hub.Commit("org/model", hub.DefaultBranch, []hub.File{{Path: "a", Size: 8}, {Path: "b", Size: 8}}); err != nil {
					t.Error(err)
				}
				time.Sleep(6 * time.Second) // The node may reuse an answer for five.
			})
		}
		return false
	}))
	const script = `cat $KETTLE_PATH_1/a $KETTLE_PATH_2/b | wc -c`
	if got := n.Run(0, "kettle", "run", "--data", n.Data, "hf://org/model/a", "hf://org/model/b", "--", "sh", "-c", script).Stdout; got != "18" {
		t.Errorf("the files have %s bytes", got)
	}
}
