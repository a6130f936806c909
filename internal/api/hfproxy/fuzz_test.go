package hfproxy

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// FuzzSpan holds the reading of a range to that of net/http. Kettle may ignore a range, but may not serve another.
func FuzzSpan(f *testing.F) {
	for _, text := range []string{
		"bytes=0-0", "bytes=5-", "bytes=-5", "bytes=-0", "bytes=9-3", "bytes=0-1,4-5", "bytes= 1-9223372036854775807",
		"bytes=\v0-0",
	} {
		f.Add(text, "", uint16(10))
		f.Add(text, `"v1"`, uint16(5))
	}
	f.Fuzz(func(t *testing.T, ranges, validator string, length uint16) {
		const etag = `"v1"`
		size := int64(length)
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header = http.Header{"Range": {ranges}, "If-Range": {validator}}
		got := spanOf(r, etag, size)
		if !got.ranged {
			if got != whole(size) {
				t.Fatalf("%+v is not the whole file", got)
			}
			return
		}
		w := httptest.NewRecorder()
		w.Header().Set("ETag", etag)
		http.ServeContent(w, r, "a.bin", time.Time{}, bytes.NewReader(make([]byte, size)))
		want := w.Header().Get("Content-Range")
		if got.start >= size {
			// To an empty suffix, net/http answers with a range that ends before it starts.
			if w.Code != http.StatusRequestedRangeNotSatisfiable && w.Body.Len() > 0 {
				t.Fatalf("%+v cannot be satisfied, but net/http sends %q", got, want)
			}
		} else if want != fmt.Sprintf("bytes %d-%d/%d", got.start, got.end-1, size) {
			t.Fatalf("got %+v, but net/http sends %q", got, want)
		}
	})
}

// FuzzRequest sends any request, with no token, to the endpoint of a real node.
func FuzzRequest(f *testing.F) {
	origin, err := hub.Start(hub.Config{Sites: []hub.Site{{Name: site}}, Repos: []hub.Repo{
		{Name: "org/model", Files: []hub.File{modelFiles[0], modelFiles[1], modelFiles[3]}},
		{Name: "org/private", Files: []hub.File{{Path: "secret.bin", Size: 500}}, Access: hub.Private, Tokens: []string{"good"}},
	}})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(origin.Close)
	mirror := startMirror(f, origin)
	release, private := origin.Versions("org/model", hub.DefaultBranch)[0], origin.Versions("org/private", hub.DefaultBranch)[0]
	public := map[string][]byte{}
	for _, file := range release.Files {
		public[file.Path], _ = io.ReadAll(origin.Open(file.SHA256))
	}
	secretURL := "/org/private/resolve/" + private.Commit + "/secret.bin"
	if w := ask(f.Context(), mirror, "GET "+secretURL, "Authorization: Bearer good", ""); w.Code != http.StatusOK {
		f.Fatalf("the owner of the private file gets status %d", w.Code)
	}

	for _, line := range []string{
		"GET /org/model/resolve/main/config.json", "HEAD /org/model/raw/HEAD/empty", "GET " + secretURL,
		"GET /org/model/resolve/" + release.Commit + "/onnx/a%20b%231.onnx?whole", "GET /webseed/" + private.Files[0].SHA256,
		"GET /api/models/org/model/tree/main/onnx?recursive=1&cursor=1", "GET /api/models/org/model/tree/main?offset=1",
		"GET /api/models/org/model/revision/refs%2Fpr%2F1",
		"POST /api/models/org/model/paths-info/main", "GET /datasets/org/data/resolve/main/a", "GET /api/whoami-v2",
		"GET /org/model/resolve/" + release.Commit + "/config.json", "GET //org/model",
		"GET /datasets/..%2F..%2Fadmin", `GET /spaces/..%5C..%5Cadmin`,
	} {
		f.Add(line, "bytes=1-9", `{"paths":["onnx"]}`)
	}
	f.Fuzz(func(t *testing.T, line, ranges, body string) {
		if strings.ContainsAny(line+ranges, "\r\n") {
			return
		}
		w := ask(t.Context(), mirror, line, "Range: "+ranges, body)
		switch {
		case w == nil:
		case w.Header().Get("X-Relayed") != "":
			checkRelayed(t, w.Header().Get("X-Relayed"))
		case w.Code == http.StatusTemporaryRedirect:
			if to, err := url.Parse(w.Header().Get("Location")); err != nil || to.Host != "" || to.Scheme != "" {
				t.Fatalf("the redirect to %q leaves the endpoint", w.Header().Get("Location"))
			}
		case w.Header().Get("ETag") != "" && strings.HasPrefix(line, "GET"):
			checkFile(t, w, line, public)
		case w.Code < 300 && strings.Contains(w.Body.String(), "secret.bin"):
			t.Fatalf("the answer names a private file: %s", w.Body)
		case w.Code >= 500:
			t.Fatalf("a healthy node with a healthy hub answers %d: %s", w.Code, w.Body)
		}
	})
}

// startMirror returns the endpoint of a node. What it relays goes to a server that only echoes the path.
func startMirror(f *testing.F, origin *hub.Hub) *Mirror {
	data := f.TempDir()
	n, err := node.Open(node.Config{Data: data, Hub: origin.URL(site)})
	if err != nil {
		f.Fatal(err)
	}
	done := make(chan error)
	go func() { done <- n.Run(f.Context()) }()
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Relayed", url.PathEscape(r.URL.Path))
		io.WriteString(w, "[]") // A relayed list of files is parsed.
	}))
	mirror := New(n, Config{Data: data, Hub: echo.URL + "/hub"})
	f.Cleanup(func() {
		mirror.Close()
		echo.Close()
		<-done
	})
	return mirror
}

// ask returns the answer to a request, or nil if a server would refuse to read it.
func ask(ctx context.Context, m *Mirror, line, header, body string) *httptest.ResponseRecorder {
	text := fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\n%s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		line, header, len(body), body)
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
	if err != nil {
		return nil
	}
	w := httptest.NewRecorder()
	m.ServeHTTP(w, r.WithContext(ctx))
	return w
}

// checkRelayed fails if a relayed path could lead out of the hub, on a server that unescapes it before it resolves dots.
func checkRelayed(t *testing.T, escaped string) {
	relayed, _ := url.PathUnescape(escaped)
	if !strings.HasPrefix(path.Clean(strings.ReplaceAll(relayed, `\`, "/"))+"/", "/hub/") {
		t.Fatalf("the hub's server was asked for %q", relayed)
	}
}

// checkFile fails unless the body is the stated range of a public file that the request names.
func checkFile(t *testing.T, w *httptest.ResponseRecorder, line string, public map[string][]byte) {
	asked, _ := url.ParseRequestURI(strings.Fields(line)[1])
	for name, content := range public {
		first, last, size := 0, len(content)-1, len(content)
		if w.Code == http.StatusPartialContent {
			_, _ = fmt.Sscanf(w.Header().Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &size)
		}
		named := strings.Contains(asked.Path, name) || strings.Contains(asked.Path, "webseed")
		if named && size == len(content) && last < size && bytes.Equal(w.Body.Bytes(), content[first:last+1]) {
			return
		}
	}
	t.Fatalf("status %d with %v and %d bytes is no part of the public file", w.Code, w.Header(), w.Body.Len())
}
