package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A machine that has left may be the only one that knows an identifier, or a tag. So the edition lists it as away, and
// thus every member and every later coordinator knows how it left. It is listed from its goodbye, its death, or the first
// change of the roster that it misses, until one of these:
//
//   - Its address is present again.
//   - Its disk is present at another address, as it was when it left. An older copy of that disk does not count.
//   - It has said that it takes nothing with it, and the roster has dropped it.
//   - The operator gives it up.

const (
	// maxResent is the longest list that a heartbeat repeats. Of a longer one it has only the change.
	maxResent = 8
	// additionPause is the least time between two editions that are made for additions.
	additionPause = 5 * time.Second
)

// Retire has this node's goodbye say that the site need not remember it. Call it before Leave.
func (e *Election) Retire() { e.retiring = true }

// Away returns the machines that have died with kept files that nobody else has. The site has forgotten all others.
func (r *Roster) Away() wire.Away {
	away := wire.Away{Unnamed: r.edition.Away.Unnamed}
	away.Add(slices.DeleteFunc(slices.Clone(r.edition.Away.List()), func(machine wire.Absentee) bool {
		return machine.Spare || r.members[machine.Addr] != nil
	})...)
	return away
}

// MayKnowMore reports whether a machine that is silent or away may know an identifier that no present member does.
//
// A silent member may be running. But it confirms no addition that this coordinator has not heard of, until it has been out
// of touch for Config.DeadAfter; see [Election.Forgotten]. So its last report stands for that long.
func (r *Roster) MayKnowMore(now time.Time) bool {
	mayKnow := func(m *Entry) bool {
		if m.Present() {
			return false
		}
		stands := r.coverage.hasReported(m) && now.Sub(m.reported) < r.cfg.DeadAfter
		return !stands || m.keeps || r.holdsAlone(m)
	}
	return r.Away().Any() || r.count(mayKnow) > 0
}

// Forgotten reports whether no site goes by this node's last report: it has never been in one, or has been out of touch with
// a majority for so long that it counts as dead.
func (e *Election) Forgotten(now time.Time) bool {
	if e.memory.edition.Number == 0 && (e.roster != nil || !e.session.coordinator.IsValid()) {
		return true
	}
	return now.Sub(e.memory.agreedAt) > e.cfg.DeadAfter+2*silenceTimeout(e.Interval())
}

func (r *Roster) holdsAlone(m *Entry) bool { return r.HoldsAlone == nil || r.HoldsAlone(m.Addr) }

func (r *Roster) isSpare(m *Entry) bool {
	return !m.keeps || !r.holdsAlone(m)
}

// noteDeath lists a member that is about to be dropped. Spare machines leave half of the list to the others.
func (r *Roster) noteDeath(m *Entry) {
	machine, known := r.absentee(m.Addr)
	switch machine.Spare = r.isSpare(m); {
	case !known || machine.Retired:
	case machine.Spare && len(r.edition.Away.List()) >= wire.MaxAway/2:
		r.edition.Away.Apply(wire.AwayChange{Back: []wire.Addr{m.Addr}})
	default:
		r.edition.Away.Add(machine)
	}
}

// absentee returns what is known of a machine that is not present, if it is or was a member.
func (r *Roster) absentee(addr wire.Addr) (wire.Absentee, bool) {
	if machine, listed := r.edition.Away.Find(addr); listed {
		return machine, true
	}
	m := r.members[addr]
	if m == nil || m.role == presumedVoter {
		return wire.Absentee{}, false
	}
	return wire.Absentee{Addr: addr, Vanished: !m.left, Edition: r.lastEdition(m)}, true
}

func (r *Roster) lastEdition(m *Entry) uint64 {
	return max(cmp.Or(m.edition.Number, r.edition.foreign), m.addedBefore)
}

// noteAway lists a member. Only one that is dead may overflow the list, since that lasts until the operator gives up.
func (r *Roster) noteAway(machine wire.Absentee) {
	if _, listed := r.edition.Away.Find(machine.Addr); listed || len(r.edition.Away.List()) < wire.MaxAway {
		r.edition.Away.Add(machine)
	}
}

func (r *Roster) noteGoodbye(m *Entry) {
	r.noteAway(wire.Absentee{Addr: m.Addr, Edition: r.lastEdition(m), Retired: m.Retiring})
}

// noteAbsences lists the members that are about to miss an edition.
func (r *Roster) noteAbsences() {
	var missing []wire.Absentee
	room := wire.MaxAway - len(r.edition.Away.List())
	for m := range r.all {
		if m.Present() || m.Link != nil && m.nextHeartbeat.IsZero() || m.Addr == r.cfg.Self || len(missing) == room {
			continue
		}
		if machine, known := r.absentee(m.Addr); known {
			missing = append(missing, machine)
		}
	}
	r.edition.Away.Add(missing...)
}

// reviewAway strikes out the machines that are back, or need not be.
func (r *Roster) reviewAway() {
	for _, m := range r.movers {
		if !m.Present() || r.isPresent(m.moved.From) {
			continue
		}
		machine, known := r.absentee(m.moved.From)
		if !known || !sameDisk(m.moved, machine) {
			continue
		}
		if old := r.members[machine.Addr]; old != nil { // What it held is reported from the new address.
			old.accounted = true
		}
		if !machine.Retired {
			machine.Retired, machine.Restored, machine.Doubtful = true, false, false
			r.noteAway(machine)
		}
	}
	r.reviewRestored()
	var back []wire.Addr
	for _, machine := range r.edition.Away.List() {
		if m := r.members[machine.Addr]; m != nil && m.Present() || m == nil && machine.Retired {
			back = append(back, machine.Addr)
		}
	}
	r.edition.Away.Apply(wire.AwayChange{Back: back})
}

// reviewRestored takes a copy's word for who is away once most voters have come with their original disks. Had the site gone on
// after the copy was made, one of those would have a later roster.
func (r *Roster) reviewRestored() {
	list := r.edition.Away.List()
	if !slices.ContainsFunc(list, isRestored) {
		return
	}
	if 2*r.count(func(m *Entry) bool { return m.hasVote() && m.Present() && m.original }) > r.tally.votes && r.agreed() {
		list = slices.Clone(list)
		for i := range list {
			list[i].Restored = false
		}
		r.edition.Away.Add(list...)
	}
}

func isRestored(machine wire.Absentee) bool { return machine.Restored }

func (r Record) isOriginal() bool {
	return r.Edition.Number > 0 && !r.Copied && !slices.ContainsFunc(r.Edition.Away.List(), isRestored)
}

// sameDisk reports whether a disk that has moved has all that a machine had when it left. A copy that was made while
// the daemon ran does not. Nor does a disk whose daemon never stopped, if the machine said goodbye.
func sameDisk(move wire.Move, machine wire.Absentee) bool {
	return move.Edition >= machine.Edition && (move.Stopped || machine.Vanished && !move.Copied)
}

// addEdition puts the edition in a heartbeat, unless the member has it.
func (r *Roster) addEdition(heartbeat *wire.Heartbeat, m *Entry) {
	first, sent := m.nextHeartbeat.IsZero(), m.edition
	if !first && sent == r.edition.Edition {
		return
	}
	m.edition = r.edition.Edition
	heartbeat.Edition = new(m.edition)
	if !first && len(m.edition.Away.List()) > maxResent {
		heartbeat.Edition.Away.Named, heartbeat.Away = nil, new(m.edition.Away.Since(sent.Away))
	}
}

// hearEdition is the other end of addEdition.
func (m *memory) hearEdition(heartbeat *wire.Heartbeat) {
	if heartbeat.Edition == nil {
		return
	}
	away := m.edition.Away
	m.edition = *heartbeat.Edition
	if heartbeat.Away == nil {
		away.Adopt(m.edition.Away)
	} else {
		away.Unnamed = m.edition.Away.Unnamed
		away.Apply(*heartbeat.Away)
	}
	m.edition.Away = away
}

// mergeGoodbyes takes those of another roster of the same edition.
func (r *Roster) mergeGoodbyes(theirs wire.Away) {
	for _, machine := range theirs.List() {
		if ours, known := r.absentee(machine.Addr); known && ours.Vanished && !machine.Vanished {
			r.noteAway(machine)
		}
	}
}

// lastMove returns what a node that starts from a record at some address says of its last change of address.
func (r Record) lastMove(self wire.Addr) wire.Move {
	if r.Self.IsValid() && r.Self != self && r.Self != r.Moved.From {
		return wire.Move{From: r.Self, Edition: r.Edition.Number, Stopped: r.Stopped, Copied: r.Copied}
	}
	if r.Moved.From == self {
		return wire.Move{}
	}
	return r.Moved
}

// trustedAway returns the machines that a record has as away, and marks them if it is a copy, or may be one.
func (r Record) trustedAway() wire.Away {
	away := r.Edition.Away
	var marked []wire.Absentee
	for _, machine := range away.List() {
		if !machine.Retired {
			machine.Restored, machine.Doubtful = machine.Restored || r.Copied, machine.Doubtful || r.Interrupted
			marked = append(marked, machine)
		}
	}
	away.Add(marked...)
	return away
}

// noteAddition takes the news that a member has files which no earlier image of its disk has. The next edition tells the two apart.
func (r *Roster) noteAddition(m *Entry) { m.addedBefore, r.edition.wanted = r.edition.Number+1, true }

// reviewAdditions asks for that edition. Every member saves it, so a run of additions shares one.
func (r *Roster) reviewAdditions(now time.Time) {
	if e := &r.edition; e.wanted && now.Sub(e.asked) >= additionPause {
		e.wanted, e.due, e.asked = false, true, now
	}
}

// noteSoleVoter is called when the votes have been taken from a disk or another node.
func (r *Roster) noteSoleVoter() {
	r.soleVoter = wire.Addr{}
	if voters, _ := r.line.except(r.presumed()).byVote(); len(voters) == 1 && r.edition.Number != 0 {
		r.soleVoter = voters[0]
	}
}

// LostVoter returns the member that was the site's only voter before this node came to coordinate, if that is here without
// its original disk. It may have started by itself meanwhile, and gone on with any other machines.
func (e *Election) LostVoter() wire.Addr {
	if r := e.roster; r != nil && r.soleVoter.IsValid() && r.isPresent(r.soleVoter) && !r.members[r.soleVoter].original {
		return r.soleVoter
	}
	return wire.Addr{}
}
