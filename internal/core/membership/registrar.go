package membership

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// registrar keeps the directory of machines in step with the roster, and nothing else changes it. The roster knows addresses, votes
// and sessions. The directory knows which machine is at each address, and which have left. They share an edition, and are saved together.
type registrar struct {
	machines.Directory
	roster *Roster
	// relabelled is the last member whose labels or host name this coordinator has changed, until that is announced.
	relabelled *Entry
}

// stateJoin takes what a member says of itself in its Join. What it keeps follows in its first report.
func (m *Entry) stateJoin(join *wire.Join) {
	m.stated = wire.MachineRecord{ID: join.Machine, Addr: m.Addr, Description: join.Description, Rack: join.Rack, Spot: join.Spot}
	m.origin = machines.Origin{MovedFrom: join.MovedFrom, NewHere: join.Behind && (join.Blank || join.MovedFrom.IsValid())}
}

// stateReport takes what a member says of itself in a report. It reports whether that has changed a vital record.
func (g *registrar) stateReport(m *Entry, report *wire.Report, first bool) (changed bool) {
	r := g.roster
	before, keepsChanged := g.Digest().Vital, report.Keeps != m.stated.Keeps
	r.setKeeps(m, report.Keeps)
	m.stated.Drained = report.Drained
	switch {
	case first:
		g.listMember(m, &m.origin)
	case keepsChanged && m.origin.MovedFrom.IsValid(): // It may now keep what its old address is remembered for.
		g.listMember(m, &machines.Origin{MovedFrom: m.origin.MovedFrom})
	default:
		g.listMember(m, nil)
	}
	if changed = g.Digest().Vital != before; changed && m.role != nonVoter {
		r.addToLine(m, m.role) // Announce and Saved count from here.
	}
	return changed
}

// addChanges puts in a heartbeat what a steward's copy of the directory lacks. In all but a small site, mere descriptions
// wait until the coordinator's uplink has been seen to keep up. On a thin one they would hold up heartbeats and leases.
func (g *registrar) addChanges(heartbeat *wire.Heartbeat, m *Entry) {
	r := g.roster
	if len(r.members) <= smallSite || r.uplinks.keepsUp(r.large()) || !g.CanWait(m.directory) {
		heartbeat.Directory = g.Changes(&m.directory)
	}
}

// listMember gives the directory a present member's own word. Only a majority accepts the undo of a drain, since the rest of
// the site may count on that drain; see drained.go.
func (g *registrar) listMember(m *Entry, arrival *machines.Origin) {
	r := g.roster
	record := m.stated
	old, found := g.At(m.Addr)
	if old.ID == record.ID && old.Drained && !r.agreed() {
		record.Drained = true
	}
	// Another steward may have the record that this coordinator lacks, unless the member is new to the site.
	relabels := (found || !m.origin.NewHere) && (old.Labels != record.Labels || old.Name != record.Name)
	if record.Relabelled = old.Relabelled || relabels; relabels {
		g.relabelled = m
	}
	m.retired = record.Retired()
	if r.retally(m); arrival == nil {
		g.Update(record)
	} else if !g.Arrive(record, *arrival) {
		r.edition.Unnamed = true
	}
}

// listDeparture has the directory remember a member that is about to be dropped.
func (g *registrar) listDeparture(now time.Time, m *Entry) {
	r := g.roster
	record, found := g.At(m.Addr)
	if m.role == presumedVoter && (!found || record.HasLeft()) { // There may never have been a machine.
		return
	}
	if !found {
		record = wire.MachineRecord{Addr: m.Addr, Spot: m.Spot}
	}
	if m.retired && !m.stated.Drained { // It was undoing its drain.
		record.Drained = false
	}
	if !g.Depart(now, record, !r.isKeptByPresent(record.Keeps) && r.holdsAlone(m.Addr)) {
		r.edition.Unnamed = true
	}
}

// listStrays counts as away the machines that another coordinator had listed, but had not added to its line of succession.
func (g *registrar) listStrays(now time.Time) {
	r := g.roster
	for _, record := range g.Records() {
		if !record.HasLeft() && r.members[record.Addr] == nil {
			g.listDeparture(now, &Entry{Addr: record.Addr})
		}
	}
}

// reconcile combines another node's directory with this one, once the roster has the members of both.
func (g *registrar) reconcile(now time.Time, theirs *wire.Remind, later, earlier bool) {
	r := g.roster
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
		ours, found := g.At(record.Addr)
		mover, struckOut := movers[record.Addr], !found || ours.Absence == wire.Moved
		if mover != nil && struckOut && cmp.Or(record.ID, mover.stated.ID) == mover.stated.ID && record.Keeps == mover.stated.Keeps {
			record.Absence, record.Sole = wire.Moved, false
		}
		switch m := r.members[record.Addr]; {
		case later && (record.Absence != wire.Moved || m != nil && !m.Present()):
			adopted = append(adopted, record)
		case m != nil && !m.Present():
			g.Supplement(record, earlier)
		}
	}
	if !later {
		return
	}
	g.Adopt(adopted)
	for m := range r.all {
		if m.Present() {
			g.listMember(m, &m.origin)
		}
	}
	g.listStrays(now)
}
