package swarm

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file has a parent's side of a plan. A child asks for the next few pieces of a stripe before the parent has them, and
// the parent parks those requests. Otherwise each hop would wait for a Have and a Request, which queue behind data on
// full links.

// child is what a node keeps of a neighbour that takes stripes from it.
type child struct {
	// follows, early and atEdge are as in wire.Follows.
	follows, early stripeSet
	atEdge         bool
	lag            lagWatch
	// parked are the requests for pieces that the node lacks, and wants.
	parked []*wire.Request
}

func (n *neighbour) hearFollows(m *wire.Follows) {
	n.follows, n.early, n.atEdge, n.lag.ticks = stripeSet(m.Stripes), stripeSet(m.Early), m.Edge, nil
}

// canAnswer reports whether a loaded file has the piece for a request.
func (f *file) canAnswer(m *wire.Request) bool {
	return f.held.Test(uint(m.Index)) || (m.Relayed && f.arriving.Test(uint(m.Index)))
}

// park keeps a request until its piece comes, and reports whether it did. A piece that was announced as it began to arrive, and
// was then broken off, may come only at the end. A request for that must be refused, or it would fill the child's window.
func (n *neighbour) park(f *file, m *wire.Request) bool {
	expected := m.Ahead || f.arriving.Test(uint(m.Index))
	if f.canAnswer(m) && m.Planned {
		n.lag.granted += f.layout.Length(m.Index) - m.Offset
	}
	if f.canAnswer(m) || !m.Planned || !expected || !f.wants() || len(n.parked) >= maxPlanned {
		return false
	}
	n.parked = append(n.parked, m)
	return true
}

// unpark removes the parked requests that match, and returns them.
func (n *neighbour) unpark(match func(*wire.Request) bool) (requests []*wire.Request) {
	n.parked = slices.DeleteFunc(n.parked, func(m *wire.Request) bool {
		if match(m) {
			requests = append(requests, m)
		}
		return match(m)
	})
	return requests
}

func (n *neighbour) refuseParked(match func(*wire.Request) bool) {
	for _, m := range n.unpark(match) {
		n.link.Send(&wire.Refuse{ID: m.ID})
	}
}

// serveParked is called when a piece has begun to arrive, and when it is held.
func (s *Swarm) serveParked(f *file, piece int) {
	for _, n := range s.neighbours {
		for _, m := range n.unpark(func(m *wire.Request) bool { return m.Index == piece && m.Key == f.key }) {
			s.serve(n, m)
		}
	}
}

// Relaying offers a piece that has begun to arrive to the children that will relay it too.
func (s *Swarm) Relaying(link wire.Link, piece *wire.Piece) {
	var r *request
	if n := s.neighbourOn(link); n != nil {
		r = n.request(piece.ID)
	}
	if r == nil || r.cancelled || r.route == nil {
		s.Host.StopRelaying(piece.Key, piece.Index)
		return
	}
	r.file.arriving.Set(uint(r.piece))
	for _, v := range r.file.views {
		if v.neighbour.early.has(r.piece) && v.wants && !v.has.Test(uint(r.piece)) {
			v.neighbour.link.Send(&wire.Have{Key: piece.Key, Pieces: []int{r.piece}})
		}
	}
	s.serveParked(r.file, r.piece)
}

// stopRelaying is called when a request ends, or is withdrawn.
func (s *Swarm) stopRelaying(r *request, delivered bool) {
	if r.route != nil && !r.cancelled && r.file.arriving.Test(uint(r.piece)) {
		r.file.arriving.Clear(uint(r.piece))
		s.Host.StopRelaying(r.file.key, r.piece)
		for _, n := range s.neighbours {
			n.refuseParked(func(m *wire.Request) bool { return !delivered && m.Index == r.piece && m.Key == r.file.key })
		}
	}
}
