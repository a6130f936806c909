package runner

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/lab/machine"
	"github.com/kettle-swarm/kettle/lab/process"
)

const (
	// Observing rests at least observeRest between passes, and at least restFactor
	// times as long as a pass took: it never takes much of even one core.
	observeRest = 25 * time.Millisecond
	restFactor  = 9
	// socketSample is about how many nodes, beside the coordinators, have their
	// sockets counted, once in socketPasses passes.
	socketSample = 32
	socketPasses = 4

	// sampleRest separates status commands, each to one node, in a run with faults.
	sampleRest = 50 * time.Millisecond
	showPeriod = 100 * time.Millisecond
)

// observe polls the final paths and the processes until the context ends.
func (r *run) observe(ctx context.Context) {
	stride := 1 + len(r.machines)/socketSample
	for pass := 0; ; pass++ {
		start := time.Now()
		for i, m := range r.machines {
			m.Observe()
			if _, coordinates := r.coordinators.Load(m.Node.Listen.String()); pass%socketPasses == 0 && (coordinates || i%stride == 0) {
				m.CountSockets()
			}
		}
		if !sleep(ctx, max(observeRest, restFactor*time.Since(start))) {
			return
		}
	}
}

// sample asks the nodes in turn for their status, for the checker. A run without
// faults is left in peace.
func (r *run) sample(ctx context.Context) {
	for i := 0; len(r.plan.Faults) > 0 && sleep(ctx, sampleRest); i++ {
		// A node may freeze in mid-answer, and must not hold up the others.
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = r.machines[i%len(r.machines)].Status(ctx)
		cancel()
	}
}

// measureLoad records how busy the lab's own machine is, until the context ends.
func (r *run) measureLoad(ctx context.Context) error {
	first, err := process.MachineTicks()
	for last := first; err == nil && sleep(ctx, time.Second); {
		var now process.Ticks
		now, err = process.MachineTicks()
		r.history.Load.Mean = now.BusySince(first)
		r.history.Load.Peak = max(r.history.Load.Peak, now.BusySince(last))
		last = now
	}
	return err
}

// Snapshot is a run at one moment.
type Snapshot struct {
	// Elapsed counts from the start of the clock.
	Elapsed time.Duration
	// OriginBytes is what the hub has sent to each site.
	OriginBytes []int64
	// Nodes are in the order of the plan's.
	Nodes []NodeSnapshot
}

// NodeSnapshot is one node at one moment.
type NodeSnapshot struct {
	machine.Progress
	Up bool
}

// show calls Watch regularly, and once more when the context ends.
func (r *run) show(ctx context.Context) {
	for start, more := time.Now(), r.Watch != nil; more; {
		more = sleep(ctx, showPeriod)
		s := Snapshot{Elapsed: time.Since(start)}
		for _, site := range r.plan.Sites {
			s.OriginBytes = append(s.OriginBytes, r.hub.Sent(site.Name))
		}
		for _, m := range r.machines {
			s.Nodes = append(s.Nodes, NodeSnapshot{m.Progress(), m.Up()})
		}
		r.Watch(s)
	}
}
