package hf

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTokenOrder(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	steps := []struct{ variable, value, file string }{
		{"HOME", home, ".cache/huggingface/token"},
		{"XDG_CACHE_HOME", home + "/xdg", "xdg/huggingface/token"},
		{"HF_HOME", "~/hf", "hf/token"},
		{"HF_TOKEN_PATH", home + "/named", "named"},
		{"HUGGING_FACE_HUB_TOKEN", "HUGGING_FACE_HUB_TOKEN", ""},
		{"HF_TOKEN", " HF_TOKEN\n", ""},
	}
	for _, step := range steps[1:] {
		t.Setenv(step.variable, "")
	}
	if Token() != "" {
		t.Error("found a token where there is none")
	}
	for _, step := range steps {
		t.Setenv(step.variable, step.value)
		if step.file != "" {
			path := filepath.Join(home, step.file)
			must(t, os.MkdirAll(filepath.Dir(path), 0o700))
			must(t, os.WriteFile(path, []byte(step.variable+"\n"), 0o600))
		}
		if got := Token(); got != step.variable {
			t.Errorf("%s did not override %q", step.variable, got)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
