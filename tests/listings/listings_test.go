package listings

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func isTree(r *http.Request) bool { return strings.Contains(r.URL.Path, "/tree/") }

// follow runs `prefetch --follow` on a node, and returns a function that reports whether it has printed some text.
func (s *site) follow(n *cluster.Node) (printed func(text string) bool) {
	log, err := os.Create(filepath.Join(n.Home, "follow"))
	s.Must(err)
	cmd := n.Command("kettle", "prefetch", "--data", n.Data, "--all", "--follow", "--interval", "1s", "--json", repo)
	cmd.Stdout = log
	cmd.Stderr = log
	s.Must(cmd.Start())
	s.Cleanup(func() {
		_ = cmd.Wait() // The end of the test has killed it.
		_ = log.Close()
	})
	return func(text string) bool {
		output, _ := os.ReadFile(log.Name())
		return strings.Contains(string(output), text)
	}
}

func TestMemoryStandsInOnlyDuringAnOutage(t *testing.T) {
	s := newSite(t)
	s.serve(3)
	printed := s.follow(s.Nodes[0])
	first, _ := s.head()
	s.Await("the first commit is followed", func() bool { return printed("Looking at") })
	s.fail()
	time.Sleep(branchLife)
	s.delivers(s.Nodes[1], repo, true)
	s.Await("the follower says that it has only memory", func() bool { return printed("remembers is " + first) })

	s.push("second")
	s.spoil(func(http.ResponseWriter, *http.Request) bool {
		time.Sleep(100 * time.Millisecond) // Memory is quicker than the hub.
		return false
	})
	second, _ := s.head()
	s.Await("the second commit is followed", func() bool { return printed(second) })
	time.Sleep(time.Second) // The endpoint keeps a remembered listing that long.
	s.delivers(s.Nodes[1], repo, false)
}

func TestALongListingIsWaitedFor(t *testing.T) {
	s := newSite(t)
	s.serve(2)
	s.pull(s.Nodes[0], repo)
	s.push("second")
	var listed atomic.Int32
	s.spoil(func(w http.ResponseWriter, r *http.Request) bool {
		page := len(r.URL.Query().Get("page"))
		if !isTree(r) || page == 16 || listed.Load() > 0 {
			if isTree(r) && listed.Add(1) == 1 {
				s.push("third") // The branch moves while it is being listed.
			}
			return false
		}
		time.Sleep(500 * time.Millisecond)
		w.Header().Set("Link", fmt.Sprintf(`<?recursive=true&page=%s>; rel="next"`, strings.Repeat("x", page+1)))
		_, _ = w.Write([]byte("[]"))
		return true
	})
	time.Sleep(time.Second)
	got, remembered := s.pull(s.Nodes[1], repo)
	if _, want := s.head(); got != want || remembered {
		t.Errorf("the pull gave %.8s, remembered: %v; want %.8s from the hub", got, remembered, want)
	}
}

func TestLateAskersDoNotListACommitAgain(t *testing.T) {
	s := newSite(t)
	s.serve(4)
	var listings atomic.Int32
	s.spoil(func(_ http.ResponseWriter, r *http.Request) bool {
		if isTree(r) {
			listings.Add(1)
		}
		return false
	})
	for _, n := range s.Nodes {
		s.pull(n, repo)
		s.pull(n, repo) // A member that asks again always has the hub asked.
	}
	if listings.Load() != 2 {
		t.Errorf("the commit was listed %d times", listings.Load())
	}
	s.push("second")
	s.delivers(s.Nodes[3], repo, false)
}

func TestAStalledLookupGoesOnAndReplacesMemory(t *testing.T) {
	s := newSite(t)
	s.serve(2)
	_, old := s.head()
	s.pull(s.Nodes[0], repo)
	s.push("second")
	resume := make(chan struct{})
	s.spoil(func(_ http.ResponseWriter, r *http.Request) bool {
		select {
		case <-resume:
		case <-r.Context().Done():
		}
		return false
	})
	time.Sleep(time.Second)
	if got, remembered := s.pull(s.Nodes[1], repo); got != old || !remembered {
		t.Errorf("behind a silent hub the pull gave %.8s, remembered: %v", got, remembered)
	}
	close(resume)
	s.Await("the lookup has ended with nobody asking", func() bool { return len(s.records(s.Nodes[1])) == 2 })

	s.spoil(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/api/models/") {
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		}
		return false
	})
	time.Sleep(branchLife)
	s.delivers(s.Nodes[0], repo, true)
}

func TestARequestLeftOverFromAnOutageDoesNotProlongIt(t *testing.T) {
	s := newSite(t)
	s.serve(2)
	s.pull(s.Nodes[0], repo)
	over := make(chan struct{})
	s.spoil(func(w http.ResponseWriter, r *http.Request) bool {
		select {
		case <-over:
		case <-r.Context().Done():
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	time.Sleep(time.Second)
	if _, remembered := s.pull(s.Nodes[1], repo); !remembered {
		t.Fatal("memory did not stand in for a silent hub")
	}

	s.push("second")
	s.spoil(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "/revision/main") {
			close(over) // The old request fails while the new one is under way.
			s.heal()
			time.Sleep(time.Second)
		}
		return false
	})
	time.Sleep(2 * time.Second) // The site probes the hub every second.
	s.delivers(s.Nodes[1], repo, false)
}

// otherHub starts a hub that has other files under the same repository and commit.
func (s *site) otherHub(commit string) (address string) {
	other, err := hub.Start(hub.Config{
		Sites: []hub.Site{{Name: cluster.Site}}, Repos: []hub.Repo{{Name: repo, Files: version("odd")}},
	})
	s.Must(err)
	s.Cleanup(other.Close)
	own := other.Versions(repo, hub.DefaultBranch)[0].Commit
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/revision/") {
			_, _ = fmt.Fprintf(w, `{"sha": %q, "private": false}`, commit)
			return
		}
		path := strings.Replace(r.URL.RequestURI(), commit, own, 1)
		http.Redirect(w, r, other.URL(cluster.Site)+path, http.StatusTemporaryRedirect)
	}))
	s.Cleanup(server.Close)
	return server.URL
}

func TestAMemberWithAnotherHubChangesNothingForTheRest(t *testing.T) {
	for name, c := range map[string]struct{ before, after int }{
		"a follower": {before: 2}, "the coordinator": {after: 2}, "the only other node": {after: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			commit, truth := s.head()
			s.serve(c.before)
			odd := s.Me().Serve("--hub", s.otherHub(commit))
			s.serve(c.after)
			honest := s.Nodes[0]
			if honest == odd {
				honest = s.Nodes[1]
			}
			for _, target := range []string{repo, repo + "@" + commit} {
				for range 3 { // Each lookup makes the site keep the next answer for longer.
					if got, _ := s.pull(odd, target); got == truth {
						t.Fatal("the odd member does not deliver its own hub's file")
					}
				}
				s.delivers(honest, target, false)
			}
			s.Await("status names the odd member", func() bool {
				return strings.Contains(honest.Status(), "hub of "+odd.Listen)
			})
			r := honest.Start("kettle", "doctor", "--data", honest.Data, "--hub", s.front.URL)()
			if !strings.Contains(r.Stdout, odd.Listen) {
				t.Errorf("doctor does not name the odd member:\n%s", r.Stdout)
			}

			s.fail()
			s.pull(odd, repo) // Its memory is now the newest.
			honest.Kill()
			honest.Boot()
			s.Settle()
			s.delivers(honest, repo, true)
		})
	}
}

func TestAnotherSitesMemoryIsUsedOnlyUnderOneHubName(t *testing.T) {
	for name, differs := range map[string]bool{"one hub by two URLs and one name": false, "another hub": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			commit, _ := s.head()
			address, hubName := s.Hub.URL(cluster.Site), "KETTLE_HUB_NAME=models.example"
			if differs {
				address, hubName = s.otherHub(commit), "KETTLE_HUB_NAME="
			}
			far := s.Me().With(hubName).Serve("--site", "far", "--hub", address)
			s.Nodes = nil // The next node founds a site of its own.
			near := s.Me().With(hubName).Serve("--hub", s.front.URL, "--remote", "far="+far.Listen)
			s.pull(far, repo)
			s.fail()
			named := "hub of site far (" + far.Listen
			if !differs {
				if s.delivers(near, repo, true); strings.Contains(near.Status(), named) {
					t.Error("status warns of a site with the same hub name")
				}
				return
			}
			s.Await("status names the other site", func() bool { return strings.Contains(near.Status(), named) })
			if r := near.Start("kettle", "doctor", "--data", near.Data, "--hub", s.front.URL)(); !strings.Contains(r.Stdout, named) {
				t.Errorf("doctor does not name the other site:\n%s", r.Stdout)
			}
			r := near.Start("kettle", "pull", "--data", near.Data, "--to", "to", "--timeout", "15s", repo)()
			if r.Code == 0 {
				t.Errorf("the other site's listing was used:\n%s", r.Stderr)
			}
		})
	}
}

func TestTwoHubsBehindOneHostAndPortShareNoListings(t *testing.T) {
	s := newSite(t)
	commit, _ := s.head()
	hubs := http.NewServeMux()
	for path, address := range map[string]string{"/ours": s.front.URL, "/theirs": s.otherHub(commit)} {
		target, err := url.Parse(address)
		s.Must(err)
		hubs.Handle(path+"/", http.StripPrefix(path, httputil.NewSingleHostReverseProxy(target)))
	}
	server := httptest.NewServer(hubs)
	t.Cleanup(server.Close)
	serve := func(path string) *cluster.Node {
		return s.Me().With("KETTLE_HUB_NAME=").Serve("--hub", server.URL+path)
	}
	ours, _, theirs := serve("/ours"), serve("/ours/"), serve("/theirs")
	s.Settle()
	s.pull(theirs, repo)
	s.fail()
	if r := ours.Start("kettle", "pull", "--data", ours.Data, "--to", "to", "--timeout", "15s", repo)(); r.Code == 0 {
		t.Errorf("the other hub's listing was used:\n%s", r.Stderr)
	}
	s.Await("status names the other hub", func() bool { return strings.Contains(ours.Status(), "/theirs") })
}

func TestAFalseListOnDiskIsForgottenOnceTheHubIsAsked(t *testing.T) {
	s := newSite(t)
	s.serve(3)
	s.pull(s.Nodes[2], repo)
	s.tamper(s.Nodes[2], func(_, listing map[string]any) {
		files, _ := listing["files"].([]any)
		genuine, _ := files[0].(map[string]any)
		listing["files"] = append(files, map[string]any{"path": "rogue.py", "key": genuine["key"]})
	})
	s.delivers(s.Nodes[1], repo, false)
	s.Await("the node that did not ask has forgotten it", func() bool { return len(s.records(s.Nodes[2])) == 0 })
}

func TestNoClockKeepsAnOldCommitTheNewest(t *testing.T) {
	future := time.Now().AddDate(0, 0, 30).UTC()
	for name, stamp := range map[string]func(*site){
		"a node's": func(s *site) {
			s.pull(s.Nodes[2], repo)
			s.tamper(s.Nodes[2], func(record, listing map[string]any) {
				listing["taken"] = future
				record["revisions"] = map[string]any{hub.DefaultBranch: future}
			})
		},
		"the hub's": func(s *site) {
			s.spoil(func(w http.ResponseWriter, _ *http.Request) bool {
				w.Header().Set("Date", future.Format(http.TimeFormat))
				return false
			})
			s.pull(s.Nodes[2], repo)
			s.heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.serve(3)
			stamp(s)
			s.push("second")
			time.Sleep(time.Second)
			s.pull(s.Nodes[1], repo)
			s.fail()
			s.Nodes[0].Kill() // A new coordinator has heard nothing from the hub.
			s.Nodes[0].Boot()
			s.Settle()
			time.Sleep(time.Second)
			s.delivers(s.Nodes[2], repo, true)
		})
	}
}

func TestOneTokensRateLimitHoldsUpNoOtherLookup(t *testing.T) {
	s := newSite(t)
	s.serve(2)
	var refused atomic.Int32
	s.spoil(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Authorization") != "Bearer spent" {
			return false
		}
		refused.Add(1)
		w.Header().Set("Retry-After", "300")
		w.WriteHeader(http.StatusTooManyRequests)
		return true
	})
	n := s.Nodes[1]
	spent := func() cluster.Result {
		user := n.With("HF_TOKEN=spent")
		return user.Start("kettle", "pull", "--data", n.Data, "--to", "spent", "--timeout", "5s", repo)()
	}
	if r := spent(); r.Code == 0 || !strings.Contains(r.Stderr, "limiting requests") {
		t.Errorf("with nothing remembered, the spent token's pull ended with %+v", r)
	}
	s.delivers(n, repo, false)
	for range 2 {
		if r := spent(); r.Code != 0 || !strings.Contains(r.Stderr, "limiting requests") {
			t.Errorf("with a listing remembered, the spent token's pull ended with %+v", r)
		}
	}
	if refused.Load() != 1 {
		t.Errorf("the hub was asked %d times with a token that it had told to wait", refused.Load())
	}
}
