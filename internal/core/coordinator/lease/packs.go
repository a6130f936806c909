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
//   - A file is not leased while a pack that has it is, nor until the fetcher has had time to report what came.
//
// A pack is only for fair weather. Whenever anything is amiss it is dissolved: its wants fail, and the members want its files instead.
// None of this is replicated. A new coordinator has the members enlist their packs again.

const (
	// reportWait is how long a fetcher has to report the files that a lease on a pack has brought.
	reportWait = 3 * time.Second
	// answerWait is how long a pack waits to hear what other sites have, or what a new member has.
	answerWait = 4 * time.Second
	// enlistedLife is how long a pack is remembered that nobody wants.
	enlistedLife = 5 * time.Second
)

// packs are the packs whose files the table knows.
type packs struct {
	byKey map[source.Key]*enlisted
	// leasedIn has the pack in which each file has been leased.
	leasedIn map[source.Key]*enlisted
	// blind is set, as of this round, if a pack is being fetched whose files are not known.
	blind bool
}

type enlisted struct {
	key       source.Key
	files     []source.Key
	dissolved bool
	// wanted is when a member last wanted it, and reported when its files will have been.
	wanted, reported time.Time
}

func newPacks() packs {
	return packs{byKey: map[source.Key]*enlisted{}, leasedIn: map[source.Key]*enlisted{}}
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
		t.packs.claim(e)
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

func (ps *packs) claim(e *enlisted) {
	for _, file := range e.files {
		ps.leasedIn[file] = e
	}
}

// reviewPacks forgets the packs that are done with.
func (p *plan) reviewPacks() {
	ps := &p.packs
	for key, e := range ps.byKey {
		if p.cfg.Tracker.IsWanted(key) || p.fetching(key) {
			e.wanted = p.now
		} else if p.now.Sub(e.wanted) > enlistedLife {
			delete(ps.byKey, key)
			for _, file := range e.files {
				if ps.leasedIn[file] == e {
					delete(ps.leasedIn, file)
				}
			}
		}
	}
	ps.blind = p.leases.running(func(l *lease) bool { return l.fetches() && isPack(l.Key) && ps.byKey[l.Key] == nil }) > 0
}

// comesInPack reports whether the origin may be sending a file in a pack, or has just done so.
func (p *plan) comesInPack(key source.Key) bool {
	if e := p.packs.leasedIn[key]; e != nil {
		return p.fetching(e.key) || p.now.Before(e.reported)
	}
	return p.packs.blind && key.Tiny()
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
		return p.cfg.Tracker.Knows(file) || p.packs.leasedIn[file] != e && p.comesInPack(file)
	})
	if !e.dissolved {
		p.packs.claim(e)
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
	e := t.packs.byKey[l.Key]
	if e == nil {
		return
	}
	if ret.Bytes > 0 {
		e.reported = now.Add(reportWait)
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
