package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// resultLife is how long a result is kept after its issuer last asked for it.
	resultLife = time.Minute
	// maxResults bounds the commands that are running or remembered. Any more wait for their issuers to repeat them.
	maxResults = 256
	// maxReleases is how many releases a machine describes in one answer.
	maxReleases = 500
	// readyPatience is how long the machine's disk gets to show that it works.
	readyPatience = 2 * time.Second
	// stallTime is how long an action may go on while the store hashes and copies none of its files. It allows for a long sync.
	stallTime = 90 * time.Second
)

// Host is the node that a responder answers for.
type Host interface {
	Ready(ctx context.Context) error
	Usage() (inventory.Usage, error)
	Manage(ctx context.Context, r inventory.Request, caller inventory.Caller) (inventory.Report, error)
	// SharedSettings returns the settings that all machines of a site should have alike.
	SharedSettings() map[string]string
	Log() *slog.Logger
}

// Responder carries out the commands that reach a node. The loop owns it.
type Responder struct {
	loop    *loop.Queue
	host    Host
	send    func(wire.Message)
	stamper stamper
	results map[uint64]*result
}

// result is a command's answer. It has no body while the command runs.
type result struct {
	// acting is set once the command has had its turn in the store.
	acting atomic.Bool
	// watch is as in [inventory.Caller], and moved is when it last showed progress.
	watch  atomic.Pointer[func() bool]
	moved  time.Time
	permit permit
	body   []byte
	expiry *time.Timer
}

// NewResponder returns a responder that passes its results to the coordinator with send, from any goroutine.
func NewResponder(l *loop.Queue, host Host, send func(wire.Message)) *Responder {
	return &Responder{loop: l, host: host, send: send, stamper: newStamper(), results: map[uint64]*result{}}
}

// Obey starts a command, asks for it to be confirmed, or sends its result again. Only the loop calls it.
func (r *Responder) Obey(m *wire.Command) {
	answer := func(body []byte) { r.send(&wire.CommandResult{ID: m.ID, Body: body}) }
	var c command
	if err := json.Unmarshal(m.Body, &c); err != nil {
		answer(encode(failure(errcode.New(errcode.Invalid, "this daemon does not understand the command; upgrade it"))))
		return
	}
	res, known := r.results[m.ID]
	if !known {
		res = &result{permit: permit{stamper: r.stamper}}
	}
	res.permit.extend(c.Stamps)
	switch {
	case res.body != nil:
		res.expiry.Reset(resultLife)
		answer(res.body)
	case res.acting.Load() && res.stalled():
		answer(encode(failure(errcode.New(errcode.Unavailable,
			"it has begun, and may yet finish, but its disk has made no progress for %v; check that machine", stallTime))))
	case c.changesStore() && (known || res.permit.check() != nil):
		answer(encode(reply{Stamp: r.stamper.now(), Running: known, Acting: res.acting.Load()}))
	case !known && len(r.results) < maxResults:
		r.results[m.ID] = res
		if c.changesStore() { // That can take minutes, and the issuer need not wait before it asks the next machine.
			answer(encode(reply{Stamp: r.stamper.now(), Running: true}))
		}
		r.loop.Work(func() { r.carryOut(m.ID, c, res) })
	}
}

func (res *result) stalled() bool {
	if watch := res.watch.Load(); res.moved.IsZero() || watch != nil && (*watch)() {
		res.moved = time.Now()
	}
	return time.Since(res.moved) > stallTime
}

// carryOut runs on a worker.
func (r *Responder) carryOut(id uint64, c command, res *result) {
	answer, err := r.answer(r.loop.Context(), c, inventory.Caller{
		Confirm: func() error {
			err := res.permit.check()
			res.acting.Store(err == nil)
			return err
		},
		Watch: func(moved func() bool) { res.watch.Store(&moved) },
	})
	body := encode(reply{Answer: answer})
	if err != nil {
		body = encode(failure(err))
	}
	stale := errors.Is(err, errStale) // An issuer that is still waiting repeats the command.
	if !stale {
		r.send(&wire.CommandResult{ID: id, Body: body})
	}
	r.loop.Post(func() {
		// A description or a failure to list is better made afresh, should it be asked for again.
		if stale || answer.Store == nil && !c.changesStore() {
			delete(r.results, id)
			return
		}
		res.body = body
		res.expiry = time.AfterFunc(resultLife, func() { r.loop.Post(func() { delete(r.results, id) }) })
	})
}

func failure(err error) reply { return reply{Answer: Answer{Problem: errcode.From(err)}} }

func encode(r reply) []byte {
	body, err := json.Marshal(r)
	if err != nil || len(body) > wire.MaxResult {
		return encode(failure(errcode.New(errcode.Invalid, "the answer is too long to send; name fewer releases")))
	}
	return body
}

func (r *Responder) answer(ctx context.Context, c command, hooks inventory.Caller) (Answer, error) {
	switch {
	case c.Manage == nil:
		return r.describe(ctx), nil
	case c.changesStore():
		answer, err := r.manage(ctx, *c.Manage, hooks)
		log := r.host.Log().With("by", c.By, "command", c.Manage.Action, "release", c.Manage.Subject())
		if problem := errcode.From(err); problem != nil {
			log.Info("refused a request", "kind", problem.Kind, "error", problem.Message)
		} else {
			log.Info("carried out a command")
		}
		return answer, err
	default:
		return r.manage(ctx, *c.Manage, inventory.Caller{})
	}
}

func (r *Responder) describe(ctx context.Context) Answer {
	answer := Answer{Settings: r.host.SharedSettings()}
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	if err := r.host.Ready(ctx); err != nil {
		answer.Problem = errcode.New(errcode.Unavailable, "%v", err)
	}
	if ctx.Err() != nil { // The disk may be frozen, and asking for its free space could then block.
		return answer
	}
	if usage, err := r.host.Usage(); err == nil {
		answer.Usage = &usage
	}
	return answer
}

// manage acts on those of the names that the machine has. An operator of another machine may remove or pin a private
// release by its name, but is told no private names and no user's folders.
func (r *Responder) manage(ctx context.Context, request inventory.Request, hooks inventory.Caller,
) (answer Answer, err error) {
	allowed := []inventory.Action{inventory.List, inventory.Remove, inventory.Pin, inventory.Unpin, inventory.Unhold, inventory.Collect}
	if !slices.Contains(allowed, request.Action) {
		return answer, errcode.New(errcode.Invalid, "`kettle %s` must be run on the machine itself", request.Action)
	}
	const nobody = -1
	caller := inventory.Caller{UID: nobody, Operator: len(request.Names) > 0 || request.Action == inventory.Collect}
	names := request.Names
	request.Names = nil
	for _, name := range names {
		switch found, err := r.host.Manage(ctx, inventory.Request{Action: inventory.List, Names: []string{name}}, caller); {
		case errcode.Is(err, errcode.FileNotFound):
			answer.Missing = append(answer.Missing, name)
			answer.Unsure = answer.Unsure || slices.Contains(found.InDoubt, request.Action)
		case err != nil:
			return answer, err
		default:
			request.Names = append(request.Names, name)
		}
	}
	answer.Store = &inventory.Report{Releases: []inventory.Summary{}}
	if len(names) > 0 && len(request.Names) == 0 {
		return answer, nil
	}
	caller.Confirm, caller.Watch = hooks.Confirm, hooks.Watch
	report, err := r.host.Manage(ctx, request, caller)
	if err != nil {
		return answer, err
	}
	if request.Action == inventory.Collect { // It has seen the whole store as its operator.
		report.Releases, report.Space = nil, inventory.Space{}
	}
	releases := report.Releases[:min(len(report.Releases), maxReleases)]
	answer.Omitted = len(report.Releases) - len(releases)
	report.Releases = []inventory.Summary{}
	for _, s := range releases {
		s.Deliveries = nil
		if s.Private && !slices.ContainsFunc(names, func(name string) bool { return spells(name, s.Name) }) {
			s.Title = inventory.Title{Name: "(private)", Private: true}
		}
		report.Releases = append(report.Releases, s)
	}
	answer.Store = &report
	return answer, nil
}

// spells reports whether an operator's argument contains a release's name, and not only the start of a hash.
func spells(argument, name string) bool {
	return argument == name || strings.HasPrefix(argument, name+"@")
}
