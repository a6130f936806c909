package listings

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// passOverTime is how long a search for an identifier skips a repository that has just refused the caller. It is long
// enough for the retries of one pull.
const passOverTime = 10 * time.Second

// recall returns this node's reply to a search of memory. A private listing in it is no permission: the coordinator gives
// it to a caller by name only with a grant, and the asking node checks one for an identifier with the origin.
func (g *gate) recall(q wire.Question) *wire.Memory {
	memory := &wire.Memory{Question: q}
	if !g.uses(q.Hub) {
		return memory
	}
	failures := g.catalog.Failures()
	switch q.Kind {
	case wire.FindListing:
		if listing, ok := g.search(q); ok {
			memory.Listing, memory.Stranger = &listing, listing.Restricted() && !g.hasHad(listing, q.Credential)
			memory.Aliases = g.formerNames(q.Target)
		}
		if q.Target.Origin() != source.NoOrigin {
			memory.Access = g.report(q)
		}
	case wire.FindPin:
		memory.PinHeard, memory.Aliases = g.heardOfPin(q.Target), g.pinnedAlias(q.Target)
	case wire.AnnouncePin:
		g.notePin(q.Target)
		g.announced.Set(pinName(q.Target), time.Now(), 0)
		memory.Aliases = g.aliasesOf(q.Target)
		return memory
	case wire.FindOwners:
		memory.Ownership = g.ownership(q)
		return memory
	case wire.FindReader:
		memory.Ownership = g.reader(q)
		return memory
	}
	if pinned, ok := g.pinned(q.Target); ok && (memory.Listing == nil || sameVersion(*memory.Listing, pinned)) {
		memory.Listing, memory.Pinned = &pinned, true
	}
	if memory.Listing == nil { // What it cannot read may have been the answer.
		_, unread := g.pins()
		if memory.Partial = g.catalog.Failures() != failures || unread != nil && q.OfPins(); memory.Partial {
			g.log.Warn("cannot read all listings and pins, so a search of the fleet has no final answer; check the disk")
		}
	} else if q.OfMemory() {
		memory.Lacks = slices.ContainsFunc(memory.Listing.Files, func(e source.Entry) bool {
			return g.lacks(e) || g.store.Vanished(e.Key)
		})
	}
	return memory
}

// search returns the best listing that may answer a question.
func (g *gate) search(q wire.Question) (source.Listing, bool) {
	if listing, ok := g.pinnedAddition(q); ok {
		return listing, true
	}
	had := func(item catalog.Item) bool { return g.hasHad(item.Listing, q.Credential) }
	if q.Target.ID.IsZero() {
		// Another node may have the caller's grant for a listing that it has not had here.
		return g.searchBy(q.Target, func(item catalog.Item) bool { return g.offersByName(item, q) }, had)
	}
	// Those that the origin has ever refused come last, since anyone can make copies of a release and delete them.
	standing := func(item catalog.Item) bool {
		return had(item) && !slices.ContainsFunc(item.Commits(), func(c source.Target) bool {
			return g.ledger.Standing(ledger.Caller(c, q.Credential)).Refused || g.isGone(c)
		})
	}
	whole := func(item catalog.Item) bool { return standing(item) && !g.lacksSome(item.Files) }
	return g.searchBy(q.Target, func(item catalog.Item) bool { return g.offersByID(item, q) }, whole, standing, had)
}

// searchBy returns the best listing that is offered, among those that meet the first of some wishes that any meets.
func (g *gate) searchBy(target source.Target, offers func(catalog.Item) bool, wishes ...func(catalog.Item) bool,
) (source.Listing, bool) {
	for _, wish := range wishes {
		passedOver := false
		listing, ok := g.catalog.Search(target, func(item catalog.Item) bool {
			offered := offers(item)
			wished := offered && wish(item)
			passedOver = passedOver || offered && !wished
			return wished
		})
		if ok || !passedOver {
			return listing, ok
		}
	}
	return g.catalog.Search(target, offers)
}

// offersByName reports whether a remembered listing may stand in for the origin, as far as this node knows. If the ledger may
// have lost a refusal, a public one needs a yes since then, unless its files show that it has never been closed.
func (g *gate) offersByName(item catalog.Item, q wire.Question) bool {
	if item.Private {
		return q.Credential != Credential{} || !item.Origin().HasRevisions()
	}
	last := g.ledger.Standing(ledger.Everyone(q.Target))
	if last.Refused || !last.At.IsZero() || !g.ledger.Doubted() {
		return !last.Refused
	}
	closed := item.PrivateOwner()
	return !slices.ContainsFunc(item.Files, func(e source.Entry) bool { return slices.Contains(g.ledger.Owners(e.Key), closed) })
}

// offersByID reports whether a remembered listing may answer for an identifier. The asking node checks its commits with
// the hub, so an old refusal need not hide it. A recent one must, or that node would never be offered another repository
// with the same files.
func (g *gate) offersByID(item catalog.Item, q wire.Question) bool {
	commits, had := item.Commits(), g.hasHad(item.Listing, q.Credential)
	if item.Private && (len(commits) == 0 || !had && !item.Restricted()) {
		return false
	}
	return !slices.ContainsFunc(commits, func(c source.Target) bool {
		if item.Restricted() && g.isGone(c) && (had || item.Realm != source.RestrictedRealm(nil)) {
			c.Revision = source.DefaultRevision // The addition outlives that commit; see confirmRestricted.
		}
		return g.refusals.has(recentKey{target: c, credential: q.Credential}, passOverTime)
	})
}

// isGone reports whether the hub has said that it no longer has a commit.
func (g *gate) isGone(commit source.Target) bool {
	return g.ledger.Standing(ledger.Revision(commit, "")).Refused
}

// namesOf returns the branches and tags that have named a commit on this node.
func (g *gate) namesOf(commit source.Target) (names []string) {
	for name, named := range g.catalog.Names(commit) {
		if named == commit.Revision {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, source.IsCommit)
}

// formerNames returns when each branch and tag last meant a commit on this node. A listing's own time cannot show that, since a
// lookup by the commit's hash renews it.
func (g *gate) formerNames(commit source.Target) (aliases []wire.Alias) {
	if !commit.NamesCommit() {
		return nil
	}
	for revision, taken := range g.catalog.LastNamed(commit) {
		aliases = append(aliases, wire.Alias{Revision: revision, Commit: commit.Revision, Taken: taken})
	}
	return wire.MergeAliases(aliases, nil)
}

// branchOf returns the revision by which to ask about access to a repository, once one of its commits is gone. A registry has
// no default branch.
func (g *gate) branchOf(commit source.Target) source.Target {
	branch := source.Target{Repo: commit.Repo, Revision: source.DefaultRevision}
	if commit.Origin() == source.RegistryOrigin {
		branch.Revision = append(g.namesOf(commit), source.LatestTag)[0]
	}
	return branch
}

// lacks reports whether a file is not whole on this node.
func (g *gate) lacks(e source.Entry) bool {
	record, _ := g.store.Record(e.Key)
	return !record.Sealed && e.Key.Size > 0
}

func (g *gate) lacksSome(files []source.Entry) bool { return slices.ContainsFunc(files, g.lacks) }

// pinnedAddition returns the listing of an identifier whose files are pinned and whole here, and have no origin. An origin's
// listing of the same content would not do in an outage, since it may know the files by keys that no node has.
func (g *gate) pinnedAddition(q wire.Question) (source.Listing, bool) {
	if q.Target.ID.IsZero() || q.Kind != wire.FindListing {
		return source.Listing{}, false
	}
	lacking := func(e source.Entry) bool { return !g.store.Keeps(e.Key) || !g.store.IsSealed(e.Key) }
	return g.catalog.Search(q.Target, func(item catalog.Item) bool {
		return item.Origin() == source.NoOrigin && !item.Private && g.offersByID(item, q) && !slices.ContainsFunc(item.Files, lacking)
	})
}

// pinned returns the listing of a target if it belongs to a release that an operator pinned here while it was public.
func (g *gate) pinned(target source.Target) (source.Listing, bool) {
	pins, _ := g.pins() // A file of pins that cannot be read opens nothing, and `kettle ls` reports it.
	if len(pins) == 0 {
		return source.Listing{}, false
	}
	isPinned := func(item catalog.Item) bool { return isPinnedBy(pins, item) }
	listing, ok := g.catalog.Search(target, isPinned)
	if !ok && target.Origin() == source.HTTPOrigin {
		listing, ok = g.pinnedURL(target.URL, isPinned)
	}
	if ok && g.lacksSome(listing.Files) { // The origin will not give the rest, so an older commit that is whole serves better.
		if whole, found := g.catalog.Search(target, func(item catalog.Item) bool { return isPinned(item) && !g.lacksSome(item.Files) }); found {
			listing = whole
		}
	}
	listing.Private = false
	return listing, ok
}

// pinnedURL returns the pinned listing of a URL, whether either of them states a digest or not.
func (g *gate) pinnedURL(url string, isPinned func(catalog.Item) bool) (source.Listing, bool) {
	stated := source.StatedDigest(url)
	listing, ok := g.catalog.KeptOf(url, func(item catalog.Item) bool {
		if !isPinned(item) {
			return false
		}
		record, _ := g.store.Record(item.Files[0].Key)
		return stated.IsZero() || record.SHA256 == stated
	})
	listing.URL = url
	return listing, ok
}

func (g *gate) closed(item catalog.Item) bool {
	if !item.Private && !g.ledger.Standing(ledger.Everyone(item.Target())).Refused {
		return false
	}
	pins, _ := g.pins()
	return !isPinnedBy(pins, item)
}

func isPinnedBy(pins []inventory.Release, item catalog.Item) bool {
	return slices.ContainsFunc(pins, func(pin inventory.Release) bool { return !pin.Private && isOf(item, pin) })
}

// isOf reports whether a listing is that of a release from the hub, or of a public URL's file.
func isOf(item catalog.Item, r inventory.Release) bool {
	if item.Origin() == source.HTTPOrigin && !item.Private && len(item.Files) == 1 {
		_, has := r.Paths[item.Files[0].Key]
		return has && r.Name == source.WithoutDigest(item.URL)
	}
	return item.Origin().HasRevisions() && r.Name == item.Repo && r.Version == item.Commit
}

func sameVersion(a, b source.Listing) bool {
	return a.Commit == b.Commit && (a.Commit != "" || a.Sum() == b.Sum())
}
