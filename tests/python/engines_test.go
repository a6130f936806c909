package python

import (
	"os"
	"path/filepath"
	"strings"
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

func TestEachEngineLoadsWhatItWouldFromFiles(t *testing.T) {
	python := os.Getenv("ENGINES_PYTHON")
	if python == "" {
		t.Skip("set ENGINES_PYTHON; see doc.go")
	}
	s, folder := newSite(t, 2), t.TempDir()
	script, err := filepath.Abs("engines.py")
	s.Must(err)
	s.on(0).Run(0, python, script, "save", folder)
	for _, engine := range []string{"vllm", "sglang"} {
		job := s.on(1).With("VLLM_TARGET_DEVICE=cpu", "VLLM_NO_USAGE_STATS=1", "VLLM_HOST_IP=127.0.0.1", "AWS_EC2_METADATA_DISABLED=true").
			Command("kettle", "run", "--stream", "team/llama@1", "--", python, script, engine, folder)
		if output, err := job.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", engine, err, output)
		}
	}
}
