package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// PeakAllowance is what one silent fault may add to the wait of the other machines.
const PeakAllowance = 4 * time.Second

// Peak is one silent fault, at a random moment of one kind of release.
type Peak struct {
	Name  string
	nodes int
	files []int64
	fault Fault
	// spot marks all but the seeds, which then stay idle. Holders have the release from the start.
	spot    bool
	holders int
	// crowd has every machine ask.
	crowd bool
}

// Peaks returns the rows for a site of some size. Each release takes the origin link eight seconds.
func Peaks(nodes int) (rows []Peak) {
	releases := []struct {
		name  string
		files []int64
	}{
		{"shards", append(slices.Repeat([]int64{900, 600 << 10}, 3), 32*MiB, 32*MiB)},
		{"medium", slices.Repeat([]int64{4 * MiB}, 16)},
		{"small", slices.Repeat([]int64{400 << 10}, 160)},
	}
	for _, release := range releases {
		add := func(whom string, kind Kind, row Peak) {
			row.Name, row.nodes, row.files = fmt.Sprintf("%s-%s-%s", release.name, whom, kind), nodes, release.files
			row.fault.Kind, row.fault.Count, row.fault.For = kind, 1, 2*time.Minute
			rows = append(rows, row)
		}
		for _, kind := range []Kind{Pause, PowerOff} {
			for _, aim := range []Role{Anyone, Fetcher, Successor, Coordinator} {
				add(string(aim), kind, Peak{fault: Fault{Aim: aim}})
			}
			add("holder", kind, Peak{fault: Fault{Victims: []int{nodes - 1}}, holders: 2})
		}
		add("spot-fetcher", PowerOff, Peak{fault: Fault{Aim: Fetcher}, spot: true})
		add("spot-holder", PowerOff, Peak{fault: Fault{Victims: []int{nodes - 1}}, spot: true, holders: 1})
		add("spot-most", PowerOff, Peak{fault: Fault{Victims: numbers(max(5, nodes/5), nodes)}, spot: true, crowd: true})
	}
	return rows
}

// Scenarios returns a run with the fault, and the one to compare it with. If the victim has the only copy, that is a cold release.
func (p Peak) Scenarios(seed uint64) (struck, healthy Scenario) {
	const askers = 12
	s := Cold(seed, p.nodes, 0, 8*MiB)
	site := &s.Sites[0]
	s.Releases[0], s.Deadline, site.Holders = p.files, 4*time.Minute, p.holders
	d := dice{rand.New(rand.NewPCG(seed, 9))}
	s.Pulls = s.Pulls[:p.nodes-p.holders]
	if p.spot {
		site.Spot, s.Pulls = numbers(site.Seeds, p.nodes), s.Pulls[site.Seeds:]
	}
	d.Shuffle(len(s.Pulls), func(i, j int) { s.Pulls[i], s.Pulls[j] = s.Pulls[j], s.Pulls[i] })
	if !p.crowd {
		s.Pulls = s.Pulls[:min(len(s.Pulls), askers)]
	}
	fault := p.fault
	if p.holders > 0 { // The holders' ports take about half a second.
		fault.Delay = s.Pulls[0].At + d.upTo(300*time.Millisecond)
	} else {
		fault.Delay = s.Pulls[0].At + d.upTo(8*time.Second)
	}
	struck, healthy = s, s
	struck.Faults = []Fault{fault}
	if p.holders == 1 {
		healthy.Sites = slices.Clone(s.Sites)
		healthy.Sites[0].Holders = 0
	}
	return struck, healthy
}

// PeakCost is what a fault has added to the longest wait of the machines that it did not touch.
type PeakCost struct {
	Result
	Added time.Duration
}

// Cost runs both scenarios of a seed.
func (p Peak) Cost(seed uint64) PeakCost {
	struck, healthy := p.Scenarios(seed)
	with, without := Run(struck, nil), Run(healthy, nil)
	if with.Err == nil {
		with.Err = without.Err
	}
	return PeakCost{with, slices.Max(append(with.Waits, 0)) - slices.Max(append(without.Waits, 0))}
}
