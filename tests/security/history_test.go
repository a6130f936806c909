//go:build audit

package security

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

var historyLength = flag.Duration("history", 150*time.Second, "how long TestEveryAnswerInAHistoryOfFaults runs")

// These are the promises that a history is held to.
const (
	accessLag = time.Minute
	branchLag = 12 * time.Second // the site's five seconds, the endpoint's five, and a lookup
	memoryLag = 4 * time.Second  // the site's longest pause between attempts, and the endpoint's second
)

// state is what the hub holds of one repository from a moment on.
type state struct {
	from   time.Time
	digest string
	open   []string // the tokens that may read it; "" is an anonymous caller
}

// call is one client's request, and what it got.
type call struct {
	door, repo, token, node string
	began, ended            time.Time
	// digest is that of the bytes, if any came. Asked is the one that the request named, if any.
	digest, asked       string
	remembered, refused bool
}

// history records the hub's states and outages, and every call.
type history struct {
	mu      sync.Mutex
	states  map[string][]state
	outages [][2]time.Time
	calls   []call
}

// during reports whether some state of a repository between two moments matches.
func (h *history) during(repo string, from, to time.Time, match func(state) bool) bool {
	states := h.states[repo]
	for i, s := range states {
		if s.from.Before(to) && (i+1 == len(states) || states[i+1].from.After(from)) && match(s) {
			return true
		}
	}
	return false
}

// objection returns the promise that a call broke, or nothing.
func (h *history) objection(c call) string {
	open := func(s state) bool { return slices.Contains(s.open, c.token) }
	head := func(s state) bool { return s.digest == c.digest }
	outage := func(lag time.Duration) bool {
		return slices.ContainsFunc(h.outages, func(o [2]time.Time) bool {
			return o[0].Before(c.ended) && o[1].Add(lag).After(c.began)
		})
	}
	refusedBefore := func(other call) bool {
		// A refusal that was reused may be from a little before the call.
		return other.refused && other.repo == c.repo && other.token == c.token && other.ended.Before(c.began) &&
			!h.during(c.repo, other.began.Add(-branchLag), c.ended, open)
	}
	switch {
	case c.digest == "":
		return ""
	case c.asked != "" && c.digest != c.asked, !h.during(c.repo, time.Time{}, c.ended, head):
		return "wrong bytes"
	case !h.during(c.repo, time.Time{}, c.ended, open):
		return "it never had access"
	case c.remembered && !outage(memoryLag):
		return "memory stood in for a working hub"
	case c.remembered && slices.ContainsFunc(h.calls, refusedBefore):
		return "an outage undid a refusal"
	case !c.remembered && !h.during(c.repo, c.began.Add(-accessLag), c.ended, open):
		return "access had ended"
	case !c.remembered && c.asked == "" && !h.during(c.repo, c.began.Add(-branchLag), c.ended, head):
		return "a stale commit"
	}
	return ""
}

// knock asks a node for a repository's shard by one of the doors. An earlier release supplies commits and identifiers.
func knock(c *cluster.Cluster, n *cluster.Node, r release, token string) call {
	door := []string{"name", "commit", "identifier", "endpoint", "endpoint by commit", "webseed"}[rand.IntN(6)]
	result := call{door: door, repo: r.repo, token: token, node: n.Listen, began: time.Now(), asked: r.digest}
	switch door {
	case "name":
		result.asked = ""
		result.pull(c, n, r.repo)
	case "commit":
		result.pull(c, n, r.repo+"@"+r.commit)
	case "identifier":
		result.pull(c, n, r.id)
	case "endpoint":
		result.asked = ""
		result.get(n.URL + "/" + r.repo + "/resolve/main/" + shard)
	case "endpoint by commit":
		result.get(n.URL + "/" + r.repo + "/resolve/" + r.commit + "/" + shard)
	default:
		result.token = ""
		result.get(n.URL + "/webseed/" + r.digest)
	}
	result.ended = time.Now()
	return result
}

func (k *call) pull(c *cluster.Cluster, n *cluster.Node, target string) {
	u := c.Me().With("HF_TOKEN=" + k.token)
	defer os.RemoveAll(u.Home)
	r := u.Start("kettle", "pull", "--data", n.Data, target, "--to", "got", "--json", "--timeout", "10s")()
	k.refused = (r.Code == notFound || r.Code == denied) && k.door != "identifier"
	if r.Code == 0 {
		var done struct{ Remembered bool }
		_ = json.Unmarshal([]byte(r.Stdout[strings.LastIndexByte(r.Stdout, '\n')+1:]), &done)
		content, _ := os.ReadFile(filepath.Join(u.Home, "got", shard))
		k.digest = fmt.Sprintf("%x", sha256.Sum256(content))
		k.remembered = done.Remembered
	}
}

func (k *call) get(address string) {
	request, _ := http.NewRequest(http.MethodGet, address, nil)
	if k.token != "" {
		request.Header.Set("Authorization", "Bearer "+k.token)
	}
	response, err := (&http.Client{Transport: web.Client.Transport, Timeout: 10 * time.Second}).Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if content, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		k.digest = fmt.Sprintf("%x", sha256.Sum256(content))
		k.remembered = response.Header.Get("X-Kettle-Remembered") != ""
	}
}

// Branches move, access comes and goes, the hub fails and nodes are killed, while callers try every door of two sites.
func TestEveryAnswerInAHistoryOfFaults(t *testing.T) {
	version := func(repo string, n int) []hub.File {
		return []hub.File{{Path: shard, Size: 300 << 10, Content: fmt.Sprint(repo, n)}, {Path: nested, Size: 5000}}
	}
	var repos []hub.Repo
	for i := range 6 {
		name := fmt.Sprint("org/model", i)
		repos = append(repos, hub.Repo{Name: name, Files: version(name, 0)})
	}
	c := cluster.New(t, 0, repos...)
	nodes := append(slices.Clone(c.Serve(5)), remoteNode(c))
	everyone := []string{"", guest, token}
	h := &history{states: map[string][]state{}}
	var releases []release
	for i, repo := range repos {
		releases = append(releases, pullRelease(c, nodes[i], repo, ""))
		h.states[repo.Name] = []state{{digest: releases[i].digest, open: everyone}}
	}

	end := time.Now().Add(*historyLength)
	var group sync.WaitGroup
	repeat := func(pause time.Duration, step func()) {
		group.Go(func() {
			for ; time.Now().Before(end); time.Sleep(rand.N(pause)) {
				step()
			}
		})
	}
	repeat(4*time.Second, func() {
		i := rand.IntN(len(repos))
		name := repos[i].Name
		next := h.states[name][len(h.states[name])-1]
		next.from = time.Now()
		switch access := []hub.Access{hub.Public, hub.Private, hub.Gated}[rand.IntN(3)]; {
		case rand.IntN(2) == 0:
			_, err := c.Hub.Commit(name, hub.DefaultBranch, version(name, len(h.states[name])))
			c.Must(err)
			versions := c.Hub.Versions(name, hub.DefaultBranch)
			next.digest = versions[len(versions)-1].Files[0].SHA256
		case i < 3 && len(next.open) < len(everyone): // These stay closed, so that a minute passes.
			next.open = []string{token}
			c.Hub.SetAccess(name, hub.Private, token)
		case access == hub.Public:
			next.open = everyone
			c.Hub.SetAccess(name, access)
		default:
			next.open = everyone[1+rand.IntN(2):]
			c.Hub.SetAccess(name, access, next.open...)
		}
		h.states[name] = append(h.states[name], next)
	})
	repeat(30*time.Second, func() {
		began := time.Now()
		lift := c.Inject(hub.Fault{Kind: hub.Outage})
		time.Sleep(rand.N(15 * time.Second))
		lift()
		h.outages = append(h.outages, [2]time.Time{began, time.Now()})
	})
	repeat(4*time.Second, func() {
		n := nodes[rand.IntN(len(nodes))]
		n.Kill()
		time.Sleep(rand.N(8 * time.Second))
		n.Boot()
	})
	for range 16 {
		repeat(400*time.Millisecond, func() {
			result := knock(c, nodes[rand.IntN(len(nodes))], releases[rand.IntN(len(releases))], everyone[rand.IntN(3)])
			h.mu.Lock()
			defer h.mu.Unlock()
			h.calls = append(h.calls, result)
		})
	}
	group.Wait()

	var delivered, remembered, refused int
	for _, k := range h.calls {
		if why := h.objection(k); why != "" {
			t.Errorf("%s: %+v\nstates: %+v\noutages: %v", why, k, h.states[k.repo], h.outages)
		}
		switch {
		case k.remembered:
			remembered++
		case k.digest != "":
			delivered++
		case k.refused:
			refused++
		}
	}
	t.Logf("%d calls: %d delivered, %d from memory, %d refused", len(h.calls), delivered, remembered, refused)
	if delivered == 0 || refused == 0 {
		t.Error("the history shows nothing")
	}
}
