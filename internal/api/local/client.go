package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Client calls the node that owns a data folder. A call fails with an *errcode.Error if the node refuses it, and with
// ErrUnreachable if the node is absent or goes away.
type Client struct {
	Data string
	// Origins describes the caller's settings that say what a name means, and how to reach it. An embedded node that has others fails the calls
	// that depend on them with ErrUnreachable. A daemon's settings are the machine's, and always apply.
	Origins string
	// Plan must be set by a command that repeats a call after ErrUnreachable, and stay the same for all its calls. They fill it in,
	// and so take effect once.
	Plan *plan.Plan
	// Reopens is set by a stream that looks up a commit which it or its job has opened before. That succeeds although --keep has retired the commit.
	Reopens bool
}

// Reach returns nil if a node accepts connections. It does not wait for an answer.
func (c Client) Reach(ctx context.Context) error {
	conn, err := dial(ctx, c.Data)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	return err
}

// Suspended returns the ID of the node's process if that is known to be suspended, or else zero.
func (c Client) Suspended(ctx context.Context) (pid int) {
	conn, err := dial(ctx, c.Data)
	if err != nil {
		return 0
	}
	defer func() { _ = conn.Close() }() // nothing was sent
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { pid = suspendedPeer(int(fd)) })
	}
	return pid
}

// Status asks a daemon to describe itself.
func (c Client) Status(ctx context.Context) (status.Node, error) {
	r, err := c.ask(ctx, request{Status: true})
	if err == nil && r.Status == nil {
		err = errUnexpected
	}
	if err != nil {
		return status.Node{}, err
	}
	return *r.Status, nil
}

// Add offers files to the swarm, and returns their identifier.
// They are not kept if confirm, which is called once the node has stored them, fails.
func (c Client) Add(ctx context.Context, files []Addition, folder bool, confirm func() error) (manifest.Hash, error) {
	r, err := c.await(ctx, request{Add: &addRequest{Files: len(files), Folder: folder}}, files, func(string) {}, confirm)
	if err == nil && r.ID.IsZero() {
		err = errUnexpected
	}
	return r.ID, err
}

// Yield asks an embedded node to give up the data folder. A daemon refuses.
func (c Client) Yield(ctx context.Context) error {
	call, err := c.start(ctx, request{Yield: true})
	if err != nil {
		return err
	}
	defer call.hangUp()
	if _, _, err := call.next(); !errors.Is(err, ErrUnreachable) {
		return err
	}
	return nil
}

// Pull is a resolved target whose files can be fetched.
type Pull struct {
	Resolved
	// NoLinks, if set before Fetch, asks for no hard links. An unused one would keep other users from sharing the file.
	NoLinks bool
	// Folder, if set before Fetch, is where the files will share the node's blocks. `kettle ls` shows it.
	Folder string
	// Copies, if set with Folder, are the indexes of the wanted files that will take new blocks there, unless they are linked.
	Copies []int
	// Receipts, if set before Fetch, promises a call of Done for each file. A store that cannot have them all needs that.
	Receipts bool
	// Have, if set before Fetch, has the ascending indexes of the files that belong to the pull but need no fetching.
	Have []int
	// Bundled, if set before Fetch, is called in place of sealed for many small files at once. It must release each bundle.
	Bundled func(Bundle)

	call *call
	data string
	// first is the index in the node's listing of the first file in Listing, and baseNames is set once Only has
	// shortened its path.
	first     int
	baseNames bool
}

// Resolve pins a target to a listing. The Pull lasts until ctx ends or it is closed.
func (c Client) Resolve(ctx context.Context, target source.Target, token string, waiting func(reason string)) (*Pull, error) {
	return c.Resume(ctx, target, token, source.Key{}, waiting)
}

// Resume is Resolve for a pull that has begun with a URL's file of the given key, unless that is zero. If another lookup
// would mean another download, the node gives the same listing again.
func (c Client) Resume(ctx context.Context, target source.Target, token string, begun source.Key, waiting func(reason string),
) (*Pull, error) {
	call, err := c.start(ctx, request{Resolve: &resolveRequest{target, token, begun, true, c.Reopens}})
	for err == nil {
		var r reply
		if r, _, err = call.next(); r.Resolved != nil {
			if err = call.receiveFiles(r); err == nil {
				return &Pull{Resolved: *r.Resolved, call: call, data: c.Data}, nil
			}
		} else if r.Waiting != "" {
			waiting(r.Waiting)
		}
	}
	if call != nil {
		call.hangUp()
	}
	return nil, err
}

// Only reduces the listing to the file at an index, which from then on goes by its base name.
func (p *Pull) Only(index int) {
	file := p.Listing.Files[index]
	file.Path = path.Base(file.Path)
	p.Listing.Files, p.Listing.Unfit = []source.Entry{file}, nil
	p.first += index
	p.baseNames = true
}

// Fetch gets the files at the given indexes of the listing, which must ascend.
// It calls sealed once for each, with a read-only file that sealed must close.
func (p *Pull) Fetch(want []int, update func(status.File), sealed func(Sealed, *os.File)) error {
	p.call.tell(request{
		Want: p.indexes(want), Have: p.indexes(p.Have), NoLinks: p.NoLinks, Folder: p.Folder, Copies: p.indexes(p.Copies),
		Receipts: p.Receipts, Bundles: p.Bundled != nil,
	}, nil)
	if len(want) == 0 && len(p.Have) > 0 {
		_, _, _ = p.call.next() // The node hangs up once it has taken note. The caller needs nothing from it.
	} else if len(want) == 0 {
		return errUnexpected
	}
	for left := len(want); left > 0; {
		r, file, err := p.call.next()
		switch {
		case err != nil:
			return err
		case r.Progress != nil:
			update(*r.Progress)
		case r.Bundle != nil && p.Bundled != nil && !r.Bundle.Placed:
			b, err := p.receiveBundle(r.Bundle, want)
			if err != nil {
				return err
			}
			p.Bundled(b)
			left -= len(b.Files)
		case r.Sealed != nil:
			if p.baseNames {
				r.Sealed.Entry.Path = path.Base(r.Sealed.Entry.Path)
			}
			if r.Sealed.Handoff != "" {
				r.Sealed.Handoff = filepath.Join(p.data, r.Sealed.Handoff)
			}
			sealed(*r.Sealed, file)
			left--
		}
	}
	return nil
}

// indexes turns indexes of Listing into those of the node's listing.
func (p *Pull) indexes(ours []int) (nodes []int) {
	for _, index := range ours {
		nodes = append(nodes, p.first+index)
	}
	return nodes
}

// Close ends the pull. It may be called during Fetch, and more than once.
func (p *Pull) Close() { p.call.hangUp() }

// call is a command's side of one connection.
type call struct {
	*conn
	ctx     context.Context
	unwatch func() bool
}

func (c Client) start(ctx context.Context, first request) (*call, error) {
	conn, err := dial(ctx, c.Data)
	if err != nil {
		return nil, err
	}
	call := &call{conn, ctx, context.AfterFunc(ctx, conn.end)}
	first.Origins = c.Origins
	call.tell(first, nil)
	return call, nil
}

// ask makes an exchange of one request and one reply.
func (c Client) ask(ctx context.Context, question request) (reply, error) {
	call, err := c.start(ctx, question)
	if err != nil {
		return reply{}, err
	}
	defer call.hangUp()
	r, _, err := call.next()
	return r, err
}

// tell sends a request. It ignores a failure, because a node that hangs up usually sends the reason first, and next
// will return that.
func (c *call) tell(r request, files ...*os.File) {
	r.Version = version
	if err := c.send(r, files...); err != nil {
		_ = c.CloseWrite()
	}
}

// next returns the next reply, with a file if the reply is Sealed, Endpoint, or Held for a job.
func (c *call) next() (r reply, file *os.File, err error) {
	file, err = c.receive(&r)
	if (r.Sealed != nil || r.Held != nil || r.Endpoint) && file != nil {
		return r, file, nil
	}
	closeIfAny(file)
	switch {
	case err != nil:
		err = c.explain(err)
	case r.OtherOrigins:
		err = ErrOtherOrigins
	case r.Problem != nil:
		err = r.Problem
	case r.Sealed != nil:
		err = errUnexpected
	}
	if err != nil {
		return reply{}, nil, err
	}
	return r, nil, nil
}

// explain returns what a failed read means to the caller.
func (c *call) explain(err error) error {
	if _, classified := errors.AsType[*errcode.Error](err); c.ctx.Err() != nil || classified {
		return cmp.Or(c.ctx.Err(), err)
	}
	return fmt.Errorf("%w: it went away", ErrUnreachable)
}

func (c *call) hangUp() {
	c.unwatch()
	c.end()
}

// end makes sure that the node sees a hang-up. Closing alone does not while a child that has just been forked shares the socket.
func (c *conn) end() {
	c.shutDown()
	_ = c.Close()
}
