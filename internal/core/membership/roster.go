package membership

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Roster is the coordinator's record of its site. A node makes a new one each time it becomes the coordinator.
type Roster struct {
	// Warnings, Intake and SlowBelow are passed on to every member.
	Warnings  []string
	Intake    wire.Intake
	SlowBelow int64
	// HoldsAlone reports whether a member may have a file that no present member has. Unset, any member may.
	HoldsAlone func(wire.Addr) bool

	cfg Config
	memberSet
	registrar registrar
	sessions  map[wire.Link]*Entry
	trunks    trunks

	began       time.Time
	awake       time.Time // when it began, or its last pause ended that was long enough for members to look elsewhere
	predecessor wire.Addr // the coordinator that this node followed last, if any
	informant   wire.Addr // the one from which it had the roster, if any
	phase       phase
	writes      *writes // the node's

	authority    authority
	lackedQuorum time.Time // the last time that no quorum was present
	// hasMajority is majorityPresent as of the last recount, and lackedMajority is the last time that it was false.
	hasMajority    bool
	lackedMajority time.Time
	// tied is the last time that only half of the voters were present.
	tied     time.Time
	minority minorityState
	edition  edition
	coverage Coverage

	// stamps has when each was last the roster's own, while there are unconfirmed changes.
	stamps map[uint64]time.Time
	// moved has the new address for each that followMoves has replaced.
	moved map[wire.Addr]wire.Addr

	stewardship
	memos       memos
	abridgement *abridgement // or nil
	round       round
	acquainter  acquainter
	// abridged is set while the roster is itself an abridged one. Its unnamed members were last heard of at abridgedAt, and
	// unnamedWaived is their Entry.waived.
	abridged, unnamedWaived bool
	abridgedAt              time.Time

	strain    strain
	uplinks   uplinks
	prober    prober
	rival     rival
	rejection rejection
	// leaving is when the coordinator began its own goodbye. Departed is when it took its own vote, until that is saved.
	// Once hasLeft is set, it is to resign.
	leaving, departed time.Time
	hasLeft           bool
}

// newRoster starts to coordinate, with what the node remembers and the session that it has lost.
func newRoster(now time.Time, cfg Config, dialer wire.Dialer, known *memory, last *session) *Roster {
	r := &Roster{
		cfg: cfg, memberSet: memberSet{members: map[wire.Addr]*Entry{}, presentKeepers: map[uint64]int{}},
		sessions: map[wire.Link]*Entry{},
		began:    now, awake: now, predecessor: last.coordinator, informant: known.informant, phase: firstPhase(now, cfg, known, last),
		edition: edition{Edition: known.edition, foreign: known.edition.Number}, lackedMajority: now,
		moved:  map[wire.Addr]wire.Addr{},
		writes: &known.writes, stamps: map[uint64]time.Time{}, abridged: known.abridged, trunks: newTrunks(),
	}
	r.prober, r.registrar = newProber(r, dialer), registrar{roster: r, Directory: machines.New(known.machines.Records())}
	r.stretch = max(0, last.heartbeat.Interval-reportInterval(last.heartbeat.Members))
	r.stretch = min(r.stretch, maxStretch*reportInterval(known.line.size()))
	r.SlowBelow = last.heartbeat.SlowBelow
	r.coverage = Coverage{roster: r, reported: map[wire.Addr]uint64{}}
	for _, entry := range known.line.order {
		m := r.findOrAdd(now, entry.addr)
		m.unmet = true
		switch r.addVoter(now, entry.addr); {
		case entry.voteless:
			r.addToLine(m, voteless)
		case slices.Contains(known.presumed, m.Addr) && m.Addr != cfg.Self:
			r.setRole(m, presumedVoter)
		}
	}
	for i, c := range known.line.changes {
		r.line.addChange(voteChange{addr: c.addr, lost: c.lost, at: now, inherited: known.unsaved < len(known.line.changes)-i})
	}
	r.coverage.openGap(last.leaderlessSince(now))
	if r.phase != takingOver {
		r.presumeSeeds(now, known.tombstones)
	}
	r.findOrAdd(now, cfg.Self).Spot = cfg.Spot
	r.registrar.listStrays(now)
	r.minority = minorityState{since: now, returned: now, regathered: now, wait: Forever}
	if r.phase == takingOver && last.heard.Before(now) {
		r.minority.searched = now.Sub(last.heard)
	}
	r.briefedSize = len(r.members)
	r.abridgedAt = now.Add(-r.minority.searched)
	r.round = round{edition: known.edition, cursor: r.log.end(), current: now}
	r.round.edition.Number = 0 // The members' abridged rosters will do.
	r.forgetCounts()
	r.hasMajority = r.majorityPresent()
	r.promote(now)
	r.prober.probeAbsent(now)
	r.prober.dead = slices.Clone(known.tombstones)
	return r
}

// Coverage returns what decides whether this coordinator's budget is current.
func (r *Roster) Coverage() *Coverage { return &r.coverage }

// Member returns the member with the given address, or nil.
func (r *Roster) Member(addr wire.Addr) *Entry { return r.members[addr] }

// Present returns up to limit present members in order of succession. Spot and retired machines come after the voters, and those
// with slow uplinks last.
func (r *Roster) Present(limit int) []*Entry {
	if first := firstPresent(limit, slices.Values(r.stewards)); len(first) == limit {
		return first
	}
	return firstPresent(limit, r.all)
}

func firstPresent(limit int, members iter.Seq[*Entry]) []*Entry {
	var voters, spot, slow []*Entry
	for m := range members {
		switch {
		case len(voters) == limit:
			return voters
		case !m.Present():
		case m.uplink.slow:
			slow = append(slow, m)
		case (m.Spot || m.retired) && m.role != voter:
			spot = append(spot, m)
		default:
			voters = append(voters, m)
		}
	}
	found := slices.Concat(voters, spot, slow)
	return found[:min(len(found), limit)]
}

// All yields the members that are in the line of succession, in order, and whether each is present.
func (r *Roster) All() iter.Seq2[*Entry, bool] {
	return func(yield func(*Entry, bool) bool) {
		for m := range r.all {
			if m.role == nonVoter || !yield(m, m.Present()) {
				return
			}
		}
	}
}

// Entries yields every member that is known to exist: those in line, less the seeds that are only presumed, and then the newcomers.
func (r *Roster) Entries() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		r.all(func(m *Entry) bool { return m.role == presumedVoter || yield(m) })
	}
}

// Unheard returns the members that are awaited and silent, and have never had a session with this coordinator.
func (r *Roster) Unheard() []wire.Addr { return r.memos.unheard.of(r, r.listUnheard) }

func (r *Roster) listUnheard() (addrs []wire.Addr) {
	for m := range r.all {
		if !m.Present() && !m.writtenOff() && m.role != presumedVoter && m.nextHeartbeat.IsZero() {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}

// Size returns how many members are present, and how many are not dead.
func (r *Roster) Size() (present, all int) {
	if r.abridged {
		return r.present, max(len(r.members)+1, r.edition.Size.Machines)
	}
	return r.present, len(r.members)
}

// Changes returns the changes of presence since the last call.
func (r *Roster) Changes() []Change {
	changes := r.changes
	r.changes = nil
	return changes
}

// Blocked says why this coordinator may not use the origin, or nothing if it may.
func (r *Roster) Blocked(now time.Time) string {
	return r.memos.blocked.of(r, func() string { return r.whyBlocked(now) })
}

func (r *Roster) whyBlocked(now time.Time) string {
	switch {
	case !r.quorumPresent():
		return r.describeReach() + r.explainAbsence(now)
	case r.tooSmall():
		return fmt.Sprintf("this node knows of only %d of the %d nodes that --bootstrap-expect asks for, and the "+
			"site may be running without it; start more nodes, check the network, or lower that setting",
			r.known(), r.cfg.BootstrapExpect)
	case r.phase.starting() || !r.quorumHeardLately(now) || !r.coverage.confirmed():
		return "the coordinator is waiting for the site's nodes to report"
	default:
		return ""
	}
}

func (r *Roster) info() *wire.CoordinatorInfo {
	digest, _ := r.line.digestExcept(r.presumed())
	return &wire.CoordinatorInfo{
		Coordinator: r.cfg.Self, Members: max(r.present, 1), Eligible: true,
		Syncing: r.phase.syncing(), Roster: digest ^ r.registrar.Digest().Vital, Abridged: r.abridged,
		Edition: r.edition.Number, Minority: !r.hasMajority,
	}
}

func (r *Roster) tick(now time.Time) {
	r.recount(now)
	r.noteHandshakes(now)
	r.noteArrivals(now)
	r.judgeSilences(now)
	r.dropSilentTrunks(now)
	r.waiveChanges(now)
	r.reviewMinority(now)
	r.review(now)
	r.briefStewards(now)
	r.tellNews(now)
	r.answerGoodbyes(now)
	r.expireProbes(now)
	r.prober.probeAbsent(now)
}

// changed takes a change in who is present, or alive. A review goes through the whole roster, so in a large site the next tick
// makes one for all such changes.
func (r *Roster) changed(now time.Time) {
	if !r.large() {
		r.review(now)
	}
}

// hungUp takes the end of a session, which in a large site also waits for the next tick.
func (r *Roster) hungUp(now time.Time) {
	if !r.large() {
		r.recount(now)
	}
}

// review acts on a change in who is present, or alive.
func (r *Roster) review(now time.Time) {
	r.recount(now)
	r.followMoves(now)
	r.confirmVotes(now)
	r.promote(now)
	if r.phase.starting() && r.waitIsOver(now) {
		r.phase = r.phase.afterWait()
	}
	r.reviewEdition()
	r.spreadChanges()
	r.forgetCounts()
}

// woke takes a pause of the coordinator's, during which its members may have turned to another.
func (r *Roster) woke(now time.Time, pause time.Duration) {
	r.coverage.woke(now, pause)
	r.forgetCounts()
	if len(r.members) > watchedAs && pause > retryPause {
		r.rushUntil = now.Add(rushLife)
	}
	if pause > silenceTimeout(r.watch())/2 {
		r.awake = now
	}
	for _, m := range r.members {
		m.slept += pause
	}
	r.notePause(now, pause)
	if pause > r.cfg.DeadAfter {
		r.startAgain(now)
	}
	// The members have gone without heartbeats, so the next report of each is answered.
	r.nextBriefing = now
	for _, m := range r.members {
		if m.nextHeartbeat.After(now) {
			m.nextHeartbeat = now
		}
	}
}
