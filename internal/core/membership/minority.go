package membership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// No timeout can tell death from a cut. So a group without a majority goes on by itself only if it is so large that a cut can
// leave few others like it. Each of them may cost one copy of a file. The group is the lasting machines that are present.
//
//	The group                                                                    Waits for the missing
//	is over half of the site's size, with its newcomers                          Config.RestartGrace
//	is over half only with machines that have been members before                as long as a majority would
//	is a third of that size, has most of the seeds, or reaches most machines     Config.GiveUpAfter
//	is none of those, or has no machine that was in the agreed site              for the operator, or Config.SplitWait
//
// The second case is there for machines that have said goodbye, and restart behind a cut. No machine has been replaced, so
// a short cut must not cost a copy.
//
// A group that goes on drops the missing, and is a site with a majority from then on. It keeps probing them as tombstones, and
// two such sites merge like any two coordinators that meet.

// lateJoin is longer than a machine takes to find a site that is in its reach.
const lateJoin = 2 * time.Second

// patience is how long a group waits for a missing member that is silent, and for one that is known to have stopped.
type patience struct {
	silent, stopped time.Duration
	setting         string // from which silent comes
}

// group counts the members that are present and stay.
type group struct {
	lasting int
	// voters and newcomers are among the lasting. A newcomer has never been in an agreed roster, though it may have a vote that no
	// majority has confirmed. Those are the newVoters.
	voters, newcomers, newVoters int
	seeds, machines              int
	// agreed is set if one of them was in the agreed site, and so knows its size.
	agreed bool
}

// isSizeable reports whether a group is a third of a site, has most of its seeds, or has most of its machines.
func (g group) isSizeable(site wire.SiteSize) bool {
	return 3*g.lasting >= site.Voters || site.Seeds > 0 && 2*g.seeds > site.Seeds || 2*g.machines > site.Machines
}

// minorityState is what a coordinator keeps in order to decide when its group goes on.
type minorityState struct {
	// sizes are those that members have joined with. They are not passed on, or they would never grow old.
	sizes sizeWindow
	// since is when the majority was last there.
	since time.Time
	// searched is how long it took to replace the last coordinator. The members that have not been met were last heard before that.
	searched time.Duration
	// returned is when a machine that had long been missing last came back. If a cut is healing, more are on their way.
	returned time.Time
	// regathered is when it began, or else the last return before the group became large enough for its present wait. That is Forever
	// for a group that does not go on by itself.
	regathered time.Time
	wait       time.Duration
	// reached is when the first late newcomer joined, or zero. If a cut kept it out, the missing are about to come too.
	reached time.Time
	// due is when the group could first have gone on, or zero.
	due time.Time
	// wentOn is when it last did, or zero, and waited is how long it had waited for the silent.
	wentOn time.Time
	waited time.Duration
}

func (r *Roster) group() (g group) {
	spotLasts := r.tally.presentSpotVoters > 0
	for m := range r.all {
		if !m.Present() || r.isLeaving(m) {
			continue
		}
		g.machines++
		g.agreed = g.agreed || m.tenure.Member
		if m.Spot && !spotLasts || m.retired && m.role != voter {
			continue
		}
		g.lasting++
		if m.tenure.Seed {
			g.seeds++
		}
		switch {
		case m.role == voter && !m.tenure.Member:
			g.voters, g.newcomers, g.newVoters = g.voters+1, g.newcomers+1, g.newVoters+1
		case m.role == voter:
			g.voters++
		case !m.tenure.Member:
			g.newcomers++
		}
	}
	return g
}

// siteSize returns the largest size that any of the group has heard lately.
func (r *Roster) siteSize(now time.Time) wire.SiteSize {
	unconfirmed := len(r.line.newVoters())
	listed := wire.SiteSize{Voters: r.tally.votes - unconfirmed, Machines: r.line.size() - unconfirmed}
	// A site that is cut as it is founded may have confirmed only two of the machines that the operator said it has.
	listed.Voters = max(listed.Voters, min(r.tally.votes, r.cfg.BootstrapExpect))
	size := larger(larger(listed, r.edition.Size), r.minority.sizes.largest(now))
	if r.tally.presentSpotVoters > 0 { // All count as lasting.
		size.Voters = size.Machines
	}
	return size
}

// patience returns how long this coordinator's group waits, if it goes on by itself at all.
func (r *Roster) patience(now time.Time) (_ patience, goesOn bool) {
	g, size, cfg := r.group(), r.siteSize(now), &r.cfg
	grace := min(cfg.RestartGrace, cfg.GiveUpAfter)
	switch {
	case !g.agreed || r.edition.Number == 0:
		return patience{}, false
	case g.newcomers > 0 && !r.unfounded() && 2*(g.voters+g.newcomers-g.newVoters) > size.Voters:
		return patience{grace, grace, "--restart-grace"}, true
	case 2*g.lasting > size.Voters:
		return patience{min(cfg.DeadAfter, cfg.GiveUpAfter), grace, "--dead-after"}, true
	case g.isSizeable(size):
		return patience{cfg.GiveUpAfter, cfg.GiveUpAfter, "--give-up-after"}, cfg.GiveUpAfter != Forever
	default:
		return patience{}, false
	}
}

// unfounded reports whether the site's first roster is this coordinator's own, and no quorum has yet been heard to know of it. The
// machines that started together are then all newcomers, on every side of a cut, and replace nobody.
func (r *Roster) unfounded() bool { return r.edition.foreign == 0 && !r.coverage.everAcknowledged }

// outwaited reports whether a missing member has been waited for long enough.
func (r *Roster) outwaited(now time.Time, m *Entry, wait patience) bool {
	stopped := m.left || m.stayedDown(now, wait.stopped)
	if m.unmet {
		now = now.Add(r.minority.searched)
	}
	return m.quietFor(now, wait.silent) || (stopped && m.quietFor(now, wait.stopped))
}

// reviewMinority has the group go on, if it is time.
func (r *Roster) reviewMinority(now time.Time) {
	s := &r.minority
	if r.hasMajority {
		s.since, s.reached, s.due, s.wait = now, time.Time{}, time.Time{}, Forever
		return
	}
	wait, goesOn := r.patience(now)
	if !goesOn {
		wait.silent = Forever
	}
	if wait.silent < s.wait {
		s.regathered = s.returned
	}
	s.wait = wait.silent
	gathered := now.Sub(s.regathered)+r.headStart(s.regathered) >= r.settleTime() && r.hasListened(now.Add(r.headStart(r.awake)))
	if !gathered || now.Sub(s.reached) < lateJoin || !r.leaving.IsZero() {
		return
	}
	if !goesOn || r.abridged && !r.unnamedQuietFor(now, wait.silent) {
		return
	}
	var lost []*Entry
	var lostVotes int
	for m := range r.all {
		if !m.Present() && m.Addr != r.cfg.Self && r.outwaited(now, m, wait) {
			if lost = append(lost, m); m.hasVote() {
				lostVotes++
			}
		}
	}
	// The missing may all have been dropped already, by changes that nobody is left to confirm.
	due := lostVotes > 0 || now.Sub(s.since) > wait.silent
	g := r.group()
	if awaited := r.tally.votes - lostVotes - g.voters; due && (awaited == 0 || g.lasting > awaited) {
		s.due = cmp.Or(s.due, now)
		healing := now.Sub(s.returned) < lateJoin && now.Sub(s.due) < lateJoin
		if !healing && !r.stillLosing(now, wait) {
			s.wentOn, s.waited = now, wait.silent
			r.goOn(now, lost)
		}
	}
}

// stillLosing reports whether more of the missing are about to be outwaited. Machines are never all last heard in one instant,
// and the last would otherwise hold up every lease for Config.DeadAfter, as the missing of a site with a majority.
func (r *Roster) stillLosing(now time.Time, wait patience) bool {
	soon := r.minority.due.Add(max(vanishTime, min(r.cfg.RestartGrace, r.cfg.DeadAfter)))
	return r.count(func(m *Entry) bool {
		return !m.Present() && !r.outwaited(now, m, wait) && r.outwaited(soon, m, wait)
	}) > 0
}

// hasListened reports whether the members that are in reach have had time to answer since the coordinator's last long pause.
func (r *Roster) hasListened(now time.Time) bool { return now.Sub(r.awake) > r.gatherTime() }

// headStart returns how much of a wait for the members, from some time on, had passed before it. If that is when this coordinator
// took over, they were already missing the last one.
func (r *Roster) headStart(from time.Time) time.Duration {
	if !from.Equal(r.began) {
		return 0
	}
	return min(r.minority.searched, r.gatherTime()-replyTimeout(len(r.members)))
}

// gatherTime is how long a member takes to miss its coordinator or its leader, and to find the next.
func (r *Roster) gatherTime() time.Duration {
	return silenceTimeout(reportInterval(min(len(r.members), gathersAs))+r.stretch) + replyTimeout(len(r.members))
}

// settleTime is how long the machines that are in reach take to gather at one coordinator, if some need several attempts.
func (r *Roster) settleTime() time.Duration {
	return max(min(r.cfg.RestartGrace, 10*replyTimeout(len(r.members))), r.gatherTime())
}

// noteReturn is called when a machine that has been a member shows life, before that is recorded.
func (r *Roster) noteReturn(now time.Time, m *Entry) {
	if m == nil || now.Sub(m.heard) > max(r.settleTime(), silenceTimeout(r.intervalOf(m))) {
		r.minority.returned = now
	}
}

// goOn makes the group a site of its own.
func (r *Roster) goOn(now time.Time, lost []*Entry) {
	r.countReunions()
	r.secede(now)
	r.dropUnnamed()
	var dead []*Entry
	for _, m := range lost {
		if m.Paused() { // What it holds stays paid; see isDormant.
			r.addToLine(m, voteless)
		} else {
			r.prober.noteVanished(m)
			dead = append(dead, m)
		}
	}
	r.drop(now, dead)
	r.prober.queue = nil // The paused would wait for their turn behind thousands of the dead.
	for _, m := range r.candidates() {
		r.addToLine(m, voter)
	}
	r.line.confirm(func(voteChange) bool { return true })
	r.review(now)
}

// lostWithTheRest reports whether a member that was kept as paused when the group went on has proved to be silent, for as long as
// the others were. A machine that hangs on its way down accepts a probe, which then stays open for a while after it has gone.
func (r *Roster) lostWithTheRest(m *Entry) bool {
	s := &r.minority
	kept := m.Paused() && m.quietFor(s.wentOn, s.waited)
	return kept && m.accepting.Before(s.wentOn.Add(acceptedProbeTimeout)) && m.ignored.After(s.wentOn) && m.ignored.Sub(m.accepting) > s.waited
}

// secede notes how many former machines the group lacks for a majority of them. It may lack none, if they have all said goodbye and
// come back. Even so it awaits one, unless the missing are known to have stopped.
func (r *Roster) secede(now time.Time) {
	g := r.group()
	awaited := max(r.siteSize(now).Voters/2+1-(g.lasting-g.newcomers), r.edition.Secession.Awaited)
	mayRun := func(m *Entry) bool { return !m.Present() && m.hasVote() && !m.exited() }
	// One that has been dropped already still has its vote on the other side, if nobody has confirmed the change.
	mayVote := func(c voteChange) bool {
		m := r.members[c.addr]
		return c.lost && (m == nil || !m.Present() && !m.exited())
	}
	if r.abridged || r.count(mayRun) > 0 || slices.ContainsFunc(r.line.changes, mayVote) {
		awaited = max(awaited, 1)
	}
	if awaited > 0 {
		r.edition.Secession = wire.Secession{ID: Rank(r.cfg.Self) ^ r.edition.Number, Awaited: awaited}
	}
}

// noteReunion notes whether a member with no vote is a lasting machine from a site which does not know of this roster's secession.
func (r *Roster) noteReunion(m *Entry) {
	s, lasting := r.edition.Secession, !m.Spot || r.tally.presentSpotVoters > 0
	if s.Awaited > 0 && lasting && m.tenure.Member && m.tenure.Secession != s.ID {
		m.returnedTo = s.ID
	}
}

// countReunion counts such a member. That takes a majority, since a minority's count is lost when it yields to another coordinator.
func (r *Roster) countReunion(m *Entry) {
	s := &r.edition.Secession
	if s.Awaited == 0 || m.returnedTo != s.ID || m.Link == nil {
		return
	}
	m.returnedTo, m.tenure.Secession = 0, s.ID
	if s.Awaited--; s.Awaited == 0 {
		*s = wire.Secession{}
	}
}

func (r *Roster) countReunions() {
	if r.edition.Secession.Awaited > 0 {
		for m := range r.all {
			r.countReunion(m)
		}
	}
}

// minorityAdvice says what a group without a majority is waiting for.
func (r *Roster) minorityAdvice(now time.Time) string {
	if wait, goesOn := r.patience(now); goesOn {
		return fmt.Sprintf("this side goes on by itself once they have been missing for %s, as %s says; %s", wait.silent, wait.setting, giveUpAdvice)
	}
	return "this side waits for them, or for enough new machines, for as long as --split-wait says; " + giveUpAdvice
}
