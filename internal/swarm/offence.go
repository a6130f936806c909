package swarm

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// A peer is shunned at its third strike. Strikes are spaced, so that an honest
	// node with a rotten disk has time to find that out.
	maxStrikes   = 3
	strikePause  = 2 * time.Second
	shunTime     = 5 * time.Minute
	maxOffenders = 128
)

// offender is a peer that has sent something wrong.
type offender struct {
	strikes int
	last    time.Time
}

func (s *Swarm) strike(addr wire.Addr) {
	o := s.offenders[addr]
	switch {
	case o == nil:
		s.record(addr, 1)
	case s.now.Sub(o.last) < strikePause:
	case o.strikes+1 < maxStrikes:
		s.record(addr, o.strikes+1)
	default:
		s.Shun(addr)
	}
}

// record notes an offence, forgetting the oldest offender if there is no room.
func (s *Swarm) record(addr wire.Addr, strikes int) {
	if s.offenders[addr] == nil && len(s.offenders) == maxOffenders {
		delete(s.offenders, slices.MinFunc(s.offendersInOrder(), func(a, b wire.Addr) int {
			return s.offenders[a].last.Compare(s.offenders[b].last)
		}))
	}
	s.offenders[addr] = &offender{strikes: strikes, last: s.now}
}

func (s *Swarm) offendersInOrder() []wire.Addr {
	return slices.SortedFunc(maps.Keys(s.offenders), wire.Addr.Compare)
}

// Shun drops a peer's links, and refuses it new ones for a while.
func (s *Swarm) Shun(addr wire.Addr) {
	s.record(addr, maxStrikes)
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
	return slices.DeleteFunc(s.offendersInOrder(), func(addr wire.Addr) bool { return !s.shuns(addr) })
}

func (s *Swarm) forgive() {
	maps.DeleteFunc(s.offenders, func(_ wire.Addr, o *offender) bool { return s.now.Sub(o.last) > shunTime })
}

// vigil is how long a file has waited on one peer since it last gained a piece.
type vigil struct {
	waited time.Duration
	last   time.Time
}

// await notes that a file is at a standstill, and that a peer is said to have what
// it needs. A holder that the coordinator hears but that gives nothing would stop
// the site for ever, so after DeadAfter it counts as dead like a silent one.
func (s *Swarm) await(f *file, addr wire.Addr) {
	// Longer gaps are time in which the peer was not being asked.
	const maxGap = 2 * time.Second
	v, known := f.vigils[addr]
	if known {
		v.waited += min(s.now.Sub(v.last), maxGap)
	}
	switch v.last = s.now; {
	case v.waited > s.DeadAfter:
		delete(f.vigils, addr)
		s.Shun(addr)
	case known || len(f.vigils) < maxOffenders:
		f.vigils[addr] = v
	}
}
