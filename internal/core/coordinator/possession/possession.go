// Package possession lets a site check once, instead of once for each machine, that a repository really has a file that
// is private elsewhere. The members that need the proof take turns to ask the origin for it.
//
// Only a success is shared. A failure may be due to one caller's token, so the next member gets its turn. A member
// that cannot reach the hub, or whose turn has passed in vain, has a helper take every other turn for it.
//
// The package does no I/O and reads no clock.
package possession

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// turnLength is how long one member may try before another tries too.
	turnLength = 5 * time.Second
	// helperTurnLength is longer, since a helper says when it gives up.
	helperTurnLength = 20 * time.Second
	// maxEntries bounds what members can make the coordinator remember. Forgetting costs one more proof of each file.
	maxEntries = 1 << 16
)

// Table is the proofs that a coordinator knows of. The zero value is empty.
type Table struct {
	entries map[subject]entry
}

type subject struct {
	owner [16]byte
	key   source.Key
}

type entry struct {
	proven bool
	// turn is the ID of the query whose sender is asking the origin. Others wait for it until turnEnds.
	turn     uint64
	turnEnds time.Time
	// helped is set if a helper has that turn in the sender's place, and failed if the origin did not serve the helper.
	helped, failed bool
}

// Route is what the coordinator can do about a sender's way to the hub.
type Route struct {
	// Blocked is set while the site may not use the origin, as on the smaller side of a split.
	Blocked bool
	// CutOff is set if the sender is thought to have none.
	CutOff bool
	// Help passes the query to a helper, and reports whether there is one.
	Help func() bool
}

// Query takes a member's message, and returns the reply to it or nil.
func (t *Table) Query(now time.Time, q *wire.ProofQuery, route Route) *wire.ProofReply {
	if t.entries == nil || len(t.entries) >= maxEntries {
		t.entries = map[subject]entry{}
	}
	s := subject{q.Owner, q.Key}
	e := t.entries[s]
	switch {
	case q.Outcome == wire.ProofPassed:
		t.entries[s] = entry{proven: true}
		return nil
	case q.Outcome == wire.ProofUnderWay:
		if !e.proven && (e.turn == q.ID || !now.Before(e.turnEnds)) { // A new coordinator has given nobody the turn.
			t.entries[s] = entry{turn: q.ID, turnEnds: now.Add(turnLength)}
		}
		return nil
	case q.Outcome != 0:
		if !e.proven && e.turn == q.ID {
			t.endTurn(now, s, q.Outcome)
		}
		return nil
	case e.failed && e.turn == q.ID:
		delete(t.entries, s)
		return &wire.ProofReply{ID: q.ID, Failed: true}
	case route.Blocked:
		return &wire.ProofReply{ID: q.ID, Proven: e.proven}
	case e.proven || now.Before(e.turnEnds):
		return &wire.ProofReply{ID: q.ID, Proven: e.proven, YourTurn: !e.proven && !e.helped && e.turn == q.ID}
	case q.Sample != nil && !e.helped && (route.CutOff || !e.turnEnds.IsZero()) && route.Help():
		t.entries[s] = entry{turn: q.ID, turnEnds: now.Add(helperTurnLength), helped: true}
		return &wire.ProofReply{ID: q.ID}
	default:
		t.entries[s] = entry{turn: q.ID, turnEnds: now.Add(turnLength)}
		return &wire.ProofReply{ID: q.ID, YourTurn: true}
	}
}

// endTurn takes an attempt that has not passed. A helper's failure is kept until the member has had time to hear of it.
func (t *Table) endTurn(now time.Time, s subject, outcome wire.ProofOutcome) {
	e := t.entries[s]
	if !e.helped {
		delete(t.entries, s)
		return
	}
	if e.turnEnds, e.failed = now, outcome == wire.ProofFailed; e.failed {
		e.turnEnds = now.Add(turnLength)
	}
	t.entries[s] = e
}
