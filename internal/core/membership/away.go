package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A machine that has left is forgotten, unless it kept files that nobody else has. It may then be the only one that knows an
// identifier, so the edition lists it as away until its address is present again, another machine keeps the same, or the operator
// gives it up. A disk that has moved, or a copy of it, is thus known by what it keeps, and by nothing else.
//
// Machines that are lost together may have gone on as a site of their own (minority.go), which confirms additions. So those
// are listed too, whatever they kept.

// Away returns the machines that are away.
func (r *Roster) Away() wire.Away { return r.edition.Away }

// MayKnowMore reports whether a machine that is silent or away may know an identifier that no present member does.
func (r *Roster) MayKnowMore(now time.Time) bool {
	return r.AwaitsKeeper(now) || r.edition.Away.Any() || r.edition.Secession.Awaited > 0 || r.missingCouldGoOn(now)
}

// AwaitsKeeper is MayKnowMore for the machines that are worth waiting for: members, and those that left with files of their own.
//
// A silent member may be running. But it confirms no addition that its site has not heard of, until it has been out of touch
// for Config.DeadAfter; see [Roster.Announce] and [Election.Forgotten]. So its last report stands for that long.
func (r *Roster) AwaitsKeeper(now time.Time) bool {
	kept := r.keptByPresent()
	mayKnow := func(m *Entry) bool {
		if m.Present() {
			return false
		}
		stands := r.coverage.hasReported(m) && now.Sub(m.reported) < r.cfg.DeadAfter
		return !stands || !kept[m.keeps] || r.holdsAlone(m)
	}
	return r.abridged || len(r.edition.Away.Keepers()) > 0 || r.count(mayKnow) > 0
}

// missingCouldGoOn reports whether the members that are missing without a goodbye are enough of the site, as it was at some time,
// to go on by themselves.
func (r *Roster) missingCouldGoOn(asOf time.Time) bool {
	var missing group
	size := wire.SiteSize{Seeds: r.edition.Size.Seeds}
	for m := range r.all {
		if m.role == presumedVoter || m.since.After(asOf) {
			continue
		}
		size.Machines, size.Voters = size.Machines+1, size.Voters+m.counted.votes
		if m.Present() || m.left {
			continue
		}
		missing.machines, missing.lasting = missing.machines+1, missing.lasting+m.counted.votes
		if r.isAgreedSeed(m) {
			missing.seeds++
		}
	}
	return missing.machines > 0 && missing.isSizeable(size)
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
	apart := len(dead) > 0 && r.missingCouldGoOn(slices.MaxFunc(dead, func(a, b *Entry) int { return a.heard.Compare(b.heard) }).heard)
	for m := range r.all { // The last of them to be dropped are too few.
		m.apart = m.apart || apart && !m.Present() && !m.left && m.role != presumedVoter
	}
	for _, m := range dead {
		if m.movedOut {
			continue
		}
		if m.drained && !m.Spot {
			r.edition.PeakVoters = max(r.edition.PeakVoters-1, 0)
		} else if m.role == voter && !m.left {
			r.edition.Vanished++
		}
		if !kept[m.keeps] && r.holdsAlone(m) {
			r.edition.Away.Add(wire.Keeping{Addr: m.Addr, Digest: m.keeps})
		} else if m.apart {
			r.edition.Away.Add(wire.Keeping{Addr: m.Addr, Digest: wire.Apart})
		}
	}
}

// reviewAway strikes out the machines that are back.
func (r *Roster) reviewAway() {
	if len(r.edition.Away.List()) > 0 {
		kept := r.keptByPresent()
		r.edition.Away.Remove(func(machine wire.Keeping) bool { return r.isPresent(machine.Addr) || kept[machine.Digest] })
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
