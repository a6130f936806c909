package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Presence is whether the coordinator hears from a member.
type Presence uint8

// A member goes between Present and Silent any number of times, and in the end is Dead. One that is dead only to a
// minority, or as a spot machine that has vanished, can become Present again.
const (
	// Silent members may be alive, and may still hold their pieces.
	Silent Presence = iota
	Present
	Dead
	// Dormant members would be dead, but their machines show them to be alive. They have no vote, and are waited for
	// only for what they are known to hold.
	Dormant
)

// Change is a member's new presence.
type Change struct {
	Addr     wire.Addr
	Presence Presence
}

// role is how a member counts toward a quorum; quorum.go gives the reasons. It changes only as follows:
//
//	nonVoter      → voter     when the coordinator has a majority, or another node's roster gives it a vote
//	nonVoter      → voteless  when it is a spot machine, or the coordinator has waived the missing
//	presumedVoter → voter     when another node's roster gives it a vote, or it joins at a first boot
//	presumedVoter → voteless  when it joins later
//	any voter     → voteless  when it says goodbye, is a spot machine or retired, or a later roster gives it no vote
//	voteless      → voter     when it is present and the coordinator has a majority, or a later roster gives it a vote
type role uint8

const (
	// A nonVoter has joined a coordinator that has no quorum. It is served, but is not in the line of succession.
	nonVoter role = iota
	// A presumedVoter is the address of a seed, where there may never have been a node.
	presumedVoter
	voter
	// A voteless member is in the line, so every coordinator allows for what it may hold.
	voteless
)

// Entry is one entry of the roster.
type Entry struct {
	Addr wire.Addr
	Rack string
	// Spot is as in Config.
	Spot bool
	// Link is the member's session, or nil.
	Link wire.Link

	role    role
	counted tally // its part in the roster's
	// stated is what the member has said of itself in its latest session, and origin where its data folder has been.
	stated wire.MachineRecord
	origin machines.Origin
	// retired is [wire.MachineRecord.Retired] as of its latest report to this coordinator.
	retired  bool
	tenure   wire.Tenure // as in wire.Join
	formerly wire.Addr   // as in wire.Join
	newcomer bool        // it has its vote from this coordinator
	// forgetful is set if it may have lost its memory just before its latest session.
	forgetful bool
	// returnedTo is the ID of a secession that has yet to count its return, or zero.
	returnedTo uint64

	presence Presence
	heard    time.Time
	since    time.Time // when it was entered
	// enrolled is the end of the log when it first entered the line, and everSaves the furthest that it has saved in any session.
	enrolled, everSaves int
	// unmet is set until this coordinator has had a sign of life from it.
	unmet bool
	// slept is how long the coordinator has been paused since the member last showed life in its session.
	slept time.Duration
	// greeted is when a probe first completed its handshake with the member after heard; see noteHandshakes.
	greeted time.Time
	// reported is when it was last heard in a session, and accepting when its machine last held a probe open.
	reported, accepting time.Time
	// ignored is when the last probe began that its machine did not accept in time.
	ignored  time.Time
	refusals refusals
	// otherProtocol is when its last probe was answered in another protocol, or zero if that probe ended otherwise.
	otherProtocol time.Time
	// goodbye is when it said goodbye, until that is answered. From then on left is set, until it joins again. Departing
	// is set while it is expected to acknowledge the answer.
	goodbye         time.Time
	left, departing bool
	// visiting is set if it has joined only to say goodbye, and so is not to be given its vote back.
	visiting bool
	// accounted is set if it reported all that it holds before that goodbye, and no other coordinator has been heard of since.
	// It is also set while a member that has moved from its address is present.
	accounted bool
	// waived is set while a minority goes on without it; see Config.SplitWait. It stays in the roster, with its vote.
	waived bool
	watch
	uplink uplink

	progress      int64        // its link's, at the last tick
	nextHeartbeat time.Time    // the earliest time for the next one; zero until the session's first report
	edition       wire.Edition // as it was last sent
	// arrivedWith is the edition of the roster that it had when its session began.
	arrivedWith uint64
	stamp       uint64          // of the roster that it has, as it last reported
	saving      bool            // as in its last report
	prompted    bool            // it has been asked to report at once, and has yet to
	cursor      int             // how much of the changelog it has been sent
	directory   machines.Cursor // and how much of the directory's
	revision    int             // of the unconfirmed changes, as they were last sent
	sentStamp   uint64          // of the roster at that cursor
	knows       int             // how much of the changelog it has reported that it has
	saves       int             // and how much of that on its disk
	listed      int             // how much of the changelog it takes to have this entry as it is

	// interval and standing are as in its last heartbeat. ReportsEvery is the longest interval that it has had since its last report.
	interval, reportsEvery time.Duration
	standing               standing
	// steward is set if it is in Roster.stewards.
	steward bool
	// stewards are those that it was last told of in its session.
	stewards []wire.Addr
	// abridged is set while it has an abridged roster, with this place.
	abridged bool
	place    place
	// acquainted is set if it has been sent its acquaintances since it was last added to the roster.
	acquainted bool
	// savedEdition is the number of the latest that it has reported to be on its disk.
	savedEdition uint64
}

// Present reports whether the member can be reached.
func (m *Entry) Present() bool { return m.presence == Present }

// joining reports whether the member has begun a session, and has yet to report in it.
func (m *Entry) joining() bool { return m.Link != nil && m.nextHeartbeat.IsZero() }

// Paused reports whether the member is silent although its machine has held a connection open since it last reported.
func (m *Entry) Paused() bool {
	return !m.Present() && !m.exited() && !m.waived && !m.vanished && m.accepting.After(m.reported)
}

// OutOfTouch reports whether the member is silent, with nothing to show that its daemon has stopped.
func (m *Entry) OutOfTouch() bool {
	return !m.Present() && !m.exited() && !m.Leaving() && !m.writtenOff()
}

// writtenOff reports whether the coordinator goes on without a member that it still lists.
func (m *Entry) writtenOff() bool { return m.waived || m.vanished || m.presence == Dormant }

// Edition returns the number of the roster that the member had when its session began.
func (m *Entry) Edition() uint64 { return m.arrivedWith }

// Left reports whether the member has said goodbye, and may still be restarting.
func (m *Entry) Left() bool { return m.left }

// Leaving reports whether the member has said goodbye in its present session, answered or not.
func (m *Entry) Leaving() bool { return m.left || !m.goodbye.IsZero() }

// memberSet holds the members that are not dead. Each is either in the line of succession or a non-voter.
type memberSet struct {
	members   map[wire.Addr]*Entry
	line      line
	nonVoters []*Entry
	present   int
	tally     tally
	// presentKeepers counts the present members by the digest of what they keep. It has no zeros.
	presentKeepers map[uint64]int
	// stretch is added to the report interval on thin links, or under starvation; see fitInterval.
	stretch time.Duration

	log     changelog // of the line, for the members
	changes []Change  // of presence, for the coordinator
}

// tally has running counts of the voters, so that a join or a departure does not count the whole site.
type tally struct {
	// votes counts Entry.hasVote, and voters Entry.mayVote.
	votes, voters                    int
	presentVoters, presentSpotVoters int
	// electors counts the roles voter and presumedVoter, and presumed the latter.
	electors, presumed int
	// retired counts the present members that are retired and not spot machines, and retiredVoters those of them with a vote.
	retired, retiredVoters int
}

func (t *tally) add(other tally, times int) {
	t.votes += times * other.votes
	t.voters += times * other.voters
	t.presentVoters += times * other.presentVoters
	t.presentSpotVoters += times * other.presentSpotVoters
	t.electors += times * other.electors
	t.presumed += times * other.presumed
	t.retired += times * other.retired
	t.retiredVoters += times * other.retiredVoters
}

func (m *Entry) tally() (t tally) {
	if m.hasVote() {
		t.votes = 1
	}
	if m.mayVote() {
		t.voters = 1
	}
	if m.Present() {
		t.presentVoters = t.voters
	}
	if m.Spot {
		t.presentSpotVoters = t.presentVoters
	}
	if m.role == presumedVoter {
		t.presumed = 1
	}
	if m.role == presumedVoter || m.role == voter {
		t.electors = 1
	}
	if m.retired && !m.Spot && m.Present() {
		t.retired, t.retiredVoters = 1, t.votes
	}
	return t
}

// retally must follow every change to a field that Entry.tally reads.
func (ms *memberSet) retally(m *Entry) {
	ms.tally.add(m.counted, -1)
	m.counted = m.tally()
	ms.tally.add(m.counted, +1)
}

func (ms *memberSet) setRole(m *Entry, as role) {
	m.role = as
	ms.retally(m)
}

// all yields the members in order of succession, and then the non-voters.
func (ms *memberSet) all(yield func(*Entry) bool) {
	for _, entry := range ms.line.order {
		if !yield(entry.member) {
			return
		}
	}
	for _, m := range ms.nonVoters {
		if !yield(m) {
			return
		}
	}
}

// count returns how many members match.
func (ms *memberSet) count(match func(*Entry) bool) int {
	n := 0
	for m := range ms.all {
		if match(m) {
			n++
		}
	}
	return n
}

func (ms *memberSet) isPresent(addr wire.Addr) bool {
	m := ms.members[addr]
	return m != nil && m.Present()
}

// interval is how often the members are asked to report, unless they are stewards.
func (ms *memberSet) interval() time.Duration { return reportInterval(len(ms.members)) + ms.stretch }

// intervalOf is the interval by which a member's silence is judged. It may not have heard of a shorter one yet.
func (ms *memberSet) intervalOf(m *Entry) time.Duration {
	return max(min(ms.interval(), groupPulse), m.interval, m.reportsEvery)
}

// findOrAdd returns the member with an address. If there is none, it adds a non-voter.
func (ms *memberSet) findOrAdd(now time.Time, addr wire.Addr) *Entry {
	m := ms.members[addr]
	if m == nil {
		m = &Entry{Addr: addr, since: now, heard: now, reported: now}
		ms.members[addr] = m
		ms.nonVoters = append(ms.nonVoters, m)
	}
	return m
}

// addToLine gives a member a role in the line of succession.
func (ms *memberSet) addToLine(m *Entry, as role) {
	ms.dropNonVoter(m)
	ms.setRole(m, as)
	ms.line.add(m.Addr)
	ms.line.update([]wire.Addr{m.Addr}, func(r *ranked) { r.voteless, r.member = as == voteless, m })
	ms.log.add(m.Addr)
	m.listed = ms.log.end()
	if m.enrolled == 0 {
		m.enrolled = m.listed
	}
}

// dropNonVoter takes a member off that list, if it is there. They mostly leave it in the order in which they came.
func (ms *memberSet) dropNonVoter(m *Entry) {
	switch {
	case m.role != nonVoter:
	case len(ms.nonVoters) > 0 && ms.nonVoters[0] == m:
		ms.nonVoters = ms.nonVoters[1:]
	default:
		ms.nonVoters = without(ms.nonVoters, m)
	}
}

// setKeeps takes a present member's word on what it keeps.
func (ms *memberSet) setKeeps(m *Entry, keeps uint64) {
	if m.stated.Keeps != keeps {
		ms.countKeeper(m, -1)
		m.stated.Keeps = keeps
		ms.countKeeper(m, +1)
	}
}

func (ms *memberSet) countKeeper(m *Entry, sign int) {
	if ms.presentKeepers[m.stated.Keeps] += sign; ms.presentKeepers[m.stated.Keeps] == 0 {
		delete(ms.presentKeepers, m.stated.Keeps)
	}
}

// isKeptByPresent reports whether a digest is that of keeping nothing, or of what a present member keeps.
func (ms *memberSet) isKeptByPresent(keeps uint64) bool {
	return keeps == 0 || ms.presentKeepers[keeps] > 0
}

func (ms *memberSet) remove(m *Entry) {
	ms.setPresence(m, Dead)
	ms.dropNonVoter(m)
	ms.setRole(m, nonVoter)
	delete(ms.members, m.Addr)
	ms.line.remove(m.Addr)
	ms.log.add(m.Addr)
}

func (ms *memberSet) setPresence(m *Entry, presence Presence) {
	if m.presence == presence || (presence == Silent && m.writtenOff()) {
		return
	}
	ms.changePresence(m, presence)
}

func (ms *memberSet) changePresence(m *Entry, presence Presence) {
	if m.presence == Present {
		ms.present--
		ms.countKeeper(m, -1)
	} else if presence == Present {
		ms.present++
		ms.countKeeper(m, +1)
	}
	m.presence = presence
	ms.retally(m)
	ms.changes = append(ms.changes, Change{m.Addr, presence})
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
