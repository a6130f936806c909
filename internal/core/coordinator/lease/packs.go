package lease

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A pack of small files is leased like any file, and its fetcher asks the origin for the files in it. Two rules keep a file from
// coming both in a pack and by itself:
//
//   - A pack is leased only if the site knows nothing of any of its files.
//   - A file is not leased while a pack that has it is, nor until the fetcher has reported what came (packclaims.go).
//
// A pack is only for fair weather. Whenever anything is amiss it is dissolved: its wants fail, and the members want its files instead.
// A new coordinator has the members enlist their packs again.

const (
	// answerWait is how long a pack waits to hear what other sites have, or what a new member has.
	answerWait = 4 * time.Second
	// enlistedLife is how long a pack is remembered that nobody wants.
	enlistedLife = 5 * time.Second
)

// packs are the packs whose files the table knows.
type packs struct {
	byKey map[source.Key]*enlisted
	// claimedBy has the pack that has claimed each file.
	claimedBy map[source.Key]*enlisted
	// unreported are the leases on packs whose fetchers have yet to report the files.
	unreported []unreported
	// As of this round, blind is set if the files of one of those packs are not known, and inherited if a fetcher has yet to
	// account for a pack that an earlier coordinator leased.
	blind, inherited bool
}

type enlisted struct {
	key       source.Key
	files     []source.Key
	dissolved bool
	claimed   bool
	// wanted is when a member last wanted it.
	wanted time.Time
}

func newPacks() packs {
	return packs{byKey: map[source.Key]*enlisted{}, claimedBy: map[source.Key]*enlisted{}}
}

func isPack(key source.Key) bool { return key.Kind == source.Pack }

// Enlist answers a member that would like a pack from the origin.
func (t *Table) Enlist(now time.Time, m *wire.Enlist) *wire.Enlisted {
	e := t.packs.byKey[m.Pack]
	if e == nil && len(m.Files) == 0 {
		return &wire.Enlisted{Unknown: true}
	} else if e == nil {
		e = &enlisted{key: m.Pack, files: m.Files}
		t.packs.byKey[m.Pack] = e
	}
	e.wanted = now
	switch f := t.cfg.Tracker.Lookup(now, m.Pack); {
	case t.fetching(m.Pack):
	case f != nil && f.Tally().Once.All():
		return &wire.Enlisted{}
	default:
		e.dissolved = e.dissolved || slices.ContainsFunc(e.files, t.cfg.Tracker.Knows)
	}
	return &wire.Enlisted{Dissolved: e.dissolved}
}

// fetching reports whether a file has a lease on the origin, even a lapsed one.
func (t *Table) fetching(key source.Key) bool {
	return slices.ContainsFunc(t.leasesOf[key], (*lease).fetches)
}

// reviewPacks frees the files of the packs that have been reported, and forgets the packs that are done with.
func (p *plan) reviewPacks() {
	ps := &p.packs
	p.endClaims(p.settled)
	ps.inherited = p.book.InheritsLease(source.Pack)
	ps.blind = slices.ContainsFunc(ps.unreported, func(u unreported) bool { return ps.byKey[u.pack] == nil })
	for key, e := range ps.byKey {
		p.setClaimed(e, p.fetching(key) || ps.fetcherOf(key) != nil)
		if e.claimed || p.cfg.Tracker.IsWanted(key) {
			e.wanted = p.now
		} else if p.now.Sub(e.wanted) > enlistedLife {
			delete(ps.byKey, key)
		}
	}
}

// packOffer proposes the first run of a pack's pieces that the origin has never sent. Its files have no slack, so neither has it.
func (p *plan) packOffer(n *need) *offer {
	e := p.packs.byKey[n.Key]
	if e == nil || e.dissolved || p.fetching(n.Key) || p.unfair(n) || p.cfg.Tracker.Learning() {
		return nil
	}
	fresh := n.lacking.Difference(n.budget.Paid)
	if fresh.None() || !fresh.All() && p.mayComeFromAfar(n) { // A file at the edge of two runs would be sent twice.
		return nil
	}
	o := &offer{need: n, lease: n.firstRun(fresh, 0, n.Layout.Pieces())}
	if n.pool != nil { // The whole pack goes with its first piece.
		_, o.urgency = n.pool.narrow(n.Run(o.lease.First, 1))
	}
	return o
}

// claimFiles reports whether a file may be leased as far as packs go. If it is a pack, its files are then held back.
func (p *plan) claimFiles(key source.Key) bool {
	e := p.packs.byKey[key]
	if e == nil {
		return true
	}
	e.dissolved = slices.ContainsFunc(e.files, func(file source.Key) bool {
		return p.cfg.Tracker.Knows(file) || p.packs.claimedBy[file] != e && p.comesInPack(file)
	})
	if !e.dissolved {
		p.setClaimed(e, true)
	}
	return !e.dissolved
}

// unfair reports whether a pack's files need what only they can have: helpers, other sites' copies, or leases that fit a low rate.
func (p *plan) unfair(n *need) bool {
	rate := p.origin.bucket.Rate
	return n.cutOff || p.originFails(n) || rate > 0 && n.Key.Size > rate
}

// packReturned dissolves a pack whose lease has gone wrong, unless the origin has only put all of it off.
func (t *Table) packReturned(now time.Time, l *lease, ret wire.Return) {
	t.packs.noteReturn(now, l, ret)
	e := t.packs.byKey[l.Key]
	if e == nil {
		return
	}
	e.dissolved = e.dissolved || ret.Bytes < l.Bytes() && (ret.Bytes > 0 || ret.Problem != nil && !ret.Problem.Passing())
}

// tendPack ends the wants for a pack that will not come.
func (p *plan) tendPack(n *need) {
	if n.doubted() || n.origin != nil && n.lacking.Any() && p.isFutile(n) {
		p.fail(n.Key, errcode.New(errcode.Unavailable, "the files of this pack have to be fetched one by one"))
	}
}

func (p *plan) isFutile(n *need) bool {
	e := p.packs.byKey[n.Key]
	stuck := e != nil && e.dissolved || p.unfair(n) || p.now.Sub(n.watch.began) > answerWait && p.cfg.Tracker.Learning()
	return stuck && !p.mayComeFromAfar(n)
}

// mayComeFromAfar reports whether another site may supply what this one lacks of a pack.
func (p *plan) mayComeFromAfar(n *need) bool {
	return p.mayImport(n) && slices.ContainsFunc(p.cfg.Sites, func(s *federation.Site) bool {
		theirs := s.Availability(n.Key)
		if !s.Reachable() || p.shuns(s, n) {
			return false
		} else if theirs == nil || theirs.Proving {
			return p.now.Sub(n.watch.began) < answerWait
		}
		return theirs.Held.Union(theirs.Fetching).IsSuperSet(n.lacking)
	})
}

// unenlisted reports whether the members have yet to say what is in a pack that they want from the origin.
func (p *plan) unenlisted(n *need) bool {
	return isPack(n.Key) && n.origin != nil && p.packs.byKey[n.Key] == nil
}
