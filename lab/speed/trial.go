package speed

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/process"
)

const namespace = "lab"

// trial is one run of a work by one build.
type trial struct {
	*site
	dir string
	// node is the one that commands call. It is the first of the daemons.
	node    client.Node
	daemons []*process.Process
	result  Result
}

// measure has a new daemon join the holders, and do a work.
func (s *site) measure(ctx context.Context, work Work, dir string) (Result, error) {
	t := &trial{site: s, dir: dir, node: s.newNode(filepath.Join(dir, "data")), result: Result{Subject: s.kettle.Binary}}
	defer t.stopDaemons()
	t.node.Join, t.node.Flags = s.seeds, s.cfg.Flags
	err := t.startDaemons(ctx, len(s.holders)+1, t.node)
	if err == nil {
		err = work.do(ctx, t)
	}
	return t.result, err
}

// startDaemons returns once their site has so many members.
func (t *trial) startDaemons(ctx context.Context, members int, nodes ...client.Node) (err error) {
	t.daemons, err = t.serve(ctx, members, nodes)
	return err
}

// stopDaemons has them say goodbye, so that the next does not wait for them.
func (t *trial) stopDaemons() {
	for _, daemon := range t.daemons {
		daemon.Signal(syscall.SIGTERM)
		daemon.Wait()
	}
}

// leaveForPair replaces the daemon by two that form a site of their own, in which nobody has the release.
func (t *trial) leaveForPair(ctx context.Context) error {
	t.stopDaemons()
	pair := []client.Node{t.newNode(filepath.Join(t.dir, "publisher")), t.newNode(filepath.Join(t.dir, "keeper"))}
	for i := range pair {
		pair[i].Join = []string{pair[0].Listen.String(), pair[1].Listen.String()}
		pair[i].Flags = slices.Concat(t.cfg.Flags, []string{"--namespace", namespace})
	}
	t.node = pair[0]
	if err := t.startDaemons(ctx, len(pair), pair...); err != nil {
		return err
	}
	if _, err := output(ctx, t.command("init")); err != nil {
		return err
	}
	// A site's first publication waits for its coordinator to hear of the keepers.
	_, err := output(ctx, t.command("publish", t.kettle.Binary, namespace+"/first@1"))
	return err
}

func (t *trial) command(verb string, args ...string) []string {
	return append([]string{t.kettle.Binary, verb, "--data", t.node.Data, "--timeout", commandTimeout.String()}, args...)
}

func (t *trial) pull(to string) []string { return t.command("pull", t.id, "--to", to) }

// store leaves the release in the daemon's store, and nowhere else on its disk.
func (t *trial) store(ctx context.Context) error {
	to := filepath.Join(t.dir, "first")
	_, err := output(ctx, t.pull(to))
	return errors.Join(err, t.release.evict(to), removeInParallel(to))
}

// time measures the step that the trial is about.
func (t *trial) time(ctx context.Context, step func() error) (err error) {
	t.result.NeighbourSpeed, err = beside(ctx, t.cfg.Neighbour, t.dir, func() error {
		t.cfg.warm()
		holders, own, began := cpuOf(t.holders), cpuOf(t.daemons), time.Now()
		err := step()
		t.result.Elapsed, t.result.HoldersCPU = time.Since(began), cpuOf(t.holders)-holders
		t.result.CPU = t.result.HoldersCPU + cpuOf(t.daemons) - own
		return err
	})
	_, t.result.PeakMemory = t.daemons[0].Memory()
	return err
}

// timeCommands is time for some commands that start together. It returns what the first has printed.
func (t *trial) timeCommands(ctx context.Context, lines ...[]string) (string, error) {
	commands, printed := make([]*exec.Cmd, len(lines)), make([]string, len(lines))
	err := t.time(ctx, func() error {
		var group errgroup.Group
		for i, args := range lines {
			commands[i] = exec.CommandContext(ctx, args[0], args[1:]...)
			group.Go(func() (err error) {
				printed[i], err = outputOf(commands[i])
				return err
			})
		}
		return group.Wait()
	})
	if err != nil {
		return "", err
	}
	for _, command := range commands {
		t.result.CPU += command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	}
	return printed[0], nil
}

func cpuOf(daemons []*process.Process) (total time.Duration) {
	for _, daemon := range daemons {
		total += daemon.CPU()
	}
	return total
}
