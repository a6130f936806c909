package call

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// linkLife is how long a link is kept while it has no call, and carries nothing.
	linkLife = 10 * time.Second
	// suspectAfter is how long a link may answer nothing before a call that gives up closes it. After an outage TCP may wait
	// long before it tries again, so the next call is better off with a new connection.
	suspectAfter = time.Second
)

// connection is a link to a peer, or else the session with the coordinator, and the calls that wait on it.
type connection struct {
	peer Peer
	link wire.Link // nil for the session
	idle *time.Timer
	// heard is when a call last got its final reply.
	heard   time.Time
	pending map[uint64]*pending
	// long counts the pending calls that have long set.
	long int
}

// pending is a request that has been sent.
type pending struct {
	conn  *connection
	id    uint64
	began time.Time
	// final has room for the final reply. It is closed if the connection ends first.
	final chan *wire.Reply
	// long is set while the request or its reply is known to be a long message that is on its way.
	long bool
	// working is set if the handler has reported progress since the last look.
	working bool
	// carried is the connection's count when the call last saw that move.
	carried int64
}

func newConnection(peer Peer, link wire.Link) *connection {
	return &connection{peer: peer, link: link, pending: map[uint64]*pending{}}
}

// send sends a request to a peer, or on the session if that is nil.
func (c *Calls) send(ctx context.Context, to *Peer, request any) *pending {
	message := &wire.Call{Hops: hopsOf(ctx), Request: wire.Body{Value: request}}
	p := c.expect(to, to != nil && message.Request.Long())
	if message.ID = p.id; to == nil {
		c.cfg.SendOnSession(message)
		return p
	}
	if !to.AnyNode {
		message.To = to.Addr
	}
	p.conn.link.Send(message) // It may encode a long message, so the lock, which the node's loop takes, is not held.
	return p
}

// expect makes a place for the reply to a request that is about to be sent.
func (c *Calls) expect(to *Peer, long bool) *pending {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastID++
	p := &pending{conn: c.session, id: c.lastID, began: time.Now(), final: make(chan *wire.Reply, 1)}
	if to != nil {
		p.conn = c.connect(*to)
		p.carried = p.conn.carried()
	}
	p.conn.pending[p.id] = p
	p.setLong(long)
	return p
}

// await returns the final reply to a request.
func (c *Calls) await(ctx context.Context, p *pending) (*wire.Reply, error) {
	looks := time.NewTicker(lookPause)
	defer looks.Stop()
	for {
		select {
		case reply, ok := <-p.final:
			switch link := p.conn.link; {
			case ok:
				return reply, nil
			case link != nil && !link.Delivery().Established:
				return nil, errUnsent
			}
			return nil, ErrSilent
		case <-looks.C:
			if c.look(p) {
				noteProgress(ctx)
			}
		case <-ctx.Done():
			c.giveUp(p)
			return nil, ErrSilent
		case <-c.ctx.Done():
			c.giveUp(p)
			return nil, ErrSilent
		}
	}
}

// look reports whether a call has made progress since the last look.
func (c *Calls) look(p *pending) (moved bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	conn := p.conn
	if conn.link == nil {
		return false
	}
	moved, p.working = p.working, false
	if tunnel, ok := conn.link.(interface{ InSession() bool }); ok && tunnel.InSession() {
		return moved || p.long // Such a link counts no bytes, but ends if its peer falls silent.
	}
	behindAnother := !p.long && conn.long > 0
	if carried := conn.carried(); carried > p.carried+wire.SmallMessage {
		p.carried = carried
		return moved || !behindAnother
	}
	return moved
}

func (c *Calls) giveUp(p *pending) {
	c.mu.Lock()
	defer c.mu.Unlock()
	conn, long := p.conn, p.long
	p.forget()
	unanswered := conn.heard.Before(p.began) && time.Since(p.began) >= suspectAfter
	if conn.link != nil && unanswered && !long && len(conn.pending) == 0 {
		c.drop(conn)
	}
}

// The functions from here to Replied are called with mu held.

func (p *pending) setLong(long bool) {
	if long && !p.long {
		p.conn.long++
	} else if p.long && !long {
		p.conn.long--
	}
	p.long = long
}

func (p *pending) forget() {
	p.setLong(false)
	delete(p.conn.pending, p.id)
}

// carried counts the bytes that have arrived, in either direction.
func (conn *connection) carried() int64 {
	return conn.link.Progress() + conn.link.Delivery().Acknowledged
}

// connect returns a link on which a call does not wait behind a long message.
func (c *Calls) connect(to Peer) *connection {
	if conn := c.byPeer[to]; conn != nil && conn.long == 0 {
		conn.idle.Reset(linkLife)
		return conn
	}
	conn := newConnection(to, c.cfg.Dialer.Dial(to.Addr, to.Site, wire.ForCalls))
	c.byPeer[to], c.byLink[conn.link] = conn, conn
	var before int64
	conn.idle = time.AfterFunc(linkLife, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		carried := conn.carried()
		if busy := len(conn.pending) > 0 || carried > before+wire.SmallMessage; busy && c.byLink[conn.link] == conn {
			before = carried
			conn.idle.Reset(linkLife)
		} else {
			c.drop(conn)
		}
	})
	return conn
}

// drop closes a connection's link, and fails its calls.
func (c *Calls) drop(conn *connection) {
	if c.byLink[conn.link] != conn {
		return
	}
	delete(c.byLink, conn.link)
	if c.byPeer[conn.peer] == conn {
		delete(c.byPeer, conn.peer)
	}
	conn.idle.Stop()
	conn.link.Close()
	conn.failCalls()
}

func (conn *connection) failCalls() {
	for _, p := range conn.pending {
		p.forget()
		close(p.final)
	}
}

// take passes a reply to its call, if that still waits.
func (conn *connection) take(reply *wire.Reply) {
	switch p := conn.pending[reply.ID]; {
	case p == nil:
	case reply.Working || reply.Long:
		p.working = true
		p.setLong(reply.Long)
	default:
		conn.heard = time.Now()
		p.forget()
		p.final <- reply
	}
}

// Replied takes a reply from the session with the coordinator. It does not block.
func (c *Calls) Replied(reply *wire.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session.take(reply)
}

// Received takes a message from a ForCalls link. It does not block.
func (c *Calls) Received(link wire.Link, m wire.Message) {
	switch m := m.(type) {
	case *wire.Call:
		c.serve(link, m)
	case *wire.Reply:
		c.mu.Lock()
		defer c.mu.Unlock()
		if conn := c.byLink[link]; conn != nil {
			if conn.take(m); len(conn.pending) == 0 && c.byPeer[conn.peer] != conn { // It was left to finish its calls.
				c.drop(conn)
			}
		}
	}
}

// Closed takes the end of a ForCalls link.
func (c *Calls) Closed(link wire.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn := c.byLink[link]; conn != nil {
		c.drop(conn)
	}
}

// HangUp closes the links that this node has opened, and fails the calls on them. Later calls open new links.
func (c *Calls) HangUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.byLink {
		c.drop(conn)
	}
}
