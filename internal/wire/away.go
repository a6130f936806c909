package wire

import "slices"

// MaxAway bounds the machines that an [Away] names.
const MaxAway = 2048

// Away is the machines that have left a site, and have neither come back nor been given up by the operator. Any of them
// may be the only one that knows an identifier. A copy is cheap, and is equal to its original until either changes.
type Away struct {
	// Named is in order of address. The list that it points to is never changed.
	Named *[]Absentee `cbor:"1,keyasint,omitempty"`
	// Unnamed is set if there have been more than MaxAway. Nothing tells when those are back.
	Unnamed bool `cbor:"2,keyasint,omitzero"`
}

// Absentee is a machine that is away.
type Absentee struct {
	Addr Addr `cbor:"1,keyasint,omitzero"`
	// Vanished is set if it said no goodbye, and so has handed nothing over.
	Vanished bool `cbor:"2,keyasint,omitzero"`
	// Edition is the number of the last roster that it was sent.
	Edition uint64 `cbor:"3,keyasint,omitzero"`
	// Retired is set if it has taken nothing with it, or is back at another address. It is forgotten when the roster drops it.
	Retired bool `cbor:"4,keyasint,omitzero"`
	// Restored is set if this is known only from a copy of a data folder. The machine may have been back since that was made.
	Restored bool `cbor:"5,keyasint,omitzero"`
	// Doubtful is set if it is known only from the disk of a daemon that had not stopped. That has crashed, or is a snapshot.
	Doubtful bool `cbor:"6,keyasint,omitzero"`
	// Spare is set if it had kept no file that nobody else has. Only published names depend on such a machine.
	Spare bool `cbor:"7,keyasint,omitzero"`
}

// Move describes a node's disk as it was when it last changed its address.
type Move struct {
	From Addr `cbor:"1,keyasint,omitzero"`
	// Edition is the number of its roster.
	Edition uint64 `cbor:"2,keyasint,omitzero"`
	// Stopped is set if its daemon had stopped in good order, and Copied if it is a copy of the folder that the daemon used.
	Stopped bool `cbor:"3,keyasint,omitzero"`
	Copied  bool `cbor:"4,keyasint,omitzero"`
}

// AwayChange turns one list of machines that are away into the next.
type AwayChange struct {
	Added []Absentee `cbor:"1,keyasint,omitempty"`
	Back  []Addr     `cbor:"2,keyasint,omitempty"`
}

// List returns the machines that are named. The caller must not change it.
func (a Away) List() []Absentee {
	if a.Named == nil {
		return nil
	}
	return *a.Named
}

// Any reports whether some machine is away.
func (a Away) Any() bool { return a.Unnamed || len(a.List()) > 0 }

// Find returns what is known of the machine at an address.
func (a Away) Find(addr Addr) (Absentee, bool) {
	if i, found := findAbsentee(a.List(), addr); found {
		return a.List()[i], true
	}
	return Absentee{}, false
}

func findAbsentee(list []Absentee, addr Addr) (int, bool) {
	return slices.BinarySearchFunc(list, addr, func(machine Absentee, addr Addr) int { return machine.Addr.Compare(addr) })
}

// Add notes some machines, in place of what was known of them.
func (a *Away) Add(machines ...Absentee) { a.Apply(AwayChange{Added: machines}) }

// Apply makes a change. It leaves out what has no address.
func (a *Away) Apply(change AwayChange) {
	if len(change.Added)+len(change.Back) == 0 {
		return
	}
	list := slices.Clone(a.List())
	for _, addr := range change.Back {
		if i, found := findAbsentee(list, addr); found {
			list = slices.Delete(list, i, i+1)
		}
	}
	for _, machine := range change.Added {
		switch i, found := findAbsentee(list, machine.Addr); {
		case !validAddr(machine.Addr):
		case found:
			list[i] = machine
		case len(list) < MaxAway:
			list = slices.Insert(list, i, machine)
		default:
			a.Unnamed = true
		}
	}
	if len(list) == 0 {
		a.Named = nil
	} else if !slices.Equal(list, a.List()) {
		a.Named = &list
	}
}

// Since returns the change that makes this list out of an earlier one.
func (a Away) Since(earlier Away) (change AwayChange) {
	if a.Named == earlier.Named {
		return change
	}
	for old, now := earlier.List(), a.List(); len(old)+len(now) > 0; {
		switch {
		case len(now) == 0 || len(old) > 0 && old[0].Addr.Compare(now[0].Addr) < 0:
			change.Back, old = append(change.Back, old[0].Addr), old[1:]
		case len(old) == 0 || old[0].Addr != now[0].Addr:
			change.Added, now = append(change.Added, now[0]), now[1:]
		default:
			if old[0] != now[0] {
				change.Added = append(change.Added, now[0])
			}
			old, now = old[1:], now[1:]
		}
	}
	return change
}

// Adopt takes a list that has come from another node, and so may be in any order and of any length.
func (a *Away) Adopt(theirs Away) {
	if a.Unnamed = theirs.Unnamed; !slices.Equal(a.List(), theirs.List()) {
		a.Named = nil
		a.Add(theirs.List()...)
	}
}
