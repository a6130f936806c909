package sim

import (
	"math/rand/v2"
	"time"
)

// group is so many machines that want the same shards of a release, and no others.
type group struct{ machines, shards int }

// groups returns a site whose last machines hold a release, of which each group wants other shards.
func groups(seed uint64, holders int, shard int64, wanted ...group) Scenario {
	nodes, shards := holders, 0
	for _, g := range wanted {
		nodes, shards = nodes+g.machines, shards+g.shards
	}
	s := Cold(seed, nodes, 0, 8*MiB)
	at := s.Pulls[0].At
	s.Sites[0].Link, s.Sites[0].Holders, s.Releases[0], s.Pulls = 8*MiB, holders, sharded(shards, shard), nil
	first := 0
	for _, g := range wanted {
		for range g.machines {
			s.Pulls = append(s.Pulls, Pull{Node: len(s.Pulls), At: at, Files: numbers(first, first+g.shards)})
		}
		first += g.shards
	}
	s.Stagger(time.Second / 2)
	return s
}

func unevenGroups(seed uint64) Scenario {
	return groups(seed, 3, 24*MiB, group{1, 2}, group{2, 3}, group{8, 2}, group{4, 4}, group{1, 1}, group{5, 3}, group{2, 1}, group{3, 2})
}

// fourReleases is scenarios/unequal-demand.toml: two holders have four releases, for which 20, 6, 3 and 1 machines ask within a second.
func fourReleases(seed uint64) Scenario {
	s := Cold(seed, 32, 0, 8*MiB)
	at := s.Pulls[0].At
	s.Sites[0].Link, s.Sites[0].Holders, s.Pulls = 8*MiB, 2, nil
	s.Releases = [][]int64{sharded(3, 48*MiB), sharded(1, 48*MiB), sharded(2, 48*MiB), sharded(1, 48*MiB)}
	d := rand.New(rand.NewPCG(seed, 11))
	for release, askers := range []int{20, 6, 3, 1} {
		for _, node := range d.Perm(30)[:askers] {
			s.Pulls = append(s.Pulls, Pull{Node: node, Release: release, At: at})
		}
	}
	s.Stagger(time.Second)
	return s
}

// lateSmall has a release of 2 s asked for by some machines, while others take one of 16 s from the same two holders in the mesh.
func lateSmall(seed uint64, first, last int) Scenario {
	s := Cold(seed, 26, 0, 8*MiB)
	at := s.Pulls[0].At
	s.Sites[0].Link, s.Sites[0].Holders, s.Pulls = 8*MiB, 2, s.Pulls[:20]
	s.Releases = [][]int64{sharded(4, 32*MiB), sharded(2, 8*MiB)}
	s.Stagger(3 * time.Second)
	for node := first; node < last; node++ {
		s.Pulls = append(s.Pulls, Pull{Node: node, Release: 1, At: at + 6*time.Second, Urgent: true})
	}
	return s
}

// contestedHolders are releases, or parts of one, that compete for the same few holders.
func contestedHolders(seed uint64) (rows []Workload) {
	add := func(name string, s Scenario, ratio float64) {
		rows = append(rows, Workload{"contested-" + name, s, Target{Ratio: ratio, Slack: 2 * time.Second, Origin: 0.02}})
	}
	even := func(holders, count int) Scenario {
		wanted := make([]group, count)
		for i := range wanted {
			wanted[i] = group{3, 2}
		}
		return groups(seed, holders, 16*MiB, wanted...)
	}
	add("four-releases", fourReleases(seed), 1.05)
	add("even-groups", even(2, 8), 1.05)
	add("six-holders", even(6, 18), 1.05)
	add("uneven-groups", unevenGroups(seed), 1.15)
	racks := even(2, 8)
	racks.InRacks(2, 7, 7, 6, 6)
	add("groups-in-racks", racks, 1.15)
	lost := even(3, 9)
	lost.Faults = []Fault{{Kind: Destroy, Victims: []int{28}, Delay: lost.Pulls[0].At + 4*time.Second, For: Forever}}
	add("holder-lost", lost, 1.4)
	add("small-same-machines", lateSmall(seed, 0, 20), 1.15)
	add("small-few-machines", lateSmall(seed, 4, 7), 1.15)
	add("small-other-machine", lateSmall(seed, 23, 24), 1.15)
	return rows
}
