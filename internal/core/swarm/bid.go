package swarm

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file has what the gateways of a rack say to each other; see rack.go.

// bidsPerLink bounds the bids for the pieces of one neighbour, so that a gateway takes on only what it can soon ask for.
const bidsPerLink = 2

// bid is for a piece of another gateway's share. It lasts until a request for the piece is accepted.
type bid struct {
	file   *file
	piece  int
	from   *neighbour
	serial uint32
	made   time.Time
	// won is set once every sound partner has answered, and none has a better right to the piece.
	won bool
}

func (s *Swarm) mayBid(v *view) bool {
	bids := 0
	for _, b := range s.bids {
		if b.from == v.neighbour {
			bids++
		}
	}
	return bids < bidsPerLink
}

// bidding reports whether a bid for a piece of a neighbour's has yet to be answered.
func (s *Swarm) bidding(n *neighbour) bool {
	return slices.ContainsFunc(s.bids, func(b *bid) bool { return b.from == n && !b.won })
}

func (s *Swarm) bid(from *view, piece int) {
	f := from.file
	f.entry.serial++
	s.bids = append(s.bids, &bid{file: f, piece: piece, from: from.neighbour, serial: f.entry.serial, made: s.now})
	for _, v := range f.views {
		if v.partner() {
			v.neighbour.unanswered = cmp.Or(v.neighbour.unanswered, s.now)
		}
	}
	s.promiseAgain(f, true)
}

// keepBid is called when a request is turned away with Busy. If the gateway had to bid again, it would miss the Ready.
func (s *Swarm) keepBid(n *neighbour, r *request) {
	if share := r.file.entry.share; r.enters && !r.cancelled && share != nil && !share.Test(uint(r.piece)) {
		s.bids = append(s.bids, &bid{file: r.file, piece: r.piece, from: n, made: s.now, won: true})
	}
}

// reviewBids finds the bids that have been won, and withdraws those that are of no more use.
func (s *Swarm) reviewBids() {
	s.withdrawBids(func(b *bid) bool {
		return !b.file.wants() || b.file.held.Test(uint(b.piece)) || (b.won && s.now.Sub(b.made) > s.patience()) || s.outbid(b)
	})
	for _, b := range s.bids {
		awaited := func(v *view) bool { return v.partner() && v.heard < b.serial && s.sound(v.neighbour) }
		if !b.won && (s.now.Sub(b.made) > stuckAfter || !slices.ContainsFunc(b.file.views, awaited)) {
			b.won, b.made = true, s.now
			b.file.invalidatePicks()
		}
	}
}

// outbid reports whether a partner has a better right to a bid's piece: it has asked for it, or bids too and has the lower
// address. That holds for a bid that was won too, or each of two could leave the piece to the other.
func (s *Swarm) outbid(b *bid) bool {
	return slices.ContainsFunc(b.file.views, func(v *view) bool {
		return s.sound(v.neighbour) && slices.ContainsFunc(v.promises, func(p promise) bool {
			return p.piece == b.piece && s.now.Sub(p.since) < s.patience() && (p.firm || v.neighbour.link.Peer().Compare(s.Self) < 0)
		})
	})
}

func (s *Swarm) withdrawBids(match func(*bid) bool) {
	s.bids = slices.DeleteFunc(s.bids, func(b *bid) bool {
		over := match(b)
		if over {
			b.file.invalidatePicks()
			s.promiseAgain(b.file, true)
		}
		return over
	})
}

// notePromise is called when a request begins or ends.
func (s *Swarm) notePromise(r *request) {
	if r.enters {
		s.withdrawBids(func(b *bid) bool { return b.file == r.file && b.piece == r.piece })
		s.promiseAgain(r.file, true)
	}
}

// promiseAgain has the next Flush answer the partners' bids for a file, and tell them all if the node's own promises have changed.
func (s *Swarm) promiseAgain(f *file, changed bool) {
	if !f.entry.listed {
		s.promising = append(s.promising, f)
	}
	f.entry.listed, f.entry.changed = true, f.entry.changed || changed
}

func (s *Swarm) sendPromises() {
	for _, f := range s.promising {
		pieces, bids := s.promised(f)
		for _, v := range f.views {
			if (f.entry.changed && v.partner()) || v.answered != v.serial {
				v.tell() // Or a piece that has just come would seem neither here nor on its way.
				v.neighbour.link.Send(&wire.Bringing{Key: f.key, Pieces: pieces, Bids: bids, Serial: f.entry.serial, Heard: v.serial})
				v.answered = v.serial
			}
		}
		f.entry.listed, f.entry.changed = false, false
	}
	s.promising = nil
}

// promised returns the lists for a Bringing.
func (s *Swarm) promised(f *file) (pieces, bids []int) {
	for _, n := range s.neighbours {
		for _, r := range n.requests {
			if r.enters && r.file == f && !r.cancelled {
				pieces = append(pieces, r.piece)
			}
		}
	}
	for _, b := range s.bids {
		if b.file == f {
			bids = append(bids, b.piece)
		}
	}
	return pieces[:min(len(pieces), wire.MaxBringing)], bids[:min(len(bids), wire.MaxBringing)]
}

// hearBringing takes another gateway's promises. Of two that ask for a piece at once, the one with the higher
// address gives way, and so does a node for which the other has stepped in.
func (s *Swarm) hearBringing(n *neighbour, m *wire.Bringing) {
	v := n.view(m.Key)
	if v == nil || v.has == nil {
		return
	}
	f, yields := v.file, n.link.Peer().Compare(s.Self) < 0
	if v.serial, v.heard = m.Serial, m.Heard; v.serial != v.answered {
		s.promiseAgain(f, false)
	}
	for _, piece := range s.renewPromises(v, m) {
		if s.slowMate(n) {
			return
		}
		firm := slices.Contains(m.Pieces, piece)
		s.cancel(func(r *request) bool {
			return r.file == f && r.piece == piece && r.enters && ((firm && yields) || s.now.Sub(r.sent) > s.patience())
		})
	}
}

// renewPromises replaces a partner's promises, and returns those that are new, or newly firm.
func (s *Swarm) renewPromises(v *view, m *wire.Bringing) (fresh []int) {
	pieces := slices.Concat(m.Pieces, m.Bids)
	v.promises = slices.DeleteFunc(v.promises, func(p promise) bool {
		over := !slices.Contains(pieces, p.piece)
		if over && v.has.Test(uint(p.piece)) {
			s.timeEntry(s.now.Sub(p.since))
		} else if over {
			v.file.invalidatePicks()
		}
		return over
	})
	for _, piece := range pieces {
		next := promise{piece: piece, firm: slices.Contains(m.Pieces, piece), since: s.now}
		switch i := slices.IndexFunc(v.promises, func(p promise) bool { return p.piece == piece }); {
		case i < 0:
			v.promises = append(v.promises, next)
		case next.firm && !v.promises[i].firm:
			v.promises[i] = next
		default:
			v.promises[i].firm = next.firm
			continue
		}
		fresh = append(fresh, piece)
	}
	return fresh
}
