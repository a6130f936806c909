package listings

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/access"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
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

const (
	// borrowPatience is how long the hub may fail to say whether a caller may read another repository. It is longer than
	// memory takes to stand in.
	borrowPatience = 8 * time.Second
	// ownersPatience is how long the coordinator has to say who owns a file.
	ownersPatience = 5 * time.Second
	// recentYes is how old the permission for a public listing may be when a copy is spent on it.
	recentYes = time.Second
	// maxDoubts is how often in a row some nodes or the hub may leave that open, before a copy is spent all the same.
	maxDoubts = 3
)

// finding is what the fleet and the hub say of a file that is private elsewhere. Of two, the later one here counts.
type finding int

const (
	foreign    finding = iota // The caller may have it only from its own source.
	doubtful                  // It seems so, but not all have answered.
	unanswered                // The coordinator has not.
	borrowed                  // The caller may read it elsewhere.
	owned                     // It belongs to the permit's source.
)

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
	if g.ledger.Vigil.Wait(); g.privateElsewhere(p.listing, f.Location.Entry, f.Record) {
		if found, err := p.settle(ctx, f, waiting); err != nil || found == borrowed {
			return err
		}
		g.warn(g.ledger.Belong([]source.Key{key}, p.source))
	}
	if offered := p.listing.Published != nil || !p.question.Target.ID.IsZero(); offered && !p.listing.Private && g.unsettled(key) {
		p.service.OpenImported([]source.Key{key}) // Its holder had not opened it yet.
	}
	public := !p.listing.Private && p.source != ledger.Owner{} && !p.listing.Nested()
	if public && len(g.ledger.Owners(key)) > 0 && !p.Pinned() {
		g.openFile(p.listing, key)
	}
	return nil
}

// settle returns once a file that is private elsewhere is owned or borrowed.
func (p *Permit) settle(ctx context.Context, f File, waiting func(reason string)) (found finding, _ error) {
	layer, from, err := f.Pieces()
	if err != nil || p.served(from).All() || p.owned[f.Location.Key] || p.needsNoSecret(ctx, f.Location) {
		return owned, err
	}
	// Silence is no word that the file is foreign, and taking it so would cost a whole copy.
	spared := func() bool {
		for doubts := 0; doubts < maxDoubts; {
			if found = p.find(ctx, f.Location.Key); found != doubtful && found != unanswered {
				break
			} else if found == doubtful {
				doubts++
			}
			waiting("the file is private elsewhere, and not all who may know whether this caller can have it have answered")
			if loop.Sleep(ctx, progressPause) != nil {
				break
			}
		}
		return found == owned || found == borrowed
	}
	if spared() || ctx.Err() != nil {
		return found, ctx.Err()
	}
	served := p.served(from)
	if served.All() {
		return owned, nil
	} else if !f.Location.HasOrigin() {
		return found, errcode.New(errcode.Denied, "the file is private elsewhere; pull it by the name of a repository that has it")
	}
	if !p.listing.Private && p.listing.Origin().HasRevisions() { // It may be this very repository that has turned private.
		if err := p.service.renew(ctx, p.listing, p.token, recentYes, forRenewal(waiting)); access.Revokes(err, p.token) {
			return found, err
		}
	}
	err = p.service.compare(ctx, comparison{
		loc: f.Location, token: p.token, source: p.source, layer: layer, served: served, spared: spared, bytes: &p.compared,
		owned: func() bool {
			found, _ = p.askFleet(ctx, f.Location.Key)
			return found == owned
		},
		public: f.Location.Origin() == source.HubOrigin && !p.listing.Private,
		waiting: func(reason string) {
			waiting("the file is private elsewhere, so the site has to fetch it from this source too: " + reason)
		},
	})
	why := errcode.From(err)
	switch {
	case errors.Is(err, errSpared):
		return found, nil
	case err == nil:
		return owned, nil
	case ctx.Err() != nil, why.Kind == errcode.RevisionNotFound, why.Kind == errcode.Changed && f.Location.Key.ByAddress():
		return found, err // That takes no access away, and the pull can start over.
	}
	p.NoteRefusal(ctx, why)
	return found, errcode.New(errcode.Denied, "the file is private elsewhere, and this source lists it but did not "+
		"serve it (%v); pull it from a repository that has it, with a token that may read it", err)
}

// needsNoSecret reports whether a file that has come from the permit's URL with a credential is given by that URL without one.
// The lookup does not show that, since it may have taken only a HEAD.
func (p *Permit) needsNoSecret(ctx context.Context, loc source.Location) bool {
	if loc.Origin() != source.HTTPOrigin || p.listing.Private || !p.service.gate.owns(p.listing.PrivateOwner(), loc.Key) {
		return false
	}
	loc.Confined = p.question.Target.Confined
	return p.service.readFirstByte(ctx, loc, "") == nil
}

// served returns the pieces that the permit's own repository has served, given the source of each.
func (p *Permit) served(from []ledger.Owner) *bitset.BitSet {
	served := bitset.New(uint(len(from)))
	for piece, owner := range from {
		served.SetTo(uint(piece), owner != ledger.Owner{} && p.isOwn(owner))
	}
	return served
}

// isOwn reports whether an owner is the permit's source. With no identifiers, so is any commit that the hub has shown
// the caller under the same name.
func (p *Permit) isOwn(owner ledger.Owner) bool {
	l := p.lenders[owner]
	return owner == p.source || l.files != nil && l.realm == "" && p.listing.Realm == "" && source.SameRepo(l.repo, p.listing.Repo)
}

// find asks the fleet to whom a file belongs, and the hub whether the caller may read those.
func (p *Permit) find(ctx context.Context, key source.Key) finding {
	if found := p.borrow(ctx, key, nil); found != foreign {
		return found
	}
	least, sources := p.askFleet(ctx, key)
	if least == owned {
		return owned
	}
	// One source that the file belongs to usually settles it, so the hub is not asked about all at once.
	if i := slices.IndexFunc(sources, func(s wire.FileSource) bool { return s.Whole }); i >= 0 && len(sources) > 1 {
		if found := p.borrow(ctx, key, sources[i:i+1]); found >= borrowed {
			return found
		}
	}
	return max(least, p.borrow(ctx, key, sources))
}

// askFleet is find without the hub. Unless the file is owned, it returns the sources that it may be borrowed from.
func (p *Permit) askFleet(ctx context.Context, key source.Key) (finding, []wire.FileSource) {
	q := wire.Question{Kind: wire.FindOwners, Target: p.listing.Target(), Key: key, Owner: p.source} // No Hub: files are shared by digest.
	known, least := p.service.gate.ownership(q), foreign
	if len(known.Owned) == 0 {
		brief, cancel := context.WithTimeout(ctx, ownersPatience)
		defer cancel()
		answer, err := p.service.ask(brief, q, "", freshness{since: time.Now()}, func(string) {})
		switch {
		case errors.Is(err, context.DeadlineExceeded):
			least = unanswered
		case err != nil, answer.Ownership == nil:
			least = doubtful
		default:
			known.Owned, known.Sources = answer.Ownership.Owned, append(known.Sources, answer.Ownership.Sources...)
			if answer.Ownership.Partial {
				least = doubtful
			}
		}
	}
	for _, key := range known.Owned {
		p.owned[key] = true
	}
	if p.owned[key] {
		return owned, nil
	}
	return least, known.Sources
}

// lender is another repository's listing, as the hub has given it to the permit's caller. It is empty after a refusal.
type lender struct {
	repo, realm string
	files       map[source.Key]bool
	asked       time.Time
}

// borrow is find for a file that the caller may read elsewhere. That is in a source to which it belongs, or in every one
// that any of its bytes may have come from.
func (p *Permit) borrow(ctx context.Context, key source.Key, sources []wire.FileSource) finding {
	if !p.listing.Private || len(p.listing.Commits()) == 0 {
		return foreign
	}
	found := foreign
	if !p.askLenders(ctx, key, sources) {
		found = doubtful
	}
	g := p.service.gate
	options := [][]ledger.Owner{g.ledger.Owners(key)}
	for _, s := range sources {
		if s.Whole {
			options = append(options, []ledger.Owner{s.Owner})
		}
	}
	// What the resolver has listed for this credential under this name is that credential's alone. The other two differ if one
	// listing of this commit was unsure whether it is private.
	read := []ledger.Owner{
		source.Listing{Repo: p.listing.Repo, Realm: resolverRealm(p.question.Credential)}.Owner(), p.listing.PrivateOwner(), p.listing.PublicOwner(),
	}
	unread := func(owner ledger.Owner) bool {
		l := p.lenders[owner]
		return !slices.Contains(read, owner) && (!l.files[key] || age(l.asked) > AccessLife)
	}
	other := func(owner ledger.Owner) bool { return !p.isOwn(owner) }
	for _, owners := range options {
		switch {
		case slices.ContainsFunc(owners, unread):
		case slices.ContainsFunc(owners, other):
			found = borrowed
		default:
			return owned
		}
	}
	return found
}

// askLenders asks the hub whether the caller may read some sources, unless it has lately said. It reports whether
// the hub has answered for all.
func (p *Permit) askLenders(ctx context.Context, key source.Key, sources []wire.FileSource) (answered bool) {
	due := map[ledger.Owner]source.Target{}
	for _, s := range sources {
		l, known := p.lenders[s.Owner]
		if s.Owner != p.source && s.Commit.OwnToken(p.token) != "" && (!known || age(l.asked) > AccessLife || l.files != nil && !l.files[key]) {
			due[s.Owner] = s.Commit
		}
	}
	var mu sync.Mutex
	var heard int
	var asking sync.WaitGroup
	for owner, commit := range due {
		asking.Go(func() {
			if l, final := p.askLender(ctx, owner, commit); final {
				mu.Lock()
				defer mu.Unlock()
				p.lenders[owner] = l
				heard++
			}
		})
	}
	asking.Wait()
	return heard == len(due)
}

// askLender tells the caller nothing, since it may not even know the other repository's name.
func (p *Permit) askLender(ctx context.Context, owner ledger.Owner, commit source.Target) (_ lender, final bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := sync.OnceValue(func() *time.Timer { return time.AfterFunc(borrowPatience, cancel) })
	defer func() { patience().Stop() }()
	l, err := p.service.resolveRepo(ctx, commit, p.token, func(string) { patience() })
	if errcode.Is(err, errcode.RevisionNotFound) { // A squashed history still has its files.
		l, err = p.service.resolveInstead(ctx, commit, p.token, func(string) { patience() })
	}
	if err != nil || l.Owner() != owner {
		return lender{asked: time.Now()}, ctx.Err() == nil
	}
	files := make(map[source.Key]bool, len(l.Files))
	for _, e := range l.Files {
		files[e.Key] = true
	}
	return lender{repo: l.Repo, realm: l.Realm, files: files, asked: l.Allowed}, true
}
