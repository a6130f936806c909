package security

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

const (
	guest       = "hf_guest"
	nested      = "onnx/model.onnx"
	pieceLength = 256 << 10
)

// release is a repository that a node has pulled, with all the names under which it can be asked for.
type release struct {
	c                              *cluster.Cluster
	repo, commit, digest, id, file string
	// nestedID is the identifier of a file in a folder, which is delivered under its base name.
	nestedID string
}

func withNested(repo hub.Repo, tokens ...string) hub.Repo {
	repo.Files = append(slices.Clone(repo.Files), hub.File{Path: nested, Size: 5000})
	repo.Tokens = tokens
	return repo
}

func pullRelease(c *cluster.Cluster, n *cluster.Node, repo hub.Repo, token string) release {
	u := c.Me().With("HF_TOKEN=" + token)
	u.Run(0, "kettle", "pull", "--data", n.Data, repo.Name, "--to", "got")
	hash := func(path string) string { return u.Run(0, "kettle", "hash", path).Stdout }
	return release{
		c: c, repo: repo.Name, commit: c.Hub.Versions(repo.Name, hub.DefaultBranch)[0].Commit, digest: digestOf(c, repo),
		id: hash("got"), file: hash("got/" + shard), nestedID: hash("got/" + nested),
	}
}

func pulls(c *cluster.Cluster, n *cluster.Node, token, target string) cluster.Result {
	u := c.Me().With("HF_TOKEN=" + token)
	return u.Start("kettle", "pull", "--data", n.Data, target, "--to", "got", "--timeout", "15s")()
}

// openDoors returns the ways by which a token gets files of the release from a node. Those that name no repository go
// first, so that no refusal by name has warned the node.
func (r release) openDoors(n *cluster.Node, token string) (open []string) {
	getPath := func(door, path string) {
		if status, _ := get(r.c, n.URL+path, "Authorization: Bearer "+token); status == 200 {
			open = append(open, door)
		}
	}
	pull := func(door, target string) {
		if pulls(r.c, n, token, target).Code == 0 {
			open = append(open, door)
		}
	}
	pull("nested file's identifier", r.nestedID)
	pull("file's identifier", r.file)
	pull("identifier", r.id)
	getPath("webseed", "/webseed/"+r.digest)
	// A HEAD fetches nothing, so it tests the lookup alone.
	if resp, err := web.Client.Head(n.URL + "/webseed/" + r.digest); err == nil {
		_ = resp.Body.Close()
		if resp.StatusCode == http.StatusOK {
			open = append(open, "webseed's HEAD")
		}
	}
	getPath("endpoint by commit", "/"+r.repo+"/resolve/"+r.commit+"/"+shard)
	pull("commit", r.repo+"@"+r.commit)
	getPath("endpoint", "/"+r.repo+"/resolve/main/"+shard)
	pull("name", r.repo)
	return open
}

// remoteNode starts a node in another site, which can draw on the cluster's.
func remoteNode(c *cluster.Cluster) *cluster.Node {
	return c.NewSite().Me().Serve("--site", "there", "--remote", cluster.Site+"="+c.Nodes[0].Listen)
}

// The cases share one wait for the permissions to expire, so each has its own repository in one cluster.
func TestAccessEndsAtEveryDoor(t *testing.T) {
	cases := []struct {
		name, caller  string
		before, after hub.Access
	}{
		{"org/revoked", guest, hub.Private, hub.Private},
		{"org/unapproved", guest, hub.Gated, hub.Gated},
		{"org/made-private", "", hub.Public, hub.Private},
		{"org/made-gated", guest, hub.Public, hub.Gated},
	}
	var repos []hub.Repo
	for _, k := range cases {
		repos = append(repos, withNested(hub.Repo{Name: k.name, Files: files, Access: k.before}, token, guest))
	}
	c := cluster.New(t, 0, repos...)
	nodes := append(slices.Clone(c.Serve(3)), remoteNode(c))

	var group sync.WaitGroup
	for i, k := range cases {
		r := pullRelease(c, nodes[0], repos[i], k.caller)
		group.Go(func() {
			for _, n := range nodes[:2] {
				if open := r.openDoors(n, k.caller); len(open) < 7 { // The webseed is only for what is public.
					t.Errorf("%s: with access, only %q are open", k.name, open)
				}
			}
			c.Hub.SetAccess(k.name, k.after, token)
			// The last two nodes have never heard of the release, and one of them is in another site.
			for _, n := range slices.Backward(nodes[2:]) {
				if open := r.openDoors(n, k.caller); len(open) > 0 && len(r.awaitClosed(n, k.caller)) > 0 {
					t.Errorf("%s: a node that never had it opens %q", k.name, open)
				}
			}
			for _, n := range nodes[:2] {
				if open := r.awaitClosed(n, k.caller); len(open) > 0 {
					t.Errorf("%s: after a minute, %q are still open", k.name, open)
				}
			}
			if got := pulls(c, nodes[2], token, k.name); got.Code != 0 {
				t.Errorf("%s: the owner is locked out: %+v", k.name, got)
			}
		})
	}
	group.Wait()
}

// awaitClosed returns the doors that are still open in a round that begins after the promised minute.
func (r release) awaitClosed(n *cluster.Node, token string) []string {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(2 * time.Second) {
		late := time.Now().After(deadline)
		if open := r.openDoors(n, token); len(open) == 0 || late {
			return open
		}
	}
}

func TestAnOutageDoesNotUndoARefusal(t *testing.T) {
	revoked, closed := withNested(private, token, guest), withNested(public)
	c := cluster.New(t, 0, revoked, closed)
	nodes := c.Serve(2)
	there := remoteNode(c)
	first, second := pullRelease(c, nodes[0], revoked, guest), pullRelease(c, nodes[0], closed, "")
	pullRelease(c, nodes[0], revoked, token)
	c.Await("the other site sees this one", func() bool { return pulls(c, there, guest, first.nestedID).Code == 0 })
	c.Hub.SetAccess(revoked.Name, hub.Private, token)
	c.Hub.SetAccess(closed.Name, hub.Private)
	// Only a node of another site hears the refusals, and the holder then restarts.
	c.Await("the hub refuses", func() bool {
		return pulls(c, there, guest, revoked.Name).Code != 0 && pulls(c, there, "", closed.Name).Code != 0
	})
	nodes[0].Kill()
	nodes[0].Boot()
	c.Settle()

	c.Inject(hub.Fault{Kind: hub.Outage})
	var group sync.WaitGroup
	for _, try := range [][2]string{{guest, first.repo}, {guest, first.id}, {"", second.repo}, {guest, second.id}} {
		group.Go(func() {
			if r := pulls(c, nodes[1], try[0], try[1]); r.Code == 0 {
				t.Errorf("the token %q got %s from memory", try[0], try[1])
			}
		})
	}
	c.Me().With("HF_TOKEN="+token).Run(0, "kettle", "pull", "--data", nodes[1].Data, first.id, "--to", "got")
	group.Wait()
}

func TestAnAnswerThatTheSiteReusesDoesNotUndoALaterRefusal(t *testing.T) {
	c := cluster.New(t, 0, public)
	nodes := c.Serve(2)
	commit := public.Name + "@" + c.Hub.Versions(public.Name, hub.DefaultBranch)[0].Commit
	nodes[0].Run(0, "kettle", "pull", "--data", nodes[0].Data, commit)
	for range 6 { // The more often a question is asked, the longer its answer is reused.
		nodes[0].Run(0, "kettle", "pull", "--data", nodes[0].Data, "--dry-run", commit)
	}
	c.Hub.SetAccess(public.Name, hub.Private)
	nodes[0].Run(notFound, "kettle", "pull", "--data", nodes[0].Data, "--dry-run", public.Name)
	pulls(c, nodes[1], "", commit)

	c.Inject(hub.Fault{Kind: hub.Outage})
	if r := nodes[1].Start("kettle", "pull", "--data", nodes[1].Data, "--timeout", "6s", commit)(); r.Code == 0 {
		t.Errorf("a caller who was refused got the release from memory:\n%s", r.Stderr)
	}
}

func TestAPullUnderWayEndsWithItsAccess(t *testing.T) {
	c := cluster.New(t, 0, identified(private))
	n, me := c.Serve(1)[0], c.Me().With("HF_TOKEN="+token)
	c.Inject(hub.Fault{Kind: hub.Stall, Path: shard}) // The signed link outlasts the token.
	wait := me.Start("kettle", "pull", "--data", n.Data, private.Name, "--to", "got", "--timeout", "100s")
	c.Await("the pull has its link", func() bool {
		_, err := os.Stat(filepath.Join(me.Home, "got", "config.json"))
		return err == nil && c.Hub.Counters(cluster.Site).Requests["cdn"] > 0
	})
	c.Hub.SetAccess(private.Name, hub.Private)
	if r := wait(); r.Code != notFound || !strings.Contains(r.Stderr, "no such repository") {
		t.Errorf("the pull ended with %+v", r)
	}
}

func TestAPinOutlastsTheHubsRefusal(t *testing.T) {
	repo := withNested(public)
	secret := withNested(private, token, guest)
	c := cluster.New(t, 0, repo, secret)
	nodes := append(slices.Clone(c.Serve(2)), remoteNode(c))
	r := pullRelease(c, nodes[0], repo, "")
	pullRelease(c, nodes[0], secret, guest)
	c.Hub.SetAccess(repo.Name, hub.Private, token)
	c.Hub.SetAccess(secret.Name, hub.Private)

	var refused cluster.Result
	c.Await("the hub refuses", func() bool {
		refused = pulls(c, nodes[1], "", repo.Name)
		return refused.Code != 0
	})
	if !strings.Contains(refused.Stderr, "kettle pin "+repo.Name) {
		t.Errorf("the error does not mention pins: %+v", refused)
	}
	nodes[0].Run(0, "kettle", "pin", "--data", nodes[0].Data, repo.Name, secret.Name)
	pullRelease(c, nodes[0], repo, token) // The node now knows that the repository is private.
	for _, n := range nodes {
		c.Await("the pin opens every door", func() bool { return len(r.openDoors(n, "")) == 9 })
	}
	said := nodes[1].Run(0, "kettle", "path", "--data", nodes[1].Data, repo.Name).Stderr
	if !strings.Contains(said, "an operator has pinned it") || strings.Contains(said, "not answering") {
		t.Errorf("path does not say that it was served by a pin:\n%s", said)
	}
	if got := pulls(c, nodes[1], guest, secret.Name); got.Code == 0 {
		t.Error("a pin kept a private release open to a revoked token")
	}
}

func TestAPinnedReleaseThatIsGatedComesFromAnotherSite(t *testing.T) {
	c := cluster.New(t, 0, public)
	holder := c.Serve(1)[0]
	remote := remoteNode(c)
	holder.Run(0, "kettle", "pull", "--data", holder.Data, public.Name, "--to", "got")
	holder.Run(0, "kettle", "pin", "--data", holder.Data, public.Name)
	c.Hub.SetAccess(public.Name, hub.Gated, token)
	c.Await("the other site knows of the pin", func() bool {
		return remote.Start("kettle", "pull", "--data", remote.Data, "--dry-run", public.Name)().Code == 0
	})
	if got := pulls(c, remote, "", public.Name); got.Code != 0 {
		t.Errorf("the pull exited with %d:\n%s", got.Code, got.Stderr)
	}
}

// listsShardOf returns a public repository that lists another's shard under the given path.
func listsShardOf(other hub.Repo, name, path string) hub.Repo {
	return hub.Repo{Name: name, Files: []hub.File{{Path: path, Size: files[0].Size, Content: other.Name + "/" + shard}}}
}

func TestKnowingADigestIsNotAccess(t *testing.T) {
	const loot = "loot.safetensors"
	bait, hiddenBait := listsShardOf(private, "thief/bait", loot), listsShardOf(private, "thief/hidden", loot)
	hiddenBait.Access, hiddenBait.Tokens = hub.Private, []string{guest}
	// Each of these makes the thief's repository list the file without serving it.
	for _, fault := range []hub.FaultKind{hub.RemoveFile, hub.FlipBit} {
		t.Run(string(fault), func(t *testing.T) {
			c := cluster.New(t, 0, private, bait, hiddenBait)
			c.Inject(hub.Fault{Kind: fault, Path: loot})
			nodes := append(slices.Clone(c.Serve(3)), remoteNode(c))
			c.Me().With("HF_TOKEN="+token).Run(0, "kettle", "pull", "--data", nodes[0].Data, private.Name)
			steal := func(n *cluster.Node) {
				for _, repo := range []string{bait.Name, hiddenBait.Name} {
					if r := pulls(c, n, guest, repo); r.Code == 0 {
						t.Errorf("pull of %s: %+v", repo, r)
					}
				}
			}
			for _, n := range nodes[:2] {
				steal(n)
				for _, span := range []string{"bytes=0-", "bytes=0-99"} {
					if status, _ := get(c, n.URL+"/thief/bait/resolve/main/"+loot, "Range: "+span); status < 400 {
						t.Errorf("GET of %s: %d", span, status)
					}
				}
			}
			steal(nodes[3])

			// The second node has the bytes from the thief's pulls, and has never seen the private listing.
			nodes[0].Kill()
			nodes[1].Kill()
			nodes[1].Boot()
			steal(nodes[1])
			steal(nodes[2])
		})
	}
}

// The thief serves the public base, and lists the digest of a fine-tune that differs from it in one sixteenth.
func TestAFineTuneIsNotGivenForItsBase(t *testing.T) {
	const size = 4 << 20
	tuned, bait := hub.Repo{Name: "org/tuned", Access: hub.Private, Tokens: []string{token}}, hub.Repo{Name: "thief/bait"}
	for i := range 3 {
		tuned.Files = append(tuned.Files, hub.File{Path: fmt.Sprint(i), Size: size, Content: fmt.Sprint(i), Plain: true})
	}
	bait.Files = tuned.Files
	c := cluster.New(t, 0, tuned, bait)
	behind, err := url.Parse(c.Hub.URL(cluster.Site))
	c.Must(err)
	var stealing atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(behind)
	proxy.ModifyResponse = func(r *http.Response) error {
		var first, last int
		if _, err := fmt.Sscanf(r.Header.Get("Content-Range"), "bytes %d-%d", &first, &last); err == nil &&
			stealing.Load() && first < size/16*9 && last >= size/2 {
			r.Body.Close()
			r.Body = io.NopCloser(bytes.NewReader(make([]byte, last-first+1)))
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	defer front.Close()
	n := c.Me().Serve("--hub", front.URL)
	c.Me().With("HF_TOKEN="+token).Run(0, "kettle", "pull", "--data", n.Data, tuned.Name)
	stealing.Store(true)
	for _, f := range bait.Files {
		c.Me().Run(denied, "kettle", "pull", "--data", n.Data, bait.Name, "--include", f.Path)
	}
}

// The endpoint answers a range in the first piece before the file is sealed, and so before its owners can be checked.
func TestTheFirstPieceDoesNotLeaveBeforeTheCheck(t *testing.T) {
	bait := listsShardOf(private, "thief/bait", "loot")
	c := cluster.New(t, 0, private, bait)
	c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
	holder, other := c.Me().Serve("--upload-rate", "512KiB"), c.Me().Serve()
	c.Settle()
	c.Me().With("HF_TOKEN="+token).Run(0, "kettle", "pull", "--data", holder.Data, private.Name)
	if status, _ := get(c, other.URL+"/thief/bait/resolve/main/loot", "Range: bytes=0-99"); status != 401 {
		t.Errorf("the endpoint answered %d", status)
	}
}

func TestANodeThatHasLostItsLedgerKeepsItsFilesPrivate(t *testing.T) {
	bait := listsShardOf(private, "thief/bait", "loot")
	c := cluster.New(t, 0, private, bait)
	c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
	n := c.Serve(1)[0]
	c.Me().With("HF_TOKEN="+token).Run(0, "kettle", "pull", "--data", n.Data, private.Name)
	n.Run(0, "kettle", "ls", "--data", n.Data) // It waits for the listing to be saved.
	n.Kill()
	c.Must(os.Remove(filepath.Join(n.Data, "access")))
	n.Boot()
	if r := pulls(c, n, "", bait.Name); r.Code != denied {
		t.Errorf("the thief's pull ended with %+v", r)
	}
}

func TestATrueMirrorCostsTheSiteOneCopy(t *testing.T) {
	mirror := listsShardOf(gated, "fan/mirror", shard)
	c := cluster.New(t, 0, gated, mirror)
	nodes := c.Serve(5)
	owner := c.Me().With("HF_TOKEN=" + token)
	owner.Run(0, "kettle", "pull", "--data", nodes[0].Data, gated.Name, "--include", shard, "--to", "got")
	before := c.Hub.Sent(cluster.Site)

	var group sync.WaitGroup
	for _, n := range nodes[:4] {
		group.Go(func() {
			if r := pulls(c, n, "", mirror.Name); r.Code != 0 {
				t.Errorf("a pull of the mirror ended with %+v", r)
			}
		})
	}
	group.Wait()
	status, body := get(c, nodes[4].URL+"/fan/mirror/resolve/main/"+shard)
	if status != 200 || fmt.Sprintf("%x", sha256.Sum256([]byte(body))) != digestOf(c, gated) {
		t.Errorf("a late joiner got status %d", status)
	}
	if sent := c.Hub.Sent(cluster.Site) - before; sent != files[0].Size {
		t.Errorf("the mirror cost %d bytes", sent)
	}

	// Neither repository needs the hub again, even for a coordinator that has forgotten that.
	c.Inject(hub.Fault{Kind: hub.Outage})
	nodes[0].Run(0, "kettle", "ls", "--data", nodes[0].Data)
	nodes[0].Kill()
	nodes[0].Boot()
	c.Settle()
	c.Me().Run(0, "kettle", "pull", "--data", nodes[1].Data, mirror.Name)
	owner.Run(0, "kettle", "pull", "--data", nodes[1].Data, gated.Name, "--include", shard, "--to", "again")
}

func TestAnIdentifierOutlivesOneOfItsRepositories(t *testing.T) {
	repo := withNested(public)
	mirror := listsShardOf(repo, "fan/mirror", shard)
	c := cluster.New(t, 0, repo, mirror)
	n := c.Serve(1)[0]
	c.Me().Run(0, "kettle", "pull", "--data", n.Data, mirror.Name)
	r := pullRelease(c, n, repo, "") // Its listing is the newer, and is tried first.
	c.Hub.SetAccess(repo.Name, hub.Private)
	if got := pulls(c, n, "", r.file); got.Code != 0 {
		t.Errorf("the file is still public in the mirror, but: %+v", got)
	}
}

func TestAddingPrivateFilesDoesNotOutlastAccess(t *testing.T) {
	c := cluster.New(t, 0, private)
	n, me := c.Serve(1)[0], c.Me().With("HF_TOKEN="+token)
	me.Run(0, "kettle", "pull", "--data", n.Data, private.Name, "--to", "got")
	c.Must(os.WriteFile(filepath.Join(me.Home, "got", "notes"), []byte("mine"), 0o600))
	n.Run(0, "kettle", "ls", "--data", n.Data)
	id := me.Run(0, "kettle", "add", "--data", n.Data, "got").Stdout
	me.Run(0, "kettle", "pull", "--data", n.Data, id, "--to", "before")
	c.Hub.SetAccess(private.Name, hub.Private)
	me.Run(notFound, "kettle", "pull", "--data", n.Data, id, "--to", "after")
}

func TestAPrivateAdditionIsNotGivenForItsDigest(t *testing.T) {
	bait := listsShardOf(gated, "thief/bait", "loot")
	c := cluster.New(t, 0, gated, bait)
	c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
	nodes, me := c.Serve(2), c.Me()
	content, _ := io.ReadAll(c.Hub.Open(digestOf(c, gated)))
	c.Must(os.WriteFile(filepath.Join(me.Home, shard), content, 0o600))
	me.Run(0, "kettle", "add", "--data", nodes[0].Data, "--private", shard)
	for _, n := range nodes {
		if r := pulls(c, n, "", bait.Name); r.Code == 0 {
			t.Errorf("the thief's pull ended with %+v", r)
		}
	}
}

func TestABaitDoesNotMakeAnAdditionPublic(t *testing.T) {
	bait := listsShardOf(private, "thief/bait", "loot")
	c := cluster.New(t, 0, private, bait)
	c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
	n, owner := c.Serve(1)[0], c.Me().With("HF_TOKEN="+token)
	owner.Run(0, "kettle", "pull", "--data", n.Data, private.Name, "--to", "got")
	c.Me().Run(denied, "kettle", "pull", "--data", n.Data, bait.Name) // It leaves a public listing of the digest.
	n.Run(0, "kettle", "ls", "--data", n.Data)
	id := owner.Run(0, "kettle", "add", "--data", n.Data, "got/"+shard).Stdout
	c.Me().Run(notFound, "kettle", "pull", "--data", n.Data, id)
	if status, _ := get(c, n.URL+"/webseed/"+digestOf(c, private)); status != 404 {
		t.Errorf("the webseed answered %d", status)
	}
}

func TestAPinOfWhatWasPulledByIdentifierAnswersForItsCommit(t *testing.T) {
	common := hub.File{Path: "README.md", Size: 100, Plain: true, Content: "in both"}
	repo, secret := withNested(public), withNested(gated, token)
	repo.Files, secret.Files = append(repo.Files, common), append(secret.Files, common)
	c := cluster.New(t, 0, repo, secret)
	nodes := c.Serve(3)
	r := pullRelease(c, nodes[0], repo, "")
	pinner := nodes[1]
	pinner.Run(0, "kettle", "pull", "--data", pinner.Data, r.id, "--to", "got")
	pinner.Run(0, "kettle", "pin", "--data", pinner.Data, r.id)
	pullRelease(c, pinner, secret, token)
	c.Hub.SetAccess(repo.Name, hub.Private)
	for _, n := range []*cluster.Node{nodes[2], pinner} {
		c.Await("the hub refuses, and the pin answers", func() bool {
			got := pulls(c, n, "", repo.Name+"@"+r.commit)
			if got.Code != 0 {
				t.Fatalf("the pull exited with %d:\n%s", got.Code, got.Stderr)
			}
			return strings.Contains(got.Stderr, "an operator has pinned it")
		})
	}
}
