package hfproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// rememberedLife is how long a remembered listing is kept. It is short, since the hub may be back at any moment.
	rememberedLife = time.Second
	// unlistableMemory is how long no listing is tried for a repository whose last one was too long.
	unlistableMemory = 5 * time.Minute

	// hangUpPause is how long a connection stays counted if its caller hangs up on a lookup. Each lookup is work for the
	// coordinator, and this bounds how fast one caller can begin them.
	hangUpPause = time.Second

	// rememberedHeader marks a response that rests on a remembered listing, because the hub is failing.
	rememberedHeader = "X-Kettle-Remembered"
	// unansweredHeader lists the sites that could not be asked about a published name.
	unansweredHeader = "X-Kettle-Unanswered"
	// caveatHeader gives any other reason why the answer for a published name may be behind.
	caveatHeader = "X-Kettle-Caveat"
	// rememberedParameter carries that mark over the redirect from a branch to its commit.
	rememberedParameter = "remembered"
)

// question is a target as one token sees it.
type question struct {
	target source.Target
	token  string
	// file, if set, is the one path that is asked about. Such a question goes to the hub's resolver.
	file string
	// afterRefusal is set for a lookup that is made only so that the fleet hears what the hub says.
	afterRefusal bool
}

// answer is a listing, or the hub's refusal. Both are kept for a while: a client
// asks about every file, present or not, and none of that should reach the hub.
type answer struct {
	listing    source.Listing
	remembered bool
	err        error
	// asked is the target that was looked up. For a question about a commit, it may be the branch that led there.
	asked source.Target
	token string
	// began is when the node was asked, and life how long after the hub was asked the answer is good for other requests.
	began time.Time
	life  time.Duration
}

// serves reports whether the answer is recent enough for a request that came at some time. A timer drops it too, but
// after a pause the requests may be quicker than the timer.
func (m *Mirror) serves(a answer, came time.Time) bool {
	if !a.began.Before(came) {
		return true // The node has judged that.
	}
	recent := source.Elapsed(cmp.Or(a.listing.Asked, a.began), came) < a.life
	return recent && (a.err != nil || m.node.Allows(a.listing, a.token))
}

// lookUp resolves a revision to the listing that the caller's token may see.
func (x *exchange) lookUp(repo, revision string) (source.Listing, error) {
	target, err := parseTarget(repo, revision)
	if err != nil {
		return source.Listing{}, err
	}
	return x.ask(question{target: target, token: x.token()})
}

// lookUpFile returns a listing that says whether a revision has a file. That is the commit's whole listing if the hub's
// API gives one. If the API's quota is spent, or the repository cannot be listed, the hub's resolver is asked about this
// one file. Its answer outranks a remembered listing.
func (x *exchange) lookUpFile(target source.Target, path string) (source.Listing, error) {
	all := question{target: target, token: x.token()}
	one := question{target: target, token: x.token(), file: path}
	if x.isUnlistable(target.Repo) {
		if listing, err := x.ask(one); isFinal(err) {
			return listing, err
		}
	}

	came := time.Now()
	throttled := func() bool { return x.node.Throttled(target.Repo, all.token) }
	whole, leave, err := x.share(all, came, throttled)
	defer leave()
	if err != nil {
		return source.Listing{}, err
	}
	var lookupErr error
	needsResolver := true
	if whole.isReady() {
		lookupErr = errors.Join(whole.err, whole.value.err)
		needsResolver = whole.value.remembered && throttled() || cannotList(lookupErr)
	}
	if needsResolver {
		if listing, err := x.ask(one); isFinal(err) {
			x.noteUnlistable(target.Repo, lookupErr)
			return listing, err
		}
	}
	if !whole.isReady() || !x.serves(whole.value, came) && whole.err == nil {
		return x.askSince(all, came)
	}
	return x.take(whole)
}

// isFinal reports whether a lookup has an answer, which may be a refusal.
func isFinal(err error) bool { return err == nil || !errcode.From(err).Passing() }

// cannotList reports whether a lookup has failed for a reason that need not stop a single file. The listing may be too
// long or empty, or the repository may be gated, which leaves its card open to all.
func cannotList(err error) bool {
	return err != nil && (tooLong(err) || errcode.Is(err, errcode.FileNotFound) || errcode.From(err).Gated)
}

// tooLong reports whether a lookup has met a limit on its size or its time.
func tooLong(err error) bool {
	return errcode.Is(err, errcode.Invalid) || errcode.Is(err, errcode.Unavailable)
}

// noteUnlistable is called when the hub has answered a request for which the lookup failed. If the listing was too long,
// as those of the largest datasets are, the caller's next requests do not wait for it again.
func (x *exchange) noteUnlistable(repo string, lookupErr error) {
	if tooLong(lookupErr) && !x.node.Throttled(repo, x.token()) {
		x.unlistable.add(x.asCaller(repo))
	}
}

func (x *exchange) isUnlistable(repo string) bool { return x.unlistable.has(x.asCaller(repo)) }

// asCaller names a repository as one token sees it. The token may be why a lookup fails.
func (x *exchange) asCaller(repo string) string {
	return fmt.Sprintf("%s %x", repo, listings.CredentialOf(x.token()))
}

// ask returns the node's answer to a question, which requests share for as long as it may be relied on.
func (x *exchange) ask(q question) (source.Listing, error) { return x.askSince(q, time.Now()) }

func (x *exchange) askSince(q question, came time.Time) (source.Listing, error) {
	sh, leave, err := x.share(q, came, nil)
	defer leave()
	if err != nil {
		return source.Listing{}, err
	}
	return x.take(sh)
}

// share waits until a question has failed, or has an answer that serves a request which came at some time. It stops
// waiting if poll, which may be nil, reports true. The caller must call leave.
func (x *exchange) share(q question, came time.Time, poll func() bool) (_ *share[answer], leave func(), _ error) {
	for {
		sh, release := x.listings.joinAs(api.Caller(x.r.Context()), q, x.resolve(q))
		leave = func() { release(listings.AccessLife) } // The work ends by itself.
		err := x.await(sh.ready, poll, nil)
		if errors.Is(err, context.Canceled) {
			select {
			case <-sh.ready:
			case <-x.traffic.stopping:
			case <-time.After(hangUpPause):
			}
		}
		if err != nil || !sh.isReady() || sh.err != nil || x.serves(sh.value, came) {
			return sh, leave, err
		}
		sh.retire()
		leave()
	}
}

// take returns an answer that is ready, and marks the response if it is a remembered listing.
func (x *exchange) take(sh *share[answer]) (source.Listing, error) {
	if sh.value.remembered || x.r.URL.Query().Has(rememberedParameter) {
		x.set(rememberedHeader, "true")
	}
	x.asked = sh.value.asked
	if found := sh.value.listing.Published; found != nil {
		x.setDoubts(found.Unanswered, found.Caveat)
	}
	return sh.value.listing, errors.Join(sh.err, sh.value.err)
}

func (x *exchange) usedMemory() bool { return x.w.Header().Get(rememberedHeader) != "" }

func parseTarget(name, revision string) (source.Target, error) {
	if revision == "HEAD" {
		revision = source.DefaultRevision
	}
	if (source.Target{Repo: name}).Origin() != source.HubOrigin { // Any other would have to be confined.
		return source.Target{}, errcode.New(errcode.RepoNotFound, "%q cannot be a repository", name)
	}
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
		began := time.Now()
		listing, remembered, err := m.askNode(timed, q)
		if ranOut := !isFinal(err) && timed.Err() != nil && ctx.Err() == nil; ranOut && q.file == "" && m.node.Throttled(q.target.Repo, q.token) {
			// The site waits out the hub's limit, but a client can be kept only so long. The hub says how long it must stay away.
			direct, cancel := context.WithTimeout(ctx, m.timing.detail)
			defer cancel()
			if _, _, why := m.node.ResolveAfresh(direct, q.target, q.token); errcode.Is(why, errcode.Throttled) {
				err = why
			}
		}
		if !isFinal(err) {
			return err
		}
		a := answer{listing: listing, remembered: remembered, err: err, asked: q.target, token: q.token, began: began}
		if err != nil && m.isOwn(timed, q.target.Repo) { // A publish may lift it at any moment, and asking costs the hub nothing.
			return hold(ctx, offer, a, 0)
		}
		if err == nil && q.target.Repo != "" && listing.Commit != q.target.Revision {
			// The client's next requests will name the commit.
			q.target.Revision = listing.Commit
			if q.file == "" {
				m.leads.add(q, a.asked, listing.Taken)
			}
			_, leave := m.listings.join(q, m.keep(a))
			leave(listings.AccessLife)
			return hold(ctx, offer, a, m.timing.branch)
		}
		return m.keep(a)(ctx, offer)
	}
}

func (m *Mirror) isOwn(ctx context.Context, repo string) bool {
	own, _ := m.node.OwnsName(ctx, repo, func(string) {}) // It fails only if the lookup has been given up.
	return own
}

// askNode puts a question to the node, until the context ends.
func (m *Mirror) askNode(ctx context.Context, q question) (listing source.Listing, remembered bool, err error) {
	reason := "the hub has not answered"
	shared := q.file == ""
	if !shared {
		listing, remembered, err = m.node.ResolveFile(ctx, q.target, q.file, q.token)
	} else if q.target.Repo != "" && m.wasWritten(q.target.Repo) {
		listing, remembered, err = m.node.ResolveAfresh(ctx, q.target, q.token)
		shared = !isFinal(err)
	}
	if shared {
		listing, remembered, err = m.node.Resolve(ctx, q.target, q.token, func(why string) { reason = why })
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = errcode.New(errcode.Unavailable, "no node remembers %s, and %s", q.target, reason)
	}
	return listing, remembered, err
}

// keep returns the work of remembering a commit's listing, or a refusal.
func (m *Mirror) keep(a answer) work[answer] {
	life := listings.AccessLife // A commit never changes, but who may read it can.
	// A refusal can be lifted at any time, and a published commit can be unpublished.
	if a.err != nil || a.listing.Published != nil {
		life = m.timing.branch
	}
	return func(ctx context.Context, offer func(answer)) error { return hold(ctx, offer, a, life) }
}

func hold(ctx context.Context, offer func(answer), a answer, life time.Duration) error {
	if a.life = life; a.remembered {
		life = min(life, rememberedLife)
	}
	offer(a)
	select {
	case <-time.After(life):
	case <-ctx.Done():
	}
	return nil
}
