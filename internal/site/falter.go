package site

import "time"

// A coordinator on a choked link is worse than a dead one. Its beats trickle through, so
// some members stay with it, and the rest find no majority without them. It sees this
// as a majority that comes and goes, and then stands aside for the next in line.

const (
	// falterWindow is how close together two lapses of the majority must be, and how
	// long the coordinator then leaves the others to choose its successor.
	falterWindow = 10 * time.Second
	// maxFalterers is the largest site in which it does so. A larger one's reports alone
	// drown a choked link, so everyone leaves; its lapses rather mean a want of CPU, and
	// an election would make that worse.
	maxFalterers = 64
)

// lapses are the times at which a coordinator stopped hearing its majority.
type lapses struct {
	hearing bool
	last    time.Time
}

// falters reports whether the majority has just lapsed for the second time. Once is a
// cut or a pause, which no successor would fare better with.
func (r *Roster) falters(now time.Time) bool {
	if len(r.members) > maxFalterers {
		return false
	}
	was, before := r.lapses.hearing, r.lapses.last
	if r.lapses.hearing = r.start.gathered && r.majorityHeardLately(now); r.lapses.hearing || !was {
		return false
	}
	r.lapses.last = now
	return now.Sub(before) < falterWindow
}

// standAside resigns, and keeps this node out of the line for a while. The successor may be waiting
// for its report, and on such a link a handshake takes many seconds.
func (e *Election) standAside(now time.Time) {
	e.resign()
	e.asideSince = now
	e.seek(now)
	e.search.redial = falterWindow
}

// stepBackIn returns the node to its place in line, once the time is up.
func (e *Election) stepBackIn(now time.Time) {
	if e.asideSince.IsZero() || now.Sub(e.asideSince) < falterWindow {
		return
	}
	e.asideSince = time.Time{}
	if e.search != nil {
		e.search.end()
		e.search = nil
		e.seek(now)
	}
}
