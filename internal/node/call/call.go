// Package call is how a node sends a request and gets its reply: from another node ([Node]), from its site's coordinator
// ([Coordinator]), or from any node of another site ([Site]). The other end registers a function with [Handle]. Package wire
// ties each request to the type of its reply.
//
// Deadlines measure progress. A call ends when nothing has moved for [DefaultPatience], or for the shorter time that its
// context was given by [WithPatience]. A long request or reply that is still arriving counts as progress, also for the
// calls whose handlers wait for it.
//
// A request takes effect at most once unless it is [wire.Repeatable]. Any request is sent again if it is known to have had no
// effect. Only a repeatable one is also sent again after a takeover, or to the next node of another site. So after
// [ErrSilent] or [ErrNoCoordinator], the outcome is unknown.
//
//	call.go         calling one node
//	coordinator.go  calling the coordinator, and following takeovers
//	sites.go        calling another site
//	serve.go        handlers
//	connection.go   links, and matching replies to requests
//	patience.go     deadlines
//	inboxes.go      requests that have many replies
package call

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A request that was postponed is sent again after a pause, which doubles from the first to the last.
const firstPause, lastPause = 4 * time.Millisecond, 250 * time.Millisecond

var (
	// ErrSilent means that no reply has come.
	ErrSilent = errors.New("the node does not answer")
	// ErrNoCoordinator means that the site has no coordinator that answers this node.
	ErrNoCoordinator = errcode.New(errcode.Unavailable, "this node is not in touch with its site; run `kettle doctor` on it")

	// errUnsent is ErrSilent for a request that cannot have taken effect.
	errUnsent = unsentError{}
)

type unsentError struct{}

func (unsentError) Error() string { return ErrSilent.Error() }
func (unsentError) Unwrap() error { return ErrSilent }

// Peer is a node of some site.
type Peer struct {
	Addr wire.Addr
	Site string
	// AnyNode is set if any node of the site may answer, as it does behind a load balancer. Otherwise only the node with
	// that address does.
	AnyNode bool
}

// Config connects the calls to their node.
type Config struct {
	// Self is unset for a node without peers.
	Self   wire.Addr
	Site   string
	Dialer wire.Dialer
	// Contacts returns the known addresses of another site, the most promising first.
	Contacts func(ctx context.Context, site string) []wire.Addr
	// SendOnSession sends a call to the coordinator's state machine. Its reply goes to [Calls.Replied], and is a postponement
	// if there is no session. It must not block.
	SendOnSession func(*wire.Call)
}

// Calls is one node's end, as a caller and as a server. It is safe for concurrent use.
type Calls struct {
	cfg     Config
	ctx     context.Context // It is the handlers' lifetime.
	workers sync.WaitGroup

	mu       sync.Mutex // guards what follows, and the fields of each connection
	handlers map[reflect.Type]handler
	// serving is the weight of the requests that are being handled for other nodes. It is at most maxServing.
	serving int
	lastID  uint64
	// byPeer has the connections that take new calls. ByLink also has those that only finish their calls.
	byPeer map[Peer]*connection
	byLink map[wire.Link]*connection
	// session has the calls to the coordinator's state machine, in the session with the number sessionNumber.
	session       *connection
	sessionNumber int
	term          term
	// failed has when each address of another site last failed a call, for failureMemory.
	failed map[Peer]time.Time
}

// New returns calls that work until ctx ends. The caller must then call Wait.
func New(ctx context.Context, cfg Config) *Calls {
	c := &Calls{
		cfg: cfg, ctx: ctx, handlers: map[reflect.Type]handler{}, failed: map[Peer]time.Time{},
		byPeer: map[Peer]*connection{}, byLink: map[wire.Link]*connection{}, session: newConnection(Peer{}, nil),
	}
	c.term.begin(ctx, wire.Addr{})
	return c
}

// Wait returns once the context of New has ended and the handlers have returned. It then closes the links.
func (c *Calls) Wait() {
	<-c.ctx.Done()
	c.HangUp() // It takes the lock, so no handler starts after it.
	c.workers.Wait()
	c.HangUp()
}

// Node sends a request to one node, which may be this one. The error is [ErrSilent], or the handler's own. A result may come with it.
func Node[R any](ctx context.Context, c *Calls, to Peer, request wire.Callable[R]) (R, error) {
	ctx, cancel := WithPatience(ctx, DefaultPatience)
	defer cancel()
	if to.Addr == c.cfg.Self {
		return typed[R](c.handle(ctx, nil, request))
	}
	return typed[R](c.exchange(ctx, &to, request))
}

// exchange sends a request until it is not postponed: to a peer, or on the session if that is nil.
func (c *Calls) exchange(ctx context.Context, to *Peer, request any) (result any, _ error) {
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		reply, err := c.await(ctx, c.send(ctx, to, request))
		switch {
		case err != nil:
			return nil, err
		case reply.Problem != nil:
			return reply.Result.Value, reply.Problem
		case !reply.Again:
			return reply.Result.Value, nil
		case loop.Sleep(ctx, pause) != nil:
			return nil, errUnsent
		}
	}
}

// typed converts the outcome of a call whose result should be an R.
func typed[R any](result any, err error) (zero R, _ error) {
	if r, ok := result.(*R); ok {
		return *r, err
	}
	if err == nil {
		err = errcode.New(errcode.Invalid, "a node has sent %T in place of %T; upgrade whichever node is older", result, zero)
	}
	return zero, err
}

// mayResend reports whether a request that has ended with err may be sent again.
func mayResend(request any, err error) bool {
	return wire.Repeatable.Has(request) || errors.Is(err, errUnsent)
}
