package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var (
	errSilent = errors.New("the node does not answer")
	// errEnded is a silence in which the node's machine says that no daemon runs there.
	errEnded = fmt.Errorf("%w, since nothing listens there", errSilent)
)

// peer is a node of some site.
type peer struct {
	addr wire.Addr
	site string
	// anyNode is set if the address only leads to the site, as a load balancer's does.
	anyNode bool
	// dialled is set if a link that the node has opened itself will not do.
	dialled bool
}

func peerOf(k wire.Keeper) peer { return peer{addr: k.Addr, site: k.Site} }

// caller matches replies to requests. It keeps a link to each peer for as long as there are calls, in either direction.
type caller struct {
	dialer  wire.Dialer
	serving atomic.Int64 // requests from others

	mu     sync.Mutex // guards what follows
	lastID uint64
	byPeer map[peer]*connection
	// borrowed has links that peers have opened, and that are used in place of this node's own.
	borrowed map[peer]*connection
	byLink   map[wire.Link]*connection
}

type connection struct {
	peer    peer
	link    wire.Link
	idle    *time.Timer
	heard   time.Time
	refused bool                            // is set before the link is dropped
	pending map[uint64]chan *wire.NameReply // Each is closed if the link ends.
}

func newCaller(dialer wire.Dialer) *caller {
	return &caller{
		dialer: dialer, byPeer: map[peer]*connection{}, borrowed: map[peer]*connection{}, byLink: map[wire.Link]*connection{},
	}
}

// call sends a request and waits for the reply, or for ctx to end. A reply with a problem is returned as that error.
func (c *caller) call(ctx context.Context, to peer, request wire.NameRequest) (*wire.NameReply, error) {
	replies := make(chan *wire.NameReply, 1)
	began := time.Now()
	c.mu.Lock()
	conn := c.connect(to)
	c.lastID++
	request.ID = c.lastID
	if !to.anyNode {
		request.To = to.addr
	}
	conn.pending[request.ID] = replies
	conn.link.Send(&request)
	c.mu.Unlock()

	select {
	case reply, ok := <-replies:
		switch {
		case !ok && conn.refused:
			return nil, errEnded
		case !ok:
			return nil, errSilent
		case reply.Problem != nil:
			return nil, reply.Problem
		}
		return reply, nil
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(conn.pending, request.ID)
		// After an outage TCP may wait long before it tries again, so the next call gets a new connection.
		if len(conn.pending) == 0 && conn.heard.Before(began) && time.Since(began) >= memberTimeout/2 {
			c.drop(conn)
		}
		return nil, errSilent
	}
}

// connect returns the connection to a peer. The caller holds mu.
func (c *caller) connect(to peer) *connection {
	conn := c.borrowed[to]
	to.dialled = false
	if conn = cmp.Or(conn, c.byPeer[to]); conn != nil {
		conn.idle.Reset(linkLife)
		return conn
	}
	c.byPeer[to] = c.add(to, c.dialer.Dial(to.addr, to.site, wire.ForNames))
	return c.byPeer[to]
}

// add is called with mu held.
func (c *caller) add(to peer, link wire.Link) *connection {
	conn := &connection{peer: to, link: link, pending: map[uint64]chan *wire.NameReply{}}
	conn.idle = time.AfterFunc(linkLife, func() { c.closed(link, wire.Broken) })
	c.byLink[link] = conn
	return conn
}

// borrow has calls to a peer use a link that it has opened. It reports false if they do that already.
func (c *caller) borrow(from peer, link wire.Link) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := c.byLink[link]; c.borrowed[from] != nil || conn != nil && conn.peer != from {
		return false
	}
	if c.byLink[link] == nil {
		c.add(from, link)
	}
	c.borrowed[from] = c.byLink[link]
	return true
}

// giveBack undoes borrow. Calls that are under way go on.
func (c *caller) giveBack(from peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.borrowed, from)
}

func (c *caller) borrows() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.borrowed) > 0
}

func (c *caller) hasBorrowed(from peer) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.borrowed[from] != nil
}

// used keeps a link open on which a request has come.
func (c *caller) used(link wire.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := c.byLink[link]; conn != nil {
		conn.idle.Reset(linkLife)
	}
}

// drop closes a connection, and fails its calls. The caller holds mu.
func (c *caller) drop(conn *connection) {
	if c.byLink[conn.link] == nil {
		return
	}
	delete(c.byLink, conn.link)
	for _, byPeer := range []map[peer]*connection{c.byPeer, c.borrowed} {
		if byPeer[conn.peer] == conn {
			delete(byPeer, conn.peer)
		}
	}
	conn.idle.Stop()
	conn.link.Close()
	for id, replies := range conn.pending {
		close(replies)
		delete(conn.pending, id)
	}
}

func (c *caller) replied(link wire.Link, reply *wire.NameReply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := c.byLink[link]; conn != nil && conn.pending[reply.ID] != nil {
		conn.heard = time.Now()
		conn.pending[reply.ID] <- reply
		delete(conn.pending, reply.ID)
	}
}

// closed returns the link's peer, unless the link was dropped already.
func (c *caller) closed(link wire.Link, cause wire.Cause) (was peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := c.byLink[link]; conn != nil {
		conn.refused = cause == wire.Refused
		c.drop(conn)
		was = conn.peer
	}
	return was
}

// dropIdle closes the connections that have no call under way.
func (c *caller) dropIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.byLink {
		if len(conn.pending) == 0 {
			c.drop(conn)
		}
	}
}

func (c *caller) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.byLink {
		c.drop(conn)
	}
}

// Received takes a message from a ForNames link. It does not block.
func (s *Service) Received(link wire.Link, m wire.Message) {
	switch m := m.(type) {
	case *wire.NameReply:
		s.calls.replied(link, m)
	case *wire.NameRequest:
		if m.To.IsValid() && m.To != s.cfg.Self {
			link.Close() // The node that was meant counts as silent.
			return
		}
		if s.calls.serving.Load() >= maxServing {
			return // The caller takes this node for silent, and tries another.
		}
		s.calls.serving.Add(1)
		s.calls.used(link)
		s.spawn(func() {
			defer s.calls.serving.Add(-1)
			ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
			defer cancel()
			if r := s.ownRegistrar(); r != nil && m.Sync != nil && m.Sync.State.Site == s.cfg.Site {
				r.callBack(m.Sync.State.Sender.Addr, link)
			}
			reply, err := s.serve(ctx, *m)
			reply.ID = m.ID
			reply.Problem = errcode.From(err)
			link.Send(&reply)
		})
	}
}

// Closed takes the end of a ForNames link.
func (s *Service) Closed(link wire.Link, cause wire.Cause) {
	was := s.calls.closed(link, cause)
	if r := s.ownRegistrar(); r != nil {
		r.lost(was.addr)
	}
}

func (s *Service) serve(ctx context.Context, r wire.NameRequest) (reply wire.NameReply, err error) {
	switch {
	case r.Sync != nil:
		return s.serveSync(ctx, *r.Sync, r.Hops), nil
	case r.Search != nil:
		return s.search(ctx, *r.Search, r.Hops), nil
	case r.Bind != nil:
		return s.bindInSite(ctx, *r.Bind, r.Hops)
	case r.Keep != nil && r.Keep.Withdrawn:
		s.copies.withdraw(registry.Key(r.Keep.Binding))
		return reply, nil
	case r.Keep != nil:
		reply.Copy, err = s.copies.keep(*r.Keep)
		return reply, err
	case r.Room != nil:
		return reply, s.serveRoom(ctx, *r.Room)
	case r.Trim != nil:
		return reply, s.copies.trim(ctx, *r.Trim)
	}
	return reply, errcode.New(errcode.Invalid, "%s does not know this request; upgrade it", s.cfg.Self)
}

// ask calls a node, which may be this one, and waits no longer than timeout.
func (s *Service) ask(ctx context.Context, to peer, r wire.NameRequest, timeout time.Duration) (*wire.NameReply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if to.addr == s.cfg.Self {
		reply, err := s.serve(ctx, r)
		return &reply, err
	}
	return s.calls.call(ctx, to, r)
}
