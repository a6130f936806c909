package membership

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file keeps the directory of machines in step with the roster. The roster knows addresses, votes and sessions. The
// directory knows which machine is at each address, and which have left. They share an edition, and are saved together.

// Machines returns the site's directory. The caller must not change it.
func (r *Roster) Machines() *machines.Directory { return &r.machines }

// Describe returns what is known of the machine at an address.
func (r *Roster) Describe(addr wire.Addr) wire.Description {
	if m := r.members[addr]; m != nil && m.stated.Labels != "" { // The directory may have had no room for it.
		return m.stated.Description
	}
	record, _ := r.machines.At(addr)
	return record.Description
}

// Unnamed is as in wire.Edition.
func (r *Roster) Unnamed() bool { return r.edition.Unnamed }

// MayKnowMore reports whether a machine that is silent or has left may know an identifier that no present member does.
func (r *Roster) MayKnowMore(now time.Time) bool {
	anyLeft := r.machines.AnyLeft() || r.edition.Unnamed || r.edition.Secession.Awaited > 0
	return anyLeft || r.present < len(r.members) || r.AwaitsKeeper(now)
}

// AwaitsKeeper is MayKnowMore for the machines that are worth waiting for: members that may be restarting with files of their own.
func (r *Roster) AwaitsKeeper(now time.Time) bool {
	mayKnow := func(m *Entry) bool {
		if m.Present() {
			return false
		}
		record, _ := r.machines.At(m.Addr)
		reportStands := r.coverage.hasReported(m) && now.Sub(m.reported) < r.cfg.DeadAfter
		return !reportStands || !r.isKeptByPresent(record.Keeps) || r.holdsAlone(m.Addr)
	}
	return r.abridged || r.count(mayKnow) > 0
}

func (r *Roster) holdsAlone(addr wire.Addr) bool { return r.HoldsAlone == nil || r.HoldsAlone(addr) }

// stateJoin takes what a member says of itself in its Join. What it keeps follows in its first report.
func (r *Roster) stateJoin(m *Entry, join *wire.Join) {
	m.stated = wire.MachineRecord{ID: join.Machine, Addr: m.Addr, Description: join.Description, Rack: join.Rack, Spot: join.Spot}
	m.origin = machines.Origin{MovedFrom: join.MovedFrom, NewHere: join.Behind && (join.Blank || join.MovedFrom.IsValid())}
}

// stateReport takes what a member says of itself in a report. It reports whether that has changed a vital record.
func (r *Roster) stateReport(m *Entry, report *wire.Report, first bool) (changed bool) {
	before, keepsChanged := r.machines.Digest().Vital, report.Keeps != m.stated.Keeps
	r.setKeeps(m, report.Keeps)
	m.stated.Drained = report.Drained
	switch {
	case first:
		r.listMember(m, &m.origin)
	case keepsChanged && m.origin.MovedFrom.IsValid(): // It may now keep what its old address is remembered for.
		r.listMember(m, &machines.Origin{MovedFrom: m.origin.MovedFrom})
	default:
		r.listMember(m, nil)
	}
	if changed = r.machines.Digest().Vital != before; changed && m.role != nonVoter {
		r.addToLine(m, m.role) // Announce and Saved count from here.
	}
	return changed
}

// addDirectory puts in a heartbeat what a steward's copy of the directory lacks. In all but a small site, mere descriptions
// wait until the coordinator's uplink has been seen to keep up. On a thin one they would hold up heartbeats and leases.
func (r *Roster) addDirectory(heartbeat *wire.Heartbeat, m *Entry) {
	if len(r.members) <= smallSite || r.uplinkKeepsUp() || !r.machines.CanWait(m.directory) {
		heartbeat.Directory = r.machines.Changes(&m.directory)
	}
}

// listMember gives the directory a present member's own word. Only a majority accepts the undo of a drain, since the rest of
// the site may count on that drain; see drained.go.
func (r *Roster) listMember(m *Entry, arrival *machines.Origin) {
	record := m.stated
	if old, _ := r.machines.At(m.Addr); old.ID == record.ID && old.Drained && !r.agreed() {
		record.Drained = true
	}
	m.retired = record.Retired()
	if r.retally(m); arrival == nil {
		r.machines.Update(record)
	} else if !r.machines.Arrive(record, *arrival) {
		r.edition.Unnamed = true
	}
}

// listDeparture has the directory remember a member that is about to be dropped, and returns its last record.
func (r *Roster) listDeparture(now time.Time, m *Entry) wire.MachineRecord {
	record, found := r.machines.At(m.Addr)
	if m.role == presumedVoter && (!found || record.HasLeft()) { // There may never have been a machine.
		return record
	}
	if !found {
		record = wire.MachineRecord{Addr: m.Addr, Spot: m.Spot}
	}
	if m.retired && !m.stated.Drained { // It was undoing its drain.
		record.Drained = false
	}
	if !r.machines.Depart(now, record, !r.isKeptByPresent(record.Keeps) && r.holdsAlone(m.Addr)) {
		r.edition.Unnamed = true
	}
	return record
}

// noteDeath is listDeparture for a member that is dead.
func (r *Roster) noteDeath(now time.Time, m *Entry) {
	switch record := r.listDeparture(now, m); {
	case record.Absence == wire.Moved:
	case m.stated.Drained && !m.Spot:
		r.edition.PeakVoters = max(r.edition.PeakVoters-1, 0)
	case m.role == voter && !m.left:
		r.edition.Vanished++
	}
}

// listStrays counts as away the machines that another coordinator had listed, but had not added to its line of succession.
func (r *Roster) listStrays(now time.Time) {
	for _, record := range r.machines.Records() {
		if !record.HasLeft() && r.members[record.Addr] == nil {
			r.listDeparture(now, &Entry{Addr: record.Addr})
		}
	}
}

// reconcileMachines combines another node's directory with this one, once the roster has the members of both.
func (r *Roster) reconcileMachines(now time.Time, theirs *wire.Remind, later, earlier bool) {
	if theirs.Abridged {
		return
	}
	movers := map[wire.Addr]*Entry{} // the present members that have moved, by their old addresses
	for m := range r.all {
		if m.Present() && m.origin.MovedFrom.IsValid() {
			movers[m.origin.MovedFrom] = m
		}
	}
	var adopted []wire.MachineRecord
	for _, record := range theirs.Machines {
		ours, found := r.machines.At(record.Addr)
		mover, struckOut := movers[record.Addr], !found || ours.Absence == wire.Moved
		if mover != nil && struckOut && cmp.Or(record.ID, mover.stated.ID) == mover.stated.ID && record.Keeps == mover.stated.Keeps {
			record.Absence, record.Sole = wire.Moved, false
		}
		switch m := r.members[record.Addr]; {
		case later && (record.Absence != wire.Moved || m != nil && !m.Present()):
			adopted = append(adopted, record)
		case m != nil && !m.Present():
			r.machines.Supplement(record, earlier)
		}
	}
	if !later {
		return
	}
	r.machines.Adopt(adopted)
	for m := range r.all {
		if m.Present() {
			r.listMember(m, &m.origin)
		}
	}
	r.listStrays(now)
}
