package core

import "github.com/kettle-swarm/kettle/internal/wire"

// Changes are the settings that may change while a member runs. They are as in Config.
type Changes struct {
	Seeds []wire.Addr
	// Remotes may give other sites new seeds. It must name the same sites as before.
	Remotes             map[string][]wire.Addr
	OriginRate, WANRate int64
}

// Reconfigure takes new settings.
func (m *Node) Reconfigure(c Changes) {
	m.cfg.Site.Seeds = c.Seeds
	m.cfg.Remotes = c.Remotes
	m.cfg.OriginRate = c.OriginRate
	m.cfg.WANRate = c.WANRate
	if m.coordinator != nil {
		m.coordinator.Reconfigure(c.Remotes, c.OriginRate, c.WANRate)
	}
	m.election.SetSeeds(m.now, c.Seeds)
	m.reconcile()
}
