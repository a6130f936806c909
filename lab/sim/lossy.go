package sim

import (
	"slices"
	"time"
)

// lossyRacks are releases from one holder to racks whose ports are far faster than their links, and whose links drop.
// journal/links-that-drop.md compares them with real daemons.
func lossyRacks(seed uint64) (rows []Workload) {
	site := func(racks, size int, port int64, link Rack, release int64) Scenario {
		link.Nodes = size
		s := broadcast(seed, racks*size, port, sharded(3, release/3))
		s.Sites[0].Racks = slices.Repeat([]Rack{link}, racks)
		s.Stagger(time.Second / 2)
		return s
	}
	small := func() Scenario { // as scenarios/thin-racks.toml
		s := site(24, 6, 400*MiB, Rack{In: 4 * MiB, Out: 4 * MiB, Queue: 20 * time.Millisecond}, 96*MiB)
		s.Packet = 9000
		return s
	}
	// Each rack is a virtual machine, whose processors bound its ports. One daemon beside the holder lags.
	tunnels := func() Scenario {
		s := site(30, 12, 25*MiB, Rack{In: 4 * MiB, Out: 4 * MiB, Queue: 100 * time.Millisecond}, 96*MiB)
		s.Packet, s.Sites[0].Latency = 60_000, 1500*time.Microsecond
		s.Sites[0].Ports = map[int]int64{s.Sites[0].Nodes - 3: 8 * MiB}
		return s
	}
	target := Target{Ratio: 1.5, Origin: 0.02, RackCopies: 1.2}
	add := func(name string, healthy func() Scenario) {
		frozen := healthy()
		size := frozen.Sites[0].Racks[0].Nodes
		frozen.Faults = []Fault{{Kind: Pause, Victims: numbers(0, 2*size), Delay: frozen.Pulls[0].At + 12*time.Second, For: time.Minute}}
		later := target
		later.Slack = 4 * time.Second
		rows = append(rows, Workload{name, healthy(), target}, Workload{name + "-frozen", frozen, later})
	}
	add("lossy-racks", small)
	add("lossy-tunnels", tunnels)
	return rows
}
