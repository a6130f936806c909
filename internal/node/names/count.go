package names

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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
}

// refresh is Service.refresh on the registrar. It speaks for the site only after a head count: while this node was
// paused, cut off or switched off, the others may have published through another registrar.
func (r *registrar) refresh(ctx context.Context, ask wire.NameSync) wire.NameReply {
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
	if !r.pollForMajority(members) {
		heard, everyone := r.heardFrom(members)
		if !everyone || !r.hasSiteMajority() || r.ctx.Err() != nil {
			return count, false
		}
		if count.trouble = r.recover(heard, sites); count.trouble != "" {
			return count, false
		}
		if !slices.Equal(before, r.answers(members)) {
			count.current = true
			return count, true
		}
	}
	if count.current = r.hasSiteMajority() && r.ctx.Err() == nil; count.current {
		r.admit(before, members)
	}
	return count, false
}

// pollForMajority returns true as soon as most voters have answered, so a silent member delays nobody.
func (r *registrar) pollForMajority(members []*poller) bool {
	ended := make(chan *poller, len(members))
	for _, p := range members {
		r.spawn(func() {
			r.await(r.ctx, []*poller{p}, false)
			ended <- p
		})
	}
	answers := r.answers(nil)
	for left := len(members); ; left-- {
		// Any reply may bring a later electorate. To save time, it is read only when there may be a majority.
		if e := r.electorate(); (2*len(answers) >= len(e.Voters) || left == 0) && registry.Majority(e, answers) {
			return true
		}
		if left == 0 {
			return false
		}
		select {
		case p := <-ended:
			answers = append(answers, r.answers([]*poller{p})[1:]...)
		case <-r.ctx.Done():
			return false
		}
	}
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

// closedPorts returns a warning if no change can reach a majority, though most members are in touch.
func (r *registrar) closedPorts() (trouble string) {
	members, _ := r.enlist(true)
	answers := r.answers(members)
	if 2*len(answers) > len(members) {
		return ""
	}
	heard, _ := r.heardFrom(members)
	unpolled := slices.DeleteFunc(heard, func(v wire.Voter) bool { return slices.Contains(answers, v) })
	if 2*(len(answers)+len(unpolled)) <= len(members) {
		return ""
	}
	closed := slices.MinFunc(unpolled, func(a, b wire.Voter) int { return a.Addr.Compare(b.Addr) })
	return fmt.Sprintf("publishing waits, because most members cannot be called or cannot save, such as %s; "+
		"run `kettle doctor` there", closed.Addr)
}

// recover says why a site whose members have all answered may still lack something, or nothing if it cannot.
func (r *registrar) recover(heard []wire.Voter, sites []*poller) (trouble string) {
	if r.electorate().Epoch == 0 {
		if trouble := r.doubtFirstStart(heard, sites); trouble != "" && r.electorate().Epoch == 0 {
			return trouble
		}
	}
	absent := registry.Absent(r.electorate(), heard)
	if len(absent) == 0 {
		return ""
	}
	return fmt.Sprintf("this site does not answer for published names, because machines that are missing may know more "+
		"(%d, such as %s); bring them back, or run `%s` if they are lost for good", len(absent), absent[0], giveUpCommand)
}

// doubtFirstStart says why members that know of no electorate should not start one, or nothing if they may. Machines with
// empty disks see the same at a first start as when the rest of their site is out of reach.
func (r *registrar) doubtFirstStart(heard []wire.Voter, sites []*poller) (trouble string) {
	const doubt = "this site may be larger than it seems, and does not answer for published names yet; "
	if r.askOtherSites(sites) {
		return ""
	}
	if len(heard) == 1 && r.cfg.BootstrapExpect != 1 {
		return doubt + "start another machine, or set --bootstrap-expect 1 if this is the only one"
	}
	if len(heard) == 1 || r.sizeIsKnown() || r.knowsNames() { // Names without an electorate are an older build's.
		return ""
	}
	if seed := r.awaitedSeed(heard); seed.IsValid() {
		return fmt.Sprintf(doubt+"start its seed %s, or run `%s` if that has no names to tell of", seed, giveUpCommand)
	}
	return ""
}

// sizeIsKnown reports whether the operator has ruled out that a few machines with empty disks pass for the site.
func (s *Service) sizeIsKnown() bool { return s.cfg.BootstrapExpect >= max(len(s.cfg.Seeds()), 1) }

// awaitedSeed lets the seeds that are not among some members tell what they know, and returns one that must still answer. One that
// refuses connections counts as not started yet, if most seeds do answer.
func (r *registrar) awaitedSeed(heard []wire.Voter) wire.Addr {
	seeds := r.cfg.Seeds()
	var refusing []wire.Addr
	for _, seed := range seeds {
		if slices.ContainsFunc(heard, func(v wire.Voter) bool { return v.Addr == seed }) {
			continue
		}
		ctx, cancel := context.WithTimeout(r.ctx, memberTimeout)
		_, err := r.exchange(ctx, peer{addr: seed, site: r.cfg.Site, anyNode: true}, wire.NameSync{}, 0)
		if cancel(); errors.Is(err, errEnded) {
			refusing = append(refusing, seed)
		} else if err != nil {
			return seed
		}
	}
	if len(refusing) > 0 && 2*len(refusing) >= len(seeds) {
		return refusing[0]
	}
	return wire.Addr{}
}

// askOtherSites lets them tell of an electorate that this site has had. It reports whether any site has been heard.
func (r *registrar) askOtherSites(sites []*poller) bool {
	ctx, cancel := context.WithTimeout(r.ctx, memberTimeout)
	defer cancel()
	var heard atomic.Bool
	var calls sync.WaitGroup
	for _, p := range sites {
		calls.Go(func() {
			var err error
			for range 2 { // The first reply names the site's coordinator, which is the one that deals with other sites.
				_, err = r.callSite(ctx, p, func(ctx context.Context, to peer) (*wire.NameReply, error) {
					return r.exchange(ctx, to, wire.NameSync{}, 0)
				})
			}
			heard.CompareAndSwap(false, err == nil)
		})
	}
	calls.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return heard.Load() || len(r.votes.electorates) > 0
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

// nextElectorate leaves out the members whose daemons have ended, without waiting for the roster to. Their runs can never
// vote again, and one more crash would otherwise cost the site its majority.
func (r *registrar) nextElectorate(runs []wire.Voter) (next wire.Electorate, changed bool) {
	r.pollers.Lock()
	defer r.pollers.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	roster := slices.DeleteFunc(append(slices.Clone(r.line), r.cfg.Self), func(addr wire.Addr) bool {
		p := r.members[addr]
		return p != nil && errors.Is(p.err, errEnded)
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
