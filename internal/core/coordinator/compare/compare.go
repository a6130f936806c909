// Package compare lets a site read a file from an origin once, and not once for each machine, when its members have the
// bytes already and need to know that the origin serves the same. They take turns, and each goes on where the last stopped.
//
// Invariant: a turn begins only when the witnesses, who are next in line to coordinate, know of it and of all that was read
// before. So losing the reader, the coordinator or both wastes one turn at most. As with leases, such waste is held to a quarter
// of the file, and beyond that the site waits until a silent reader is dead.
//
// Only what the origin has served is shared. An error may be due to one caller's token, so the next member gets its turn.
// A helper takes the turn of a member that cannot reach the hub.
//
// The package does no I/O and reads no clock.
package compare

import (
	"maps"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// turns is how many a large file takes.
	turns = 16
	// turnLength is how long a turn lasts after the last word from the member that has it, if the slack can pay for it.
	turnLength = 5 * time.Second
	// witnessPatience is how long a witness may hold up a turn. A coordinator that is cut off learns that sooner.
	witnessPatience = 3 * time.Second
	// fetchPatience is how long a lease of the same file may hold up the first turn.
	fetchPatience = 5 * time.Second
	// differenceLife is how long it is taken for settled that an origin serves other bytes.
	differenceLife = 30 * time.Second
	// maxEntries bounds what members can make the coordinator remember.
	maxEntries = 1 << 16
)

// Table is the comparisons that a coordinator knows of. The zero value is empty.
type Table struct {
	entries map[subject]*entry
}

type subject struct {
	key source.Key
	of  [16]byte
}

type entry struct {
	subject
	progress wire.CompareProgress
	// heard is when the present turn began, or its reader last reported. Before the first, it is when that could have begun.
	heard time.Time
	// different is until when the origin is taken to serve other bytes.
	different time.Time
	// helped is the value of progress.Begun for the last turn that a helper took.
	helped uint32
	// noted is that for the last download that this coordinator allowed.
	noted     uint32
	witnesses map[wire.Addr]witness
}

// witness is what one has been told, as a value of progress.Begun.
type witness struct {
	told    uint32
	asked   time.Time
	replied bool
}

// Route is what the coordinator can do for the sender of a message.
type Route struct {
	From wire.Addr
	// Blocked is set while the site may not use the origin, as on the smaller side of a split, or may be about to hear of a reader.
	Blocked bool
	// CutOff is set if the sender is thought to have no way to the hub.
	CutOff bool
	// Fetching reports whether another member is taking the file from an origin, or is about to seal it. That origin may be this one.
	Fetching func() bool
	// Help passes the message to a helper, and reports whether there is one.
	Help func() bool
	// Witnesses are the coordinator's own node and its replicas, and Send reaches them.
	Witnesses []wire.Addr
	Send      func(to wire.Addr, m wire.Message)
	DeadAfter time.Duration
}

// Receive takes a member's message, and returns the reply to it or nil.
func (t *Table) Receive(now time.Time, m *wire.Compare, route Route) *wire.CompareReply {
	e := t.entry(now, subject{m.Key, m.Subject})
	if m.Progress.Begun > e.progress.Begun {
		e.heard = now
	}
	e.progress = e.progress.Join(m.Key, m.Progress)
	hasTurn := e.progress.Open() > 0 && e.progress.Turn == m.ID
	switch m.State {
	case wire.CompareWaiting:
		state := e.ask(now, m, route, hasTurn && e.helped != e.progress.Begun)
		return &wire.CompareReply{ID: m.ID, State: state, Progress: e.progress}
	case wire.CompareReading:
		if !hasTurn || e.progress.Same {
			return &wire.CompareReply{ID: m.ID}
		}
		e.heard = now
		return &wire.CompareReply{ID: m.ID, State: wire.CompareReading}
	case wire.CompareSame:
		e.progress.Same = true
		for _, addr := range route.Witnesses {
			route.Send(addr, e.testimony())
		}
	case wire.CompareDifferent:
		e.different, e.progress.Ended = now.Add(differenceLife), e.progress.Begun
	case wire.CompareAbandoned:
		if hasTurn {
			e.progress.Ended = e.progress.Begun
		}
	case wire.CompareWitnessed:
		if w, known := e.witnesses[route.From]; known && m.Progress.Begun >= w.told {
			e.witnesses[route.From] = witness{told: m.Progress.Begun, replied: true}
		}
	}
	return nil
}

func (t *Table) entry(now time.Time, s subject) *entry {
	if len(t.entries) >= maxEntries { // Members remember the results themselves.
		maps.DeleteFunc(t.entries, func(_ subject, e *entry) bool { return now.Sub(e.heard) > differenceLife })
	}
	if t.entries == nil || len(t.entries) >= maxEntries {
		t.entries = map[subject]*entry{}
	}
	if t.entries[s] == nil {
		t.entries[s] = &entry{subject: s, heard: now, witnesses: map[wire.Addr]witness{}}
	}
	return t.entries[s]
}

// ask returns what a member that waits is to do.
func (e *entry) ask(now time.Time, m *wire.Compare, route Route, hasTurn bool) wire.CompareState {
	switch {
	case e.progress.Same:
		return wire.CompareSame
	case now.Before(e.different):
		return wire.CompareDifferent
	case hasTurn:
	case route.Blocked && e.progress.Begun == 0: // Leases are held up too, so the wait for them begins afterwards.
		e.heard = now
		return wire.CompareWaiting
	case route.Blocked, e.awaitsReader(now, route), !e.witnessed(now, route): // A new coordinator first hears what they know.
		return wire.CompareWaiting
	case e.progress.Begun == 0 && now.Sub(e.heard) < fetchPatience && route.Fetching():
		return wire.CompareWaiting
	default:
		e.beginTurn(m)
	}
	if e.heard = now; route.Blocked || !e.witnessed(now, route) {
		return wire.CompareWaiting
	}
	// A helper reads the whole file, so it does not take over from a member that has got somewhere.
	p := &e.progress
	inVain, afterHelper := p.Ended > 0 && p.Read == nil, p.Ended > 0 && e.helped == p.Ended
	if m.Public == nil || afterHelper || !route.CutOff && !inVain || !route.Help() {
		return wire.CompareReading
	}
	p.Begun = p.Ended + uint32(e.key.Layout().Pieces())
	e.helped = p.Begun
	e.witnessed(now, route)
	return wire.CompareWaiting
}

// awaitsReader reports whether a turn is open, and must not be given to another member yet.
func (e *entry) awaitsReader(now time.Time, route Route) bool {
	patience := turnLength
	if (int64(e.progress.Lost)+int64(e.progress.Open()))*e.key.Layout().PieceLength > budget.Slack(e.key.Size) {
		patience = max(patience, route.DeadAfter)
	}
	return e.progress.Open() > 0 && now.Sub(e.heard) < patience
}

func (e *entry) beginTurn(m *wire.Compare) {
	p, pieces := &e.progress, e.key.Layout().Pieces()
	share := max(1, (pieces+turns-1)/turns)
	if m.Whole || p.Differs && p.Read.Unpack(pieces).All() { // Nobody can go on from a second try.
		share = pieces
	}
	p.Lost += p.Open()
	p.Ended = max(p.Begun, p.Ended)
	p.Begun, p.Turn = p.Ended+uint32(share), m.ID
}

// witnessed reports whether every witness knows of the latest turn, and tells those that have not been told.
func (e *entry) witnessed(now time.Time, route Route) bool {
	all := true
	for _, addr := range route.Witnesses {
		w, known := e.witnesses[addr]
		if !known || w.told < e.progress.Begun {
			w = witness{told: e.progress.Begun, asked: now}
			e.witnesses[addr] = w
			route.Send(addr, e.testimony())
		}
		all = all && (w.replied || now.Sub(w.asked) >= witnessPatience)
	}
	return all
}

func (e *entry) testimony() *wire.Compare {
	return &wire.Compare{Key: e.key, Subject: e.of, State: wire.CompareWitnessed, Progress: e.progress}
}
