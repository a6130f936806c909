package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/machine"
	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/scenario"
	"github.com/kettle-swarm/kettle/lab/scratch"
)

const (
	listenPort = 7400
	// joinNodes is how many nodes of a site are named in --join and --remote.
	joinNodes = 3

	settlePoll    = 100 * time.Millisecond
	settleTimeout = 2 * time.Minute

	// Below this many bytes in all, hashing files on sight costs next to nothing.
	smallRun = 1 << 30
)

// inherited are the prefixes of the variables that nodes get from the lab.
var inherited = []string{"PATH=", "KETTLE_", "GOMAXPROCS=", "GOGC=", "GOMEMLIMIT=", "GODEBUG=", "GORACE=", "GOCOVERDIR="}

func (r *run) addMachines(context.Context) (err error) {
	r.lab.Env = r.environment()
	r.lab.HashSightings = len(r.plan.Faults) > 0 && r.plan.Footprint() < smallRun
	if r.Logs == "" {
		if r.Logs, err = r.folder("logs"); err != nil {
			return err
		}
	}
	peers := make([][]string, len(r.plan.Sites))
	for _, n := range r.plan.Nodes {
		peers[n.Site] = append(peers[n.Site], r.listen(n).String())
	}
	for i, n := range r.plan.Nodes {
		cfg := machine.Config{Name: n.Name, Host: host(n), Node: r.node(n, peers), Log: filepath.Join(r.Logs, n.Name+".log")}
		if cfg.Disk, err = r.disk(i); err != nil {
			return err
		}
		cfg.Node.Data = cfg.Disk.Data()
		r.machines = append(r.machines, machine.New(r.lab, cfg))
	}
	r.tracker = newTracker(r)
	return nil
}

// disk makes a node's disk, of a kind that can suffer the faults that may strike it.
func (r *run) disk(node int) (scratch.Disk, error) {
	name := r.plan.Nodes[node].Name
	for _, f := range r.plan.Faults {
		if slices.Contains(f.Choices(), scenario.FreezeDisk) && slices.Contains(r.plan.Select(f.Selection), node) {
			return r.scratch.FreezableDisk(name)
		}
	}
	return r.scratch.Disk(name, r.uses(scenario.FillDisk))
}

func host(n scenario.Node) network.Host { return network.Host{Site: n.Site, Index: n.Index} }

func (r *run) listen(n scenario.Node) netip.AddrPort {
	return netip.AddrPortFrom(r.lab.Network.Addresses().Node(host(n)), listenPort)
}

// node configures one daemon, given the listen addresses of every site.
func (r *run) node(n scenario.Node, peers [][]string) client.Node {
	joins := func(site int) []string { return peers[site][:min(joinNodes, len(peers[site]))] }
	site := r.plan.Sites[n.Site].Name
	node := client.Node{
		Site: site, Listen: r.listen(n), Join: joins(n.Site), Peers: peers[n.Site], Hub: r.hub.URL(site),
		Remotes: map[string][]string{}, WANRate: int64(r.plan.WANRate), Flags: r.plan.ServeFlags,
	}
	if r.plan.DeadAfter > 0 {
		node.Flags = append([]string{"--dead-after", r.plan.DeadAfter.String()}, node.Flags...)
	}
	if size := r.plan.Sites[n.Site].Racks.Size; size > 0 {
		node.Flags = append([]string{"--rack", fmt.Sprint("rack", uint(n.Index)/size)}, node.Flags...)
	}
	for i, other := range r.plan.Sites {
		if r.plan.Remote && i != n.Site {
			node.Remotes[other.Name] = joins(i)
		}
	}
	return node
}

// environment keeps the user's proxies, tokens and hub away from the nodes.
func (r *run) environment() []string {
	env := []string{fmt.Sprint("GOMAXPROCS=", maxProcs(len(r.plan.Nodes)))}
	if token := r.plan.Hub.Token; token != "" {
		env = append(env, "HF_TOKEN="+token)
	}
	for _, variable := range os.Environ() {
		if slices.ContainsFunc(inherited, func(prefix string) bool { return strings.HasPrefix(variable, prefix) }) {
			env = append(env, variable)
		}
	}
	return env
}

// settle waits until every daemon sees its whole site.
func (r *run) settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, settleTimeout, fmt.Errorf("the sites did not form in %v", settleTimeout))
	defer cancel()
	return r.each(func(m *machine.Machine) error {
		for r.Client.Serve(m.Node) != nil {
			node, err := m.Status(ctx)
			switch want := len(m.Node.Peers); {
			case err == nil && node.Members == want:
				r.coordinators.Store(node.Coordinator, true)
				return nil
			case errors.Is(err, machine.ErrDown):
				return fmt.Errorf("%s exited at once:\n%s", m.Name, m.LogTail())
			case !sleep(ctx, settlePoll):
				return fmt.Errorf("%w: %s sees %d nodes of %d:\n%s", context.Cause(ctx), m.Name, node.Members, want, m.LogTail())
			}
		}
		return nil
	})
}

// hold gives nodes what they have before the clock starts.
func (r *run) hold(ctx context.Context) error {
	var group errgroup.Group
	requests := make([]client.Request, len(r.plan.Held))
	for i, held := range r.plan.Held {
		requests[i] = r.request(scenario.Pull{Node: held.Node, Repo: held.Repo, Files: r.plan.Files[held.Repo], Timeout: r.plan.Timeout})
		requests[i].First = true
		group.Go(func() error { return r.give(ctx, r.machines[held.Node], requests[i], held.Pull) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("give a node its files beforehand: %w", err)
	}
	for i, held := range r.plan.Held {
		r.tracker.add(held.Node, requests[i].Files)
		for _, f := range requests[i].Files {
			r.history.Adds = append(r.history.Adds, history.Add{At: r.lab.Now(), Node: r.machines[held.Node].Name, File: f.SHA256})
		}
	}
	return nil
}

func (r *run) give(ctx context.Context, m *machine.Machine, request client.Request, byPull bool) (err error) {
	args := r.Client.Pull(m.Node, request)
	if !byPull {
		for _, f := range request.Files {
			if err := write(filepath.Join(request.To, f.Path), f.Content); err != nil {
				return err
			}
		}
		args = r.Client.Add(m.Node, request)
	}
	if args != nil {
		_, err = m.Run(ctx, args)
	}
	return err
}

func write(path string, content io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}
