package listings

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// An answer may be shared with callers who asked later than the origin was asked. Each caller therefore judges its age
// for itself, and asks again if it is too old. A site never gives one member the same answer twice, so that ends.

// staleOnArrival is the age at which an answer about a branch is asked for once more, even by a caller who has waited
// all that time.
const staleOnArrival = 2 * wire.MaxAnswerAge

// age returns how long ago a reading of this process's clock was taken.
func age(t time.Time) time.Duration { return source.Elapsed(t, time.Now()) }

// freshness is what one caller needs of an answer.
type freshness struct {
	since time.Time // when the caller asked
	// renewal is set if the caller has its listing, and only wants to know whether it still has access.
	renewal bool
	// repeated is set once the caller has asked again.
	repeated bool
}

// accepts reports whether an answer is recent enough.
func (f freshness) accepts(answer *wire.Answer) bool {
	q, allowed := answer.Question, wire.MaxAnswerAge
	switch {
	case f.renewal || answer.Remembered || q.OfPins():
	case answer.Ownership != nil && len(answer.Ownership.Owned) > 0:
	case q.Target.Origin().HasPrefixes():
		allowed = 0 // A folder has no commits, so an earlier look may have seen half of an upload.
	case q.OfMemory() && answer.Listing == nil:
		allowed = 0 // The files may have just been added.
	case q.Target.Origin().HasRevisions() && !q.Target.NamesCommit() && !f.repeated &&
		age(answer.Asked) > staleOnArrival:
		return false
	}
	return lead(answer, f.since) <= allowed
}

// lead returns how long before some time an answer was asked for, or zero if it was after that. The monotonic clock settles
// which, or a wall clock that was set back in between would make every later answer look old.
func lead(answer *wire.Answer, since time.Time) time.Duration {
	if answer.Asked.After(since) {
		return 0
	}
	return source.Elapsed(answer.Asked, since)
}
