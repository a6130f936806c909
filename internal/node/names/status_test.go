package names

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// SetCopies and Keepers play the members' sessions. A machine has one while it runs, in reach of the coordinator that it follows.

func (m *machine) SetCopies(copies wire.CopyStatus) {
	set(m, &m.stated, copies)
	m.fleet.keepersChanged(m.config.Site)
}

func (m *machine) Keepers(context.Context) (keepers []wire.Keeper, _ error) {
	m.fleet.mu.Lock()
	defer m.fleet.mu.Unlock()
	for _, other := range m.fleet.machines {
		c, follows := &other.config, len(other.side) > 0 && other.side[0] == m
		if other.Service != nil && other.zone == m.zone && follows && len(other.stated.Copies) > 0 {
			keepers = append(keepers, wire.Keeper{
				Addr: c.Self, Site: c.Site, Rack: c.Rack, Spot: c.Spot, Bytes: other.stated.Bytes, Copies: other.stated.Copies,
			})
		}
	}
	return keepers, nil
}

func (f *fleet) keepersChanged(site string) {
	var running []*Service
	f.mu.Lock()
	for _, m := range f.machines {
		if m.Service != nil && m.config.Site == site {
			running = append(running, m.Service)
		}
	}
	f.mu.Unlock()
	for _, s := range running {
		s.KeepersChanged()
	}
}
