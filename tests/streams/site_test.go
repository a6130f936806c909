package streams

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	model = "org/model"
	// The model is larger than what a program and the smallest window ask for at once, so a program that pauses holds up the download.
	shards, layers = 8, 32
	layerSize      = 4 << 20
	size           = layers * layerSize
	token          = "secret"
)

// noDisk are the flags of a machine that has room for no shard.
var noDisk = []string{"--quota", "4MiB", "--memory", "64MiB"}

// site is a cluster whose hub has the model.
type site struct {
	*cluster.Cluster
	python, folder string
	// target is what loaders open.
	target string
	// token is what the users have.
	token string
	// launcher, if set, is the command under which loaders begin.
	launcher []string
}

// newSite starts some machines that have the model. Change, if set, changes its repository.
func newSite(t *testing.T, holders int, change func(*hub.Repo)) *site {
	s := &site{python: os.Getenv("HUB_PYTHON"), folder: t.TempDir(), target: model, token: token}
	if s.python == "" {
		cluster.Missing(t, "HUB_PYTHON; see doc.go")
	}
	for shard := range shards {
		if err := os.WriteFile(filepath.Join(s.folder, fmt.Sprintf("model-%d.safetensors", shard)), makeShard(shard), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	repo, err := hub.ReadRepo(model, os.DirFS(s.folder))
	if change != nil {
		change(&repo)
	}
	s.Cluster = cluster.New(t, 0, repo)
	s.Must(err)
	for _, n := range s.Serve(holders) {
		s.on(n).Run(0, "kettle", "pull", model, "--copy", "--to", t.TempDir())
	}
	return s
}

// makeShard returns a safetensors file with two matrices of random bytes for each of its layers.
func makeShard(shard int) []byte {
	header, length := map[string]any{}, 0
	for layer := shard * layers / shards; layer < (shard+1)*layers/shards; layer++ {
		for _, name := range []string{"up", "down"} {
			offsets := []int{length, length + layerSize/2}
			header[fmt.Sprint(layer, ".", name)] = map[string]any{"dtype": "U8", "shape": []int{1024, layerSize / 2048}, "data_offsets": offsets}
			length = offsets[1]
		}
	}
	text, _ := json.Marshal(header)
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(shard)}).Read(data)
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(text))), text, data)
}

// join starts one more machine.
func (s *site) join(flags ...string) *cluster.Node {
	n := s.Me().Serve(flags...)
	s.Settle()
	return n
}

// on returns a user of one machine, who has the package and the token.
func (s *site) on(n *cluster.Node) cluster.User {
	source, err := filepath.Abs("../../python")
	s.Must(err)
	return s.Me().With("KETTLE_DATA="+n.Data, "PATH="+filepath.Dir(s.Me().Command("kettle").Path)+":"+os.Getenv("PATH"), "PYTHONPATH="+source,
		"PYTHONDONTWRITEBYTECODE=1", "OMP_NUM_THREADS=1", "HF_TOKEN="+s.token)
}

func (s *site) script(name string) string {
	path, err := filepath.Abs(name)
	s.Must(err)
	return path
}

// load runs load.py to its end.
func (s *site) load(u cluster.User, code int, target string, options ...string) cluster.Result {
	s.Helper()
	return u.Run(code, s.python, append([]string{s.script("load.py"), target, s.folder}, options...)...)
}

// loader is a load.py that pauses.
type loader struct {
	*site
	cmd    *exec.Cmd
	input  io.WriteCloser
	output *bufio.Scanner
}

// begin returns a loader that is about to open the model.
func (s *site) begin(n *cluster.Node, tensors int, options ...string) *loader {
	command := slices.Concat(s.launcher, []string{s.python, s.script("load.py"), s.target, s.folder, "--pause", fmt.Sprint(tensors)}, options)
	cmd := s.on(n).Command(command[0], command[1:]...)
	input, err := cmd.StdinPipe()
	s.Must(err)
	output, err := cmd.StdoutPipe()
	s.Must(err)
	cmd.Stderr = s.Output()
	s.Must(cmd.Start())
	s.Cleanup(func() { _ = cmd.Wait() }) // The test's end kills it.
	l := &loader{s, cmd, input, bufio.NewScanner(output)}
	l.await()
	return l
}

func (l *loader) resume() { _, _ = l.input.Write([]byte("\n")) }

// await reports whether the loader has paused again, and not ended.
func (l *loader) await() bool { return l.output.Scan() }

// step lets the loader go on to its next pause.
func (l *loader) step() {
	l.Helper()
	if l.resume(); !l.await() {
		l.Fatalf("the load has ended: %v", l.cmd.Wait())
	}
}

// finish lets some loaders go on together, and checks how they end.
func finish(code int, loaders ...*loader) {
	for _, l := range loaders {
		l.Must(l.input.Close())
	}
	for _, l := range loaders {
		l.Helper()
		for l.await() {
		}
		if _ = l.cmd.Wait(); l.cmd.ProcessState.ExitCode() != code {
			l.Errorf("a load has ended with %v, and not with exit %d", l.cmd.ProcessState, code)
		}
	}
}

// received returns how many copies of the model have come to a machine.
func (s *site) received(n *cluster.Node) float64 {
	var node status.Node
	s.Must(json.Unmarshal([]byte(n.Status()), &node))
	return float64(node.Received.Total()) / size
}

// stored returns the paths of a machine's sealed shards.
func (s *site) stored(n *cluster.Node) []string {
	paths, err := filepath.Glob(filepath.Join(n.Data, "store", "*", "*.sealed"))
	s.Must(err)
	return paths
}

// damage changes one byte in the middle of each of a machine's shards.
func (s *site) damage(n *cluster.Node) {
	for _, path := range s.stored(n) {
		s.Must(os.Chmod(path, 0o644))
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		s.Must(err)
		var b [1]byte
		_, err = file.ReadAt(b[:], size/shards/2)
		s.Must(err)
		_, err = file.WriteAt([]byte{^b[0]}, size/shards/2)
		s.Must(err)
		s.Must(file.Close())
	}
}

func (s *site) expectOneCopyFromTheHub() {
	s.Helper()
	if sent := s.Hub.Sent(cluster.Site); sent > size*13/10 {
		s.Errorf("the hub sent %.2f copies", float64(sent)/size)
	}
}
