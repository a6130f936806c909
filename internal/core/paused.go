package core

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A paused member cannot say what it holds, and the copies of the budget that say it for that member are in memory. So the
// coordinator and its replicas keep that part on disk too, and hand it to each new coordinator.

// handoverTime is how long a coordinator with a majority has to pass on to its replicas what it has been handed.
const handoverTime = 5 * time.Second

// pausedFiles is this node's record of what paused members hold.
type pausedFiles struct {
	record *wire.ReplicateBudget // or nil
	// unsure is the last time at which the node had no coordinator that spoke for its site, or the record was new.
	unsure time.Time
}

// savePaused brings the record up to date with the node's copy of the budget. A node that has no copy drops it, because it
// would not hear of the end of the pause. So does one whose site has nobody absent.
func (n *Node) savePaused() {
	p, budget := &n.paused, &n.replica
	if n.coordinator != nil {
		budget = n.coordinator.Copy()
	}
	if !n.election.Majority() {
		p.unsure = n.now
	}
	record, changed := budget.OfPaused()
	if changed {
		p.unsure = n.now
	} else if n.now.Sub(p.unsure) > handoverTime+2*n.election.Interval() {
		changed = !budget.Exists() || n.election.Absent() == 0
	}
	if changed && (record != nil || p.record != nil) {
		if p.record = record; n.cfg.KeepPaused != nil {
			n.cfg.KeepPaused(record)
		}
	}
}
