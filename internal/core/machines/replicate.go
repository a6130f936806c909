package machines

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxChanges is how many changes a copy can be behind before it is sent the whole directory.
const maxChanges = 4096

// Cursor says how many of a directory's changes a copy has been sent. The zero value stands for a copy that must be sent everything, and has no vital records.
type Cursor struct {
	sent  int
	known bool
	vital uint64 // the copy's digest
}

// changelog has the keys of the latest changes, oldest first. Dropped counts the changes before those.
type changelog struct {
	keys    []wire.MachineKey
	dropped int
}

func (c *changelog) add(key wire.MachineKey) {
	if len(c.keys) == maxChanges {
		c.dropped += maxChanges / 2
		c.keys = slices.Delete(c.keys, 0, maxChanges/2)
	}
	c.keys = append(c.keys, key)
}

func (d *Directory) end() Cursor {
	return Cursor{sent: d.log.dropped + len(d.log.keys), known: true, vital: d.digest.Vital}
}

// CursorOf returns the cursor of a copy that has some digest.
func (d *Directory) CursorOf(digest wire.DirectoryDigest) Cursor {
	if digest == d.digest {
		return d.end()
	}
	return Cursor{vital: digest.Vital}
}

// CanWait reports whether a copy has all the vital records, so that its changes need not be sent at once.
func (d *Directory) CanWait(cursor Cursor) bool { return cursor.vital == d.digest.Vital }

// Changes returns what a copy lacks, or nil, and moves its cursor to the end.
func (d *Directory) Changes(cursor *Cursor) *wire.DirectoryChanges {
	from := *cursor
	if *cursor = d.end(); from == *cursor {
		return nil
	}
	if !from.known || from.sent < d.log.dropped {
		return &wire.DirectoryChanges{Reset: true, Records: d.Records()}
	}
	changes, seen := new(wire.DirectoryChanges), map[wire.MachineKey]bool{}
	for _, key := range d.log.keys[from.sent-d.log.dropped:] {
		switch m, found := d.get(key); {
		case seen[key]:
		case found:
			changes.Records = append(changes.Records, m)
		default:
			changes.Removed = append(changes.Removed, key)
		}
		seen[key] = true
	}
	return changes
}

// maxRecords bounds what another node can make a copy hold. No coordinator lists so many.
const maxRecords = 1 << 17

// Apply brings a copy up to date with the result of Changes.
func (d *Directory) Apply(changes *wire.DirectoryChanges) {
	if changes == nil {
		return
	}
	if changes.Reset {
		*d = Directory{}
	}
	for _, key := range changes.Removed {
		d.remove(key)
	}
	for _, m := range changes.Records {
		if len(d.records) < maxRecords && d.text < 2*wire.MaxDirectoryText {
			d.put(m)
		}
	}
	d.log = changelog{} // Nobody follows a copy.
}

// Adopt takes the records of a later directory. Of its own, this one retains the members that the later one does not list.
func (d *Directory) Adopt(later []wire.MachineRecord) {
	d.GiveUp()
	for _, m := range later {
		d.put(m)
	}
	for _, m := range d.Records() {
		if d.text > wire.MaxDirectoryText {
			m.Description, m.Rack = wire.Description{}, ""
			d.put(m)
		}
	}
}

// Supplement takes a member's record from a directory that is not known to be later. It errs toward a machine that keeps files,
// and is not drained.
func (d *Directory) Supplement(theirs wire.MachineRecord, earlier bool) {
	ours, found := d.At(theirs.Addr)
	switch {
	case theirs.Absence == wire.Displaced:
	case !found && d.text+textSize(theirs) > wire.MaxDirectoryText:
		theirs.Description, theirs.Rack = wire.Description{}, ""
		d.put(theirs)
	case !found:
		d.put(theirs)
	case ours.ID == theirs.ID && ours.Absence == wire.NotAbsent:
		if ours.Keeps == 0 {
			ours.Keeps = theirs.Keeps
		}
		ours.Drained = ours.Drained && (earlier || theirs.Drained)
		d.put(ours)
	}
}
