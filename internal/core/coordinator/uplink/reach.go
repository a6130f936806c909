package uplink

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// In some sites only a few machines can reach the hub. This file finds out which, without any configuration.
//
// A member that gets no answer from the hub is told to probe it. The member counts as cut off if that probe goes
// unanswered too, while the hub answers somebody else. In an outage nobody is answered, so nobody counts as cut off.
// While the site needs the hub and too few members are known to reach it, a search probes more and more of them.

const (
	// searchGrowth is how many times more members are probed each round, until the search ends.
	searchGrowth = 4
	// searchAgain is how long a member that has ignored a probe is left out of the search. A gateway that was probed
	// during an outage must get another turn.
	searchAgain = 30 * time.Second
)

// reach records which members can reach the hub.
type reach struct {
	paths map[wire.Addr]*hubPath
	// heard is when the hub last answered any member.
	heard time.Time
	// reaching and cutOff count the members of each kind, as of the last round.
	reaching, cutOff int
	// batch is how many members the last round of the search probed.
	batch int
	round time.Time // when the last round was
	// searched is set once every member has ignored a probe, until the hub answers one.
	searched bool
	// allCutOff is set if every member was known to be cut off, as of the last probes.
	allCutOff bool
	// Foreign, if set, reports whether a member uses another hub than the site's. Its answers say nothing of that one.
	Foreign func(member wire.Addr) bool
}

// hubPath is what is known of one member's route to the hub.
type hubPath struct {
	answered bool
	heard    time.Time // when the hub last answered it
	// doubted is since when a request of the member's has gone unanswered, or zero.
	doubted time.Time
	// probed and lastProbed are the member's first and latest probes since then, or zero.
	probed, lastProbed time.Time
	cutOff             bool
}

func (w *hubPath) reaches() bool { return w != nil && w.answered && w.probed.IsZero() }

func (r *reach) path(member wire.Addr) *hubPath {
	if r.paths == nil {
		r.paths = map[wire.Addr]*hubPath{}
	}
	if r.paths[member] == nil {
		r.paths[member] = &hubPath{}
	}
	return r.paths[member]
}

// Reached says that the hub has answered a member, whatever it said.
func (c *Contact) Reached(now time.Time, member wire.Addr) {
	*c.path(member) = hubPath{answered: true, heard: now}
	if c.foreign(member) {
		return
	}
	if !c.missed.IsZero() && now.Sub(c.missed) > probePause {
		// This may be the end of an outage, so the probes that were ignored say little. All are due again.
		for _, w := range c.paths {
			w.lastProbed = time.Time{}
		}
		c.batch = MinSlots / searchGrowth
		c.round = time.Time{}
	}
	c.Heard()
	c.heard = now
}

func (r *reach) foreign(member wire.Addr) bool { return r.Foreign != nil && r.Foreign(member) }

// Doubt says that a member has asked the hub something, and has had no answer. It is probed unless one comes soon.
func (c *Contact) Doubt(now time.Time, member wire.Addr) {
	if w := c.path(member); w.doubted.IsZero() {
		w.doubted = now
	}
}

// Silent stops counting on a member to reach the hub. If it was cut off, it is taken to stay so.
func (c *Contact) Silent(member wire.Addr) {
	if w := c.paths[member]; w != nil && !w.cutOff {
		delete(c.paths, member)
	}
}

// Forget drops what is known of a member that is dead.
func (c *Contact) Forget(member wire.Addr) { delete(c.paths, member) }

// Reaches reports whether a member can be expected to reach the hub. One that has not tried is taken to be like most
// of those that have.
func (c *Contact) Reaches(member wire.Addr) bool {
	switch w := c.paths[member]; {
	case !c.Divided() || w.reaches():
		return true
	case w != nil && w.cutOff:
		return false
	default:
		return c.reaching > c.cutOff
	}
}

// Ignored reports whether the hub has answered another member since a request of this one's went unanswered.
func (c *Contact) Ignored(member wire.Addr) bool {
	w := c.paths[member]
	return w != nil && !w.doubted.IsZero() && c.heard.After(w.doubted)
}

// AnsweredSince reports whether the hub has answered a member after some time, and is not known to have stopped.
func (c *Contact) AnsweredSince(member wire.Addr, since time.Time) bool {
	w := c.paths[member]
	return w != nil && !w.cutOff && w.heard.After(since)
}

// CutOff reports whether a member is known to have no route to the hub.
func (c *Contact) CutOff(member wire.Addr) bool {
	return c.paths[member] != nil && c.paths[member].cutOff
}

// NobodyReaches reports whether every member has tried the hub in vain.
func (c *Contact) NobodyReaches() bool { return c.searched }

// NobodyReached reports whether every member had no route even while the hub answered others.
func (c *Contact) NobodyReached() bool { return c.allCutOff }

// Divided reports whether some members reach the hub and others do not.
func (c *Contact) Divided() bool { return c.cutOff > 0 && c.reaching > 0 }

// Reaching returns the members that the hub is known to answer, in order.
func (c *Contact) Reaching() []wire.Addr {
	members := slices.SortedFunc(maps.Keys(c.paths), wire.Addr.Compare)
	return slices.DeleteFunc(members, func(member wire.Addr) bool { return !c.paths[member].reaches() })
}

// Review decides which members are cut off, and returns those that should probe the hub now. Busy says whether anybody
// is waiting for the hub. The members function lists those that are present, starting with the ones that are waiting,
// and is called only when a probe may be due.
func (c *Contact) Review(now time.Time, busy bool, members func() []wire.Addr) (probes []wire.Addr) {
	c.reaching = 0
	c.cutOff = 0
	doubted := false
	ignored := false
	for _, w := range c.paths {
		w.cutOff = w.cutOff || (!w.probed.IsZero() && now.Sub(w.probed) >= probePause && c.heard.After(w.probed))
		switch {
		case w.cutOff:
			c.cutOff++
		case w.reaches():
			c.reaching++
		}
		doubted = doubted || w.suspect(now)
		ignored = ignored || (!w.cutOff && !w.probed.IsZero() && now.Sub(w.probed) >= probePause)
	}
	owed := c.Probe(now)
	if !owed && (now.Sub(c.round) < probePause || !c.missed.IsZero() && now.Sub(c.missed) < probePause) {
		return nil
	}
	// While somebody waits, the search goes on as long as the hub answers nobody, a probe has been ignored for no
	// known reason, or most of those who have tried are cut off.
	searching := busy && (owed || ignored || (c.cutOff > 0 && c.cutOff >= c.reaching))
	if !searching {
		c.batch = 0
	}
	if !searching && !owed && !doubted && (!busy || c.cutOff == 0) {
		return nil
	}
	c.round = now
	return c.choose(now, members(), searching)
}

// suspect reports whether the member has waited long enough for an answer to be given its first probe.
func (w *hubPath) suspect(now time.Time) bool {
	return !w.doubted.IsZero() && w.probed.IsZero() && now.Sub(w.doubted) >= probePause
}

// choose returns one round's probes: the members in doubt, the next ones of the search, and the one that has gone
// longest without a probe, so that a hub or a route that has come back is noticed.
func (c *Contact) choose(now time.Time, members []wire.Addr, searching bool) (probes []wire.Addr) {
	room := 0
	if searching {
		c.batch = min(max(1, searchGrowth*c.batch), len(members))
		room = c.batch
	}
	c.searched = !c.missed.IsZero() && !slices.ContainsFunc(members, func(member wire.Addr) bool {
		w := c.path(member)
		return !c.foreign(member) && (w.probed.IsZero() || now.Sub(w.probed) < probePause)
	})
	c.allCutOff = !slices.ContainsFunc(members, func(member wire.Addr) bool { return !c.path(member).cutOff })
	var longest wire.Addr
	for _, member := range members {
		w := c.path(member)
		unknown := !w.reaches() || !c.missed.IsZero()
		switch {
		case w.suspect(now):
			probes = append(probes, member)
		case room > 0 && unknown && now.Sub(w.lastProbed) > searchAgain:
			room--
			probes = append(probes, member)
		case (w.cutOff || !c.missed.IsZero()) && (!longest.IsValid() || c.paths[member].sooner(c.paths[longest])):
			longest = member
		}
	}
	if longest.IsValid() && (len(probes) == 0 || c.paths[longest].answered) {
		probes = append(probes, longest)
	}
	for _, member := range probes {
		w := c.paths[member]
		if w.probed.IsZero() {
			w.probed = now
		}
		w.lastProbed = now
	}
	return probes
}

// sooner reports whether a member's turn to be probed again comes before another's. Those that are cut off come last.
func (w *hubPath) sooner(other *hubPath) bool {
	if w.cutOff != other.cutOff {
		return other.cutOff
	}
	return w.lastProbed.Before(other.lastProbed)
}
