//go:build linux

package addresses

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAFileBehindASecretQueryIsOnlyForThoseWhoKnowIt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("ticket") != "right" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		if r.URL.Path == "/tagged.bin" {
			w.Header().Set("ETag", `"1"`)
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(strings.Repeat(r.URL.Path, 200_000)))
	}))
	t.Cleanup(server.Close)
	c := cluster.New(t, 0)
	nodes := c.Serve(2)
	c.Found()
	for _, url := range []string{server.URL + "/tagged.bin", server.URL + "/untagged.bin"} {
		for _, n := range nodes {
			file := n.Run(0, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), url+"?ticket=right").Stdout
			id := strings.Fields(n.Run(0, "kettle", "hash", file).Stdout)[0]
			n.Run(3, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), id)
			n.Run(3, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), id[:12])
			n.Run(4, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), url+"?ticket=wrong")
		}
	}
}

// servePublic returns the URL of a file with a strong ETag, and the count of the bytes that its server sends.
// Under any other path, it needs a query.
func servePublic(t *testing.T, content string) (url string, sent *atomic.Int64) {
	sent = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/a.bin" && r.URL.RawQuery == "" {
			http.NotFound(w, r)
			return
		}
		answer := httptest.NewRecorder()
		answer.Header().Set("ETag", `"1"`)
		http.ServeContent(answer, r, "a.bin", time.Time{}, strings.NewReader(content))
		sent.Add(int64(answer.Body.Len()))
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	}))
	t.Cleanup(server.Close)
	return server.URL + "/a.bin", sent
}

func TestTheStartOfItsIdentifierNamesAPublicFileFromAURLWithAQuery(t *testing.T) {
	url, _ := servePublic(t, "weights")
	n := cluster.New(t, 0).Serve(1)[0]
	file := n.Run(0, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), url+"?from=docs").Stdout
	id := strings.Fields(n.Run(0, "kettle", "hash", file).Stdout)[0]
	n.Run(0, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), id[:12])
	n.Run(0, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), id[:7])
}

func TestAURLCostsOneCopyWithAndWithoutItsDigest(t *testing.T) {
	content := strings.Repeat("weights", 300_000)
	url, sent := servePublic(t, content)
	for i, n := range cluster.New(t, 0).Serve(2) {
		n.Run(0, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), url+[]string{"", fmt.Sprintf("#sha256=%x", sha256.Sum256([]byte(content)))}[i])
	}
	var bug error
	if sent.Load() > int64(len(content))*13/10 {
		bug = fmt.Errorf("the server sent %d bytes of a file of %d", sent.Load(), len(content))
	}
	knownissue.Expect(t, bug)
}

func TestAFileCostsOneCopyUnderTwoQueriesThatMayBeSecrets(t *testing.T) {
	content := strings.Repeat("weights", 300_000)
	url, sent := servePublic(t, content)
	for i, n := range cluster.New(t, 0).Serve(2) {
		before := sent.Load()
		said := n.Run(0, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), fmt.Sprintf("%s2?x=%d#sha256=%x", url, i, sha256.Sum256([]byte(content)))).Stderr
		if sent.Load()-before >= int64(len(content)) && strings.Contains(said, " 0% from the origin)") || !strings.Contains(said, "kettle publish") {
			t.Errorf("the pull hides its cost, or that its identifier is of no use: %s", said)
		}
	}
	var bug error
	if sent.Load() > int64(len(content))*13/10 {
		bug = fmt.Errorf("the server sent %d bytes of a file of %d", sent.Load(), len(content))
	}
	knownissue.Expect(t, bug)
}

func TestAHEADOpensNoPresignedFile(t *testing.T) {
	content := strings.Repeat("weights", 300_000)
	var open atomic.Bool
	var downloads atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.FormValue("X-Amz-Signature") == "" && !open.Load() {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		if first, last, _ := strings.Cut(strings.TrimPrefix(r.Header.Get("Range"), "bytes="), "-"); r.Method == http.MethodGet && first != last {
			downloads.Add(1)
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader(content))
	}))
	t.Cleanup(server.Close)
	c := cluster.New(t, 0)
	nodes := c.Serve(2)
	c.Found()
	pull := func(n *cluster.Node, code int, target string) string {
		return n.Run(code, "kettle", "pull", "--data", n.Data, "--to", t.TempDir(), target).Stdout
	}
	url := server.URL + "/a.bin"
	id := strings.Fields(nodes[0].Run(0, "kettle", "hash", pull(nodes[0], 0, url+"?X-Amz-Credential=me&X-Amz-Signature=right")).Stdout)[0]
	for _, n := range nodes {
		pull(n, 4, url)
		pull(n, 3, id)
	}
	open.Store(true)
	downloads.Store(0)
	for _, n := range nodes {
		pull(n, 0, url)
		pull(n, 0, id)
	}
	if downloads.Load() > 0 {
		t.Error("the file was fetched again, although one byte shows that it needs no signature")
	}
}
