package python

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// site has the package installed.
type site struct {
	*cluster.Cluster
	python, source, installed string
}

func hubPython(t *testing.T) string {
	python := os.Getenv("HUB_PYTHON")
	if python == "" {
		t.Skip("set HUB_PYTHON; see doc.go")
	}
	return python
}

func newSite(t *testing.T, size int, repos ...hub.Repo) site {
	s := site{python: hubPython(t)}
	model := hub.Repo{Name: "org/model", Files: []hub.File{{Path: "model.safetensors", Size: 2 << 20}}}
	s.Cluster, s.source, s.installed = cluster.New(t, 0, append(repos, model)...), t.TempDir(), t.TempDir()
	for range size {
		s.Me().Serve("--namespace", "team")
	}
	s.Must(os.CopyFS(s.source, os.DirFS("../../python")))
	s.Me().Run(0, s.python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--target", s.installed, s.source)
	s.Settle()
	return s
}

// script returns the whole path of one of this folder's programs.
func (s site) script(name string) string {
	path, err := filepath.Abs(name)
	s.Must(err)
	return path
}

// on returns a user of one machine.
func (s site) on(machine int) cluster.User {
	n := s.Nodes[machine]
	return s.Me().With("KETTLE_DATA="+n.Data, "PATH="+filepath.Dir(n.Command("kettle").Path)+":"+os.Getenv("PATH"),
		"PYTHONPATH="+s.installed, "OMP_NUM_THREADS=1", "GLOO_SOCKET_IFNAME=lo", "PET_LOCAL_ADDR=127.0.0.1")
}

// exampleModel returns a folder with the model that doc.go describes.
func (s site) exampleModel() string {
	model := s.TempDir()
	save := exec.CommandContext(s.Context(), s.python, append([]string{"-B", "model.py", model}, strings.Fields(os.Getenv("EXAMPLE_MODEL"))...)...)
	save.Env, save.Stderr = append(os.Environ(), "HF_HOME="+s.TempDir()), s.Output()
	s.Must(save.Run())
	return model
}

func TestEachFunctionOfThePackage(t *testing.T) {
	s := newSite(t, 2)
	script, err := filepath.Abs("calls.py")
	s.Must(err)
	s.on(0).Run(0, s.python, "-W", "error", script)
	s.Await("nothing is held any more", func() bool { return !strings.Contains(s.on(0).Run(0, "kettle", "ls").Stdout, "held") })
}

func TestAWatchLoopIsNeverMisled(t *testing.T) {
	s := newSite(t, 2)
	s.Me().Serve("--namespace", "team", "--spot", "--quota", "5MiB")
	s.Settle()
	script, err := filepath.Abs("watch.py")
	s.Must(err)
	s.on(2).Run(0, s.python, "-W", "error", script, s.Nodes[0].Data)
}

func TestTwoWorkersLoadWhatTwoRanksHaveTrained(t *testing.T) {
	s := newSite(t, 3)
	model := s.exampleModel()
	var outputs []string
	for machine := 1; machine <= 2; machine++ {
		output, err := os.Create(filepath.Join(t.TempDir(), "output"))
		s.Must(err)
		worker := s.on(machine).Command(s.python, filepath.Join(s.source, "examples/worker.py"))
		worker.Stdout, worker.Stderr = output, t.Output()
		s.Must(errors.Join(worker.Start(), output.Close()))
		t.Cleanup(func() { _ = worker.Wait() }) // The test's end kills it.
		outputs = append(outputs, output.Name())
	}
	trained := strings.Split(s.on(0).Run(0, filepath.Join(filepath.Dir(s.python), "torchrun"),
		"--standalone", "--nproc-per-node", "2", filepath.Join(s.source, "examples/trainer.py"), model).Stdout, "\n")
	if len(trained) != 3 || trained[1][len("step-2"):] == trained[2][len("step-3"):] {
		t.Fatalf("the trainer printed %q", trained)
	}
	for _, output := range outputs {
		var loaded []string
		s.Await("a worker has loaded the last step", func() bool {
			text, err := os.ReadFile(output)
			s.Must(err)
			loaded = strings.Split(strings.TrimSpace(string(text)), "\n")
			return strings.Contains(string(text), "step-3")
		})
		if !slices.Equal(loaded, trained[len(trained)-len(loaded):]) { // One that starts late begins at the latest step.
			t.Errorf("a worker's model gives %q, and the trainer's %q", loaded, trained)
		}
	}
}
