package node

import (
	"context"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/status"
	"github.com/kettle-swarm/kettle/internal/store"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	progressPause = 500 * time.Millisecond
	// maxWishes is how many of a pull's files are under way at once. Every node
	// takes them in the same order, so they still meet in the same swarms.
	maxWishes = 128
)

func (n *Node) question(target source.Target, token string) wire.Question {
	if target.URL != "" {
		token = "" // It is never sent to a bare server.
	}
	return wire.Question{Target: target, Credential: n.cfg.Key.Fingerprint(token)}
}

// Resolve pins a target to a listing that the token may see. Remembered is set if
// the origin could not say and an earlier listing stands in. It waits out passing
// failures, and tells waiting what they are.
func (n *Node) Resolve(ctx context.Context, target source.Target, token string, waiting func(reason string),
) (listing source.Listing, remembered bool, err error) {
	q, a := n.question(target, token), &asker{answer: make(chan *wire.Answer, 1)}
	if target.Confined && target.URL != "" && !n.cfg.Origins.Allows(target.URL) {
		// Asking the site could find an answer that another node's rules let through.
		return listing, false, origin.Forbidden(target.URL)
	}
	if !q.Valid() {
		return listing, false, problem.New(problem.Invalid, "the target is too long to be a real URL or revision; check it")
	}
	n.loop.Post(func() { n.librarian.ask(q, token, a) })
	defer n.loop.Post(func() { n.librarian.withdraw(q, a) })
	ticker := time.NewTicker(progressPause)
	defer ticker.Stop()
	for said := ""; ; {
		select {
		case <-ctx.Done():
			return listing, false, ctx.Err()
		case answer := <-a.answer:
			if answer.Problem != nil {
				return listing, false, answer.Problem
			}
			return n.confine(target, *answer.Listing), answer.Remembered, checkListing(target, *answer.Listing)
		case <-ticker.C:
			var reason string
			err := n.loop.Call(func() {
				if reason = n.member.Adrift(); reason == "" {
					reason = a.waiting
				}
			})
			if err != nil {
				return listing, false, err
			}
			if reason != said {
				said = reason
				waiting(reason)
			}
		}
	}
}

// checkListing repeats the origin client's check, since another node made it.
func checkListing(target source.Target, l source.Listing) error {
	if !target.ID.IsZero() && l.Match(target.ID) == source.Disproven {
		return problem.New(problem.Corrupt, "the coordinator gave a listing that is not %s; look for a faulty node", target.ID)
	}
	paths := make([]string, len(l.Files))
	for i, e := range l.Files {
		paths[i] = e.Path
	}
	if err := manifest.CheckPaths(paths); err != nil && len(paths) > 0 {
		return problem.New(problem.Invalid, "the listing is unsafe: %v", err)
	}
	return nil
}

// fetch is Fetch without the logbook.
func (n *Node) fetch(ctx context.Context, target source.Target, listing source.Listing, want []source.Entry, token string,
	update func(status.File), sealed func(e source.Entry, r store.Record, path string) error,
) error {
	p := &pull{
		node: n, question: n.question(target, token), token: token, listing: listing, release: releaseOf(want), update: update,
		queue:   slices.SortedStableFunc(slices.Values(want), func(a, b source.Entry) int { return sizeClass(a) - sizeClass(b) }),
		granted: make(chan grant, maxWishes), shown: map[*wish]status.File{}, ids: map[string]manifest.Hash{},
	}
	p.listing.Files = slices.Clone(listing.Files)
	defer func() { p.drop(p.wishes) }()
	p.wish()
	n.loop.Post(func() { n.librarian.save(p.question, listing, nil) })
	ticker := time.NewTicker(progressPause)
	defer ticker.Stop()
	for len(p.wishes) > 0 {
		var err error
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-ticker.C:
			err = p.show()
		case g := <-p.granted:
			err = p.deliver(g, sealed)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// releaseOf is the same nonzero number on every node that wants the same files. A
// pull of a few shards is a release of its own, and is not kept waiting by the rest.
func releaseOf(want []source.Entry) uint64 {
	sum := fnv.New64a()
	for _, e := range want {
		_, _ = sum.Write(e.Key.Digest[:])
	}
	return sum.Sum64() | 1
}

// sizeClass puts first the files that have too few pieces to have any slack.
func sizeClass(e source.Entry) int { return min(e.Key.Layout().Pieces()/8, 1) }

// pull is one call of Fetch. It belongs to the caller's goroutine.
type pull struct {
	node     *Node
	question wire.Question
	token    string
	listing  source.Listing
	release  uint64
	update   func(status.File)

	queue   []source.Entry
	wishes  []*wish
	granted chan grant
	shown   map[*wish]status.File
	ids     map[string]manifest.Hash
}

// wish starts as many queued files as there is room for.
func (p *pull) wish() {
	var added []*wish
	for ; len(p.queue) > 0 && len(p.wishes) < maxWishes; p.queue = p.queue[1:] {
		x := &wish{
			location: p.listing.Locate(p.queue[0]), token: p.token, release: p.release,
			private: p.listing.Private || p.listing.Signed(), granted: p.granted,
		}
		x.location.Confined = p.question.Target.Confined
		added, p.wishes = append(added, x), append(p.wishes, x)
	}
	batch := make([]source.Key, len(added))
	for i, x := range added {
		batch[i], x.batch = x.location.Key, batch
	}
	if len(added) > 0 {
		p.node.loop.Post(func() {
			for _, x := range added {
				x.before = p.node.shelf.progress(x.location.Key).Received
				p.node.wishes.add(x)
			}
		})
	}
}

func (p *pull) drop(wishes []*wish) {
	p.node.loop.Post(func() {
		for _, x := range wishes {
			p.node.wishes.drop(x)
		}
	})
}

func (p *pull) show() error {
	files := make([]status.File, len(p.wishes))
	err := p.node.loop.Call(func() {
		for i, x := range p.wishes {
			files[i] = p.node.shelf.progress(x.location.Key)
			files[i].Received = files[i].Received.Since(x.before)
		}
	})
	if err != nil {
		return err
	}
	for i, x := range p.wishes {
		// Only a grant says that the file is proven for this pull.
		if files[i].Path, files[i].ID = x.location.Path, (manifest.Hash{}); files[i] != p.shown[x] {
			p.shown[x] = files[i]
			p.update(files[i])
		}
	}
	return nil
}

func (p *pull) deliver(g grant, sealed func(source.Entry, store.Record, string) error) error {
	entry := g.wish.location.Entry
	if g.problem != nil {
		return fmt.Errorf("%s: %w", entry.Path, g.problem)
	}
	if err := p.checkIdentifier(entry, g.record); err != nil {
		return err
	}
	p.ids[entry.Path] = g.record.ID
	if i := slices.IndexFunc(p.listing.Files, func(e source.Entry) bool { return e.Path == entry.Path }); i >= 0 {
		p.listing.Files[i].Root = g.record.Root
	}
	if len(p.wishes)+len(p.queue) == 1 {
		p.node.loop.Post(func() { p.node.librarian.save(p.question, p.listing, p.ids) })
	}
	g.progress.Path, g.progress.Received = entry.Path, g.progress.Received.Since(g.wish.before)
	p.update(g.progress)
	if err := sealed(entry, g.record, g.path); err != nil {
		return err
	}
	p.drop([]*wish{g.wish})
	delete(p.shown, g.wish)
	p.wishes = slices.DeleteFunc(p.wishes, func(x *wish) bool { return x == g.wish })
	p.wish()
	return nil
}

// checkIdentifier holds a pull by identifier to it: the listing came from a peer.
func (p *pull) checkIdentifier(entry source.Entry, record store.Record) error {
	id := p.question.Target.ID
	if id.IsZero() || (record.ID == id && len(p.listing.Files) == 1) {
		return nil
	}
	// Roots that add up to the identifier once go on doing so, as each is confirmed.
	confirmed := len(p.ids) > 0
	if !confirmed {
		listed, err := p.listing.ReleaseID()
		confirmed = err == nil && listed == id
	}
	if !confirmed || (record.Root != entry.Root && entry.Key.Size > 0) {
		return problem.New(problem.Corrupt, "%s: a peer listed it under %s, which it is no part of; "+
			"pull by name instead, and look for a faulty node", entry.Path, id)
	}
	return nil
}
