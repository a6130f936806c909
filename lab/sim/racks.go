package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/floor"
)

// Rack is some machines that share one link to the rest of their site, and to the hub.
type Rack struct {
	Nodes int
	// In and Out are the link's rates.
	In, Out int64
	// Queue, if set, is how much traffic the link holds each way. It drops the rest.
	Queue time.Duration
	// Untold keeps the rack's name from its nodes.
	Untold bool
}

// rack is a Rack in a run.
type rack struct {
	floor.Rack
	name    string // as its nodes know it
	in, out pipe
	// entered counts the bytes of pieces that have come in, and wanted has the files that its machines have asked for.
	entered int64
	wanted  map[source.Key]bool
}

func (s *place) buildRacks() {
	node := 0
	for i, spec := range s.Racks {
		r := &rack{in: pipe{rate: spec.In, queue: spec.Queue}, out: pipe{rate: spec.Out, queue: spec.Queue}, wanted: map[source.Key]bool{}}
		r.In, r.Out = spec.In, spec.Out
		if !spec.Untold {
			r.name = fmt.Sprint("rack", i)
		}
		for range spec.Nodes {
			s.machines[node].rack = r
			r.Nodes = append(r.Nodes, node)
			node++
		}
		s.racks = append(s.racks, r)
	}
}

// rackName returns the rack that a machine's node is told it is in.
func (m *machine) rackName() string {
	switch {
	case m.site.WrongRacks > 0:
		return fmt.Sprint("label", slices.Index(m.site.machines, m)%m.site.WrongRacks)
	case m.rack != nil:
		return m.rack.name
	default:
		return ""
	}
}

// crossing adds to some pipes the racks' links that lie between two machines. A nil sender is the hub.
func crossing(from, to *machine, pipes ...*pipe) []*pipe {
	if from != nil && from.rack != nil && from.rack != to.rack {
		pipes = append(pipes, &from.rack.out)
	}
	if to.entersFrom(from) {
		pipes = append(pipes, &to.rack.in)
	}
	return pipes
}

func (m *machine) entersFrom(from *machine) bool {
	return m.rack != nil && (from == nil || from.rack != m.rack)
}

// countEntry notes that some bytes of pieces have reached a machine.
func (m *machine) countEntry(from *machine, bytes int64) {
	if m.entersFrom(from) {
		m.rack.entered += bytes
	}
}

// rackCopies returns the most that entered any rack, over the size of the files that its machines asked for.
func (s *place) rackCopies() (most float64) {
	for _, r := range s.racks {
		var size int64
		for key := range r.wanted {
			size += key.Size
		}
		if size > 0 {
			most = max(most, float64(r.entered)/float64(size))
		}
	}
	return most
}

// InRacks puts the first site's machines in racks of the given sizes, whose links are oversubscribed so many times.
func (s *Scenario) InRacks(over int64, sizes ...int) {
	site := &s.Sites[0]
	for _, nodes := range sizes {
		rate := int64(nodes) * site.Link / over
		site.Racks = append(site.Racks, Rack{Nodes: nodes, In: rate, Out: rate})
	}
}

// numbers returns those from first up to end.
func numbers(first, end int) (nodes []int) {
	for node := first; node < end; node++ {
		nodes = append(nodes, node)
	}
	return nodes
}

// rackTarget allows 3 s on top of the floor, and silentTarget the time to notice a silent loss too.
var (
	rackTarget   = Target{Ratio: 1.1, Slack: 3 * time.Second, Origin: 1.05, RackCopies: 1.25}
	silentTarget = Target{Ratio: 1.1, Slack: 12 * time.Second, Origin: 1.3, RackCopies: 1.25}
)

// racked returns sites of racks, cold and from one holder. The origin link is nearly as fast as a machine's, so that it
// hides little.
func racked(seed uint64) (rows []Workload) {
	for _, start := range []string{"cold", "holder"} {
		add := func(name string, target Target, over int64, sizes []int, change func(*Scenario)) {
			nodes := 0
			for _, size := range sizes {
				nodes += size
			}
			s := Real(seed, nodes, 10*Gigabit, 4)
			s.Sites[0].Origin, s.Sites[0].Connection = 8*Gigabit, Gigabit
			s.InRacks(over, sizes...)
			if start == "holder" {
				s.StartAtHolder()
			}
			s.Stagger(time.Second / 2)
			change(&s)
			rows = append(rows, Workload{fmt.Sprintf("racks-%s-%s", start, name), s, target})
		}
		four, asIs := []int{12, 12, 12, 12}, func(*Scenario) {}
		add("4to1", rackTarget, 4, four, asIs)
		add("10to1", rackTarget, 10, four, asIs)
		add("many", rackTarget, 4, slices.Repeat([]int{5}, 20), asIs)
		add("large", rackTarget, 10, []int{40, 40}, asIs)
		add("uneven", rackTarget, 4, []int{1, 2, 3, 6, 24, 12}, asIs)
		add("600", rackTarget, 10, slices.Repeat([]int{20}, 30), asIs)
		add("untold", Target{Ratio: 6}, 10, four, func(s *Scenario) {
			for i := range four {
				s.Sites[0].Racks[i].Untold = true
			}
		})
		add("wrong-names", Target{Ratio: 6}, 10, four, func(s *Scenario) { s.Sites[0].WrongRacks = len(four) })
		add("mere-subnets", rackTarget, 10, four, func(s *Scenario) { s.Sites[0].Racks, s.Sites[0].WrongRacks = nil, len(four) })
		add("thin", rackTarget, 4, four, func(s *Scenario) { s.Sites[0].Racks[0].In, s.Sites[0].Racks[0].Out = 2*Gigabit, 2*Gigabit })
		add("thin-out", rackTarget, 4, four, func(s *Scenario) { s.Sites[0].Racks[0].Out = Gigabit })
		add("late", rackTarget, 10, four, func(s *Scenario) { s.Stagger(20 * time.Second) })
		add("some-files", rackTarget, 10, four, func(s *Scenario) {
			for i := range s.Pulls {
				if i%3 > 0 {
					s.Pulls[i].Files = []int{i % 4, 4}
				}
			}
		})
		add("window", rackTarget, 10, four, func(s *Scenario) { s.Releases[0], s.Window = sharded(8, RealShard), 3*RealShard })
		add("small-files", rackTarget, 10, four, func(s *Scenario) {
			s.Releases[0], s.Window = sharded(200, 200_000), 32*200_000
			s.Pulls = s.Pulls[:36]
		})
		add("cut", silentTarget, 10, four, func(s *Scenario) {
			for _, kind := range []Kind{Split, CutFromHub} {
				s.Faults = append(s.Faults, Fault{Kind: kind, Victims: numbers(12, 24), Delay: 10 * time.Second, For: 20 * time.Second})
			}
		})
		add("lost", silentTarget, 10, four, func(s *Scenario) {
			s.Faults = []Fault{{Kind: Destroy, Victims: numbers(12, 24), Delay: 10 * time.Second, For: Forever}}
		})
		for _, kind := range []Kind{Kill, Pause, Throttle} {
			for _, count := range []int{1, 6} {
				target := silentTarget
				if kind == Kill {
					target.Slack = rackTarget.Slack
				}
				add(fmt.Sprint(kind, "-", count), target, 10, four, func(s *Scenario) { s.strikeFirstAskers(kind, numbers(12, 12+count)) })
			}
		}
	}
	return append(rows, smallRacks(seed)...)
}

// strikeFirstAskers has some machines ask before the others, so that their rack relies on them, and fail in mid-release.
func (s *Scenario) strikeFirstAskers(kind Kind, victims []int) {
	for _, node := range victims {
		s.Pulls[node].At -= time.Second / 2
	}
	s.Faults = append(s.Faults, Fault{Kind: kind, Victims: victims, Rate: SickPort, Delay: 10 * time.Second, For: 40 * time.Second})
}

// smallRacks are small enough for real processes on one machine, and have too few pieces for the real range.
func smallRacks(seed uint64) []Workload {
	const MB = 1000_000
	cold := Cold(seed, 30, 0, 9*MB)
	cold.Sites[0].Link, cold.Releases[0] = 15*MB, sharded(4, 45*MB)
	cold.InRacks(5, 10, 10, 10)
	cold.Stagger(time.Second / 2)

	holder := Cold(seed, 72, 0, 9*MB)
	holder.Sites[0].Link, holder.Releases[0] = 4*MiB, sharded(2, 12*MiB)
	holder.InRacks(10, slices.Repeat([]int{12}, 6)...)
	holder.StartAtHolder()
	holder.Stagger(time.Second / 4)
	return []Workload{{"racks-cold-small", cold, rackTarget}, {"racks-holder-small", holder, Target{Ratio: 1.7, RackCopies: 1.25}}}
}

// WithRacks returns the scenario with most machines in racks of random sizes, whose links are as fast as a machine's.
func (s Scenario) WithRacks() Scenario {
	d := dice{rand.New(rand.NewPCG(s.Seed, 9))}
	s.Sites = slices.Clone(s.Sites)
	for i := range s.Sites {
		site := &s.Sites[i]
		for left := site.Nodes - d.IntN(2); left > 0; {
			nodes := 1 + d.IntN(left)
			site.Racks = append(site.Racks, Rack{Nodes: nodes, In: site.Link, Out: site.Link})
			left -= nodes
		}
	}
	return s
}
