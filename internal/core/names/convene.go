package names

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The coordinator starts an epoch in two steps. First the old voters and the new promise it, which ends their part in any
// earlier one. Then, once it has all that their tables have, it announces the epoch's first position to its followers.
//
//	When                               It needs
//	Most voters' daemons have ended    every voter, and the register unless enough have not; see doubtNextEpoch
//	The operator founds the site       most of the site; see doubtFounding
//	The tables are from before epochs  the old roster; see doubtRoster
//	No machine knows of an epoch       most of the site and of its seeds, and then keeps only orders; see doubtUnfounded
//	The operator gives up              nobody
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
	// ledAt is when the site last had a leader, and startedAt when this machine last started an epoch.
	ledAt, startedAt ticks
	trouble          string
	// pull fetches the table of a member that has more than this machine.
	pull struct {
		addr           wire.Addr
		serial, digest uint64
		sentAt         ticks
	}
	// proposed is the epoch that is being promised, since proposedAt.
	proposed   wire.Epoch
	proposedAt ticks
	// The operator's commands stand until these times, and are repeated while they wait.
	giveUpUntil, initUntil ticks
	// heirs is set if a member may have [wire.Standing.Inherited].
	heirs bool
	// savedAt is when the voters were last able to save.
	savedAt ticks
	// overruled is set if the site needs a new epoch even if it has a leader.
	overruled bool
	// best are the members to nominate, as of rankedAt.
	best     []wire.Addr
	rankedAt ticks
	// strays is [Status.Strays], as of then.
	strays []string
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
	if epoch.Number <= max(r.floor, r.position.Epoch.Number) || epoch.Compare(r.position.Epoch) < 0 {
		return
	}
	if epoch.Compare(r.promised) < 0 { // A founding has been broken off.
		r.runAnew()
	}
	r.leaveGroup()
	r.promised, r.promisedAt, r.floor = epoch, r.now, epoch.Number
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
	if r.callMembers(); r.awaitedTables > 0 {
		r.noteAbsent()
	}
	if r.now%pingTime == 0 {
		r.nominate()
	}
	leader, _ := r.fresh(r.upstreamLeader())
	failing := r.cannotSave(leader.Position)
	if len(failing) == 0 {
		c.savedAt = r.now
	}
	var stuck string
	if r.now-c.savedAt > troubleTime { // They would have been replaced by now.
		stuck = "published names cannot be saved on " + list(failing) + "; mend those disks, or run `kettle give-up` to choose other voters"
	}
	founding := c.heirs || r.inherited || r.now < c.initUntil || r.sites.recalled.Epoch.Founded()
	if c.overruled = founding && !r.position.Epoch.Founded() || stuck != ""; c.overruled || !r.led() {
		c.trouble = cmp.Or(r.convene(stuck), NoLeader)
		return
	}
	if r.now-c.ledAt > 1 {
		r.repeatRequests(0)
	}
	c.ledAt, c.proposed, c.trouble = r.now, wire.Epoch{}, ""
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

// nominate tells the voters of the best members to be voters, and hears whether they can save. A large site is not gone through afresh each time.
func (r *Replica) nominate() {
	c := r.convener
	if c.best == nil || r.now-c.rankedAt >= ticks(len(r.site.Members)/maxCalls) {
		machines, unheard := r.followers()
		if len(r.register.disks) > 0 || r.led() { // A site that waits for machines does not start its register without them.
			r.enrol(machines)
		}
		c.best, c.rankedAt = r.bestMembers(machines, unheard), r.now
		_, c.strays = r.register.absent(machines)
	}
	r.candidates, r.nominatedAt = c.best, r.now
	for _, addr := range addrs(r.position.Voters, r.position.Outgoing) {
		r.ping(addr, wire.TablePing{Ask: true, Nominates: true, Candidates: r.candidates})
	}
}

// followers returns the standings of this machine and the members that follow it, and the other members.
func (r *Replica) followers() (machines []wire.Standing, unheard []wire.Addr) {
	machines = []wire.Standing{r.standing()}
	for _, addr := range r.site.Members {
		if p := r.peers[addr]; p != nil && p.follow != nil {
			machines = append(machines, p.standing)
		} else if addr != r.cfg.Self {
			unheard = append(unheard, addr)
		}
	}
	return machines, unheard
}

// bestMembers ranks those that have yet to follow last.
func (r *Replica) bestMembers(machines []wire.Standing, unheard []wire.Addr) []wire.Addr {
	const count = maxVoters + spareCandidates
	candidates := append(addrs(r.rank(machines, count, r.position.Voters)), unheard...)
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
		p.merged = p.follow.Standing.Self.Run
		if s := p.follow.Standing; !s.Withheld && (!s.Restored || !r.led() || !isOfLostSite(s.Position, r.position)) {
			r.reach(s.Position)
		}
	case c.pull.serial == 0 && r.isCurrent(p.follow.Cursor) && (p.addr != r.upstream.addr || !r.led()):
		c.pull.addr, c.pull.digest = p.addr, p.follow.Digest
		r.pullFrom(wire.Cursor{})
	}
}

// isOfLostSite reports whether a backup is from before its site was founded again. A founded epoch that has a leader has had no successor.
func isOfLostSite(restored, led wire.Position) bool {
	return led.Epoch.Founded() && restored.Epoch.Compare(led.Epoch) > 0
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
	if n.latest.Index == 0 || !n.latest.Epoch.Founded() && r.sites.recalled.Epoch.Founded() {
		n.latest = r.sites.recalled
	}
	return n
}

// convene takes the next step towards a new epoch, if one is needed. It returns what the site is waiting for. Stuck says why
// voters that still run can change nothing, if so.
func (r *Replica) convene(stuck string) (trouble string) {
	c, n := r.convener, r.takeCensus()
	if r.now%pingTime == 0 { // They may know of a leader, or of later voters.
		for _, addr := range distinct(slices.Concat(addrs(n.latest.Voters, n.latest.Outgoing), r.site.Seeds)) {
			r.ping(addr, wire.TablePing{Ask: true})
		}
	}
	t, founded := n.turnout(), n.latest.Epoch.Founded()
	heirs := tally(n.heard, isHeir)
	givenUp := r.now < c.giveUpUntil && r.now-max(c.ledAt, c.startedAt) > giveUpTime
	var voters []wire.Incarnation
	switch c.heirs = heirs > 0; {
	case !founded && c.heirs:
		founded, trouble = true, r.doubtRoster(n, heirs == len(n.heard))
		if trouble == "" {
			trouble = r.doubtFounding(n)
		}
	case !founded && r.now < c.initUntil:
		founded, trouble = true, r.doubtFounding(n)
	case n.latest.Index == 0:
		trouble = r.doubtUnfounded(n)
	case stuck != "":
		trouble = stuck
	case n.running(n.latest.Voters) && n.running(n.latest.Outgoing) && !givenUp:
		return ""
	default:
		if trouble = r.doubtNextEpoch(n, t); !givenUp {
			voters = selves(t.found)
		}
	}
	if trouble != "" && !givenUp {
		return trouble
	}
	if voters == nil {
		voters = r.chooseFirstVoters(n)
	}
	r.start(n, voters, selves(t.found), founded)
	return ""
}

func (r *Replica) chooseFirstVoters(n census) []wire.Incarnation {
	if voters := r.choose(n.heard, nil); len(voters) > 0 {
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

// start has the old voters and the new promise an epoch, and starts it once they have.
func (r *Replica) start(n census, voters, old []wire.Incarnation, founded bool) {
	c := r.convener
	var highest uint64
	var awaited []wire.Addr
	outbid := c.proposed.Number <= n.latest.Epoch.Number || c.proposed.Founded() != founded
	for _, s := range n.heard {
		highest = max(highest, s.Floor, s.Promised.Number, s.Position.Epoch.Number)
		// One that votes in yet another epoch has been on the other side of a split.
		if !slices.Contains(voters, s.Self) && !slices.Contains(old, s.Self) && !listed(s.Position, s.Self.Run) {
			continue
		}
		outbid = outbid || s.Promised != c.proposed && max(s.Floor, s.Promised.Number, s.Position.Epoch.Number) >= c.proposed.Number
		if s.Promised != c.proposed || s.Floor < c.proposed.Number && !s.Failing {
			awaited = append(awaited, s.Self.Addr)
		}
	}
	if outbid {
		c.proposed, c.proposedAt = wire.Epoch{Number: max(highest, n.latest.Epoch.Number) + 1, Founder: r.self.Run}, r.now
		if awaited = addrs(voters, old); !founded {
			c.proposed.Founder--
		}
	}
	for _, addr := range awaited {
		if r.ping(addr, wire.TablePing{Ask: true, Promise: c.proposed}); addr == r.cfg.Self {
			r.promise(c.proposed)
		}
	}
	if len(awaited) == 0 && (len(n.unheard) == 0 || r.now-c.proposedAt > stragglerTime) {
		c.startedAt, c.overruled = r.now, false
		r.enrol(n.heard)
		r.reach(n.firstPosition(c.proposed, voters))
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
	for _, addr := range machines {
		names = append(names, addr.String())
	}
	return firstFew(names)
}

func firstFew(names []string) string { return strings.Join(names[:min(len(names), maxVoters)], ", ") }
