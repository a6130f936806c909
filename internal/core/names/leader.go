package names

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// leader is the coordinator's attempt to lead for one term. It goes through three stages.
//
//  1. It has no term, and waits until enough voters are present.
//  2. It has a term. Enough voters save their promises of that term and hand over what they have, and the same runs then answer
//     another round. So there was one moment at which all of them held the promise.
//  3. It is elected. Its first proposal repeats whatever was pending, and once that is confirmed it is in office.
//
// The attempt ends as soon as any voter knows of a later term.
type leader struct {
	term    wire.Term
	began   ticks // when it chose the term
	elected bool
	// founding is set while it makes a new founding. Every wanted machine must then take part, and no earlier voter.
	founding uint64
	// confirmed is the last proposal that it has confirmed.
	confirmed wire.Proposal
	// round is the last that it has begun, and complete the last that enough voters have answered.
	round, complete uint64
	roundBegan      ticks
	// promisedIn has, for each run, the round during which its promise was first seen on its disk.
	promisedIn map[uint64]uint64

	// wanted is what the register should be. Until hasChosen is set, that is only the register as it is.
	wanted    []wire.Voter
	hasChosen bool
	// asked are the followers that get ballots. They have the askedIDs: those of the voters, and of the wanted machines.
	asked    []*peer
	askedIDs map[wire.MachineID]bool
	// due is set if something has happened that may let it go on, and reviewDue if wanted should be chosen again first.
	due, reviewDue bool

	queue
}

func newLeader() *leader {
	return &leader{promisedIn: map[uint64]uint64{}, reviewDue: true, queue: queue{known: map[taskID]*task{}}}
}

func (l *leader) inOffice() bool { return l.confirmed.Position.Founding > 0 }

// heardBefore reports whether a run had saved its promise before a round began.
func (l *leader) heardBefore(s *wire.Standing, round uint64) bool {
	in, promised := l.promisedIn[s.Run]
	return promised && in < round
}

// hasAnswered reports whether a run has answered the present round.
func (l *leader) hasAnswered(s *wire.Standing) bool {
	return s.Promised == l.term && s.Round == l.round
}

// ballotFor returns what to ask of a run. It is vouched for once a round is complete that began after its promise: no later
// leader had taken office by then, so the run has forgotten nothing that this leader does not give it.
func (l *leader) ballotFor(s *wire.Standing) wire.Ballot {
	return wire.Ballot{Term: l.term, Round: l.round, Vouched: l.elected && l.heardBefore(s, l.complete)}
}

// lead takes every step that the leader can take now.
func (r *Replica) lead() {
	c := r.coordinator
	for r.voteForSelf(); r.leader.due || r.leader.reviewDue; r.voteForSelf() {
		l := r.leader
		if l.due = false; l.reviewDue {
			r.review()
		}
		l.asked = slices.DeleteFunc(l.asked, func(p *peer) bool { return p.follow == nil })
		switch {
		case l.term == wire.Term{}:
			r.chooseTerm()
		case r.promised != l.term || r.anyAsked(func(s *wire.Standing) bool { return s.Promised.Compare(l.term) > 0 }):
			r.leader = newLeader()
		default:
			r.advanceRound()
			r.advanceProposal()
		}
		if c.assessDue {
			r.assess()
		}
	}
	if r.founded() || r.site.Majority && len(c.unheard) == 0 { // Otherwise a member may yet know of a founding.
		r.noteRejoined(c.leads, slices.Contains(r.leader.asked, c.self), c.reseating)
	}
}

// voteForSelf has the coordinator act as its own follower.
func (r *Replica) voteForSelf() {
	l, self := r.leader, r.coordinator.self
	if l.term != (wire.Term{}) {
		r.vote(l.ballotFor(&wire.Standing{Run: r.run}))
	}
	if standing := r.standing(); self.follow == nil || self.follow.Standing != standing {
		self.follow, l.due = &wire.TableFollow{Standing: standing, Awaited: r.awaited, Peak: r.peak}, true
	}
}

// chooseTerm waits for a quorum first, so that a machine which is cut off does not unseat its site's leader when it returns.
func (r *Replica) chooseTerm() {
	l := r.leader
	if !r.enough(toWrite, canSave) {
		return
	}
	highest := r.promised.Number
	for _, p := range r.followers {
		highest = max(highest, p.follow.Standing.Promised.Number)
	}
	l.term, l.began, l.round, l.due = wire.Term{Number: highest + 1, Draw: r.draw()}, r.now, 1, true
}

// advanceRound notes new promises, completes the present round if it can, and begins another if one is due.
func (r *Replica) advanceRound() {
	l, newcomers := r.leader, false
	for _, p := range l.asked {
		s := &p.follow.Standing
		if _, known := l.promisedIn[s.Run]; !known && s.Promised == l.term && s.PromiseSaved && r.hasAllOf(p) {
			l.promisedIn[s.Run], newcomers = l.round, true
		}
	}
	if !l.elected {
		l.elected = r.mayTakeOver()
	}
	if l.elected && l.complete < l.round && r.enough(toRead, l.hasAnswered) {
		l.complete = l.round
		r.finishReads()
	}
	if newcomers || l.complete == l.round && (len(l.reads) > 0 || r.now-l.roundBegan >= roundTime) {
		l.round, l.roundBegan, l.due = l.round+1, r.now, true
	}
}

// mayTakeOver reports whether the second stage is over. A coordinator that has restarted also gives the other members a moment to hand
// over their tables. The rule does not need those, but they may save a tag when too many disks are old.
func (r *Replica) mayTakeOver() bool {
	l := r.leader
	awaitsStragglers := !r.caughtUp && len(r.coordinator.unheard) > 0 && r.now-l.began < stragglerTime
	return !awaitsStragglers && r.enough(toWrite, func(s *wire.Standing) bool { return l.hasAnswered(s) && l.heardBefore(s, l.round) })
}

// advanceProposal confirms the pending proposal if it can, or makes the next.
func (r *Replica) advanceProposal() {
	l, next := r.leader, r.latest
	accepted := func(s *wire.Standing) bool { return s.Promised == l.term && s.Position == next.Position && s.Accepted }
	switch {
	case !l.elected:
	case l.founding != 0:
		r.proposeFounding()
	case next.Position.Term != l.term:
		r.propose(next)
	case next.Position.Pending:
		if r.enough(toWrite, accepted) {
			r.confirm()
		}
	case !r.enough(toWrite, canSave): // A command that nobody waits for any more should not take effect much later.
	case r.mayChangeRegister():
		next.Former, next.Register = next.Register.Voters, wire.Register{ID: r.draw(), Voters: l.wanted}
		r.propose(next)
	default:
		if next.Records = r.decide(); len(l.decided) > 0 {
			r.propose(next)
		}
	}
}

func (r *Replica) propose(p wire.Proposal) {
	p.Position = wire.Position{Founding: p.Position.Founding, Term: r.leader.term, Index: p.Position.Index + 1, Pending: true}
	r.take(p)
	r.leader.due = true
}

// confirm enters the pending records into the table, from where they reach every member, and answers their commands.
func (r *Replica) confirm() {
	l, p := r.leader, r.latest
	r.Learn(p.Records...)
	p.Position.Pending = false
	l.confirmed = wire.Proposal{Position: p.Position, Register: p.Register, Chain: chainAfter(p)}
	r.take(l.confirmed)
	r.finishCommands()
	l.due, l.reviewDue, r.coordinator.assessDue = true, l.reviewDue || len(p.Former) > 0, true
}

// sendBallots answers the asked followers that lack anything.
func (r *Replica) sendBallots() {
	l := r.leader
	if l.term == (wire.Term{}) {
		return
	}
	for _, p := range l.asked {
		if !p.queued || p == r.coordinator.self {
			continue
		}
		s := &p.follow.Standing
		ballot := l.ballotFor(s)
		if r.isCurrent(p.follow.Cursor) && l.hasAnswered(s) && !r.latest.Position.After(s.Position) && (s.CaughtUp || !ballot.Vouched) {
			continue
		}
		rows := r.rows(p.follow, r.latest)
		if rows.Cursor.Version != 0 {
			rows.Ballot = &ballot
		}
		r.feedTo(p, rows)
	}
}
