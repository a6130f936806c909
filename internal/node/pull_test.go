package node_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

var (
	weights = hub.File{Path: "model.safetensors", Size: 4*mib + 123}
	config  = hub.File{Path: "config.json", Size: 700, Plain: true}
)

func TestASitePaysOnceAndALateJoinerNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights, config), 4)
	pullTogether(s.nodes, model, 2)
	s.wantOriginBytes(weights.Size + config.Size + s.excused(weights.Path, 1))
	paid := s.hub.Sent(siteName)
	s.add().pull(model, 2)
	s.wantOriginBytes(paid)
}

func TestIdleNodesStoreNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 4)
	pullTogether(s.nodes[2:], model, 1)
	for _, idle := range s.nodes[:2] { // the coordinator, and a plain member
		var stored int64
		filepath.WalkDir(idle.cfg.Data, func(_ string, entry fs.DirEntry, _ error) error {
			if info, err := entry.Info(); err == nil && entry.Name() == "roster" { // It describes each machine.
				stored += max(0, info.Size()-256*int64(len(s.nodes)))
			} else if err == nil && !entry.IsDir() {
				stored += info.Size()
			}
			return nil
		})
		if received := idle.status().Received; stored > 1<<9 || received.Site+received.Origin > 0 {
			t.Errorf("an idle node stores %d bytes, and received %+v", stored, received)
		}
	}
}

func TestAnUnchangedFileIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights, config), 3)
	first := s.nodes[1].pull(model, 2)
	changed := config
	changed.Content = "second"
	must(s.hub.Commit(model, hub.DefaultBranch, []hub.File{weights, changed}))
	before := s.nodes[1].status().Received
	second := s.nodes[1].pull(model, 2)
	if second.listing.Commit == first.listing.Commit || second.sums[config.Path] == first.sums[config.Path] {
		t.Error("the second pull got the first revision")
	}
	if after := s.nodes[1].status().Received; after.Origin+after.Site != before.Origin+before.Site+config.Size {
		t.Errorf("received %+v, then %+v", before, after)
	}
	s.nodes[2].pull(model+"@"+second.listing.Commit, 2)
	s.wantOriginBytes(weights.Size + 2*config.Size + s.excused(weights.Path, 1))
}

func TestBareOrigins(t *testing.T) {
	t.Parallel()
	for name, file := range map[string]hub.BareFile{
		"strong ETag": {Size: 3 * mib},
		"unranged":    {Size: 3 * mib, Unranged: true},
		"empty":       {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file.Path = "w.bin"
			// The latency lets all three ask before the first has its answer.
			sites := []hub.Site{{Name: siteName, Latency: 100 * time.Millisecond}}
			s := startSite(t, hub.Config{Sites: sites, Bare: []hub.BareFile{file}}, 3)
			pullTogether(s.nodes, s.hub.BareURL(siteName, file.Path), 1)
			if sent := s.hub.Sent(siteName); sent > file.Size*13/10 {
				t.Errorf("the origin sent %d bytes for a file of %d", sent, file.Size)
			}
		})
	}
}

// Nothing shows that a file without a strong ETag is unchanged, so a pull that asks after its download pays again.
func TestPullsThatOverlapShareOneDownloadOfAnUnversionedFile(t *testing.T) {
	t.Parallel()
	for name, tag := range map[string]hub.ETag{"weak ETag": hub.WeakETag, "no ETag": hub.NoETag, "only a date": hub.NoETag} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file, empty := hub.BareFile{Path: "w.bin", Size: 3 * mib, ETag: tag, Dated: name == "only a date"}, hub.BareFile{Path: "empty"}
			s := startSite(t, hub.Config{Bare: []hub.BareFile{file, empty}}, 3)
			release := must(s.hub.Inject(hub.Fault{Kind: hub.Stall, Path: file.Path}))
			var pulls sync.WaitGroup
			defer pulls.Wait()
			defer release()
			results, began := make([]pulled, len(s.nodes)), time.Now()
			for i, n := range s.nodes {
				pulls.Go(func() { results[i] = n.pull(s.hub.BareURL(siteName, file.Path), 1) })
				eventually(t, "the node has asked", n.AwaitsAnswer)
				// The coordinator hears a node's questions in order, so it has the first once it answers a second.
				n.pull(s.hub.BareURL(siteName, empty.Path), 1)
			}
			// With no ETag and no date, only those share it who have asked soon after it began.
			mustShare := name != "no ETag" || time.Since(began) < wire.MaxAnswerAge/2
			release()
			pulls.Wait()
			for _, p := range results[1:] {
				if !maps.Equal(p.ids, results[0].ids) {
					t.Errorf("nodes disagree on identifiers:\n%v\n%v", p.ids, results[0].ids)
				}
			}
			if sent := s.hub.Sent(siteName); mustShare && sent > file.Size*13/10 {
				t.Errorf("the origin sent %d bytes for a file of %d", sent, file.Size)
			}
		})
	}
}

func TestEmptyAndEqualFiles(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(
		hub.File{Path: "__init__.py", Plain: true}, hub.File{Path: "a/__init__.py", Plain: true}, hub.File{Path: "empty.bin"},
		hub.File{Path: "one.bin", Size: mib, Content: "twin"}, hub.File{Path: "two.bin", Size: mib, Content: "twin"},
	), 3)
	pullTogether(s.nodes, model, 5)
	s.wantOriginBytes(mib + s.excused("one.bin", 1))
}

func TestTwoThousandSmallFiles(t *testing.T) {
	t.Parallel()
	var files []hub.File
	var size int64
	for i := range int64(2000) {
		files = append(files, hub.File{Path: fmt.Sprintf("%d/%d.json", i%7, i), Size: 100 + i, Plain: i%2 == 0})
		size += 100 + i
	}
	s := startSite(t, repo(files...), 2)
	s.laborious = true
	pullTogether(s.nodes, model, len(files))
	s.wantOriginBytes(size)
}

// slowly serves a big release over a link on which it would outlast the test.
func slowly(content hub.Config) hub.Config {
	content.Sites = []hub.Site{{Name: siteName, Rate: 2 * mib}}
	content.Repos = append(content.Repos, hub.Repo{Name: "org/big", Files: []hub.File{{Path: "big.bin", Size: 128 * mib}}})
	return content
}

func TestASmallReleaseIsNotStuckBehindABigOne(t *testing.T) {
	t.Parallel()
	s := startSite(t, slowly(repo(hub.File{Path: "small.bin", Size: mib}, config)), 2)
	big, cancel := s.nodes[0].pullInBackground("org/big")
	eventually(t, "the big release fills the link", func() bool { return s.hub.Sent(siteName) > 0 })
	pullTogether(s.nodes, model, 2)
	cancel()
	if err := <-big; !errors.Is(err, context.Canceled) || s.hub.Sent(siteName) > 32*mib {
		t.Errorf("the small release came after %d origin bytes, when the big one had ended with %v", s.hub.Sent(siteName), err)
	}
}

func TestACancelledPullDoesNotHurtTheOthers(t *testing.T) {
	t.Parallel()
	content := repo(hub.File{Path: "w.bin", Size: 16 * mib})
	content.Sites = []hub.Site{{Name: siteName, Rate: 8 * mib}}
	s := startSite(t, content, 3)
	quitter := s.nodes[2]
	quit, cancel := quitter.pullInBackground(model)
	eventually(t, "the quitter fetches", func() bool { return quitter.status().Received.Origin > 0 })
	cancel()
	pullTogether(s.nodes[:2], model, 1)
	if err := <-quit; !errors.Is(err, context.Canceled) {
		t.Errorf("the cancelled pull ended with %v", err)
	}
	if view := quitter.status(); view.Leases > 0 || len(view.Files) > 0 {
		t.Errorf("the quitter is still at work: %+v", view)
	}
	if sent := s.hub.Sent(siteName); sent > 16*mib*13/10 {
		t.Errorf("the origin sent %d bytes", sent)
	}
}

// Each try finds the file open, and some end while its room is still being sought.
func TestAPullThatIsCancelledOverAndOverResumes(t *testing.T) {
	t.Parallel()
	content := repo(hub.File{Path: "w.bin", Size: 16 * mib})
	content.Sites = []hub.Site{{Name: siteName, Rate: 8 * mib}}
	n := startSite(t, content, 1).nodes[0]
	quit, cancel := n.pullInBackground(model)
	eventually(t, "the file has a piece", func() bool { return n.status().Received.Origin > 0 })
	cancel()
	<-quit
	target := must(source.ParseTarget(model))
	listing, _, err := n.Resolve(t.Context(), target, "", func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	ended, end := context.WithCancel(t.Context())
	end()
	for range 100 {
		err := n.Fetch(ended, target, listing, listing.Files, "", func(status.File) {},
			func(source.Entry, storage.Record, string) error { return nil })
		if err != nil && !errors.Is(err, context.Canceled) {
			t.Fatalf("a cancelled pull ended with %v", err)
		}
	}
	n.pull(model, 1)
	if got := n.status().Received.Origin; got != 16*mib {
		t.Errorf("the node took %d bytes", got)
	}
}

func TestAPrivateRepositoryNeedsAProvenToken(t *testing.T) {
	t.Parallel()
	content := repo(weights)
	content.Repos[0].Access, content.Repos[0].Tokens = hub.Private, []string{"hf_one", "hf_two"}
	s := startSite(t, content, 3).found()
	try := func(n *testNode, target, token string) error {
		_, err := n.tryPull(t.Context(), target, token)
		return err
	}
	first := must(s.nodes[0].tryPull(t.Context(), model, "hf_one"))
	for _, n := range s.nodes[:2] { // with the file on its disk, and without
		for _, token := range []string{"", "hf_wrong"} {
			for _, target := range []string{model, model + "@" + first.listing.Commit, first.ids[weights.Path].String()} {
				if err := try(n, target, token); err == nil || errcode.From(err).Passing() {
					t.Errorf("pulling %s with token %q gave %v, want a refusal", target, token, err)
				}
			}
		}
	}
	if err := errors.Join(try(s.nodes[1], model, "hf_one"), try(s.nodes[2], model, "hf_two")); err != nil {
		t.Error(err)
	}
	s.wantOriginBytes(weights.Size + 2 + s.excused(weights.Path, 1)) // The hub gives no _id, so each token has read one byte.
}

func TestADeadHubDoesNotStopAPull(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights, config), 3)
	first := s.nodes[1].pull(model, 2)
	must(s.hub.Inject(hub.Fault{Kind: hub.Outage}))
	s.nodes[1].stop() // What it remembers is on its disk.
	s.nodes[1].start()
	eventually(t, "the site says that it remembers the listing", func() bool {
		p := s.nodes[2].pull(model, 2)
		if p.listing.Commit != first.listing.Commit {
			t.Fatalf("got commit %q, want %q", p.listing.Commit, first.listing.Commit)
		}
		return p.remembered
	})
}

func TestAFlippedBitIsRepairedEverywhere(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 3)
	must(s.hub.Inject(hub.Fault{Kind: hub.FlipBit, Offset: mib + 5, Count: 1}))
	pullTogether(s.nodes, model, 1)
	eventually(t, "the nodes' counts cover the repair", func() bool {
		var counted int64
		for _, n := range s.nodes {
			view := n.status()
			counted += view.Received.Origin + view.Counts.OriginWasted
		}
		return counted >= s.hub.Sent(siteName)
	})
}

func (n *testNode) write(name string, data []byte) *os.File {
	path := filepath.Join(n.site.t.TempDir(), name)
	os.WriteFile(path, data, 0o600)
	f := must(os.Open(path))
	n.site.t.Cleanup(func() { f.Close() })
	return f
}
