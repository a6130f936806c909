package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// longReleases have many more shards than a pull wants at once.
func longReleases(seed uint64) (rows []Workload) {
	for _, size := range []struct {
		name          string
		nodes, shards int
	}{{"60gb-30", 30, 12}, {"2tb-24", 24, 200}} {
		shard := int64(RealShard)
		if size.shards == 200 {
			shard *= 2
		}
		site := func() Scenario {
			s := Real(seed, size.nodes, 25*Gigabit, 0)
			s.Sites[0].Origin, s.Sites[0].Connection = 10*Gigabit, Gigabit
			s.Releases[0], s.Window = sharded(size.shards, shard), 3*shard
			return s
		}
		warm := site()
		warm.StartAtHolder()
		rows = append(rows,
			Workload{"shards-cold-" + size.name, site(), Target{Ratio: 1.05, Slack: 3 * time.Second, Origin: 1.001}},
			Workload{"shards-holder-" + size.name, warm, Target{Ratio: 1.1, Slack: 3 * time.Second, Origin: 0.001}})
	}
	return rows
}

// unequalDemand has four machines hold eight releases, in one copy or more. The others ask for one or two, the nth with a
// chance in proportion to 1/n.
func unequalDemand(seed uint64) (rows []Workload) {
	const nodes, holders = 64, 4
	shards := []int{3, 1, 2, 1, 2, 1, 1, 2}
	for _, copies := range []int{1, 2, holders} {
		s := Real(seed, nodes, 10*Gigabit, 0)
		start := s.Pulls[0].At
		s.Releases, s.Pulls, s.Sites[0].Holds = nil, nil, map[int][]int{}
		for release, count := range shards {
			s.Releases = append(s.Releases, sharded(count, RealShard))
			for i := range copies {
				node := nodes - 1 - (release*copies+i)%holders
				s.Sites[0].Holds[node] = append(s.Sites[0].Holds[node], release)
			}
		}
		d := dice{rand.New(rand.NewPCG(seed, 8))}
		popularity := rand.NewZipf(d.Rand, 1.1, 1, uint64(len(shards)-1))
		for node := range nodes - holders {
			releases := []int{int(popularity.Uint64())}
			if d.oneIn(4) {
				releases = append(releases, int(popularity.Uint64()))
			}
			for _, release := range slices.Compact(releases) {
				s.Pulls = append(s.Pulls, Pull{Node: node, Release: release, At: start})
			}
		}
		s.Stagger(time.Second)
		rows = append(rows, Workload{fmt.Sprint("unequal-demand-", copies), s, Target{Ratio: 1.1, Slack: 3 * time.Second, Origin: 0.02}})
	}
	return append(rows, contestedHolders(seed)...)
}

// massLoss has the spot machines, nine in ten, vanish in mid-release, and be replaced.
func massLoss(seed uint64) (rows []Workload) {
	for _, nodes := range []int{100, 1000} {
		victims := numbers(nodes/10, nodes)
		s := Cold(seed, nodes+len(victims), 0, MiB)
		site := &s.Sites[0]
		site.Spares, site.Link, s.Releases[0] = len(victims), 4*MiB, sharded(2, 4*MiB)
		site.Spot = numbers(nodes/10, site.Nodes)
		for node := nodes; node < site.Nodes; node++ {
			s.Pulls[node].At += 5 * time.Second
		}
		s.Stagger(time.Second)
		s.Faults = []Fault{{Kind: Destroy, Victims: victims, Progress: 0.4, For: Forever}}
		rows = append(rows, Workload{fmt.Sprint("spot-loss-", nodes), s, Target{Ratio: 1.1, Slack: 12 * time.Second, Origin: 1.3}})
	}
	return rows
}
