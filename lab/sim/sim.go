// Package sim runs whole sites in one goroutine, on a simulated clock. Every node
// is the real [core.Node]; only its host is made up: links, disks and the hub,
// which move byte counts instead of bytes.
//
// A run is a pure function of its [Scenario], so a failure replays from its seed.
// docs/design/simulation.md says what is modelled and what is checked.
package sim

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// Result is what a run measured, in simulated time.
type Result struct {
	// Err is the first check that failed, or nil.
	Err error
	// Waits are those of the finished pulls on machines that no fault was aimed at.
	Waits []time.Duration
	// Longest is the longest wait of any finished pull.
	Longest time.Duration
	// OriginBytes is what the hub sent to all sites.
	OriginBytes int64
	// WorstRatio is the most that any site took of any file, over its size.
	WorstRatio float64
	// CoordinatorMessages counts all but the messages between neighbours, sent
	// while some pull was waiting, which was for Busy in all.
	CoordinatorMessages int64
	Busy                time.Duration
	// PeerBytes is what the machines sent to each other of pieces, whether it was kept or not.
	PeerBytes int64
	// MostCached is the most that any helper had in its cache.
	MostCached int64
	// Sides counts the sides of a Shatter or a Destroy that used the origin.
	Sides int
	// Receipts counts those that the machines' disks have at the end.
	Receipts int
	// Events counts the simulation's steps.
	Events int64
	// Turmoil is measured only in a run with a Deadline.
	Turmoil
}

// world is one run.
type world struct {
	Scenario
	clock
	rand  *rand.Rand
	trace io.Writer

	sites    []*place
	machines []*machine
	network  network
	releases []*release
	faults   faults
	waiting  int // pulls that have begun on a running machine, and not ended

	frame  bytes.Buffer // for encodedSize
	result Result
	meter  *meter // nil unless the run is measured
}

// Run runs a scenario until its pulls have finished and its sites have settled,
// or until a check fails. If trace is not nil, the run is narrated there.
func Run(s Scenario, trace io.Writer) Result { return newWorld(s, trace).run() }

func newWorld(s Scenario, trace io.Writer) *world {
	return &world{Scenario: s, rand: rand.New(rand.NewPCG(s.Seed, 1)), trace: trace}
}

func (w *world) run() (result Result) {
	defer func() {
		if r := recover(); r != nil {
			w.fail("panic: %v\n%s", r, debug.Stack())
		}
		result = w.result
	}()
	w.build()
	w.watch()
	for w.result.Err == nil && w.step() {
		w.result.Events++
	}
	w.checkBound()
	for _, m := range w.machines {
		w.result.Receipts += len(m.disk.receipts)
	}
	return w.result
}

func (w *world) build() {
	w.network = newNetwork()
	for i, sizes := range w.Releases {
		w.releases = append(w.releases, newRelease(i, sizes))
		w.releases[i].listing.Private = w.Private
	}
	for i, s := range w.Sites {
		w.sites = append(w.sites, w.newPlace(i, s))
	}
	for _, s := range w.sites {
		for _, m := range s.machines[:s.Nodes-s.Spares] {
			w.after(w.upTo(w.BootSpread), m.boot)
		}
	}
	for _, p := range w.Pulls {
		w.await(p.At, func() { w.sites[p.Site].machines[p.Node].pull(p) })
	}
	w.faults.pending = append(w.faults.pending, w.Faults...)
	for _, s := range w.sites {
		w.trigger(s, 0)
	}
}

// upTo draws a duration from zero to limit.
func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(limit) + 1))
}

func (w *world) fail(format string, args ...any) {
	if w.result.Err == nil {
		w.result.Err = fmt.Errorf("at %.3f s: %s", w.now.Seconds(), fmt.Sprintf(format, args...))
		w.say("FAIL", format, args...)
	}
}
