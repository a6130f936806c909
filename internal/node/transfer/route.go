package transfer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
)

// Invariant: a source, a token and an error belong to the caller who brought them. Several callers may want one file,
// each from a repository or URL of their own and with a token of their own. The node fetches it by whichever of these
// routes works. The site hears of a failure only when no route is left that might work, and never hears whose it was.

// route is how requests with one token, to one place at the origin, have fared.
type route struct {
	// problem is why the last request failed, or nil if it did not.
	problem *errcode.Error
	// setBack is when a request last failed or was too slow, plus any pause that the origin asked for.
	setBack time.Time
	// fetching counts the leases that are under way on it.
	fetching int
	// brought are the pieces that came by this route, until an audit has another route read them.
	brought []int
}

func (x *Want) sameRoute(other *Want) bool {
	a, b := x.Location, other.Location
	return x.Token == other.Token && a.Confined == b.Confined &&
		a.Repo == b.Repo && a.Commit == b.Commit && a.Path == b.Path && a.URL == b.URL
}

// best returns the want on whose behalf a file is fetched, or nil. Of equally good ones it returns the oldest, so a new
// caller cannot take the place of one whose route works.
func (w *wants) best(key source.Key) (best *Want) {
	for _, x := range w.byKey[key] {
		if best == nil || w.compare(x, best) < 0 {
			best = x
		}
	}
	return best
}

// secondOpinion returns the want by which to audit a file, or nil. A route that has brought wrong bytes would repeat
// them, and nothing says which route that is. So the one that brought most first reads only the others' pieces, the
// suspects: at most half the file if there are two routes. If the file is still wrong, the next audit passes that route
// over. Each step happens once, or new callers could starve a route that works.
func (w *wants) secondOpinion(key source.Key) (x *Want, suspects []int) {
	able := slices.DeleteFunc(slices.Clone(w.byKey[key]), func(x *Want) bool {
		return x.done || !x.hasOrigin() || w.pause(x) != 0
	})
	if len(able) == 0 {
		return w.best(key), nil
	}
	most := slices.MaxFunc(able, func(a, b *Want) int { return len(a.route.brought) - len(b.route.brought) })
	others := slices.DeleteFunc(able, func(x *Want) bool { return x.route == most.route })
	if len(others) == 0 || len(most.route.brought) == 0 {
		return w.best(key), nil
	}
	for _, x := range others {
		suspects, x.route.brought = append(suspects, x.route.brought...), nil
	}
	if len(suspects) > 0 {
		return most, suspects
	}
	most.route.brought = nil
	return slices.MinFunc(others, w.compare), nil
}

// compare puts the better of two wants first. Routes that all fail take turns.
func (w *wants) compare(a, b *Want) int {
	return cmp.Or(
		trueFirst(!a.done, !b.done),
		trueFirst(a.hasOrigin(), b.hasOrigin()),
		cmp.Compare(w.pause(a), w.pause(b)),
		trueFirst(a.route.problem == nil, b.route.problem == nil),
		a.route.setBack.Compare(b.route.setBack),
	)
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// tried notes how a lease that took a want's route has ended. It returns the problem that the site should hear, if any.
func (w *wants) tried(x *Want, why *errcode.Error, late bool) *errcode.Error {
	switch {
	case why == nil && late:
		x.route.setBack = time.Now()
		return nil
	case why == nil:
		x.route.problem = nil
		return nil
	case why.Kind == errcode.Throttled: // The whole site must leave the token alone.
		return x.anonymise(why)
	case why.Kind == errcode.Denied && (x.Pinned || source.IsPresigned(x.Location.URL, x.Token)):
		w.expire(x, why) // The coordinator would end this node's pull, and it says nothing about the origin.
		return nil
	}
	x.route.problem, x.route.setBack = why, time.Now().Add(why.RetryAfter)
	told, next := x.anonymise(why), w.best(x.Location.Key)
	if next == nil || next.done || !next.hasOrigin() || next.route == x.route || x.Source == (access.Owner{}) {
		return told
	}
	// While all routes fail, the core keeps the want that it has. Each new one would start its backoff afresh.
	if next.route.problem == nil && why.Kind != errcode.Corrupt {
		w.retell(x.Location.Key)
		return nil
	}
	told.RetryAfter = 0 // The other routes have not been asked to pause.
	return told
}

// anonymise returns a want's problem as other callers may see it, since the site passes it on to all who wait.
func (x *Want) anonymise(why *errcode.Error) *errcode.Error {
	told := *why
	told.Subject = ""
	if why.Kind == errcode.Corrupt || why.Kind == errcode.Changed {
		told.Source = x.Source
	}
	if why.Subject != "" {
		told.Message = strings.ReplaceAll(why.Message, why.Subject+": ", "")
	}
	if why.Subject != "" && x.Private && x.Location.Origin() != source.HubOrigin { // Its host may name a bucket.
		told.Message = fmt.Sprintf("a request to a private origin has failed (%s)", why.Kind)
	}
	return &told
}

// personal reports whether a problem is about one caller's token or settings, and not about what the origin serves.
func personal(why *errcode.Error) bool { return why.Kind == errcode.Denied || why.Local }

// share returns the error with which a file's failure ends a want, or nil if the failure is somebody else's.
func (x *Want) share(why *errcode.Error) *errcode.Error {
	switch own := x.route.problem; {
	case why.Source != (access.Owner{}) && why.Source != x.Source && x.Location.HasOrigin():
		return nil
	case own != nil && own.Kind == why.Kind && own.Local == why.Local:
		return own
	case personal(why):
		return nil
	}
	return why
}

// explain gives a caller its own problem in full, if that is the reason for which its file waits.
func (x *Want) explain(waiting string) string {
	own := x.route.problem
	if own == nil {
		return waiting
	}
	return strings.Replace(waiting, x.anonymise(own).Message, own.Message, 1)
}
