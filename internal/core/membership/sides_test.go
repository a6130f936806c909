package membership_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
)

const shortGiveUpAfter = 14 * time.Second

// These are the random histories with the rules of minority.go on. A site may then have several sides that use the origin, but each
// beyond the first must come from a group that was large enough, and had waited long enough.
func TestEverySecondSideOfARandomHistoryWasAllowedToGoOn(t *testing.T) {
	t.Parallel()
	secessions := 0
	for seed := *firstHistory; seed < *firstHistory+2**histories; seed++ {
		s := newSides(seed)
		if err := s.run(); err != nil {
			t.Errorf("seed %d: %v, after %s", seed, err, strings.Join(s.log, "; "))
		}
		secessions += len(s.judged)
	}
	if t.Logf("%d groups went on", secessions); secessions == 0 {
		t.Error("that is too few to show anything")
	}
}

// sides judges a history by who runs, who reaches whom, and what the disks list. From the nodes it takes only that a group has gone on.
type sides struct {
	*history
	contacts map[[2]*node]contact
	// largest is the most agreed voters that a node's disk has listed.
	largest map[*node]int
	// judged has every secession so far, and apart counts those since the site was last whole.
	judged map[uint64]bool
	apart  int
	// blocked is how long a coordinator has had no quorum, and excess how long there have been too many.
	blocked map[*node]time.Duration
	excess  time.Duration
}

// contact is the latest time in which two nodes ran and reached each other. Before is when the one before that ended.
type contact struct{ before, from, to time.Time }

func newSides(seed uint64) *sides {
	h := newHistory(seed)
	if seed%2 == 1 {
		h.withSlowDisks(seed)
	}
	h.majorityOnly = false
	for i, n := range h.nodes {
		if n.cfg.GiveUpAfter = shortGiveUpAfter; !n.exited {
			h.start(i)
		}
	}
	return &sides{
		history: h, contacts: map[[2]*node]contact{}, largest: map[*node]int{}, judged: map[uint64]bool{}, blocked: map[*node]time.Duration{},
	}
}

func (s *sides) run() error {
	err := s.watch(4 * time.Second)
	for strikes := 3 + s.rand.IntN(8); strikes > 0 && err == nil; strikes-- {
		s.strike()
		pause := s.pause()
		if strikes == 1 || s.rand.IntN(4) == 0 {
			pause += shortGiveUpAfter
		}
		err = s.watch(pause)
	}
	return err
}

func (s *sides) watch(d time.Duration) error {
	s.note("%v", d)
	for range d / tick {
		log := s.log
		err := s.wait(tick)
		s.log, s.twice = log, 0 // Two quorums are judged here instead.
		s.observe()
		if err := errors.Join(err, s.judge()); err != nil {
			return err
		}
	}
	return nil
}

func (s *sides) observe() {
	for _, n := range s.nodes {
		agreed := 0
		for _, other := range s.nodes {
			if !n.exited && !other.exited && !s.cut(other, n) && !s.cut(n, other) {
				c := s.contacts[[2]*node{n, other}]
				if s.now.Sub(c.to) > tick {
					c.before, c.from = c.to, s.now
				}
				c.to = s.now
				s.contacts[[2]*node{n, other}] = c
			}
			if n.disk.Edition.Number > 0 && slices.Contains(n.disk.Members, other.cfg.Self) && !slices.Contains(n.disk.Unconfirmed, other.cfg.Self) {
				agreed++
			}
		}
		s.largest[n] = max(s.largest[n], agreed)
	}
}

// judge allows one quorum, and another for each group that has gone on since the site was last whole.
func (s *sides) judge() error {
	quorums, whole := 0, false
	for i, n := range s.nodes {
		switch r := n.Roster(); {
		case r == nil || n.exited:
			s.blocked[n] = 0
		case r.Blocked(s.now) != "":
			s.blocked[n] += tick
		default:
			if err := s.noteQuorum(n); err != nil {
				return fmt.Errorf("node %d went on with %w", i, err)
			}
			present, _ := r.Size()
			quorums, whole = quorums+1, present == len(s.nodes)
		}
	}
	if quorums == 1 && whole {
		s.apart = 0
	}
	if s.excess += tick; quorums <= 1+s.apart {
		s.excess = 0
	} else if s.excess > 3*time.Second {
		return fmt.Errorf("there are %d quorums, and %d groups have gone on", quorums, s.apart)
	}
	return nil
}

// noteQuorum notices that a coordinator's group has just gone on. One that has most of the former machines records no
// secession if the rest have stopped, and shows only by getting a quorum long after its election. Beside a side that has a
// quorum it must record one, or it could start a second table of names.
func (s *sides) noteQuorum(leader *node) error {
	id, waited := leader.latestRecord().Edition.Secession.ID, s.blocked[leader] > shortGrace/2
	s.blocked[leader] = 0
	if id != 0 && !s.judged[id] {
		s.judged[id] = true
		s.apart++
		return s.mayGoOn(leader)
	}
	rivals := func(n *node) bool {
		return n != leader && !n.exited && n.Roster() != nil && n.Roster().Blocked(s.now) == "" && !n.Seceded()
	}
	if waited && !leader.Seceded() && !slices.ContainsFunc(s.nodes, rivals) && s.mayGoOn(leader) == nil {
		s.apart++
	}
	return nil
}

func (n *node) latestRecord() membership.Record {
	if len(n.queued) > 0 {
		return n.queued[len(n.queued)-1]
	}
	return n.disk.Record
}

// mayGoOn applies the table in minority.go to a coordinator's group. A node that was heard a moment ago may still count as present,
// and a deaf one for longer, since it goes on reporting.
func (s *sides) mayGoOn(leader *node) error {
	const notice, heartbeat = 3 * time.Second, time.Second / 2
	var present, seeds, size int
	var silence time.Duration
	for _, n := range s.nodes {
		c := s.contacts[[2]*node{leader, n}]
		if ago := s.now.Sub(c.to); ago < notice || ago < 2*notice && !n.exited && !s.cut(n, leader) {
			present, size = present+1, max(size, s.largest[n])
			if slices.Contains(n.cfg.Seeds, n.cfg.Self) {
				seeds++
			}
		}
		heard := c.to
		if s.now.Sub(c.from) < notice { // The two may not have found each other yet.
			heard = c.before
		}
		if n != leader && (!heard.IsZero() || c.to.IsZero() && s.largest[n] > 0) {
			silence = max(silence, s.now.Sub(heard))
		}
	}
	wait := membership.Forever
	switch {
	case size == 0: // None of them was in the agreed site.
	case 2*present > size:
		wait = shortGrace
	case 3*present >= size, 2*seeds > len(leader.cfg.Seeds):
		wait = shortGiveUpAfter
	}
	if wait == membership.Forever || silence < wait-heartbeat {
		return fmt.Errorf("%d machines of %d, %d of them seeds, after a silence of %v", present, size, seeds, silence)
	}
	return nil
}
