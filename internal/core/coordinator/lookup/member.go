package lookup

import "github.com/kettle-swarm/kettle/internal/wire"

// HubOf returns the hub name that a member has stated in its present session, or nothing.
func (b *Broker) HubOf(member wire.Addr) string { return b.hubs.of[member].name }
