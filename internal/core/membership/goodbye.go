package membership

import (
	"cmp"
	"slices"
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
//
// The answer may be lost, so the leaver saves and acknowledges it. Until then the change is unconfirmed like any other. And a
// machine that has just failed still counts as present, and must not be left with the deciding vote. So the answer waits until the
// survivors have been heard again. The coordinator's own goodbye waits likewise, before it resigns.

// giveUpAdvice names the operator's way out of a wait for members that will not return.
const giveUpAdvice = "if they are gone for good, run `kettle give-up`"

// leaving is how far a node has come in shutting down.
type leaving uint8

const (
	staying leaving = iota
	sayingGoodbye
	// savingGoodbye is while the roster in which it has no vote is on its way to the disk.
	savingGoodbye
	left
)

// Leave begins to tell the site that this node is shutting down.
func (e *Election) Leave(now time.Time) {
	e.leaving = sayingGoodbye
	if e.roster != nil {
		if e.roster.leave(now); !e.roster.hasLeft {
			return
		}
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
		link.Send(&wire.Goodbye{})
	}
}

// endSavedGoodbye confirms a goodbye that has waited for the disk, if that is done.
func (e *Election) endSavedGoodbye(now time.Time) {
	switch r := e.roster; {
	case !e.SavingGoodbye() || e.Saving():
		return
	case r != nil:
		r.finishGoodbye(now)
		r.departed = time.Time{}
	case e.session.link != nil:
		e.leaving = left
		e.session.link.Send(&wire.Goodbye{Heard: true})
	case e.memory.line.pending[e.cfg.Self] > 0 && e.repeats < maxRepeats: // Another coordinator must hear it.
		e.leaving = sayingGoodbye
		e.repeats++
	default:
		e.leaving = left
	}
	e.loseSession(now)
}

// SavingGoodbye reports whether the goodbye waits for nothing but this node's disk.
func (e *Election) SavingGoodbye() bool {
	return e.leaving == savingGoodbye || e.roster != nil && !e.roster.departed.IsZero()
}

// Left reports whether a coordinator has answered the goodbye, or no node that could is in reach.
func (e *Election) Left() bool { return e.leaving == left }

// Goodbye takes a member's goodbye, or its acknowledgement of the answer.
func (r *Roster) Goodbye(now time.Time, m *Entry) {
	if m.left && m.Addr != r.cfg.Self {
		r.confirmGoodbye(m)
		r.hangUp(m)
		r.changed(now)
		return
	}
	m.goodbye = cmp.Or(m.goodbye, now)
	r.answerGoodbye(now, m)
}

// leave begins the coordinator's own goodbye.
func (r *Roster) leave(now time.Time) {
	r.leaving = now
	r.promote(now) // If it is the last lasting machine, the spot machines need their votes first.
	r.resignIfDue(now)
}

func (r *Roster) answerGoodbyes(now time.Time) {
	var waiting []*Entry
	for m := range r.all {
		if !m.goodbye.IsZero() && len(waiting) < maxGoodbyes {
			waiting = append(waiting, m)
		}
	}
	for _, m := range waiting {
		r.answerGoodbye(now, m)
	}
	if !r.leaving.IsZero() {
		r.resignIfDue(now)
	}
}

// answerGoodbye does so if it is time. A coordinator that is leaving takes no votes, or a site that is stopped all at once
// could start again only with the last of them.
func (r *Roster) answerGoodbye(now time.Time, m *Entry) {
	if m.Addr != r.cfg.Self && (!m.hasVote() || r.leaving.IsZero()) && r.mayDepart(now, m, m.goodbye) {
		r.Left(now, m)
	}
}

// Left records that a member has left, and tells it so. The member stays in the roster for Config.RestartGrace, because it
// may be restarting with all that it holds.
func (r *Roster) Left(now time.Time, m *Entry) {
	m.accounted, m.goodbye, m.departing = r.coverage.hasReported(m), time.Time{}, true
	if m.role != nonVoter {
		r.depart(now, m)
	}
	if m.Link != nil {
		r.sendHeartbeat(m)
		m.Link.Send(&wire.Goodbye{Heard: true})
	}
	if m.role == nonVoter {
		r.markDead(now, m)
	}
}

// resignIfDue ends the coordinator's own goodbye, if it is time. With nobody to hear it, it keeps its vote. It then takes
// those of the absent, because it would not win a tie after a restart.
func (r *Roster) resignIfDue(now time.Time) {
	if !r.departed.IsZero() { // If its disk takes longer than this, the successor hears that the goodbye is saved.
		r.hasLeft = r.hasLeft || now.Sub(r.departed) >= goodbyeWait
		return
	}
	self := r.members[r.cfg.Self]
	unacknowledged := r.count(func(m *Entry) bool { return m.departing }) > 0 && now.Sub(r.leaving) < goodbyeWait
	if r.hasLeft || unacknowledged || !r.mayDepart(now, self, r.leaving) {
		return
	}
	if r.count(func(m *Entry) bool { return m != self && m.Present() && m.role != nonVoter }) > 0 && !r.isLastVoter(self) {
		r.departed, self.departing = now, true
		r.depart(now, self)
		return
	}
	if r.agreed() && r.majorityPresent() {
		r.secureMajority(now, self.Addr)
	}
	r.finishGoodbye(now)
}

// finishGoodbye confirms the coordinator's own goodbye.
func (r *Roster) finishGoodbye(now time.Time) {
	r.hasLeft = true
	r.confirmGoodbye(r.members[r.cfg.Self])
	r.review(now)
}

// mayDepart reports whether it is clear who will be left to vote, after a goodbye that was said at some time. The earlier
// changes must be confirmed, since the leaver is about to stop counting toward that.
func (r *Roster) mayDepart(now time.Time, leaver *Entry, said time.Time) bool {
	if !leaver.hasVote() || now.Sub(said) >= goodbyeWait {
		return true
	}
	if !r.hasMajority { // A new coordinator may need the leaver to make one, while the others are on their way.
		return leaver.Addr == r.cfg.Self || now.Sub(r.began) >= goodbyeWait
	}
	if present := r.tally.presentVoters; r.large() {
		// The majority must be so wide that it would outlast as many goodbyes again as there are changes.
		wide := r.outnumber(present-len(r.line.changes), r.tally.voters)
		if r.round.hurry = r.round.hurry || !wide || present <= r.cfg.head(); present > r.cfg.head() {
			return wide
		}
	}
	var voters, heard, unsure int
	for _, m := range r.members {
		if m == leaver || !m.hasVote() {
			continue
		}
		if voters++; m.Present() && (m.heard.After(said) || m.Addr == r.cfg.Self) {
			heard++
		} else if m.Present() {
			unsure++
		}
	}
	confirmed := !slices.ContainsFunc(r.line.changes, func(c voteChange) bool { return !c.leaver.IsValid() })
	return confirmed && (unsure == 0 || 2*heard > voters)
}

// depart takes a leaver's vote. A goodbye must not cost the site its majority.
func (r *Roster) depart(now time.Time, leaver *Entry) {
	hadMajority, hadVote := r.majorityPresent(), leaver.hasVote()
	if r.isLastVoter(leaver) { // Every node is a majority of a roster without voters, so the vote must pass to one.
		r.giveVote(now, r.members[r.cfg.Self])
		if r.edition.Number != 0 { // Or else the two rosters could be merged into one without voters.
			r.edition.Number++
		}
	}
	r.takeVote(now, leaver, leaver.Addr)
	r.setPresence(leaver, Silent)
	leaver.left, leaver.heard = true, now
	if !hadVote {
		return
	}
	if hadMajority {
		r.secureMajority(now, leaver.Addr)
	}
	if r.large() { // The next tick does the rest.
		r.NewEdition()
		return
	}
	r.reviewEdition()
	r.review(now)
}

func (r *Roster) isLastVoter(m *Entry) bool { return m.hasVote() && r.tally.votes == 1 }

// secureMajority has a majority take the votes of as many absent members as the survivors of a goodbye need. Those stay
// alive, and vote again once they are back. A tie is not enough, because the coordinator may be the next to stop.
func (r *Roster) secureMajority(now time.Time, leaver wire.Addr) {
	present, voters := r.tally.presentVoters, r.tally.votes
	if r.outnumber(present, voters) {
		return
	}
	// The survivors also need a majority of the roster without those of them whose votes are unconfirmed.
	unconfirmed := 0
	for _, c := range r.line.changes {
		if !c.lost && r.isPresent(c.addr) {
			unconfirmed++
		}
	}
	for _, addr := range r.line.addrs() {
		if present == 0 || 2*present > voters+unconfirmed {
			break
		}
		if m := r.members[addr]; m.hasVote() && !m.Present() {
			r.takeVote(now, m, leaver)
			voters--
		}
	}
}

// confirmGoodbye strikes a leaver from the earlier rosters, now that it has the later one. The absent members that lost their
// votes with it follow once no other change is before them. The survivors and the leaver were then a majority, and the new
// one still takes as many as they are.
func (r *Roster) confirmGoodbye(leaver *Entry) {
	if !r.line.votes(leaver.Addr) {
		r.line.confirm(func(c voteChange) bool { return c.addr == leaver.Addr })
	}
	for i, c := range r.line.changes {
		r.line.changes[i].acknowledged = c.acknowledged || c.leaver == leaver.Addr
	}
	first := true
	r.line.confirm(func(c voteChange) bool {
		first = first && c.acknowledged
		return first
	})
}

// GiveUp declares dead every member that does not answer, on the operator's word. One that is alive after all can join
// again. The site counts as started, however small it has become.
func (r *Roster) GiveUp(now time.Time) {
	var gone []*Entry
	for m := range r.all {
		silent := m.left || m.exited() || r.hasListened(now)
		if !m.Present() && m.Addr != r.cfg.Self && silent {
			gone = append(gone, m)
		}
	}
	if r.hasListened(now) {
		r.dropUnnamed()
	}
	r.drop(now, gone)
	r.line.confirm(func(c voteChange) bool { return r.members[c.addr] == nil })
	clear(r.prober.vanished)
	r.registrar.GiveUp()
	r.edition.Unnamed, r.edition.Secession = false, wire.Secession{}
	r.edition.Peak = max(r.edition.Peak, r.cfg.BootstrapExpect)
	r.review(now)
}

// AllHeardSince reports whether the coordinator speaks for its site, and has heard from every other member after some time.
// One that has just failed is still present.
func (r *Roster) AllHeardSince(since time.Time) bool {
	unheard := func(m *Entry) bool { return m.Addr != r.cfg.Self && (!m.Present() || !m.heard.After(since)) }
	return r.agreed() && r.count(unheard) == 0
}
