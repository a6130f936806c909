package node

import (
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/source"
)

// receiptFile saves the core's receipts, which record how much of each file's slack had been spent when this node was
// last leased part of it. They keep a site from spending the slack again after all of its nodes restart.
type receiptFile struct {
	loop  *loop.Queue
	cfg   Config
	turns loop.Turns
	// loans are the latest that have yet to be saved, so that a slow disk skips the ones in between.
	loans atomic.Pointer[[]core.Loan]
}

// KeepReceipts implements core.Host.
func (r *receiptFile) KeepReceipts(receipts map[source.Key]int64) {
	r.turns.Take(r.loop, func() {
		if err := state.WriteReceipts(r.cfg.Data, receipts); err != nil {
			r.cfg.Log.Warn("cannot save the receipts; a restart of the whole site may cost origin bytes", "error", err)
		}
	})
}

// KeepLoans implements core.Host.
func (r *receiptFile) KeepLoans(loans []core.Loan) {
	if r.loans.Swap(&loans) != nil {
		return
	}
	r.turns.Take(r.loop, func() {
		if err := state.WriteLoans(r.cfg.Data, *r.loans.Swap(nil)); err != nil {
			r.cfg.Log.Warn("cannot save what was fetched for other sites; a restart may cost origin bytes", "error", err)
		}
	})
}
