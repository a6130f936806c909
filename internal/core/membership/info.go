package membership

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Info says whom this node follows.
func (e *Election) Info() *wire.CoordinatorInfo {
	switch {
	case e.roster != nil:
		return e.roster.info()
	case e.search != nil:
		// Nodes may disagree on who is slow. None must wait for this one while this one waits for them.
		slow := slices.Contains(e.session.heartbeat.Slow, e.cfg.Self)
		return &wire.CoordinatorInfo{Eligible: e.eligible() && !slow, Reserve: e.inReserve(), Members: 1, Syncing: e.mayBootstrap()}
	default:
		members := e.session.heartbeat.Members
		return &wire.CoordinatorInfo{
			Eligible: e.leaving == staying, Coordinator: e.session.coordinator, Members: members,
		}
	}
}

// Seeking reports whether the node is looking for a coordinator.
func (e *Election) Seeking() bool { return e.search != nil }

// Isolated says why the node is not part of a majority of its site, or nothing if it is. Having a coordinator is not
// enough, since a node that can reach nobody coordinates itself.
func (e *Election) Isolated() string {
	switch {
	case e.search != nil:
		return e.search.trouble()
	case e.session.heartbeat.NoQuorum:
		return fmt.Sprintf("this node is not in touch with a majority of site %q; run kettle doctor on it", e.cfg.Name)
	}
	return ""
}

// Majority reports whether the node's coordinator speaks for the site: it has a majority of the last agreed roster, and
// has waited to be found by a site that may be running without it. Unlike the use of the origin, that does not follow
// from Config.SplitWait.
func (e *Election) Majority() bool {
	if e.roster != nil {
		return e.roster.agreed()
	}
	return e.search == nil && !e.session.heartbeat.Doubtful
}

// Seceded reports whether the roster has a [wire.Secession].
func (e *Election) Seceded() bool { return e.knownEdition().Secession.Awaited > 0 }

// Absent returns how many members the coordinator did not hear from, as last heard.
func (e *Election) Absent() int { return e.session.heartbeat.Absent }

// Unsure reports whether the node has begun to coordinate, but the site may still turn out to be running without it.
func (e *Election) Unsure() bool { return e.roster != nil && e.roster.phase < takingOver }

// Unanswered reports whether the last few reports have had no reply. It is the earliest sign that the node is cut off.
func (e *Election) Unanswered(now time.Time) bool {
	return e.search != nil || e.session.quiet(now) > 3*e.Interval() ||
		(e.roster != nil && !e.roster.quorumPresent())
}

// Successor returns who is next in line, if anyone.
func (e *Election) Successor() wire.Addr {
	for _, r := range e.memory.line.order {
		if r.addr != e.session.coordinator && !r.voteless && !slices.Contains(e.session.heartbeat.Slow, r.addr) {
			return r.addr
		}
	}
	return wire.Addr{}
}

// Warnings says what is wrong with the site, as far as this node can tell.
func (e *Election) Warnings() []string {
	if e.search != nil {
		return []string{e.search.trouble()}
	}
	return e.session.heartbeat.Warnings
}

// SlowBelow returns the rate under which an uplink is slow for this site, as last heard, or zero.
func (e *Election) SlowBelow() int64 { return e.session.heartbeat.SlowBelow }

// Intake says how pieces are entering the site, as last heard.
func (e *Election) Intake() wire.Intake { return e.session.heartbeat.Intake }

// hearInfo takes another node's word on whom it follows. A Remind is sent before the answer, because a node that is
// probing hangs up as soon as it has the answer.
func (e *Election) hearInfo(now time.Time, link wire.Link, theirs *wire.CoordinatorInfo) {
	e.remind(link, theirs)
	e.probes.answered(now, link)
	if theirs.Ask {
		e.askers.add(link)
		link.Send(e.answer(link.Peer()))
	}
	switch {
	case e.roster != nil:
		if e.roster.hearInfo(now, link, theirs) {
			e.roster.refer(theirs.Coordinator)
			e.resign()
			e.seek(now, link.Peer())
			e.search.bePatient()
		}
	case e.search != nil:
		e.search.hear(now, link, theirs)
		e.advance(now)
	}
}

// askers are the nodes that want to be told when this one follows another coordinator. They are numbered, so as to be told in order.
type askers struct {
	serials map[wire.Link]int
	last    int
}

func (a *askers) add(link wire.Link) {
	if a.serials[link] == 0 {
		a.last++
		a.serials[link] = a.last
	}
}

func (a *askers) remove(link wire.Link) { delete(a.serials, link) }

func (a *askers) inOrder() []wire.Link {
	return slices.SortedFunc(maps.Keys(a.serials), func(x, y wire.Link) int { return a.serials[x] - a.serials[y] })
}

// tellAskers tells the nodes that have asked whom this node follows that the answer has changed.
func (e *Election) tellAskers() {
	for _, link := range e.askers.inOrder() {
		link.Send(e.answer(link.Peer()))
	}
}

// Siteless reports whether the node has never been in a site.
func (e *Election) Siteless() bool {
	return e.memory.edition.Number == 0 && (e.roster != nil || !e.session.coordinator.IsValid())
}

// Forgotten reports whether the node has been out of touch with a majority for so long that it counts as dead.
func (e *Election) Forgotten(now time.Time) bool {
	return now.Sub(e.memory.agreedAt) > e.cfg.DeadAfter+2*silenceTimeout(e.Interval())
}
