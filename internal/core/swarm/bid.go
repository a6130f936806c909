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

func (k *rack) mayBid(v *view) bool {
	bids := 0
	for _, b := range k.bids {
		if b.from == v.neighbour {
			bids++
		}
	}
	return bids < bidsPerLink
}

// bidding reports whether a bid for a piece of a neighbour's has yet to be answered.
func (k *rack) bidding(n *neighbour) bool {
	return slices.ContainsFunc(k.bids, func(b *bid) bool { return b.from == n && !b.won })
}

func (k *rack) bid(from *view, piece int) {
	f := from.file
	f.entry.serial++
	k.bids = append(k.bids, &bid{file: f, piece: piece, from: from.neighbour, serial: f.entry.serial, made: k.now})
	for _, v := range f.views {
		if v.partner() {
			v.neighbour.unanswered = cmp.Or(v.neighbour.unanswered, k.now)
		}
	}
	k.promiseAgain(f, true)
}

// keepBid is called when a request is turned away with Busy. If the gateway had to bid again, it would miss the Ready.
func (k *rack) keepBid(n *neighbour, r *request) {
	if share := r.file.entry.share; r.enters && !r.cancelled && share != nil && !share.Test(uint(r.piece)) {
		k.bids = append(k.bids, &bid{file: r.file, piece: r.piece, from: n, made: k.now, won: true})
	}
}

// reviewBids finds the bids that have been won, and withdraws those that are of no more use.
func (k *rack) reviewBids() {
	k.withdrawBids(func(b *bid) bool {
		return !b.file.wants() || b.file.held.Test(uint(b.piece)) || (b.won && k.now.Sub(b.made) > k.patience()) || k.outbid(b) ||
			k.standsBy(b.file)
	})
	for _, b := range k.bids {
		awaited := func(v *view) bool { return v.partner() && v.heard < b.serial && k.sound(v.neighbour) }
		if !b.won && (k.now.Sub(b.made) > stuckAfter || !slices.ContainsFunc(b.file.views, awaited)) {
			b.won, b.made = true, k.now
			b.file.invalidatePicks()
		}
	}
}

// outbid reports whether a partner has a better right to a bid's piece: it has asked for it, or bids too and has the lower
// address. That holds for a bid that was won too, or each of two could leave the piece to the other.
func (k *rack) outbid(b *bid) bool {
	return slices.ContainsFunc(b.file.views, func(v *view) bool {
		return k.sound(v.neighbour) && slices.ContainsFunc(v.promises, func(p promise) bool {
			return p.piece == b.piece && k.now.Sub(p.since) < k.patience() && (p.firm || v.neighbour.link.Peer().Compare(k.Self) < 0)
		})
	})
}

func (k *rack) withdrawBids(match func(*bid) bool) {
	k.bids = slices.DeleteFunc(k.bids, func(b *bid) bool {
		over := match(b)
		if over {
			b.file.invalidatePicks()
			k.promiseAgain(b.file, true)
		}
		return over
	})
}

// notePromise is called when a request begins or ends.
func (k *rack) notePromise(r *request) {
	if r.enters {
		k.withdrawBids(func(b *bid) bool { return b.file == r.file && b.piece == r.piece })
		k.promiseAgain(r.file, !k.ownership.carries)
	}
}

// promiseAgain has the next Flush answer the partners' bids for a file, and tell them all if the node's own promises have changed.
func (k *rack) promiseAgain(f *file, changed bool) {
	if !f.entry.listed {
		k.promising = append(k.promising, f)
	}
	f.entry.listed, f.entry.changed = true, f.entry.changed || changed
}

func (k *rack) sendPromises() {
	for _, f := range k.promising {
		pieces, bids := k.promised(f)
		for _, v := range f.views {
			if (f.entry.changed && v.partner()) || v.answered != v.serial {
				v.tell() // Or a piece that has just come would seem neither here nor on its way.
				v.neighbour.link.Send(&wire.Bringing{Key: f.key, Pieces: pieces, Bids: bids, Serial: f.entry.serial, Heard: v.serial})
				v.answered = v.serial
			}
		}
		f.entry.listed, f.entry.changed = false, false
	}
	k.promising = nil
}

// promised returns the lists for a Bringing.
func (k *rack) promised(f *file) (pieces, bids []int) {
	for _, n := range k.neighbours {
		for _, r := range n.requests {
			if r.enters && r.file == f && !r.cancelled {
				pieces = append(pieces, r.piece)
			}
		}
	}
	for _, b := range k.bids {
		if b.file == f {
			bids = append(bids, b.piece)
		}
	}
	return pieces[:min(len(pieces), wire.MaxBringing)], bids[:min(len(bids), wire.MaxBringing)]
}

// hearBringing takes another gateway's promises, and returns the requests to cancel. Of two that ask for a piece at once, the one with the higher
// address gives way, and so does a node for which the other has stepped in.
func (k *rack) hearBringing(n *neighbour, m *wire.Bringing) (needless []*request) {
	v := n.view(m.Key)
	if v == nil || v.has == nil {
		return nil
	}
	f, yields := v.file, n.link.Peer().Compare(k.Self) < 0
	if v.serial, v.heard = m.Serial, m.Heard; v.serial != v.answered {
		k.promiseAgain(f, false)
	}
	for _, piece := range k.renewPromises(v, m) {
		if k.slowMate(n) {
			return nil
		}
		firm := slices.Contains(m.Pieces, piece)
		for _, supplier := range k.neighbours {
			for _, r := range supplier.requests {
				if r.file == f && r.piece == piece && r.enters && ((firm && yields) || k.now.Sub(r.sent) > k.patience()) {
					needless = append(needless, r)
				}
			}
		}
	}
	return needless
}

// renewPromises replaces a partner's promises, and returns those that are new, or newly firm.
func (k *rack) renewPromises(v *view, m *wire.Bringing) (fresh []int) {
	pieces := slices.Concat(m.Pieces, m.Bids)
	v.promises = slices.DeleteFunc(v.promises, func(p promise) bool {
		over := !slices.Contains(pieces, p.piece)
		if over && v.has.Test(uint(p.piece)) {
			k.timeEntry(k.now.Sub(p.since))
		} else if over {
			v.file.invalidatePicks()
		}
		return over
	})
	for _, piece := range pieces {
		next := promise{piece: piece, firm: slices.Contains(m.Pieces, piece), since: k.now}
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
