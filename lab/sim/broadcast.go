package sim

import (
	"cmp"
	"slices"
	"time"
)

// broadcastTarget is the project's target for every request: 1.05 times its floor, plus two seconds.
var broadcastTarget = Target{Ratio: 1.05, Slack: 2 * time.Second, Origin: 0.02, RackCopies: 1.2}

// broadcast returns a site whose last machine has a release, for which all the others ask within a fiftieth of the floor.
// The racks' links are oversubscribed ten times.
func broadcast(seed uint64, nodes int, link int64, files []int64, racks ...int) Scenario {
	s := Cold(seed, nodes, 0, RealOrigin)
	s.Sites[0].Link, s.Releases[0] = link, files
	s.Turn = MiB
	s.InRacks(10, racks...)
	s.StartAtHolder()
	s.Stagger(s.Floor() / 50)
	return s
}

// broadcasts are releases that spread from warm machines, so that the site's own network is the limit.
func broadcasts(seed uint64) []Workload {
	six := slices.Repeat([]int{12}, 6)
	tenGB := func() Scenario { return broadcast(seed, 72, 10*Gigabit, sharded(2, RealShard), six...) }
	short := func() Scenario { return broadcast(seed, 72, 4*MiB, sharded(2, 12*MiB), six...) }
	rows := slices.Concat(troubled("broadcast-10gb", tenGB), troubled("broadcast-96-pieces", short))
	add := func(name string, s Scenario) { rows = append(rows, Workload{"broadcast-" + name, s, broadcastTarget}) }
	add("60gb", broadcast(seed, 48, 10*Gigabit, sharded(12, RealShard), six[:4]...))
	windowed := broadcast(seed, 48, 10*Gigabit, sharded(8, RealShard/2), six[:4]...)
	windowed.Window = 3 * RealShard / 2
	add("window", windowed)
	add("600", broadcast(seed, 600, 4*MiB, sharded(2, 12*MiB), slices.Repeat([]int{20}, 30)...))
	add("small-files", broadcast(seed, 72, 4*MiB, sharded(120, 200_000), six...))
	add("100g", broadcast(seed, 72, 100*Gigabit, sharded(2, RealShard), six...))
	for _, frozen := range []int{0, 2} {
		s := broadcast(seed, 720, 2*Gigabit, sharded(2, 64*MiB), slices.Repeat([]int{12}, 60)...)
		for i := range s.Sites[0].Racks {
			s.Sites[0].Racks[i].In, s.Sites[0].Racks[i].Out = 8*MiB, 8*MiB
		}
		s.Sites[0].Latency = 1500 * time.Microsecond
		s.Stagger(time.Second / 2)
		name, target := "broadcast-thin-racks", broadcastTarget
		if frozen > 0 {
			s.Faults = []Fault{{Kind: Pause, Victims: numbers(24, 24+12*frozen), Delay: s.Pulls[0].At + 6*time.Second, For: time.Minute}}
			name, target.Slack = name+"-frozen", target.Slack+4*time.Second
		}
		rows = append(rows, Workload{name, s, target})
	}
	return slices.Concat(rows, sharedHolders(seed), smallFirst(seed))
}

// troubled returns a broadcast as it is, and with each kind of trouble.
func troubled(name string, healthy func() Scenario) (rows []Workload) {
	add := func(variant string, change func(*Scenario)) {
		s, target := healthy(), broadcastTarget
		if change(&s); len(s.Faults) > 0 {
			target.Slack += 4 * time.Second
		}
		rows = append(rows, Workload{name + variant, s, target})
	}
	add("", func(*Scenario) {})
	add("-no-racks", func(s *Scenario) { s.Sites[0].Racks = nil })
	add("-unnamed-racks", func(s *Scenario) {
		for i := range s.Sites[0].Racks {
			s.Sites[0].Racks[i].Untold = true
		}
	})
	add("-staggered", func(s *Scenario) { s.Stagger(s.Floor() / 2) })
	add("-three-holders", func(s *Scenario) {
		s.Sites[0].Holds = map[int][]int{0: {0}, 1: {0}}
		s.Pulls = s.Pulls[2:]
	})
	add("-one-late", func(s *Scenario) { s.Pulls[5].At += s.Floor() / 3 })
	add("-one-slow-uplink", func(s *Scenario) { s.Sites[0].Weak, s.Sites[0].WeakUp = 1, s.Sites[0].Link/5 })
	add("-holders-busy-and-lost", func(s *Scenario) { s.troubleHolders(0, 13, 2) })
	add("-killed", func(s *Scenario) { s.strikeThree(Kill, 0, 0.4) })
	add("-frozen", func(s *Scenario) { s.strikeThree(Pause, 0, 0.4) })
	add("-uplinks-halve", func(s *Scenario) { s.strikeThree(SlowUpload, 2, 0.4) })
	add("-uplinks-fall", func(s *Scenario) { s.strikeThree(SlowUpload, 10, 0.4) })
	add("-slow-uplinks", func(s *Scenario) { s.strikeThree(SlowUpload, 10, -0.1) })
	add("-ports-fall", func(s *Scenario) { s.strikeThree(Throttle, 10, 0.4) })
	add("-coordinator-killed", func(s *Scenario) {
		s.Faults = []Fault{{Kind: Kill, Aim: Coordinator, Count: 1, Delay: s.Pulls[0].At + s.Floor()*2/5, For: Forever}}
	})
	return rows
}

// troubleHolders gives two more machines the release. Other traffic leaves the first a part of its uplink, and the second vanishes
// at the peak.
func (s *Scenario) troubleHolders(busy, lost int, divisor int64) {
	s.Sites[0].Holds = map[int][]int{busy: {0}, lost: {0}}
	s.Pulls = slices.DeleteFunc(s.Pulls, func(p Pull) bool { return p.Node == busy || p.Node == lost })
	s.Faults = append(s.Faults,
		Fault{Kind: SlowUpload, Victims: []int{busy}, Rate: s.Sites[0].Link / divisor, Delay: s.Pulls[0].At / 2, For: 5 * s.Floor()},
		Fault{Kind: Destroy, Victims: []int{lost}, Delay: s.Pulls[0].At + s.Floor()*2/5, For: Forever},
	)
}

// strikeThree aims a fault at the first machine to ask and at two more, after some share of the floor. A fault that
// slows a link divides its rate.
func (s *Scenario) strikeThree(kind Kind, divisor int64, after float64) {
	pulls := slices.SortedStableFunc(slices.Values(s.Pulls), func(a, b Pull) int { return cmp.Compare(a.At, b.At) })
	s.Faults = append(s.Faults, Fault{
		Kind: kind, Victims: []int{pulls[0].Node, pulls[20].Node, pulls[40].Node}, Rate: s.Sites[0].Link / max(divisor, 1),
		Delay: pulls[0].At + time.Duration(after*float64(s.Floor())), For: 3 * s.Floor(),
	})
}

// sharedHolders has three releases wanted at once. The only holder of the largest has the other two as well, and each of
// those has a second holder.
func sharedHolders(seed uint64) (rows []Workload) {
	for _, over := range []time.Duration{time.Second / 4, 4 * time.Second} {
		s := Cold(seed, 51, 0, RealOrigin)
		at := s.Pulls[0].At
		s.Sites[0].Link, s.Turn, s.Pulls = 10*Gigabit, MiB, nil
		s.Releases = [][]int64{sharded(4, RealShard), sharded(3, RealShard), sharded(2, RealShard)}
		s.Sites[0].Holds = map[int][]int{50: {0, 1, 2}, 49: {1}, 48: {2}}
		for node := range 48 {
			s.Pulls = append(s.Pulls, Pull{Node: node, Release: []int{0, 1, 1, 1, 1, 2, 2, 0}[node%8], At: at})
		}
		s.Stagger(over)
		rows = append(rows, Workload{"broadcast-shared-holders-" + over.String(), s, broadcastTarget})
	}
	return rows
}

// smallFirst has a small release asked for while a large one fills the links that the small one needs.
func smallFirst(seed uint64) (rows []Workload) {
	const large, small = 0, 1
	add := func(name string, holder int, wants func(node int) []int) {
		s := broadcast(seed, 48, 10*Gigabit, sharded(4, RealShard), 12, 12, 12, 12)
		s.Releases = append(s.Releases, sharded(1, RealShard/2))
		s.Sites[0].Holders, s.Sites[0].Holds = 0, map[int][]int{47: {large}}
		s.Sites[0].Holds[holder] = append(s.Sites[0].Holds[holder], small)
		pulls := s.Pulls
		s.Pulls = nil
		for _, p := range pulls {
			if slices.Contains(wants(p.Node), large) && p.Node != holder {
				s.Pulls = append(s.Pulls, p)
			}
			if slices.Contains(wants(p.Node), small) && p.Node != holder {
				s.Pulls = append(s.Pulls, Pull{Node: p.Node, Release: small, At: p.At + 4*time.Second, Urgent: true})
			}
		}
		rows = append(rows, Workload{"broadcast-small-first-" + name, s, broadcastTarget})
	}
	add("ports", 0, func(int) []int { return []int{large, small} })
	add("few-ports", 0, func(node int) []int { return []int{large, small}[:1+one(node%8 == 1)] })
	add("holder", 47, func(node int) []int { return []int{one(node/12 == 3 && node%2 == 0)} })
	add("rack-links", 0, func(node int) []int { return []int{node % 2} })
	return rows
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
