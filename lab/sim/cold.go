package sim

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
)

// Cold returns the plainest scenario: a settled site with the default settings and
// gigabit links, all of whose nodes pull one file at once.
func Cold(seed uint64, nodes int, size, originRate int64, faults ...Fault) Scenario {
	s := Scenario{
		Seed: seed, Releases: [][]int64{{size}}, Faults: faults, BootSpread: time.Second,
		DeadAfter: membership.DefaultDeadAfter, SplitWait: operatorWait, Operator: true, RestartGrace: membership.DefaultRestartGrace,
		Sites: []Site{{
			Nodes: nodes, Seeds: min(nodes, 3), Link: 120 * MiB, Origin: originRate, Connection: 50 * MiB,
			Latency: 200 * time.Microsecond, HubDelay: 20 * time.Millisecond,
		}},
	}
	settled := 5*time.Second + time.Duration(nodes)*2*time.Millisecond
	for node := range nodes {
		s.Pulls = append(s.Pulls, Pull{Node: node, At: settled})
	}
	return s
}
