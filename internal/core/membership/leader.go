package membership

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/trunk"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A new coordinator would need many seconds to shake hands with thousands. So in a crowded site most members have their
// sessions through a leader, which is any member with a link of its own to the coordinator. A leader carries the sessions of its
// group over one trunk (trunks.go), watches the coordinator for them, and takes them along to the next. They keep their links
// to it, so a takeover costs a few dozen handshakes. A member that merely cannot reach the coordinator joins a group too.
//
// A leader decides nothing, and the coordinator still hears each member's own word. If it falls silent, its members find another.

// leadership is a leader's end of that.
type leadership struct {
	// trunk is nil until a member needs it. Lost is when the last one ended.
	trunk *trunk.Trunk
	lost  time.Time
	// channels has the number of each member's latest session. One that the trunk lacks is with an earlier coordinator.
	channels map[wire.Link]uint64
	last     uint64
	// stranded is set from the end of a trunk until its members have been told to join again.
	stranded  bool
	nextPulse time.Time
	// unacknowledged has the members whose machines are behind with acknowledging those pulses.
	unacknowledged map[wire.Link]arrears
}

// arrears is how much a machine had acknowledged when it fell behind.
type arrears struct {
	acknowledged int64
	since        time.Time
}

// vanished reports whether a member's machine has acknowledged nothing for too long. Call it before each pulse.
func (l *leadership) vanished(now time.Time, member wire.Link) bool {
	d := member.Delivery()
	switch a, behind := l.unacknowledged[member]; {
	case d.Acknowledged >= d.Sent:
		delete(l.unacknowledged, member)
	case !behind || a.acknowledged != d.Acknowledged:
		l.unacknowledged[member] = arrears{d.Acknowledged, now.Add(-groupPulse)}
	default:
		return now.Sub(a.since) > vanishTime
	}
	return false
}

func (l *leadership) members() []wire.Link {
	return slices.SortedFunc(maps.Keys(l.channels), func(a, b wire.Link) int { return cmp.Compare(l.channels[a], l.channels[b]) })
}

// forward passes a message on, and reports whether it came from a member of the group.
func (l *leadership) forward(link wire.Link, m wire.Message) bool {
	channel, carried := l.channels[link]
	if _, renews := m.(*wire.Relay); !carried || renews {
		return false
	}
	if l.trunk != nil {
		l.trunk.Send(channel, m)
	}
	return true
}

// passBack takes a bundle from the coordinator.
func (l *leadership) passBack(bundle *wire.Bundle) {
	l.trunk.Take(bundle)
	for _, item := range bundle.Items {
		switch member := l.trunk.End(item.Channel); {
		case member == nil:
		case item.Message == nil:
			l.trunk.Closed(item.Channel)
			member.Close()
		default:
			member.Send(item.Message)
		}
	}
}

func (l *leadership) isTrunk(link wire.Link) bool { return l.trunk != nil && link == l.trunk.Link() }

// closed takes the end of any link, or of a member's session.
func (l *leadership) closed(now time.Time, link wire.Link) {
	if l.isTrunk(link) {
		l.trunk, l.lost, l.stranded = nil, now, true
	} else if channel, carried := l.channels[link]; carried && l.trunk != nil {
		l.trunk.Close(channel)
	}
	delete(l.channels, link)
	delete(l.unacknowledged, link)
}

// leads reports whether this node could carry sessions just now.
func (e *Election) leads() bool {
	return e.search == nil && e.session.link != nil && !e.session.carried()
}

// carry starts a session for a member of the group, which may be new to it.
func (e *Election) carry(now time.Time, link wire.Link) {
	l := &e.leadership
	e.askers.remove(link)
	_, inGroup := l.channels[link]
	room := inGroup || e.roster == nil && len(l.channels) < maxGroup
	if l.closed(now, link); !room || !e.leads() || e.session.coordinator == link.Peer() {
		link.Close()
		return
	}
	if e.dropOldTrunk(now); l.trunk == nil {
		l.trunk = trunk.New(e.standby.Dial(e.session.coordinator, e.cfg.Name, wire.ForSite))
	}
	l.last++
	l.channels[link] = l.last
	l.trunk.Attach(l.last, link)
}

func (e *Election) dropOldTrunk(now time.Time) {
	if l := &e.leadership; l.trunk != nil && l.trunk.Link().Peer() != e.session.coordinator {
		l.trunk.Link().Close()
		l.closed(now.Add(-retryPause), l.trunk.Link())
	}
}

// tendGroup shows the members that their leader is alive, and has them join its coordinator if theirs is gone.
func (e *Election) tendGroup(now time.Time) {
	l := &e.leadership
	if e.leads() {
		e.dropOldTrunk(now)
	}
	var tell func(member wire.Link)
	switch {
	case len(l.channels) == 0:
		return
	case e.session.link != nil && e.session.carried(), e.search != nil && now.Sub(e.search.began) > e.search.timeout+groupPatience:
		tell = wire.Link.Close
	case l.stranded && e.leads() && now.Sub(l.lost) >= retryPause:
		l.stranded = false
		offer := e.offer(e.cfg.Self)
		tell = func(member wire.Link) {
			if l.trunk == nil || l.trunk.End(l.channels[member]) == nil {
				member.Send(offer)
			}
		}
	case !now.Before(l.nextPulse):
		l.nextPulse = now.Add(groupPulse - tickMargin)
		seldom := e.SiteSize() > cmp.Or(e.cfg.Head, gathersAs) // The members report so seldom that the coordinator would be slow to miss one.
		tell = func(member wire.Link) {
			if seldom && l.vanished(now, member) {
				member.Close()
				l.closed(now, member)
			} else {
				member.Send(&wire.Relay{})
			}
		}
	default:
		return
	}
	for _, member := range l.members() {
		tell(member)
	}
}

// offer says whom this node follows, and names a leader through which to join that.
func (e *Election) offer(leader wire.Addr) *wire.CoordinatorInfo {
	info := e.Info()
	info.Via = leader
	return info
}

// answer returns what to tell a node that asks whom this one follows. In a crowded site it names a leader: this node if it has
// room, or its own, or else each of the stewards in turn. A node that is about to be a steward gets none, or it would have to join twice.
func (e *Election) answer(asker wire.Addr) *wire.CoordinatorInfo {
	if e.search != nil || e.SiteSize() <= e.cfg.crowd() || e.wouldBeSteward(asker) {
		return e.Info()
	}
	fit := e.leaving == staying && !e.cfg.isDoor(e.cfg.Self) && !slices.Contains(e.session.heartbeat.Slow, e.cfg.Self)
	if e.roster == nil && e.leads() && fit && len(e.leadership.channels) < fullGroup {
		return e.offer(e.cfg.Self)
	}
	if leader := e.Leader(); leader.IsValid() {
		return e.offer(leader)
	}
	leaders := e.memory.stewards
	if e.roster != nil {
		leaders = e.roster.direct
	}
	leaders = slices.DeleteFunc(slices.Clone(leaders), func(addr wire.Addr) bool {
		return addr == e.cfg.Self || addr == e.session.coordinator || e.cfg.isDoor(addr)
	})
	if len(leaders) == 0 {
		return e.Info()
	}
	e.referrals++
	return e.offer(leaders[e.referrals%len(leaders)])
}

// wouldBeSteward reports whether a newcomer would be among the first in line, as far as this node knows the line.
func (e *Election) wouldBeSteward(addr wire.Addr) bool {
	known := &e.memory.line
	if e.roster != nil {
		known = &e.roster.line
	}
	ahead, listed := known.place(addr)
	return !listed && ahead < e.cfg.stewards() && known.size() > e.cfg.stewards()
}

// Leader returns the node through which this one has its session, if any.
func (e *Election) Leader() wire.Addr {
	if e.session.link == nil || !e.session.carried() {
		return wire.Addr{}
	}
	return e.session.link.Peer()
}
