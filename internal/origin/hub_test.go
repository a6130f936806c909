package origin

import (
	"crypto/sha1"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

const site = "east"

// startHub returns the stand-in hub, with a repository of each level of access.
func startHub(t *testing.T) (*hub.Hub, *Client) {
	t.Helper()
	files := []hub.File{
		{Path: "config.json", Size: 700, Plain: true},
		{Path: "empty", Plain: true},
		{Path: "model.safetensors", Size: 300_000},
		{Path: "odd names/50% #1?.bin", Size: 5_000},
		{Path: "odd names/é+.txt", Size: 10, Plain: true},
	}
	h, err := hub.Start(hub.Config{
		Sites:    []hub.Site{{Name: site}},
		PageSize: 2,
		Repos: []hub.Repo{
			{Name: repo.Repo, Files: files},
			{Name: "org/private", Access: hub.Private, Tokens: []string{token}, Files: files},
			{Name: "org/gated", Access: hub.Gated, Tokens: []string{token}, Files: files},
		},
		Bare: []hub.BareFile{
			{Path: "strong.bin", Size: 9_000},
			{Path: "empty.bin"},
			{Path: "unranged.bin", Size: 9_000, Unranged: true},
			{Path: "weak.bin", Size: 9_000, ETag: hub.WeakETag},
			{Path: "untagged.bin", Size: 9_000, ETag: hub.NoETag},
		},
	})
	must(t, err)
	t.Cleanup(h.Close)
	return h, newClient(t, h.URL(site))
}

func lookup(t *testing.T, c *Client, target source.Target) source.Listing {
	t.Helper()
	l, err := c.Lookup(t.Context(), target, token, nil)
	must(t, err)
	return l
}

func weights(t *testing.T, c *Client) source.Location {
	t.Helper()
	l := lookup(t, c, repo)
	return l.Locate(l.Files[2])
}

func inject(t *testing.T, h *hub.Hub, kind hub.FaultKind) (lift func()) {
	t.Helper()
	lift, err := h.Inject(hub.Fault{Kind: kind})
	must(t, err)
	return lift
}

// requests returns how many requests the hub gets while f runs.
func requests(h *hub.Hub, f func()) (n int) {
	for _, count := range h.Counters(site).Requests {
		n -= count
	}
	f()
	for _, count := range h.Counters(site).Requests {
		n += count
	}
	return n
}

func TestEveryListedFileMatchesItsKey(t *testing.T) {
	_, c := startHub(t)
	for _, name := range []string{repo.Repo, "org/private", "org/gated"} {
		l := lookup(t, c, source.Target{Repo: name})
		if len(l.Files) != 5 || l.Private != (name != repo.Repo) {
			t.Fatalf("%s: %+v", name, l)
		}
		for _, file := range l.Files {
			half := file.Key.Size / 2
			head, err := read(t.Context(), c, l.Locate(file), token, 0, half)
			must(t, err)
			tail, err := read(t.Context(), c, l.Locate(file), token, half, file.Key.Size-half)
			must(t, err)

			digest := manifest.Hash(sha256.Sum256(append(head, tail...)))
			if file.Key.Kind == source.GitBlob {
				name := sha1.Sum(fmt.Appendf(nil, "blob %d\x00%s%s", file.Key.Size, head, tail))
				digest = manifest.Hash(append(name[:], make([]byte, 12)...))
			}
			if digest != file.Key.Digest {
				t.Errorf("%s of %s does not match its key", file.Path, name)
			}
		}
	}
}

func TestLookupFollowsTheBranchAndReusesAKnownCommit(t *testing.T) {
	h, c := startHub(t)
	first := lookup(t, c, repo)
	n := requests(h, func() {
		again, err := c.Lookup(t.Context(), repo, "", &first)
		must(t, err)
		if diff := cmp.Diff(first.Files, again.Files); diff != "" {
			t.Error(diff)
		}
	})
	if n != 1 {
		t.Errorf("a known commit took %d requests", n)
	}

	inject(t, h, hub.MoveBranch)
	moved, err := c.Lookup(t.Context(), repo, "", &first)
	must(t, err)
	if moved.Commit == first.Commit || cmp.Equal(moved.Files, first.Files) {
		t.Error("the old listing outlived the branch's move")
	}
	pinned := lookup(t, c, source.Target{Repo: repo.Repo, Revision: first.Commit})
	if diff := cmp.Diff(first.Files, pinned.Files); diff != "" {
		t.Error(diff)
	}
}

func TestRevisionWithSlashes(t *testing.T) {
	h, c := startHub(t)
	_, err := h.Commit(repo.Repo, "refs/pr/1", []hub.File{{Path: "new.bin", Size: 1}})
	must(t, err)
	if l := lookup(t, c, source.Target{Repo: repo.Repo, Revision: "refs/pr/1"}); l.Files[0].Path != "new.bin" {
		t.Errorf("got %+v", l)
	}
}

func TestLookupRefusals(t *testing.T) {
	h, c := startHub(t)
	gated := source.Target{Repo: "org/gated"}
	known := lookup(t, c, gated)
	for name, test := range map[string]struct {
		target source.Target
		token  string
		known  *source.Listing
		want   errcode.Kind
	}{
		"unknown repository":    {target: source.Target{Repo: "org/none"}, want: errcode.RepoNotFound},
		"unknown branch":        {target: source.Target{Repo: repo.Repo, Revision: "none"}, want: errcode.RevisionNotFound},
		"unknown commit":        {target: source.Target{Repo: repo.Repo, Revision: commit}, want: errcode.RevisionNotFound},
		"unknown URL":           {target: source.Target{URL: h.BareURL(site, "none")}, want: errcode.FileNotFound},
		"private":               {target: source.Target{Repo: "org/private"}, want: errcode.RepoNotFound},
		"gated":                 {target: gated, want: errcode.Denied},
		"gated, listing known":  {target: gated, known: &known, want: errcode.Denied},
		"gated, another token":  {target: gated, token: token + "2", known: &known, want: errcode.Denied},
		"repository that walks": {target: source.Target{Repo: "../whoami"}, want: errcode.Invalid},
		"token with a newline":  {target: repo, token: token + "\nX: y", want: errcode.Invalid},
		"URL with a password":   {target: source.Target{URL: "http://me:" + secret + "@localhost/a"}, want: errcode.Invalid},
		"identifier":            {target: source.Target{ID: manifest.Hash{1}}, want: errcode.Invalid},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := c.Lookup(t.Context(), test.target, test.token, test.known)
			wantKind(t, err, test.want)
		})
	}
}

func TestOneLinkServesEveryRangeUntilItExpires(t *testing.T) {
	h, c := startHub(t)
	loc := weights(t, c)
	const readers = 16
	readAll := func() {
		var group sync.WaitGroup
		for i := range int64(readers) {
			group.Go(func() {
				if _, err := read(t.Context(), c, loc, "", i*100, 100); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
	}
	if n := requests(h, readAll); n != readers+1 {
		t.Errorf("%d ranges took %d requests, want one more", readers, n)
	}

	inject(t, h, hub.ExpireLinks)
	n := requests(h, func() {
		_, err := read(t.Context(), c, loc, "", 0, 100)
		must(t, err)
	})
	if n != 3 {
		t.Errorf("an expired link took %d requests, want a refusal, a resolve and a range", n)
	}
}

func TestLinkIsNotLentToAnotherToken(t *testing.T) {
	_, c := startHub(t)
	l := lookup(t, c, source.Target{Repo: "org/gated"})
	_, err := read(t.Context(), c, l.Locate(l.Files[2]), token, 0, 100)
	must(t, err)
	_, err = read(t.Context(), c, l.Locate(l.Files[2]), "", 0, 100)
	wantKind(t, err, errcode.Denied)
}

func TestHubFaultsAreClassifiedAndPass(t *testing.T) {
	for fault, want := range map[hub.FaultKind]errcode.Kind{
		hub.Throttle:    errcode.Throttled,
		hub.ServerError: errcode.Unavailable,
		hub.Outage:      errcode.Unavailable,
		hub.CutBody:     errcode.Unavailable,
		hub.ErrorPage:   errcode.Unavailable,
		hub.IgnoreRange: errcode.Unranged,
		hub.RemoveFile:  errcode.FileNotFound,
	} {
		t.Run(string(fault), func(t *testing.T) {
			h, c := startHub(t)
			bare := lookup(t, c, source.Target{URL: h.BareURL(site, "strong.bin")})
			for _, loc := range []source.Location{weights(t, c), bare.Locate(bare.Files[0])} {
				for range 2 { // without and with a cached link
					lift := inject(t, h, fault)
					_, err := read(t.Context(), c, loc, token, 1_000, 5_000)
					wantKind(t, err, want)
					lift()
					_, err = read(t.Context(), c, loc, token, 1_000, 5_000)
					must(t, err)
				}
			}
		})
	}
}

func TestBareFiles(t *testing.T) {
	t.Parallel()
	h, c := startHub(t)
	for name, size := range map[string]int64{"strong.bin": 9_000, "unranged.bin": 9_000, "empty.bin": 0} {
		l := lookup(t, c, source.Target{URL: h.BareURL(site, name)})
		file := l.Files[0]
		if file.Path != name || file.Key.Size != size || file.Key.Kind != source.URL ||
			file.Unranged != (name == "unranged.bin") || l.Private {
			t.Errorf("got %+v", l)
		}
		_, err := read(t.Context(), c, l.Locate(file), "", 0, size)
		must(t, err)
	}

	l := lookup(t, c, source.Target{URL: h.BareURL(site, "strong.bin")})
	inject(t, h, hub.ChangeBare)
	_, err := read(t.Context(), c, l.Locate(l.Files[0]), "", 100, 100)
	wantKind(t, err, errcode.Changed)
}

func TestUnversionedFileIsDownloadedWhole(t *testing.T) {
	t.Parallel()
	h, c := startHub(t)
	for _, name := range []string{"weak.bin", "untagged.bin"} {
		url := h.BareURL(site, name)
		l, err := c.Lookup(t.Context(), source.Target{URL: url}, "", nil)
		if !errors.Is(err, httpfile.ErrUnversioned) || l.URL != url || !cmp.Equal(l.Files, []source.Entry{{Path: name}}) {
			t.Fatalf("got %+v, %v", l, err)
		}
		download := func() (int64, error) {
			body, err := c.Files.Download(t.Context(), source.Target{URL: url}, "", httpfile.UnversionedError{})
			if err != nil {
				return 0, err
			}
			defer body.Close()
			return io.Copy(io.Discard, body)
		}
		if n, err := download(); n != 9_000 || err != nil {
			t.Errorf("got %d bytes, %v", n, err)
		}
		for _, fault := range []hub.FaultKind{hub.CutBody, hub.ErrorPage} {
			lift := inject(t, h, fault)
			_, err = download()
			wantKind(t, err, errcode.Unavailable)
			lift()
		}
	}
}

func TestURLOnTheHubIsPrivateIfItNeedsTheToken(t *testing.T) {
	t.Parallel()
	h, c := startHub(t)
	for name, private := range map[string]bool{repo.Repo: false, "org/private": true} {
		l := lookup(t, c, source.Target{URL: h.URL(site) + "/" + name + "/resolve/main/model.safetensors"})
		if l.Private != private {
			t.Errorf("%s: Private = %v", name, l.Private)
		}
		_, err := read(t.Context(), c, l.Locate(l.Files[0]), token, 100, 100)
		must(t, err)
	}
}
