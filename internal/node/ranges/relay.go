package ranges

import (
	"context"
	"time"

	"github.com/jellydator/ttlcache/v3"
	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// maxRelayed bounds the files that a node relays, and maxWaiting the requests that wait for it to fetch a piece.
	maxRelayed = 1 << 12
	maxWaiting = 1 << 12
	// relayPatience bounds such a wait. It matters only if the rows have changed, so that the fetch waits for the asker in turn.
	relayPatience = 30 * time.Second
	// popularWithin is how soon after one machine another must ask for a piece, for a relay to fetch what it has no use for itself.
	popularWithin = 5 * time.Second
)

// relays is what a node needs to serve other streams from its window.
type relays struct {
	// files has those that local streams have lately read.
	files   *ttlcache.Cache[source.Key, *Pieces]
	waiting *semaphore.Weighted
}

func newRelays() relays {
	return relays{
		ttlcache.New(ttlcache.WithTTL[source.Key, *Pieces](window.Life), ttlcache.WithCapacity[source.Key, *Pieces](maxRelayed)),
		semaphore.NewWeighted(maxWaiting),
	}
}

func (r relays) offer(p *Pieces) { r.files.Set(p.key, p, ttlcache.DefaultTTL) }

// refusal is a peer that asked for a piece in vain.
type refusal struct {
	peer wire.Addr
	at   time.Time
}

// relay answers a request from the window. The asker checks the piece, and has learnt from a holder that its caller may have the file.
func (s *Service) relay(link wire.Link, m *wire.Request) {
	item := s.relays.files.Get(m.Key)
	if item == nil || !s.relays.waiting.TryAcquire(1) {
		link.Send(&wire.Refuse{ID: m.ID})
		return
	}
	s.work(func() {
		defer s.relays.waiting.Release(1)
		if p := item.Value(); p.prepare(link, m.Index) == nil {
			upload(link, m, inMemory{s.cfg.Window, p.Name(m.Index)})
		} else {
			link.Send(&wire.Refuse{ID: m.ID})
		}
	})
}

// prepare returns once a piece is in the window. It tells the asker meanwhile that this node is alive.
func (p *Pieces) prepare(asker wire.Link, index int) error {
	if p.service.cfg.Window.Has(p.Name(index)) {
		return nil
	}
	p.mu.Lock()
	if p.fromRow[index] {
		p.mu.Unlock()
		return window.ErrAbsent
	}
	p.awaited[index]++
	last := p.refused[index]
	p.mu.Unlock()

	ctx, cancel := context.WithTimeout(p.service.ctx, relayPatience)
	defer cancel()
	p.service.work(func() {
		for beats := time.Tick(firstPatience / looksPerPatience); ; {
			select {
			case <-beats:
				asker.Send(&wire.Fetching{})
			case <-ctx.Done():
				return
			}
		}
	})
	err := p.service.cfg.Window.Prepare(ctx, p, index, last.peer != asker.Peer() && time.Since(last.at) < popularWithin)

	p.mu.Lock()
	defer p.mu.Unlock()
	if p.awaited[index]--; p.awaited[index] == 0 {
		delete(p.awaited, index)
	}
	if err != nil {
		p.refused[index] = refusal{asker.Peer(), time.Now()}
	}
	return err
}

// inMemory is a piece in the window, as a transport.Source.
type inMemory struct {
	window *window.Window
	name   window.Name
}

func (m inMemory) ReadChunk(offset, length int64) (chunk.Buffer, error) {
	piece, err := m.window.Peek(m.name)
	if err != nil {
		return chunk.Buffer{}, err
	}
	defer piece.Release()
	data := piece.Slice(offset-m.name.Key.Layout().Offset(m.name.Index), length)
	data.Retain()
	return data, nil
}

func (m inMemory) Midstates(int) []byte {
	piece, _ := m.window.Peek(m.name) // ReadChunk fails too.
	defer piece.Release()
	return piece.Midstates
}
