package hfproxy

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// push gives the branch's file new content, and returns it. The daemon is restarted, so that it looks the branch up again.
func (w *world) push(size int64) string {
	_, err := w.hub.Commit("org/model", hub.DefaultBranch, []hub.File{{Path: shard, Size: size, Content: "after " + w.head().Commit}})
	w.must(err)
	w.restart()
	content, _ := w.content(shard)
	return content
}

func TestACarelessResumeAcrossAPushIsRefused(t *testing.T) {
	for name, size := range map[string]int64{"same size": shardSize, "grown": shardSize + 8, "shorter than the part": 10, "empty": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			old, _ := w.content(shard)
			pinned := w.pinnedURL()
			w.expect(w.do("GET "+branchURL, "Range: bytes=0-999"), 206, old[:1000])
			w.expect(w.do("GET "+branchURL, "Range: bytes=1000-"), 206, old[1000:])
			w.push(size)
			w.do("HEAD " + branchURL) // Home-made downloaders ask for the size first.
			for _, span := range []string{"1000-", fmt.Sprint("1000-", shardSize-1), "1000-1999"} {
				w.expectRefusal(w.do("GET "+branchURL, "Range: bytes="+span), 409, "")
			}
			w.expectRefusal(w.do("GET /org/model/resolve/HEAD/"+shard, "Range: bytes=1000-"), 409, "")
			w.expect(w.do("GET "+pinned, "Range: bytes=1000-"), 206, old[1000:])
		})
	}
}

func TestANewDownloadOfAChangedFileGoesOnByClosedRanges(t *testing.T) {
	w := newWorld(t)
	w.do("GET " + branchURL)
	for _, start := range []string{"Accept: */*", "Range: bytes=0-", "Range: bytes=0-0"} {
		content := w.push(shardSize)
		w.do("GET "+branchURL, start)
		w.restart()
		w.expect(w.do("GET "+branchURL, fmt.Sprint("Range: bytes=1000-", shardSize-1)), 206, content[1000:])
		refused := w.do("GET "+branchURL, "Range: bytes=1000-") // This may as well be the resume of an older part.
		if w.expectRefusal(refused, 409, ""); !strings.Contains(refused.body, w.pinnedURL()) {
			t.Errorf("the commit's address is not named: %s", refused.body)
		}
	}
}

func TestADownloadThatGotNoByteFreesNoResume(t *testing.T) {
	w := newWorld(t)
	w.do("GET " + branchURL)
	w.push(shardSize)
	w.mirror.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, branchURL, nil)) // It gets only the redirect.
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=1000-"), 409, "")
}

func TestARangeThatNamesItsVersionIsServedAndFreesNoOther(t *testing.T) {
	w := newWorld(t)
	w.do("GET " + branchURL)
	content := w.push(shardSize)
	_, sum := w.content(shard)
	w.expect(w.do("GET "+branchURL, "Range: bytes=1000-", `If-Range: "`+sum+`"`), 206, content[1000:])
	w.expect(w.do("GET "+w.pinnedURL(), "Range: bytes=1000-"), 206, content[1000:])
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=1000-"), 409, "")
}

// "aria2c -c" asks for the whole file, hangs up, and asks the commit for the rest. Only the digest shows it a stale part.
func TestAResponseStatesTheDigestOfTheWholeFile(t *testing.T) {
	w := newWorld(t)
	for _, path := range []string{shard, "config.json"} { // The hub lists no SHA-256 for the second.
		content, _ := w.content(path)
		sum := sha256.Sum256([]byte(content))
		want := "SHA-256=" + base64.StdEncoding.EncodeToString(sum[:])
		for _, header := range []string{"Accept: */*", "Range: bytes=5-"} {
			if got := w.do("GET /org/model/resolve/main/"+path, header).Header.Get("Digest"); got != want {
				t.Errorf("%s with %s: the digest is %q, and not %q", path, header, got, want)
			}
		}
	}
}

func TestAJobStatesTheDigestOfAFileThatIsListedWithoutOne(t *testing.T) {
	wantDigestInJob(t, "")
	wantDigestInJob(t, "bytes=1-")
}

func wantDigestInJob(t *testing.T, part string) {
	content, folder := []byte("{}"), t.TempDir()
	if err := os.WriteFile(filepath.Join(folder, "config.json"), content, 0o644); err != nil {
		t.Fatal(err)
	}
	key := source.Key{Kind: source.GitBlob, Size: int64(len(content))}
	listing := source.Listing{Repo: "org/model", Commit: strings.Repeat("a", 40), Files: []source.Entry{{Path: "config.json", Key: key}}}
	job, err := NewJob([]Release{{
		Listing: listing, Revisions: []string{"main"}, Folder: folder, Files: listing.Files,
		Layers: map[source.Key][]manifest.Hash{key: {manifest.HashPiece(key.Layout(), content)}},
	}}, "http://127.0.0.1", func(context.Context) (net.Conn, error) { return nil, net.ErrClosed }, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer job.Close()
	r, got := httptest.NewRequest(http.MethodGet, "/org/model/resolve/main/config.json", nil), httptest.NewRecorder()
	r.Header = http.Header{"Want-Digest": {"SHA-256"}, "Range": {part}}
	job.ServeHTTP(got, r)
	if sum := sha256.Sum256(content); got.Header().Get("Digest") != "SHA-256="+base64.StdEncoding.EncodeToString(sum[:]) {
		t.Errorf("the response has status %d and the headers %v", got.Code, got.Header())
	}
}

func TestAResumeUnderAnotherTokenIsRefusedToo(t *testing.T) {
	w := newWorld(t, func(cfg *hub.Config, _ *timing) {
		cfg.Repos[0].Access, cfg.Repos[0].Tokens = hub.Private, []string{"first", "second"}
		cfg.Identifiers = true
	})
	w.do("GET "+branchURL, "Authorization: Bearer first")
	w.push(shardSize)
	w.expectRefusal(w.do("GET "+branchURL, "Authorization: Bearer second", "Range: bytes=1000-"), 409, "")
}

// HfFileSystem learns a file's size by one of these calls, and a reader of Parquet then begins at its end.
func TestAReaderThatHasListedTheNewVersionMayBeginAnywhere(t *testing.T) {
	w := newWorld(t)
	w.do("GET " + branchURL)
	for _, call := range []string{"GET /api/models/org/model/tree/main", "POST /api/models/org/model/paths-info/main"} {
		content := w.push(shardSize)
		w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=-8"), 409, "")
		w.do(call, "Body: paths="+shard)
		w.expect(w.do("GET "+branchURL, "Range: bytes=-8"), 206, content[shardSize-8:])
	}
}

// job returns a function that gives the status of a request in a new job of the world's machine. The job holds a version that
// the hub does not have, and that the branch had at some time.
func (w *world) job(named time.Time, daemon http.HandlerFunc) func(path, span string) int {
	routes := http.NewServeMux()
	routes.HandleFunc(ResumesPattern, daemon)
	routes.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusPartialContent) })
	server := httptest.NewServer(routes)
	w.Cleanup(server.Close)
	listing := source.Listing{Repo: "org/model", Commit: strings.Repeat("a", 40), Taken: named, Files: []source.Entry{
		{Path: shard, Key: source.Key{Kind: source.SHA256, Size: 100}},
	}}
	job, err := NewJob([]Release{{Listing: listing, Revisions: []string{"main"}}}, w.front.URL, func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
	}, "", nil)
	w.must(err)
	w.Cleanup(job.Close)
	job.own.timing.report = w.timing.report
	return func(path, span string) int {
		r, got := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		r.Header.Set("Range", span)
		job.ServeHTTP(got, r)
		return got.Code
	}
}

func patient(_ *hub.Config, t *timing) { t.report = time.Minute }

func TestAJobDoesNotResumeWhatTheDaemonBegan(t *testing.T) {
	w := newWorld(t, patient)
	w.do("GET " + branchURL)
	later := w.job(time.Now().Add(time.Hour), w.mirror.ServeResumes)
	if got := later(branchURL, "bytes=10-"); got != http.StatusConflict {
		t.Errorf("a resume got %d", got)
	}
	later("/api/models/org/model/tree/main", "")
	if got := later(branchURL, "bytes=10-99"); got != http.StatusPartialContent {
		t.Errorf("a reader that had listed the file got %d", got)
	}
}

func TestAPushStopsNoLongJobAndTheDaemonDoesNotResumeWhatThatBegan(t *testing.T) {
	w := newWorld(t, patient)
	long := w.job(time.Now().Add(-time.Hour), w.mirror.ServeResumes)
	w.do("GET " + branchURL)
	if got := long(branchURL, "bytes=10-"); got != http.StatusConflict {
		t.Errorf("a resume of what the daemon may have begun got %d", got)
	}
	if got := long(branchURL, "bytes=10-99"); got != http.StatusPartialContent {
		t.Errorf("the job's own range got %d", got)
	}
	w.expectRefusal(w.do("GET "+branchURL, "Range: bytes=10-"), 409, "")
}

func TestAJobGoesOnWithoutADaemonThatHangs(t *testing.T) {
	w := newWorld(t, func(_ *hub.Config, t *timing) { t.report = time.Millisecond })
	job := w.job(time.Now(), func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	if got := job(branchURL, "bytes=10-"); got != http.StatusPartialContent {
		t.Errorf("got %d", got)
	}
}
