package runner

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/kettle-swarm/kettle/lab/process"
	"github.com/kettle-swarm/kettle/lab/scenario"
	"github.com/kettle-swarm/kettle/lab/scratch"
)

// What the lab allows for each process, beside the files that it stores.
const (
	daemonMemory = 24 << 20
	pullMemory   = 6 << 20
	spareThreads = 5 // beyond GOMAXPROCS
)

// ErrTooLarge is the refusal of a plan that will not fit the machine.
var ErrTooLarge = errors.New("the scenario will not fit this machine")

// openScratch checks that the plan fits, and makes the folder for its disks.
func (r *run) openScratch(context.Context) (err error) {
	if r.Dir == "" {
		r.Dir = scratch.DefaultParent(r.plan.Footprint())
	}
	room, err := process.MachineRoom()
	if err != nil {
		return err
	}
	free, inMemory, err := scratch.Space(r.Dir)
	if err != nil {
		return err
	}
	if err := fit(r.plan, room, free, inMemory); err != nil && !r.Force {
		return fmt.Errorf("%w: %w; shrink it with --set, or give another --dir", ErrTooLarge, err)
	}
	if !inMemory {
		r.note("node data is in %s, not in memory, so the disk may be what limits this run", r.Dir)
	}
	if r.scratch, err = scratch.New(r.Dir); err != nil || r.plan.Dedupe == 0 {
		return err
	}
	r.note("node data is on deduplicating storage, so this run shows correctness and memory, not speed")
	return r.scratch.Deduplicate(int64(r.plan.Dedupe))
}

func fit(plan *scenario.Plan, room process.Room, free int64, inMemory bool) error {
	files := plan.Footprint()
	memory := int64(len(plan.Nodes))*daemonMemory + int64(len(plan.Pulls))*pullMemory
	if inMemory {
		memory += files
	}
	threads := (len(plan.Nodes) + len(plan.Pulls)) * (maxProcs(len(plan.Nodes)) + spareThreads)
	switch {
	case files > free:
		return fmt.Errorf("its files take %v, and %v are free", scenario.Bytes(files), scenario.Bytes(free))
	case memory > room.Memory:
		return fmt.Errorf("it needs %v of memory, and %v are available", scenario.Bytes(memory), scenario.Bytes(room.Memory))
	case threads > room.Threads:
		return fmt.Errorf("it needs %d threads, and kernel.pid_max leaves %d", threads, room.Threads)
	}
	return nil
}

// maxProcs returns the GOMAXPROCS of each node. Nodes are seldom all busy, so
// together they are promised several times the machine.
func maxProcs(nodes int) int {
	const overbooking, crowd = 4, 256
	if nodes > crowd {
		return 1
	}
	return max(2, min(runtime.NumCPU(), overbooking*runtime.NumCPU()/nodes))
}
