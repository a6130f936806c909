package oci

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestALayerThatItsStoreLacksIsGoneOnlyIfItsVersionIs(t *testing.T) {
	store := httptest.NewServer(http.NotFoundHandler())
	defer store.Close()
	for manifestStatus, want := range map[int]errcode.Kind{
		http.StatusNotFound:           errcode.Changed,
		http.StatusOK:                 errcode.Unavailable,
		http.StatusServiceUnavailable: errcode.Unavailable,
	} {
		registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.Path, "/blobs/") {
				http.Redirect(w, r, store.URL, http.StatusTemporaryRedirect)
			} else {
				w.WriteHeader(manifestStatus)
			}
		}))
		t.Cleanup(registry.Close)
		host := registry.Listener.Addr().String()
		client := httpclient.New(httpclient.Config{Hub: &url.URL{Scheme: "http", Host: host}})
		t.Cleanup(client.Close)
		layer := source.Location{
			Repo: "oci://" + host + "/lab/model", Commit: strings.Repeat("a", 64),
			Entry: source.Entry{Path: "weights", Key: source.Key{Kind: source.SHA256, Size: 10}},
		}
		if _, err := New(client).Open(t.Context(), layer, "", 0, 10); !errcode.Is(err, want) {
			t.Errorf("with status %d for the manifest, the layer gave %v", manifestStatus, err)
		}
	}
}

func TestOnlyAnOutsideRegistryIsKeptFromInternalServers(t *testing.T) {
	const outside, inside = "oci://1.1.1.1", "oci://10.0.0.1" // Neither is sent anything.
	origins, err := source.ParseOrigins([]string{outside, inside})
	if err != nil {
		t.Fatal(err)
	}
	internal := httptest.NewServer(http.NotFoundHandler())
	defer internal.Close()
	client := httpclient.New(httpclient.Config{Hub: &url.URL{Scheme: "http", Host: "hub.invalid"}, Origins: origins})
	defer client.Close()
	for _, registry := range []string{outside, inside} {
		for _, confined := range []bool{false, true} {
			r, err := New(client).newRequest(registry+"/lab/model", confined)
			if err != nil {
				t.Fatal(err)
			}
			resp, err := client.Standard(r).Get(internal.URL) // as for a token service or a store that it has named
			if err == nil {
				_ = resp.Body.Close()
			}
			if errcode.Is(err, errcode.Denied) != (confined && registry == outside) || err != nil && !errcode.From(err).Local {
				t.Errorf("by %s, for a caller who is confined (%t): %v", registry, confined, err)
			}
		}
	}
}

func TestAHeadOfALayerProvesNoAccess(t *testing.T) {
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.Contains(r.URL.Path, "/manifests/"):
			_, _ = io.WriteString(w, `{"schemaVersion": 2, "layers": [{"mediaType": "application/octet-stream", "size": 7, "digest": "sha256:`+
				strings.Repeat("a", 64)+`", "annotations": {"org.opencontainers.image.title": "model.bin"}}]}`)
		case r.Method == http.MethodHead:
			w.Header().Set("Content-Length", "7")
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer registry.Close()
	client := httpclient.New(httpclient.Config{Hub: &url.URL{Scheme: "http", Host: "hub.invalid"}})
	defer client.Close()
	target := source.Target{Repo: "oci://" + registry.Listener.Addr().String() + "/lab/model"}
	login := source.RegistryTokenPrefix(target.Repo) + `{"Username": "pusher", "Password": "secret"}`
	if _, err := New(client).Lookup(t.Context(), target, login, nil); !errcode.Is(err, errcode.Denied) {
		t.Errorf("a caller who may not download the layer got %v", err)
	}
}
