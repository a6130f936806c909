package report

import (
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/history"
)

// Costs are what the run took from the machines.
type Costs struct {
	// Delivered is the size of what all successful pulls got.
	Delivered int64 `json:"delivered"`
	// CPU is that of all daemons and pulls, from the first pull on.
	CPU       float64 `json:"cpu_seconds"`
	CPUPerGiB float64 `json:"cpu_seconds_per_gib"`
	// CoordinatorCPU is the most that any daemon which coordinated took, and
	// MedianCPU that of the median daemon.
	CoordinatorCPU float64 `json:"coordinator_cpu_seconds"`
	MedianCPU      float64 `json:"median_cpu_seconds"`
	// Idle is the most resident memory of any daemon before the first pull.
	Idle int64 `json:"idle_daemon"`
	// The peaks of resident memory: of any daemon, of any pull, and of any node's
	// daemon and pull added together.
	PeakDaemon   int64 `json:"peak_daemon"`
	PeakPull     int64 `json:"peak_pull"`
	PeakTogether int64 `json:"peak_together"`
	// Control is all that nodes sent each other besides pieces, and ControlShare
	// is that over the piece bytes they received.
	Control      int64   `json:"control"`
	ControlShare float64 `json:"control_share"`
	// Neighbours is the most that any node had at once.
	Neighbours int `json:"neighbours"`
	// The most sockets open in any daemon that coordinated, and in any other.
	CoordinatorSockets int `json:"coordinator_sockets"`
	Sockets            int `json:"sockets"`
}

func measureCosts(x *history.Index) (c Costs) {
	daemons := map[string]int64{}
	var data int64
	for _, life := range x.Lives {
		c.CPU += life.Usage.CPU.Seconds()
		daemons[life.Node] = max(daemons[life.Node], life.Usage.PeakRSS)
		c.PeakDaemon = max(c.PeakDaemon, life.Usage.PeakRSS)
		c.Idle = max(c.Idle, life.IdleRSS)
		last := lastStatus(x, life)
		c.Control += last.Control
		data += total(last.Received)
	}
	c.PeakTogether = c.PeakDaemon
	for i := range x.Pulls {
		p := &x.Pulls[i]
		c.CPU += p.Usage.CPU.Seconds()
		c.PeakPull = max(c.PeakPull, p.Usage.PeakRSS)
		c.PeakTogether = max(c.PeakTogether, daemons[p.Node]+p.Usage.PeakRSS)
		if p.Complete() {
			c.Delivered += sought(p).Size()
		}
	}
	c.measureRoles(x)
	c.CPUPerGiB = divide(c.CPU, float64(c.Delivered)/(1<<30))
	c.ControlShare = divide(float64(c.Control), float64(data))
	return c
}

// measureRoles sets the coordinators beside the other nodes.
func (c *Costs) measureRoles(x *history.Index) {
	coordinated := map[string]bool{}
	for _, s := range x.Samples {
		coordinated[s.Status.Coordinator] = s.Status.Coordinator != ""
		c.Neighbours = max(c.Neighbours, s.Status.Neighbours)
	}
	var all []float64
	for _, node := range x.Nodes {
		cpu, sockets := 0.0, 0
		for _, life := range x.LivesOf(node.Name) {
			cpu += life.Usage.CPU.Seconds()
			sockets = max(sockets, life.Sockets)
		}
		all = append(all, cpu)
		if coordinated[node.Listen] {
			c.CoordinatorCPU, c.CoordinatorSockets = max(c.CoordinatorCPU, cpu), max(c.CoordinatorSockets, sockets)
		} else {
			c.Sockets = max(c.Sockets, sockets)
		}
	}
	c.MedianCPU = spread(all).P50
}

func total(b status.Bytes) int64 { return b.Origin + b.Site + b.Remote }
