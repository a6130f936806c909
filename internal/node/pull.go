package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/jobs"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/node/transfer"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

const progressPause = 500 * time.Millisecond

// Fetch gets some files of a listing. It calls update as they progress. It calls sealed for each file as soon as that
// is verified, with a path that is valid during the call.
func (n *Node) Fetch(ctx context.Context, target source.Target, listing source.Listing, entries []source.Entry, token string,
	update func(status.File), sealed func(e source.Entry, r storage.Record, path string) error,
) error {
	return n.fetch(ctx, target, listing, entries, manner{}, token, update, sealed)
}

// fetch is fetchPart, but first finds the way to the hub for a file that is named by its identifier.
func (n *Node) fetch(ctx context.Context, target source.Target, listing source.Listing, entries []source.Entry,
	how manner, token string, update func(status.File), sealed func(source.Entry, storage.Record, string) error,
) error {
	if !target.ID.IsZero() && len(entries) == 1 {
		if commit, listed, found := n.listings.PlaceAtHub(ctx, listing, token); found {
			return n.fetchRenamed(ctx, target.ID, commit, listed, entries[0], token, update, sealed)
		}
	}
	return n.fetchPart(ctx, target, listing, entries, how, token, update, sealed)
}

// Deliver is Fetch, except that the calls of sealed may overlap. A file whose call has returned may be evicted for the later
// ones, unless the caller has reserved it, so a release can pass through a store that is smaller.
func (n *Node) Deliver(ctx context.Context, target source.Target, listing source.Listing, entries []source.Entry, token string,
	update func(status.File), sealed func(e source.Entry, r storage.Record, path string) error,
) error {
	return n.fetch(ctx, target, listing, entries, manner{delivery: true}, token, update, sealed)
}

// DeliverBundled is Deliver, but calls bundled in place of sealed for many small files at once.
func (n *Node) DeliverBundled(ctx context.Context, target source.Target, listing source.Listing, entries []source.Entry, token string,
	update func(status.File), sealed func(e source.Entry, r storage.Record, path string) error, bundled func(Bundle) error,
) error {
	return n.fetch(ctx, target, listing, entries, manner{delivery: true, bundled: bundled}, token, update, sealed)
}

// OpenSealed opens a path that a pull has handed over. A packed file has no inode, so it cannot be opened in any other way.
func (n *Node) OpenSealed(path string) (*os.File, error) { return n.store.OpenData(path) }

// manner says how a pull differs from a plain Fetch.
type manner struct {
	// expected is set for a caller that asks for one file at a time. It is the effort of them all.
	expected uint64
	// delivery is set for Deliver.
	delivery bool
	// stock is set if nobody is given the files, which then need no check from the disk.
	stock bool
	// unlisted is as in [listings.Permit].
	unlisted bool
	// bundled is set for DeliverBundled.
	bundled func(Bundle) error
}

func (n *Node) fetchPart(ctx context.Context, target source.Target, listing source.Listing, entries []source.Entry,
	how manner, token string, update func(status.File), sealed func(source.Entry, storage.Record, string) error,
) (err error) {
	sealed, bundled, end := n.meterPull(len(entries), sealed, how.bundled)
	defer func() { end(err) }()
	permit := n.listings.NewPermit(target, listing, token)
	permit.Unlisted = how.unlisted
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
		release: releaseOf(strings.ToLower(listing.Repo)+n.origin.Server(listing.Target(), ""), entries),
		granted: make(chan transfer.Grant, pullWindow()), shown: map[*transfer.Want]status.File{},
		delivered: make(map[string]listings.Delivered, len(entries)), turns: map[*transfer.Want]turn{},
		sealed: sealed, bundled: bundled, count: len(entries), note: n.jobWorker.Begin(target, listing, entries), handed: make(chan handover, smallAtOnce()),
		delivery: how.delivery, stock: how.stock, lent: how.expected > 0,
		later: max(how.expected, effortOf(entries)), size: int64(effortOf(entries)),
	}
	if !target.ID.IsZero() && n.names.Published(target.ID) {
		p.published = target.ID
	}
	defer n.windows.leave(p)
	err = p.run(allowed, entries)
	n.origin.Files.NotePull(listing, err)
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

// run delivers each file as it is granted, and shows the progress of the rest.
func (p *pull) run(ctx context.Context, entries []source.Entry) error {
	var fit []source.Key
	groups, rest := divide(entries)
	if len(groups) == 0 || !p.hasRoomForPacks(ctx, entries, groups) {
		var err error
		if fit, err = p.passage(ctx, entries); err != nil {
			return err
		}
		groups, rest = nil, entries
	}
	asked := time.Now()
	p.queue = newFileQueue(rest, fit, p.isStored)
	if err := p.gather(ctx, rest); err != nil {
		return err
	}
	p.small = p.node.transfer.NewSmallChecks(cap(p.granted))
	defer p.small.Close()
	defer func() {
		for p.drop(p.wants); p.handing > 0; p.handing-- {
			p.drop([]*transfer.Want{(<-p.handed).want})
		}
	}()
	ctx, end := context.WithCancel(ctx)
	defer end()
	b := p.startBulk(ctx, entries, groups)
	defer b.stop()
	if p.wantAsOf(ctx, asked); len(groups) == 0 { // With many files that takes a while, so startBulk does it.
		p.permit.SaveChosen(ctx, entries)
	}
	return p.follow(ctx, b)
}

// follow deals with a pull's events until it has delivered every file.
func (p *pull) follow(ctx context.Context, b *bulk) (err error) {
	ticker := time.NewTicker(progressPause)
	defer ticker.Stop()
	for len(p.wants)+p.handing+len(p.queue.refused)+p.grouped > 0 {
		granted := p.granted
		if p.handing == cap(p.handed) {
			granted = nil
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-ticker.C:
			if err = p.show(); len(p.queue.refused) > 0 {
				p.want(ctx)
			}
		case g := <-granted:
			err = p.deliver(ctx, g)
		case call := <-b.calls:
			err = call(ctx)
		case h := <-p.handed:
			p.handing--
			err = p.finish(ctx, h)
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

// pull is one call of Fetch. It belongs to the caller's goroutine.
type pull struct {
	node            *Node
	permit          *listings.Permit
	target          source.Target
	token           string
	listing         source.Listing // It is shared with other callers.
	lent            bool           // The caller asks for the listing's files one by one.
	delivery, stock bool           // as in manner
	release         uint64
	update          func(status.File)
	sealed          func(source.Entry, storage.Record, string) error
	bundled         func(Bundle) error // may be nil
	note            jobs.Note
	count           int // of the files that have yet to be delivered

	queue     *fileQueue
	small     *transfer.SmallChecks
	size      int64                   // of all its files
	later     uint64                  // the bytes that have yet to be wanted
	wants     []*transfer.Want        // that have yet to be granted
	turns     map[*transfer.Want]turn // of the wants that have yet to be dropped
	handing   int                     // how many calls of sealed have yet to end in handed
	handed    chan handover
	grouped   int           // how much of its window is for groups of small files, until all of those have ended
	window    transfer.Span // It belongs to the loop.
	granted   chan transfer.Grant
	shown     map[*transfer.Want]status.File
	delivered map[string]listings.Delivered // by path
	// published is the identifier that was asked for, if some tag had it when the pull began.
	published manifest.Hash
	// stuck is for how long some file has been waiting, since any file last made progress.
	stuck time.Duration
}

// handover is how a call of sealed ended.
type handover struct {
	want *transfer.Want
	err  error
}

func (p *pull) isStored(key source.Key) bool { return p.node.store.IsSealed(key) }

// passage is [gc.Collector.Passage] for a delivery. Any other pull needs its files together.
func (p *pull) passage(ctx context.Context, entries []source.Entry) (fit []source.Key, _ error) {
	if !p.delivery {
		return nil, nil
	}
	keys := source.Keys(entries)
	fit, err := p.node.collector.Passage(ctx, keys)
	if errors.Is(err, gc.ErrInUse) { // One file at a time will wait for its room.
		return []source.Key{slices.MaxFunc(keys, func(a, b source.Key) int { return cmp.Compare(a.Size, b.Size) })}, nil
	}
	return fit, err
}

// want starts as many queued files as the pull's window allows.
func (p *pull) want(ctx context.Context) { p.wantAsOf(ctx, time.Now()) }

// wantAsOf is want for files that must be read from the disk after a given time.
func (p *pull) wantAsOf(ctx context.Context, asked time.Time) {
	var added []*transfer.Want
	has := len(p.wants) + p.handing + p.grouped
	for window := p.node.windows.resize(p, has, min(has+p.queue.waiting(), cap(p.granted))); has < window; has++ {
		turn, ok := p.queue.take(p.isStored)
		if !ok {
			break
		}
		x := transfer.NewWant(p.request(turn.entry, asked))
		p.turns[x] = turn
		p.later -= uint64(wire.Effort(x.Location.Key.Size))
		if p.wants = append(p.wants, x); p.lent || turn.coming || !p.small.Take(ctx, x) {
			added = append(added, x)
		}
	}
	p.post(added...)
}

func (p *pull) request(entry source.Entry, asked time.Time) transfer.Request {
	r := transfer.Request{
		Location: p.listing.Locate(entry), Token: p.token, Credential: credentialOf(p.permit.Question()), Release: p.release,
		Private: p.listing.Secret(), Pinned: p.permit.Pinned(), Source: p.permit.Source(), Owner: p.reader(), Granted: p.granted,
	}
	r.Location.Confined = p.target.Confined
	if !p.lent && !p.stock { // A borrower checks each piece as it reads it.
		r.Asked = asked
	}
	return r
}

// post has the node open and fetch some files.
func (p *pull) post(added ...*transfer.Want) {
	if len(added) == 0 {
		return
	}
	// The files that are under way need room together, because they are opened in any order.
	current := p.queue.span(cap(p.granted))
	if p.queue.passage > 0 {
		current = transfer.Span{Later: p.queue.keys[p.queue.next:]}
		for _, x := range p.wants {
			current.Now = append(current.Now, x.Location.Key)
		}
	}
	p.node.transfer.Add(transfer.Batch{Wants: added, Window: &p.window, Span: current, Later: p.later, PullSize: p.size})
}

// reader returns the private repository that has let the caller in, or zero. A bucket is none, since it may let a caller
// read some of its objects and not others.
func (p *pull) reader() access.Owner {
	if p.listing.Private && p.listing.Origin().HasRevisions() {
		return p.permit.Source()
	}
	return access.Owner{}
}

func (p *pull) drop(wants []*transfer.Want) {
	for _, x := range wants {
		delete(p.turns, x)
	}
	if wants = slices.DeleteFunc(slices.Clone(wants), p.small.Drop); len(wants) > 0 {
		p.node.transfer.Drop(wants)
	}
}

func (p *pull) show() error {
	files, err := p.node.transfer.Poll(p.wants)
	if err := cmp.Or(err, p.permit.CheckOutdated(files)); err != nil {
		return err
	}
	for i, x := range p.wants {
		// Hide the identifier, which would show the file as done before it has been verified for this pull.
		if files[i].Path, files[i].ID = x.Location.Path, (manifest.Hash{}); files[i] != p.shown[x] {
			if files[i].Received.Total() > p.shown[x].Received.Total() {
				p.stuck = 0
			}
			p.shown[x] = files[i]
			p.tell(files[i])
		}
	}
	if !slices.ContainsFunc(files, func(f status.File) bool { return f.Waiting != "" }) {
		return nil
	}
	p.stuck += progressPause
	return p.checkUnpublished()
}

// checkUnpublished ends a pull that is stuck, if its release has been unpublished. The keepers remove that, so waiting could be for ever.
// But they spare a retired step for its downloads, and other machines may have the same files, so a passing wait shows nothing.
func (p *pull) checkUnpublished() error {
	if p.stuck <= 2*cmp.Or(p.node.cfg.RestartGrace, membership.DefaultRestartGrace) { // A holder may only be restarting.
		return nil
	}
	if err := p.node.names.Withdrawn(p.listing); err != nil {
		return err
	}
	// An identifier outlives its tags, so this is no "no".
	if !p.published.IsZero() && !p.node.names.Published(p.published) {
		return errcode.New(errcode.Unavailable, "%s was unpublished meanwhile, and no machine that answers has the rest of it; "+
			"publish or add the same files again", p.published)
	}
	return nil
}

func (p *pull) tell(f status.File) {
	p.note.Update(p.node.transfer.ShownTo(access.Owner{}, f)) // Anyone may read the live page.
	p.update(p.node.transfer.ShownTo(p.reader(), f))
}

func (p *pull) deliver(ctx context.Context, g transfer.Grant) error {
	entry := g.Want.Location.Entry
	if p.small.Declines(g) {
		p.post(g.Want)
		return nil
	}
	if g.Problem != nil {
		return p.fail(ctx, g)
	}
	if err := p.checkIdentifier(entry, g.Record); err != nil {
		return err
	}
	if err := p.checkAccess(ctx, g); err != nil {
		return fmt.Errorf("%s: %w", entry.Path, err)
	}
	p.noteDelivered(ctx, entry, g.Record)
	g.Progress.Path = entry.Path
	g.Progress.Received.Origin += p.permit.TakeCompared()
	p.tell(g.Progress)
	p.note.Sealed(entry.Path)
	p.stuck = 0
	p.forget(g.Want)
	p.queue.arrived(p.turns[g.Want])
	handOver := func() handover { return handover{g.Want, p.sealed(entry, g.Record, g.Path)} }
	if !p.delivery {
		return p.finish(ctx, handOver())
	}
	p.handing++
	go func() { p.handed <- handOver() }()
	p.want(ctx)
	return nil
}

// noteDelivered is called for a file that is about to be handed over. With the last, the node remembers the release.
func (p *pull) noteDelivered(ctx context.Context, e source.Entry, r storage.Record) {
	p.delivered[e.Path] = listings.Delivered{Root: r.Root, ID: r.ID}
	if p.count--; p.count == 0 && p.lent {
		p.permit.SaveFiles(ctx, p.delivered)
	} else if p.count == 0 {
		p.permit.SaveRelease(ctx, p.delivered)
	}
}

// forget takes a want that has had its grant out of those that the pull waits for.
func (p *pull) forget(x *transfer.Want) {
	delete(p.shown, x)
	p.wants = slices.DeleteFunc(p.wants, func(other *transfer.Want) bool { return other == x })
}

// finish lets go of a file that has been handed over.
func (p *pull) finish(ctx context.Context, h handover) error {
	p.queue.left(p.turns[h.want])
	if p.drop([]*transfer.Want{h.want}); h.err == nil {
		p.want(ctx)
	}
	return h.err
}

// fail returns the error of a want that has ended with a problem, or nil if the file is asked for again.
func (p *pull) fail(ctx context.Context, g transfer.Grant) error {
	x := g.Want
	if g.Problem.Kind == errcode.NoSpace && p.mayFindRoom(ctx, g) {
		p.forget(x)
		p.queue.putBack(p.turns[x])
		p.drop([]*transfer.Want{x})
		p.later += uint64(wire.Effort(x.Location.Key.Size))
		if !errors.Is(g.Problem, gc.ErrInUse) {
			p.want(ctx)
		} else { // The next tick asks again.
			p.tell(status.File{Path: x.Location.Path, Key: x.Location.Key, Waiting: "the store is full; " + gc.ErrInUse.Error()})
		}
		return nil
	}
	if own, err := p.node.transfer.OriginProblem(x); err == nil {
		p.permit.NoteRefusal(ctx, own)
	}
	return fmt.Errorf("%s: %w", x.Location.Path, g.Problem)
}

// mayFindRoom reports whether a file that found no room is worth another try: with a smaller window, since others have taken
// some of the store, or once other pulls and slower machines are done with the files that it would evict.
func (p *pull) mayFindRoom(ctx context.Context, g transfer.Grant) bool {
	q, before := p.queue, p.turns[g.Want].passage
	if q.passage == before {
		fit, err := p.passage(ctx, slices.DeleteFunc(slices.Clone(q.entries), func(e source.Entry) bool {
			_, delivered := p.delivered[e.Path]
			return delivered && !p.isStored(e.Key)
		}))
		if err != nil {
			return false
		}
		q.narrow(fit)
	}
	return q.passage != before || p.delivery && (errors.Is(g.Problem, gc.ErrReadByPeers) || errors.Is(g.Problem, gc.ErrInUse))
}

// checkAccess returns nil if the caller may have a sealed file now.
func (p *pull) checkAccess(ctx context.Context, g transfer.Grant) error {
	x := g.Want
	file := listings.File{Location: x.Location, Record: g.Record, Pieces: func() ([]manifest.Hash, []source.Owner, error) {
		p.node.transfer.AwaitLeases(ctx, x)
		return p.node.transfer.Pieces(g.Record)
	}}
	return p.permit.Check(ctx, file, func(reason string) {
		p.tell(status.File{Path: x.Location.Path, Key: x.Location.Key, Held: g.Progress.Held, Waiting: reason})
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

// credentialOf shortens a token's fingerprint to the number that wants and returns carry.
func credentialOf(q wire.Question) uint64 { return binary.BigEndian.Uint64(q.Credential[:]) | 1 }
