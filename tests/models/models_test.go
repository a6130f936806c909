package models

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// forTransformers leaves out the same weights in other formats.
var forTransformers = []string{
	"--include", "*.safetensors", "--include", "*.json", "--include", "*.txt", "--include", "*.model", "--include", "*.jinja",
}

func TestTransformersGivesTheSameOutputThroughASite(t *testing.T) {
	for _, name := range []string{"MODELS", "MODELS_PYTHON", "MODELS_HUB"} {
		if os.Getenv(name) == "" {
			t.Skip("set " + name + "; see doc.go")
		}
	}
	for model := range strings.FieldsSeq(os.Getenv("MODELS")) {
		t.Run(model, func(t *testing.T) {
			throughASite(newSite(t, model, os.Getenv("MODELS_PYTHON"), os.Getenv("MODELS_HUB")))
		})
		t.Run(model+" by stream", func(t *testing.T) {
			byStream(newSite(t, model, os.Getenv("MODELS_PYTHON"), os.Getenv("MODELS_HUB")))
		})
	}
}

// throughASite has four machines ask for a model at once, each in its own way.
func throughASite(s *site) {
	want := s.output("without Kettle", s.user("HF_ENDPOINT="+s.hub, "HF_HUB_DISABLE_XET=1"), s.infer...)
	if s.Failed() {
		return
	}
	s.Logf("the output is %s", want)
	for range 4 {
		s.user().Serve("--hub", s.hub)
	}
	s.Settle()
	before := s.Hub.Counters(cluster.Site).Bytes

	same := func(way string, u cluster.User, command ...string) {
		if got := s.output(way, u, command...); got != want {
			s.Errorf("%s the output is %s", way, got)
		}
	}
	offline, online, job, client := s.user("HF_HUB_OFFLINE=1"), s.user("HF_ENDPOINT="+s.hub), s.user(), s.user("HF_ENDPOINT="+s.Nodes[3].URL)
	var machines sync.WaitGroup
	var size int64
	machines.Go(func() {
		s.output("the first pull", offline, s.kettle(0, "pull")...)
		size = sizeOfSnapshots(s.T, offline)
		same("from the cache, offline,", offline, s.infer...)
	})
	machines.Go(func() {
		s.output("the second pull", online, s.kettle(1, "pull")...)
		pulled := sizeOfSnapshots(s.T, online)
		same("from the cache, online,", online, s.infer...)
		if now := sizeOfSnapshots(s.T, online); now != pulled {
			s.Errorf("the pull put %d bytes in the cache, and transformers made that %d", pulled, now)
		}
	})
	machines.Go(func() { same("under run", job, slices.Concat(s.kettle(2, "run"), []string{"--"}, s.infer)...) })
	machines.Go(func() { same("through the endpoint", client, s.infer...) })
	machines.Wait()

	// A real hub tells nobody what it has sent, so the daemons' own count has to do there.
	fetched := max(s.originBytes(), s.Hub.Counters(cluster.Site).Bytes-before)
	copies := float64(fetched) / float64(size)
	if s.Logf("the site fetched %.3f copies of %d bytes", copies, size); fetched == 0 || copies > 1.3 {
		s.Error("that is not about one")
	}
}

// site is a cluster, and the hub that has its model.
type site struct {
	*cluster.Cluster
	model, hub, python string
	// folder has the model's files, if the lab's hub serves them.
	folder string
	infer  []string
}

// newSite takes the values of the variables in doc.go.
func newSite(t *testing.T, model, python, hub string) *site {
	s := &site{model: model, hub: hub, python: python, folder: filepath.Join(hub, model)}
	s.infer = s.script("infer.py")
	if strings.Contains(s.hub, "://") {
		s.Cluster = cluster.New(t, 0)
		return s
	}
	s.Cluster = cluster.New(t, 0, readRepo(t, model, os.DirFS(s.folder)))
	s.hub = strings.Replace(s.Hub.URL(cluster.Site), "127.0.0.1", "localhost", 1) // Python tells a hub from its CDN by the host.
	return s
}

// script returns the command that runs one of this package's scripts on the model.
func (s *site) script(name string) []string {
	path, _ := filepath.Abs(name)
	return []string{s.python, "-B", path, s.model}
}

func readRepo(t *testing.T, name string, folder fs.FS) hub.Repo {
	repo, err := hub.ReadRepo(name, folder)
	if err != nil {
		t.Fatal(err)
	}
	return repo
}

// user has an empty home, no token, and this machine's way to the internet.
func (s *site) user(variables ...string) cluster.User {
	for _, name := range []string{"HTTPS_PROXY", "https_proxy", "SSL_CERT_FILE", "SSL_CERT_DIR"} {
		if value := os.Getenv(name); value != "" {
			variables = append(variables, name+"="+value)
		}
	}
	return s.Me().With(variables...).With("KETTLE_HUB="+s.hub, "HF_HUB_DISABLE_PROGRESS_BARS=1", "HF_HUB_DISABLE_TELEMETRY=1")
}

func (s *site) kettle(node int, verb string) []string {
	return append([]string{"kettle", verb, "--data", s.Nodes[node].Data, s.model}, forTransformers...)
}

// output runs a command for as long as the test may last, since a model can be of any size.
func (s *site) output(what string, u cluster.User, command ...string) string {
	var stderr strings.Builder
	cmd, began := u.Command(command[0], command[1:]...), time.Now()
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if s.Logf("%s: %.1f s", what, time.Since(began).Seconds()); err != nil {
		s.Errorf("%s: %v\n%s", what, err, &stderr)
	}
	return strings.TrimSpace(string(stdout))
}

func (s *site) status(n *cluster.Node) (node status.Node) {
	s.Must(json.Unmarshal([]byte(n.Status()), &node))
	return node
}

func (s *site) originBytes() (total int64) {
	for _, n := range s.Nodes {
		node := s.status(n)
		total += node.Received.Origin + node.Counts.OriginWasted
	}
	return total
}

// sizeOfSnapshots adds up the files that the hub's client finds in a user's cache.
func sizeOfSnapshots(t *testing.T, u cluster.User) (total int64) {
	err := filepath.WalkDir(filepath.Join(u.Home, ".cache", "huggingface", "hub"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(path, "/snapshots/") {
			return err
		}
		info, err := os.Stat(path)
		if err == nil {
			total += info.Size()
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
	return total
}
