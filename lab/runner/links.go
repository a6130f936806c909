package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// ErrNeedsRoot is the refusal of a plan whose faults only root can cause.
var ErrNeedsRoot = errors.New("the scenario cuts links or fills disks, which needs root")

// rates are the limits in force, in bytes a second. Once calibrated, they are
// what TCP really carries.
type rates struct {
	// shaped is set when the nodes have links of their own.
	shaped  bool
	node    []int64
	between map[[2]int]int64
	disk    int64
}

// openNetwork uses namespaces only if the plan needs them and the lab may.
func (r *run) openNetwork(context.Context) (err error) {
	layout := r.layout()
	if err := layout.Check(); err != nil {
		return err
	}
	r.rates.node = make([]int64, len(r.plan.Nodes))
	cuts := r.plan.Uses(scenario.Action.OnLinks)
	switch {
	case (cuts || r.fillsDisks()) && !network.Privileged():
		return ErrNeedsRoot
	case cuts || r.plan.Shaped() && network.Privileged():
		r.rates = rates{shaped: true, node: slices.Concat(layout.Nodes...), between: layout.Between}
		r.lab.Network, err = network.Namespaces(layout)
		return err
	case r.plan.Shaped():
		r.note("not root, so the nodes run on loopback: only the hub's cap applies, not the scenario's other link limits")
	}
	r.lab.Network, err = network.Loopback()
	return err
}

func (r *run) fillsDisks() bool {
	return r.plan.Uses(func(a scenario.Action) bool { return a == scenario.FillDisk })
}

func (r *run) layout() network.Layout {
	layout := network.Layout{Nodes: make([][]int64, len(r.plan.Sites)), Between: map[[2]int]int64{}}
	for _, n := range r.plan.Nodes {
		layout.Nodes[n.Site] = append(layout.Nodes[n.Site], int64(n.Rate))
	}
	for b := range r.plan.Sites {
		for a := range b {
			layout.Between[[2]int{a, b}] = int64(r.plan.RateBetween(a, b))
		}
	}
	return layout
}

// calibrate measures the disk, and a link of each nominal rate. It does so on a
// network of its own, where no other limit is in the way.
func (r *run) calibrate(context.Context) (err error) {
	if r.rates.disk, err = r.scratch.WriteRate(); err != nil {
		return err
	}
	measured := map[int64]int64{0: 0}
	carries := func(nominal int64) int64 {
		if _, known := measured[nominal]; !known && err == nil {
			if measured[nominal], err = measureLink(nominal); err == nil {
				r.note("a link of %v/s carries %.1f%% of that over TCP, which is what floors use",
					scenario.Bytes(nominal), 100*float64(measured[nominal])/float64(nominal))
			}
		}
		return measured[nominal]
	}
	for i, nominal := range r.rates.node {
		r.rates.node[i] = carries(nominal)
	}
	for pair, nominal := range r.rates.between {
		r.rates.between[pair] = carries(nominal)
	}
	return err
}

func measureLink(nominal int64) (int64, error) {
	pair, err := network.Namespaces(network.Layout{Nodes: [][]int64{{nominal, nominal}}})
	if err != nil {
		return 0, fmt.Errorf("calibrate a link: %w", err)
	}
	rate, err := network.Calibrate(pair, network.Host{Index: 0}, network.Host{Index: 1})
	return min(rate, nominal), errors.Join(err, pair.Close())
}
