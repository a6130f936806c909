package core

import "github.com/kettle-swarm/kettle/internal/wire"

// keepPaused takes the coordinator's record of what paused members hold. The node keeps it on disk, and hands it to each
// coordinator that it joins, since those members cannot speak for themselves.
func (n *Node) keepPaused(record *wire.ReplicateBudget) {
	if record.Stored == nil {
		record = nil
	}
	if n.paused = record; n.cfg.KeepPaused != nil {
		n.cfg.KeepPaused(record)
	}
}
