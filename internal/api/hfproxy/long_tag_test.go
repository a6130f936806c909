package hfproxy

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// huggingface_hub 2.10 saves a file under the commit that it is told, and then returns the folder that is named after such a tag.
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
	got := httptest.NewRecorder()
	job.ServeHTTP(got, httptest.NewRequest(http.MethodHead, "/team/policy/resolve/"+tag+"/model.bin", nil))
	var bug error
	if commit := got.Header().Get("X-Repo-Commit"); got.Code < http.StatusBadRequest && commit != tag {
		bug = fmt.Errorf("the file is saved under %q", commit)
	}
	knownissue.Expect(t, bug)
}
