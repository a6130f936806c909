//go:build linux

package listings

import (
	"bytes"
	"crypto/sha3"
	"encoding/hex"
	"encoding/json"
	"hash"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source/xet"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

// xetHub is a hub with one repository in Xet's second format. Each file is named for whoever made its hash.
type xetHub struct {
	files map[string][]byte
	tree  []map[string]any
	// flip has it damage the next response, and status, if set, is all that it answers.
	flip   atomic.Bool
	status atomic.Int32
}

func startXetHub(t *testing.T, hashes map[string]hash.Hash) (*xetHub, *cluster.Node) {
	h := &xetHub{files: map[string][]byte{}}
	for name, sum := range hashes {
		h.files[name] = sha3.SumSHAKE128([]byte(name), 6<<20)
		sum.Write(h.files[name])
		h.tree = append(h.tree, map[string]any{
			"type": "file", "path": name, "size": len(h.files[name]), "oid": strings.Repeat("0", 40), "xetHash": hex.EncodeToString(sum.Sum(nil)),
		})
	}
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return h, cluster.New(t, 0).Me().Serve("--hub", server.URL)
}

func (h *xetHub) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch content := h.files[path.Base(r.URL.Path)]; {
	case h.status.Load() != 0:
		w.WriteHeader(int(h.status.Load()))
	case strings.Contains(r.URL.Path, "/tree/"):
		_ = json.NewEncoder(w).Encode(h.tree)
	case content == nil:
		_ = json.NewEncoder(w).Encode(map[string]any{"sha": strings.Repeat("a", 40), "private": false})
	case r.Method == http.MethodGet && strings.HasPrefix(r.Header.Get("Range"), "bytes=0-") && h.flip.Swap(false):
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(append([]byte{^content[0]}, content[1:]...)))
	default:
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}
}

func TestAFileWithOnlyAXetHashIsHeldToIt(t *testing.T) {
	wrong := xet.New()
	wrong.Write([]byte("something else"))
	h, n := startXetHub(t, map[string]hash.Hash{"python.bin": xet.New(), "javascript.bin": xet.NewEarly(), "wrong.bin": wrong})
	h.flip.Store(true)
	snapshot := n.Run(0, "kettle", "pull", "--data", n.Data, "org/model", "--exclude", "wrong.bin").Stdout
	for _, name := range []string{"python.bin", "javascript.bin"} {
		if got, _ := os.ReadFile(filepath.Join(snapshot, name)); !bytes.Equal(got, h.files[name]) || h.flip.Load() {
			t.Errorf("%s is not the hub's, or no bit was flipped", name)
		}
	}
	const wrongDigest = 8
	n.Run(wrongDigest, "kettle", "pull", "--data", n.Data, "org/model", "wrong.bin", "--to", "out")
}

func TestAnOddPathRefusesOnlyThePullsThatChooseIt(t *testing.T) {
	h, n := startXetHub(t, map[string]hash.Hash{"fine.bin": xet.New(), "../outside": xet.New(), "sub/.git/config": xet.New()})
	const invalid = 2
	if said := n.Run(invalid, "kettle", "pull", "--data", n.Data, "org/model", "--to", "out").Stderr; !strings.Contains(said, "--exclude") {
		t.Errorf("the pull said: %s", said)
	}
	n.Run(0, "kettle", "pull", "--data", n.Data, "org/model", "--include", "*.bin", "--to", "out")

	// The endpoint passes no part off as the whole, and denies no file.
	get := func(path string) (int, string) {
		resp, err := web.Client.Get(n.URL + path)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		text, _ := io.ReadAll(resp.Body)
		return resp.StatusCode, string(text)
	}
	if status, tree := get("/api/models/org/model/tree/main?recursive=true"); status == http.StatusOK && !strings.Contains(tree, "sub/.git/config") {
		t.Errorf("the tree is %s", tree)
	}
	if status, text := get("/org/model/resolve/main/sub/.git/config"); status == http.StatusNotFound {
		t.Errorf("the answer is %s", text)
	}

	// Nor does a listing from the disk, in an outage or by a pin. An identifier names only the files that were chosen.
	n.Run(0, "kettle", "pull", "--data", n.Data, n.Run(0, "kettle", "hash", "out").Stdout, "--to", "same")
	n.Run(0, "kettle", "pin", "--data", n.Data, "org/model")
	for _, status := range []int32{0, http.StatusServiceUnavailable, http.StatusNotFound} {
		h.status.Store(status)
		n.Stop()
		n.Boot()
		n.Run(invalid, "kettle", "pull", "--data", n.Data, "org/model", "--to", "out")
		n.Run(invalid, "kettle", "run", "--data", n.Data, "org/model", "--", "true")
		n.Run(0, "kettle", "run", "--data", n.Data, "org/model", "--include", "*.bin", "--", "true")
	}
}
