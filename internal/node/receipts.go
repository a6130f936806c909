package node

import (
	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// receiptFile saves the core's receipts, which record how much of each file's slack this node has seen spent. They keep
// a site from spending the slack again after all of its nodes restart.
type receiptFile struct {
	loop     *loop.Queue
	cfg      Config
	receipts loop.Saver[map[source.Key]int64]
	loans    loop.Saver[[]core.Loan]
	paused   loop.Saver[*wire.ReplicateBudget]
}

// KeepReceipts implements core.Host.
func (r *receiptFile) KeepReceipts(receipts map[source.Key]int64) {
	r.receipts.Save(r.loop, receipts,
		func(latest map[source.Key]int64) error { return state.WriteReceipts(r.cfg.disk(), r.cfg.Data, latest) },
		func(err error) {
			r.cfg.Log.Warn("cannot save the receipts; a restart of the whole site may cost origin bytes", "error", err)
		})
}

// KeepLoans implements core.Host.
func (r *receiptFile) KeepLoans(loans []core.Loan) {
	r.loans.Save(r.loop, loans,
		state.Loans(r.cfg.disk(), r.cfg.Data).Save,
		func(err error) {
			r.cfg.Log.Warn("cannot save what was fetched for other sites; a restart may cost origin bytes", "error", err)
		})
}

// keepPaused is core.Config's KeepPaused.
func (r *receiptFile) keepPaused(record *wire.ReplicateBudget) {
	r.paused.Save(r.loop, record,
		func(latest *wire.ReplicateBudget) error { return state.WritePaused(r.cfg.disk(), r.cfg.Data, latest) },
		func(err error) {
			r.cfg.Log.Warn("cannot save what paused members hold; a restart of the whole site may cost origin bytes", "error", err)
		})
}
