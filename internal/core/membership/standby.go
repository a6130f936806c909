package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// standby is a dialer with a few links ready to the next coordinator. On a congested network a handshake can take seconds, and
// a leader's whole group would wait for two in a row: that of its own session, and that of its trunk.
type standby struct {
	wire.Dialer
	links   []wire.Link
	checked time.Time
}

// Dial implements wire.Dialer.
func (s *standby) Dial(peer wire.Addr, site string, purpose wire.Purpose) wire.Link {
	if len(s.links) == 0 || s.links[0].Peer() != peer {
		return s.Dialer.Dial(peer, site, purpose)
	}
	link := s.links[0]
	s.links = s.links[1:]
	return link
}

// tendStandby has a leader keep those links, and any other node none.
func (e *Election) tendStandby(now time.Time) {
	s := e.standby
	if e.search != nil || now.Sub(s.checked) < standbyPause {
		return
	}
	s.checked = now
	var heir wire.Addr
	if len(e.leadership.channels) > 0 && e.SiteSize() > e.cfg.crowd() {
		heir = e.Successor()
	}
	s.links = slices.DeleteFunc(s.links, func(link wire.Link) bool {
		useless := link.Peer() != heir || !link.Delivery().Established
		if useless {
			link.Close()
		}
		return useless
	})
	for heir.IsValid() && heir != e.cfg.Self && len(s.links) < standbyLinks {
		s.links = append(s.links, s.Dialer.Dial(heir, e.cfg.Name, wire.ForSite))
	}
}

// outvoted reports whether this node is next in line, and others have come to ask for its coordinator, which is late. It then
// allows nothing for jitter, since the whole site waits for it.
func (e *Election) outvoted(now time.Time) bool {
	return e.session.overdue && len(e.askers.serials) >= heirs && e.session.quiet(now) > silenceTimeout(e.Interval()) &&
		e.Successor() == e.cfg.Self
}
