package membership

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file has the questions that the directory of machines answers.

// Machines returns the site's directory. The caller must not change it.
func (r *Roster) Machines() *machines.Directory { return &r.registrar.Directory }

// Departed returns the machines that have left. A displaced one does not count as a sole keeper while a present member keeps the same.
func (r *Roster) Departed() []wire.MachineRecord {
	left := r.registrar.Left()
	for i, m := range left {
		if m.Absence == wire.Displaced && m.Sole && r.isKeptByPresent(m.Keeps) {
			left[i].Sole = false
		}
	}
	return left
}

// Describe returns what is known of the machine at an address.
func (r *Roster) Describe(addr wire.Addr) wire.Description {
	if m := r.members[addr]; m != nil && m.stated.Labels != "" { // The directory may have had no room for it.
		return m.stated.Description
	}
	record, _ := r.registrar.At(addr)
	return record.Description
}

// Relabelling says why the next coordinator might not select the same machines by their labels and names. It is empty if it would.
// Changes are announced in order, so the last one stands for all.
func (r *Roster) Relabelling() string {
	if m := r.registrar.relabelled; m != nil && !r.announce(m.listed) {
		return "the site has yet to hear the new labels or host name of " + m.Addr.String()
	}
	r.registrar.relabelled = nil
	return ""
}

// Unnamed is as in wire.Edition.
func (r *Roster) Unnamed() bool { return r.edition.Unnamed }

// MayKnowMore reports whether a machine that is silent or has left may know an identifier that no present member does.
func (r *Roster) MayKnowMore(now time.Time) bool {
	anyLeft := r.registrar.AnyLeft() || r.edition.Unnamed || r.edition.Secession.Awaited > 0
	return anyLeft || r.present < len(r.members) || r.AwaitsKeeper(now)
}

// AwaitsKeeper is MayKnowMore for the machines that are worth waiting for: members that may be restarting with files of their own.
func (r *Roster) AwaitsKeeper(now time.Time) bool {
	mayKnow := func(m *Entry) bool {
		if m.Present() {
			return false
		}
		record, _ := r.registrar.At(m.Addr)
		reportStands := r.coverage.hasReported(m) && now.Sub(m.reported) < r.cfg.DeadAfter
		return !reportStands || !r.isKeptByPresent(record.Keeps) || r.holdsAlone(m.Addr)
	}
	return r.abridged || r.count(mayKnow) > 0
}

func (r *Roster) holdsAlone(addr wire.Addr) bool { return r.HoldsAlone == nil || r.HoldsAlone(addr) }
