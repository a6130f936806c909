package source

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

func TestEachSpellingOfAnArtifactIsOneTarget(t *testing.T) {
	digest, gitCommit := strings.Repeat("ab", 32), strings.Repeat("cd", 20)
	for text, want := range map[string]string{
		"oci://r.example/a/b-c":                    "oci://r.example/a/b-c:latest",
		"OCI://R.Example:443/a:V1.0":               "oci://r.example/a:V1.0",
		"oci://[::1]:5000/a@v1":                    "oci://[::1]:5000/a:v1",
		"oci://r.example/a:v1@sha256:" + digest:    "oci://r.example/a@sha256:" + digest,
		"oci://r.example/a@" + digest:              "oci://r.example/a@sha256:" + digest,
		"oci://r.example/a:" + digest:              "oci://r.example/a:" + digest,
		"oci://r.example/a@refs/tags/" + gitCommit: "oci://r.example/a:" + gitCommit,
	} {
		got, err := ParseTarget(text)
		again, _ := ParseTarget(got.String())
		if err != nil || got.String() != want || again != got || got.NamesCommit() != strings.Contains(want, "@") || Namespace(got.Repo) != "" {
			t.Errorf("%s is %#v, %v", text, got, err)
		}
	}
}

func TestABadAddressSaysWhatWorksAndKeepsItsSecret(t *testing.T) {
	for text, want := range map[string]string{
		"oci://r.example":              "HOST/REPOSITORY",
		"oci:///a":                     "host",
		"oci://r.example/Model":        "lower-case",
		"oci://r.example/a/../b":       "lower-case",
		"oci://r.example/a:":           "a tag is",
		"oci://r.example/a:v1?x":       "a tag is",
		"oci://r.example/a@sha256:abc": "64",
		"oci://me:s3cret@r.example/a":  "docker login",
		"gs://me:s3cret@bucket/a":      "s3://BUCKET/PREFIX, oci://HOST",
	} {
		_, err := ParseTarget(text)
		if !errcode.Is(err, errcode.Invalid) || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "s3cret") {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

func TestATokenIsOnlyForItsOwnOrigin(t *testing.T) {
	hub, registry, other := Target{Repo: "org/a"}, Target{Repo: "oci://r.example/a"}, Target{Repo: "oci://r.example:5000/a"}
	tokens := map[Target]string{hub: "hf_token", registry: RegistryTokenPrefix(registry.Repo) + "{}", other: RegistryTokenPrefix(other.Repo) + "{}"}
	for owner, token := range tokens {
		for target := range tokens {
			if got := target.OwnToken(token); (got == token) != (target == owner) {
				t.Errorf("%s gets %q of the token for %s", target, got, owner)
			}
		}
	}
}

func TestOnlyARegistryOnLoopbackMaySpeakPlainHTTP(t *testing.T) {
	for host, plain := range map[string]bool{
		"localhost:5000": true, "127.0.0.2": true, "[::1]:80": true, "192.0.2.1:80": false, "localhost.example": false,
	} {
		if got := RegistryServer(host); strings.HasPrefix(got, "http://") != plain {
			t.Errorf("%s is at %s", host, got)
		}
	}
}
