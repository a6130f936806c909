package node_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAStartClosesAllOfTheDataFolderThatUsersDoNotNeed(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	n.stop()
	names := []string{"settings.json", "store/secret", "of-a-later-release"}
	for _, name := range names {
		f := must(os.OpenFile(filepath.Join(n.cfg.Data, name), os.O_CREATE, 0))
		f.Chmod(0o644)
		f.Close()
	}
	n.start()
	for _, name := range names {
		if mode := must(os.Stat(filepath.Join(n.cfg.Data, name))).Mode(); mode != 0o600 {
			t.Errorf("%s has mode %v", name, mode)
		}
	}
}

func TestAURLsListingIsDatedByItsServer(t *testing.T) {
	t.Parallel()
	const behind = 30 * time.Minute
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", time.Now().Add(-behind).UTC().Format(http.TimeFormat))
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("weights"))
	}))
	t.Cleanup(server.Close)
	n := startSite(t, repo(config), 1).nodes[0]
	if taken := must(n.tryPull(t.Context(), server.URL+"/model.bin", "")).listing.Taken; time.Since(taken).Round(behind) != behind {
		t.Errorf("the listing is dated %v ago", time.Since(taken))
	}
}
