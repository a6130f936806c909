package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A machine that has left may be the only one that knows an identifier. Even after a goodbye it may go on in a site of its own
// (minority.go), and undo a drain there. Or the others may remove what they shared with it.
// So the edition lists it as away until its disk is back, at that address or at another, or the operator gives it up.

// Away returns the machines that are away.
func (r *Roster) Away() wire.Away { return r.edition.Away }

// MayKnowMore reports whether a machine that is silent or away may know an identifier that no present member does.
func (r *Roster) MayKnowMore(now time.Time) bool {
	absent := func(m *Entry) bool { return !m.Present() }
	return r.AwaitsKeeper(now) || r.edition.Away.Any() || r.edition.Secession.Awaited > 0 || r.count(absent) > 0
}

func (m *Entry) leftEmpty() bool { return m.keeps == 0 && m.drained }

// AwaitsKeeper is MayKnowMore for the machines that are worth waiting for: members that may be restarting with files of their own.
func (r *Roster) AwaitsKeeper(now time.Time) bool {
	kept := r.keptByPresent()
	mayKnow := func(m *Entry) bool {
		if m.Present() {
			return false
		}
		stands := r.coverage.hasReported(m) && now.Sub(m.reported) < r.cfg.DeadAfter
		return !stands || !kept[m.keeps] || r.holdsAlone(m)
	}
	return r.abridged || r.count(mayKnow) > 0
}

// Announce reports whether the next coordinator would know what a member keeps: a majority has it in its roster, and so have
// the present members that are first in line. Those that lack it are told at once, and asked to answer.
func (r *Roster) Announce(keeper *Entry) (known bool) {
	if !r.cfg.Self.IsValid() {
		return true
	}
	for _, m := range r.Stewards() {
		// One that has yet to answer is not asked again, so that a thousand additions cost few more heartbeats than one.
		if m.knows < keeper.listed && !m.prompted && !m.nextHeartbeat.IsZero() && !r.abridged {
			m.prompted = true
			r.sendHeartbeat(m)
		}
	}
	has := func(m *Entry) bool { return m.Addr == r.cfg.Self || m.knows >= keeper.listed }
	lacks := func(m *Entry) bool { return !has(m) }
	if r.large() { // Any one of the stewards may be the only one that the majority has left.
		return r.agreed() && keeper.role != nonVoter && !slices.ContainsFunc(r.Stewards(), lacks)
	}
	return r.agreed() && keeper.role != nonVoter && !slices.ContainsFunc(r.Present(heirs), lacks) && r.hasQuorum(has)
}

// Saved reports whether what has been announced of a member would also outlast a power cut of the whole site.
func (r *Roster) Saved(keeper *Entry) bool {
	has := func(m *Entry) bool { return m.saves >= keeper.listed }
	if r.large() {
		return !slices.ContainsFunc(r.Stewards(), func(m *Entry) bool { return !has(m) })
	}
	return !r.cfg.Self.IsValid() || len(r.members) == 1 || r.hasQuorum(has)
}

// Enrolled reports whether the site would at least remember a member after a power cut, and so deny nothing without it.
func (r *Roster) Enrolled(member *Entry) bool {
	has := func(m *Entry) bool { return m.everSaves >= member.enrolled }
	if r.large() {
		return 2*len(slices.DeleteFunc(slices.Clone(r.Stewards()), has)) < len(r.Stewards())
	}
	return r.Saved(member) || r.hasQuorum(has)
}

// TakePrompt reports, once, that the last heartbeat has asked for a report at once.
func (e *Election) TakePrompt() (prompted bool) {
	prompted, e.session.heartbeat.Prompt = e.session.heartbeat.Prompt, false
	return prompted
}

// Siteless reports whether the node has never been in a site.
func (e *Election) Siteless() bool {
	return e.memory.edition.Number == 0 && (e.roster != nil || !e.session.coordinator.IsValid())
}

// Forgotten reports whether the node has been out of touch with a majority for so long that it counts as dead.
func (e *Election) Forgotten(now time.Time) bool {
	return now.Sub(e.memory.agreedAt) > e.cfg.DeadAfter+2*silenceTimeout(e.Interval())
}

// keptByPresent returns the digests of what the present members keep, and that of keeping nothing.
func (r *Roster) keptByPresent() map[uint64]bool {
	kept := map[uint64]bool{0: true}
	for m := range r.all {
		if m.Present() {
			kept[m.keeps] = true
		}
	}
	return kept
}

func (r *Roster) holdsAlone(m *Entry) bool { return r.HoldsAlone == nil || r.HoldsAlone(m.Addr) }

// noteDeaths lists those that are to be remembered of some members that are about to be dropped.
func (r *Roster) noteDeaths(dead []*Entry) {
	kept := r.keptByPresent()
	for _, m := range dead {
		if m.movedOut {
			continue
		}
		if m.drained && !m.Spot {
			r.edition.PeakVoters = max(r.edition.PeakVoters-1, 0)
		} else if m.role == voter && !m.left {
			r.edition.Vanished++
		}
		machine := wire.Keeping{Addr: m.Addr, Digest: m.keeps, Lasting: !m.Spot && !m.leftEmpty()}
		if machine.Lasting && r.LabelsOf != nil {
			machine.Labels = r.LabelsOf(m.Addr)
		}
		if !kept[m.keeps] && r.holdsAlone(m) {
			r.edition.Away.Add(machine)
		} else if m.role != presumedVoter {
			machine.Digest = wire.Apart
			r.edition.Away.Add(machine)
		}
	}
}

// noteDisplaced remembers the machine whose address a member has taken. That may be the same one with a new disk, and may be only off.
func (r *Roster) noteDisplaced(m *Entry, keeps uint64) {
	if !m.newHere {
		return
	}
	for _, machine := range r.edition.Away.List() {
		if machine.Addr == m.Addr && !machine.Displaced {
			machine.Displaced, machine.Labels = true, ""
			r.edition.Away.Add(machine)
		}
	}
	if m.keeps != 0 && m.keeps != keeps && !m.movedOut {
		r.edition.Away.Add(wire.Keeping{Addr: m.Addr, Digest: m.keeps, Displaced: true})
	}
}

// reviewAway strikes out the machines that are back. One whose files a member has come to keep too is no longer known to have its own.
func (r *Roster) reviewAway() {
	if len(r.edition.Away.List()) == 0 {
		return
	}
	moved := map[wire.Keeping]bool{}
	for m := range r.all {
		if m.Present() && m.movedFrom.IsValid() {
			moved[wire.Keeping{Addr: m.movedFrom, Digest: m.keeps}] = true
		}
	}
	r.edition.Away.Remove(func(machine wire.Keeping) bool {
		return !machine.Displaced && r.isPresent(machine.Addr) || moved[wire.Keeping{Addr: machine.Addr, Digest: machine.Digest}]
	})
	kept := r.keptByPresent()
	for _, machine := range r.edition.Away.List() {
		if kept[machine.Digest] && !machine.Displaced {
			machine.Digest = wire.Apart
			r.edition.Away.Add(machine)
		}
	}
}

// addEdition puts the edition in a heartbeat, unless the member has it. The list of those that are away changes far less often.
func (r *Roster) addEdition(heartbeat *wire.Heartbeat, m *Entry) {
	first, sent := m.nextHeartbeat.IsZero() || m.cursor == noCursor && r.cfg.Self.IsValid(), m.edition
	if !first && sent == r.edition.Edition {
		return
	}
	m.edition = r.edition.Edition
	heartbeat.Edition = new(m.edition)
	if heartbeat.SameAway = !first && sent.Away == m.edition.Away; heartbeat.SameAway {
		heartbeat.Edition.Away = wire.Away{}
	}
}

// hearEdition is the other end of addEdition.
func (m *memory) hearEdition(heartbeat *wire.Heartbeat) {
	// The stewards' edition runs ahead of the abridged one, and this node may have confirmed changes with it.
	if heartbeat.Edition == nil || heartbeat.Abridged && heartbeat.Edition.Number < m.edition.Number {
		return
	}
	away := m.edition.Away
	m.edition = *heartbeat.Edition
	if heartbeat.SameAway || (away.Unnamed == m.edition.Away.Unnamed && slices.Equal(away.List(), m.edition.Away.List())) {
		m.edition.Away = away // An equal list is not saved again.
	}
}

// Retired returns the members, present or not, that are drained and keep nothing. Any node but the coordinator gets none.
func (e *Election) Retired() (addrs []wire.Addr) {
	if e.roster == nil {
		return nil
	}
	for m := range e.roster.all {
		if m.leftEmpty() {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}
