package node_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

const (
	tuned      = "org/tuned"
	sharedSize = 4 * mib
)

// sharing returns a hub on which the model, which is private to "owner" and "both", shares its file with another repository.
func sharing(other hub.Access, identifiers bool) hub.Config {
	files := []hub.File{{Path: "model.bin", Size: sharedSize, Content: "shared"}}
	return hub.Config{Identifiers: identifiers, Repos: []hub.Repo{
		{Name: model, Files: files, Access: hub.Private, Tokens: []string{"owner", "both"}},
		{Name: tuned, Files: files, Access: other, Tokens: []string{"both", "tuner"}},
	}}
}

// pullAll has some nodes pull a name with a token at once.
func pullAll(nodes []*testNode, name, token string) {
	var pulls sync.WaitGroup
	for _, n := range nodes {
		pulls.Go(func() {
			if _, err := n.tryPull(n.site.t.Context(), name, token); err != nil {
				n.site.t.Errorf("the pull of %s with %q: %v", name, token, err)
			}
			n.StallCatalog()() // The listing is saved.
		})
	}
	pulls.Wait()
}

// withhold has the hub list a repository's files and serve none.
func (d *detour) withhold(repo string) {
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		lacking := strings.Contains(r.URL.Path, repo+"/resolve/")
		if lacking {
			w.Header().Set("X-Error-Code", "EntryNotFound")
			w.WriteHeader(http.StatusNotFound)
		}
		return lacking
	})
}

func TestAPrivateFileCostsTheSiteOneCopyForEachRepository(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		access hub.Access
		token  string
	}{"a public one": {hub.Public, ""}, "a private one": {hub.Private, "tuner"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, sharing(c.access, true), 5)
			pullAll(s.nodes[:1], model, "owner")
			first := s.hub.Sent(siteName)
			pullAll(s.nodes[:4], tuned, c.token)
			s.wantOriginBytes(first + sharedSize)

			// It now belongs to both, although the coordinator has forgotten that and the hub is down.
			must(s.hub.Inject(hub.Fault{Kind: hub.Outage}))
			for _, n := range s.nodes {
				n.stop()
			}
			for _, n := range s.nodes {
				n.start()
			}
			s.awaitMembers(5)
			pullAll(s.nodes[4:], tuned, c.token)
			pullAll(s.nodes[4:], model, "owner")
		})
	}
}

func TestAReaderOfBothBorrowsAFileAndGivesItToNobody(t *testing.T) {
	t.Parallel()
	for _, identifiers := range []bool{true, false} {
		var d detour
		s := startBehind(t, &d, sharing(hub.Private, identifiers), 2)
		d.withhold(tuned)
		pullAll(s.nodes[:1], model, "owner")
		pullAll(s.nodes, tuned, "both")
		borrowed := must(s.nodes[1].tryPull(t.Context(), tuned, "both")).ids["model.bin"]
		sampled := map[bool]int64{false: 2}[identifiers] // With no _id, each token has read one byte of the model.
		s.wantOriginBytes(sharedSize + sampled + s.excused("model.bin", 1))
		for _, n := range s.nodes {
			for _, target := range []string{tuned, borrowed.String()} {
				if _, err := n.tryPull(t.Context(), target, "tuner"); err == nil || strings.Contains(err.Error(), model) {
					t.Errorf("with identifiers %v, the other reader's pull of %s ended with %v", identifiers, target, err)
				}
			}
		}
	}
}

func TestANodeThatIsLateToSayWhoOwnsAFileCostsNoCopy(t *testing.T) {
	t.Parallel()
	s := startSite(t, sharing(hub.Private, true), 2)
	pullAll(s.nodes[:1], model, "owner")
	first, resume := s.hub.Sent(siteName), sync.OnceFunc(s.nodes[0].StallCatalog())
	defer resume()
	listing, _, err := s.nodes[1].Resolve(t.Context(), must(source.ParseTarget(tuned)), "both", func(string) {})
	if err == nil {
		err = s.nodes[1].Fetch(t.Context(), listing.Target(), listing, listing.Files, "both", func(f status.File) {
			if strings.Contains(f.Waiting, "have answered") {
				resume()
			}
		}, func(source.Entry, storage.Record, string) error { return nil })
	}
	if err != nil {
		t.Error(err)
	}
	s.wantOriginBytes(first)
}

func TestAFileThatIsFetchedUnderManyCommitsCostsOneCopyWithoutIdentifiers(t *testing.T) {
	t.Parallel()
	const commits = 6
	content := sharing(hub.Private, false)
	s := startSite(t, content, 1, func(cfg *node.Config) { cfg.OriginRate = mib / 2 })
	n := s.nodes[0]
	for i := range commits { // Each but the last brings a little of the file, and is then given up.
		files := append(slices.Clone(content.Repos[0].Files), hub.File{Path: fmt.Sprint("empty", i)})
		target := model + "@" + must(s.hub.Commit(model, hub.DefaultBranch, files)).Commit
		ctx, giveUp := context.WithCancel(t.Context())
		before, outcome := n.status().Received.Origin, make(chan error, 1)
		go func() {
			_, err := n.tryPull(ctx, target, "owner")
			outcome <- err
		}()
		if i < commits-1 {
			eventually(t, "a piece has come", func() bool { return n.status().Received.Origin > min(before, sharedSize-1) })
			giveUp()
		}
		if err := <-outcome; err != nil && ctx.Err() == nil {
			t.Error(err)
		}
		giveUp()
	}
	if got := n.status().Received.Origin; got != sharedSize {
		t.Errorf("%d bytes were taken from the origin", got)
	}
}

// Other users could read the delivery of a public repository.
func TestAPublicRepositoryBorrowsNothing(t *testing.T) {
	t.Parallel()
	var d detour
	n := startSite(t, sharing(hub.Public, true), 1, d.option(t)).nodes[0]
	d.withhold(tuned)
	must(n.tryPull(t.Context(), model, "both"))
	if _, err := n.tryPull(t.Context(), tuned, "both"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("the pull ended with %v", err)
	}
}

func TestAPublicFileCostsNothingThoughAPrivateRepositoryListsIt(t *testing.T) {
	t.Parallel()
	s := startSite(t, sharing(hub.Public, true), 3)
	pullAll(s.nodes[:1], tuned, "")
	first := s.hub.Sent(siteName)
	pullAll(s.nodes[:2], model, "owner")
	pullAll(s.nodes, tuned, "")
	s.wantOriginBytes(first)
}

func TestWhatARepositoryHasServedIsNotAskedOfItAgain(t *testing.T) {
	t.Parallel()
	var d detour
	s := startBehind(t, &d, sharing(hub.Private, true), 2)
	for _, n := range s.nodes { // That leaves the other repository's mark on a file of which it has served nothing.
		ctx, giveUp := context.WithCancel(t.Context())
		d.set(func(w http.ResponseWriter, r *http.Request) bool {
			download := strings.Contains(r.URL.Path, tuned+"/resolve/")
			if download {
				giveUp()
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return download
		})
		if _, err := n.tryPull(ctx, tuned, "tuner"); !errors.Is(err, context.Canceled) {
			t.Fatalf("the pull of a repository that serves nothing ended with %v", err)
		}
	}
	d.withhold(tuned)
	pullAll(s.nodes, model, "owner")
	s.wantOriginBytes(sharedSize + s.excused("model.bin", 1))
	if _, err := s.nodes[1].tryPull(t.Context(), tuned, "tuner"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("the pull of the repository that listed the file first ended with %v", err)
	}
}

func TestAComparisonGoesOnWhereAMachineThatHasGoneStopped(t *testing.T) {
	t.Parallel()
	s := startSite(t, sharing(hub.Public, true), 3, func(cfg *node.Config) { cfg.OriginRate = 2 * mib })
	pullAll(s.nodes, model, "owner")
	first, before := s.hub.Sent(siteName), s.nodes[1].status().Received.Origin
	outcome, cancel := s.nodes[1].pullInBackground(tuned)
	eventually(t, "a part has been read", func() bool { return s.nodes[1].status().Received.Origin-before >= mib })
	cancel()
	<-outcome
	before = s.nodes[2].status().Received.Origin
	s.nodes[2].pull(tuned, 1)
	if read := s.nodes[2].status().Received.Origin - before; read > sharedSize-mib/2 || s.hub.Sent(siteName) == first {
		t.Errorf("the second machine read %d bytes", read)
	}
}

func TestAComparisonOutlivesACoordinatorThatWasItsOnlyReader(t *testing.T) {
	t.Parallel()
	s := startSite(t, sharing(hub.Public, true), 3, func(cfg *node.Config) { cfg.OriginRate = 2 * mib })
	pullAll(s.nodes, model, "owner")
	i := slices.IndexFunc(s.nodes, func(n *testNode) bool { return n.status().Coordinator == n.status().Listen })
	reader, next := s.nodes[i], s.nodes[(i+1)%3]
	first := s.hub.Sent(siteName)
	outcome, cancel := reader.pullInBackground(tuned)
	eventually(t, "half has been read", func() bool { return s.hub.Sent(siteName)-first >= sharedSize/2 })
	cancel()
	<-outcome
	reader.stop()
	next.pull(tuned, 1)
	if sent := s.hub.Sent(siteName) - first; sent > sharedSize*13/10 {
		t.Errorf("the second repository sent %d bytes of %d", sent, sharedSize)
	}
}

func TestAServerThatHasOneByteWrongGetsNothingAndLearnsNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t, sharing(hub.Private, true), 1)
	n := s.nodes[0]
	must(n.tryPull(t.Context(), model, "owner"))
	secret, key := s.content("model.bin")
	for _, offset := range []int{0, sharedSize / 3, sharedSize - 1} {
		guess := bytes.Clone(secret)
		guess[offset]++
		bait := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(guess))
		}))
		t.Cleanup(bait.Close)
		listing, _, err := n.Resolve(t.Context(), must(source.ParseTarget(bait.URL+"/model.bin")).Stating(key.Digest), "", func(string) {})
		before := n.status().Received.Origin
		if err == nil {
			err = n.fetchAll(listing, "")
		}
		if read := n.status().Received.Origin - before; !errcode.Is(err, errcode.Denied) || read != 2*sharedSize {
			t.Errorf("with byte %d wrong, %d bytes were read and the pull ended with %v", offset, read, err)
		}
	}
}

func TestARepositoryThatTurnsPublicIsAnotherOnlyWithoutAnIdentifier(t *testing.T) {
	t.Parallel()
	for identifiers, copies := range map[bool]int64{true: 0, false: 1} {
		s := startSite(t, sharing(hub.Private, identifiers), 3)
		pullAll(s.nodes[:1], model, "owner")
		s.hub.SetAccess(model, hub.Public)
		first := s.hub.Sent(siteName)
		pullAll(s.nodes[1:2], model, "")
		pullAll(s.nodes, model, "")
		s.wantOriginBytes(first + copies*sharedSize)
	}
}

func TestAccessEndsWithTheGraceInAnOutage(t *testing.T) {
	t.Parallel()
	var failure atomic.Int32
	s := startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model)}, Identifiers: true}, 1, front(t, &failure))
	n := s.nodes[0]
	impatient := s.add(func(cfg *node.Config) { cfg.Hub, cfg.AccessGrace = n.cfg.Hub, new(time.Second) })
	s.awaitMembers(2)
	pullAll(s.nodes, model, "guest")
	failure.Store(http.StatusServiceUnavailable)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var said string
	for ctx.Err() == nil { // For a moment, the hub still counts as answering.
		_, _, _ = impatient.Resolve(ctx, must(source.ParseTarget(model)), "guest", func(reason string) {
			if said = reason; strings.Contains(reason, "--access-grace") {
				cancel()
			}
		})
	}
	if !strings.Contains(said, "--access-grace") {
		t.Errorf("beyond the grace, the lookup said %q", said)
	}
	if p, err := n.tryPull(t.Context(), model, "guest"); err != nil || !p.remembered {
		t.Errorf("within the grace, the pull ended with %v", err)
	}
}

func TestAGrantAndItsListingMayBeOnDifferentMachines(t *testing.T) {
	t.Parallel()
	s := startSite(t, sharing(hub.Private, true), 3)
	pullAll(s.nodes[:1], model, "both")
	commit := must(s.hub.Commit(model, hub.DefaultBranch, []hub.File{{Path: "later.bin", Size: mib}})).Commit
	pullAll(s.nodes[1:2], model, "owner")
	must(s.hub.Inject(hub.Fault{Kind: hub.Outage}))
	var p pulled
	eventually(t, "the site no longer repeats the hub's last answer", func() bool {
		p = must(s.nodes[2].tryPull(t.Context(), model, "both"))
		return p.remembered
	})
	if p.listing.Commit != commit {
		t.Errorf("a reader got commit %s", p.listing.Commit)
	}
	s.nodes[2].outageKeepsOut(model, "tuner")
}

func TestARefusalUnderOneNameOfARepositorySuspendsItsOtherNames(t *testing.T) {
	t.Parallel()
	for _, identifiers := range []bool{true, false} {
		t.Run(fmt.Sprint("identifiers=", identifiers), func(t *testing.T) {
			t.Parallel()
			const former = "org/former"
			var d detour
			content := sharing(hub.Private, identifiers)
			content.Repos[1].Files = []hub.File{{Path: "other.bin", Size: mib}}
			s := startBehind(t, &d, content, 3)
			redirect := func(_ http.ResponseWriter, r *http.Request) bool {
				r.URL.Path = strings.Replace(r.URL.Path, former, model, 1)
				return false
			}
			outage := func(w http.ResponseWriter, _ *http.Request) bool {
				w.WriteHeader(http.StatusServiceUnavailable)
				return true
			}
			d.set(redirect)
			holder := s.nodes[0] // It knows only the former name.
			pullAll(s.nodes[:1], former, "both")
			pullAll(s.nodes[:1], former, "owner")
			pullAll(s.nodes[:1], tuned, "both")
			pullAll(s.nodes[1:2], model, "owner")
			s.hub.SetAccess(model, hub.Private, "owner")
			if _, err := s.nodes[2].tryPull(t.Context(), model, "both"); err == nil {
				t.Fatal("the hub has not refused the token")
			}
			d.set(outage)
			fromMemory := func(name, token string) {
				eventually(t, name+" comes from memory", func() bool { return must(holder.tryPull(t.Context(), name, token)).remembered })
			}
			fromMemory(former, "owner")
			fromMemory(tuned, "both")
			holder.outageKeepsOut(former, "both")

			s.hub.SetAccess(model, hub.Private, "owner", "both")
			d.set(redirect)
			pullAll(s.nodes[:1], former, "both")
			d.set(outage)
			fromMemory(former, "both")
		})
	}
}

func TestAMachineWithoutItsSiteDeliversWhatItStoresSubjectToAccess(t *testing.T) {
	t.Parallel()
	var failure atomic.Int32
	content := hub.Config{Repos: []hub.Repo{privateRepo(model), {Name: tuned, Files: []hub.File{weights}}}}
	s := startSite(t, content, 1, front(t, &failure))
	n := s.add(func(cfg *node.Config) { cfg.Hub = s.nodes[0].cfg.Hub })
	s.awaitMembers(2)
	pullAll(s.nodes[1:], model, "guest")
	pullAll(s.nodes[1:], tuned, "")
	n.stop()
	n.cfg.Key = auth.NewKey() // The others no longer let it in.
	n.start()
	pullAll(s.nodes[1:], model, "guest")
	n.stop()
	if err := os.Remove(filepath.Join(n.cfg.Data, "roster")); err != nil { // It now does not even coordinate itself.
		t.Fatal(err)
	}
	n.start()
	pullAll(s.nodes[1:], model, "guest")
	if coordinator := n.status().Coordinator; coordinator != "" {
		t.Fatalf("the node follows %s", coordinator)
	}
	failure.Store(http.StatusServiceUnavailable)
	pullAll(s.nodes[1:], tuned, "")
	n.outageKeepsOut(model, "guest")
}

// pullAfterTheResolver has the owner fetch the model's file without the hub's API, and a token then pull the model. It returns an error if that costs a copy.
func pullAfterTheResolver(t *testing.T, token string) error {
	s := startSite(t, sharing(hub.Private, true), 1)
	n := s.nodes[0]
	partial, _, err := n.ResolveFile(t.Context(), must(source.ParseTarget(model)), "model.bin", "owner")
	if err = cmp.Or(err, n.fetchAll(partial, "owner")); err != nil {
		t.Fatal(err)
	}
	n.stop() // It forgets which origin has served each piece.
	n.start()
	first := s.hub.Sent(siteName)
	pullAll(s.nodes, model, token)
	if sent := s.hub.Sent(siteName) - first; sent > 0 {
		return fmt.Errorf("the origin sent %d bytes again", sent)
	}
	return nil
}

func TestAFileThatWasListedWithoutTheAPICostsNoSecondCopy(t *testing.T) {
	t.Parallel()
	if err := pullAfterTheResolver(t, "owner"); err != nil {
		t.Error(err)
	}
}

func TestAFileThatWasListedWithoutTheAPICostsAnotherTokenNoCopy(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, pullAfterTheResolver(t, "both"))
}

// pullUnderALaterCommit has a node get a file from one that never says which commit its mark stands for. It returns an error if that costs a copy.
func pullUnderALaterCommit(t *testing.T, newcomer bool) error {
	content := sharing(hub.Private, false)
	s := startSite(t, content, 1)
	if newcomer {
		pullAll(s.nodes, model, "owner")
	}
	n := s.add()
	if s.awaitMembers(2); !newcomer {
		_, _, _ = n.Resolve(t.Context(), must(source.ParseTarget(tuned)), "tuner", func(string) {}) // The coordinator now knows its hub.
		pullAll(s.nodes[:1], model, "owner")
	}
	files := append(slices.Clone(content.Repos[0].Files), hub.File{Path: "empty"})
	later := model + "@" + must(s.hub.Commit(model, hub.DefaultBranch, files)).Commit
	defer s.nodes[0].StallCatalog()()
	if _, err := n.tryPull(t.Context(), later, "owner"); err != nil {
		t.Fatal(err)
	}
	if got := n.status().Received.Origin; got > sharedSize*3/10 {
		return fmt.Errorf("%d bytes were taken from the origin again", got)
	}
	return nil
}

func TestAFileWhoseFirstPullerIsSilentCostsNoSecondCopy(t *testing.T) {
	t.Parallel()
	if err := pullUnderALaterCommit(t, false); err != nil {
		t.Error(err)
	}
}

func TestAFileWhoseFirstCommitNobodyCanNameCostsNoSecondCopy(t *testing.T) {
	t.Parallel()
	if err := pullUnderALaterCommit(t, true); err != nil {
		t.Error(err)
	}
}

// trickle counts the downloads of a repository's only file. The first crawls through its last tenth until hurry is set.
func (d *detour) trickle(repo string, data []byte) (requests *atomic.Int32, hurry *atomic.Bool) {
	requests, hurry = new(atomic.Int32), new(atomic.Bool)
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodGet || !strings.Contains(r.URL.Path, repo+"/resolve/") || requests.Add(1) > 1 {
			return false
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(data)))
		rest := data
		for step := len(data) * 9 / 10; !hurry.Load() && r.Context().Err() == nil; rest, step = rest[step:], 1 {
			_, _ = w.Write(rest[:step])
			_ = http.NewResponseController(w).Flush()
			time.Sleep(50 * time.Millisecond)
		}
		_, _ = w.Write(rest)
		return true
	})
	return requests, hurry
}

// leaseBesideAHolder has a small file leased from a second repository while its holder is down. The holder then comes back, and
// pulls from there too. It returns an error if the second repository is asked for the file again.
func leaseBesideAHolder(t *testing.T, uploadRate int64) error {
	const size = 200 << 10
	content := sharing(hub.Public, true)
	content.Repos[0].Files[0] = hub.File{Path: "model.bin", Size: size, Content: "shared", Plain: true} // Both have this list.
	var d detour
	brief := func(cfg *node.Config) { cfg.RestartGrace = time.Second }
	s := startSite(t, content, 1, d.option(t), brief)
	fetcher := s.nodes[0]
	holder := s.add(brief, func(cfg *node.Config) { cfg.Hub, cfg.UploadRate = fetcher.cfg.Hub, uploadRate })
	s.awaitMembers(2)
	pullAll(s.nodes[1:], model, "owner")
	holder.stop()

	data, _ := s.content("model.bin")
	requests, hurry := d.trickle(tuned, data)
	var pulls sync.WaitGroup
	pulls.Go(func() { pullAll(s.nodes[:1], tuned, "") })
	eventually(t, "the lease has begun", func() bool { return requests.Load() > 0 })
	holder.start()
	s.awaitMembers(2)
	pulls.Go(func() { pullAll(s.nodes[1:], tuned, "") })
	eventually(t, "a comparison is due", func() bool {
		overtaken := uploadRate == 0 && fetcher.status().Received.Site >= size
		return requests.Load() > 1 || overtaken || uploadRate > 0 && holder.Compares()
	})
	time.Sleep(200 * time.Millisecond) // A comparison that did not wait would have begun by then.
	hurry.Store(true)
	if pulls.Wait(); requests.Load() > 1 {
		return fmt.Errorf("the second repository was asked for the file %d times", requests.Load())
	}
	return nil
}

func TestAComparisonWaitsForALeaseOfItsFile(t *testing.T) {
	t.Parallel()
	if err := leaseBesideAHolder(t, 1<<10); err != nil {
		t.Error(err)
	}
}

func TestALeaseThatAPeerOvertakesCostsASecondRepositoryNoCopy(t *testing.T) {
	t.Parallel()
	if err := leaseBesideAHolder(t, 0); err != nil {
		t.Error(err)
	}
}

func TestASlowAdditionThatOvertakesADownloadCostsNoCopy(t *testing.T) {
	t.Parallel()
	var d detour
	s := startSite(t, repo(hub.File{Path: "model.bin", Size: 200 << 10, Plain: true}), 1, d.option(t))
	data, _ := s.content("model.bin")
	requests, hurry := d.trickle(model, data)
	defer hurry.Store(true)
	var pull sync.WaitGroup
	pull.Go(func() { pullAll(s.nodes, model, "") })
	eventually(t, "the download has begun", func() bool { return requests.Load() > 0 })
	slow := inventory.Caller{Operator: true, Confirm: func() error { // The addition is stored, but not yet open to all.
		hurry.Store(true)
		pull.Wait()
		return nil
	}}
	must(s.nodes[0].Node.Add(t.Context(), []node.Addition{s.addition("model.bin", false)}, false, slow))
	if requests.Load() > 1 {
		t.Errorf("the hub was asked for the file %d times", requests.Load())
	}
}

func TestTwoCommitsOfARepositoryThatHasTurnedPublicCostOneCopy(t *testing.T) {
	t.Parallel()
	var d detour
	content := sharing(hub.Private, false)
	s := startSite(t, content, 1, d.option(t))
	pullAll(s.nodes, model, "owner")
	s.hub.SetAccess(model, hub.Public)
	var commits [2]string
	for i := range commits {
		files := append(slices.Clone(content.Repos[0].Files), hub.File{Path: fmt.Sprint("empty", i)})
		commits[i] = must(s.hub.Commit(model, hub.DefaultBranch, files)).Commit
	}
	// The hub is busy until both commits have been asked for, so that neither pull ends before the other has begun.
	var asked [2]atomic.Bool
	began := time.Now()
	d.set(func(w http.ResponseWriter, r *http.Request) bool {
		i := slices.IndexFunc(commits[:], func(commit string) bool { return strings.HasSuffix(r.URL.Path, "/resolve/"+commit+"/model.bin") })
		if i < 0 {
			return false
		}
		asked[i].Store(true)
		for !asked[1-i].Load() && r.Context().Err() == nil && time.Since(began) < patience/2 {
			time.Sleep(10 * time.Millisecond)
		}
		return false
	})
	first := s.hub.Sent(siteName)
	var pulls sync.WaitGroup
	for _, commit := range commits {
		pulls.Go(func() { pullAll(s.nodes, model+"@"+commit, "") })
	}
	var bug error
	if pulls.Wait(); asked[0].Load() && asked[1].Load() && s.hub.Sent(siteName)-first > sharedSize {
		bug = fmt.Errorf("the hub sent %d bytes of a file of %d, which was read under each commit", s.hub.Sent(siteName)-first, sharedSize)
	}
	knownissue.Expect(t, bug)
}
