package membership

import (
	"iter"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/trunk"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file is the coordinator's end of the trunks. The leaders' end is in leader.go.

// trunks are a coordinator's trunks, at most one for each leader.
type trunks struct {
	oldestFirst []*trunk.Trunk
	byLeader    map[wire.Addr]*trunk.Trunk
}

func newTrunks() trunks { return trunks{byLeader: map[wire.Addr]*trunk.Trunk{}} }

func (ts *trunks) add(link wire.Link) *trunk.Trunk {
	t := trunk.New(link)
	ts.oldestFirst, ts.byLeader[link.Peer()] = append(ts.oldestFirst, t), t
	return t
}

// remove returns the sessions that a link carried, if it was a trunk.
func (ts *trunks) remove(link wire.Link) []wire.Link {
	t := ts.byLeader[link.Peer()]
	if t == nil || t.Link() != link {
		return nil
	}
	delete(ts.byLeader, link.Peer())
	ts.oldestFirst = without(ts.oldestFirst, t)
	return t.Ends()
}

// leads reports whether a member carries the sessions of others.
func (ts *trunks) leads(m *Entry) bool {
	t := ts.byLeader[m.Addr]
	return t != nil && t.Len() > 0
}

// sessions counts those that all trunks carry.
func (ts *trunks) sessions() (count int) {
	for _, t := range ts.oldestFirst {
		count += t.Len()
	}
	return count
}

// Unbundle takes a bundle from a ForSite link. On a coordinator it yields each message that the election has not dealt with,
// and the session that it came on.
func (e *Election) Unbundle(now time.Time, link wire.Link, bundle *wire.Bundle) iter.Seq2[wire.Link, wire.Message] {
	return func(yield func(wire.Link, wire.Message) bool) {
		switch {
		case e.leadership.isTrunk(link):
			e.leadership.passBack(bundle)
		case e.roster == nil:
			link.Close()
		default:
			e.roster.unbundle(now, e.roster.trunkOver(now, link), bundle, yield)
		}
	}
}

// trunkOver returns the trunk that runs over a link. A new one replaces the leader's last.
func (r *Roster) trunkOver(now time.Time, link wire.Link) *trunk.Trunk {
	t := r.trunks.byLeader[link.Peer()]
	if t != nil && t.Link() == link {
		return t
	} else if t != nil {
		t.Link().Close()
		r.loseTrunk(now, t.Link())
	}
	return r.trunks.add(link)
}

func (r *Roster) unbundle(now time.Time, t *trunk.Trunk, bundle *wire.Bundle, yield func(wire.Link, wire.Message) bool) {
	t.Take(bundle)
	t.Heard = now
	for _, item := range bundle.Items {
		session := t.End(item.Channel)
		join, joins := item.Message.(*wire.Join)
		switch {
		case session == nil && joins:
			r.join(now, t.Open(item.Channel, join.Member), join)
		case session == nil:
		case item.Message == nil:
			t.Closed(item.Channel)
			r.closed(now, session, wire.Broken)
		case !yield(session, item.Message):
			return
		}
	}
}

// loseTrunk ends the sessions that a link carried, if it was a trunk.
func (r *Roster) loseTrunk(now time.Time, link wire.Link) {
	for _, session := range r.trunks.remove(link) {
		r.closed(now, session, wire.Broken)
	}
}

// dropSilentTrunks ends the sessions of the groups whose leaders have vanished. Their own silence would take far longer to notice.
func (r *Roster) dropSilentTrunks(now time.Time) {
	for _, t := range slices.Clone(r.trunks.oldestFirst) {
		leader := r.members[t.Link().Peer()]
		if now.Sub(t.Heard) > vanishTime && (leader == nil || !leader.Present() && now.Sub(leader.heard) > vanishTime) {
			t.Link().Close()
			r.loseTrunk(now, t.Link())
		}
	}
}

// watchers returns the members that have a heartbeat in every pulse: the stewards and the leaders.
func (r *Roster) watchers() []*Entry {
	watchers := slices.Clone(r.stewards)
	for _, t := range r.trunks.oldestFirst {
		if m := r.members[t.Link().Peer()]; m != nil && !m.steward && r.trunks.leads(m) {
			watchers = append(watchers, m)
		}
	}
	return watchers
}

// intervalFor returns how often a member is to report. One that has no leader must miss its coordinator by itself.
func (r *Roster) intervalFor(m *Entry) time.Duration {
	switch {
	case !m.steward && trunk.Carries(m.Link):
		return r.interval()
	case m.steward || r.trunks.leads(m) || r.rush:
		return r.watch()
	}
	direct := len(r.sessions) - r.trunks.sessions()
	return min(r.interval(), max(r.pulse(), groupPulse, reportInterval(direct)))
}

// Flush sends what waits on the node's trunks. Call it after each batch of inputs.
func (e *Election) Flush() {
	if t := e.leadership.trunk; t != nil {
		t.Flush()
	}
	if e.roster != nil {
		for _, t := range e.roster.trunks.oldestFirst {
			t.Flush()
		}
	}
}
