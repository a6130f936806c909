package membership

import (
	"slices"
	"time"
)

// A node that loses power returns with the roster on its disk, and votes by that. So its word that it has a later one
// counts only once that is saved. There are three such words:
//
//   - A report confirms a change of votes. One that is sent during a write says so, and confirms nothing.
//   - A leaver acknowledges its goodbye, or confirms its own as the coordinator. It does so after the write.
//   - A successor counts its predecessor as agreeing to a change. Heartbeats say which changes that has yet to save.

// writes counts the records that Election.Unsaved has returned, and has the latest of those that is on the disk.
type writes struct{ begun, ended uint64 }

// Saved says that the record of some [Record.Serial] is on the disk.
func (e *Election) Saved(now time.Time, serial uint64) {
	r := e.roster
	unsaved := r != nil && r.unsavedChanges() > 0
	e.memory.writes.ended = max(e.memory.writes.ended, serial)
	if e.endSavedGoodbye(now); e.roster != nil && unsaved && r.unsavedChanges() == 0 {
		r.spread(func(*Entry) bool { return true })
	}
}

// Saving reports whether the node's roster has yet to reach its disk. It is the value for wire.Report's Saving.
func (e *Election) Saving() bool {
	return e.memory.writes.ended < e.memory.writes.begun || e.summary() != e.memory.saved
}

// noteWrite says that the latest record has every change so far.
func (r *Roster) noteWrite() {
	for i, c := range slices.Backward(r.line.changes) {
		if c.recorded {
			return
		}
		r.line.changes[i].recorded, r.line.changes[i].serial = true, r.writes.begun
	}
}

// unsavedChanges counts the unconfirmed changes that are not on the coordinator's disk. They are the latest.
func (r *Roster) unsavedChanges() (n int) {
	for _, c := range slices.Backward(r.line.changes) {
		if c.recorded && c.serial <= r.writes.ended {
			break
		}
		n++
	}
	return n
}
