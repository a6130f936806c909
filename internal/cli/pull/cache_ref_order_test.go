package pull_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func step(number byte) wire.Binding { return wire.Binding{ID: manifest.Hash{number}} }

// history is a node that knows of numbered steps of one name.
type history struct {
	*localtest.Node
	local.Namer
	// heads has what the name means at each lookup. The last stays.
	heads []byte
	// taken is set while the hub is down, and says when it listed each step that is remembered.
	taken map[byte]time.Time
	// live is set for a published name, and ended has its steps that were unpublished.
	live, ended []byte
	unanswered  []string

	mu sync.Mutex
}

func (h *history) Resolve(ctx context.Context, target source.Target, token string, waiting func(string)) (source.Listing, bool, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	number := h.heads[0]
	if target.NamesCommit() {
		for step(number).Commit() != target.Revision {
			number++
		}
	} else if len(h.heads) > 1 {
		h.heads = h.heads[1:]
	}
	l, _, err := h.Node.Resolve(ctx, target, token, waiting)
	l.Commit, l.Taken = step(number).Commit(), h.taken[number]
	if h.live != nil {
		l.Published = &source.Publication{Latest: true, Unanswered: h.unanswered}
	}
	if h.taken != nil && l.Taken.IsZero() || h.live != nil && !slices.Contains(h.live, number) {
		err = &errcode.Error{Kind: errcode.Unavailable, Message: "nobody knows", Unpublished: slices.Contains(h.ended, number)}
	}
	return l, h.taken != nil, err
}

func (h *history) Tags(context.Context, string, func(string)) (tags local.Publication, _ error) {
	for _, number := range h.live {
		tags.Bindings = append(tags.Bindings, step(number))
	}
	tags.Unanswered = h.unanswered
	return tags, nil
}

func (h *history) pull(t *testing.T, cache, revision string) error {
	h.Node = &localtest.Node{Files: files}
	h.Serve(t, t.TempDir())() // That gives it a folder for its files.
	data := t.TempDir()
	socket, err := local.Listen(data)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	ctx, stop := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() { _ = socket.Serve(ctx, h) })
	defer server.Wait()
	defer stop()
	request := pull.Request{Target: source.Target{Repo: repo.Repo, Revision: revision}, Cache: cache}
	_, err = pull.New(request, new(notes)).Run(ctx, local.Client{Data: data})
	return err
}

func wantRef(t *testing.T, cache, revision string, number byte) {
	t.Helper()
	dir := filepath.Join(cache, "models--org--model")
	if ref, err := os.ReadFile(filepath.Join(dir, "refs", revision)); string(ref) != step(number).Commit() {
		t.Errorf("%s is %s, and not step %d (%v)", revision, ref, number, err)
	}
	wantFiles(t, filepath.Join(dir, "snapshots", step(number).Commit()), files)
}

func TestAfterAPullItsRefNamesThatCommitOrALaterOne(t *testing.T) {
	t.Parallel()
	down, past := []string{"west"}, time.Now().Add(-time.Hour)
	for name, c := range map[string]struct {
		node  *history // The cache has step 2.
		want  byte
		fails bool
		// copied gives the ref a date that says nothing, as `cp -r` does.
		copied bool
	}{
		"the branch moves again":            {node: &history{heads: []byte{3, 4}}, want: 4},
		"a later commit is remembered":      {node: &history{heads: []byte{3}, taken: map[byte]time.Time{2: past, 3: past.Add(2 * time.Hour)}}, want: 3},
		"only the ref's date says so":       {node: &history{heads: []byte{3}, taken: map[byte]time.Time{3: past.Add(2 * time.Hour)}}, want: 2, fails: true},
		"the same, and the ref's time lies": {node: &history{heads: []byte{3}, taken: map[byte]time.Time{2: past, 3: past.Add(time.Minute)}}, want: 3, copied: true},
		"the old one was asked for since":   {node: &history{heads: []byte{3}, taken: map[byte]time.Time{2: past.Add(time.Minute), 3: past}}, want: 2, fails: true, copied: true},
		"another site's answer was later":   {node: &history{heads: []byte{1}, taken: map[byte]time.Time{1: past, 2: past.Add(time.Minute)}}, want: 2, fails: true},
		"only its date makes the ref later": {node: &history{heads: []byte{1}, taken: map[byte]time.Time{1: past}}, want: 2, fails: true},
		"another tag is published":          {node: &history{heads: []byte{3, 4}, live: []byte{2, 3, 4}}, want: 3},
		"a site is down":                    {node: &history{heads: []byte{3}, live: []byte{2, 3}, unanswered: down}, want: 3},
		"the same, and the tag is retired":  {node: &history{heads: []byte{3}, live: []byte{3}, ended: []byte{2}, unanswered: down}, want: 3},
		"the node has caught up since":      {node: &history{heads: []byte{1, 2}, live: []byte{1, 2}, unanswered: down}, want: 2},
		"the node has yet to hear of it":    {node: &history{heads: []byte{1}, live: []byte{1}, unanswered: down}, want: 2, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := t.TempDir()
			if err := (&history{heads: []byte{2}}).pull(t, cache, "main"); err != nil {
				t.Fatal(err)
			}
			if now := time.Now().Round(time.Second); c.copied {
				must(t, os.Chtimes(filepath.Join(cache, "models--org--model", "refs", "main"), now, now))
			}
			if err := c.node.pull(t, cache, "main"); (err != nil) != c.fails || c.fails && !errcode.Is(err, errcode.Unavailable) {
				t.Errorf("the pull ends with %v", err)
			}
			wantRef(t, cache, "main", c.want)
		})
	}
}

func TestAPullOfTheLatestTagIsFoundWithoutARevision(t *testing.T) {
	t.Parallel()
	cache := t.TempDir()
	for _, number := range []byte{1, 2} {
		if err := (&history{heads: []byte{number}, live: []byte{number}}).pull(t, cache, "latest"); err != nil {
			t.Fatal(err)
		}
		wantRef(t, cache, "latest", number)
		wantRef(t, cache, "main", number)
	}
}
