package node

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/jobs"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

const progressPause = 500 * time.Millisecond

// Fetch gets some files of a listing. It calls update as they progress. It calls sealed for each file as soon as that
// is verified, with a path that is valid during the call.
func (n *Node) Fetch(ctx context.Context, target source.Target, listing source.Listing, entries []source.Entry, token string,
	update func(status.File), sealed func(e source.Entry, r storage.Record, path string) error,
) error {
	if !target.ID.IsZero() && len(entries) == 1 {
		if commit, listed, found := n.listings.PlaceAtHub(ctx, listing, token); found {
			return n.fetchRenamed(ctx, target.ID, commit, listed, entries[0], token, update, sealed)
		}
	}
	return n.fetchPart(ctx, target, listing, entries, 0, token, update, sealed)
}

// fetchPart is Fetch for a caller that asks for one file at a time, if expected, the effort of them all, is not zero.
func (n *Node) fetchPart(ctx context.Context, target source.Target, listing source.Listing, entries []source.Entry,
	expected uint64, token string, update func(status.File), sealed func(source.Entry, storage.Record, string) error,
) (err error) {
	sealed, end := n.meterPull(len(entries), sealed)
	defer func() { end(err) }()
	permit := n.listings.NewPermit(target, listing, token)
	allowed, err := permit.Begin(ctx, func(reason string) {
		for _, e := range entries[:min(len(entries), 1)] {
			update(status.File{Path: e.Path, Key: e.Key, Waiting: reason})
		}
	})
	if err != nil {
		return err
	}
	defer permit.Close()
	p := &pull{
		node: n, permit: permit, target: target, token: token, listing: listing, update: update,
		release: releaseOf(n.origin.Owner(listing.Target(), ""), entries),
		queue:   slices.SortedStableFunc(slices.Values(entries), func(a, b source.Entry) int { return sizeClass(a) - sizeClass(b) }),
		granted: make(chan grant, pullWindow()), shown: map[*want]status.File{}, delivered: map[string]listings.Delivered{},
		sealed: sealed, note: n.jobWorker.Begin(target, listing, entries),
	}
	p.keys = source.Keys(p.queue)
	p.later = max(expected, effortOf(entries))
	if !target.ID.IsZero() && n.names.Published(target.ID) {
		p.published = target.ID
	}
	p.lent = expected > 0
	defer func() { p.drop(p.wants) }()
	defer n.windows.leave(p)
	n.loop.Post(n.coded.review)
	p.want()
	permit.SaveChosen(allowed, entries)
	err = p.await(allowed)
	if err != nil && ctx.Err() == nil && allowed.Err() != nil {
		err = context.Cause(allowed)
	}
	if ctx.Err() != nil { // Nobody waits any more, so nothing has failed.
		p.note.End(nil)
	} else {
		p.note.End(err)
	}
	return err
}

// await delivers each file as it is granted, and shows the progress of the rest.
func (p *pull) await(ctx context.Context) error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	ticker := time.NewTicker(progressPause)
	defer ticker.Stop()
	for len(p.wants) > 0 {
		var err error
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-ticker.C:
			err = p.show()
		case g := <-p.granted:
			err = p.deliver(ctx, g)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// releaseOf returns a nonzero number that is the same on every node that wants the same files from the same repository
// or server. The coordinator schedules by this number, so a pull of a few shards does not wait for the rest of their
// repository. It also backs off by this number, so a broken repository does not delay another that has the same files.
func releaseOf(owner string, entries []source.Entry) uint64 {
	sum := fnv.New64a()
	_, _ = sum.Write([]byte(owner))
	for _, e := range entries {
		_, _ = sum.Write(e.Key.Digest[:])
	}
	return sum.Sum64() | 1
}

func effortOf(entries []source.Entry) (bytes uint64) {
	for _, e := range entries {
		bytes += uint64(wire.Effort(e.Key.Size))
	}
	return bytes
}

// sizeClass puts tiny files first.
func sizeClass(e source.Entry) int {
	if e.Key.Tiny() {
		return 0
	}
	return 1
}

// pull is one call of Fetch. It belongs to the caller's goroutine.
type pull struct {
	node    *Node
	permit  *listings.Permit
	target  source.Target
	token   string
	listing source.Listing // It is shared with other callers.
	lent    bool           // The caller asks for the listing's files one by one.
	release uint64
	update  func(status.File)
	sealed  func(source.Entry, storage.Record, string) error
	note    jobs.Note

	queue     []source.Entry
	keys      []source.Key // of the queue
	recent    []source.Key // of the files that were delivered last
	later     uint64       // the bytes that have yet to be wanted
	wants     []*want
	window    pullSpan // It belongs to the loop.
	granted   chan grant
	shown     map[*want]status.File
	delivered map[string]listings.Delivered // by path
	// published is the identifier that was asked for, if some tag had it when the pull began.
	published manifest.Hash
	// stuckSince is since when some file has been waiting, or zero.
	stuckSince time.Time
}

// want starts as many queued files as the pull's window allows. Every node takes them in the same order, so the nodes
// work on the same files at the same time and can trade pieces.
func (p *pull) want() {
	var added []*want
	window := p.node.windows.resize(p, len(p.wants), min(len(p.wants)+len(p.queue), cap(p.granted)))
	for ; len(p.wants) < window; p.queue = p.queue[1:] {
		x := &want{
			location: p.listing.Locate(p.queue[0]), token: p.token, credential: credentialOf(p.permit.Question()),
			release: p.release, private: p.listing.Secret(), granted: p.granted,
		}
		x.pinned = p.permit.Pinned()
		if !p.lent { // A borrower checks each piece as it reads it.
			x.asked = time.Now()
		}
		p.later -= uint64(wire.Effort(x.location.Key.Size))
		x.source = p.permit.Source()
		x.owner = p.reader()
		x.location.Confined = p.target.Confined
		added, p.wants = append(added, x), append(p.wants, x)
	}
	// The files that are under way need room together, because they are opened in any order. The last ones that were
	// delivered fill up the window, so that a release which fits in it evicts none of its own.
	p.recent = p.recent[max(0, len(p.recent)+len(p.wants)-cap(p.granted)):]
	now := slices.Clone(p.recent)
	for _, x := range p.wants {
		now = append(now, x.location.Key)
	}
	p.keys = p.keys[len(added):]
	for _, x := range added {
		x.window, x.later = &p.window, p.later
	}
	current := pullSpan{now, p.keys}
	p.node.loop.Post(func() {
		p.window = current
		for _, x := range added {
			p.node.openFiles.want(x)
		}
	})
}

// reader returns the private repository that has let the caller in, or zero. A bucket is none, since it may let a caller
// read some of its objects and not others.
func (p *pull) reader() access.Owner {
	if p.listing.Private && p.listing.Origin() == source.HubOrigin {
		return p.permit.Source()
	}
	return access.Owner{}
}

func (p *pull) drop(wants []*want) {
	p.node.loop.Post(func() {
		for _, x := range wants {
			p.node.wants.drop(x)
		}
	})
}

func (p *pull) show() error {
	files := make([]status.File, len(p.wants))
	var hopeless error
	err := p.node.loop.Call(func() {
		for i, x := range p.wants {
			files[i] = p.node.openFiles.progress(x.location.Key)
			files[i].Received = files[i].Received.Since(x.before)
			files[i].Waiting = x.explain(files[i].Waiting)
			hopeless = cmp.Or(hopeless, x.giveUp(files[i].Waiting != "" && x.route.fetching == 0))
		}
	})
	if err := cmp.Or(err, hopeless, p.permit.CheckOutdated(files)); err != nil {
		return err
	}
	// The keepers of an unpublished release have removed it, so waiting would be for ever.
	if slices.ContainsFunc(files, func(f status.File) bool { return f.Waiting != "" }) {
		if err := p.node.names.Withdrawn(p.listing); err != nil {
			return err
		}
		p.stuckSince = cmp.Or(p.stuckSince, time.Now())
		// Another holder may only be restarting. And an identifier outlives its tags, so this is no "no".
		patience := 2 * cmp.Or(p.node.cfg.RestartGrace, membership.DefaultRestartGrace)
		if !p.published.IsZero() && time.Since(p.stuckSince) > patience && !p.node.names.Published(p.published) {
			return errcode.New(errcode.Unavailable, "%s was unpublished meanwhile, and no machine that answers has the rest of it; "+
				"publish or add the same files again", p.published)
		}
	} else {
		p.stuckSince = time.Time{}
	}
	for i, x := range p.wants {
		// Hide the identifier, which would show the file as done before it has been verified for this pull.
		if files[i].Path, files[i].ID = x.location.Path, (manifest.Hash{}); files[i] != p.shown[x] {
			p.shown[x] = files[i]
			p.tell(files[i])
		}
	}
	return nil
}

func (p *pull) tell(f status.File) {
	p.note.Update(p.node.openFiles.shownTo(access.Owner{}, f)) // Anyone may read the live page.
	p.update(p.node.openFiles.shownTo(p.reader(), f))
}

func (p *pull) deliver(ctx context.Context, g grant) error {
	entry := g.want.location.Entry
	if g.problem != nil {
		var own *errcode.Error
		if p.node.loop.Call(func() { own = g.want.route.problem }) == nil {
			p.permit.NoteRefusal(ctx, own)
		}
		return fmt.Errorf("%s: %w", entry.Path, g.problem)
	}
	if err := p.checkIdentifier(entry, g.record); err != nil {
		return err
	}
	if err := p.checkAccess(ctx, g); err != nil {
		return fmt.Errorf("%s: %w", entry.Path, err)
	}
	p.delivered[entry.Path] = listings.Delivered{Root: g.record.Root, ID: g.record.ID}
	if last := len(p.wants)+len(p.queue) == 1; last && p.lent {
		p.permit.SaveFiles(ctx, p.delivered)
	} else if last {
		p.permit.SaveRelease(ctx, p.delivered)
	}
	g.progress.Path, g.progress.Received = entry.Path, g.progress.Received.Since(g.want.before)
	p.tell(g.progress)
	p.note.Sealed(entry.Path)
	if err := p.sealed(entry, g.record, g.path); err != nil {
		return err
	}
	p.drop([]*want{g.want})
	p.recent = append(p.recent, entry.Key)
	delete(p.shown, g.want)
	p.wants = slices.DeleteFunc(p.wants, func(x *want) bool { return x == g.want })
	p.want()
	return nil
}

// checkAccess returns nil if the caller may have a sealed file now.
func (p *pull) checkAccess(ctx context.Context, g grant) error {
	x := g.want
	file := listings.File{Location: x.location, Record: g.record, Pieces: func() ([]manifest.Hash, []source.Owner, error) {
		sl, layer, err := p.node.sealedLayer(g.record)
		if err != nil {
			return nil, nil, err
		}
		return layer, sl.provenance.all(layer), nil
	}}
	return p.permit.Check(ctx, file, func(reason string) {
		p.tell(status.File{Path: x.location.Path, Key: x.location.Key, Held: g.progress.Held, Waiting: reason})
	})
}

// checkIdentifier makes sure, in a pull by identifier, that a file really belongs to that identifier. The listing came
// from a peer, and cannot be trusted.
func (p *pull) checkIdentifier(entry source.Entry, record storage.Record) error {
	id := p.target.ID
	if id.IsZero() || (record.ID == id && len(p.listing.Files) == 1) {
		return nil
	}
	// The listing's roots are checked against the identifier only for the first file, since they do not change.
	confirmed := len(p.delivered) > 0
	if !confirmed {
		listed, err := p.listing.ReleaseID()
		confirmed = err == nil && listed == id
	}
	if !confirmed || (record.Root != entry.Root && entry.Key.Size > 0) {
		return errcode.New(errcode.Corrupt, "%s: a peer listed it under %s, which it is no part of; "+
			"pull by name instead, and look for a faulty node", entry.Path, id)
	}
	return nil
}
