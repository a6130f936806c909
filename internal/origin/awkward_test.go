package origin

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

func serveDated(w http.ResponseWriter, r *http.Request, modified time.Time) {
	http.ServeContent(w, r, "", modified, bytes.NewReader(content))
}

func isDownload(r *http.Request) bool {
	return r.Method == http.MethodGet && r.Header.Get("Range") != httpclient.FirstByte
}

func TestAwkwardServersGiveTheirFile(t *testing.T) {
	longAgo := time.Unix(1.7e9, 0)
	// Each is given the number of the request, and how many have come since the download's.
	for name, handle := range map[string]func(w http.ResponseWriter, r *http.Request, n, after int64){
		"limits its requests": func(w http.ResponseWriter, r *http.Request, _, after int64) {
			if after > 0 && after <= 4 {
				w.WriteHeader([]int{http.StatusTooManyRequests, http.StatusServiceUnavailable}[after%2])
			} else {
				serveContent(w, r)
			}
		},
		"stops answering HEAD": func(w http.ResponseWriter, r *http.Request, _, after int64) {
			if after > 0 && r.Method == http.MethodHead {
				select {
				case <-r.Context().Done():
				case <-time.After(9 * time.Second):
					t.Error("the HEAD was waited for")
				}
			}
			serveContent(w, r)
		},
		"is two machines": func(w http.ResponseWriter, r *http.Request, n, _ int64) {
			serveDated(w, r, longAgo.Add(time.Duration(n%2)*time.Minute))
		},
		"picks mirrors that differ in size": func(w http.ResponseWriter, r *http.Request, n, after int64) {
			switch {
			case r.URL.Path == "/model.bin":
				http.Redirect(w, r, fmt.Sprintf("/%d/model.bin", min(after, 1)), http.StatusFound)
			case strings.HasPrefix(r.URL.Path, "/0/"):
				serveDated(w, r, longAgo)
			default:
				w.Header().Set("Content-Length", "1000")
			}
		},
		"makes up its times": func(w http.ResponseWriter, r *http.Request, _, _ int64) {
			now := time.Now()
			w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
			serveDated(w, r, now)
		},
		"gives the checksum of a HEAD's empty body": func(w http.ResponseWriter, r *http.Request, _, _ int64) {
			if sum := md5.Sum(nil); r.Method == http.MethodHead {
				w.Header().Set("Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
			}
			answer(200, string(content), "ETag", `"v1"`, "Content-Length", "100")(w, r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requests, download atomic.Int64
			url := serve(t, func(w http.ResponseWriter, r *http.Request) {
				n, after := requests.Add(1), int64(0)
				if at := download.Load(); at > 0 {
					after = n - at
				}
				if isDownload(r) && (r.URL.Path != "/model.bin" || !strings.Contains(name, "mirrors")) {
					download.CompareAndSwap(0, n)
				}
				handle(w, r, n, after)
			}) + "/model.bin"
			c := newClient(t, "")
			if got, err := fetchURL(t, c, url); err != nil || !bytes.Equal(got, content) {
				t.Errorf("got %q, %v", got, err)
			}
			if strings.Contains(name, "checksum") && lookup(t, c, source.Target{URL: url}).Files[0].Key.Kind != source.URL {
				t.Error("the file is held to that checksum")
			}
		})
	}
}

func TestANewFileThatIsFinishedOnItsWayIsRefused(t *testing.T) {
	t.Parallel()
	begun := time.Now()
	var finished atomic.Bool
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		modified := begun
		if finished.Load() {
			modified = begun.Add(time.Second)
		}
		w.Header().Set("Date", modified.UTC().Format(http.TimeFormat))
		finished.CompareAndSwap(false, isDownload(r))
		serveDated(w, r, modified)
	})
	_, err := fetchURL(t, newClient(t, ""), url+"/model.bin")
	wantKind(t, err, errcode.Unavailable)
}

func TestANameSaysWhatAFileMayLookLike(t *testing.T) {
	t.Parallel()
	const message = `{"error": "sign in"}`
	for _, c := range []struct {
		name, body string
		want       errcode.Kind
	}{
		{"model.safetensors", message, errcode.Unavailable},
		{"config.json", message, ""},
		{"App.vue", "<script setup>\n</script>", ""},
	} {
		_, err := fetchURL(t, newClient(t, ""), serve(t, answer(200, c.body, "Content-Type", "application/json"))+"/"+c.name)
		wantKind(t, err, c.want)
	}
}

func TestAnOverwriteShowsThoughTheFirstHEADIsRefused(t *testing.T) {
	t.Parallel()
	for _, refusal := range []int{http.StatusForbidden, http.StatusTooManyRequests} {
		var saved, refused atomic.Bool
		url := serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/model.bin" && refusal == http.StatusForbidden: // Each link is signed for one method.
				http.Redirect(w, r, "/"+r.Method+"/model.bin", http.StatusFound)
			case r.Method == http.MethodHead && saved.Load() && !refused.Swap(true) && r.URL.Path != "/HEAD/model.bin":
				w.WriteHeader(refusal)
			case saved.Load():
				serveDated(w, r, time.Now())
			default:
				saved.Store(isDownload(r))
				serveDated(w, r, time.Now().Add(-time.Hour))
			}
		})
		_, err := fetchURL(t, newClient(t, ""), url+"/model.bin")
		wantKind(t, err, errcode.Unavailable)
	}
}

func TestAServerThatStaysBusyHasNotVouchedForADownload(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]errcode.Kind{"every request": errcode.Unavailable, "only HEAD": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var sent atomic.Bool
			url := serve(t, func(w http.ResponseWriter, r *http.Request) {
				if sent.Load() && (want != "" || r.Method == http.MethodHead) {
					w.WriteHeader(http.StatusTooManyRequests)
					return
				}
				sent.CompareAndSwap(false, isDownload(r))
				serveDated(w, r, time.Unix(1.7e9, 0))
			})
			_, err := fetchURL(t, newClient(t, ""), url+"/model.bin")
			wantKind(t, err, want)
		})
	}
}
