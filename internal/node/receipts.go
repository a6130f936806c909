package node

import (
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/source"
)

// receiptFile is the core's receipts on disk.
type receiptFile struct {
	loop  *loop.Loop
	cfg   Config
	turns loop.Turns
}

// KeepReceipts implements core.Host.
func (r *receiptFile) KeepReceipts(receipts map[source.Key]int64) {
	r.turns.Take(r.loop, func() {
		if err := state.WriteReceipts(r.cfg.Data, receipts); err != nil {
			r.cfg.Log.Warn("cannot save the receipts; a restart of the whole site may cost origin bytes", "error", err)
		}
	})
}
