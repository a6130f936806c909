package core

import "github.com/kettle-swarm/kettle/internal/wire"

// SiteContacts returns the nodes of another site that this one has learnt of, the most promising first. Only a coordinator knows any.
func (n *Node) SiteContacts(site string) []wire.Addr {
	if n.coordinator == nil {
		return nil
	}
	return n.coordinator.SiteContacts(site)
}
