package local

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Node is what the socket gives access to. Its methods retry temporary failures until their context ends.
type Node interface {
	// Resolve pins a target to a listing that the token may see.
	Resolve(ctx context.Context, target source.Target, token string, waiting func(reason string)) (l source.Listing, remembered bool, err error)
	// Fetch gets the wanted files of a listing. It calls sealed once for each,
	// with a path that is valid during that call. The calls may overlap.
	Fetch(ctx context.Context, target source.Target, l source.Listing, want []source.Entry, token string,
		update func(status.File), sealed func(s Sealed, path string) error) error
	// Share calls link if a sealed file may be delivered to a recipient by hard link, and fails otherwise.
	Share(key source.Key, data *os.File, verified storage.Version, to storage.Recipient, link func() error) error
	// Add keeps a file, or a folder's files, for a user, offers them to the swarm, and returns the identifier.
	Add(ctx context.Context, files []Addition, folder bool, by inventory.Caller) (manifest.Hash, error)
	// Status describes the node.
	Status(ctx context.Context) (status.Node, error)
}

// ErrYielded is what Serve returns when a daemon has asked for the data folder.
var ErrYielded = errors.New("a daemon takes over the data folder")

// acceptPause is the wait after a failed accept, which means that descriptors
// or memory have run out for now.
const acceptPause = 100 * time.Millisecond

// Serve answers callers until ctx ends. It returns when none is left.
func (s *Socket) Serve(ctx context.Context, node Node) error {
	var callers sync.WaitGroup
	defer callers.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer context.AfterFunc(ctx, func() { _ = s.listener.Close() })()
	refused := make(chan struct{}, s.accounts.shares.connections)
	for {
		c, err := s.listener.AcceptUnix()
		switch {
		case err == nil && s.operatorOnly && !(&conn{UnixConn: c}).fromOperator():
			_ = c.Close()
		case err == nil:
			x := &exchange{
				conn: &conn{UnixConn: c, limit: maxRequest}, node: node, data: filepath.Dir(s.path), embedded: s.embedded,
				origins: s.Origins, stopServer: stop,
			}
			if x.account = s.accounts.of(x.conn); x.account.connections.TryAcquire(1) {
				callers.Go(func() { x.run(ctx) })
			} else {
				x.refuse(ctx, refused)
			}
		case errors.Is(context.Cause(ctx), ErrYielded):
			return ErrYielded
		case errors.Is(err, net.ErrClosed):
			return nil
		default:
			time.Sleep(acceptPause)
		}
	}
}

// exchange is the node's side of one connection.
type exchange struct {
	*conn
	node       Node
	data       string
	embedded   bool
	origins    string
	stopServer context.CancelCauseFunc
	requests   chan received
	event      event
	// isPart is set, for the reader, if the call publishes a part of a release.
	isPart bool
	// isStream is set, for the reader, once a stream has begun.
	isStream bool
	loans    loans

	// held is what the call has taken from the account. It belongs to the reader while that runs.
	held struct{ bytes, files, additions int64 }
}

type received struct {
	request
	file *os.File
}

// refuse turns away a caller who has too many connections. Closing has a place in refused, and if there is none, further
// callers have to wait.
func (x *exchange) refuse(ctx context.Context, refused chan struct{}) {
	x.tell(reply{Problem: overShare("connections")}) // It fits in the socket's buffer.
	select {
	case refused <- struct{}{}:
		x.account.dispose(x.conn, func() { <-refused })
	case <-ctx.Done():
		x.account.dispose(x.conn, func() {})
	}
}

func (x *exchange) run(server context.Context) {
	defer func() {
		x.account.requestBytes.Release(x.held.bytes)
		x.account.files.Release(x.held.files)
		x.account.additions.Release(x.held.additions)
		x.account.dispose(x.conn, func() { x.account.connections.Release(1) })
	}()
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, end := context.WithCancel(server)
	defer end()
	context.AfterFunc(ctx, x.shutDown) // That also frees a send that is stuck on a stopped caller.
	x.admit = func(bytes int64) error {
		if !x.account.requestBytes.TryAcquire(bytes) {
			return overShare("large requests")
		}
		x.held.bytes += bytes
		return nil
	}
	x.requests = make(chan received)
	reader.Go(func() {
		defer end()
		x.read(ctx)
	})
	err := x.answer(ctx)
	// A node that is stopping reports nothing, so that the caller comes back.
	if x.noteEnd(err); err != nil && server.Err() == nil {
		x.tell(reply{Problem: errcode.From(err)})
	}
}

// read passes on the caller's messages until it hangs up.
func (x *exchange) read(ctx context.Context) {
	for {
		r, err := x.readOne(ctx)
		if err != nil {
			if p, ok := errors.AsType[*errcode.Error](err); ok {
				x.tell(reply{Problem: p})
			}
			return
		}
		if r.Lent && r.File == nil && x.held.additions > 0 { // readOne has passed it on.
			continue
		}
		select {
		case x.requests <- r:
		case <-ctx.Done():
			closeIfAny(r.file)
			return
		}
	}
}

// readOne reads a message. Descriptors are taken only for an addition or a comparison whose turn has come.
func (x *exchange) readOne(ctx context.Context) (r received, err error) {
	if x.isStream { // Its requests are many, and each is over once the next is read.
		x.account.requestBytes.Release(x.held.bytes)
		x.held.bytes = 0
		return r, x.receiveRest(x.conn, nil, &r.request)
	}
	if x.held.additions == 0 {
		if err = x.receiveRest(x.conn, nil, &r.request); err == nil && (r.Add != nil || r.Publish != nil) {
			if err = x.account.additions.Acquire(ctx, 1); err == nil {
				x.held.additions++
			}
			x.isPart = r.Publish != nil && r.Publish.Part.Count > 0
		} else if err == nil && r.Compare != nil && x.account.additions.TryAcquire(1) { // Its caller can hash sooner than wait.
			x.held.additions++
		} else if err == nil && r.Stream != nil {
			r.file, err = x.receiveMemory(ctx)
		}
		return r, err
	}
	files, err := x.receiveAll(&r.request)
	if err == nil && r.Lent && r.File == nil {
		return r, x.takeLent(ctx, files) // The node bounds how many it borrows.
	}
	if r.file = firstOf(files); r.Keep && x.isPart { // It is stored, and waits for parts that may need its turn.
		x.account.additions.Release(x.held.additions)
		x.held.additions = 0
	}
	if r.file == nil {
		return r, err
	}
	if r.File != nil && x.account.files.TryAcquire(1) {
		x.held.files++
		return r, nil
	}
	if closeIfAny(r.file); r.File != nil {
		err = overShare("files open")
	}
	return received{request: r.request}, err
}

func (x *exchange) next(ctx context.Context) (received, error) {
	select {
	case r := <-x.requests:
		x.noteRequest(r.request)
		return r, nil
	case <-ctx.Done():
		return received{}, ctx.Err()
	}
}

// tell sends a reply and ignores a failure, since read notices that the caller has left.
func (x *exchange) tell(r reply) { _ = x.send(r, nil) }

// waiting tells the caller why its request waits, if there is a reason.
func (x *exchange) waiting(reason string) {
	if reason != "" {
		x.tell(reply{Waiting: reason})
	}
}

func (x *exchange) answer(ctx context.Context) error {
	r, err := x.next(ctx)
	closeIfAny(r.file)
	if err == nil && (r.Publish != nil || r.Unpublish != "" || r.Retire != nil || r.Alias != nil || r.Drain != nil || r.GiveUp || r.Volumes != nil || r.Standing != nil) {
		err = x.checkWaiting() // A command that was interrupted while the node was paused must not undo a later one.
	}
	if r.Plan != nil {
		ctx = plan.With(ctx, *r.Plan, x.tellPlan)
	}
	switch {
	case err != nil:
		return err
	case r.Version != version:
		return errcode.New(errcode.Invalid, "this command speaks control version %d and the daemon %d; run the same kettle as the daemon", r.Version, version)
	case x.embedded && r.Origins != x.origins && (r.Resolve != nil || r.Expand != nil || r.Add != nil || r.Hub):
		return x.send(reply{OtherOrigins: true}, nil)
	case r.Resolve != nil:
		return x.pull(ctx, *r.Resolve)
	case r.Add != nil:
		return x.add(ctx, *r.Add)
	case r.Publish != nil, r.Unpublish != "", r.Retire != nil, r.Alias != nil, r.Tags != "", r.Drain != nil, r.Expand != nil:
		return x.names(ctx, r.request)
	case r.Init, len(r.Lost) > 0:
		return x.found(ctx, r.Lost)
	case r.GiveUp:
		return x.giveUp(ctx)
	case r.Compare != nil:
		return x.compare(ctx, *r.Compare)
	case r.Manage != nil:
		return x.manage(ctx, *r.Manage)
	case r.ResolveOrder != nil, r.Order != nil:
		return x.dispatch(ctx, r.request)
	case r.Standing != nil, r.ListOrders:
		return x.standingOrders(ctx, r.Standing)
	case r.Watch != nil:
		return x.awaitNews(ctx, *r.Watch)
	case r.Stuck:
		return x.countStuck(ctx)
	case r.Volumes != nil:
		return x.volumes(*r.Volumes)
	case r.Fleet != nil:
		return x.askFleet(ctx, *r.Fleet)
	case r.Hub:
		return x.hub(ctx, r.Query)
	case r.Congestion:
		return x.congestion()
	case r.Endpoint:
		return x.endpoint(ctx)
	case r.Status:
		return x.status(ctx)
	case r.Yield && x.embedded:
		x.stopServer(ErrYielded)
		return nil
	case r.Yield:
		return errcode.New(errcode.Invalid, "a daemon is already running there")
	}
	return errUnexpected
}

func (x *exchange) status(ctx context.Context) error {
	if x.embedded {
		return errcode.New(errcode.Unavailable, "no daemon answers: the data folder is in use by a command's embedded node")
	}
	s, err := x.node.Status(ctx)
	if err != nil {
		return err
	}
	return x.send(reply{Status: &s}, nil)
}
