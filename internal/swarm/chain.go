package swarm

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// credit is how many pieces one standing request is good for. Two are kept open.
const credit = 128

// upstream is the link on which a file's predecessor pushes it.
type upstream struct {
	link     wire.Link
	received int
}

// downstream is a link on which this node pushes a file, in order of arrival.
type downstream struct {
	link   wire.Link
	id     uint32
	credit int
	has    *bitset.BitSet // what the other end holds, or has been sent
	queue  []int
}

// follow makes a peer the file's only supplier.
func (s *Swarm) follow(f *file, addr wire.Addr) {
	if f.upstream != nil && f.upstream.link.Peer() == addr {
		return
	}
	f.unfollow()
	f.upstream = &upstream{link: s.Host.Dial(addr, s.Site, wire.ForPieces)}
	f.subscribe()
}

func (f *file) unfollow() {
	if f.upstream != nil {
		f.upstream.link.Close()
		f.upstream = nil
	}
}

func (f *file) subscribe() {
	if f.upstream != nil && f.held != nil {
		f.upstream.link.Send(&wire.Request{Key: f.key, OrAny: true, Credit: 2 * credit, Held: wire.Pack(f.held)})
	}
}

// rechain follows up a change other than a gained piece.
func (s *Swarm) rechain(f *file) {
	// A new link starts from what the disk really holds.
	if f.upstream != nil && (!f.wants() || f.upstream.received > 0) {
		f.unfollow()
	}
	f.subscribe()
	for _, d := range f.downstreams {
		s.refill(f, d)
	}
}

func (s *Swarm) refill(f *file, d *downstream) {
	if d.queue = nil; f.held != nil {
		for piece := range f.held.Difference(d.has).EachSet() {
			d.queue = append(d.queue, int(piece))
		}
	}
	s.push(f, d)
}

func (s *Swarm) push(f *file, d *downstream) {
	for ; d.credit > 0 && len(d.queue) > 0; d.queue = d.queue[1:] {
		if piece := d.queue[0]; !d.has.Test(uint(piece)) {
			d.has.Set(uint(piece))
			d.credit--
			s.Host.Upload(d.link, d.id, f.key, piece)
		}
	}
}

func (s *Swarm) forward(f *file, piece int) {
	for _, d := range f.downstreams {
		d.queue = append(d.queue, piece)
		s.push(f, d)
	}
}

// pushed takes a piece from the file's predecessor.
func (f *file) pushed(outcome Outcome) {
	if f.upstream.received++; outcome == Wrong {
		f.unfollow()
	} else if f.upstream.received%credit == 0 {
		f.upstream.link.Send(&wire.Request{Key: f.key, OrAny: true, Credit: credit})
	}
}

func (f *file) downstreamOn(link wire.Link) *downstream {
	if i := slices.IndexFunc(f.downstreams, func(d *downstream) bool { return d.link == link }); i >= 0 {
		return f.downstreams[i]
	}
	return nil
}

// hearChain takes a message, and reports whether it belonged to a chain.
func (s *Swarm) hearChain(link wire.Link, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Request:
		if m.Credit > 0 {
			s.hearCredit(link, m)
			return true
		}
	case *wire.Have:
		if f := s.files[m.Key]; f != nil && f.downstreamOn(link) != nil {
			for _, piece := range m.Pieces {
				f.downstreamOn(link).has.Set(uint(piece))
			}
			return true
		}
	}
	return false
}

func (s *Swarm) hearCredit(link wire.Link, m *wire.Request) {
	s.Summon(m.Key)
	f := s.files[m.Key]
	if f == nil || link.Site() != s.Site || len(f.downstreams) == maxNeighbours {
		link.Close()
		return
	}
	d := f.downstreamOn(link)
	if d == nil {
		d = &downstream{link: link, id: m.ID, has: m.Held.Unpack(f.layout.Pieces())}
		f.downstreams = append(f.downstreams, d)
		s.refill(f, d)
	}
	d.credit = min(d.credit+min(m.Credit, 2*credit), 2*credit)
	s.push(f, d)
}

func (s *Swarm) closedChain(link wire.Link) {
	for _, f := range s.order {
		if f.upstream != nil && f.upstream.link == link {
			f.upstream = nil
		}
		f.downstreams = slices.DeleteFunc(f.downstreams, func(d *downstream) bool { return d.link == link })
	}
}
