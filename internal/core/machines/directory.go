// Package machines is a site's directory: one record for each machine that is a member, or has left and may come back.
//
// A record has the machine's ID, address, host name, labels, rack, spot mark, drain, a digest of what it keeps, and its absence.
// The coordinator alone changes the directory (lifecycle.go). The stewards get the changes in their heartbeats (replicate.go)
// and save their copies with the roster, so the directory outlasts a takeover and a restart of the whole site.
//
// A machine that has left stays listed until it is back or the operator gives it up, because it may be the only one that knows
// an identifier. That holds even if it kept nothing: it may go on in a site of its own, and add files there.
//
// Every change of one machine takes constant time. The package does no I/O and reads no clock.
package machines

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Directory is the coordinator's directory, or a steward's copy. The zero value is empty.
type Directory struct {
	// records are in no order, but in the same one after the same changes. index has the position of each.
	records []wire.MachineRecord
	index   map[wire.MachineKey]int
	// holder has the key of the record at each address that is not displaced. There is at most one.
	holder map[wire.Addr]wire.MachineKey
	// soleKeepers has the addresses of the away records with Sole set, by what they keep.
	soleKeepers map[uint64]map[wire.Addr]bool

	digest wire.DirectoryDigest // the XOR of the marks of the records
	text   int                  // the sum of textSize over all records
	// left counts the records of machines that have left, and missed those of them for which isMissed holds.
	left, missed int

	log changelog
}

// New returns a directory with some records.
func New(records []wire.MachineRecord) Directory {
	var d Directory
	for _, m := range records {
		d.put(m)
	}
	d.log = changelog{}
	return d
}

// Records returns a copy of all records.
func (d *Directory) Records() []wire.MachineRecord { return slices.Clone(d.records) }

// At returns the record of the machine that has an address, or had it last.
func (d *Directory) At(addr wire.Addr) (_ wire.MachineRecord, found bool) {
	if key, held := d.holder[addr]; held {
		return d.get(key)
	}
	return wire.MachineRecord{}, false
}

// AnyLeft reports whether some machine is away or displaced.
func (d *Directory) AnyLeft() bool { return d.left > 0 }

// Left returns the machines that are away or displaced, in order of address.
func (d *Directory) Left() []wire.MachineRecord {
	if d.left == 0 {
		return nil
	}
	left := make([]wire.MachineRecord, 0, d.left)
	for _, m := range d.records {
		if m.HasLeft() {
			left = append(left, m)
		}
	}
	slices.SortFunc(left, func(a, b wire.MachineRecord) int {
		return cmp.Or(a.Addr.Compare(b.Addr), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Absence, b.Absence), cmp.Compare(a.Keeps, b.Keeps))
	})
	return left
}

// Digest is equal for two directories with the same records, and zero for an empty one.
func (d *Directory) Digest() wire.DirectoryDigest { return d.digest }

func (d *Directory) get(key wire.MachineKey) (_ wire.MachineRecord, found bool) {
	if i, listed := d.index[key]; listed {
		return d.records[i], true
	}
	return wire.MachineRecord{}, false
}

// put adds a record, in place of the one with its key and, unless it is displaced, of the one that holds its address.
func (d *Directory) put(m wire.MachineRecord) {
	key := m.Key()
	if old, found := d.get(key); found && old == m {
		return
	}
	if d.index == nil {
		d.index, d.holder = map[wire.MachineKey]int{}, map[wire.Addr]wire.MachineKey{}
		d.soleKeepers = map[uint64]map[wire.Addr]bool{}
	}
	if other, held := d.holder[m.Addr]; held && !key.Displaced && other != key {
		d.remove(other)
	}
	if i, listed := d.index[key]; listed {
		d.count(d.records[i], -1)
		d.records[i] = m
	} else {
		d.index[key], d.records = len(d.records), append(d.records, m)
	}
	if !key.Displaced {
		d.holder[m.Addr] = key
	}
	d.count(m, +1)
	d.log.add(key)
}

func (d *Directory) remove(key wire.MachineKey) {
	i, listed := d.index[key]
	if !listed {
		return
	}
	d.count(d.records[i], -1)
	last := len(d.records) - 1
	d.records[i] = d.records[last]
	d.index[d.records[i].Key()] = i
	d.records = d.records[:last]
	delete(d.index, key)
	if !key.Displaced {
		delete(d.holder, key.Addr)
	}
	d.log.add(key)
}

// count adds a record to the running totals, or with a sign of -1 takes it out.
func (d *Directory) count(m wire.MachineRecord, sign int) {
	hash := mark(m)
	if d.digest.Whole ^= hash; isVital(m) {
		d.digest.Vital ^= hash
	}
	d.text += sign * textSize(m)
	if m.HasLeft() {
		d.left += sign
	}
	if isMissed(m) {
		d.missed += sign
	}
	if !m.Sole || m.Absence != wire.Away {
		return
	}
	if d.soleKeepers[m.Keeps] == nil {
		d.soleKeepers[m.Keeps] = map[wire.Addr]bool{}
	}
	if keepers := d.soleKeepers[m.Keeps]; sign > 0 {
		keepers[m.Addr] = true
	} else if delete(keepers, m.Addr); len(keepers) == 0 {
		delete(d.soleKeepers, m.Keeps)
	}
}

// isVital reports whether a coordinator could answer wrongly without a record. Any other only describes a member that keeps nothing,
// and a coordinator that lacks it takes the member for a lasting machine with unknown labels. That does not hold for a relabelled machine,
// whose older record the coordinator may have.
func isVital(m wire.MachineRecord) bool {
	return m.Keeps != 0 || m.Drained || m.Relabelled || m.Absence != wire.NotAbsent
}

// isMissed reports whether a machine has left, and the site needs to name it: it has files of its own, or `pin --all` must fail without it.
func isMissed(m wire.MachineRecord) bool {
	return m.HasLeft() && m.Sole || m.Supplanted || m.Absence == wire.Away && m.Lasting()
}

func textSize(m wire.MachineRecord) int {
	return len(m.Name) + len(m.Build) + len(m.Labels) + len(m.Rack)
}

// mark is a record's part in the digest. It covers every field.
func mark(m wire.MachineRecord) uint64 {
	var buffer [256]byte
	b := m.Addr.AppendTo(buffer[:0])
	for _, number := range [...]uint64{uint64(m.ID), m.Keeps, uint64(m.Absence), uint64(m.LeftAt)} {
		b = binary.AppendUvarint(append(b, 0), number)
	}
	for _, text := range [...]string{m.Name, m.Build, string(m.Labels), m.Rack} {
		b = append(binary.AppendUvarint(b, uint64(len(text))), text...)
	}
	for _, flag := range [...]bool{m.Spot, m.Drained, m.Sole, m.Supplanted, m.Relabelled} {
		if b = append(b, 0); flag {
			b[len(b)-1] = 1
		}
	}
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}
