package listings

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	ledger "github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
)

// Invariant: once a node has heard that a repository is not public, it has no public file by that repository's listings, and gets none.
// That covers the files that it stores, and those that a pull with an older listing has yet to bring. missed.go has every node hear.

// closeToAll records that a name is not public. If this node has listings from when it was, that is never forgotten, and
// their files become private.
func (g *gate) closeToAll(target source.Target, at time.Time) {
	g.closing.Lock()
	defer g.closing.Unlock()
	everyone := ledger.Everyone(target)
	var opened []catalog.Item
	if !g.ledger.Standing(everyone).Kept {
		opened = g.catalog.Public(target)
	}
	var fetching []source.Listing
	for p, name := range g.fetching {
		if name == everyone {
			fetching = append(fetching, p.listing)
			delete(g.fetching, p)
		}
	}
	g.closeFiles(opened, fetching)
	g.warn(g.ledger.Refuse(everyone, at, len(opened)+len(fetching) > 0))
}

// beginPublic notes that a permit is about to fetch the files of a public listing, until endPublic. If the repository has been closed
// since it was listed, they become private now.
func (g *gate) beginPublic(p *Permit) {
	if p.listing.Published != nil || !p.listing.Origin().HasRevisions() {
		return
	}
	g.closing.Lock()
	defer g.closing.Unlock()
	everyone := ledger.Everyone(p.listing.Target())
	if !g.ledger.Standing(everyone).Refused {
		g.fetching[p], g.open[everyone] = everyone, source.Target{Repo: p.listing.Repo}
	} else if !p.Pinned() {
		g.closeFiles(nil, []source.Listing{p.listing})
	}
}

func (g *gate) endPublic(p *Permit) {
	g.closing.Lock()
	defer g.closing.Unlock()
	delete(g.fetching, p)
}

// openFile makes a file public, once a public listing's source has been seen to have it, unless that has been closed meanwhile.
func (g *gate) openFile(l source.Listing, key source.Key) {
	g.closing.Lock()
	defer g.closing.Unlock()
	if !g.ledger.Standing(ledger.Everyone(l.Target())).Refused {
		g.warn(g.ledger.Belong([]source.Key{key}, ledger.Anyone))
	}
}

// reviewCatalog finds the repositories that are public as far as this node knows. It also closes the files that are still open although
// their repository is known not to be, as a crash or an earlier release may have left them.
func (g *gate) reviewCatalog() {
	open, closed := map[ledger.Subject]source.Target{}, []catalog.Item{}
	isOpen := func(e source.Entry) bool {
		return e.Key.Size > 0 && g.store.Has(e.Key) && len(g.ledger.Owners(e.Key)) == 0
	}
	for item := range g.catalog.All() {
		everyone := ledger.Everyone(item.Target())
		switch last := g.ledger.Standing(everyone); {
		case !item.Origin().HasRevisions():
		case !last.Refused && !item.Private:
			open[everyone] = source.Target{Repo: item.Repo}
		case last.Refused && (last.Kept || !item.Private) && slices.ContainsFunc(item.Files, isOpen):
			closed = append(closed, item)
		}
	}
	g.closing.Lock()
	defer g.closing.Unlock()
	for everyone, target := range open {
		g.open[everyone] = target
	}
	g.closeFiles(slices.DeleteFunc(closed, func(item catalog.Item) bool { return !g.ledger.Standing(ledger.Everyone(item.Target())).Refused }), nil)
}

// closeFiles makes private the stored files of some remembered listings, and all the files of some that are being fetched. Those that
// are also in a pin, or have been delivered from some other public source, stay as they are. The caller holds g.closing.
func (g *gate) closeFiles(remembered []catalog.Item, fetching []source.Listing) {
	listings := slices.Clone(fetching)
	for _, item := range remembered {
		listings = append(listings, item.Listing)
	}
	closes, closing := make([][]source.Key, len(listings)), map[ledger.Subject]bool{}
	for i, l := range listings {
		if l.Origin().HasRevisions() {
			closing[ledger.Everyone(l.Target())] = true
			closes[i] = slices.DeleteFunc(source.Keys(l.Files), func(key source.Key) bool {
				return key.Size == 0 || i >= len(fetching) && !g.store.MayHave(key) || len(g.ledger.Owners(key)) > 0
			})
		}
	}
	if !slices.ContainsFunc(closes, func(keys []source.Key) bool { return len(keys) > 0 }) {
		return
	}
	open := g.openElsewhere(closing)
	for i, l := range listings {
		keys := slices.DeleteFunc(closes[i], func(key source.Key) bool { return open[key] })
		g.warn(g.ledger.Close(keys, l.PrivateOwner()))
		// Only a whole file was there for anyone. The rest of another may yet come from a private source.
		whole := slices.DeleteFunc(keys, func(key source.Key) bool { return !g.isWhole(key) })
		g.warn(g.ledger.Belong(whole, l.PrivateOwner(), l.Owner()))
	}
}

// openElsewhere returns the files that a pin keeps public, or that a public source has delivered which is not among some that are closing.
func (g *gate) openElsewhere(closing map[ledger.Subject]bool) map[source.Key]bool {
	pins, _ := g.pins()
	open := map[source.Key]bool{}
	for item := range g.catalog.All() {
		anyone := ledger.Everyone(item.Target())
		if !item.Private && !closing[anyone] && !g.ledger.Standing(anyone).Refused || isPinnedBy(pins, item) {
			for _, e := range item.Files {
				open[e.Key] = open[e.Key] || !e.Root.IsZero()
			}
		}
	}
	return open
}
