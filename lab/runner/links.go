package runner

import (
	"context"
	"errors"
	"slices"

	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// ErrNeedsRoot is the refusal of a plan whose faults only root can cause.
var ErrNeedsRoot = errors.New("the scenario has faults of links or of whole disks, which needs root")

// rates are the limits in force, in bytes a second.
type rates struct {
	// shaped is set when the nodes have links of their own.
	shaped  bool
	node    []network.Link
	between map[[2]int]network.WAN
	shared  map[int]int64
	racks   map[int]network.Racks
	disk    int64
}

// openNetwork uses namespaces only if the plan needs them and the lab may.
func (r *run) openNetwork(context.Context) (err error) {
	layout := r.layout()
	if err := layout.Check(); err != nil {
		return err
	}
	r.rates.node = make([]network.Link, len(r.plan.Nodes))
	cuts := r.plan.Uses(scenario.Action.OnLinks) ||
		slices.ContainsFunc(r.plan.Faults, func(f scenario.Fault) bool { return f.Role == scenario.Takers })
	switch {
	case (cuts || r.uses(scenario.FillDisk) || r.uses(scenario.FreezeDisk)) && !network.Privileged():
		return ErrNeedsRoot
	case cuts || r.plan.Shaped() && network.Privileged():
		r.rates = rates{
			shaped: true, node: slices.Concat(layout.Nodes...), between: layout.Between, shared: layout.Shared, racks: layout.Racks,
		}
		r.lab.Network, err = network.Namespaces(layout)
		return err
	case r.plan.Shaped():
		r.note("not root, so the nodes run on loopback: only the hub's cap applies, not the scenario's other link limits")
	}
	r.lab.Network, err = network.Loopback()
	return err
}

func (r *run) uses(action scenario.Action) bool {
	return r.plan.Uses(func(a scenario.Action) bool { return a == action })
}

func (r *run) layout() network.Layout {
	layout := network.Layout{
		Nodes:      make([][]network.Link, len(r.plan.Sites)),
		Between:    map[[2]int]network.WAN{},
		Shared:     map[int]int64{},
		Racks:      map[int]network.Racks{},
		Congestion: r.plan.Links.Congestion,
		RoundTrip:  r.plan.Links.SiteRoundTrip,
		Packet:     r.plan.Links.Packet,
	}
	for _, n := range r.plan.Nodes {
		layout.Nodes[n.Site] = append(layout.Nodes[n.Site], network.Link(n.Link))
	}
	for b := range r.plan.Sites {
		for a := range b {
			rate, path := r.plan.Between(a, b)
			layout.Between[[2]int{a, b}] = network.WAN{Rate: int64(rate), RoundTrip: path.RoundTrip, Loss: path.Loss}
		}
		if racks := r.plan.Sites[b].Racks; racks.Size > 0 {
			layout.Racks[b] = network.Racks{Size: int(racks.Size), Link: network.Link(racks.Apply(scenario.NodeLink{}))}
		}
		if r.plan.Links.Shared {
			layout.Shared[b] = int64(r.plan.OriginRate(b))
		}
	}
	return layout
}

// calibrate measures the disk. Links need no measuring: they are shaped to carry their rates in payload.
func (r *run) calibrate(context.Context) (err error) {
	r.rates.disk, err = r.scratch.WriteRate()
	return err
}
