// Package compare lets a site read a file from an origin once, and not once for each machine, when its members have the
// bytes already and need to know that the origin serves the same. They take turns, and each goes on where the last stopped.
//
// Only what the origin has served is shared. An error may be due to one caller's token, so the next member gets its turn.
// A helper takes the turn of a member that cannot reach the hub.
//
// The package does no I/O and reads no clock.
package compare

import (
	"maps"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// turnLength is how long a turn lasts after the last word from the member that has it.
	turnLength = 5 * time.Second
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
	// state is CompareReading or CompareDifferent until the time in ends, and CompareSame for good.
	state wire.CompareState
	ends  time.Time
	// turn is the ID of the member that reads, or for which a helper does if helped is set.
	turn     uint64
	helped   bool
	progress wire.CompareProgress
}

// Route is what the coordinator can do about a sender's way to the hub.
type Route struct {
	// Blocked is set while the site may not use the origin, as on the smaller side of a split, or may be about to hear of a reader.
	Blocked bool
	// CutOff is set if the sender is thought to have none.
	CutOff bool
	// Help passes the message to a helper, and reports whether there is one.
	Help func() bool
}

// Receive takes a member's message, and returns the reply to it or nil.
func (t *Table) Receive(now time.Time, m *wire.Compare, route Route) *wire.CompareReply {
	e := t.entry(now, subject{m.Key, m.Subject})
	switch m.State {
	case wire.CompareWaiting:
		return e.ask(now, m, route)
	case wire.CompareReading:
		return &wire.CompareReply{ID: m.ID, State: e.renew(now, m)}
	case wire.CompareSame:
		*e = entry{state: wire.CompareSame}
	case wire.CompareDifferent:
		if e.state != wire.CompareSame {
			*e = entry{state: wire.CompareDifferent, ends: now.Add(differenceLife)}
		}
	case wire.CompareAbandoned:
		if e.state == wire.CompareReading && e.turn == m.ID {
			e.renew(now, m)
			e.state = wire.CompareWaiting
		}
	}
	return nil
}

func (t *Table) entry(now time.Time, s subject) *entry {
	if len(t.entries) >= maxEntries { // Members remember the results themselves.
		maps.DeleteFunc(t.entries, func(_ subject, e *entry) bool { return e.ends.Before(now) })
	}
	if t.entries == nil || len(t.entries) >= maxEntries {
		t.entries = map[subject]*entry{}
	}
	if t.entries[s] == nil {
		t.entries[s] = &entry{}
	}
	e := t.entries[s]
	if e.state != wire.CompareSame && !now.Before(e.ends) {
		e.state = wire.CompareWaiting
	}
	return e
}

func (e *entry) ask(now time.Time, m *wire.Compare, route Route) *wire.CompareReply {
	if e.state == wire.CompareWaiting && e.progress.Read == nil { // It may have heard more from an earlier coordinator.
		e.progress = m.Progress
	}
	reply := &wire.CompareReply{ID: m.ID, Progress: e.progress}
	switch {
	case e.state == wire.CompareSame, e.state == wire.CompareDifferent:
		reply.State = e.state
	case route.Blocked:
	case e.state == wire.CompareReading && (e.helped || e.turn != m.ID):
	default:
		// A helper reads the whole file, so it does not take over from a member that has got somewhere.
		inVain := e.state == wire.CompareWaiting && e.turn != 0 && e.progress.Read == nil
		e.helped = m.Public != nil && !e.helped && (route.CutOff || inVain) && route.Help()
		e.state, e.turn, e.ends = wire.CompareReading, m.ID, now.Add(turnLength)
		if !e.helped {
			reply.State = wire.CompareReading
		}
	}
	return reply
}

// renew takes a reader's progress, and returns whether it may go on. Of two readers, as after a change of coordinator,
// the one that has got further does.
func (e *entry) renew(now time.Time, m *wire.Compare) wire.CompareState {
	switch {
	case e.state == wire.CompareSame, e.state == wire.CompareDifferent:
		return e.state
	case e.state == wire.CompareReading && e.turn != m.ID && piecesRead(m.Key, m.Progress) <= piecesRead(m.Key, e.progress):
		return wire.CompareWaiting
	}
	e.helped = e.helped && e.turn == m.ID
	e.state, e.turn, e.ends = wire.CompareReading, m.ID, now.Add(turnLength)
	if !e.helped {
		e.progress = m.Progress
	}
	return wire.CompareReading
}

func piecesRead(key source.Key, p wire.CompareProgress) uint {
	return p.Read.Unpack(key.Layout().Pieces()).Count()
}
