package python

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

func TestAJobThatStreamsHoldsNoWeightsAndKeepsItsVersion(t *testing.T) {
	s := newSite(t, 2)
	script, err := filepath.Abs("streamed.py")
	s.Must(err)
	s.on(0).Run(0, s.python, "-c", `
import kettle, numpy, safetensors.numpy
state = {"w": numpy.ones(2), "unused": numpy.ones(1)}
files = {"config.json": b"{}", "pytorch_model.bin": b"the same", "part/model.safetensors": safetensors.numpy.save(state)}
kettle.publish_tensors(state, "team/job@first", files=files)
kettle.publish_tensors(state, "team/bare@first")
`)
	elsewhere := s.on(1).With("KETTLE_DATA=" + t.TempDir()) // The job must get --data.
	elsewhere.Run(0, "kettle", "run", "--data", s.Nodes[1].Data, "--stream", "team/job", "team/bare", "--", s.python, script)

	s.on(0).Run(0, "kettle", "publish", script, "team/text@first")
	if got := s.on(1).Run(2, "kettle", "run", "--stream", "team/text", "--", "true").Stderr; !strings.Contains(got, "no safetensors file") {
		t.Errorf("a release with no tensors gives %q", got)
	}
}

func enginesPython(t *testing.T) string {
	python := os.Getenv("ENGINES_PYTHON")
	if python == "" {
		t.Skip("set ENGINES_PYTHON; see doc.go")
	}
	return python
}

// engine runs a command on the last machine, for as long as the test may last.
func (s site) engine(variables []string, command ...string) {
	s.Helper()
	u := s.on(len(s.Nodes)-1).With("VLLM_TARGET_DEVICE=cpu", "VLLM_NO_USAGE_STATS=1", "VLLM_HOST_IP=127.0.0.1", "AWS_EC2_METADATA_DISABLED=true",
		"HF_HUB_DISABLE_TELEMETRY=1", "HF_ENDPOINT="+s.Nodes[len(s.Nodes)-1].URL, "PYTHONDONTWRITEBYTECODE=1")
	if output, err := u.With(variables...).Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		s.Errorf("%q with %q: %v\n%s", command, variables, err, output)
	}
}

func TestEnginesLoadWhatTheyWouldFromFiles(t *testing.T) {
	python := enginesPython(t)
	s, folder := newSite(t, 2), t.TempDir()
	script := s.script("engines.py")
	s.on(0).Run(0, s.python, script, "save", folder)
	job := []string{"kettle", "run", "--stream", "team/llama@1", "team/headed", "team/mistral", "team/experts@files", "--", python, script}
	var jobs sync.WaitGroup
	for _, run := range [][]string{{"vllm"}, {"vllm", "HF_HUB_OFFLINE=1"}, {"updates"}, {"updates", "VLLM_RELOAD_MODE=layerwise"}, {"sglang"}} {
		jobs.Go(func() { s.engine(run[1:], slices.Concat(job, []string{run[0], folder})...) })
	}
	jobs.Wait()
}

func TestEnginesChooseTheirOwnFilesOfEachOddLayout(t *testing.T) {
	python := enginesPython(t)
	folder, repos := oddLayouts(t)
	s, job := newSite(t, 1, repos...), []string{"kettle", "run", "--stream"}
	for _, repo := range repos {
		job = append(job, repo.Name)
	}
	s.engine(nil, append(job, "--", python, s.script("engines.py"), "layouts", folder)...)
}

func TestEnginesAndAllOtherWaysGiveTheSameLogits(t *testing.T) {
	python := enginesPython(t)
	s := newSite(t, 2)
	model := s.exampleModel()
	s.on(0).Run(0, "kettle", "publish", model, "team/model@1")
	s.engine(nil, "kettle", "run", "--stream", "team/model", "--", python, s.script("engines.py"), "logits", model)
}
