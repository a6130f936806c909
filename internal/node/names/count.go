package names

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/names/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// headCount is the outcome of polling all members at once.
type headCount struct {
	began time.Time
	// current says that the table had by then every change that was ever confirmed in this site.
	current bool
	// trouble is set if it did not, and only a missing machine or the operator can help.
	trouble string
	// missingSeed is set if it did, but the machines that did not answer may have started a second site.
	missingSeed wire.Addr
}

// refresh is Service.refresh on the registrar. It speaks for the site only after a head count: while this node was
// paused, cut off or switched off, the others may have published through another registrar.
func (r *registrar) refresh(ctx context.Context, ask wire.NameSync) wire.NameReply {
	if ask.Leaving {
		if !r.hasSiteMajority() {
			return wire.NameReply{Unanswered: []string{r.cfg.Site}}
		}
		r.settleVotes(ctx)
		return wire.NameReply{}
	}
	oldest := time.Now().Add(-headCountLife)
	if ask.Spread { // The count admits the nodes whose disks are about to be counted.
		r.isCurrent(ctx, oldest)
	} else if r.inUse() && !r.lastCount().began.After(oldest) {
		r.startCount()
	}
	reply := r.gather(ctx, ask)
	if !r.isCurrent(ctx, oldest) && !slices.Contains(reply.Unanswered, r.cfg.Site) {
		reply.Unanswered = append(reply.Unanswered, r.cfg.Site)
		slices.Sort(reply.Unanswered)
	}
	reply.Stuck = r.lastCount().trouble != ""
	if seed := r.lastCount().missingSeed; seed.IsValid() {
		reply.MissingSeeds = append(reply.MissingSeeds, wire.Seed{Site: r.cfg.Site, Addr: seed})
	}
	return reply
}

// isCurrent returns the verdict of a head count that began after oldest. A fleet without namespaces needs none.
func (r *registrar) isCurrent(ctx context.Context, oldest time.Time) bool {
	for r.inUse() {
		if count := r.lastCount(); count.began.After(oldest) {
			return count.current
		}
		select {
		case <-r.startCount():
		case <-ctx.Done():
			return false
		case <-r.ctx.Done():
			return false
		}
	}
	return true
}

func (r *registrar) lastCount() headCount {
	r.pollers.Lock()
	defer r.pollers.Unlock()
	return r.count
}

// startCount begins a head count unless one is under way. The channel is closed when that has ended.
func (r *registrar) startCount() <-chan struct{} {
	r.pollers.Lock()
	defer r.pollers.Unlock()
	if r.counting == nil {
		done := make(chan struct{})
		r.counting = done
		r.spawn(func() {
			count, again := r.countHeads()
			if again {
				count, _ = r.countHeads()
			}
			r.pollers.Lock()
			defer r.pollers.Unlock()
			r.count, r.counting = count, nil
			close(done)
		})
	}
	return r.counting
}

// countHeads polls every member, and admits those that were known to be running when it began. A later run may have
// replaced one that confirmed a change during the count. Again says that the site needs such runs to have a majority.
func (r *registrar) countHeads() (count headCount, again bool) {
	count.began = time.Now()
	members, sites := r.enlist(true)
	before := r.answers(members)
	call := r.callRoll(members)
	if !call.until(call.hasMajority) {
		heard, everyone := r.heardFrom(r.withoutVacated(members))
		if !everyone || !r.hasSiteMajority() || r.ctx.Err() != nil {
			return count, false
		}
		if count.trouble = r.recover(heard, sites); count.trouble != "" {
			return count, false
		}
		if !slices.Equal(before, r.answers(members)) {
			count.current, count.missingSeed = true, call.missingSeed()
			return count, true
		}
	}
	if count.current = r.hasSiteMajority() && r.ctx.Err() == nil; count.current {
		r.admit(before, members)
		count.missingSeed = call.missingSeed()
	}
	return count, false
}

// rollCall is one poll of each member, whose answers are taken as they come.
type rollCall struct {
	*registrar
	ended   chan *poller
	pending map[wire.Addr]bool
	heard   []wire.Voter // The registrar's own run is the first.
}

func (r *registrar) callRoll(members []*poller) *rollCall {
	c := &rollCall{registrar: r, ended: make(chan *poller, len(members)), pending: map[wire.Addr]bool{}, heard: r.answers(nil)}
	for _, p := range members {
		c.pending[p.seeds[0]] = true
		r.spawn(func() {
			r.await(r.ctx, []*poller{p}, false)
			c.ended <- p
		})
	}
	return c
}

// until returns true as soon as enough does, so a silent member delays nobody that can do without it.
func (c *rollCall) until(enough func() bool) bool {
	for !enough() {
		if len(c.pending) == 0 {
			return false
		}
		select {
		case <-time.After(retryPause): // A goodbye may have made fewer answers enough.
		case p := <-c.ended:
			delete(c.pending, p.seeds[0])
			c.heard = append(c.heard, c.answers([]*poller{p})[1:]...)
		case <-c.ctx.Done():
			return false
		}
	}
	return true
}

// hasMajority reports whether most voters have answered. Any reply may bring a later electorate. The chair wins a tie only once
// the other half has had its chance, since the operator may have let that go on alone.
func (c *rollCall) hasMajority() bool {
	e := c.electorate()
	if len(c.pending) > 0 {
		e.Chair = wire.Addr{}
	}
	return 2*len(c.heard) >= registry.Serving(e) && registry.Majority(e, c.heard) // The first test saves time.
}

// answers returns this node's run, and then those of the members that answered their last polls.
func (r *registrar) answers(members []*poller) []wire.Voter {
	r.mu.Lock()
	runs := []wire.Voter{r.votes.self}
	r.mu.Unlock()
	r.pollers.Lock()
	defer r.pollers.Unlock()
	for _, p := range members {
		if p.tried && p.err == nil {
			runs = append(runs, p.run)
		}
	}
	return runs
}

// withoutVacated leaves out the addresses that the roster still has, although their machines are back at others.
func (r *registrar) withoutVacated(members []*poller) []*poller {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(members), func(p *poller) bool {
		machine, _ := r.site.Away.Find(p.seeds[0])
		return machine.Retired
	})
}

// heardFrom is answers, with the members that cannot save, and those that cannot be called and have called by themselves.
// It reports whether that is every member.
//
// A call may have waited in a socket, and its sender may have confirmed a change since. So it must be later than the start
// of every run, and most members must have answered just now. Then one of those remembers that change.
func (r *registrar) heardFrom(members []*poller) (heard []wire.Voter, everyone bool) {
	heard = r.answers(members)
	direct := len(heard)
	r.pollers.Lock()
	defer r.pollers.Unlock()
	for _, p := range members {
		if errors.Is(p.err, errMinority) {
			heard, direct = append(heard, p.run), direct+1
		} else if p.err != nil && p.shown == r.challenge {
			heard = append(heard, p.run)
		}
	}
	return heard, len(heard) > len(members) && 2*direct > len(heard)
}

// recover says why a site whose members have all answered may still lack something, or nothing if it cannot.
func (r *registrar) recover(heard []wire.Voter, sites []*poller) (trouble string) {
	if !registry.Founded(r.electorate()) {
		if trouble := r.doubtFirstStart(heard, sites); trouble != "" && !registry.Founded(r.electorate()) {
			return trouble
		}
	}
	e := r.recallLostVoter(heard)
	absent := distinct(registry.Absent(e, heard), r.mayKnowMore(registry.MayHaveGoneOn(e, heard)))
	if len(absent) > 0 {
		return fmt.Sprintf("this site does not answer for published names, because machines that are missing may know more "+
			"(%d, such as %s); bring them back, or run `%s` if they are lost for good", len(absent), absent[0], giveUpCommand)
	}
	if !registry.AllWiped(e, heard) {
		return ""
	}
	if missing := r.unlistedMachine(e, heard); missing != "" {
		return fmt.Sprintf("this site does not answer for published names, because its last voters have lost their disks, and may have "+
			"told machines that are missing; bring back %s, or run `%s` if those have no names to tell of", missing, giveUpCommand)
	}
	return ""
}

// recallLostVoter returns the electorate after [registry.Recall]. That is saved, since the roster soon forgets who voted in it.
func (s *Service) recallLostVoter(heard []wire.Voter) wire.Electorate {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.learnElectorateLocked(registry.Recall(s.votes.of(s.cfg.Site), s.site.LostVoter, heard))
	return s.votes.of(s.cfg.Site)
}

// admit brings the electorate into line with the roster and some runs, and has the members told.
func (r *registrar) admit(runs []wire.Voter, members []*poller) {
	next, changed := r.nextElectorate(runs)
	if !changed {
		return
	}
	r.mu.Lock()
	r.learnElectorateLocked(next)
	r.mu.Unlock()
	for _, p := range members {
		signal(p.wake)
	}
}

// tendVotes starts a head count if the electorate is out of date, or if the last count found trouble.
func (r *registrar) tendVotes() {
	members, _ := r.enlist(true)
	if _, changed := r.nextElectorate(r.answers(members)); changed || r.lastCount().trouble != "" {
		r.startCount()
	}
}

// settleVotes is tendVotes for a voter that is about to leave, and waits a moment for the count. A goodbye must not cost the
// site its majority, so that majority first takes the votes of the members that are silent. They get them back when they answer.
func (r *registrar) settleVotes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaveTime/2)
	defer cancel()
	brief, cancelBrief := context.WithTimeout(r.ctx, retryPatience)
	defer cancelBrief()
	members, _ := r.enlist(true)
	r.await(brief, members, false)
	r.pollers.Lock()
	r.parting = time.Now()
	r.pollers.Unlock()
	for range 2 { // The first may have begun before the roster changed.
		if _, changed := r.nextElectorate(r.answers(members)); !changed {
			return
		}
		select {
		case <-r.startCount():
		case <-ctx.Done():
		}
	}
}

// nextElectorate leaves out the members whose daemons have ended, without waiting for the roster to. Their runs can never
// vote again, and one more crash would otherwise cost the site its majority. See also settleVotes.
func (r *registrar) nextElectorate(runs []wire.Voter) (next wire.Electorate, changed bool) {
	r.pollers.Lock()
	defer r.pollers.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	roster := slices.DeleteFunc(append(slices.Clone(r.line), r.cfg.Self), func(addr wire.Addr) bool {
		p := r.members[addr]
		return p != nil && (errors.Is(p.err, errEnded) || errors.Is(p.err, errSilent) && time.Since(r.parting) < leaveTime)
	})
	return registry.Succeed(r.votes.of(r.cfg.Site), roster, runs)
}

func (s *Service) hasSiteMajority() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.site.Majority
}

// heardCall notes that a member has called, and whether this node has all that the member had. A run that has just begun
// is polled at once, so that it soon has its vote. It returns the challenge for the reply.
func (r *registrar) heardCall(theirs wire.NameState, equal bool) (challenge uint64) {
	r.pollers.Lock()
	defer r.pollers.Unlock()
	if p := r.members[theirs.Sender.Addr]; p != nil {
		if p.run != theirs.Sender {
			signal(p.wake)
		}
		if equal && p.err != nil && theirs.Challenge == r.challenge {
			r.noteRun(p, theirs.Sender)
			p.shown = theirs.Challenge
		}
	}
	return r.challenge
}

// noteRun is called with pollers held.
func (r *registrar) noteRun(p *poller, run wire.Voter) {
	if p.run != run {
		p.run = run
		r.challenge = rand.Uint64() | 1
		signal(r.wake)
	}
}
