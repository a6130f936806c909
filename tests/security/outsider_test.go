package security

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// front starts a server before the cluster's hub. It sees each request first, and reports whether it has answered it.
// Then edit may change the hub's description of a commit.
func front(c *cluster.Cluster, intercept func(http.ResponseWriter, *http.Request) bool, edit func(map[string]any),
) (address string) {
	target, err := url.Parse(c.Hub.URL(cluster.Site))
	c.Must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		if edit == nil || r.StatusCode != http.StatusOK || !strings.Contains(r.Request.URL.Path, "/revision/") {
			return nil
		}
		var description map[string]any
		if err := json.NewDecoder(r.Body).Decode(&description); err != nil {
			return err
		}
		_ = r.Body.Close()
		edit(description)
		text, err := json.Marshal(description)
		r.Body = io.NopCloser(strings.NewReader(string(text)))
		r.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if intercept == nil || !intercept(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	c.Cleanup(server.Close)
	return server.URL
}

// attempt is a pull of a target with a token.
type attempt struct{ token, target string }

// wantPulls makes all the attempts at once, and checks that exactly the right ones succeed.
func wantPulls(c *cluster.Cluster, n *cluster.Node, succeeds map[attempt]bool) {
	var group sync.WaitGroup
	for try, want := range succeeds {
		group.Go(func() {
			if r := pulls(c, n, try.token, try.target); (r.Code == 0) != want {
				c.Errorf("the pull of %s with the token %q ended with %+v", try.target, try.token, r)
			}
		})
	}
	group.Wait()
}

// awaitRefusal pulls until the site no longer reuses the hub's last permission.
func awaitRefusal(c *cluster.Cluster, n *cluster.Node, token, target string) {
	c.Await("the hub refuses "+target, func() bool { return pulls(c, n, token, target).Code != 0 })
}

func TestANodeThatMissedARefusalDoesNotUndoIt(t *testing.T) {
	revoked, closed := withNested(private, token, guest), withNested(public)
	pinned := withNested(hub.Repo{Name: "org/pinned", Files: files})
	c := cluster.New(t, 0, revoked, closed, pinned)
	nodes := c.Serve(3)
	holder, there := nodes[2], remoteNode(c)
	first, second := pullRelease(c, holder, revoked, guest), pullRelease(c, holder, closed, "")
	pullRelease(c, holder, revoked, token)
	pullRelease(c, holder, pinned, "")
	holder.Run(0, "kettle", "pin", "--data", holder.Data, pinned.Name)
	holder.Kill()

	c.Hub.SetAccess(revoked.Name, hub.Private, token)
	c.Hub.SetAccess(closed.Name, hub.Private)
	c.Hub.SetAccess(pinned.Name, hub.Private)
	awaitRefusal(c, nodes[1], guest, revoked.Name)
	awaitRefusal(c, nodes[1], "", closed.Name)
	awaitRefusal(c, nodes[1], "", pinned.Name)
	for _, n := range nodes[:2] { // Whoever heard the refusals has them only on its disk.
		n.Kill()
	}
	there.Kill()
	c.Must(os.RemoveAll(there.Data))
	for _, n := range append(nodes[:3:3], there) {
		n.Boot()
	}
	c.Settle()

	c.Inject(hub.Fault{Kind: hub.Outage})
	var group sync.WaitGroup
	for _, n := range []*cluster.Node{holder, there} {
		group.Go(func() {
			wantPulls(c, n, map[attempt]bool{
				{guest, first.repo}: false, {guest, first.id}: false, {"", second.repo}: false, {guest, second.id}: false,
				{"", second.repo + "@" + second.commit}: false,
			})
			wantPulls(c, n, map[attempt]bool{{token, first.repo}: true, {"", pinned.Name}: true})
		})
	}
	group.Wait()
}

func TestARefusalThatTheHubHasTakenBackStopsNobody(t *testing.T) {
	released := hub.Repo{Name: "org/released", Files: files, Access: hub.Private}
	c := cluster.New(t, 0, released, gated)
	nodes := c.Serve(3)
	nodes[2].Kill() // It hears no refusal, and the others hear of no permission.
	awaitRefusal(c, nodes[0], "", released.Name)
	awaitRefusal(c, nodes[0], guest, gated.Name)
	c.Hub.SetAccess(released.Name, hub.Public)
	c.Hub.SetAccess(gated.Name, hub.Gated, guest)
	nodes[2].Boot()
	c.Settle()
	c.Await("the hub lets them in", func() bool {
		return pulls(c, nodes[2], "", released.Name).Code == 0 && pulls(c, nodes[2], guest, gated.Name).Code == 0
	})
	nodes[2].Run(0, "kettle", "ls", "--data", nodes[2].Data) // It waits for the listings to be saved.
	for _, n := range []*cluster.Node{nodes[2], nodes[0]} {
		n.Kill()
		n.Boot()
	}
	c.Settle()
	c.Inject(hub.Fault{Kind: hub.Outage})
	wantPulls(c, nodes[1], map[attempt]bool{{"", released.Name}: true, {guest, gated.Name}: true})
}

func TestAnOutageUndoesNothingThatTheHubHasSaid(t *testing.T) {
	respelt, closed := hub.Repo{Name: "org/respelt", Files: files}, hub.Repo{Name: "org/closed", Files: files}
	c := cluster.New(t, 0, public, respelt, closed)
	purged := public.Name + "@" + c.Hub.Versions(public.Name, hub.DefaultBranch)[0].Commit
	var gone atomic.Bool
	address := front(c, func(w http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.Replace(r.URL.Path, "/ORG/", "/org/", 1) // The hub ignores case.
		if !gone.Load() || !strings.HasSuffix(r.URL.Path, strings.Replace(purged, "@", "/revision/", 1)) {
			return false
		}
		w.Header().Set("X-Error-Code", "RevisionNotFound")
		w.WriteHeader(http.StatusNotFound)
		return true
	}, nil)
	holder, other := c.Me().Serve("--hub", address), c.Me().Serve("--hub", address)
	c.Settle()
	wantPulls(c, holder, map[attempt]bool{{"", purged}: true, {"", respelt.Name}: true, {"", closed.Name}: true})

	gone.Store(true)
	c.Hub.SetAccess(respelt.Name, hub.Private)
	c.Hub.SetAccess(closed.Name, hub.Private, token)
	awaitRefusal(c, other, "", purged)
	awaitRefusal(c, other, "", "ORG/respelt")
	wantPulls(c, other, map[attempt]bool{{token, closed.Name}: true}) // Only its owner hears that it is private.

	gone.Store(false)
	c.Inject(hub.Fault{Kind: hub.Outage})
	time.Sleep(5 * time.Second) // The site no longer reuses the refusals.
	wantPulls(c, holder, map[attempt]bool{
		{"", purged}: false, {"", respelt.Name}: false, {"", closed.Name}: false, {token, closed.Name}: true,
	})
}

// A file has a SHA-256 and, if it is small, a git object name. The store gives the same bytes under either.
func TestAnotherDigestOfAPrivateFileIsNotAccess(t *testing.T) {
	secret := hub.Repo{Name: "org/private", Access: hub.Private, Tokens: []string{token}, Files: []hub.File{
		{Path: "in-git.py", Size: 5000, Content: "code", Plain: true}, {Path: "in-lfs.bin", Size: 5000, Content: "weights"},
	}}
	bySHA256 := hub.Repo{Name: "thief/sha256", Files: []hub.File{{Path: "loot", Size: 5000, Content: "code"}}}
	byGit := hub.Repo{Name: "thief/git", Files: []hub.File{{Path: "loot", Size: 5000, Content: "weights", Plain: true}}}
	c := cluster.New(t, 0, secret, bySHA256, byGit)
	c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
	nodes, owner := c.Serve(2), c.Me().With("HF_TOKEN="+token)
	owner.Run(0, "kettle", "pull", "--data", nodes[0].Data, secret.Name, "--to", "got")
	owner.Run(0, "kettle", "add", "--data", nodes[0].Data, filepath.Join("got", "in-lfs.bin"))
	for _, n := range nodes {
		wantPulls(c, n, map[attempt]bool{{"", bySHA256.Name}: false, {"", byGit.Name}: false})
	}
}

func TestAHubThatListsWhatItWillNotServe(t *testing.T) {
	for name, edit := range map[string]func(map[string]any){
		"a mirror that does not say what is gated": func(description map[string]any) {
			delete(description, "private")
			delete(description, "gated")
		},
		"a disabled repository": func(description map[string]any) {
			description["gated"] = false
			description["disabled"] = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := cluster.New(t, 0, gated)
			address := front(c, func(w http.ResponseWriter, r *http.Request) bool {
				if strings.Contains(r.URL.Path, "/tree/") { // It shows the digests to everyone.
					r.Header.Set("Authorization", "Bearer "+token)
				}
				return false
			}, edit)
			n := c.Me().Serve("--hub", address)
			wantPulls(c, n, map[attempt]bool{{token, gated.Name}: true})
			wantPulls(c, n, map[attempt]bool{{"", gated.Name}: false, {guest, gated.Name}: false})
		})
	}
}

// Anyone can use up a token's quota at will, so that must not be a way to have memory stand in for a hub that answers.
func TestASpentTokenGetsNoMoreThanNoToken(t *testing.T) {
	closed := hub.Repo{Name: "org/closed", Files: files}
	c := cluster.New(t, 0, closed, public)
	address := front(c, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Authorization") != "Bearer "+guest {
			return false
		}
		w.Header().Set("Retry-After", "300")
		w.WriteHeader(http.StatusTooManyRequests)
		return true
	}, nil)
	n := c.Me().Serve("--hub", address)
	wantPulls(c, n, map[attempt]bool{{"", closed.Name}: true, {"", public.Name}: true})
	c.Hub.SetAccess(closed.Name, hub.Private)
	_, err := c.Hub.Commit(public.Name, hub.DefaultBranch, files[1:])
	c.Must(err)
	wantPulls(c, n, map[attempt]bool{{guest, closed.Name}: false})
	newest := c.Hub.Versions(public.Name, hub.DefaultBranch)[1].Commit
	r := n.With("HF_TOKEN="+guest).Start("kettle", "pull", "--data", n.Data, "--json", "--timeout", "10s", public.Name)()
	if !strings.Contains(r.Stdout, newest) {
		t.Errorf("the spent token's pull of a branch that has moved: %+v", r)
	}
}

func TestAHugeTokenDoesNotPassForAnOutage(t *testing.T) {
	c := cluster.New(t, 0, public)
	address := front(c, func(_ http.ResponseWriter, r *http.Request) bool {
		if len(r.Header.Get("Authorization")) > 8<<10 {
			panic(http.ErrAbortHandler)
		}
		return false
	}, nil)
	n := c.Me().Serve("--hub", address)
	wantPulls(c, n, map[attempt]bool{{"", public.Name}: true})
	c.Hub.SetAccess(public.Name, hub.Private)
	if r := pulls(c, n, strings.Repeat("x", 10<<10), public.Name); r.Code != invalid {
		t.Errorf("the pull ended with %+v", r)
	}
}

func TestAMirrorOfASmallFileCostsOneMoreCopy(t *testing.T) {
	for _, size := range []int64{100, pieceLength + 1, 3 * pieceLength} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			same := []hub.File{{Path: shard, Size: size, Content: "weights"}}
			original := hub.Repo{Name: gated.Name, Files: same, Access: hub.Gated, Tokens: gated.Tokens}
			c := cluster.New(t, 0, original, hub.Repo{Name: "fan/mirror", Files: same})
			nodes := c.Serve(2)
			wantPulls(c, nodes[0], map[attempt]bool{{token, original.Name}: true})
			wantPulls(c, nodes[1], map[attempt]bool{{"", "fan/mirror"}: true})
			if sent := c.Hub.Sent(cluster.Site); sent != 2*size+1 { // The token has read one byte, since the hub gives no _id.
				t.Errorf("the hub sent %d bytes", sent)
			}
		})
	}
}

// A repository that lists another's digest joins its swarm, and so may be asked to fetch for the whole site.
func TestABaitDoesNotSpoilAnotherRepositorysPull(t *testing.T) {
	for _, fault := range []hub.FaultKind{hub.RemoveFile, hub.FlipBit} {
		t.Run(string(fault), func(t *testing.T) {
			bait := listsShardOf(public, "thief/bait", "loot")
			c := cluster.New(t, 1<<20, public, bait)
			c.Inject(hub.Fault{Kind: fault, Path: "loot"})
			nodes := c.Serve(3)
			var done atomic.Bool
			var group sync.WaitGroup
			for _, n := range nodes {
				group.Go(func() {
					for !done.Load() {
						pulls(c, n, "", bait.Name)
					}
				})
			}
			time.Sleep(300 * time.Millisecond)
			r := c.Me().Start("kettle", "pull", "--data", nodes[1].Data, public.Name, "--to", "got", "--timeout", "60s")()
			done.Store(true)
			group.Wait()
			if r.Code != 0 {
				t.Errorf("the honest pull ended with %+v", r)
			}
		})
	}
}

func TestTheTokenFlagServesEveryFormOfAddress(t *testing.T) {
	secret := hub.Repo{Name: "org/private", Access: hub.Private, Tokens: []string{token}, Files: files}
	c := cluster.New(t, 0, secret)
	address := front(c, func(http.ResponseWriter, *http.Request) bool { return false }, func(map[string]any) {})
	n := c.Me().Serve("--hub", address)
	owner := c.Me().With("HF_TOKEN=another")
	pull := func(target string) string {
		return owner.Run(0, "kettle", "pull", "--data", n.Data, "--token", token, "--json", "--to", t.TempDir(), target).Stdout
	}
	events := pull(secret.Name)
	id := regexp.MustCompile(`"event":"done".*"id":"([0-9a-f]{64})"`).FindStringSubmatch(events)
	if id == nil {
		t.Fatalf("no identifier in %s", events)
	}
	for _, target := range []string{id[1], id[1][:10], address + "/" + secret.Name} {
		pull(target)
	}
}
