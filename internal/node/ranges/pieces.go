package ranges

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/node/window"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// ErrFalseHolder means that the pieces which a holder has described do not add up to the file's digest.
var ErrFalseHolder = errcode.New(errcode.Corrupt, "the file is not what its holder said; look for a faulty node")

// Pieces fetches whole pieces of a file for the window, from relays and from holders. It implements [window.Source].
//
// If the file has an origin, its piece hashes are only a holder's word. So each piece must also lead the file's SHA-256 from its own
// start to that of the next piece, and the last one to the digest. Whoever has read every piece has then checked the digest, in any order.
type Pieces struct {
	*File
	seat *Seat
	// states has the state of the file's SHA-256 before each piece, and then the digest. It is nil if the listing's root proves the pieces.
	states []manifest.Hash
	proof  manifest.Hash

	mu sync.Mutex // guards what follows
	// Awaited counts the peers that wait here for each piece. Sideways can end the request for each piece that is being asked of a relay which
	// could in turn wait for this machine; see rows.Route. No piece is in both.
	awaited  map[int]int
	sideways map[int]context.CancelFunc
	// refused has the last peer that was refused each piece.
	refused map[int]refusal
}

// Pieces prepares to read the file through the window, with the machines around a seat. Proven says that the piece hashes need no
// check against a digest.
func (f *File) Pieces(ctx context.Context, seat *Seat, proven bool) (*Pieces, error) {
	p := &Pieces{File: f, seat: seat, awaited: map[int]int{}, sideways: map[int]context.CancelFunc{}, refused: map[int]refusal{}}
	if !proven {
		q := func(id uint32) wire.Message { return &wire.LayerRequest{ID: id, Key: f.key, Starts: true} }
		r, err := f.ask(ctx, q, 0, func(holder *peer, r reply) error {
			whole := len(r.hashes) == len(f.layer) && !slices.Contains(r.hashes, manifest.Hash{})
			return f.judge(holder, 0, whole && r.hashes[0] == manifest.Hash(sha256x.Initial()))
		})
		if err != nil {
			return nil, err
		}
		if p.states = slices.Concat(r.hashes, []manifest.Hash{f.digest}); f.key.Kind == source.SHA256 {
			p.states[len(f.layer)] = f.key.Digest
		}
	}
	sum := sha256.New()
	for _, hash := range slices.Concat(f.layer, p.states) {
		sum.Write(hash[:])
	}
	p.proof = manifest.Hash(sum.Sum(nil))
	f.service.relays.offer(p)
	return p, nil
}

// Name implements window.Source.
func (p *Pieces) Name(index int) window.Name {
	return window.Name{Key: p.key, Index: index, Proof: p.proof}
}

// InStripe implements window.Source.
func (p *Pieces) InStripe(index int) bool { return p.seat.inStripe(p.key, index) }

// InCompany implements window.Source.
func (p *Pieces) InCompany() bool { return p.seat.inCompany.Load() }

// Fetch implements window.Source. It tries the piece's relays, and then the holders.
func (p *Pieces) Fetch(ctx context.Context, index int, order uint64) (window.Piece, error) {
	p.service.relays.offer(p)
	var tried []wire.Addr
	for ctx.Err() == nil {
		relay, r, reroute := p.fromRelay(ctx, index, order, tried)
		if !relay.IsValid() {
			r = p.fromHolders(ctx, index, order, reroute)
		}
		switch {
		case r.err == nil:
			return p.accept(index, r)
		case errors.Is(r.err, errRerouted):
		case relay.IsValid():
			tried = append(tried, relay)
		default:
			return window.Piece{}, r.err
		}
	}
	return window.Piece{}, ctx.Err()
}

func (p *Pieces) ticket(index int, order uint64, from []wire.Addr, site string) *ticket {
	t := &ticket{request: wire.Request{Key: p.key, Index: index, Midstates: p.states != nil}, order: order, from: from, site: site}
	if p.states != nil {
		t.start = sha256x.State(p.states[index])
	}
	return t
}

// fromRelay asks the next relay for a piece, and returns which. If none is left it returns the zero address, and a channel that is
// closed once that may have changed.
func (p *Pieces) fromRelay(ctx context.Context, index int, order uint64, tried []wire.Addr) (wire.Addr, reply, <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.mu.Lock()
	relay, sideways, reroute := p.seat.nextRelay(p.key, index, p.awaited[index] > 0, tried)
	if sideways {
		p.sideways[index] = cancel
	}
	p.mu.Unlock()
	if !relay.IsValid() {
		return relay, reply{}, reroute
	}
	t := p.ticket(index, order, []wire.Addr{relay}, "")
	t.request.Relay = true
	_, r := p.service.callForPiece(ctx, t, firstPatience, reroute)
	p.mu.Lock()
	delete(p.sideways, index)
	p.mu.Unlock()
	switch {
	case errors.Is(r.err, context.Canceled):
		r.err = errRerouted
	case r.err == nil && r.hash != p.layer[index]:
		r.release()
		r = reply{err: errWrong}
	case r.err == nil:
		p.service.cfg.Counted(t.length(), false)
	}
	return relay, r, nil
}

func (p *Pieces) fromHolders(ctx context.Context, index int, order uint64, reroute <-chan struct{}) reply {
	r, err := p.tryHolders(ctx, func(holders []wire.Addr, site string, patience time.Duration) (wire.Addr, reply) {
		t := p.ticket(index, order, holders, site)
		if err := p.awaitLeave(ctx, site, t.length()); err != nil {
			return wire.Addr{}, reply{err: err}
		}
		holder, r := p.service.callForPiece(ctx, t, patience, reroute)
		if holder == nil {
			return wire.Addr{}, r
		}
		if r.err == nil {
			p.service.cfg.Counted(t.length(), site != "")
			r.err = p.judge(holder, index, r.hash == p.layer[index])
		}
		return holder.addr, r
	})
	r.err = err
	return r
}

// accept returns a piece that has the right hash, if it is also a link in the chain of the file's SHA-256.
func (p *Pieces) accept(index int, r reply) (window.Piece, error) {
	if p.states != nil && manifest.Hash(r.end) != p.states[index+1] {
		r.release()
		return window.Piece{}, ErrFalseHolder
	}
	return r.piece, nil
}
