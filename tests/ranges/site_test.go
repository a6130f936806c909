package ranges

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	model = "org/model"
	shard = "model.safetensors"
	size  = 32<<20 + 777
	mib   = 1 << 20
)

var weights = []hub.File{{Path: shard, Size: size, Content: "weights"}}

// site is a cluster whose first nodes have the model.
type site struct {
	*cluster.Cluster
	content []byte
	digest  string
}

func newSite(t *testing.T, holders int, repos ...hub.Repo) *site {
	if len(repos) == 0 {
		repos = []hub.Repo{{Name: model, Files: weights}}
	}
	s := &site{Cluster: cluster.New(t, 0, repos...)}
	s.digest = s.Hub.Versions(model, hub.DefaultBranch)[0].Files[0].SHA256
	var err error
	s.content, err = io.ReadAll(s.Hub.Open(s.digest))
	s.Must(err)
	for _, n := range s.Serve(holders) {
		user := n.User
		for _, token := range repos[0].Tokens {
			user = user.With("HF_TOKEN=" + token)
		}
		user.Run(0, "kettle", "pull", "--data", n.Data, model, "--copy", "--to", t.TempDir())
	}
	return s
}

// client asks one node's endpoint for the shard.
type client struct {
	*site
	node        *cluster.Node
	repo, token string
}

func (s *site) newClient(flags ...string) client {
	n := s.Me().Serve(flags...)
	s.Settle()
	return client{site: s, node: n, repo: model}
}

func (c client) get(start, end int) (*http.Response, error) {
	commit := c.Hub.Versions(c.repo, hub.DefaultBranch)[0].Commit
	r, err := http.NewRequestWithContext(c.Context(), http.MethodGet, c.node.URL+"/"+c.repo+"/resolve/"+commit+"/"+shard, nil)
	if err != nil {
		return nil, err
	}
	r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", start, end-1))
	if c.token != "" {
		r.Header.Set("Authorization", "Bearer "+c.token)
	}
	return web.Client.Do(r)
}

// status reads a range, and checks its bytes unless it is refused. Any goroutine may call it.
func (c client) status(start, end int) int {
	c.Helper()
	resp, err := c.get(start, end)
	if err != nil {
		c.Error(err)
		return 0
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode == http.StatusPartialContent && !bytes.Equal(body, c.content[start:end]) {
		c.Errorf("from %d to %d: %d wrong bytes, %v", start, end, len(body), err)
	}
	return resp.StatusCode
}

func (c client) read(start, end int) {
	c.Helper()
	if got := c.status(start, end); got != http.StatusPartialContent {
		c.Errorf("from %d to %d: status %d", start, end, got)
	}
}

// readInSteps reads one range after another.
func (c client) readInSteps(start, end, step int) {
	c.Helper()
	for ; start < end; start += step {
		c.read(start, min(start+step, end))
	}
}

// received returns the bytes that have come to the client's node.
func (c client) received() int { return int(c.counts().Total()) }

func (c client) counts() status.Bytes {
	var node status.Node
	c.Must(json.Unmarshal([]byte(c.node.Status()), &node))
	return node.Received
}

// stored returns the path of a node's sealed copy, or "".
func (s *site) stored(n *cluster.Node) string {
	paths, err := filepath.Glob(filepath.Join(n.Data, "store", "*", "*"+s.digest+"*.sealed"))
	if s.Must(err); len(paths) == 0 {
		return ""
	}
	return paths[0]
}

// damage changes one byte of a node's sealed copy.
func (s *site) damage(n *cluster.Node, offset int64) {
	s.Must(os.Chmod(s.stored(n), 0o644))
	file, err := os.OpenFile(s.stored(n), os.O_WRONLY, 0)
	s.Must(err)
	defer file.Close()
	_, err = file.WriteAt([]byte{^s.content[offset]}, offset)
	s.Must(err)
}

func (s *site) expectOneCopyFromTheHub() {
	s.Helper()
	if sent := s.Hub.Sent(cluster.Site); sent > size*13/10 {
		s.Errorf("the hub sent %d bytes of a file of %d", sent, size)
	}
}
