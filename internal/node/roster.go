package node

import (
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/state"
)

// rosterFile is the member's roster on disk. An embedded node has none.
type rosterFile struct {
	loop  *loop.Loop
	cfg   Config
	turns loop.Turns
	// unsaved is the latest roster, while a write waits for its turn. So changes
	// that come faster than the disk takes them cost one write.
	unsaved atomic.Pointer[membership.Record]
}

func (r *rosterFile) read() membership.Record {
	if r.cfg.embedded() {
		return membership.Record{}
	}
	return state.ReadRoster(r.cfg.Data, r.cfg.Site)
}

// Remember implements member.Host.
func (r *rosterFile) Remember(record membership.Record) {
	if r.cfg.embedded() || r.unsaved.Swap(&record) != nil {
		return
	}
	r.turns.Take(r.loop, func() {
		if err := state.WriteRoster(r.cfg.Data, r.cfg.Site, *r.unsaved.Swap(nil)); err != nil {
			r.cfg.Log.Warn("cannot save the roster; after a restart this node will need its seeds", "error", err)
		}
	})
}
