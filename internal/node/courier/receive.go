package courier

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// stallTime is how long a holder has for each part, before the next is asked.
const stallTime = 2 * time.Second

// exchange is the fetching of some contents over one link.
type exchange struct {
	link   wire.Link
	digest manifest.Hash
}

// opening is the work on one parcel.
type opening struct {
	session wire.Link
	abandon context.CancelFunc
}

// Received takes a message from any link, and reports whether it was for the courier.
func (c *Courier) Received(link wire.Link, m wire.Message) bool {
	purpose := link.Purpose()
	if purpose != wire.ForSite && purpose != wire.ForParcels || link.Site() != c.cfg.Site {
		return false
	}
	switch m := m.(type) {
	case *wire.Parcel:
		c.begin(link, m)
	case *wire.PartRequest:
		c.admit(link, m, func() { c.supply(link, m) })
	case *wire.Part:
		c.mu.Lock()
		defer c.mu.Unlock()
		offer(c.replies[exchange{link, m.Digest}], m.Bytes)
	default:
		return false
	}
	return true
}

func (c *Courier) begin(session wire.Link, p *wire.Parcel) {
	ctx, abandon := context.WithCancel(c.ctx)
	o := &opening{session, abandon}
	c.mu.Lock()
	c.opening[o] = struct{}{}
	c.mu.Unlock()
	c.admit(session, p, func() {
		c.open(ctx, session, p)
		abandon()
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.opening, o)
	})
}

// Ended abandons the parcels of a session. Their holders may all be waiting for a coordinator that is lost, and the next
// session's parcels would wait behind them. A link to a leader goes on to carry that session.
func (c *Courier) Ended(session wire.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for o := range c.opening {
		if o.session == session {
			o.abandon()
			delete(c.opening, o)
		}
	}
}

// Closed takes the end of any link.
func (c *Courier) Closed(link wire.Link) {
	c.Ended(link)
	c.mu.Lock()
	defer c.mu.Unlock()
	for x, reply := range c.replies {
		if x.link == link {
			offer(reply, nil)
		}
	}
}

func offer(reply chan []byte, part []byte) {
	select {
	case reply <- part:
	default:
	}
}

// admit starts the work that a message asks for, or hangs up if too many wait.
func (c *Courier) admit(link wire.Link, m wire.Message, job func()) {
	weight := int64(waiterWeight + wire.Weight(m))
	if !c.waiting.TryAcquire(weight) {
		link.Close()
		return
	}
	c.work(func() {
		defer c.waiting.Release(weight)
		job()
	})
}

// open delivers a parcel's message. If it cannot, it ends the session, since the next one asks every question again.
func (c *Courier) open(ctx context.Context, session wire.Link, p *wire.Parcel) {
	contents := c.obtain(ctx, session, p)
	if ctx.Err() != nil {
		return
	}
	if contents == nil {
		c.cfg.Post(session.Close)
		return
	}
	c.cfg.Deliver(session, p.Unwrap(contents))
}

// obtain returns a parcel's contents, or nil. Parcels with one digest share a fetch, and take turns if that fails.
func (c *Courier) obtain(ctx context.Context, session wire.Link, p *wire.Parcel) *wire.Contents {
	for {
		c.mu.Lock()
		l, begun := c.loads[p.Digest]
		if !begun {
			l = newLoad()
			l.digest, c.loads[p.Digest] = p.Digest, l
		}
		l.used = time.Now()
		c.mu.Unlock()
		if !begun {
			c.finish(l, c.fetch(ctx, l, session, p))
		}
		if <-l.done; l.contents != nil || !begun || ctx.Err() != nil {
			return l.contents
		}
	}
}

func (c *Courier) finish(l *load, contents *wire.Contents) {
	defer close(l.done)
	c.mu.Lock()
	defer c.mu.Unlock()
	l.contents, l.used = contents, time.Now()
	if contents != nil {
		c.packed[identify(contents)] = l // A coordinator passes them on.
	} else if c.loads[l.digest] == l {
		delete(c.loads, l.digest)
	}
	c.trim()
}

// fetch asks each holder in turn. The session comes last, for a node that can reach nobody else.
func (c *Courier) fetch(ctx context.Context, l *load, session wire.Link, p *wire.Parcel) *wire.Contents {
	if c.fetching.Acquire(ctx, int64(p.Size)) != nil {
		return nil
	}
	defer c.fetching.Release(int64(p.Size))
	<-c.started
	for _, holder := range p.Holders {
		link := c.dialer.Dial(holder, c.cfg.Site, wire.ForParcels)
		contents := c.fetchFrom(ctx, link, l, p.Size, stallTime)
		if link.Close(); contents != nil || ctx.Err() != nil {
			return contents
		}
	}
	return c.fetchFrom(ctx, session, l, p.Size, keepFor)
}

// fetchFrom returns the contents that one node supplies, or nil if it stalls or they are wrong.
func (c *Courier) fetchFrom(ctx context.Context, link wire.Link, l *load, size int, patience time.Duration) *wire.Contents {
	frame := make([]byte, 0, size)
	for len(frame) < size {
		part := c.ask(ctx, exchange{link, l.digest}, len(frame), patience)
		if len(part) == 0 {
			return nil
		}
		frame = append(frame, part...)
		c.mu.Lock()
		close(l.grown)
		l.frame, l.grown = frame, make(chan struct{})
		c.mu.Unlock()
	}
	if sha256.Sum256(frame) != l.digest {
		return nil
	}
	m, _ := wire.Decode(frame[0], frame[wire.HeaderLength:]) // What is garbled is as good as missing.
	contents, _ := m.(*wire.Contents)
	return contents
}

// ask returns the next part, or nothing.
func (c *Courier) ask(ctx context.Context, x exchange, offset int, patience time.Duration) (part []byte) {
	reply := make(chan []byte, 1)
	c.mu.Lock()
	c.replies[x] = reply
	c.mu.Unlock()
	c.send(x.link, &wire.PartRequest{Digest: x.digest, Offset: offset})
	select {
	case part = <-reply:
	case <-time.After(patience):
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.replies, x)
	return part
}
