package swarm

import (
	"math"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A node at the edge of a plan may have no room in the trees. It then takes a thin share from each of several feeders. A tree is
// as slow as its busiest member, so the shares must be even, although the feeder nearest the top has every piece first.

const (
	// A feeder may be asked for feederLead more pieces than another, or for one part in feederLeadShare more.
	feederLead      = 2
	feederLeadShare = 8
)

// feeder is a member that supplies a node at the edge, and how many pieces it has been asked for.
type feeder struct {
	addr  wire.Addr
	asked int
}

func (r *route) feeds(n *neighbour) bool {
	return !n.remote && slices.ContainsFunc(r.feeders, func(f feeder) bool { return n.is(f.addr) })
}

// setFeeders replaces a release's feeders, and withdraws the requests to those that have gone.
func (s *Swarm) setFeeders(release *release, addrs []wire.Addr) {
	r := release.route
	if slices.EqualFunc(r.feeders, addrs, func(f feeder, addr wire.Addr) bool { return f.addr == addr }) {
		return
	}
	r.feeders, r.fresh = nil, nil
	for _, addr := range addrs {
		r.feeders = append(r.feeders, feeder{addr: addr})
		s.connectRelease(release, addr)
	}
	for _, n := range s.neighbours {
		for _, q := range n.requests {
			if q.route == r && !q.cancelled && (q.ahead || r.from(n) == 0) {
				s.withdraw(n, q)
			}
		}
	}
}

// askFeeders requests pieces of the feeders in turn, until each has enough work or is too far ahead of an idle one. One that is at
// work holds nobody back, since TCP may give its connection next to nothing.
func (s *Swarm) askFeeders(r *route) {
	for asked := true; asked; {
		asked = false
		links, most := make([]*neighbour, len(r.feeders)), math.MaxInt
		for i, f := range r.feeders {
			if n := s.neighbourAt(f.addr, s.Site); n != nil && s.healthy(n) {
				if links[i] = n; len(n.requests) == 0 {
					most = min(most, f.asked+max(feederLead, f.asked/feederLeadShare))
				}
			}
		}
		for i, n := range links {
			f := &r.feeders[i]
			if n == nil || f.asked >= most || !n.needsWork(1) {
				continue
			}
			if v, piece := s.picker.pickOlder(r, n, allStripes); v != nil {
				v.tell()
				s.ask(n, &request{file: v.file, piece: piece, route: r}, false)
				f.asked, asked = f.asked+1, true
			}
		}
	}
}
