package core

import "github.com/kettle-swarm/kettle/internal/wire"

// Changes are the settings that may change while a member runs. They are as in Config.
type Changes struct {
	Seeds, Contacts []wire.Addr
	// Remotes may give other sites new seeds. It must name the same sites as before.
	Remotes             map[string][]wire.Addr
	OriginRate, WANRate int64
}

// Reconfigure applies changed settings to a running node.
func (n *Node) Reconfigure(c Changes) {
	n.cfg.Site.Seeds, n.cfg.Site.Contacts = c.Seeds, c.Contacts
	n.cfg.Remotes = c.Remotes
	n.cfg.OriginRate = c.OriginRate
	n.cfg.WANRate = c.WANRate
	if n.coordinator != nil {
		n.coordinator.Reconfigure(c.Remotes, c.OriginRate, c.WANRate)
	}
	n.election.SetSeeds(n.now, c.Seeds, c.Contacts)
	n.reconcile()
}
