package names

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The register lists the site's lasting disks, whether their machines run or not. It says who must be heard before disks alone may
// start an epoch, and whether spot machines may vote. The coordinator enters each member. A disk leaves only when its machine is
// drained or given up, is marked as spot, joins another site, or comes back with an empty one.
//
// Its changes are records of the table, which passes on those that it does not understand. So they need no leader, and copies merge.

// registerPrefix starts each such record.
const registerPrefix = `{"disks":`

type registerRecord struct {
	Disks []registration `json:"disks"`
	Site  string         `json:"site"`
	// Departed changes nothing by itself, since it may come ahead of that disk's other records.
	Departed departure `json:"departed,omitzero"`
}

func (c registerRecord) encode() []byte {
	record, err := json.Marshal(c)
	check(err)
	return record
}

// place is a disk at an address. Clones of one disk have a place each.
type place struct {
	Addr wire.Addr `json:"addr"`
	Disk uint64    `json:"disk"`
}

func placeOf(machine wire.Incarnation) place { return place{machine.Addr, machine.Disk} }

type registration struct {
	place
	// Generation rises with each change. It is odd while the disk is on the register.
	Generation uint64 `json:"generation"`
	// Spot machines are on the register only while no other is.
	Spot bool `json:"spot,omitzero"`
	// Rack is its machine's.
	Rack string `json:"rack,omitzero"`
}

func (e registration) stands() bool { return e.Generation%2 == 1 }

// struck returns the change that takes a disk off the register.
func (e registration) struck() registration {
	return registration{place: e.place, Generation: (e.Generation | 1) + 1}
}

type register struct {
	latest map[place]registration
	// disks are those of them that stand, in order of address.
	disks []registration
	// addresses counts those that each disk has had.
	addresses map[uint64]int
	// departed has the disks that have turned up in other sites, and the last generation that each is certain to have left behind.
	departed map[place]uint64
}

func newRegister() register {
	return register{latest: map[place]registration{}, addresses: map[uint64]int{}, departed: map[place]uint64{}}
}

func isRegisterRecord(record []byte) bool { return bytes.HasPrefix(record, []byte(registerPrefix)) }

// merge takes in any record of the table.
func (g *register) merge(record []byte, site string) {
	var changes registerRecord
	if !isRegisterRecord(record) || json.Unmarshal(record, &changes) != nil || changes.Site != site {
		return
	}
	if changes.Departed.Addr.IsValid() {
		g.noteDeparture(changes.Departed)
	}
	for _, e := range changes.Disks {
		old, known := g.latest[e.place]
		if !e.Addr.IsValid() ||
			cmp.Or(cmp.Compare(e.Generation, old.Generation), trueFirst(e.Spot, old.Spot), cmp.Compare(e.Rack, old.Rack)) <= 0 {
			continue
		}
		if g.latest[e.place] = e; !known {
			g.addresses[e.Disk]++
		}
		i, found := slices.BinarySearchFunc(g.disks, e, func(a, b registration) int {
			return cmp.Or(a.Addr.Compare(b.Addr), cmp.Compare(a.Disk, b.Disk))
		})
		if found {
			g.disks = slices.Delete(g.disks, i, i+1)
		}
		if e.stands() {
			g.disks = slices.Insert(g.disks, i, e)
		}
	}
}

func (g *register) has(machine wire.Incarnation) bool { return g.latest[placeOf(machine)].stands() }

func (g *register) hasLasting() bool {
	return slices.ContainsFunc(g.disks, func(e registration) bool { return !e.Spot })
}

// isNew reports whether a machine's disk takes the place of any other at its address, which is then lost. One that has moved
// there does not, but a copy does whose original is still where it was.
func (g *register) isNew(s *wire.Standing, at map[wire.Addr]*wire.Standing) bool {
	if original := at[s.Was]; s.Was.IsValid() {
		return original != nil && original.Self.Disk == s.Self.Disk
	}
	elsewhere := g.addresses[s.Self.Disk]
	if _, here := g.latest[placeOf(s.Self)]; here {
		elsewhere--
	}
	return elsewhere == 0
}

func (r *Replica) registerRecord(changes ...registration) []byte {
	return registerRecord{Disks: changes, Site: r.cfg.Site}.encode()
}

func (r *Replica) changeRegister(changes []registration) {
	for some := range slices.Chunk(changes, maxRegistered) {
		r.Learn(r.registerRecord(some...))
	}
}

// enrol brings the register up to date with the members that the coordinator hears.
func (r *Replica) enrol(machines []wire.Standing) {
	g := &r.register
	at := make(map[wire.Addr]*wire.Standing, len(machines))
	lasting := g.hasLasting()
	for i, s := range machines {
		at[s.Self.Addr], lasting = &machines[i], lasting || !s.Spot && !s.Retiring
	}
	var changes []registration
	// left has the registrations of each disk that is not at its address. If its clones are not either, nobody can say which has moved.
	left := map[uint64][]registration{}
	for _, e := range g.disks {
		switch s := at[e.Addr]; {
		case e.Spot && lasting, s != nil && s.Self.Disk != e.Disk && g.isNew(s, at), (s == nil || s.Retiring) && r.hasLeft(e):
			changes = append(changes, e.struck())
		case s == nil || s.Self.Disk != e.Disk:
			left[e.Disk] = append(left[e.Disk], e)
		case s.Spot != e.Spot || s.Rack != e.Rack || g.hasDeparted(e):
			changes = append(changes, registration{e.place, e.Generation + 2, s.Spot, s.Rack})
		}
	}
	room := maxRegistered - len(g.disks)
	for _, s := range machines {
		old := left[s.Self.Disk]
		if g.has(s.Self) || s.Retiring || s.Spot && lasting || room <= 0 && len(old) == 0 && !listed(r.position, s.Self.Run) {
			continue
		}
		changes = append(changes, registration{placeOf(s.Self), g.latest[placeOf(s.Self)].Generation + 1, s.Spot, s.Rack})
		if room--; len(old) == 1 && s.Provenance != wire.Cloned { // The original of a clone may still be in use.
			changes = append(changes, old[0].struck())
		}
	}
	r.changeRegister(changes)
}

// hasLeft reports whether a disk can leave the register without resigning: it is in another site, or it is drained, and a machine of
// 0.2.0 never resigns. That takes a leader, since without one the disk may know more than the site.
func (r *Replica) hasLeft(e registration) bool {
	return (slices.Contains(r.site.Retired, e.Addr) || r.register.hasDeparted(e) && r.position.Epoch.Founded()) &&
		r.led() && !slices.Contains(addrs(r.position.Voters, r.position.Outgoing), e.Addr)
}

// Racks returns the rack of each machine on the register. The membership knows only those of the members that its coordinator has heard.
func (r *Replica) Racks() map[wire.Addr]string {
	racks := map[wire.Addr]string{}
	for _, e := range r.register.disks {
		racks[e.Addr] = e.Rack
	}
	return racks
}

// strikeAbsent takes the disks that no member has off the register, on the operator's word.
func (r *Replica) strikeAbsent() {
	var changes []registration
	for _, e := range r.register.disks {
		there := r.self
		if e.Addr != r.cfg.Self {
			there = r.peer(e.Addr).standing.Self
		}
		if !slices.Contains(r.site.Members, e.Addr) || there.Run != 0 && there.Disk != e.Disk {
			changes = append(changes, e.struck())
		}
	}
	r.changeRegister(changes)
}

// Resign has the voters take this machine off the register, as [Replica.Propose] would. It must be retiring, or it is entered again.
func (r *Replica) Resign() (id uint64) {
	own, entered := r.register.latest[placeOf(r.self)]
	changes := []registration{registration{place: placeOf(r.self), Generation: own.Generation}.struck()}
	// A disk that has moved while it was retiring has not been entered here. It leaves its old place by the rule of enrol.
	old := slices.DeleteFunc(slices.Clone(r.register.disks), func(e registration) bool { return e.Disk != r.disk })
	if !entered && len(old) == 1 && r.provenance != wire.Cloned {
		changes = append(changes, old[0].struck())
	}
	record := r.registerRecord(changes...)
	r.Learn(record) // A leader of 0.2.0 refuses the command, but passes the record on.
	return r.Propose("", record)
}

// Relieved reports whether the site would wait for this machine's disk neither as a voter's, nor for the register.
func (r *Replica) Relieved() (ofVote, ofRegister bool) {
	p := r.committed()
	r.ping(r.owner, wire.TablePing{Ask: true}) // If the voter there still runs, this disk is only a copy of its own.
	original, _ := r.fresh(r.owner)
	own := func(v wire.Incarnation) bool {
		return v.Disk == r.disk && (v.Addr == r.cfg.Self || v.Addr == r.owner && v != original.Self)
	}
	return !slices.ContainsFunc(slices.Concat(p.Voters, p.Outgoing, r.position.Voters, r.position.Outgoing), own), !r.register.has(r.self)
}

// Alone reports whether the site has no other machine, running or not.
func (r *Replica) Alone() bool {
	return r.convener != nil && len(r.site.Members) == 1 && r.site.Majority && len(r.position.Voters) <= 1 && r.led() &&
		!slices.ContainsFunc(r.register.disks, func(e registration) bool { return e.Disk != r.disk })
}

// WhyUnrelieved says what a drained machine that still votes is waiting for.
func (r *Replica) WhyUnrelieved() string {
	const votes = "this machine still votes on published names; if that lasts, "
	var others []wire.Addr
	for _, e := range r.register.disks {
		if !slices.Contains(addrs(r.position.Voters), e.Addr) {
			others = append(others, e.Addr)
		}
	}
	const lastOnes = votes + "start another lasting machine of the site, or to retire the whole site, "
	switch {
	case len(others) > 0:
		return votes + "bring back " + list(distinct(others)) + orGiveUp
	case len(r.position.Voters) > 1: // To stop a voter would leave this one without a majority.
		return lastOnes + "run `kettle drain --undo` on one voter, drain and stop all other machines, and drain that one last"
	}
	return lastOnes + "stop all its other machines"
}
