package membership

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member can lose its vote in two ways that need no majority. It can give the vote up by saying goodbye, and the
// operator can take it.
//
// A goodbye that nobody heard would leave the survivors waiting for a voter that never returns. So a node that is
// leaving stays in the election until a coordinator has answered it. It does not coordinate meanwhile, so when many
// leave at once, the role falls to one that stays. The answer comes with the roster, and so the leaver's own disk says
// that it has no vote: it cannot restart and use it on the other side of a split.

// giveUpAdvice names the operator's way out of a wait for members that will not return.
const giveUpAdvice = "if they are gone for good, run `kettle give-up`"

// leaving is how far a node has come in shutting down.
type leaving uint8

const (
	staying leaving = iota
	sayingGoodbye
	left
)

// Leave begins to tell the site that this node is shutting down.
func (e *Election) Leave(now time.Time) {
	e.leaving = sayingGoodbye
	if e.roster != nil {
		e.roster.members[e.cfg.Self].Retiring = e.retiring
		e.roster.leave(now)
		e.resign()
	}
	if e.search != nil { // It has asked only the nodes that are ahead of this one.
		e.endSearch()
		e.seek(now)
	} else if e.session.link == nil {
		e.seek(now)
	}
}

// SayGoodbye has a node that is leaving tell its coordinator, once in each session. Call it after the session's report,
// so that the coordinator knows what the node takes with it.
func (e *Election) SayGoodbye() {
	if link := e.session.link; e.leaving == sayingGoodbye && link != nil && link != e.toldGoodbye {
		e.toldGoodbye = link
		link.Send(&wire.Goodbye{Retired: e.retiring})
	}
}

// Left reports whether a coordinator has answered the goodbye, or no node that could is in reach.
func (e *Election) Left() bool { return e.leaving == left }

// Left records that a member said goodbye, and answers it. The member stays in the roster for Config.RestartGrace,
// because it may be restarting with all that it holds.
func (r *Roster) Left(now time.Time, m *Entry) {
	m.accounted = r.coverage.hasReported(m)
	if m.role != nonVoter {
		r.depart(now, m)
	}
	if m.Link != nil {
		r.sendHeartbeat(m)
		m.Link.Send(&wire.Goodbye{Heard: true})
	}
	if r.hangUp(m); m.role == nonVoter {
		r.noteGoodbye(m)
		r.markDead(now, m.Addr)
	}
}

// leave is the coordinator's own goodbye. With nobody to hear it, it keeps its vote.
func (r *Roster) leave(now time.Time) {
	self := r.members[r.cfg.Self]
	if r.count(func(m *Entry) bool { return m != self && m.Present() && m.role != nonVoter }) > 0 {
		r.depart(now, self)
	}
}

// depart takes a leaver's vote. A goodbye must not cost the site its majority, so that majority first takes the votes
// of as many absent members as the survivors need. Those stay alive, and vote again once they are back. A tie is not
// enough, because the coordinator may be the next to stop, and would not win it after a restart.
func (r *Roster) depart(now time.Time, leaver *Entry) {
	hadMajority := r.majorityPresent()
	r.addToLine(leaver, voteless)
	r.setPresence(leaver, Silent)
	leaver.left, leaver.heard = true, now
	r.noteGoodbye(leaver)
	present, voters := r.presentVoters(), r.count((*Entry).hasVote)
	// The survivors also need a majority of the roster without those of them whose votes are unconfirmed.
	unconfirmed := r.count(func(m *Entry) bool { return m.role == newVoter && m.Present() && r.line.isUnconfirmed(m.Addr) })
	for _, addr := range r.line.addrs() {
		if !hadMajority || present == 0 || 2*(present-unconfirmed) > voters-unconfirmed {
			break
		}
		if m := r.members[addr]; m.hasVote() && !m.Present() {
			r.addToLine(m, voteless)
			voters--
		}
	}
	r.reviewEdition()
	r.review(now)
}

// GiveUp declares dead every member that does not answer, on the operator's word. One that is alive after all can join
// again. The site counts as started, however small it has become.
func (r *Roster) GiveUp(now time.Time) {
	var gone []wire.Addr
	for m := range r.all {
		silent := m.left || m.exited() || now.Sub(r.began) > silenceTimeout(r.interval())+replyTimeout(len(r.members))
		if !m.Present() && m.Addr != r.cfg.Self && silent {
			gone = append(gone, m.Addr)
		}
	}
	for _, addr := range gone {
		r.markDead(now, addr)
	}
	clear(r.vanished)
	r.edition.Away = wire.Away{}
	r.edition.Peak = max(r.edition.Peak, r.cfg.BootstrapExpect)
	r.review(now)
}
