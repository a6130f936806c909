package names

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The coordinator starts an epoch in two steps. First the old voters and the new promise it, which ends their part in any
// earlier one. Then, once it has all that their tables have, it announces the epoch's first position to its followers.
//
//	When                             It needs
//	Most voters' daemons have ended  every voter
//	Most voters' disks are gone too  every voter, and every other machine; see doubtRebuild
//	No machine knows of an epoch     most of the site, and most of its seeds; see doubtFirstEpoch
//	The operator gives up            nobody
//
// Unless the operator gives up, the old voters' machines are the new voters. So their disks lead to the new epoch.

// convener is the coordinator's state.
type convener struct {
	// leader is the latest that any machine has named, at namedAt.
	leader struct {
		addr    wire.Addr
		epoch   wire.Epoch
		term    uint64
		namedAt ticks
	}
	// ledAt is when the site last had a leader, and foundedAt when this machine last started an epoch.
	ledAt, foundedAt ticks
	trouble          string
	// pull fetches the table of a member that has more than this machine.
	pull struct {
		addr           wire.Addr
		serial, digest uint64
		sentAt         ticks
	}
	// proposed is the epoch that is being promised, since proposedAt.
	proposed    wire.Epoch
	proposedAt  ticks
	giveUpUntil ticks
	// best are the members to nominate, as of rankedAt.
	best     []wire.Addr
	rankedAt ticks
	// called counts the turns that members have had in callMembers.
	called int
}

// otherSites is what they have said of this one.
type otherSites struct {
	asked, answered bool
	recalled        wire.Position
}

// HeardSites takes the outcome of asking the other sites, whose records have been learnt: whether any has answered, and the
// latest position of this site that they remember. A site that knows of no epoch starts none before the first call.
func (r *Replica) HeardSites(answered bool, recalled wire.Position) {
	r.sites.asked = true
	r.sites.answered = r.sites.answered || answered
	if recalled.Valid() && recalled.After(r.sites.recalled) {
		r.sites.recalled = recalled
	}
}

func (c *convener) noteLeader(s wire.Standing, now ticks) {
	l := &c.leader
	if s.Leader.IsValid() && cmp.Or(s.Position.Epoch.Compare(l.epoch), cmp.Compare(s.Term, l.term)) >= 0 {
		l.addr, l.epoch, l.term, l.namedAt = s.Leader, s.Position.Epoch, s.Term, now
	}
}

// upstreamLeader returns the machine that the coordinator takes for the leader.
func (r *Replica) upstreamLeader() wire.Addr { return cmp.Or(r.leader(), r.convener.leader.addr) }

// led reports whether that machine has just said that it leads, in no earlier epoch than this machine knows of.
func (r *Replica) led() bool {
	s, ok := r.fresh(r.upstreamLeader())
	return ok && s.Leader == s.Self.Addr && s.Position.Epoch.Compare(r.position.Epoch) >= 0
}

// promise ends this run's part in the epochs before one. The number is saved, so that no later epoch gets a lower one.
func (r *Replica) promise(epoch wire.Epoch) {
	if epoch.Number > max(r.floor, r.position.Epoch.Number) {
		r.leaveGroup()
		r.promised, r.promisedAt, r.floor = epoch, r.now, epoch.Number
	}
}

func (r *Replica) tickConvener() {
	c := r.convener
	if r.now-c.leader.namedAt > freshTime {
		c.leader.addr, c.leader.epoch, c.leader.term = wire.Addr{}, wire.Epoch{}, 0
	}
	if c.pull.serial != 0 && r.now-c.pull.sentAt > freshTime {
		r.hangUp(c.pull.addr) // It is compared again when it follows again.
		c.pull.serial = 0
	}
	r.callMembers()
	if r.now%pingTime == 0 {
		r.nominate()
	}
	if !r.led() {
		c.trouble = cmp.Or(r.convene(), "the voters on published names have no leader; run `kettle doctor` on them")
		return
	}
	if r.now-c.ledAt > 1 {
		r.repeatRequests(0)
	}
	c.ledAt, c.proposed = r.now, wire.Epoch{}
}

// callMembers tells the next few members to follow, or looks at them if they do.
func (r *Replica) callMembers() {
	c := r.convener
	for range min(len(r.site.Members), maxCalls) {
		addr := r.site.Members[c.called%len(r.site.Members)]
		c.called++
		switch p := r.peer(addr); {
		case p.follow != nil:
			r.compare(p)
		case p.overdue == 0 && addr != r.cfg.Self && r.now-p.endedAt >= redialTime:
			r.ping(addr, wire.TablePing{Ask: true})
		}
	}
}

// nominate tells the voters of the best members to be voters. A large site is not ranked afresh each time.
func (r *Replica) nominate() {
	c := r.convener
	if c.best == nil || r.now-c.rankedAt >= ticks(len(r.site.Members)/maxCalls) {
		c.best, c.rankedAt = r.bestMembers(), r.now
	}
	r.candidates, r.nominatedAt = c.best, r.now
	for _, addr := range addrs(r.position.Voters, r.position.Outgoing) {
		r.ping(addr, wire.TablePing{Nominates: true, Candidates: r.candidates})
	}
}

// bestMembers ranks those that have yet to follow last.
func (r *Replica) bestMembers() []wire.Addr {
	machines := []wire.Standing{r.standing()}
	var unheard []wire.Addr
	for _, addr := range r.site.Members {
		if p := r.peers[addr]; p != nil && p.follow != nil {
			machines = append(machines, p.standing)
		} else if addr != r.cfg.Self {
			unheard = append(unheard, addr)
		}
	}
	const count = maxVoters + spareCandidates
	candidates := append(addrs(rank(machines, count, r.site.Seeds, r.position.Voters)), unheard...)
	return candidates[:min(len(candidates), count)]
}

// hasTableOf reports whether this machine has every record that a follower had when it made its last request.
func (r *Replica) hasTableOf(p *peer) bool {
	if p.follow == nil {
		return false
	}
	_, had := r.marks[p.follow.Digest]
	return had || p.follow.Digest == 0 || p.follow.Digest == p.pulled
}

// compare takes what a follower has and this machine lacks, as after a split or an upgrade. From here it reaches all others.
// The follower is first given all of this machine's table, so that most tables turn out equal.
func (r *Replica) compare(p *peer) {
	c := r.convener
	switch {
	case r.hasTableOf(p):
		if s := p.follow.Standing; !s.Withheld {
			r.reach(s.Position)
		}
	case c.pull.serial == 0 && r.isCurrent(p.follow.Cursor) && (p.addr != r.upstream.addr || !r.led()):
		c.pull.addr, c.pull.digest = p.addr, p.follow.Digest
		r.pullFrom(wire.Cursor{})
	}
}

func (r *Replica) pullFrom(cursor wire.Cursor) {
	pull := &r.convener.pull
	r.serial++
	pull.serial, pull.sentAt = r.serial, r.now
	r.send(r.peer(pull.addr), &wire.TableFollow{
		Serial: r.serial, Standing: r.standing(), Digest: r.table.Digest(), Cursor: cursor, Once: true,
	})
}

func (r *Replica) takePulled(m *wire.TableRows) {
	c := r.convener
	if r.Learn(m.Records...); m.Cursor.Version == 0 {
		r.pullFrom(m.Cursor)
		return
	}
	c.pull.serial, r.peer(c.pull.addr).pulled = 0, c.pull.digest
}

// census is what the coordinator has heard.
type census struct {
	// heard are the members whose tables it has, and unheard the others.
	heard   []wire.Standing
	unheard []wire.Addr
	// latest is the latest position that any machine has told of.
	latest wire.Position
}

func (r *Replica) takeCensus() census {
	own := r.standing()
	n := census{heard: []wire.Standing{own}, latest: own.Position}
	for _, addr := range r.site.Members {
		switch p := r.peers[addr]; {
		case addr == r.cfg.Self:
		case p != nil && r.hasTableOf(p) && p.follow.Standing.Self == p.standing.Self && p.standing.Self.Addr == addr:
			n.heard = append(n.heard, p.follow.Standing)
		default:
			n.unheard = append(n.unheard, addr)
		}
	}
	for _, p := range r.peers {
		if p.standing.Position.After(n.latest) {
			n.latest = p.standing.Position
		}
	}
	if n.latest.Index == 0 {
		n.latest = r.sites.recalled
	}
	return n
}

// convene takes the next step towards a new epoch, if one is needed. It returns what the site is waiting for.
func (r *Replica) convene() (trouble string) {
	c, n := r.convener, r.takeCensus()
	if r.now%pingTime == 0 { // They may know of a leader, or of later voters.
		for _, addr := range distinct(slices.Concat(addrs(n.latest.Voters, n.latest.Outgoing), r.site.Seeds)) {
			r.ping(addr, wire.TablePing{Ask: true})
		}
	}
	old, trouble := r.findVoters(n)
	voters := selves(old)
	switch givenUp := r.now < c.giveUpUntil && r.now-max(c.ledAt, c.foundedAt) > giveUpTime; {
	case givenUp && (trouble != "" || n.latest.Index == 0):
		voters = r.chooseFirstVoters(n)
	case n.latest.Index == 0:
		trouble = r.doubtFirstEpoch(n)
		voters = r.chooseFirstVoters(n)
		fallthrough
	default:
		if trouble != "" || n.running(n.latest.Voters) && n.running(n.latest.Outgoing) && !givenUp {
			return trouble
		}
	}
	r.found(n, voters, selves(old))
	return ""
}

func (r *Replica) chooseFirstVoters(n census) []wire.Incarnation {
	if voters := choose(n.heard, r.site.Seeds, nil); len(voters) > 0 {
		return voters
	}
	return []wire.Incarnation{r.self}
}

// running reports whether most of some voters can still elect a leader. It is false for the voters of no epoch.
func (n census) running(voters []wire.Incarnation) bool {
	count := 0
	for _, s := range n.heard {
		if slices.Contains(voters, s.Self) && s.Promised.Compare(n.latest.Epoch) <= 0 {
			count++
		}
	}
	return count >= majority(len(voters)) || len(voters) == 0 && n.latest.Index > 0
}

func (n census) count(match func(wire.Standing) bool) (count int) {
	for _, s := range n.heard {
		if match(s) {
			count++
		}
	}
	return count
}

func isOriginal(s wire.Standing) bool { return s.Provenance == wire.Original }
func isCopy(s wire.Standing) bool     { return s.Provenance >= wire.Copied }
func wasLed(s wire.Standing) bool     { return s.Led }

// findVoters returns the machines that answer for the latest voters, and why they are not enough to start an epoch.
func (r *Replica) findVoters(n census) (found []wire.Standing, trouble string) {
	var missing, cloned []wire.Incarnation
	mostGone, mostLost := false, false
	for _, voters := range [][]wire.Incarnation{n.latest.Voters, n.latest.Outgoing} {
		lost, moved := 0, 0
		for _, v := range voters {
			s, ok := n.machineOf(v)
			if !ok {
				missing = append(missing, v)
				continue
			}
			if s.Self.Disk != v.Disk || isCopy(s) {
				lost++
			} else if s.Self.Addr != v.Addr { // A disk that seems to have moved may be a snapshot.
				moved++
			}
			if s.Provenance == wire.Cloned && s.Self.Addr != v.Addr {
				cloned = append(cloned, v)
			}
			found = append(found, s)
		}
		mostGone = mostGone || lost+moved >= majority(len(voters))
		mostLost = mostLost || lost >= majority(len(voters))
	}
	if mostGone {
		missing, trouble = append(missing, cloned...), r.doubtRebuild(n, mostLost)
	}
	switch {
	case len(missing) > 0:
		return found, fmt.Sprintf("published names wait for their voters; bring back %s, or run `kettle give-up` if that is lost for good",
			list(addrs(missing)))
	case trouble == "" && len(n.latest.Voters) < majority(maxVoters) && len(n.heard) < r.cfg.BootstrapExpect:
		// The last machines of a shutdown vote alone. A minority that is restored from that time looks the same.
		return found, fmt.Sprintf("published names wait for %d machines (--bootstrap-expect), since these few may have old disks; "+
			"start more, or run `kettle give-up`", r.cfg.BootstrapExpect)
	}
	return found, trouble
}

const bringBackDeparted = "start the machines that have left the site, or run `kettle give-up` if they are gone for good"

// doubtRebuild says who may know more than these machines, when most voters' disks are lost or have moved.
func (r *Replica) doubtRebuild(n census, lost bool) (trouble string) {
	const doubt = "most voters on published names have lost their disks, been restored or moved, and "
	switch unheard := distinct(append(r.missingSeeds(), n.unheard...)); {
	case len(unheard) > 0:
		return doubt + list(unheard) + " may know more; bring it back, or run `kettle give-up`"
	case !r.site.Whole:
		return doubt + "a machine that is away may know more; bring back those that `kettle nodes` lacks, or run `kettle give-up`"
	case lost && r.site.Departed > 0 && n.count(wasLed) == 0:
		// None of these was running, so a machine that left with nothing may have been back, and have kept a release.
		return doubt + "others may know more; " + bringBackDeparted
	}
	return ""
}

// machineOf returns the member that answers for a voter: the one with its disk, which may have moved, or else the one at its address.
func (n census) machineOf(v wire.Incarnation) (wire.Standing, bool) {
	for _, is := range []func(wire.Standing) bool{
		func(s wire.Standing) bool { return s.Self.Disk == v.Disk && s.Self.Addr == v.Addr },
		func(s wire.Standing) bool { return s.Self.Disk == v.Disk && s.Was == v.Addr },
		func(s wire.Standing) bool { return s.Self.Addr == v.Addr },
	} {
		if i := slices.IndexFunc(n.heard, is); i >= 0 {
			return n.heard[i], true
		}
	}
	return wire.Standing{}, false
}

// doubtFirstEpoch says why machines that know of no epoch should not start one. They see the same at a first start as when
// their disks were wiped and the rest of their site is out of reach.
func (r *Replica) doubtFirstEpoch(n census) (trouble string) {
	const doubt = "this site may be larger than it seems, and does not answer for published names yet; "
	const orGiveUp = ", or run `kettle give-up` if that has no names to tell of"
	switch {
	case !r.site.Majority:
		return doubt + "bring back most of its machines, or run `kettle give-up` if they are lost for good"
	case len(n.unheard) > 0:
		return doubt + "mend the link from " + list(n.unheard) + orGiveUp
	case r.site.Departed > 0 && n.count(isCopy) > 0 && n.count(isCopy) >= n.count(isOriginal):
		// They may be backups from before the first epoch.
		return doubt + "its data folders are copies, so " + bringBackDeparted
	case !r.sites.asked:
		return doubt + "it is asking the other sites"
	case r.sites.answered: // They would remember an epoch.
		return ""
	case len(n.heard) == 1 && r.cfg.BootstrapExpect != 1:
		return doubt + "start another machine, or set --bootstrap-expect 1 if this is the only one"
	case len(r.journal) > 0: // These are not empty disks, but those of a release that had no epochs.
		return ""
	case !r.site.Whole && len(n.heard) < r.cfg.BootstrapExpect:
		return doubt + "it is smaller than --bootstrap-expect, so " + bringBackDeparted
	}
	// Most seeds must answer, and so must any that is silent, unless the site's size is known. One that refuses connections
	// counts as not started yet.
	missing := r.missingSeeds()
	silent := slices.ContainsFunc(missing, func(seed wire.Addr) bool { return !r.peer(seed).refused })
	if len(missing) > 0 && 2*len(missing) >= len(r.site.Seeds) || silent && r.cfg.BootstrapExpect < len(r.site.Seeds) {
		return doubt + "start its seed " + missing[0].String() + orGiveUp
	}
	return ""
}

// missingSeeds returns those that have not told of their position. A seed may be another address of some member.
func (r *Replica) missingSeeds() []wire.Addr {
	return slices.DeleteFunc(slices.Clone(r.site.Seeds), func(seed wire.Addr) bool {
		return seed == r.cfg.Self || r.peer(seed).standing.Self.Run != 0
	})
}

// found has the old voters and the new promise an epoch, and starts it once they have.
func (r *Replica) found(n census, voters, old []wire.Incarnation) {
	c := r.convener
	var highest uint64
	var awaited []wire.Addr
	outbid := c.proposed.Number <= n.latest.Epoch.Number
	for _, s := range n.heard {
		highest = max(highest, s.Floor, s.Promised.Number)
		// One that votes in yet another epoch has been on the other side of a split.
		if !slices.Contains(voters, s.Self) && !slices.Contains(old, s.Self) && !listed(s.Position, s.Self.Run) {
			continue
		}
		outbid = outbid || s.Promised != c.proposed && max(s.Floor, s.Promised.Number) >= c.proposed.Number
		if s.Promised != c.proposed || s.Floor < c.proposed.Number && !s.Failing {
			awaited = append(awaited, s.Self.Addr)
		}
	}
	if outbid {
		c.proposed, c.proposedAt = wire.Epoch{Number: max(highest, n.latest.Epoch.Number) + 1, Founder: r.self.Run}, r.now
		awaited = addrs(voters, old)
	}
	for _, addr := range awaited {
		if r.ping(addr, wire.TablePing{Ask: true, Promise: c.proposed}); addr == r.cfg.Self {
			r.promise(c.proposed)
		}
	}
	if len(awaited) == 0 && (len(n.unheard) == 0 || r.now-c.proposedAt > stragglerTime) {
		c.foundedAt = r.now
		r.reach(wire.Position{Epoch: c.proposed, Index: 1, Term: 1, Voters: voters})
	}
}

// selves returns the runs of some machines, each once.
func selves(machines []wire.Standing) (selves []wire.Incarnation) {
	for _, s := range machines {
		if !slices.Contains(selves, s.Self) {
			selves = append(selves, s.Self)
		}
	}
	return selves
}

// list names the first few of some machines.
func list(machines []wire.Addr) string {
	var names []string
	for _, addr := range machines[:min(len(machines), maxVoters)] {
		names = append(names, addr.String())
	}
	return strings.Join(names, ", ")
}
