package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// neighbourhood is what all the parts of a swarm share.
type neighbourhood struct {
	Config
	now        time.Time
	rackID     uint32 // as in wire.Bitfield
	neighbours []*neighbour
	// urgent is set if the coordinator should have a report at once.
	urgent bool
}

// neighbour is one link, and the peer at its other end.
type neighbour struct {
	link     wire.Link
	outbound bool
	remote   bool // in another site
	outside  bool // in the same site, but not in the rack that this node is in
	partner  bool // has been a gateway of this node's rack
	twin     bool // opened, by either end, beside another link to the same peer
	opened   time.Time
	heard    bool
	used     time.Time // when it last had a view
	traded   time.Time // when a piece was last asked of it or granted to it

	// rescueAskedAt is when it was first approached as a rescuer, or zero if it has sent anything since.
	rescueAskedAt time.Time
	// unanswered is when it was first sent a bid, or zero if it has sent anything since.
	unanswered time.Time
	// owesLayer is set while a request for a file's piece hashes is unanswered.
	owesLayer bool

	views  []*view
	viewOf map[source.Key]*view // the same, by file
	turn   int                  // the view to ask from next

	// These are the neighbour's verdict on its own uplink, and told what it last heard of this node's.
	slow, proven, hoards, carries bool
	told                          wire.Uplink

	downloader
	uploader
	child
}

func (n *neighbour) is(addr wire.Addr) bool { return n.link.Peer() == addr }

// healthy reports whether the neighbour can be expected to deliver promptly.
func (h *neighbourhood) healthy(n *neighbour) bool {
	return !n.remote && !h.now.Before(n.deprioritised) && !h.stuck(n)
}

// stuck reports whether the neighbour owes an answer or data, and has sent none for too long.
func (h *neighbourhood) stuck(n *neighbour) bool {
	if !n.heard {
		return h.now.Sub(n.opened) > 2*stuckAfter
	}
	return len(n.requests) > 0 && h.now.Sub(n.moved) > stuckAfter
}

func (h *neighbourhood) neighbourOn(link wire.Link) *neighbour {
	for _, n := range h.neighbours {
		if n.link == link {
			return n
		}
	}
	return nil
}

func (h *neighbourhood) neighbourAt(addr wire.Addr, site string) *neighbour {
	for _, n := range h.neighbours {
		if n.link.Peer() == addr && n.link.Site() == site && (n.outbound || !n.remote) {
			return n
		}
	}
	return nil
}

// link adds a neighbour, and sends it a bitfield for every file that the node wants. It closes the link and returns nil
// if the peer is banned or there is no room.
func (s *Swarm) link(link wire.Link, outbound bool) *neighbour {
	if s.bans(link.Peer()) || !s.makeRoom() {
		link.Close()
		return nil
	}
	n := &neighbour{
		link: link, outbound: outbound, remote: link.Site() != s.Site, opened: s.now, used: s.now, traded: s.now,
		viewOf: map[source.Key]*view{},
	}
	n.twin = !n.remote && s.neighbourAt(link.Peer(), s.Site) != nil
	s.neighbours = append(s.neighbours, n)
	for _, f := range s.order {
		if f.wants() && !n.remote {
			s.offer(s.addView(n, f), true)
		}
	}
	return n
}

// makeRoom reports whether there is room for another neighbour. If need be it drops the one that has been idle for
// longest, so that idle connections cannot lock others out. It never interrupts a transfer for that.
func (s *Swarm) makeRoom() bool {
	if len(s.neighbours) < maxNeighbours {
		return true
	}
	var idlest *neighbour
	for _, n := range s.neighbours {
		active := len(n.requests) > 0 || (n.uploading && s.now.Sub(n.uploadMoved) < dropAfter)
		if !active && (idlest == nil || n.traded.Before(idlest.traded)) {
			idlest = n
		}
	}
	if idlest == nil || s.now.Sub(idlest.traded) < linger {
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
	n.heard = true
	n.rescueAskedAt, n.unanswered = time.Time{}, time.Time{}
	switch m := m.(type) {
	case *wire.Bitfield:
		s.hearBitfield(n, m)
	case *wire.Decline:
		if v := n.view(m.Key); v != nil {
			s.dropView(v)
		}
	case *wire.Have:
		s.hearHave(n, m)
	case *wire.Follows:
		n.hearFollows(m)
	case *wire.Bringing:
		for _, r := range s.rack.hearBringing(n, m) {
			s.cancel(func(other *request) bool { return other == r })
		}
	case *wire.Exported:
		s.rack.hearExported(n, s.files[m.Key], m)
	case *wire.Request:
		s.serve(n, m)
	case *wire.Cancel:
		n.refuseParked(func(parked *wire.Request) bool { return parked.ID == m.ID })
		s.Host.CancelUpload(link, m.ID)
	case *wire.Refuse:
		s.refused(n, m)
	case *wire.Busy:
		s.hearBusy(n, m)
	case *wire.Ready:
		n.invitation = m
	case *wire.Pass:
		n.invited = false
		n.queued = time.Time{}
	case *wire.Uplink:
		n.hearUplink(m)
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
	if !n.outside && !n.remote && n.heard {
		s.rack.mateLost = s.now
	}
	for len(n.requests) > 0 {
		s.finish(n, n.requests[0], false)
	}
	for len(n.views) > 0 {
		s.dropView(n.views[0])
	}
	s.neighbours = slices.DeleteFunc(s.neighbours, func(other *neighbour) bool { return other == n })
	if oldest := s.neighbourAt(n.link.Peer(), s.Site); oldest != nil {
		oldest.twin = false
	}
}

// watch does one tick's work for a neighbour. It drops a link that is unused or silent, and otherwise deals with
// late transfers.
func (s *Swarm) watch(n *neighbour) {
	s.down.timeTransfers(n)
	if len(n.requests) == 0 && !n.owesLayer {
		n.moved = s.now
	}
	unused := len(n.views) == 0 && len(n.requests) == 0 && s.now.Sub(n.used) > linger
	silent := s.now.Sub(n.moved) > dropAfter || (!n.heard && s.now.Sub(n.opened) > dropAfter)
	// Data that the network takes no more of would make the uplink seem clogged until TCP gives up, many minutes later.
	unreachable := n.delivery.Backlogged && s.now.Sub(n.uploadMoved) > dropAfter
	if unused || silent || unreachable {
		s.drop(n)
		return
	}
	if !n.deprioritised.IsZero() && !s.now.Before(n.deprioritised) {
		n.deprioritised = time.Time{}
		n.invalidatePicks()
	}
	s.moveLateTransfers(n)
}

// invalidatePicks makes the next pick search all of the neighbour's files again. Call it when the neighbour's health
// changes, since that affects what is requested from the others too.
func (n *neighbour) invalidatePicks() {
	for _, v := range n.views {
		v.file.invalidatePicks()
	}
}
