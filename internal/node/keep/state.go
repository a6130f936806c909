package keep

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// State describes one copy at one moment. An owner without a copy has a state in which only Due is set.
type State struct {
	// Files is nil until they are known. Listed is as in [Contents].
	Files, Listed []source.Entry
	// Protected is set while the files cannot be evicted.
	Protected bool
	// Whole is set while the store has every file, and no user can overwrite any.
	Whole bool
	// Shared is set if the last attempt left every file in the store, and found no room to unshare them.
	Shared bool
	// Displaced is set if the copy has lost a file to a copy that it yielded to, and has not been whole since.
	Displaced bool
	// Recorded is set if the disk has a record of the copy, or has had one that is now damaged or lost.
	Recorded bool

	// Fetching is set while an attempt runs, and Due if Ensure would start one.
	Fetching, Due bool
	// Attempts counts those that have ended, and Problem is the error of the last. LacksRoom is set if that error was a lack of
	// room, and no other attempt has begun.
	Attempts  int
	Problem   error
	LacksRoom bool
	// Size is that of the files. Held is Size for a whole copy, and otherwise the bytes that the running attempt has seen arrive.
	Size, Held int64
	// Waiting is one of the reasons for which the running attempt waits. AwaitsRoom, if set, says which readers hold its room.
	Waiting, AwaitsRoom string

	// Idle is for how long the copy has made no progress, not counting a wait for its turn to be read. GroupIdle is the same for all
	// copies of the group together, which share the link and the disk.
	Idle, GroupIdle time.Duration
	// Ended is when the last attempt or check ended.
	Ended time.Time
	// Verified is a time at which every byte was right on the disk, or zero.
	Verified time.Time
	// DiskProblem is set while the copy's disk fails or hangs. Nobody may count on the copy then, even if it is Whole.
	DiskProblem error
}

// State returns that of an owner's copy. It does no I/O.
func (g *Group) State(owner Owner) State {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.copies[owner]
	if c == nil {
		return State{Due: true}
	}
	s := State{
		Protected: c.protects(), Whole: c.whole, Shared: c.shared, Displaced: c.displaced, Recorded: c.isRecorded(),
		Fetching: c.attempt != nil, Due: c.isDue(), Attempts: c.attempts, Problem: c.problem, LacksRoom: c.lacksRoom(),
		GroupIdle: time.Since(g.moved), Ended: c.ended, Verified: c.verified, DiskProblem: g.disk.problem(),
	}
	if !c.moved.IsZero() {
		s.Idle = time.Since(c.moved)
	}
	if c.contents != nil {
		s.Files, s.Listed, s.Size = c.contents.Files, c.contents.Listed, c.contents.size
	}
	if c.whole {
		s.Held = s.Size
	} else if c.attempt != nil {
		s.Held, s.Waiting, s.AwaitsRoom = c.attempt.heldBytes, c.attempt.firstReason(), c.attempt.roomReason
	}
	return s
}
