package machine

import (
	"os"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/process"
)

// stopTimeout is how long a daemon may take to leave before it is killed.
const stopTimeout = 10 * time.Second

// A life is one run of the daemon. Its Ending is empty until its record is closed.
type life struct {
	history.Life
	process *process.Process
	// setupCPU and the link's counts are readings that are not charged to the life.
	setupCPU   time.Duration
	linkBefore network.Count
}

// daemon returns the latest life, or an empty one. The caller holds the lock.
func (m *Machine) daemon() *life {
	if len(m.lives) == 0 {
		return &life{Life: history.Life{Ending: history.Outlived}}
	}
	return m.lives[len(m.lives)-1]
}

// Daemon returns the latest daemon's process, or nil if there has been none.
func (m *Machine) Daemon() *process.Process {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.daemon().process
}

// Boot starts the daemon, and lets pulls start.
func (m *Machine) Boot() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer m.setUsable(true)
	args := m.lab.Client.Serve(m.Node)
	if args == nil {
		return nil
	}
	log, err := os.OpenFile(m.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := m.command(args)
	cmd.Stdout, cmd.Stderr = log, log
	l := &life{Life: history.Life{Node: m.Name, Start: m.lab.Now()}}
	l.linkBefore, _ = m.lab.Network.Traffic(m.Host)
	if l.process, err = m.Start(cmd); err != nil {
		return err
	}
	m.lives = append(m.lives, l)
	return nil
}

// setUsable lets pulls start, or holds them back. The caller holds the lock.
func (m *Machine) setUsable(usable bool) {
	switch was := closed(m.usable); {
	case usable && !was:
		close(m.usable)
	case was && !usable:
		m.usable = make(chan struct{})
	}
}

// Up reports whether the daemon is running and not frozen.
func (m *Machine) Up() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return closed(m.usable) && m.daemon().process.Running()
}

// StartClock notes the idle daemon's memory, and charges its CPU and its traffic from now on.
func (m *Machine) StartClock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inBefore, m.outBefore = m.lab.Network.Traffic(m.Host)
	for _, l := range m.lives {
		l.setupCPU, l.Usage.CPU = l.process.CPU(), 0
		l.IdleRSS, _ = l.process.Memory()
	}
}

// Traffic returns the payload that the machine has received and sent over its link since [Machine.StartClock].
func (m *Machine) Traffic() (received, sent int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	in, out := m.lab.Network.Traffic(m.Host)
	return in.Payload() - m.inBefore.Payload(), out.Payload() - m.outBefore.Payload()
}

// KillDaemon kills the daemon and leaves its pulls running.
func (m *Machine) KillDaemon() { m.endDaemon(history.Killed) }

// PowerOff kills the pulls and ends the daemon: gently if ending is
// [history.Stopped]. The pulls are repeated after the next [Machine.Boot].
func (m *Machine) PowerOff(ending history.Ending) {
	m.mu.Lock()
	m.setUsable(false)
	pulls := m.pulls
	m.mu.Unlock()
	if ending == history.Outlived {
		m.endPulls(history.Outlived, syscall.SIGKILL)
	} else {
		m.endPulls(history.Killed, syscall.SIGKILL)
	}
	m.endDaemon(ending)
	for _, p := range pulls {
		<-p.recorded
	}
}

// Shutdown ends everything for good, at the end of a run.
func (m *Machine) Shutdown() {
	m.Abandon()
	m.PowerOff(history.Outlived)
}

func (m *Machine) endDaemon(ending history.Ending) {
	m.mu.Lock()
	l := m.daemon()
	if l.Ending != "" {
		m.mu.Unlock()
		return
	}
	l.Ending = ending
	if !l.process.Running() {
		l.Ending = history.Exited
	}
	notePeak(&l.Usage, l.process)
	l.Usage.CPU = l.process.CPU() - l.setupCPU
	m.mu.Unlock()

	if ending == history.Stopped {
		l.process.Signal(syscall.SIGTERM)
		select {
		case <-l.process.Done():
		case <-time.After(stopTimeout):
		}
	}
	l.process.Kill()
	_, ended := l.process.Wait()

	m.mu.Lock()
	defer m.mu.Unlock()
	in, _ := m.lab.Network.Traffic(m.Host)
	l.End = ended.Sub(m.lab.Epoch)
	l.LinkIn = in.Bytes - l.linkBefore.Bytes
	l.LinkPackets = in.Packets - l.linkBefore.Packets
}

// Pause freezes the daemon and the pulls.
func (m *Machine) Pause() { m.signalAll(syscall.SIGSTOP) }

// Resume wakes them.
func (m *Machine) Resume() { m.signalAll(syscall.SIGCONT) }

func (m *Machine) signalAll(signal syscall.Signal) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.setUsable(signal == syscall.SIGCONT)
	m.daemon().process.Signal(signal)
	for _, p := range m.pulls {
		p.process.Signal(signal)
	}
}

// CountSockets notes how many sockets the daemon has open.
func (m *Machine) CountSockets() {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.daemon()
	l.Sockets = max(l.Sockets, l.process.Sockets())
}

func notePeak(usage *history.Usage, p *process.Process) {
	_, peak := p.Memory()
	usage.PeakRSS = max(usage.PeakRSS, peak)
}
