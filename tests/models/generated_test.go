package models

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

const generated = "org/tiny"

func TestRealClientsLoadAGeneratedModel(t *testing.T) {
	python, folder := os.Getenv("HUB_PYTHON"), t.TempDir()
	if python == "" {
		cluster.Missing(t, "HUB_PYTHON; see doc.go")
	}
	generate := exec.CommandContext(t.Context(), python, "-B", "generate.py", filepath.Join(folder, generated))
	generate.Env = []string{"HOME=" + t.TempDir(), "HF_HUB_OFFLINE=1"}
	if out, err := generate.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for name, test := range map[string]func(*site){"transformers": throughASite, "llama.cpp": withLlama, "ranges": readAStage, "stream": byStream} {
		t.Run(name, func(t *testing.T) { test(newSite(t, generated, python, folder)) })
	}
}

// withLlama has llama.cpp find the model by its name. The hub has no list of refs, as some mirrors have none.
func withLlama(s *site) {
	llama := []string{
		filepath.Join(filepath.Dir(s.python), "llama-completion"),
		"--prompt", "tea", "--predict", "24", "--ignore-eos", "--temp", "0", "--threads", "1", "-no-cnv",
		"--prompt-cache", "state", "--prompt-cache-all",
	}
	// The saved state has the tokens, and every layer's keys and values. The printed text sometimes lacks its end.
	state := func(way string, u cluster.User, command ...string) string {
		s.output(way, u, command...)
		saved, err := os.ReadFile(filepath.Join(u.Home, "state"))
		s.Must(err)
		return string(saved)
	}
	want := state("without Kettle", s.user(), append(llama, "--offline", "--model", filepath.Join(s.folder, "tiny-F32.gguf"))...)
	first, second := s.user().Serve("--hub", s.hub), s.user().Serve("--hub", s.hub)
	s.Settle()
	llama = append(llama, "-hf", s.model+":F32")
	for way, command := range map[string][]string{
		"through the endpoint": llama,
		"under run":            slices.Concat([]string{"kettle", "run", "--data", second.Data, s.model, "--include", "*.gguf", "--"}, llama),
	} {
		if got := state(way, s.user("HF_ENDPOINT="+first.URL), command...); got != want || want == "" {
			s.Errorf("%s the state differs: it has %d bytes, and without Kettle %d", way, len(got), len(want))
		}
	}
	if sent, size := s.Hub.Sent(cluster.Site), s.sizeOf("*.gguf"); sent < size || sent > size*13/10 {
		s.Errorf("the hub sent %d bytes for a file of %d", sent, size)
	}
}

// byStream loads the model on one machine from the hub, and then on another that has no room for a shard.
func byStream(s *site) {
	want := s.output("from files", s.user("HF_ENDPOINT="+s.hub, "HF_HUB_DISABLE_XET=1"), s.infer...)
	source, err := filepath.Abs("../../python")
	s.Must(err)
	for _, quota := range []string{"0", "4MiB"} {
		n := s.user().Serve("--hub", s.hub, "--quota", quota)
		s.Settle()
		u := s.user("KETTLE_DATA="+n.Data, "PYTHONPATH="+source, "PATH="+filepath.Dir(n.Command("kettle").Path), "HF_HUB_OFFLINE=1")
		if got := s.output("by stream, with a quota of "+quota, u, append(s.infer, "--stream")...); got != want || want == "" {
			s.Errorf("with a quota of %s the output is %s, and from files %s", quota, got, want)
		}
	}
}

// readAStage reads a quarter of the layers on a machine that has no room for a shard.
func readAStage(s *site) {
	stage := func(endpoint string, layers ...string) string {
		return s.output(fmt.Sprint("layers ", layers), s.user("HF_ENDPOINT="+endpoint), append(s.script("stage.py"), layers...)...)
	}
	want := stage(s.hub, "3", "4", "5")
	s.user().Serve("--hub", s.hub)
	small := s.user().Serve("--hub", s.hub, "--quota", "4MiB")
	s.Settle()
	s.output("the pull", s.user(), s.kettle(0, "pull")...)

	stage(small.URL)
	headers := s.status(small).Received.Total()
	if size := s.sizeOf("*.safetensors"); headers > size/100 {
		s.Errorf("the headers of %d bytes moved %d", size, headers)
	}
	if got := stage(small.URL, "3", "4", "5"); got != want {
		s.Fatalf("the tensors are %s, and at the hub %s", got, want)
	}
	var tensors int64
	fmt.Sscan(want, &tensors)
	if moved := s.status(small).Received.Total() - headers; tensors == 0 || moved > tensors*12/10 {
		s.Errorf("tensors of %d bytes moved %d", tensors, moved)
	}
}

func (s *site) sizeOf(pattern string) (total int64) {
	paths, err := filepath.Glob(filepath.Join(s.folder, pattern))
	s.Must(err)
	for _, path := range paths {
		info, err := os.Stat(path)
		s.Must(err)
		total += info.Size()
	}
	return total
}
