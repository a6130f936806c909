package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Most members of a large site hear from their coordinator so seldom that they would take many seconds to miss it. So its
// successor has the members that have joined it call the rest, a share each. The successor may be the one that is cut off, so
// a member that is called first asks its own coordinator, and leaves only if that does not answer.

// summons is the coordinator's part in that.
type summons struct {
	due time.Time
	// uncalled are the members of its first roster that nobody has yet been told to call, and share is how many one member gets.
	uncalled []wire.Addr
	share    int
}

// newSummons is for a coordinator that has just begun. If its session was closed, all were, and the members are on their way.
func (r *Roster) newSummons(now time.Time, last *session) summons {
	if !r.large() || r.phase != takingOver || r.interval() <= r.pulse() {
		return summons{}
	}
	s := summons{due: now, uncalled: r.line.addrs(), share: min(1+2*len(r.members)/r.cfg.stewards(), wire.MaxSummoned)}
	if last.link == nil {
		s.due = now.Add(replyTimeout(len(r.members)) / 4)
	}
	return s
}

// summon gives a share of the absent to each present member that has had none.
func (r *Roster) summon(now time.Time) {
	s := &r.summons
	if r.present <= r.cfg.stewards()/3 { // So few may themselves be slow, or cut off.
		return
	}
	for m := range r.all {
		if len(s.uncalled) == 0 || now.Before(s.due) {
			return
		}
		if !m.Present() || m.summoner || m.Addr == r.cfg.Self {
			continue
		}
		var share []wire.Addr
		for ; len(s.uncalled) > 0 && len(share) < s.share; s.uncalled = s.uncalled[1:] {
			if addr := s.uncalled[0]; r.isSought(addr) && addr != r.predecessor {
				share = append(share, addr)
			}
		}
		m.summoner = true
		m.Link.Send(&wire.Summon{Members: share})
	}
}

// calls are the links on which a member is calling others. The member that is called ends each.
type calls struct {
	links []wire.Link
	until time.Time
}

// call tells some members that this node's coordinator is looking for them.
func (e *Election) call(now time.Time, members []wire.Addr) {
	e.calls.end()
	e.calls.until = now.Add(callTimeout)
	for _, addr := range members {
		link := e.dialer.Dial(addr, e.cfg.Name, wire.ForSite)
		link.Send(&wire.Summon{Coordinator: e.session.coordinator})
		e.calls.links = append(e.calls.links, link)
	}
}

func (c *calls) expire(now time.Time) {
	if now.After(c.until) {
		c.end()
	}
}

func (c *calls) end() {
	for _, link := range c.links {
		link.Close()
	}
	c.links = nil
}

// hearCall takes word that a coordinator is looking for this node.
func (e *Election) hearCall(now time.Time, coordinator wire.Addr) {
	switch s := &e.session; {
	case e.search != nil:
		e.search.hint(coordinator)
		e.advance(now)
	case e.roster == nil && (e.memory.abridged || e.memory.line.size() == 0) && s.link != nil && s.doubted.IsZero() &&
		!slices.Contains([]wire.Addr{{}, s.coordinator}, coordinator):
		s.doubted, s.caller = now, coordinator
		s.link.Send(&wire.CoordinatorInfo{Ask: true})
	}
}
