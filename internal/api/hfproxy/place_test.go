package hfproxy

import (
	"strings"
	"testing"
)

func TestARepositoryMayBeNamedLikeAVerb(t *testing.T) {
	for path, want := range map[string]string{
		"api/models/team/raw/refs": "team/raw", "api/models/team/tag/commits/main": "team/tag", "api/models/team/raw/auth-check": "team/raw",
		"api/models/gpt2/tree/refs/pr/1": "gpt2", "gpt2/raw/main/refs": "gpt2",
	} {
		if got := parsePlace(strings.Split(path, "/")).repo; got != want {
			t.Errorf("%s is about %s", path, got)
		}
	}
}
