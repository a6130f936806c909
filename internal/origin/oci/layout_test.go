package oci

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	spec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
)

func TestShardsOfAGGUFGetTheNamesByWhichTheyAreFound(t *testing.T) {
	for count, want := range map[int]string{1: "model.gguf:1 ", 2: "model-00001-of-00002.gguf:1 model-00002-of-00002.gguf:2 "} {
		var m spec.Manifest
		for i := range count {
			m.Layers = append(m.Layers, content.NewDescriptorFromBytes("application/vnd.docker.ai.gguf.v3", make([]byte, i+1)))
		}
		files, _, err := layOut(httpclient.Request{}, m)
		var got []byte
		for _, e := range files {
			got = fmt.Appendf(got, "%s:%d ", e.Path, e.Key.Size)
		}
		if string(got) != want {
			t.Errorf("the files are %s (%v)", got, err)
		}
	}
}

func TestALayerOfAnImageIsAnArchiveWhateverItsTitle(t *testing.T) {
	layer := content.NewDescriptorFromBytes(spec.MediaTypeImageLayer, []byte("bytes"))
	layer.Annotations = map[string]string{spec.AnnotationTitle: "model.safetensors"}
	for config, isImage := range map[string]bool{`{"rootfs":{"type":"layers"}}`: true, "{}": false} {
		m := spec.Manifest{Config: content.NewDescriptorFromBytes(spec.MediaTypeImageConfig, []byte(config)), Layers: []spec.Descriptor{layer}}
		if files, _, err := layOut(httpclient.Request{}, m); errcode.Is(err, errcode.Invalid) != isImage {
			t.Errorf("with the config %s, got %v, %v", config, files, err)
		}
	}
}

func TestALoginThatNamesTheUsualPortIsFound(t *testing.T) {
	config := []byte(`{"auths": {"r.example:443": {"auth": "Ym9iOmI="}}}`)
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	if err := os.WriteFile(filepath.Join(os.Getenv("DOCKER_CONFIG"), "config.json"), config, 0o600); err != nil {
		t.Fatal(err)
	}
	for repo, want := range map[string]string{"oci://r.example/m": "bob", "oci://r.example:5000/m": ""} {
		own, _ := Token(t.Context(), repo)
		secrets, _ := TokenFrom(t.Context(), config, repo)
		if loginIn(own, repo).Username != want || secrets != own {
			t.Errorf("%s gets %q, and from a pull secret %q", repo, own, secrets)
		}
	}
}
