package pull

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Commits do not say which is the later. The tags of a published name have an order. A hub's answers have only their times,
// so a ref is dated by the answer that it came from, and not by the end of its pull.

// errOvertaken has a pull start over. It is for two commits that cannot be ordered, while a new answer is to be had.
var errOvertaken = errors.New("may have moved on, and the cache has another commit of it")

// answer is what a pull knows of when its revision meant its commit.
type answer struct {
	pull      *Pull
	commit    string
	published *source.Publication
	// current is set unless the revision may have meant a later commit when the pull asked.
	current bool
	// remembered is set if the origin was failing. A ref's date then proves nothing, since the origin cannot confirm the order.
	remembered bool
	// The origin gave the answer between these times.
	earliest, latest time.Time
}

// newAnswer describes an answer that has just come.
func (p *Pull) newAnswer(r local.Resolved) *answer {
	a := &answer{
		pull: p, commit: r.Listing.Commit, published: r.Listing.Published, current: isCurrent(r), remembered: r.Remembered,
		earliest: p.cacheBefore.asked.Add(-answerAge), latest: time.Now(),
	}
	if r.Remembered {
		if a.earliest = r.Listing.Taken; !a.earliest.IsZero() && a.earliest.Before(a.latest) {
			a.latest = a.earliest
		}
	}
	return a
}

// follows reports whether the answer is plainly later than a ref that was there before the pull asked.
func (a *answer) follows(ref hfcache.Ref) bool {
	if a.published != nil { // No such answer is shared.
		return a.current
	}
	return !a.remembered && ref.Written().Before(a.earliest)
}

// isLaterThan asks the node whether the answer is later than a ref to another commit.
func (a *answer) isLaterThan(ctx context.Context, ref hfcache.Ref) (bool, error) {
	if a.published.IsAlias() {
		return a.isLaterMove(ctx, ref.Commit)
	} else if a.published != nil {
		return a.isLaterTag(ctx, ref.Commit)
	}
	select { // After this, no answer that the site shares is older than the ref's.
	case <-ctx.Done():
		return false, ctx.Err()
	case <-time.After(min(answerAge, time.Until(ref.Written().Add(answerAge)))):
	}
	target := a.pull.request.Target
	now, err := a.lookUp(ctx, target.Revision)
	switch {
	case isInterrupted(ctx, err):
		return false, cmp.Or(ctx.Err(), err)
	case now.Listing.Commit == ref.Commit:
		return false, nil
	case now.Listing.Commit == a.commit && !now.Remembered:
		a.latest = time.Now()
		return true, nil
	}
	switch a.current = false; {
	case a.follows(ref):
		return true, nil
	case now.Listing.Commit == a.commit:
		return a.isRememberedAsLater(ctx, ref.Commit, now.Listing.Taken)
	case err != nil:
		return false, a.undecided(ref.Commit, err)
	}
	return false, fmt.Errorf("%s %w", target, errOvertaken)
}

// isRememberedAsLater reports whether the fleet last saw the revision mean another commit before it saw the answer's. If the fleet has
// had that commit only by its hash, the time of that lookup counts. Otherwise it fails, since the commit may have come with a copy of the cache.
func (a *answer) isRememberedAsLater(ctx context.Context, other string, taken time.Time) (bool, error) {
	known, err := a.lookUp(ctx, other)
	if isInterrupted(ctx, err) {
		return false, cmp.Or(ctx.Err(), err)
	}
	seen := cmp.Or(known.Listing.Named[cmp.Or(a.pull.request.Target.Revision, source.DefaultRevision)], known.Listing.Taken)
	if known.Listing.Commit != other || !seen.Before(taken) {
		return false, a.undecided(other, errors.New("the hub is failing"))
	}
	return true, nil
}

// isLaterMove is isLaterThan for an alias, which may move to any tag. Only a new answer can tell.
func (a *answer) isLaterMove(ctx context.Context, other string) (bool, error) {
	target := a.pull.request.Target
	switch now, err := a.lookUp(ctx, target.Revision); {
	case err != nil:
		return false, err
	case now.Listing.Commit == other:
		return false, nil
	case now.Listing.Commit != a.commit:
		return false, fmt.Errorf("%s %w", target, errOvertaken)
	case !isCurrent(now):
		return false, a.undecided(other, errors.New("a site did not answer"))
	}
	return true, nil
}

// isLaterTag is isLaterThan for a published name.
func (a *answer) isLaterTag(ctx context.Context, other string) (bool, error) {
	target := a.pull.request.Target
	if !source.MeansLatest(target.Revision) { // A tag means one commit for good.
		return true, nil
	}
	tags, err := a.pull.node.Tags(ctx, target.Repo, func(string) {})
	if err != nil {
		return false, err
	}
	rank := map[string]int{}
	for i, b := range tags.Bindings {
		rank[b.Commit()] = i + 1
	}
	if rank[other] == 0 && rank[a.commit] == 0 {
		return false, fmt.Errorf("%s %w", target, errOvertaken)
	}
	if rank[other] == 0 && len(tags.Unanswered) > 0 { // Its tag has ended, or this node has yet to hear of it.
		switch _, err := a.lookUp(ctx, other); {
		case isInterrupted(ctx, err):
			return false, cmp.Or(ctx.Err(), err)
		case err == nil:
			return false, fmt.Errorf("%s %w", target, errOvertaken)
		case !errcode.From(err).Unpublished:
			return false, a.undecided(other, err)
		}
	}
	return rank[a.commit] > rank[other], nil
}

func (a *answer) lookUp(ctx context.Context, revision string) (local.Resolved, error) {
	return a.pull.request.lookUp(ctx, a.pull.node, revision)
}

// isInterrupted reports whether a lookup has failed because the pull has ended or the node has gone.
func isInterrupted(ctx context.Context, err error) bool {
	return ctx.Err() != nil || errors.Is(err, local.ErrUnreachable)
}

func (a *answer) undecided(other string, why error) error {
	return errcode.New(errcode.Unavailable, "commit %s is in the cache, but %s still means %s there, and nothing shows which is the later (%v); "+
		"pull again later, or load it by its commit", a.commit, a.pull.request.Target, other, why)
}
