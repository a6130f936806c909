package ranges

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/node/loop"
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
	// startPause spaces a request's looks at what a new stream will read.
	startPause = 5 * time.Millisecond
	// popularWithin is how soon after one machine another must ask for a piece, for a relay to fetch what it has no use for itself.
	popularWithin = 5 * time.Second
)

// relays is what a node needs to serve other streams from its window.
type relays struct {
	// files has those that local streams have lately read.
	files *ttlcache.Cache[source.Key, *Pieces]

	mu sync.Mutex
	// waiting can end the wait of each request whose piece is not here yet.
	waiting map[requestName]context.CancelFunc
}

type requestName struct {
	link wire.Link
	id   uint32
}

func newRelays() *relays {
	return &relays{
		files:   ttlcache.New(ttlcache.WithTTL[source.Key, *Pieces](window.Life), ttlcache.WithCapacity[source.Key, *Pieces](maxRelayed)),
		waiting: map[requestName]context.CancelFunc{},
	}
}

func (r *relays) offer(p *Pieces) { r.files.Set(p.key, p, ttlcache.DefaultTTL) }

func (r *relays) file(key source.Key) *Pieces {
	if item := r.files.Get(key); item != nil {
		return item.Value()
	}
	return nil
}

// beginWait returns the context of a request's wait, or nil if too many wait. The caller must then call end.
func (r *relays) beginWait(ctx context.Context, link wire.Link, id uint32) (_ context.Context, end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) == maxWaiting || r.waiting[requestName{link, id}] != nil {
		return nil, nil
	}
	ctx, r.waiting[requestName{link, id}] = context.WithTimeout(ctx, relayPatience)
	return ctx, func() { r.cancel(link, id) }
}

// cancel ends a request's wait, if it has one.
func (r *relays) cancel(link wire.Link, id uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if cancel := r.waiting[requestName{link, id}]; cancel != nil {
		cancel()
		delete(r.waiting, requestName{link, id})
	}
}

// refusal is a peer that asked for a piece in vain.
type refusal struct {
	peer wire.Addr
	at   time.Time
}

// relay answers a request from the window. The asker checks the piece, and has learnt from a holder that its caller may have the file.
func (s *Service) relay(link wire.Link, m *wire.Request) {
	if p := s.relays.file(m.Key); p != nil && s.cfg.Window.Has(p.Name(m.Index)) {
		s.world.upload(link, m, inMemory{s.cfg.Window, p.Name(m.Index)})
		return
	}
	ctx, end := s.relays.beginWait(s.ctx, link, m.ID)
	if ctx == nil {
		link.Send(&wire.Refuse{ID: m.ID})
		return
	}
	s.work(func() {
		for beats := time.Tick(firstPatience / looksPerPatience); ; {
			select {
			case <-beats:
				link.Send(&wire.Fetching{})
			case <-ctx.Done():
				return
			}
		}
	})
	s.work(func() {
		defer end()
		if name, err := s.prepare(ctx, link.Peer(), m); err == nil {
			s.world.upload(link, m, inMemory{s.cfg.Window, name})
		} else {
			link.Send(&wire.Refuse{ID: m.ID})
		}
	})
}

// prepare returns once a piece that a peer has asked for is in the window.
func (s *Service) prepare(ctx context.Context, asker wire.Addr, m *wire.Request) (window.Name, error) {
	p := s.relays.file(m.Key)
	for ; s.seats.starting() && (p == nil || !s.cfg.Window.Expects(m.Key)); p = s.relays.file(m.Key) {
		if err := loop.Sleep(ctx, startPause); err != nil {
			return window.Name{}, err
		}
	}
	if p == nil {
		return window.Name{}, window.ErrAbsent
	}
	p.mu.Lock()
	if p.awaited[m.Index]++; p.sideways[m.Index] != nil {
		p.sideways[m.Index]()
	}
	last := p.refused[m.Index]
	p.mu.Unlock()

	err := s.cfg.Window.Prepare(ctx, p, m.Index, last.peer != asker && time.Since(last.at) < popularWithin)

	p.mu.Lock()
	defer p.mu.Unlock()
	if p.awaited[m.Index]--; p.awaited[m.Index] == 0 {
		delete(p.awaited, m.Index)
	}
	if errors.Is(err, window.ErrAbsent) {
		p.refused[m.Index] = refusal{asker, time.Now()}
	}
	return p.Name(m.Index), err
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
