package sim

import (
	"slices"
	"time"
)

// partedReleases have 5 TB in 1,000 shards, of which each of 3,000 machines takes one. Each node's decisions take the processor time
// that they take here, so the coordinator has one core, and two runs differ a little.
func partedReleases(seed uint64) []Workload {
	const askers, parts, shardsInPart = 3000, 125, 8
	site := func(holders int) Scenario {
		s := Real(seed, askers+holders, 100*Gigabit, 0)
		s.Processors, s.Deadline, s.Pulls = RealProcessors(), 10*time.Minute, s.Pulls[:askers]
		s.Processors.Timed = true
		return s
	}
	cold := site(0)
	cold.Sites[0].Origin, cold.Sites[0].Connection = 400*Gigabit, 4*Gigabit
	cold.Releases[0] = slices.Repeat([]int64{RealShard}, parts*shardsInPart)
	for i := range cold.Pulls {
		cold.Pulls[i].Files = []int{i % (parts * shardsInPart)}
	}
	warm := site(parts) // Each of these has published one part.
	warm.Releases, warm.Sites[0].Holds = slices.Repeat([][]int64{slices.Repeat([]int64{RealShard}, shardsInPart)}, parts), map[int][]int{}
	for part := range parts {
		warm.Sites[0].Holds[askers+part] = []int{part}
	}
	for i := range warm.Pulls {
		warm.Pulls[i].Release, warm.Pulls[i].Files = i%parts, []int{i / parts % shardsInPart}
	}
	return []Workload{
		{"parts-cold-5tb-3000", cold, Target{Ratio: 1.05, Slack: 2 * time.Second, Origin: 1.05}},
		{"parts-holders-5tb-3000", warm, Target{Ratio: 1.05, Slack: 2 * time.Second, Origin: 0.001}},
	}
}
