package machines

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// MaxMissed bounds the machines that have left and are lasting, or have files of their own. It is a whole site of the largest size.
	MaxMissed = 1 << 14
	// MaxTransient bounds the other machines that have left, such as spot machines. So many stand for any more, since a cut that has
	// healed for all of them has healed.
	MaxTransient = 2048
)

// Origin is what a machine that begins a session says about where its data folder has been.
type Origin struct {
	// MovedFrom is the address that the folder had before this start, if that was another.
	MovedFrom wire.Addr
	// NewHere is set if the folder has not yet been in the site at its present address.
	NewHere bool
}

// Arrive takes a member's first report in a session. It remembers the machine whose address the member has taken, and strikes
// out the member's record at its old address. It reports false if the directory has no room for the former.
func (d *Directory) Arrive(m wire.MachineRecord, from Origin) (listed bool) {
	old, found := d.At(m.Addr)
	otherID := old.ID != 0 && old.ID != m.ID
	mayBeOtherCopy := from.NewHere && (from.MovedFrom.IsValid() || old.ID == 0)
	replaces := found && (otherID || mayBeOtherCopy)
	usedFolder := from.MovedFrom.IsValid()
	if !usedFolder && (!found || otherID) {
		usedFolder = d.strikeDisplaced(m)
	}
	listed = !replaces || d.displace(old, m.Keeps, otherID && usedFolder)
	if from.MovedFrom.IsValid() {
		d.strikeOldAddress(m, from.MovedFrom, !found || replaces || old.Absence == wire.Moved)
	}
	d.Update(m)
	return listed
}

// displace remembers a machine whose address another data folder has taken. The machine may be only switched off. It may also have
// been wiped, unless the folder is known to be another machine's.
func (d *Directory) displace(old wire.MachineRecord, newKeeps uint64, byOtherMachine bool) (listed bool) {
	d.remove(old.Key())
	sole := old.Sole || old.Absence == wire.NotAbsent && old.Keeps != 0 && old.Keeps != newKeeps
	displaced := wire.MachineRecord{ID: old.ID, Addr: old.Addr, Absence: wire.Displaced}
	displaced.Supplanted = byOtherMachine && old.Lasting() && old.Absence != wire.Moved
	if sole {
		displaced.Sole, displaced.Keeps = true, old.Keeps
	}
	if sole || displaced.Supplanted { // Operators' commands select it by these.
		displaced.Description, displaced.Spot = old.Description, old.Spot
	} else if old.Absence != wire.Away {
		return true
	}
	return d.putLeft(displaced)
}

// strikeDisplaced forgets that a machine was displaced from the address to which it has returned. An older backup does not stand in for
// a machine with files of its own. It reports whether the machine had been supplanted.
func (d *Directory) strikeDisplaced(m wire.MachineRecord) (supplanted bool) {
	for _, keeps := range [...]uint64{m.Keeps, 0} {
		key := wire.MachineKey{ID: m.ID, Addr: m.Addr, Displaced: true, Keeps: keeps}
		if old, _ := d.get(key); isMissed(old) {
			supplanted = supplanted || old.Supplanted
			d.remove(key)
		}
	}
	return supplanted
}

// strikeOldAddress forgets that a machine is missing at the address from which it has moved. The folder at the new address may
// be a backup or a clone, so it stands in only if it keeps the same, or the original kept nothing of its own. And a folder that the
// directory has listed at both addresses is two machines.
func (d *Directory) strikeOldAddress(m wire.MachineRecord, oldAddr wire.Addr, firstArrival bool) {
	for _, id := range [...]wire.MachineID{m.ID, 0} {
		d.remove(wire.MachineKey{ID: id, Addr: oldAddr, Displaced: true, Keeps: m.Keeps})
		if firstArrival {
			d.remove(wire.MachineKey{ID: id, Addr: oldAddr, Displaced: true})
		}
		switch old, found := d.get(wire.MachineKey{ID: id, Addr: oldAddr}); {
		case !found:
		case old.Sole && old.Keeps == m.Keeps, old.Absence == wire.Away && !old.Sole && firstArrival:
			d.remove(old.Key())
		case old.Absence == wire.NotAbsent && old.Keeps == m.Keeps && firstArrival:
			old.Absence = wire.Moved // If it is a clone and still runs, its next report undoes this.
			d.put(old)
		}
	}
}

// Update takes a later report of a member. Machines that have left with the same kept files are no longer their sole keepers.
func (d *Directory) Update(m wire.MachineRecord) {
	old, _ := d.At(m.Addr)
	if d.text-textSize(old)+textSize(m) > wire.MaxDirectoryText {
		m.Description, m.Rack = wire.Description{}, "" // While it is absent, every selector then counts it as selected.
	}
	d.put(m)
	if keepers := d.soleKeepers[m.Keeps]; keepers != nil {
		for _, addr := range slices.SortedFunc(maps.Keys(keepers), wire.Addr.Compare) {
			keeper, _ := d.At(addr)
			keeper.Sole = false
			d.putLeft(keeper)
		}
	}
}

// Depart takes the departure of the member with some record. Sole is as in that. It reports false if there is no room to list it.
func (d *Directory) Depart(now time.Time, m wire.MachineRecord, sole bool) (listed bool) {
	if m.Absence == wire.Moved {
		d.remove(m.Key())
		return true
	}
	m.Absence, m.Sole, m.LeftAt = wire.Away, sole, now.Unix()
	return d.putLeft(m)
}

// putLeft lists a machine that has left, if there is room. It reports false if a machine that is missed had to be dropped.
func (d *Directory) putLeft(m wire.MachineRecord) (listed bool) {
	d.remove(m.Key())
	if isMissed(m) && d.missed >= MaxMissed {
		return false
	}
	if isMissed(m) || d.left-d.missed < MaxTransient {
		d.put(m)
	}
	return true
}

// GiveUp forgets every machine that has left.
func (d *Directory) GiveUp() {
	for _, m := range d.Left() {
		d.remove(m.Key())
	}
}
