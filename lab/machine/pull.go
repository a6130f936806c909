package machine

import (
	"cmp"
	"context"
	"runtime"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/process"
)

// overtime is how long past its own timeout a pull may hang before it is killed.
const overtime = 30 * time.Second

// launches admits as many process starts as can proceed at once, so that a
// pull's wait does not include the lab's own queue.
var launches = make(chan struct{}, runtime.GOMAXPROCS(0))

// Ask is a user's request for some files.
type Ask struct {
	client.Request
	Expect history.Expect
	// Number tells the request from all others of the run.
	Number int
	// Starting is called as the first pull starts.
	Starting func()
	// Wanted returns every right answer so far.
	Wanted func() []history.Release
}

// A pull is one process. Its Ending is empty until something ends it.
type pull struct {
	history.Pull
	process  *process.Process
	output   output
	paths    finalPaths
	progress Progress
	// recorded is closed once the pull has ended and its record says how.
	recorded chan struct{}
}

// Ask runs a pull, and runs it again whenever the machine comes back from a
// fault that killed it. It reports whether a pull succeeded.
func (m *Machine) Ask(ctx context.Context, ask Ask) (bool, error) {
	var first *pull
	for m.awaitUsable(ctx) {
		// An earlier pull's files must be judged before this one can touch them.
		m.inspectUnder(ask.To)
		p, err := m.launch(ask, first)
		if err != nil {
			return false, err
		}
		if p == nil {
			continue
		}
		first = cmp.Or(first, p)
		if record := m.finish(p, ask); record.Ending != history.Killed {
			return record.Complete(), nil
		}
	}
	return false, nil
}

func (m *Machine) awaitUsable(ctx context.Context) bool {
	m.mu.Lock()
	usable := m.usable
	m.mu.Unlock()
	select {
	case <-usable:
	case <-m.gone:
	case <-ctx.Done():
	}
	return !closed(m.gone) && ctx.Err() == nil
}

// launch starts a pull, unless a fault has just made the machine unusable.
func (m *Machine) launch(ask Ask, first *pull) (_ *pull, err error) {
	p := &pull{
		Pull:     history.Pull{Node: m.Name, Target: ask.Target, Request: ask.Number, Expect: ask.Expect},
		paths:    watchPaths(ask.To, ask.Files),
		recorded: make(chan struct{}),
	}
	p.output.heard = func(e event) { m.hear(p, e) }
	cmd := m.command(m.lab.Client.Pull(m.Node, ask.Request))
	cmd.Stdout, cmd.Stderr = &p.output, &p.output.errors

	launches <- struct{}{}
	defer func() { <-launches }()
	m.mu.Lock()
	defer m.mu.Unlock()
	if !closed(m.usable) {
		return nil, nil
	}
	p.Start = m.lab.Now()
	if first == nil {
		ask.Starting()
	} else {
		p.Earlier = p.Start - first.Start
	}
	if p.process, err = m.Start(cmd); err != nil {
		return nil, err
	}
	m.pulls = append(m.pulls, p)
	return p, nil
}

// finish waits for a pull to end, and records how it did.
func (m *Machine) finish(p *pull, ask Ask) history.Pull {
	defer close(p.recorded)
	hung := false
	select {
	case <-p.process.Done():
	case <-time.After(ask.Timeout + overtime):
		hung = true
		p.process.Kill()
	}
	code, ended := p.process.Wait()
	left := list(ask.To)

	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case code == 0 || p.Ending == "" && !hung: // a success stands, whatever came just too late
		p.Ending = history.Exited
	case hung:
		p.Ending = history.Outlived
	}
	p.Exit, p.End, p.Usage.CPU = code, ended.Sub(m.lab.Epoch), p.process.CPU()
	p.Output, p.Wanted = p.output.errors.String(), ask.Wanted()
	p.paths.left, p.paths.due = left, true
	return p.Pull
}

// Cancel interrupts the running pulls, as Ctrl-C would.
func (m *Machine) Cancel() { m.endPulls(history.Stopped, syscall.SIGINT) }

func (m *Machine) endPulls(ending history.Ending, signal syscall.Signal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.pulls {
		if p.process.Running() {
			p.Ending = cmp.Or(p.Ending, ending)
			notePeak(&p.Usage, p.process)
			p.process.Signal(signal)
		}
	}
}

// Excuse allows the running pulls to fail.
func (m *Machine) Excuse() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.pulls {
		if p.process.Running() && p.Expect == history.Success {
			p.Expect = history.Either
		}
	}
}

// Pulling reports whether a pull is running.
func (m *Machine) Pulling() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.pulls {
		if p.process.Running() {
			return true
		}
	}
	return false
}
