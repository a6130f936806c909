// Package runner carries out a plan with real processes, and records what it
// sees from outside them.
package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/injector"
	"github.com/kettle-swarm/kettle/lab/machine"
	"github.com/kettle-swarm/kettle/lab/scenario"
	"github.com/kettle-swarm/kettle/lab/scratch"
)

// Options say where and with what a plan runs.
type Options struct {
	Client client.Client
	// Dir is where the nodes' disks go. The default is memory, if there is room.
	Dir string
	// Force skips the check that the plan fits the machine.
	Force bool
	// Logs, if set, is a folder for the daemons' logs that outlasts the run.
	Logs string
	// Say, if set, is told of each step and fault. Calls may be concurrent.
	Say func(text string)
	// Watch, if set, is shown the run several times a second while pulls last.
	Watch func(Snapshot)
	// Ready, if set, is given the nodes once their sites have formed, and Done once the pulls have ended. The run waits
	// for each, with its daemons running.
	Ready, Done func(nodes []client.Node)
}

// A run is one execution of a plan.
type run struct {
	Options
	plan     *scenario.Plan
	lab      *machine.Lab
	scratch  *scratch.Dir
	hub      *hub.Hub
	machines []*machine.Machine
	rates    rates
	tracker  *tracker
	history  history.History
	// coordinators holds the listen address of each site's first coordinator.
	coordinators sync.Map
}

// Run carries out a plan, and leaves nothing behind. It returns a history
// whenever pulls were started, even beside an error.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (_ *history.History, err error) {
	r := &run{Options: options, plan: plan}
	defer func() { err = errors.Join(err, r.close()) }()
	if err := r.open(ctx); err != nil {
		return nil, err
	}
	if err := r.calibrate(ctx); err != nil {
		return nil, err
	}
	if !plan.AskAtBoot {
		if err := r.warmUp(ctx); err != nil {
			return nil, err
		}
	}
	err = r.play(ctx)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return r.record(), err
}

// Drive builds a plan's hub, network and machines, ready for its faults, and hands them to drive with no daemon
// started. When that returns, it ends every process and leaves nothing behind. The history has no pulls and no faults.
func Drive(
	ctx context.Context, plan *scenario.Plan, options Options, drive func(injector.Target) error,
) (_ *history.History, err error) {
	r := &run{Options: options, plan: plan}
	defer func() { err = errors.Join(err, r.close()) }()
	if err := r.open(ctx); err != nil {
		return nil, err
	}
	r.tracker.startClock()
	err = drive(injector.Target{Lab: r.lab, Plan: plan, Hub: r.hub, Machines: r.machines, Say: r.say})
	r.shutdown()
	r.history.End = r.lab.Now()
	return r.record(), err
}

func (r *run) open(ctx context.Context) error {
	r.lab = &machine.Lab{Client: r.Client, Epoch: time.Now()}
	steps := []func(context.Context) error{r.openScratch, r.openNetwork, r.openHub, r.prepareClient, r.addMachines}
	for _, step := range steps {
		if err := errors.Join(step(ctx), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// firstBootTime outlasts the wait of a new site to be found by a running one, which is no part of a release.
const firstBootTime = time.Second

// warmUp brings the sites to where the clock starts.
func (r *run) warmUp(ctx context.Context) error {
	r.say("starting %d nodes", len(r.machines))
	start := time.Now()
	if err := r.each((*machine.Machine).Boot); err != nil {
		return err
	}
	if err := r.settle(ctx); err != nil {
		return err
	}
	r.say("every node sees its whole site after %.1f s", time.Since(start).Seconds())
	sleep(ctx, firstBootTime-time.Since(start))
	r.pause(r.Ready)
	return r.hold(ctx)
}

func (r *run) pause(hook func([]client.Node)) {
	if hook == nil {
		return
	}
	var nodes []client.Node
	for _, m := range r.machines {
		nodes = append(nodes, m.Node)
	}
	hook(nodes)
}

// play is the timed part. When it returns, every process has ended.
func (r *run) play(ctx context.Context) error {
	during, stop := context.WithCancel(ctx)
	defer stop()
	faults := injector.New(injector.Target{
		Lab: r.lab, Plan: r.plan, Hub: r.hub, Machines: r.machines, Progress: r.tracker.progress, HoldAt: r.tracker.holdAt, Say: r.say,
	})
	faults.Before(during)
	_ = r.each(func(m *machine.Machine) error { m.StartClock(); return nil })
	r.say("starting %d pulls", len(r.plan.Pulls))

	var work errgroup.Group
	if r.plan.AskAtBoot {
		work.Go(func() error { return r.each((*machine.Machine).Boot) })
	}
	work.Go(func() error { r.observe(during); return nil })
	work.Go(func() error { r.sample(during); return nil })
	work.Go(func() error { return r.measureLoad(during) })
	var showing sync.WaitGroup
	showing.Go(func() { r.show(during) })
	answered := r.ask(during, &work)
	faults.Start(during)
	if r.plan.Deadline > 0 {
		defer time.AfterFunc(r.plan.Deadline, stop).Stop()
	}
	answered()
	stop()
	showing.Wait()

	var faultErr error
	r.history.Faults, faultErr = faults.Wait()
	_ = r.each(func(m *machine.Machine) error { _, err := m.Status(ctx); return err }) // the dead have no totals
	r.pause(r.Done)
	r.shutdown()
	r.history.End = r.lab.Now()
	return errors.Join(faultErr, work.Wait())
}

// ask starts every pull at its time. The function that it returns waits until
// each has ended, or its machine has been given up.
func (r *run) ask(ctx context.Context, work *errgroup.Group) (wait func()) {
	// The first pull's floors depend on what every site will want.
	asks := make([]machine.Ask, len(r.plan.Pulls))
	for i := range asks {
		asks[i] = r.askFor(i)
	}
	start, answers := time.Now(), make([]chan struct{}, len(r.plan.Pulls))
	r.tracker.startClock()
	for i, pull := range r.plan.Pulls {
		answers[i] = make(chan struct{})
		work.Go(func() error {
			defer close(answers[i])
			if !sleep(ctx, time.Until(start.Add(pull.At))) {
				return nil
			}
			complete, err := r.machines[pull.Node].Ask(ctx, asks[i])
			if complete {
				r.tracker.add(pull.Node, asks[i].Files)
			}
			return err
		})
	}
	return func() {
		for i, pull := range r.plan.Pulls {
			select {
			case <-answers[i]:
			case <-r.machines[pull.Node].Ignored():
			case <-ctx.Done():
			}
		}
	}
}

// record hashes what was delivered, and completes the history.
func (r *run) record() *history.History {
	r.say("hashing every delivered file")
	_ = r.each(func(m *machine.Machine) error { m.Inspect(); return nil })
	r.hub.Close()
	h := &r.history
	h.Scenario, h.Description, h.Seed, h.Start = r.plan.Name, r.plan.About, r.plan.Seed, r.lab.Epoch
	h.WANRate, h.DeadAfter = int64(r.plan.WANRate), r.plan.DeadAfter
	h.Files, h.Hub = r.hub.Files(), r.hub.Log()
	for i, site := range r.plan.Sites {
		h.Sites = append(h.Sites, history.Site{
			Name:       site.Name,
			OriginRate: int64(r.plan.OriginRate(i)),
			FromSites:  r.lab.Network.FromSites(i) - r.tracker.fromSitesBefore[i],
			IntoRack:   r.tracker.intoRack(i),
		})
	}
	for i, m := range r.machines {
		node := history.Node{Name: m.Name, Site: m.Node.Site, Listen: m.Node.Listen.String()}
		node.Spot = slices.Contains(m.Node.Flags, "--spot")
		node.Up = r.rates.node[i].Up
		node.Down = r.rates.node[i].Down
		node.Received, node.Sent = m.Traffic()
		if r.rates.shaped { // on loopback, a node's calls may come from any address
			node.IP = m.Node.Listen.Addr().String()
		}
		h.Nodes = append(h.Nodes, node)
		m.Record(h)
	}
	r.tracker.setFloors(h.Pulls)
	for i := range h.Faults {
		h.Faults[i].Until = min(h.Faults[i].Until, h.End)
	}
	return h
}

// shutdown freezes all machines before it ends any, so that none spends its last
// moments, on the record, reacting to the loss of the others.
func (r *run) shutdown() {
	if r.scratch != nil {
		r.scratch.Thaw()
	}
	for _, m := range r.machines {
		m.Pause()
	}
	_ = r.each(func(m *machine.Machine) error { m.Shutdown(); return nil })
}

func (r *run) close() error {
	r.shutdown()
	if r.hub != nil {
		r.hub.Close()
	}
	var errs []error
	if r.lab.Network != nil {
		errs = append(errs, r.lab.Network.Close())
	}
	// Many removers free tens of gigabytes much sooner than one.
	_ = r.each(func(m *machine.Machine) error { return os.RemoveAll(string(m.Disk)) })
	if r.scratch != nil {
		errs = append(errs, r.scratch.Close())
	}
	return errors.Join(errs...)
}

// each calls f for every machine, several at a time, and returns the first error.
func (r *run) each(f func(*machine.Machine) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, m := range r.machines {
		group.Go(func() error { return f(m) })
	}
	return group.Wait()
}

// folder creates a folder for the lab's own use.
func (r *run) folder(name string) (string, error) {
	path := filepath.Join(r.scratch.Path, name)
	return path, os.Mkdir(path, 0o755)
}

func (r *run) say(format string, args ...any) {
	if r.Say != nil {
		r.Say(fmt.Sprintf(format, args...))
	}
}

// note is a caveat, which also goes in the report.
func (r *run) note(format string, args ...any) {
	r.history.Notes = append(r.history.Notes, fmt.Sprintf(format, args...))
	r.say(format, args...)
}

// sleep reports whether the time passed before the context ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
