package courier

import (
	"bytes"
	"crypto/sha256"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// fanOut is how many recipients each one supplies. The sender supplies more, as far as directBytes goes.
	fanOut      = 4
	directBytes = 2 << 20
	// sessionPart is the most that is sent at a time on a session, and so the most that a heartbeat waits behind.
	sessionPart = 48 << 10
	// newsTime is how long a request waits for the node's own parcel, which was sent before the asker's.
	newsTime, newsPause = 500 * time.Millisecond, 10 * time.Millisecond
)

// identity tells contents apart by where they are in memory. They are never changed once they have been sent.
type identity struct {
	files                span[source.Entry]
	unfit                span[source.Unfit]
	records              span[[]byte]
	members, info, frame span[byte]
}

type span[T any] struct {
	first  *T
	length int
}

func identify(c *wire.Contents) identity {
	return identity{spanOf(c.Files), spanOf(c.Unfit), spanOf(c.Records), spanOf(c.Members), spanOf(c.Info), spanOf(c.Frame)}
}

func spanOf[T any](items []T) span[T] {
	if len(items) == 0 {
		return span[T]{}
	}
	return span[T]{&items[0], len(items)}
}

// Send sends a message on a session: as it is, or as a parcel if it has long contents.
func (c *Courier) Send(session wire.Link, m wire.Message) {
	contents := wire.ContentsOf(m)
	if contents == nil || !contents.Long() {
		session.Send(m)
		return
	}
	c.work(func() {
		if l := c.pack(contents); l != nil {
			c.send(session, c.address(wire.Wrap(m), l, session.Peer()))
		} else {
			c.cfg.Post(session.Close) // No peer would accept it.
		}
	})
}

// pack returns the load for some contents, or nil if they are too long. However many ask at once, it encodes them once.
func (c *Courier) pack(contents *wire.Contents) *load {
	id := identify(contents)
	c.mu.Lock()
	l, begun := c.packed[id]
	if !begun {
		l = newLoad()
		c.packed[id] = l
	}
	c.mu.Unlock()
	if !begun {
		c.encode(l, contents)
	}
	if <-l.done; l.contents == nil {
		return nil
	}
	return l
}

func (c *Courier) encode(l *load, contents *wire.Contents) {
	defer close(l.done)
	var frame bytes.Buffer
	err := wire.Encode(&frame, contents)
	digest := sha256.Sum256(frame.Bytes())
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		delete(c.packed, identify(contents))
		return
	}
	l.digest, l.frame, l.contents, l.used = digest, frame.Bytes(), contents, time.Now()
	c.loads[digest] = l
	c.trim()
}

// address fills in a parcel of a load. The holders are the recipient's ancestors in the tree, the nearest first.
func (c *Courier) address(p *wire.Parcel, l *load, to wire.Addr) *wire.Parcel {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.used = time.Now()
	p.Digest, p.Size = l.digest, len(l.frame)
	if to == c.cfg.Self {
		return p
	}
	place, known := l.places[to]
	if !known {
		place = len(l.recipients)
		l.recipients, l.places[to] = append(l.recipients, to), place
	}
	for direct := max(fanOut, directBytes/p.Size); place >= direct && len(p.Holders) < wire.MaxHolders-1; {
		place = (place - direct) / fanOut
		p.Holders = append(p.Holders, l.recipients[place])
	}
	if p.Size > sessionPart {
		p.Holders = append(p.Holders, c.cfg.Self)
	}
	return p
}

// supply answers a request. If the node is itself still fetching, it waits for the bytes.
func (c *Courier) supply(link wire.Link, request *wire.PartRequest) {
	most := wire.MaxPart
	if link.Purpose() == wire.ForSite {
		most = sessionPart
	}
	part := c.await(request)
	c.send(link, &wire.Part{Digest: request.Digest, Bytes: part[:min(len(part), most)]})
}

// await returns what the node has of some contents from an offset on, or nothing if that does not come in time.
func (c *Courier) await(request *wire.PartRequest) []byte {
	for began := time.Now(); time.Since(began) < stallTime && c.ctx.Err() == nil; {
		rest, grown := c.peek(request)
		switch {
		case len(rest) > 0:
			return rest
		case grown == nil && time.Since(began) > newsTime:
			return nil
		}
		select {
		case <-grown:
		case <-time.After(newsPause):
		}
	}
	return nil
}

func (c *Courier) peek(request *wire.PartRequest) (rest []byte, grown <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.loads[request.Digest]
	if l == nil {
		return nil, nil
	}
	l.used = time.Now()
	return l.frame[min(request.Offset, len(l.frame)):], l.grown
}
