package wire

import "strings"

// This file has the records of a site's directory of machines; see package core/machines.

// Description is what a machine says of itself as it joins.
type Description struct {
	// Name is the host name, and Build the release of Kettle.
	Name   string       `cbor:"1,keyasint,omitzero" json:"name,omitzero"`
	Build  string       `cbor:"2,keyasint,omitzero" json:"build,omitzero"`
	Labels PackedLabels `cbor:"3,keyasint,omitzero" json:"labels,omitzero"`
}

// Info returns the description as it is listed for operators.
func (d Description) Info(addr Addr) MachineInfo {
	labels, known := d.Labels.Unpack()
	return MachineInfo{Addr: addr, Name: d.Name, Build: d.Build, Labels: labels, Labelled: known}
}

func (d Description) valid() bool {
	labels, known := d.Labels.Unpack()
	return short(d.Name) && short(d.Build) && (known || d.Labels == "") && labels.Check() == nil
}

// PackedLabels is labels in a form that can be compared. It is empty only if the labels are not known.
type PackedLabels string

// Pack returns the labels as known ones.
func (s Labels) Pack() PackedLabels { return PackedLabels("," + strings.Join(s, ",")) }

// Unpack undoes [Labels.Pack].
func (p PackedLabels) Unpack() (_ Labels, known bool) {
	list, known := strings.CutPrefix(string(p), ",")
	if !known || list == "" {
		return nil, known
	}
	return strings.Split(list, ","), true
}

// Absence says whether a machine is still a member at the address in its record.
type Absence uint8

// The kinds of absence. The values are saved on disk.
const (
	// NotAbsent machines are in the roster, whether or not they answer.
	NotAbsent Absence = iota
	// Moved machines are still in the roster at this address, but have joined at another with all that they kept.
	Moved
	// Away machines have left the roster. They have neither come back nor been given up by the operator.
	Away
	// Displaced machines are away, and another machine has had their address since.
	Displaced
)

// MachineRecord is what a site remembers of one machine at one address.
type MachineRecord struct {
	// ID is zero if the site has only heard of the address, and no machine there has stated its ID.
	ID          MachineID `cbor:"1,keyasint" json:"id,omitzero"`
	Addr        Addr      `cbor:"2,keyasint" json:"addr"`
	Description `cbor:"3,keyasint,omitzero"`
	Rack        string `cbor:"4,keyasint,omitzero" json:"rack,omitzero"`
	Spot        bool   `cbor:"5,keyasint,omitzero" json:"spot,omitzero"`
	// Keeps and Drained are as in Report.
	Keeps   uint64  `cbor:"6,keyasint,omitzero" json:"keeps,omitzero"`
	Drained bool    `cbor:"7,keyasint,omitzero" json:"drained,omitzero"`
	Absence Absence `cbor:"8,keyasint,omitzero" json:"absence,omitzero"`
	// Sole is set on a machine that has left with kept files which no member is known to have too.
	Sole bool `cbor:"9,keyasint,omitzero" json:"sole,omitzero"`
	// LeftAt is when it left, in Unix seconds by its coordinator's clock. It decides only what operators are shown.
	LeftAt int64 `cbor:"10,keyasint,omitzero" json:"left_at,omitzero"`
	// Supplanted is set on a displaced, lasting machine whose address went to another machine's data folder, and not to an empty one.
	// Such a machine has not been reinstalled, so the site misses it like one that is away.
	Supplanted bool `cbor:"11,keyasint,omitzero" json:"supplanted,omitzero"`
	// Relabelled is set, for good, once some copy of the directory may have other labels or another host name for the machine.
	Relabelled bool `cbor:"12,keyasint,omitzero" json:"relabelled,omitzero"`
}

// HasLeft reports whether the machine is away or displaced.
func (m MachineRecord) HasLeft() bool { return m.Absence >= Away }

// Retired reports whether the machine is drained, and keeps nothing.
func (m MachineRecord) Retired() bool { return m.Drained && m.Keeps == 0 }

// Lasting reports whether the site counts on the machine: it is neither marked with --spot nor retired.
func (m MachineRecord) Lasting() bool { return !m.Spot && !m.Retired() }

// Valid reports whether peers will accept the record.
func (m MachineRecord) Valid() bool {
	return validAddr(m.Addr) && m.Description.valid() && len(m.Rack) <= maxString && m.Absence <= Displaced
}

// MachineKey names a MachineRecord. The ID alone cannot, since every clone and backup of a data folder has the same ID.
type MachineKey struct {
	ID   MachineID `cbor:"1,keyasint"`
	Addr Addr      `cbor:"2,keyasint"`
	// Displaced and Keeps are set only for a displaced machine, whose address even a copy of its own folder may have taken.
	Displaced bool   `cbor:"3,keyasint,omitzero"`
	Keeps     uint64 `cbor:"4,keyasint,omitzero"`
}

// Key returns the record's key.
func (m MachineRecord) Key() MachineKey {
	if m.Absence == Displaced {
		return MachineKey{ID: m.ID, Addr: m.Addr, Displaced: true, Keeps: m.Keeps}
	}
	return MachineKey{ID: m.ID, Addr: m.Addr}
}

// DirectoryDigest sums up a directory.
type DirectoryDigest struct {
	Whole uint64 `cbor:"1,keyasint,omitzero"`
	// Vital covers only the machines that keep files, are drained or are absent. Those belong to the roster's edition.
	Vital uint64 `cbor:"2,keyasint,omitzero"`
}

// DirectoryChanges brings a steward's copy of the directory up to date.
type DirectoryChanges struct {
	// Reset makes Records the whole directory.
	Reset   bool            `cbor:"1,keyasint,omitzero"`
	Records []MachineRecord `cbor:"2,keyasint,omitempty"`
	Removed []MachineKey    `cbor:"3,keyasint,omitempty"`
}

func (c *DirectoryChanges) valid() bool { return c == nil || all(c.Records, MachineRecord.Valid) }

// MaxDirectoryText bounds the bytes of all the names, builds, racks and labels in a directory, so that it fits in one message.
const MaxDirectoryText = 4 << 20
