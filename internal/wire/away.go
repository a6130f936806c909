package wire

import (
	"slices"
	"strings"
)

// MaxAway bounds the machines that an [Away] names as keepers, and those that it names as [Apart]. Of the latter, so many stand for
// any more, since a cut that has healed for all of them has healed.
const MaxAway = 2048

// maxAwayLabels bounds the bytes of all the labels in an [Away], since every member is sent that.
const maxAwayLabels = 64 << 10

// Apart is the [Keeping.Digest] of a machine that may keep anything: it may be running in another side of a split, or others may have
// removed what they shared with it.
const Apart = ^uint64(0)

// Keeping is a machine that has kept files, such as additions and pins.
type Keeping struct {
	Addr Addr `cbor:"1,keyasint"`
	// Digest sums up what it keeps, and is not zero. Machines with one digest keep the same.
	Digest uint64 `cbor:"2,keyasint"`
	// Displaced is set on a machine that is away if another disk has had its address since.
	Displaced bool `cbor:"3,keyasint,omitzero"`
	// Lasting is set on a machine that is away unless it was marked with --spot, or drained of all that it kept.
	Lasting bool `cbor:"4,keyasint,omitzero"`
	// Labels are those that a lasting machine had when it left.
	Labels PackedLabels `cbor:"5,keyasint,omitzero"`
}

func (k Keeping) valid() bool {
	_, known := k.Labels.Unpack()
	return validAddr(k.Addr) && k.Digest != 0 && (known || k.Labels == "")
}

// PackedLabels is labels in a form that can be compared, and has no spaces. It is empty only if they are not known.
type PackedLabels string

// Pack returns the labels as known ones.
func (s Labels) Pack() PackedLabels { return PackedLabels("," + strings.Join(s, ",")) }

// Unpack undoes [Labels.Pack].
func (p PackedLabels) Unpack() (_ Labels, known bool) {
	labels := Labels(strings.FieldsFunc(string(p), func(r rune) bool { return r == ',' }))
	if p == "" || labels.Check() != nil {
		return nil, false
	}
	return labels, true
}

// Away is the machines that have left a site and may keep files that nobody else has, and have neither come back nor been given
// up by the operator. A copy is cheap, and is equal to its original until either changes.
type Away struct {
	// Named points to a list that is never changed.
	Named *[]Keeping `cbor:"1,keyasint,omitempty"`
	// Unnamed is set if there have been more than MaxAway keepers. Nothing tells when those are back.
	Unnamed bool `cbor:"2,keyasint,omitzero"`
}

func (a Away) valid() bool { return len(a.List()) <= 2*MaxAway && all(a.List(), Keeping.valid) }

// List returns the machines that are named. The caller must not change it.
func (a Away) List() []Keeping {
	if a.Named == nil {
		return nil
	}
	return *a.Named
}

// Keepers returns the named machines that are known to have left with such files, and may return at their addresses.
func (a Away) Keepers() []Keeping {
	return slices.DeleteFunc(slices.Clone(a.List()), func(k Keeping) bool { return k.Digest == Apart || k.Displaced })
}

// Any reports whether some machine is away.
func (a Away) Any() bool { return a.Unnamed || len(a.List()) > 0 }

// Add notes a machine, in place of what was known of it.
func (a *Away) Add(machine Keeping) {
	a.Remove(func(other Keeping) bool { return other == machine || other.Addr == machine.Addr && !other.Displaced })
	alike, labelBytes := 0, len(machine.Labels)
	for _, other := range a.List() {
		if labelBytes += len(other.Labels); (other.Digest == Apart) == (machine.Digest == Apart) {
			alike++
		}
	}
	if labelBytes > maxAwayLabels {
		machine.Labels = ""
	}
	if alike < MaxAway {
		a.Named = new(append(slices.Clip(a.List()), machine))
	} else if machine.Digest != Apart {
		a.Unnamed = true
	}
}

// Remove strikes out the machines that match.
func (a *Away) Remove(match func(Keeping) bool) {
	if slices.ContainsFunc(a.List(), match) {
		a.Named = new(slices.DeleteFunc(slices.Clone(a.List()), match))
	}
}
