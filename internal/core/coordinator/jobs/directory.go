package jobs

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// goneFor is how long a machine is still listed after it has left the roster.
	goneFor = 24 * time.Hour
	// maxDirectory bounds the machines that a coordinator remembers, and that a successor is told of.
	maxDirectory = 1 << 15
	// copyPage is how many machines a successor is told of in a second. It keeps the copy from delaying heartbeats.
	copyPage = 256
)

// Directory is a successor's copy of what its coordinator knows of the machines. The zero value is empty.
type Directory struct {
	machines map[wire.Addr]wire.MachineInfo
}

// Update takes a part of the coordinator's list.
func (d *Directory) Update(list *wire.MachineList) {
	if d.machines == nil {
		d.machines = map[wire.Addr]wire.MachineInfo{}
	}
	for _, m := range list.Machines {
		if _, known := d.machines[m.Addr]; known || len(d.machines) < maxDirectory {
			d.machines[m.Addr] = m
		}
	}
}

// listed is a machine that the board can name, also when it is silent or dead.
type listed struct {
	wire.MachineInfo
	// missed is since when the machine has had no status: since it died, or since this coordinator took over.
	missed time.Time
	// copies are the sessions of the successors that have been sent this entry.
	copies []wire.Link
}

func (b *Board) enter(addr wire.Addr, status *wire.NodeStatus) {
	e := b.directory[addr]
	if e == nil || e.Name != status.Name || e.Build != status.Build || !slices.Equal(e.Labels, status.Labels) {
		e = &listed{MachineInfo: wire.MachineInfo{
			Addr: addr, Name: status.Name, Labels: status.Labels, Build: status.Build,
		}}
		b.directory[addr] = e
	}
	e.missed = time.Time{}
}

// name returns a machine's host name, or nothing.
func (b *Board) name(addr wire.Addr) string {
	if e := b.directory[addr]; e != nil {
		return e.Name
	}
	return ""
}

// LabelsOf returns a machine's labels, if they are known.
func (b *Board) LabelsOf(addr wire.Addr) wire.PackedLabels {
	if e := b.directory[addr]; e != nil {
		return e.Labels.Pack()
	}
	return ""
}

// reviewDirectory forgets the machines that have long been gone, and sends the successors a page of what they lack.
func (b *Board) reviewDirectory(now time.Time) {
	for addr, e := range b.directory {
		switch {
		case b.statuses[addr] != nil:
		case e.missed.IsZero():
			e.missed = now
		case now.Sub(e.missed) > goneFor || len(b.directory) > maxDirectory:
			delete(b.directory, addr)
		}
	}
	successors := b.cfg.Site.Successors()
	for _, link := range successors {
		page := &wire.MachineList{Site: b.cfg.Name}
		for _, e := range b.directory {
			if len(page.Machines) < copyPage && !slices.Contains(e.copies, link) {
				e.copies = slices.DeleteFunc(e.copies, func(l wire.Link) bool {
					return !slices.Contains(successors, l)
				})
				e.copies = append(e.copies, link)
				page.Machines = append(page.Machines, e.MachineInfo)
			}
		}
		if len(page.Machines) > 0 {
			link.Send(page)
		}
	}
}

// list returns the roster, and then the machines that have left it.
func (b *Board) list(id uint64) *wire.MachineList {
	list := &wire.MachineList{
		ID: id, Site: b.cfg.Name, Coordinator: b.cfg.Self, Others: b.cfg.Others, Unsure: Clip(b.cfg.Site.Unsure()),
		Holdups: b.holdups.named,
	}
	rest := map[wire.Addr]*listed{}
	var away wire.Away
	if b.cfg.Away != nil {
		away = b.cfg.Away()
	}
	lasting := map[wire.Addr]bool{}
	for _, machine := range away.List() { // Unlike the directory, that outlasts a restart of the site.
		if !machine.Displaced && (machine.Lasting || machine.Digest != wire.Apart) {
			info := wire.MachineInfo{Addr: machine.Addr}
			info.Labels, info.Labelled = machine.Labels.Unpack()
			rest[machine.Addr], lasting[machine.Addr] = &listed{MachineInfo: info}, machine.Lasting
		}
	}
	maps.Copy(rest, b.directory)
	for _, m := range b.sortedMembers() {
		info := wire.MachineInfo{Addr: m.Addr}
		if e := rest[m.Addr]; e != nil {
			info = e.MachineInfo
		}
		info.Silent = m.Link == nil
		list.Machines = append(list.Machines, info)
		delete(rest, m.Addr)
	}
	for _, addr := range slices.SortedFunc(maps.Keys(rest), wire.Addr.Compare) {
		if b.statuses[addr] == nil { // One with a status is about to join the roster.
			info := rest[addr].MachineInfo
			info.Silent = true
			info.Gone = true
			info.Lasting = lasting[addr]
			list.Machines = append(list.Machines, info)
		}
	}
	return list
}
