package origin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func inRegistry(server string) source.Target {
	return source.Target{Repo: strings.Replace(server, "http:", "oci:", 1) + "/lab/model"}
}

func TestATokenServicesPauseIsKept(t *testing.T) {
	service := serve(t, answer(http.StatusTooManyRequests, "", "Retry-After", "60"))
	registry := serve(t, answer(http.StatusUnauthorized, "", "Www-Authenticate", `Bearer realm="`+service+`"`))
	_, err := newClient(t, "http://hub.invalid").Lookup(t.Context(), inRegistry(registry), "", nil)
	if wantKind(t, err, errcode.Throttled); errcode.From(err).RetryAfter != time.Minute {
		t.Errorf("the pause is %v", errcode.From(err).RetryAfter)
	}
}

func TestOllamasNamedLayersAndDockersUnnamedShardsBecomeFiles(t *testing.T) {
	var layers []string
	for i, fields := range []string{
		`ollama.image.tensor","name":"encoder/embed.weight`, `ollama.image.json","name":"config.json`, `ollama.image.draft`,
		`docker.ai.safetensors`, `docker.ai.safetensors`,
	} {
		layers = append(layers, fmt.Sprintf(`{"digest":"sha256:%064d","size":9,"mediaType":"application/vnd.%s"}`, i+1, fields))
	}
	mux := http.NewServeMux()
	mux.Handle("/v2/lab/model/manifests/", answer(200, `{"schemaVersion":2,"layers":[`+strings.Join(layers, ",")+`]}`))
	mux.Handle("/v2/lab/model/blobs/", answer(200, "", "Content-Length", "9"))
	l := lookup(t, newClient(t, "http://hub.invalid"), inRegistry(serve(t, mux.ServeHTTP)))
	var got []string
	for _, e := range l.Files {
		got = append(got, e.Path)
	}
	want := []string{"config.json", "draft.gguf", "encoder/embed.weight", "model-00001-of-00002.safetensors", "model-00002-of-00002.safetensors"}
	if !slices.Equal(got, want) || len(l.Unfit) > 0 {
		t.Errorf("the files are %v, without %v", got, l.Unfit)
	}
}
