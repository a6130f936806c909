package swarm

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// A peer gets a strike for wrong data, and is banned at its third strike for one file. Strikes are at least
	// strikePause apart and are counted by file, so that an honest node has time to notice each corrupt file on its
	// disk.
	maxStrikes   = 3
	strikePause  = 2 * time.Second
	banTime      = 5 * time.Minute
	maxOffenders = 128
	// maxFilesWithStrikes is for how many different files a peer may have strikes before it is banned.
	maxFilesWithStrikes = 16
)

// offender is a peer that has sent something wrong, or nothing.
type offender struct {
	strikes map[source.Key]int
	last    time.Time
	// Links to a banned peer are refused. A suspect is reported to the coordinator but still asked; see suspect.go.
	banned, suspect bool
	// evasive is set if the suspect answers requests, but not with the pieces that it claims to have.
	evasive bool
}

func (s *Swarm) strike(addr wire.Addr, key source.Key) {
	if o := s.offenders[addr]; o != nil && s.now.Sub(o.last) < strikePause {
		return
	}
	o := s.record(addr)
	o.strikes[key]++
	if o.strikes[key] == maxStrikes || len(o.strikes) > maxFilesWithStrikes {
		s.Ban(addr)
	}
}

// record notes an offence, forgetting the oldest offender if there is no room.
func (s *Swarm) record(addr wire.Addr) *offender {
	if s.offenders[addr] == nil && len(s.offenders) == maxOffenders {
		delete(s.offenders, slices.MinFunc(s.offendersInOrder(), func(a, b wire.Addr) int {
			return s.offenders[a].last.Compare(s.offenders[b].last)
		}))
	}
	if s.offenders[addr] == nil {
		s.offenders[addr] = &offender{strikes: map[source.Key]int{}}
	}
	s.offenders[addr].last = s.now
	return s.offenders[addr]
}

func (s *Swarm) offendersInOrder() []wire.Addr {
	return slices.SortedFunc(maps.Keys(s.offenders), wire.Addr.Compare)
}

// Ban drops a peer's links, and refuses it new ones for a while.
func (s *Swarm) Ban(addr wire.Addr) {
	s.record(addr).banned = true
	for _, n := range slices.Clone(s.neighbours) {
		if n.link.Peer() == addr {
			s.drop(n)
		}
	}
}

func (s *Swarm) bans(addr wire.Addr) bool {
	return s.offenders[addr] != nil && s.offenders[addr].banned
}

// Banned returns the peers that the site should not count on for this node: those
// that it refuses, and the suspects.
func (s *Swarm) Banned() []wire.Addr {
	if len(s.offenders) == 0 {
		return nil
	}
	return slices.DeleteFunc(s.offendersInOrder(), func(addr wire.Addr) bool {
		return !s.bans(addr) && !s.offenders[addr].suspect
	})
}

// Charges divides Banned into the peers that have shown themselves faulty, and those that may only be out of reach.
func (s *Swarm) Charges() (faulty, silent []wire.Addr) {
	for _, addr := range s.Banned() {
		if o := s.offenders[addr]; o.banned || o.evasive {
			faulty = append(faulty, addr)
		} else {
			silent = append(silent, addr)
		}
	}
	return faulty, silent
}

func (s *Swarm) expireOffenders() {
	maps.DeleteFunc(s.unsettled, func(_ wire.Addr, v noProgressTimer) bool { return s.now.Sub(v.last) > banTime })
	maps.DeleteFunc(s.offenders, func(_ wire.Addr, o *offender) bool { return s.now.Sub(o.last) > banTime })
}
