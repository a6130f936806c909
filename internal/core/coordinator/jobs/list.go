package jobs

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// goneFor is how long a machine that has left is shown, unless it is lasting or has files of its own.
const goneFor = 24 * time.Hour

// name returns a machine's host name, or nothing.
func (b *Board) name(addr wire.Addr) string { return b.cfg.Site.Describe(addr).Name }

func (b *Board) info(addr wire.Addr) wire.MachineInfo { return b.cfg.Site.Describe(addr).Info(addr) }

// list returns the members, and then the machines that have left.
func (b *Board) list(now time.Time, id uint64) *wire.MachineList {
	list := &wire.MachineList{
		ID: id, Site: b.cfg.Name, Coordinator: b.cfg.Self, Others: b.cfg.Others, Unsure: Clip(b.cfg.Site.Unsure()),
		Holdups: b.holdups.named,
	}
	isMember := map[wire.Addr]bool{}
	for _, m := range b.sortedMembers() {
		info := b.info(m.Addr)
		info.Silent, isMember[m.Addr] = m.Link == nil, true
		info.Gone = m.Retired // It has probably been switched off, and no command waits for it to count as dead.
		list.Machines = append(list.Machines, info)
	}
	for _, m := range b.cfg.Site.Left() {
		shown := m.Lasting() || m.Sole || now.Sub(time.Unix(m.LeftAt, 0)) < goneFor
		displaced := m.Absence == wire.Displaced
		if displaced && (m.Supplanted || m.Sole) || !displaced && shown && !isMember[m.Addr] {
			info := m.Info(m.Addr)
			info.Silent, info.Gone, info.Lasting = true, true, m.Lasting()
			info.Displaced, info.MayBeWiped = displaced, displaced && !m.Supplanted
			list.Machines = append(list.Machines, info)
		}
	}
	return list
}
