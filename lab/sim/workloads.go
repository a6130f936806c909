package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// The rates and sizes of real sites.
const (
	Gigabit    = 125_000_000
	RealOrigin = 2 * Gigabit
	SickPort   = Gigabit / 10
	// RealShard has 597 pieces.
	RealShard = 5_000_000_000
)

// A Workload is a scenario of one site that is judged by its speed.
type Workload struct {
	Name string
	Scenario
	Target Target
}

// Target is what a workload should achieve. A limit of zero is not judged.
type Target struct {
	// No wait may exceed Ratio times its floor, plus Slack. A floor under ten seconds has two of slack at least.
	Ratio float64
	Slack time.Duration
	// These bound the Figures of the same names.
	Origin, RackCopies, MeanOverLast float64
	Resumed                          time.Duration
	// EveryUplink allows no mute machine.
	EveryUplink bool
}

// Misses lists what a run falls short of. No coordinator may resign unless its link is slower than the others.
func (w Workload) Misses(f Figures) (misses []string) {
	t := w.Target
	miss := func(missed bool, what string) {
		if missed {
			misses = append(misses, what)
		}
	}
	miss(f.Err != nil, "checks")
	miss(slices.ContainsFunc(f.Pulls, t.late), "wait")
	miss(t.EveryUplink && f.Mute > 0, "mute")
	miss(t.Origin > 0 && f.Origin > t.Origin, "origin")
	miss(t.RackCopies > 0 && f.RackCopies > t.RackCopies, "racks")
	miss(f.Resignations > 0 && w.Sites[0].Weak == 0 && len(w.Sites[0].Ports) == 0, "resigned")
	miss(t.Resumed > 0 && f.Resumed > t.Resumed, "resumed")
	miss(t.MeanOverLast > 0 && f.MeanOverLast() > t.MeanOverLast, "mean/last")
	return misses
}

func (t Target) late(p Timed) bool {
	slack := t.Slack
	if p.Floor < shortFloor {
		slack = max(slack, startTime)
	}
	return (p.Wait - slack).Seconds() > t.Ratio*p.Floor.Seconds()
}

// Transfers returns how many pieces the pulls ask for in all. Simulating 10,000 takes about a second.
func (s Scenario) Transfers() (pieces int) {
	for _, p := range s.Pulls {
		for i, size := range s.Releases[p.Release] {
			if p.Files == nil || slices.Contains(p.Files, i) {
				pieces += manifest.LayoutOf(size).Pieces()
			}
		}
	}
	return pieces
}

// Real returns a site of today's kind, with a round trip of 0.4 ms, whose machines all ask at once for a cold release.
func Real(seed uint64, nodes int, link int64, shards int) Scenario {
	s := Cold(seed, nodes, 0, RealOrigin)
	s.Sites[0].Link = link
	s.Sites[0].Connection = 40 * MiB
	s.Releases[0] = sharded(shards, RealShard)
	return s
}

// sharded returns the files of a release: a configuration, and equal shards.
func sharded(shards int, size int64) []int64 {
	return append(slices.Repeat([]int64{size}, shards), 900)
}

// StartAtHolder gives the last machine the release beforehand.
func (s *Scenario) StartAtHolder() {
	s.Sites[0].Holders = 1
	s.Pulls = slices.DeleteFunc(s.Pulls, func(p Pull) bool { return p.Node == s.Sites[0].Nodes-1 })
}

// Stagger delays each pull by a random time up to the given one.
func (s *Scenario) Stagger(over time.Duration) {
	d := dice{rand.New(rand.NewPCG(s.Seed, 6))}
	for i := range s.Pulls {
		s.Pulls[i].At += d.upTo(over)
	}
}

// Workloads returns the rows of the simulated table. The seed decides the jitter, and who asks when.
func Workloads(seed uint64) []Workload {
	return slices.Concat(crowds(seed), fallingPorts(seed), queues(seed), lateJoiners(seed), scaledDown(seed),
		racked(seed), longReleases(seed), unequalDemand(seed), massLoss(seed), partedReleases(seed), broadcasts(seed), lossyRacks(seed))
}

// crowds has every machine of a site ask for one release.
func crowds(seed uint64) (rows []Workload) {
	for _, start := range []string{"holder", "cold"} {
		for _, gigabits := range []int64{10, 100} {
			for _, askers := range []int{60, 600} {
				for _, manner := range []string{"once", "staggered", "once-sick", "staggered-sick"} {
					rows = append(rows, crowd(seed, start, gigabits, askers, manner, 3))
				}
			}
			if start == "holder" {
				long := crowd(seed, start, gigabits, 60, "staggered", 12)
				long.Name += "-60gb"
				rows = append(rows, long)
			}
		}
	}
	return rows
}

func crowd(seed uint64, start string, gigabits int64, askers int, manner string, shards int) Workload {
	s := Real(seed, askers, gigabits*Gigabit, shards)
	if start == "holder" {
		s.Sites[0].Nodes++
		s.StartAtHolder()
	}
	if strings.HasSuffix(manner, "sick") {
		s.sicken(askers / 20)
	}
	if strings.HasPrefix(manner, "staggered") {
		s.Stagger(min(5*time.Second, s.Floor()/2)) // A machine that asks after the others have finished meets no crowd.
	}
	name := fmt.Sprintf("%s-%dg-%d-%s", start, gigabits, askers, manner)
	return Workload{name, s, Target{Ratio: 1.1, Origin: 1.05, EveryUplink: start == "holder"}}
}

// sicken slows the ports of some askers, both ways, from before the first pull until the others should long be done.
func (s *Scenario) sicken(count int) {
	f := Fault{Kind: Throttle, Rate: SickPort, For: s.Pulls[0].At + 10*time.Second + 3*s.Floor()}
	for i := range count {
		f.Victims = append(f.Victims, s.Pulls[i*len(s.Pulls)/count].Node)
	}
	s.Faults = append(s.Faults, f)
}

// fallingPorts slows one port to a twentieth of the origin's rate for 15 s, early in a release.
func fallingPorts(seed uint64) (rows []Workload) {
	for _, aim := range []Role{Fetcher, Coordinator} {
		for _, link := range []int64{5 * Gigabit / 2, 10 * Gigabit} {
			s := Real(seed, 24, link, 4)
			s.Faults = []Fault{{
				Kind: Throttle, Rate: RealOrigin / 20, Aim: aim, Count: 1, Progress: 0.2, For: 15 * time.Second,
			}}
			name := fmt.Sprintf("port-falls-%gg-%s", float64(link)/Gigabit, aim)
			rows = append(rows, Workload{name, s, Target{Ratio: 1.1, Origin: 1.3, Resumed: 10 * time.Second}})
		}
	}
	return rows
}

// queues has several releases share the origin link.
func queues(seed uint64) []Workload {
	urgent := Real(seed, 20, 10*Gigabit, 0)
	urgent.Releases = append(slices.Repeat([][]int64{sharded(4, RealShard)}, 3), sharded(1, RealShard))
	start := urgent.Pulls[0].At
	urgent.Pulls = nil
	for node := range 18 {
		at := start + time.Duration(node/6)*2*time.Second
		urgent.Pulls = append(urgent.Pulls, Pull{Node: node, Release: node / 6, At: at})
	}
	for _, node := range []int{4, 5, 6, 7, 16, 17, 18, 19} { // Most are busy with a large one.
		urgent.Pulls = append(urgent.Pulls, Pull{Node: node, Release: 3, At: start + 10*time.Second, Urgent: true})
	}

	thirty := Real(seed, 60, 10*Gigabit, 0)
	thirty.Releases = slices.Repeat([][]int64{sharded(1, RealShard)}, 30)
	for i := range thirty.Pulls {
		thirty.Pulls[i].Release = i % 30
	}
	return []Workload{
		{"urgent", urgent, Target{Ratio: 1.15, Slack: 2 * time.Second, Origin: 1.05}},
		{"thirty-releases", thirty, Target{Ratio: 1.05, Origin: 1.05, MeanOverLast: 0.6}},
	}
}

// lateJoiners has one machine fetch a release, and then another whose link is slower than the origin's.
func lateJoiners(seed uint64) (rows []Workload) {
	for _, link := range []int64{Gigabit, SickPort} {
		s := Real(seed, 6, 10*Gigabit, 3)
		s.Sites[0].Ports = map[int]int64{4: link}
		s.Pulls = s.Pulls[4:]
		s.Pulls[0].At += 75 * time.Second
		name := fmt.Sprintf("late-joiner-%gg", float64(link)/Gigabit)
		rows = append(rows, Workload{name, s, Target{Ratio: 1.1, Origin: 1.001}})
	}
	return rows
}

// scaledDown are workloads that are small enough for real processes on one machine, so that the two can be compared.
// The first two keep a real link's bytes in flight. The others lie outside the real range.
func scaledDown(seed uint64) []Workload {
	const kB, MB = 1000, 1000_000
	site := func(nodes int, origin, link int64, roundTrip time.Duration, files []int64) Scenario {
		s := Cold(seed, nodes, 0, origin)
		s.Sites[0].Link = link
		s.Sites[0].Latency = roundTrip / 2
		s.Releases[0] = files
		return s
	}
	busy := site(24, 10*MB, 13*MB, 24*time.Millisecond, sharded(5, 80*MB))
	busy.Stagger(time.Second / 2)

	rollout := site(24, 16*MB, 16*MB, 12*time.Millisecond, sharded(5, 80*MB))
	rollout.StartAtHolder()
	rollout.Stagger(3 * time.Second)

	weak := site(96, 3*MB, 25*MB, 100*time.Microsecond, []int64{39 * MB, 24 * MB, 24 * MB, 9 * MB, 900})
	weak.Sites[0].Weak = 14
	weak.Sites[0].WeakUp = 120 * kB
	weak.WeakAskFirst(3 * time.Second)
	weak.Stagger(time.Second)

	lone := site(400, 12*MB, 1200*kB, 100*time.Microsecond, sharded(2, 19_200*kB))
	lone.StartAtHolder()
	lone.Stagger(time.Second)
	return []Workload{
		{"busy-uplinks", busy, Target{Ratio: 1.1, Slack: 2 * time.Second, Origin: 1.05, EveryUplink: true}},
		{"rollout", rollout, Target{Ratio: 1.1, Slack: 2 * time.Second, Origin: 0.02, EveryUplink: true}},
		{"weak-uploaders", weak, Target{Ratio: 1.15, Slack: 4 * time.Second, Origin: 1.3}},
		{"lone-holder", lone, Target{Ratio: 1.3, Slack: 3 * time.Second, Origin: 0.3}},
	}
}
