package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// maxNeighbours is a hard bound, far above what introductions lead to.
	maxNeighbours = 128

	// linger keeps an unused link for the next file of a release.
	linger = 3 * time.Second
	// stuckAfter is the least that a link may owe pieces and send nothing before others
	// are asked; see lull. After dropAfter it is closed.
	stuckAfter = time.Second
	dropAfter  = 10 * time.Second
)

// neighbour is one link, and the peer at its other end.
type neighbour struct {
	link     wire.Link
	outbound bool
	foreign  bool // in another site
	opened   time.Time
	heard    bool
	used     time.Time // when it last had a view
	traded   time.Time // when a piece was last asked of it or granted to it

	// prodded is when it was first asked to rescue this node, if it has said nothing since.
	prodded time.Time
	// owesLayer is set from a request for a layer until one comes.
	owesLayer bool

	views []*view
	turn  int // the view to ask from next

	requests []*request // unanswered, oldest first
	// pace is how long the link takes over a piece once it starts, in seconds a byte.
	pace     float64
	started  time.Time // when it could start on its oldest request
	progress int64     // link.Progress, as of moved
	moved    time.Time
	// deprioritised is until when it is asked only for what nobody else has.
	deprioritised time.Time
}

// sound reports whether the neighbour can be expected to deliver promptly.
func (s *Swarm) sound(n *neighbour) bool {
	return !n.foreign && !s.now.Before(n.deprioritised) && !s.stuck(n)
}

func (s *Swarm) stuck(n *neighbour) bool {
	if !n.heard {
		return s.now.Sub(n.opened) > 2*stuckAfter
	}
	return len(n.requests) > 0 && s.now.Sub(n.moved) > s.lull.length()
}

func (s *Swarm) neighbourOn(link wire.Link) *neighbour {
	for _, n := range s.neighbours {
		if n.link == link {
			return n
		}
	}
	return nil
}

func (s *Swarm) neighbourAt(addr wire.Addr, site string) *neighbour {
	for _, n := range s.neighbours {
		if n.link.Peer() == addr && n.link.Site() == site && (n.outbound || !n.foreign) {
			return n
		}
	}
	return nil
}

// link takes a link on, and offers on it every file that the node wants. It
// returns nil if the peer is not welcome.
func (s *Swarm) link(link wire.Link, outbound bool) *neighbour {
	if s.bans(link.Peer()) || !s.makeRoom() {
		link.Close()
		return nil
	}
	n := &neighbour{link: link, outbound: outbound, foreign: link.Site() != s.Site, opened: s.now, used: s.now, traded: s.now}
	s.neighbours = append(s.neighbours, n)
	for _, f := range s.order {
		if f.wants() && !n.foreign {
			s.offer(s.addView(n, f), true)
		}
	}
	return n
}

// makeRoom reports whether there is room for another neighbour. If need be it drops
// the one that has been idle for longest, so that squatters cannot lock others out.
func (s *Swarm) makeRoom() bool {
	if len(s.neighbours) < maxNeighbours {
		return true
	}
	idlest := slices.MinFunc(s.neighbours, func(a, b *neighbour) int { return a.traded.Compare(b.traded) })
	if s.now.Sub(idlest.traded) < linger {
		return false
	}
	s.drop(idlest)
	return true
}

func (s *Swarm) dial(addr wire.Addr, site string) *neighbour {
	if s.bans(addr) {
		return nil
	}
	return s.link(s.Host.Dial(addr, site, wire.ForPieces), true)
}

// Receive takes a message from a ForPieces link.
func (s *Swarm) Receive(link wire.Link, m wire.Message) {
	n := s.neighbourOn(link)
	if _, opens := m.(*wire.Bitfield); n == nil && opens {
		n = s.link(link, false)
	}
	if n == nil {
		link.Close()
		return
	}
	n.heard, n.prodded = true, time.Time{}
	switch m := m.(type) {
	case *wire.Bitfield:
		s.hearBitfield(n, m)
	case *wire.Decline:
		if v := n.view(m.Key); v != nil {
			s.dropView(v)
		}
	case *wire.Have:
		s.hearHave(n, m)
	case *wire.Request:
		s.serve(n, m)
	case *wire.Cancel:
		s.Host.CancelUpload(link, m.ID)
	case *wire.Refuse:
		s.refused(n, m.ID)
	case *wire.Complaint:
		if f := s.files[m.Key]; f != nil && f.held != nil && f.held.Test(uint(m.Index)) {
			s.Host.Recheck(m.Key, m.Index)
		}
	case *wire.Layer:
		s.hearLayer(n, m)
	}
}

// Closed takes the end of a ForPieces link.
func (s *Swarm) Closed(link wire.Link) {
	if n := s.neighbourOn(link); n != nil {
		s.drop(n)
	}
}

func (s *Swarm) drop(n *neighbour) {
	n.link.Close()
	for len(n.requests) > 0 {
		s.finish(n, n.requests[0], false)
	}
	for len(n.views) > 0 {
		s.dropView(n.views[0])
	}
	s.neighbours = slices.DeleteFunc(s.neighbours, func(other *neighbour) bool { return other == n })
}

// watch holds a neighbour to its deadlines.
func (s *Swarm) watch(n *neighbour) {
	if progress := n.link.Progress(); progress != n.progress || (len(n.requests) == 0 && !n.owesLayer) {
		if n.heard && !n.foreign && s.stuck(n) {
			s.falseAlarm()
		}
		s.intake.bytes += progress - n.progress
		n.progress, n.moved = progress, s.now
	}
	unused := len(n.views) == 0 && len(n.requests) == 0 && s.now.Sub(n.used) > linger
	if unused || s.now.Sub(n.moved) > dropAfter || (!n.heard && s.now.Sub(n.opened) > dropAfter) {
		s.drop(n)
		return
	}
	if !n.deprioritised.IsZero() && !s.now.Before(n.deprioritised) {
		n.deprioritised = time.Time{}
		n.moisten()
	}
	s.hedge(n)
	if len(n.requests) > 0 && len(n.views) > 0 {
		s.widen(n.views[n.turn%len(n.views)])
	}
}

// falseAlarm learns from a stuck link that has delivered again.
func (s *Swarm) falseAlarm() {
	s.lull.grow()
	if s.straggling() {
		s.choke.resume(s.now)
	}
}

// moisten has every view that depends on how sound the neighbour is looked at again.
func (n *neighbour) moisten() {
	for _, v := range n.views {
		v.file.moisten()
	}
}
