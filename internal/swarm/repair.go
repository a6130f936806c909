package swarm

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// layerPause spaces the requests for a layer.
	layerPause = time.Second

	// A peer is shunned at its third strike. Strikes are spaced, so that an honest
	// node with a rotten disk has time to find that out.
	maxStrikes  = 3
	strikePause = 2 * time.Second
	shunTime    = 5 * time.Minute
)

// repair is the way back from a wrong digest: take a sealed neighbour's piece
// hashes, drop the pieces that differ, and get those from sealed neighbours. The
// guide is not trusted; the digest is checked again afterwards.
type repair struct {
	guide  wire.Link // whose layer was last asked for
	asked  time.Time
	guided bool // its layer has been adopted
}

func (s *Swarm) pursueRepair(f *file) {
	r := &f.repair
	if f.state != wire.Doubted && !r.guided {
		return
	}
	guides := slices.DeleteFunc(slices.Clone(f.views), func(v *view) bool { return !v.sealed || !v.wanted() })
	switch {
	case len(guides) == 0 && r.guided:
		r.guided = false
		f.moisten()
	case len(guides) > 0 && !r.guided && s.now.Sub(r.asked) > layerPause:
		r.guide, r.asked = guides[s.Rand.IntN(len(guides))].neighbour.link, s.now
		r.guide.Send(&wire.Layer{Key: f.key})
	}
}

func (s *Swarm) hearLayer(n *neighbour, m *wire.Layer) {
	f := s.files[m.Key]
	switch {
	case f == nil:
	case len(m.Hashes) == 0 && f.state == wire.Sealed:
		s.Host.SendLayer(n.link, f.key)
	case len(m.Hashes) > 0 && f.state == wire.Doubted && f.repair.guide == n.link && !f.repair.guided:
		f.repair.guided = true
		s.Host.Adopt(f.key, m.Hashes)
	}
}

// reviewRepair takes the verdict on a file that was under repair.
func (s *Swarm) reviewRepair(f *file) {
	if f.state == wire.Partial {
		return
	}
	if f.state == wire.Doubted && f.repair.guided {
		s.strike(f.repair.guide.Peer())
	}
	f.repair.guided = false
	s.pursueRepair(f)
}

// offender is a peer that has sent something wrong.
type offender struct {
	strikes int
	last    time.Time
}

func (s *Swarm) strike(addr wire.Addr) {
	o := s.offenders[addr]
	switch {
	case o == nil && len(s.offenders) < maxNeighbours:
		s.offenders[addr] = &offender{strikes: 1, last: s.now}
	case o == nil || s.now.Sub(o.last) < strikePause:
	case o.strikes+1 < maxStrikes:
		o.strikes, o.last = o.strikes+1, s.now
	default:
		s.shun(addr)
	}
}

func (s *Swarm) shun(addr wire.Addr) {
	if s.offenders[addr] != nil || len(s.offenders) < maxNeighbours {
		s.offenders[addr] = &offender{strikes: maxStrikes, last: s.now}
	}
	for _, n := range slices.Clone(s.neighbours) {
		if n.link.Peer() == addr {
			s.drop(n)
		}
	}
}

func (s *Swarm) shuns(addr wire.Addr) bool {
	return s.offenders[addr] != nil && s.offenders[addr].strikes == maxStrikes
}

// Shunned returns the peers that this node will have nothing to do with.
func (s *Swarm) Shunned() []wire.Addr {
	if len(s.offenders) == 0 {
		return nil
	}
	addrs := slices.SortedFunc(maps.Keys(s.offenders), wire.Addr.Compare)
	return slices.DeleteFunc(addrs, func(addr wire.Addr) bool { return !s.shuns(addr) })
}

func (s *Swarm) forgive() {
	maps.DeleteFunc(s.offenders, func(_ wire.Addr, o *offender) bool { return s.now.Sub(o.last) > shunTime })
}
