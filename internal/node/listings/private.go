package listings

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Files are stored and shared by digest, and anyone can make a repository that lists any digest. So a file that is private
// elsewhere is delivered under another source's listing only if
//
//   - some node knows that it belongs to that source too, or is public; or
//   - that source is private, and the caller may read the repository that the file came from; or else
//   - that source's own origin has served every byte of it to the site. From then on it belongs to that source too.
//
// A public source never borrows in the second way, since other users can read what is delivered under it.

// borrowPatience is how long the hub may fail to say whether a caller may read another repository. It is longer than
// memory takes to stand in.
const borrowPatience = 8 * time.Second

// privateElsewhere reports whether, for all that this node knows, the readers of a listing may not have a sealed file.
func (g *gate) privateElsewhere(l source.Listing, e source.Entry, record storage.Record) bool {
	// A file with no origin is listed with its root by whoever had all its bytes, as when it was added.
	if !l.Locate(e).HasOrigin() && !l.Nested() && e.Root == record.Root {
		return false
	}
	return g.ledger.PrivateElsewhere(e.Key, l.Owner())
}

// checkPrivate returns nil once the caller may have a file as far as its owners go. It retries temporary failures.
func (p *Permit) checkPrivate(ctx context.Context, f File, waiting func(reason string)) error {
	g, key := p.service.gate, f.Location.Key
	if g.privateElsewhere(p.listing, f.Location.Entry, f.Record) {
		if owned, err := p.settle(ctx, f, waiting); err != nil || !owned {
			return err
		}
		g.warn(g.ledger.Belong([]source.Key{key}, p.source))
	}
	public := !p.listing.Private && p.source != access.Owner{} && !p.listing.Nested()
	if public && len(g.ledger.Owners(key)) > 0 && !p.Pinned() && !g.ledger.Standing(anyoneAt(p.listing.Target())).Refused {
		g.warn(g.ledger.Belong([]source.Key{key}, access.Anyone))
	}
	return nil
}

// settle returns once a file that is private elsewhere may be delivered. Owned is false if it is only borrowed.
func (p *Permit) settle(ctx context.Context, f File, waiting func(reason string)) (owned bool, _ error) {
	layer, served, err := f.Pieces()
	if err != nil || served.All() || p.owned[f.Location.Key] {
		return true, err
	}
	spared := func() (ok bool) {
		owned, ok = p.find(ctx, f.Location.Key)
		return ok
	}
	if spared() {
		return owned, nil
	}
	if !f.Location.HasOrigin() {
		return false, errcode.New(errcode.Denied, "the file is private elsewhere; pull it by the name of a repository that has it")
	}
	err = p.service.compare(ctx, comparison{
		loc: f.Location, token: p.token, source: p.source, layer: layer, served: served, spared: spared,
		public: f.Location.Origin() == source.HubOrigin && !p.listing.Private,
		waiting: func(reason string) {
			waiting("the file is private elsewhere, so the site has to fetch it from this source too: " + reason)
		},
	})
	why := errcode.From(err)
	switch {
	case errors.Is(err, errSpared):
		return owned, nil
	case err == nil:
		return true, nil
	case ctx.Err() != nil, why.Kind == errcode.RevisionNotFound, why.Kind == errcode.Changed && f.Location.Key.ByAddress():
		return false, err // That takes no access away, and the pull can start over.
	}
	p.NoteRefusal(ctx, why)
	return false, errcode.New(errcode.Denied, "the file is private elsewhere, and this source lists it but did not "+
		"serve it (%v); pull it from a repository that has it, with a token that may read it", err)
}

// find asks the fleet about a file. It reports whether that belongs to the permit's source, and whether the caller may have it.
func (p *Permit) find(ctx context.Context, key source.Key) (owned, ok bool) {
	if owned, ok = p.borrow(ctx, key, nil); ok {
		return owned, true
	}
	q := wire.Question{Kind: wire.FindOwners, Target: p.listing.Target(), Key: key, Owner: p.source}
	brief, cancel := context.WithTimeout(ctx, PinSearchTime)
	defer cancel()
	found := p.service.gate.ownership(q)
	if answer, err := p.service.ask(brief, q, "", freshness{since: time.Now()}, func(string) {}); err == nil && answer.Ownership != nil {
		found.Owned, found.Sources = answer.Ownership.Owned, append(found.Sources, answer.Ownership.Sources...)
	}
	for _, key := range found.Owned {
		p.owned[key] = true
	}
	if p.owned[key] {
		return true, true
	}
	return p.borrow(ctx, key, found.Sources)
}

// lender is another repository's listing, as the hub has given it to the permit's caller. It is empty after a refusal.
type lender struct {
	repo, realm string
	files       map[source.Key]bool
	asked       time.Time
}

// borrow is find for a file that the caller may read elsewhere. That is in a source to which it belongs, or in every one
// that any of its bytes may have come from.
func (p *Permit) borrow(ctx context.Context, key source.Key, sources []wire.FileSource) (owned, ok bool) {
	if !p.listing.Private || len(p.listing.Commits()) == 0 {
		return false, false
	}
	p.askLenders(ctx, key, sources)
	g := p.service.gate
	options := [][]access.Owner{g.ledger.Owners(key)}
	for _, s := range sources {
		if s.Whole {
			options = append(options, []access.Owner{s.Owner})
		}
	}
	unread := func(owner access.Owner) bool {
		l := p.lenders[owner]
		return owner != p.source && (!l.files[key] || age(l.asked) > AccessLife)
	}
	// With no identifiers, a commit that the hub still has under the same name is of the same repository.
	foreign := func(owner access.Owner) bool {
		l := p.lenders[owner]
		return owner != p.source && (l.realm != "" || p.listing.Realm != "" || !source.SameRepo(l.repo, p.listing.Repo))
	}
	for _, owners := range options {
		if !slices.ContainsFunc(owners, unread) {
			owned, ok = owned || !slices.ContainsFunc(owners, foreign), true
		}
	}
	return owned, ok
}

// askLenders asks the hub whether the caller may read some sources, unless it has lately said.
func (p *Permit) askLenders(ctx context.Context, key source.Key, sources []wire.FileSource) {
	due := map[access.Owner]source.Target{}
	for _, s := range sources {
		l, known := p.lenders[s.Owner]
		if s.Owner != p.source && (!known || age(l.asked) > AccessLife || l.files != nil && !l.files[key]) {
			due[s.Owner] = s.Commit
		}
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for owner, commit := range due {
		asking.Go(func() {
			if l, final := p.askLender(ctx, owner, commit); final {
				mu.Lock()
				defer mu.Unlock()
				p.lenders[owner] = l
			}
		})
	}
	asking.Wait()
}

// askLender tells the caller nothing, since it may not even know the other repository's name.
func (p *Permit) askLender(ctx context.Context, owner access.Owner, commit source.Target) (_ lender, final bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := sync.OnceValue(func() *time.Timer { return time.AfterFunc(borrowPatience, cancel) })
	defer func() { patience().Stop() }()
	l, _, err := p.service.resolveRepo(ctx, commit, p.token, func(string) { patience() })
	if err != nil || l.Owner() != owner {
		return lender{asked: time.Now()}, ctx.Err() == nil
	}
	files := make(map[source.Key]bool, len(l.Files))
	for _, e := range l.Files {
		files[e.Key] = true
	}
	return lender{repo: l.Repo, realm: l.Realm, files: files, asked: l.Allowed}, true
}
