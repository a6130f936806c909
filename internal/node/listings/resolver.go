package listings

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// These bound how many searches of the catalog, and probes of the hub, other nodes can have this one run at once.
const (
	maxRecalls = 1 << 10
	maxProbes  = 16
	// maxRefusals does so for the refusals that wait for the disk. Each is reported by a caller who then waits for a search.
	maxRefusals = 1 << 14
)

// resolver gets listings for local callers from the coordinator, makes the lookups at the origin that the coordinator
// assigns to this node, and saves listings in the catalog.
type resolver struct {
	loop    *loop.Queue
	origin  *origin.Client
	catalog *catalog.Catalog
	gate    *gate
	core    Core
	host    Host
	log     *slog.Logger
	// lookUp is [Service.lookUpAtOrigin].
	lookUp func(ctx context.Context, target source.Target, token string, known *source.Listing) (source.Listing, error)
	// unheard takes an answer of the hub's that came after its askers had left. It may wait.
	unheard func(answer *wire.Answer, token string)
	// saved is told of each target whose listing has been saved. It may read the disk.
	saved func(source.Target)

	questions map[wire.Question]*question
	// seeking is since when the node has been seen to have no coordinator, or zero.
	seeking time.Time
	// turns runs the catalog's operations in order, so that a search sees every listing saved before it.
	turns    loop.Turns
	recalls  int // waiting their turn
	refusals int // likewise
	probes   int // under way
	// storeProbes are under way too. They are counted apart, so that a silent store keeps nobody from the hub.
	storeProbes int
	// lookups counts this node's own lookups that are under way, and read has what the latest ones read from the hub.
	lookups int
	read    []readListing
	// downloads are the latest answers for which it has read a whole file.
	downloads   []*wire.Answer
	corrections int // waiting their turn
}

// question is a lookup that is under way, with the local callers who wait for its answer.
type question struct {
	token  string
	opened time.Time
	askers []*asker
	busy   bool // this node is asking the origin
	// waiting is the last reason that the coordinator has given. It does not repeat that for a caller who joins later.
	waiting string
	// downloaded is the answer for which this node has read a whole file. The coordinator may have gone without hearing it.
	downloaded *wire.Answer
	order      order           // the latest that this node has had to do so
	ctx        context.Context // It ends when nobody waits any more.
	cancel     context.CancelFunc
	// leave is set while a download waits for the coordinator's word, which closes it.
	leave chan struct{}
	// detach lets the lookup that is under way outlast ctx.
	detach func() bool
}

type asker struct {
	answer  chan *wire.Answer // has room for the final one
	waiting string
	// unknownSince is when it first heard that no node which answers knows its identifier.
	unknownSince time.Time
}

// give hands the asker its final answer, unless it has one.
func (a *asker) give(answer *wire.Answer) {
	select {
	case a.answer <- answer:
	default:
	}
}

func (r *resolver) ask(q wire.Question, token string, a *asker) {
	if r.questions[q] == nil {
		ctx, cancel := context.WithCancel(r.loop.Context())
		r.questions[q] = &question{token: token, opened: time.Now(), ctx: ctx, cancel: cancel}
	}
	a.waiting = r.questions[q].waiting
	r.questions[q].askers = append(r.questions[q].askers, a)
	r.core.Ask(q)
}

func (r *resolver) withdraw(q wire.Question, a *asker) {
	open := r.questions[q]
	if open == nil {
		return
	}
	if open.askers = slices.DeleteFunc(open.askers, func(other *asker) bool { return other == a }); len(open.askers) == 0 {
		open.cancel()
		delete(r.questions, q)
		r.core.Withdraw(q)
	}
}

// Answered implements core.Host.
func (r *resolver) Answered(answer *wire.Answer) {
	r.seeking = time.Time{}
	open := r.questions[answer.Question]
	if open == nil {
		return
	}
	r.gate.noteThrottle(answer)
	if answer.Problem != nil && answer.Problem.Passing() {
		open.waiting = answer.Problem.Message
		for _, a := range open.askers {
			if a.waiting = open.waiting; answer.Unknown {
				a.nobodyKnows(*answer)
			}
		}
		return
	}
	for _, a := range open.askers {
		a.give(answer)
	}
	if open.busy && answer.Remembered && answer.Listing != nil && answer.Question.Target.Origin().HasRevisions() &&
		(answer.Listing.Private || r.lookups < maxOvertaken) {
		open.detach()
	}
	open.cancel()
	delete(r.questions, answer.Question)
}

// noteThrottle remembers a rate limit for as long as the hub says that it lasts, since the coordinator tells each asker only once.
// The hub's next listing ends it.
func (g *gate) noteThrottle(answer *wire.Answer) {
	q := answer.Question
	key := recentKey{target: source.Target{Repo: q.Target.Repo}, credential: q.Credential}
	if why := answer.Problem; why != nil && why.Kind == errcode.Throttled {
		g.throttles.Set(key, struct{}{}, max(why.RetryAfter, AccessLife))
	} else if answer.Listing != nil && !answer.Remembered && !q.OfMemory() {
		g.throttles.Delete(key)
	}
}

// Recall implements core.Host.
func (r *resolver) Recall(q wire.Question) {
	if r.recalls == maxRecalls {
		return // The coordinator does not wait long for a reply.
	}
	r.recalls++
	reply := func(memory *wire.Memory) {
		r.loop.Post(func() {
			r.recalls--
			r.core.Send(memory)
		})
	}
	search := func() { r.turns.Take(r.loop, func() { reply(r.gate.recall(q)) }) }
	if q.Target.ID.IsZero() {
		search()
		return
	}
	r.loop.Work(func() { // No save that is waiting its turn could give a better listing than that of a pinned addition.
		if listing, pinned := r.gate.pinnedAddition(q); pinned {
			reply(&wire.Memory{Question: q, Listing: &listing})
		} else {
			r.loop.Post(search)
		}
	})
}

// Refused implements core.Host.
func (r *resolver) Refused(refusal wire.Refusal) {
	if r.refusals == maxRefusals {
		return
	}
	r.refusals++
	r.turns.Take(r.loop, func() {
		r.gate.refused(refusal)
		r.loop.Post(func() { r.refusals-- })
	})
}

// Probe implements core.Host.
func (r *resolver) Probe() {
	if r.probes == maxProbes {
		return
	}
	r.probes++
	r.loop.Work(func() {
		answered := r.origin.Probe(r.loop.Context())
		r.loop.Post(func() {
			if r.probes--; answered {
				r.core.Send(&wire.Probe{})
			}
		})
	})
}

// save remembers a listing that this node has read from the origin. Callers' listings go through a saveQueue.
func (r *resolver) save(q wire.Question, listing source.Listing) {
	r.turns.Take(r.loop, func() { r.store(q, listing, nil, r.catalog.Save) })
}

// store gives a listing to one of the catalog's two ways of saving. It runs in turn.
func (r *resolver) store(q wire.Question, listing source.Listing, ids map[string]manifest.Hash,
	save func(source.Target, source.Listing, map[string]manifest.Hash) error,
) {
	if listing.Partial {
		return // During an outage it would be mistaken for the whole commit.
	}
	if listing.Unsure && listing.Private && slices.ContainsFunc(r.catalog.Public(q.Target), func(item catalog.Item) bool { return sameVersion(item.Listing, listing) }) {
		return // It would close what is known as public.
	}
	if listing.Origin() == source.HTTPOrigin && !listing.Private && listing.Files[0].Root.IsZero() && len(r.catalog.Private(q.Target)) > 0 {
		return // It may rest on a HEAD, and would open the private listing's identifier. The file's delivery saves it.
	}
	if listing.Published != nil { // Names in the catalog are the hub's, so save these by identifier only.
		q = wire.Question{}
		listing = source.Listing{Files: listing.Files, Taken: listing.Taken}
	}
	if err := save(q.Target, listing, ids); err != nil {
		name, _, _ := strings.Cut(q.Target.String(), "?") // A query may be a secret.
		r.log.Warn("cannot remember a listing; pulling it will need the origin", "target", name, "error", err)
		return
	}
	r.saved(q.Target)
}
