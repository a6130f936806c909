//go:build linux

package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
)

// listedRepo is an entry of the hub's list of models.
type listedRepo struct {
	ID       string    `json:"id"`
	Commit   string    `json:"sha,omitempty"`
	Created  time.Time `json:"createdAt"`
	Modified time.Time `json:"lastModified"`
}

// listingHub stands before the site's hub, and serves a list of models two to a page. Without a list, it fails.
func (s *site) listingHub(list *atomic.Pointer[[]listedRepo]) string {
	behind, err := url.Parse(s.hub.URL(siteName))
	s.check(err)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(behind))
	mux.HandleFunc("/api/models", func(w http.ResponseWriter, r *http.Request) {
		repos := list.Load()
		if repos == nil || r.FormValue("author") != "org" {
			http.Error(w, "down", http.StatusServiceUnavailable)
			return
		}
		first, _ := strconv.Atoi(r.FormValue("cursor"))
		end := min(first+2, len(*repos))
		if end < len(*repos) {
			w.Header().Set("Link", fmt.Sprintf(`<http://%s/api/models?author=org&cursor=%d>; rel="next"`, r.Host, end))
		}
		_ = json.NewEncoder(w).Encode((*repos)[min(first, end):end])
	})
	server := httptest.NewServer(mux)
	s.Cleanup(server.Close)
	return server.URL
}

func TestFollowingAnOrganisation(t *testing.T) {
	var repos []hub.Repo
	for _, name := range []string{"m-old", "m-recent", "m-archived", "other", "m-new", "m-mirrored"} {
		repos = append(repos, repo("org/"+name, 1, 1000))
	}
	s := newSite(t, 0, nil, repos...)
	var list atomic.Pointer[[]listedRepo]
	s.flags = []string{"--hub", s.listingHub(&list)}
	s.addNode().start()
	s.addNode().start()
	s.awaitWhole()
	const day = 24 * time.Hour
	entry := func(name string, created, modified time.Duration) listedRepo {
		commit := s.hub.Versions("org/"+name, hub.DefaultBranch)[0].Commit
		return listedRepo{"org/" + name, commit, time.Now().Add(-created), time.Now().Add(-modified)}
	}
	everywhere := func(name string) {
		for _, n := range s.nodes {
			s.await(name+" is prefetched", func() bool { return strings.Contains(n.run(0, "ls"), name+"@main") })
		}
	}
	s.contains(s.nodes[0].run(2, "prefetch", "org/", "--all"), "--follow")

	list.Store(&[]listedRepo{entry("m-old", 90*day, 9*day), entry("m-recent", day, day)})
	follower := s.launch(s.nodes[0].command("prefetch", "org/m-*", "--all", "--follow", "--since", "2d", "--interval", "50ms"))
	everywhere("org/m-recent")
	list.Store(nil)
	s.await("the outage is reported", func() bool { return strings.Contains(follower.output.String(), "Waiting: ") })

	edited, mirrored := entry("m-old", 90*day, 0), entry("m-mirrored", 0, 0)
	edited.Commit, mirrored.Commit = "", ""
	list.Store(&[]listedRepo{
		edited, entry("m-recent", day, day), entry("m-archived", 400*day, 300*day), entry("other", 0, day),
		{ID: "org/m-gated", Modified: time.Now().Add(-day)},
		entry("m-new", 10*day, time.Hour), mirrored,
	})
	everywhere("org/m-new")
	everywhere("org/m-mirrored")
	s.check(follower.cmd.Process.Signal(syscall.SIGINT))
	output := follower.expect(130)
	if strings.Count(output, "Prefetching") != 3 || strings.Count(output, "Not complete: org/m-gated") != 1 {
		t.Errorf("want three prefetches and one failure, got:\n%s", output)
	}
}
