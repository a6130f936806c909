package hfproxy

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// rememberedLife is how long a remembered listing is kept. It is short, since the hub may be back at any moment.
	rememberedLife = time.Second

	// rememberedHeader marks a response that rests on a remembered listing, because the hub is failing.
	rememberedHeader = "X-Kettle-Remembered"
	// rememberedParameter carries that mark over the redirect from a branch to its commit.
	rememberedParameter = "remembered"
)

// question is a target as one token sees it.
type question struct {
	target source.Target
	token  string
}

// answer is a listing, or the hub's refusal. Both are kept for a while: a client
// asks about every file, present or not, and none of that should reach the hub.
type answer struct {
	listing    source.Listing
	remembered bool
	err        error
}

// lookUp pins a revision to the listing that the caller's token may see.
func (x *exchange) lookUp(repo []string, revision string) (source.Target, source.Listing, error) {
	target, err := parseTarget(repo, revision)
	if err != nil {
		return target, source.Listing{}, err
	}
	listing, err := x.ask(question{target, x.token()})
	return target, listing, err
}

// ask returns the node's answer to a question, which requests share for as long as it may be relied on.
func (x *exchange) ask(q question) (source.Listing, error) {
	sh, leave := x.listings.join(q, x.resolve(q))
	defer leave(node.AccessLife) // The work ends by itself.
	if err := x.await(sh.ready, nil, nil); err != nil {
		return source.Listing{}, err
	}
	if sh.value.remembered || x.r.URL.Query().Has(rememberedParameter) {
		x.set(rememberedHeader, "true")
	}
	return sh.value.listing, errors.Join(sh.err, sh.value.err)
}

func parseTarget(repo []string, revision string) (source.Target, error) {
	if revision == "HEAD" {
		revision = source.DefaultRevision
	}
	name := strings.Join(repo, "/")
	target, err := source.ParseTarget(name + "@" + revision)
	if err == nil && target.Repo == name {
		return target, nil
	}
	if target, _ = source.ParseTarget(name + "@" + source.DefaultRevision); target.Repo == name && name != "" {
		return target, errcode.New(errcode.RevisionNotFound, "%q cannot be a revision", revision)
	}
	return target, errcode.New(errcode.RepoNotFound, "%q cannot be a repository", name)
}

func (m *Mirror) resolve(q question) work[answer] {
	return func(ctx context.Context, offer func(answer)) error {
		timed, cancel := context.WithTimeout(ctx, m.timing.lookup)
		defer cancel()
		reason := "the hub has not answered"
		listing, remembered, err := m.node.Resolve(timed, q.target, q.token, func(why string) { reason = why })
		if errors.Is(err, context.DeadlineExceeded) {
			return refusal{status: http.StatusServiceUnavailable, message: "no node remembers " + q.target.String() + ", and " + reason}
		} else if err != nil && errcode.From(err).Passing() {
			return err
		}
		a := answer{listing: listing, remembered: remembered, err: err}
		if err == nil && q.target.Repo != "" && listing.Commit != q.target.Revision {
			// The client's next requests will name the commit.
			q.target.Revision = listing.Commit
			_, leave := m.listings.join(q, m.keep(a))
			leave(node.AccessLife)
			return hold(ctx, offer, a, m.timing.branch)
		}
		return m.keep(a)(ctx, offer)
	}
}

// keep returns the work of remembering a commit's listing, or a refusal.
func (m *Mirror) keep(a answer) work[answer] {
	life := node.AccessLife // A commit never changes, but who may read it can.
	if a.err != nil {
		life = m.timing.branch
	}
	return func(ctx context.Context, offer func(answer)) error { return hold(ctx, offer, a, life) }
}

func hold(ctx context.Context, offer func(answer), a answer, life time.Duration) error {
	if a.remembered {
		life = min(life, rememberedLife)
	}
	offer(a)
	select {
	case <-time.After(life):
	case <-ctx.Done():
	}
	return nil
}
