package names

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var (
	errSilent        = errors.New("the node does not answer")
	errNoCoordinator = errcode.New(errcode.Unavailable, "this node is not in touch with its site; run `kettle doctor` on it")
)

// peer is a node of some site.
type peer struct {
	addr wire.Addr
	site string
	// anyNode is set if the address only leads to the site, as a load balancer's does.
	anyNode bool
}

func peerOf(k wire.Keeper) peer { return peer{addr: k.Addr, site: k.Site} }

// caller matches replies to requests. It keeps a link to each peer for as long as there are calls.
type caller struct {
	dialer  wire.Dialer
	serving atomic.Int64 // requests from others

	mu     sync.Mutex // guards what follows
	lastID uint64
	byPeer map[peer]*connection
	byLink map[wire.Link]*connection
	// late has the connections that take no more calls, and are left to finish a long message.
	late map[peer]*connection
}

type connection struct {
	peer    peer
	link    wire.Link
	idle    *time.Timer
	heard   time.Time
	pending map[uint64]chan *wire.NameReply // Each is closed if the link ends.
}

func newCaller(dialer wire.Dialer) *caller {
	return &caller{dialer: dialer, byPeer: map[peer]*connection{}, byLink: map[wire.Link]*connection{}, late: map[peer]*connection{}}
}

// call sends a request and waits for the reply, or for ctx to end. A problem in the reply is the error.
func (c *caller) call(ctx context.Context, to peer, request wire.NameRequest) (wire.NameReply, error) {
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
	carried := conn.carried()
	conn.link.Send(&request)
	c.mu.Unlock()

	select {
	case reply, ok := <-replies:
		switch {
		case !ok:
			return wire.NameReply{}, errSilent
		case reply.Problem != nil:
			return *reply, reply.Problem
		}
		return *reply, nil
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(conn.pending, request.ID)
		switch {
		case time.Since(began) < memberTimeout/2 || c.byPeer[to] != conn:
		case c.late[to] == nil && conn.carried() > carried+wire.SmallMessage:
			delete(c.byPeer, to)
			c.late[to] = conn
			c.keepWhileMoving(conn)
		case len(conn.pending) == 0 && conn.heard.Before(began):
			c.drop(conn) // After an outage TCP may wait long before it tries again, so the next call gets a new connection.
		}
		return wire.NameReply{}, errSilent
	}
}

// callWhileMoving is call for a request or a reply that may have a list of files. It waits for callTimeout, and again after
// each in which much has arrived. A link inside a session does not show that, but ends if its peer falls silent.
func (c *caller) callWhileMoving(ctx context.Context, to peer, request wire.NameRequest) (wire.NameReply, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	c.mu.Lock()
	conn := c.connect(to)
	carried := conn.carried()
	c.mu.Unlock()
	tunnel, ok := conn.link.(interface{ InSession() bool })
	unseen := ok && tunnel.InSession() && (request.Keep == nil || len(request.Keep.Files) > fewFiles)
	var watching sync.WaitGroup
	watching.Go(func() {
		defer cancel()
		for moving := true; moving && pause(ctx, callTimeout, nil); {
			c.mu.Lock()
			before := carried
			carried = conn.carried()
			if moving = unseen || carried > before+wire.SmallMessage; moving && c.byPeer[to] == conn {
				conn.idle.Reset(linkLife)
			}
			c.mu.Unlock()
		}
	})
	reply, err := c.call(ctx, to, request)
	cancel()
	watching.Wait()
	return reply, err
}

// carried counts the bytes that have arrived, in either direction.
func (conn *connection) carried() int64 {
	return conn.link.Progress() + conn.link.Delivery().Acknowledged
}

// keepWhileMoving lets a list or a table arrive that takes longer than any call waits. The caller holds mu.
func (c *caller) keepWhileMoving(conn *connection) {
	before := conn.carried()
	conn.idle.Stop()
	conn.idle = time.AfterFunc(linkLife, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.late[conn.peer] == conn && conn.carried() > before {
			c.keepWhileMoving(conn)
		} else {
			c.drop(conn)
		}
	})
}

// connect returns the connection to a peer. The caller holds mu.
func (c *caller) connect(to peer) *connection {
	if conn := c.byPeer[to]; conn != nil {
		conn.idle.Reset(linkLife)
		return conn
	}
	link := c.dialer.Dial(to.addr, to.site, wire.ForNames)
	conn := &connection{peer: to, link: link, pending: map[uint64]chan *wire.NameReply{}}
	conn.idle = time.AfterFunc(linkLife, func() { c.closed(link) })
	c.byPeer[to], c.byLink[link] = conn, conn
	return conn
}

// drop closes a connection, and fails its calls. The caller holds mu.
func (c *caller) drop(conn *connection) {
	if c.byLink[conn.link] == nil {
		return
	}
	delete(c.byLink, conn.link)
	if c.late[conn.peer] == conn {
		delete(c.late, conn.peer)
	} else {
		delete(c.byPeer, conn.peer)
	}
	conn.idle.Stop()
	conn.link.Close()
	for id, replies := range conn.pending {
		close(replies)
		delete(conn.pending, id)
	}
}

// replied passes a reply on to its call. It reports whether that has stopped waiting.
func (c *caller) replied(link wire.Link, reply *wire.NameReply) (late bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	conn := c.byLink[link]
	if conn == nil || conn.pending[reply.ID] == nil {
		return conn != nil
	}
	conn.heard = time.Now()
	conn.pending[reply.ID] <- reply
	delete(conn.pending, reply.ID)
	return false
}

func (c *caller) closed(link wire.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := c.byLink[link]; conn != nil {
		c.drop(conn)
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
		if late := s.calls.replied(link, m); late && len(m.State.Records)+len(m.Files) > 0 { // The next call then finds them here.
			s.spawn(func() {
				s.absorb(m.State)
				s.checkList(source.Listing{Files: m.Files}.Sum(), m.Files)
			})
		}
	case *wire.NameRequest:
		if m.To.IsValid() && m.To != s.cfg.Self {
			link.Close() // The node that was meant counts as silent.
			return
		}
		if s.calls.serving.Load() >= maxServing {
			return // The caller takes this node for silent, and tries another.
		}
		s.calls.serving.Add(1)
		s.spawn(func() {
			defer s.calls.serving.Add(-1)
			ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
			defer cancel()
			reply, err := s.serve(ctx, *m, link)
			reply.ID = m.ID
			reply.Problem = errcode.From(err)
			link.Send(&reply)
		})
	}
}

// Closed takes the end of a ForNames link.
func (s *Service) Closed(link wire.Link) {
	s.calls.closed(link)
	if _, own, _ := s.findCoordinator(); own != nil {
		own.hungUp(link)
	}
}

// serve answers a request. The link is nil if that is this node's own, which a Sync never is.
func (s *Service) serve(ctx context.Context, r wire.NameRequest, link wire.Link) (reply wire.NameReply, _ error) {
	switch {
	case r.Sync != nil:
		if _, own, _ := s.findCoordinator(); own != nil {
			own.polledBy(link)
		}
		return s.serveSync(ctx, *r.Sync, link.Site(), r.Hops)
	case r.Search != nil:
		return s.search(ctx, *r.Search, r.Hops), nil
	case r.Orders != nil:
		return s.routeOrders(ctx, *r.Orders, r.Hops)
	case r.Part != nil:
		return s.routePart(ctx, *r.Part, r.Hops)
	case r.Change != nil:
		return s.serveChange(ctx, *r.Change)
	case r.Bind != nil:
		bound, _, err := s.bind(ctx, func(string) {}, *r.Bind)
		if err == nil {
			reply.Bound = &bound
		}
		return reply, err
	case r.Keep != nil && r.Keep.Withdrawn:
		s.copies.endProposal(registry.Key(r.Keep.Binding), s.copies.proposalOf(*r.Keep))
		return reply, nil
	case r.Keep != nil:
		state, err := s.copies.keep(*r.Keep)
		if reply.Copy = state; r.Keep.Measure && state == wire.CopyFilling {
			files := s.copies.files(r.Keep.Binding.Sum)
			reply.Percent = 100 * s.host.Held(files) / max(sizeOf(files), 1)
		}
		_, reply.Crowded = errors.AsType[crowdedError](err)
		return reply, err
	case r.Trim != nil:
		return reply, s.copies.trim(ctx, *r.Trim)
	case r.Notice != nil:
		s.takeNotice(*r.Notice, nil)
		reply.Report = s.report()
		return reply, nil
	case r.Report == nil && r.Place == nil && r.Refer == nil && r.Keepers == 0:
		return reply, errcode.New(errcode.Invalid, "%s does not know this request; upgrade it", s.cfg.Self)
	}
	switch _, own, _ := s.findCoordinator(); {
	case own == nil:
		return reply, errNoCoordinator
	case r.Report != nil:
		reply.Notice = own.serveReport(ctx, *r.Report, link)
		return reply, nil
	case r.Keepers != 0:
		reply.Keepers = registry.NewCopyIndex(own.keepers()).Having(r.Keepers, wire.CopyWhole)
		return reply, nil
	case r.Place != nil:
		return own.place(ctx, *r.Place)
	default:
		return own.refer(ctx, *r.Refer)
	}
}

// ask calls a node, which may be this one, and waits no longer than timeout.
func (s *Service) ask(ctx context.Context, to peer, r wire.NameRequest, timeout time.Duration) (wire.NameReply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if to.addr == s.cfg.Self {
		return s.serve(ctx, r, nil)
	}
	return s.calls.call(ctx, to, r)
}

// askCoordinator calls the site's coordinator, which may be this node.
func (s *Service) askCoordinator(ctx context.Context, r wire.NameRequest) (wire.NameReply, error) {
	return s.viaCoordinator(ctx, 0,
		func(*coordinator) (wire.NameReply, error) { return s.serve(ctx, r, nil) },
		func(ctx context.Context, to peer) (wire.NameReply, error) { return s.calls.call(ctx, to, r) })
}

// viaCoordinator calls here if this node coordinates its site, and otherwise there. It starts over if the coordinator
// changes meanwhile.
func (s *Service) viaCoordinator(ctx context.Context, hops int, here func(*coordinator) (wire.NameReply, error),
	there func(context.Context, peer) (wire.NameReply, error),
) (reply wire.NameReply, err error) {
	return s.viaCoordinatorWithin(ctx, callTimeout, hops, here, there)
}

// viaCoordinatorWithin is viaCoordinator with a limit for each call of there.
func (s *Service) viaCoordinatorWithin(ctx context.Context, timeout time.Duration, hops int, here func(*coordinator) (wire.NameReply, error),
	there func(context.Context, peer) (wire.NameReply, error),
) (reply wire.NameReply, err error) {
	for {
		addr, own, term := s.findCoordinator()
		switch {
		case own != nil:
			reply, err = here(own)
		case !addr.IsValid() || hops >= maxHops:
			return reply, errNoCoordinator
		default:
			attempt, cancel := context.WithTimeout(ctx, timeout)
			unwatch := context.AfterFunc(term, cancel)
			reply, err = there(attempt, peer{addr: addr, site: s.cfg.Site})
			unwatch()
			cancel()
		}
		switch {
		case ctx.Err() != nil || s.ctx.Err() != nil:
			return wire.NameReply{}, errNoCoordinator
		case term.Err() != nil:
		case errors.Is(err, errSilent):
			return reply, errNoCoordinator
		default:
			return reply, err
		}
	}
}
