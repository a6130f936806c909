package security

import (
	"bytes"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// Exit codes of kettle.
const (
	invalid  = 2
	notFound = 3
	denied   = 4
	timedOut = 5
	noAccess = 7
)

const (
	token = "hf_0nly0nItsMachine"
	shard = "classified.safetensors"
)

var (
	files   = []hub.File{{Path: shard, Size: 2<<20 + 1}, {Path: "config.json", Size: 100, Plain: true}}
	public  = hub.Repo{Name: "org/public", Files: files}
	private = hub.Repo{Name: "org/private", Files: files, Access: hub.Private, Tokens: []string{token}}
	gated   = hub.Repo{Name: "org/gated", Files: files, Access: hub.Gated, Tokens: []string{token}}
)

func get(c *cluster.Cluster, url string, headers ...string) (status int, body string) {
	c.Helper()
	r, err := http.NewRequestWithContext(c.Context(), http.MethodGet, url, nil)
	c.Must(err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		if r.Header.Set(name, value); name == "Host" {
			r.Host = value
		}
	}
	resp, err := web.Client.Do(r)
	c.Must(err)
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

func digestOf(c *cluster.Cluster, repo hub.Repo) string {
	for _, f := range c.Hub.Versions(repo.Name, hub.DefaultBranch)[0].Files {
		if f.Path == shard {
			return f.SHA256
		}
	}
	return ""
}

func TestCachedPrivateFilesStayPrivate(t *testing.T) {
	for _, repo := range []hub.Repo{private, gated} {
		t.Run(repo.Name, func(t *testing.T) {
			c := cluster.New(t, 0, repo)
			nodes, owner, stranger := c.Serve(2), c.Me().With("HF_TOKEN="+token), c.Me()
			c.Found()
			owner.Run(0, "kettle", "pull", "--data", nodes[0].Data, repo.Name, "--to", "got")
			release, file := owner.Run(0, "kettle", "hash", "got").Stdout, owner.Run(0, "kettle", "hash", "got/"+shard).Stdout
			// Offering it to the swarm again does not make it public either.
			owner.Run(0, "kettle", "add", "--data", nodes[0].Data, "got")
			owner.Run(0, "kettle", "add", "--data", nodes[0].Data, "got/"+shard)
			commit, digest := c.Hub.Versions(repo.Name, hub.DefaultBranch)[0].Commit, digestOf(c, repo)

			for _, n := range nodes {
				for _, target := range []string{repo.Name, repo.Name + "@" + commit, release, file, digest} {
					for _, caller := range []cluster.User{stranger, stranger.With("HF_TOKEN=hf_wrong")} {
						r := caller.Start("kettle", "pull", "--data", n.Data, target, "--to", "loot")()
						if r.Code != notFound && r.Code != denied || strings.Contains(r.Stderr, shard) {
							t.Errorf("pull %s: %+v", target, r)
						}
					}
				}
				for _, path := range []string{
					"/api/models/" + repo.Name + "/tree/" + commit, "/" + repo.Name + "/resolve/" + commit + "/" + shard,
					"/webseed/" + digest, "/webseed/" + file + "/" + digest, "/webseed/" + release + "/release/" + shard,
				} {
					if status, body := get(c, n.URL+path); status != 401 && status != 404 {
						t.Errorf("GET %s: %d %.80q", path, status, body)
					}
				}
			}

			// With the hub down, peers answer from memory, but only for the same token.
			c.Inject(hub.Fault{Kind: hub.Outage})
			refused := stranger.Start("kettle", "pull", "--data", nodes[1].Data, repo.Name, "--to", "loot", "--timeout", "5s")
			owner.Run(0, "kettle", "pull", "--data", nodes[1].Data, release, "--to", "by-id")
			owner.Run(0, "kettle", "pull", "--data", nodes[1].Data, repo.Name, "--to", "by-name")
			if r := refused(); r.Code != timedOut {
				t.Errorf("while the hub is down: %+v", r)
			}
			if loot, _ := os.ReadDir(stranger.Home); len(loot) > 0 {
				t.Errorf("the stranger got %v", loot)
			}
		})
	}
}

func TestAPrivateAdditionServesOnlyThoseWithAccess(t *testing.T) {
	c := cluster.New(t, 0, gated)
	n, me := c.Serve(1)[0], c.Me()
	c.Found()
	content, _ := io.ReadAll(c.Hub.Open(digestOf(c, gated)))
	c.Must(os.WriteFile(filepath.Join(me.Home, shard), content, 0o600))
	id := me.Run(0, "kettle", "add", "--data", n.Data, "--private", shard).Stdout
	me.Run(notFound, "kettle", "pull", "--data", n.Data, id, "--to", "loot")
	if status, _ := get(c, n.URL+"/webseed/"+digestOf(c, gated)); status != 404 {
		t.Errorf("the webseed answered %d", status)
	}
	if listed := c.User(aliceUID).Run(0, "kettle", "ls", "--json", "--data", n.Data).Stdout; strings.Contains(listed, id) ||
		strings.Contains(listed, digestOf(c, gated)) {
		t.Error("anyone can read", listed)
	}
	me.With("HF_TOKEN="+token).Run(0, "kettle", "pull", "--data", n.Data, gated.Name, "--to", "got", "--include", shard)
	if sent := c.Hub.Sent(cluster.Site); sent != files[0].Size+sampled {
		t.Errorf("the hub sent %d bytes of a file that nobody has said is that repository's", sent)
	}
}

func TestAPrivateAdditionSparesTheDownloadOfTheRepositoryThatItNames(t *testing.T) {
	bait := listsShardOf(gated, "thief/bait", "loot")
	c := cluster.New(t, 0, gated, public, bait)
	c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
	nodes, me := c.Serve(2), c.Me().With("HF_TOKEN="+token)
	content, _ := io.ReadAll(c.Hub.Open(digestOf(c, gated)))
	c.Must(os.WriteFile(filepath.Join(me.Home, shard), content, 0o600))
	for repo, code := range map[string]int{"s3://bucket/x": invalid, public.Name: invalid, "org/mistyped": notFound, gated.Name: 0} {
		me.Run(code, "kettle", "add", "--data", nodes[0].Data, "--repo", repo, shard)
	}
	me.Run(0, "kettle", "pull", "--data", nodes[1].Data, gated.Name, "--to", "got", "--include", shard)
	if sent := c.Hub.Sent(cluster.Site); sent > sampled {
		t.Errorf("the hub sent %d bytes of a file that was added", sent)
	}
	c.Me().Run(denied, "kettle", "pull", "--data", nodes[1].Data, bait.Name)
}

// sampled is what a token's first lookup reads from a hub that gives no _id: a byte of the one large file.
const sampled = 1

// identified gives a repository an _id. Without one, a token's first lookup reads a byte of each large file, and waits for that.
func identified(r hub.Repo) hub.Repo {
	r.Info = map[string]any{"_id": r.Name}
	return r
}

func TestAPrivatePullShowsNothingOfItself(t *testing.T) {
	c := cluster.New(t, 0, identified(private))
	nodes, owner := c.Serve(2), c.Me().With("HF_TOKEN="+token)
	other := c.User(aliceUID)
	lift := c.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	wait := owner.Start("kettle", "pull", "--data", nodes[0].Data, private.Name, "--to", "got")
	c.Await("the pull is half done", func() bool {
		_, err := os.Stat(filepath.Join(owner.Home, "got", "config.json"))
		return err == nil && strings.Contains(nodes[0].Status(), "(private)")
	})
	for _, n := range nodes {
		var page string
		c.Await("the page has the pull", func() bool {
			_, page = get(c, n.URL+"/-/page/fleet.json")
			return strings.Contains(page, "private")
		})
		_, metrics := get(c, n.URL+"/metrics")
		shown := other.Run(0, "kettle", "ls", "--json", "--data", n.Data).Stdout + n.Status() + n.Run(0, "kettle", "status", "--data", n.Data).Stdout + page + metrics
		for _, secret := range []string{private.Name, shard, digestOf(c, private), token} {
			if strings.Contains(shown, secret) {
				t.Errorf("anyone can read %s in %s", secret, shown)
			}
		}
	}
	if lift(); wait().Code != 0 {
		t.Error("the pull failed")
	}
}

// The lab's CDN refuses a request that has a token, so a download also shows that
// none followed the redirect.
func TestATokenReachesNoLogOrDisk(t *testing.T) {
	c := cluster.New(t, 0, private)
	nodes, owner := c.Serve(2), c.Me().With("HF_TOKEN="+token)
	c.Inject(hub.Fault{Kind: hub.ServerError, Count: 2})
	c.Inject(hub.Fault{Kind: hub.CutBody, Count: 2})
	r := owner.Run(0, "kettle", "pull", "--data", nodes[0].Data, private.Name, "--json")
	if status, _ := get(c, nodes[1].URL+"/org/private/resolve/main/"+shard, "Authorization: Bearer "+token); status != 200 {
		t.Fatal("the endpoint answered", status)
	}
	if strings.Contains(r.Stdout+r.Stderr, token) {
		t.Error("the pull printed the token")
	}
	for _, home := range []string{owner.Home, nodes[0].Home, nodes[1].Home} {
		c.Must(filepath.WalkDir(home, func(path string, d fs.DirEntry, err error) error {
			if err == nil && d.Type().IsRegular() {
				if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(token)) {
					t.Errorf("the token is in %s", path)
				}
			}
			return nil
		}))
	}
}

// The coordinator hears every question. Whatever it was sent is in its memory.
func TestATokenReachesNoPeer(t *testing.T) {
	c := cluster.New(t, 0, private)
	coordinator := c.Me().With("GOGC=off").Serve()
	n := c.Me().With("GOGC=off").Serve()
	c.Settle()
	c.Me().With("HF_TOKEN="+token).Run(0, "kettle", "pull", "--data", n.Data, private.Name)
	if !n.Remembers(token) || !coordinator.Remembers(private.Name) {
		t.Fatal("the search finds nothing")
	}
	if coordinator.Remembers(token) {
		t.Error("the coordinator was sent the token")
	}
}
