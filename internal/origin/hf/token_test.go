package hf

import (
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"testing"
)

func TestTokenOrder(t *testing.T) {
	home := newHome(t)
	steps := []struct{ variable, value, file string }{
		{"HOME", home, ".cache/huggingface/token"},
		{"XDG_CACHE_HOME", home + "/xdg", "xdg/huggingface/token"},
		{"HF_HOME", "~/hf", "hf/token"},
		{"HF_TOKEN_PATH", "${HOME}/named", "named"},
		{"HUGGING_FACE_HUB_TOKEN", "HUGGING_FACE_HUB_TOKEN", ""},
		{"HF_TOKEN", " HF_TOKEN\n", ""},
	}
	if FindLogin(t.Context()).Token != "" {
		t.Error("found a token where there is none")
	}
	for _, step := range steps {
		t.Setenv(step.variable, step.value)
		if step.file != "" {
			path := filepath.Join(home, step.file)
			must(t, os.MkdirAll(filepath.Dir(path), 0o700))
			must(t, os.WriteFile(path, []byte(step.variable+"\n"), 0o600))
		}
		if got := FindLogin(t.Context()).Token; got != step.variable {
			t.Errorf("%s did not override %q", step.variable, got)
		}
	}
}

// newHome gives the test a user who has set nothing, and has no hf command.
func newHome(t *testing.T) string {
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "HF_") || strings.HasPrefix(name, "HUGGING") {
			t.Setenv(name, "")
		}
	}
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("PATH", home)
	t.Setenv("XDG_CACHE_HOME", "")
	return home
}

func TestNoOtherAccountsTokenIsSent(t *testing.T) {
	const stored = "[oauth-work]\nhf_token = work\nexpires_at = 99999999999\n\n[oauth-old]\nhf_token = old\nexpires_at = 1\n"
	for _, c := range []struct {
		variable, value string
		hasClient       bool
		want            string
		trouble         bool
	}{
		{"HF_PROFILE", "work", true, "work", false},
		{"HF_PROFILE", "typo", true, "", true},
		{"HF_PROFILE", "work.typo", true, "", true},
		{"HF_PROFILE", "old", true, "renewed", false},
		{"HF_PROFILE", "old", false, "old", true},
		{"HF_OIDC_RESOURCE", "org/model", true, "renewed", false},
		{"HF_OIDC_RESOURCE", "org/model", false, "", true},
		{"HF_HUB_DISABLE_IMPLICIT_TOKEN", "yes", true, "", true},
		{"HF_HUB_DISABLE_IMPLICIT_TOKEN", "0", true, "personal", false},
		{"HF_TOKEN", "", true, "renewed", false},
	} {
		home := newHome(t)
		t.Setenv("HF_HOME", home)
		t.Setenv("HF_TOKEN", "personal")
		t.Setenv(c.variable, c.value)
		must(t, os.WriteFile(home+"/token", []byte("old"), 0o600))
		must(t, os.WriteFile(home+"/stored_tokens", []byte(stored), 0o600))
		if c.hasClient {
			must(t, os.WriteFile(home+"/hf", []byte("#!/bin/sh\n[ \"$*\" = 'auth token' ] && echo renewed && echo a hint\n"), 0o700))
		}
		if got := FindLogin(t.Context()); got.Token != c.want || (got.Trouble != "") != c.trouble {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}

func TestTheCacheIsWhereTheClientLooks(t *testing.T) {
	me, err := user.Current()
	must(t, err)
	for _, c := range []struct{ variable, value, want string }{
		{"HF_HOME", "", "/home/a/.cache/huggingface/hub"},
		{"HF_HOME", "~", "/home/a/hub"},
		{"HF_HOME", "$HOME/hf", "/home/a/hf/hub"},
		{"HF_HOME", "/$KETTLE_NEVER_SET/${SCRATCH}x", "/$KETTLE_NEVER_SET/scratchx/hub"},
		{"XDG_CACHE_HOME", "/$SCRATCH", "/scratch/huggingface/hub"},
		{"HUGGINGFACE_HUB_CACHE", "~/$SCRATCH", "/home/a/scratch"},
		{"HF_HUB_CACHE", "~" + me.Username + "/hub", filepath.Join(me.HomeDir, "hub")},
		{"HF_HUB_CACHE", "$TILDE/hub", "/home/a/hf/hub"},
		{"HF_HOME", "~kettle-no-such-user/hf", ""},
		{"HOME", "", filepath.Join(me.HomeDir, ".cache/huggingface/hub")},
	} {
		newHome(t)
		t.Setenv("HOME", "/home/a")
		t.Setenv("SCRATCH", "scratch")
		t.Setenv("TILDE", "~/hf")
		t.Setenv(c.variable, c.value)
		if got, err := CacheDir(); got != c.want {
			t.Errorf("%+v: got %s, %v", c, got, err)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
