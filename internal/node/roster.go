package node

import (
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/loop"
	"github.com/kettle-swarm/kettle/internal/roster"
	"github.com/kettle-swarm/kettle/internal/site"
)

// rosterFile is the member's roster on disk. An embedded node has none.
type rosterFile struct {
	loop  *loop.Loop
	cfg   Config
	turns loop.Turns
	// unsaved is the latest roster, while a write waits for its turn. So changes
	// that come faster than the disk takes them cost one write.
	unsaved atomic.Pointer[site.Record]
}

func (r *rosterFile) read() site.Record {
	if r.cfg.embedded() {
		return site.Record{}
	}
	return roster.Read(r.cfg.Data, r.cfg.Site)
}

// Remember implements member.Host.
func (r *rosterFile) Remember(record site.Record) {
	if r.cfg.embedded() || r.unsaved.Swap(&record) != nil {
		return
	}
	r.turns.Take(r.loop, func() {
		if err := roster.Write(r.cfg.Data, r.cfg.Site, *r.unsaved.Swap(nil)); err != nil {
			r.cfg.Log.Warn("cannot save the roster; after a restart this node will need its seeds", "error", err)
		}
	})
}
