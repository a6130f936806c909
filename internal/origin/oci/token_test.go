package oci

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAPullSecretGivesOnlyItsOwnRegistrysLogin(t *testing.T) {
	const secret = `{"credsStore": "absent", "auths": {
		"r.example:5000": {"username": "ann", "password": "a"}, "https://index.docker.io/v1/": {"auth": "Ym9iOmI="}}}`
	for repo, want := range map[string]string{"oci://r.example:5000/m": "ann", "oci://docker.io/org/m": "bob", "oci://r.example/m": ""} {
		token, ok := TokenFrom(t.Context(), []byte(secret), repo)
		if got := loginIn(token, repo).Username; got != want || ok != (want != "") || loginIn(token, "oci://other.example/m").Username != "" {
			t.Errorf("%s gets the login of %q", repo, got)
		}
	}
}

func TestTheLoginWithTheLongestMatchingPathIsUsed(t *testing.T) {
	config := []byte(`{"auths": {
		"r.example/a": {"username": "a"}, "https://r.example/v2/a/b/": {"username": "ab"}, "r.example:443/c": {"username": "c"},
		"r.example/d": {}, "https://r.example/v1/": {"username": "all"}, "r.example:5000/a/b/m": {"username": "port"},
		"s.example/x": {"username": "x"}, "s.example/y": {"username": "y"},
		"t.example": {"username": "bare"}, "http://t.example": {"username": "url"}, "t.example:443": {"username": "443"}}}`)
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	if err := os.WriteFile(filepath.Join(os.Getenv("DOCKER_CONFIG"), "config.json"), config, 0o600); err != nil {
		t.Fatal(err)
	}
	for repo, want := range map[string]string{
		"r.example/a": "a", "r.example/a/m": "a", "r.example/a/b/m": "ab", "r.example/a/bc": "a", "r.example/c/m": "c",
		"r.example/d/m": "all", "r.example/am": "all", "s.example/y/m": "y", "s.example/z": "x", "t.example/m": "bare", "u.example/a": "",
	} {
		repo = "oci://" + repo
		for range 20 {
			own, _ := Token(t.Context(), repo)
			secrets, _ := TokenFrom(t.Context(), config, repo)
			if loginIn(own, repo).Username != want || secrets != own {
				t.Errorf("%s gets %q, and from a pull secret %q", repo, own, secrets)
				break
			}
		}
	}
}
