package names

import "github.com/kettle-swarm/kettle/internal/wire"

// Runs reports whether a voter is this run.
func (r *Replica) Runs(voter wire.Incarnation) bool { return r.self == voter }

// Promise does what a coordinator asks before it starts an epoch.
func (r *Replica) Promise(epoch wire.Epoch) { r.promise(epoch) }
