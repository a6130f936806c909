// Package machine is one machine of the lab: a daemon, its user's pulls and a
// disk, all real, and the record of what they did.
package machine

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/process"
	"github.com/kettle-swarm/kettle/lab/scratch"
)

// statusTimeout bounds a status command, which a stuck daemon never answers.
const statusTimeout = 10 * time.Second

// Lab is what all machines of a run share.
type Lab struct {
	Client  client.Client
	Network network.Network
	// Epoch is the zero of the record's times.
	Epoch time.Time
	// Env is the environment of every process.
	Env []string
	// HashSightings has files hashed as soon as they appear, whatever that costs.
	HashSightings bool
}

// Now returns the time on the record's clock.
func (l *Lab) Now() time.Duration { return time.Since(l.Epoch) }

// Config describes a machine.
type Config struct {
	Name string
	Host network.Host
	Node client.Node
	Disk scratch.Disk
	// Log is the file to which the daemon's output is appended.
	Log string
}

// Machine is one machine. Its methods may be called from any goroutine.
type Machine struct {
	Config
	lab *Lab
	// gone is closed when the machine will do no more work.
	gone    chan struct{}
	abandon func()
	// ignored is closed when the run should no longer wait for the machine.
	ignored chan struct{}
	ignore  func()

	mu sync.Mutex // guards what follows, and the lives and pulls themselves
	// usable is closed, except while the machine is off or frozen.
	usable  chan struct{}
	lives   []*life
	pulls   []*pull
	samples []history.Sample
	// inBefore and outBefore are the link's counts when the clock started.
	inBefore, outBefore network.Count
}

// New returns a machine whose daemon has not started.
func New(lab *Lab, cfg Config) *Machine {
	m := &Machine{Config: cfg, lab: lab, gone: make(chan struct{}), usable: make(chan struct{})}
	m.ignored = make(chan struct{})
	m.ignore = sync.OnceFunc(func() { close(m.ignored) })
	m.abandon = sync.OnceFunc(func() { close(m.gone) })
	return m
}

// Ignore declares that the run should no longer wait for the machine. It still starts its pulls.
func (m *Machine) Ignore() { m.ignore() }

// Abandon is like [Machine.Ignore], but the machine starts no more pulls.
func (m *Machine) Abandon() {
	m.ignore()
	m.abandon()
}

// Ignored is closed when the run should no longer wait for the machine.
func (m *Machine) Ignored() <-chan struct{} { return m.ignored }

func (m *Machine) command(args []string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	// A pull that starts before its daemon must know that it is in a site, or it would go to the public hub alone.
	cmd.Env = append([]string{"HOME=" + string(m.Disk), "KETTLE_SITE=" + m.Node.Site, "KETTLE_HUB=" + m.Node.Hub}, m.lab.Env...)
	cmd.Env = append(cmd.Env, "KETTLE_HUB_NAME=lab") // Each site has an address of its own for the one hub.
	return cmd
}

// Start starts a process on the machine's network, off the record.
func (m *Machine) Start(cmd *exec.Cmd) (p *process.Process, err error) {
	err = m.lab.Network.OnNode(m.Host, func() (err error) {
		p, err = process.Start(cmd)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.Name, err)
	}
	return p, nil
}

// Run runs a command on the machine, off the record, and returns its output.
func (m *Machine) Run(ctx context.Context, args []string) ([]byte, error) {
	var stdout, stderr bytes.Buffer
	cmd := m.command(args)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	p, err := m.Start(cmd)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, p.Kill)()
	if code, _ := p.Wait(); code != 0 {
		return nil, errors.Join(ctx.Err(), fmt.Errorf("%s: %s: exit code %d: %s", m.Name, args[1], code, bytes.TrimSpace(stderr.Bytes())))
	}
	return stdout.Bytes(), nil
}

// ErrDown is the status of a machine whose daemon is dead or frozen.
var ErrDown = errors.New("the daemon is not running")

// Status asks the daemon about itself, and records the answer.
func (m *Machine) Status(ctx context.Context) (status.Node, error) {
	var node status.Node
	if !m.Up() {
		return node, ErrDown
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	m.mu.Lock()
	lives := len(m.lives)
	m.mu.Unlock()
	out, err := m.Run(ctx, m.lab.Client.Status(m.Node))
	if err != nil {
		return node, err
	}
	// Another version may give a field another type. The rest are still decoded.
	if err := json.Unmarshal(out, &node); err != nil && node.Members == 0 {
		return node, fmt.Errorf("%s: status: %w", m.Name, err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.lives) == lives { // else the answer would be put down to the wrong life
		m.samples = append(m.samples, history.Sample{At: m.lab.Now(), Node: m.Name, Status: node})
	}
	return node, nil
}

// LogTail returns the end of the daemon's log.
func (m *Machine) LogTail() string {
	log, _ := os.ReadFile(m.Log)
	return string(log[max(0, len(log)-outputLimit):])
}

// Record adds all that the machine did to a history. Call it after [Machine.Shutdown].
func (m *Machine) Record(h *history.History) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.lives {
		h.Lives = append(h.Lives, l.Life)
	}
	for _, p := range m.pulls {
		h.Pulls = append(h.Pulls, p.Pull)
	}
	h.Samples = append(h.Samples, m.samples...)
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
