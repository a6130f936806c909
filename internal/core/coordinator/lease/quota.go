package lease

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A hub counts requests by token, so the pause that a 429 response asks for applies only to the token that got it.
// Members with other tokens go on fetching, and everyone who wants the file gets the pieces from them. Any other
// pause applies to every token, but only for that release: another repository may list the same file, and be healthy.

// quota names one token's requests for one release. Releases are kept apart because they may
// come from different servers. Credential 0 stands for every token.
type quota struct{ release, credential uint64 }

// pause is a wait that the origin has asked of one token.
type pause struct {
	until   time.Time
	problem *errcode.Error
}

// long reports whether so much of the pause is left that other sites should be asked instead.
func (p *pause) long(now time.Time) bool { return p != nil && p.until.Sub(now) > uplink.LongPause }

// String explains the pause. It gives the whole length and not what is left, since every
// change of the text is sent to every member that waits.
func (p *pause) String() string {
	return fmt.Sprintf("%s (it asked for a pause of %s, "+
		"and nobody in the site wants the file with a token that may go on)",
		p.problem.Message, p.problem.RetryAfter.Round(time.Second))
}

// pauses are the pauses that are in force, as of the last round.
type pauses map[quota]*pause

// of returns the pause that holds a want back, or nil.
func (ps pauses) of(w wire.Want) *pause {
	return cmp.Or(ps[quota{release: w.Release}], ps[quota{w.Release, w.Credential}])
}

// start notes that the origin has throttled a member's request, and reports whether the token was not paused already.
func (ps pauses) start(now time.Time, h *availability.Holding, ret wire.Return) (first bool) {
	if h == nil {
		return false
	}
	// The member may have changed tokens since it was given the lease, so the return says which was used.
	q := quota{release: h.Want.Release, credential: ret.Credential}
	if ret.Problem.Kind != errcode.Throttled {
		q.credential = 0
	}
	old := ps[q]
	if until := now.Add(ret.Problem.RetryAfter); old == nil || until.After(old.until) {
		ps[q] = &pause{until: until, problem: ret.Problem}
	}
	return old == nil
}

// expire forgets the pauses that are over, and those of releases that nobody wants any more.
func (ps pauses) expire(now time.Time, wanted remaining) {
	maps.DeleteFunc(ps, func(q quota, p *pause) bool {
		_, ok := wanted[q.release]
		return !ok || !now.Before(p.until)
	})
}

// mayFetch reports whether a member knows the origin of a file, and has a token that may ask it now.
func (ps pauses) mayFetch(h *availability.Holding) bool {
	return h.Want.Origin && ps.of(h.Want) == nil
}

// blocking returns nil if any of a file's wanters may fetch it, and otherwise the pause that will end first.
func (ps pauses) blocking(wanters []*availability.Holding) *pause {
	var soonest *pause
	for _, h := range wanters {
		if len(ps) == 0 || ps.mayFetch(h) {
			return nil
		}
		if p := ps.of(h.Want); p != nil && (soonest == nil || p.until.Before(soonest.until)) {
			soonest = p
		}
	}
	return soonest
}
