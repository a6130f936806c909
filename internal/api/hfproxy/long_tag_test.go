package hfproxy

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Since 2.8, huggingface_hub saves a file under the commit that it is told, and then returns the folder that is named after such a tag.
func TestATagOf64DigitsLeadsNoClientToAnEmptyFolder(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	hub := httptest.NewServer(http.NotFoundHandler())
	defer hub.Close()
	tag := strings.Repeat("b", 64)
	listing := source.Listing{
		Repo: "team/policy", Commit: strings.Repeat("a", 40), Published: &source.Publication{Tag: tag},
		Files: []source.Entry{{Path: "model.bin", Key: source.Key{Kind: source.SHA256, Digest: manifest.Hash{1}, Size: 1}}},
	}
	job, err := NewJob([]Release{{Listing: listing, Revisions: []string{tag}}}, hub.URL, nil, "", func(context.Context, string) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	defer job.Close()
	for version, want := range map[string]string{"1.32.0": listing.Commit, "2.7.0": listing.Commit, "2.8.0": tag, "2.10.0": tag, "3.0.0.dev0": tag} {
		got, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodHead, "/team/policy/resolve/"+tag+"/model.bin", nil)
		r.Header.Set("User-Agent", "unknown/None; hf_hub/"+version+"; python/3.12.0")
		job.ServeHTTP(got, r)
		// After a redirect, the client would go by the headers of the commit's address.
		if commit := got.Header().Get("X-Repo-Commit"); commit != want || want == tag && got.Code != http.StatusOK {
			t.Errorf("version %s gets status %d, and saves the file under %q", version, got.Code, commit)
		}
	}
}
