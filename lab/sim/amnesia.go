package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// DrawAmnesia returns a random scenario of a kind that Draw seldom finds: seeds go,
// with or without their disks, and just as they return, the site is cut or frozen.
// They then ask for what the site already has.
func DrawAmnesia(seed uint64) Scenario {
	d := dice{rand.New(rand.NewPCG(seed, 2))}
	s := d.settings(seed)
	site := d.site(1)
	s.Sites, s.Releases = []Site{site}, [][]int64{{4*MiB + d.Int64N(4*MiB), 1 + d.Int64N(4096)}}
	s.Pulls = d.pulls(s.Sites, 0)

	gone := Fault{
		Kind: oneOf(d, Wipe, Wipe, Kill, PowerOff, Leave), Aim: Seed, Count: oneOf(d, 1, site.Seeds, site.Seeds),
		Delay: oneOf(d, d.upTo(time.Second), d.upTo(8*time.Second)),
		For:   oneOf(d, d.upTo(time.Second), d.upTo(s.DeadAfter)),
	}
	back := gone.Delay + gone.For
	s.Faults = []Fault{gone}
	for range 1 + d.IntN(2) {
		s.Faults = append(s.Faults, Fault{
			Kind:  oneOf(d, Split, Mute, Deafen, Sever, Pause, PowerOff, Kill),
			Aim:   oneOf(d, Anyone, Coordinator, Coordinator, Successor, Seed, Fetcher),
			Count: oneOf(d, 1, 1, 1+d.IntN(site.Nodes)),
			Delay: max(0, back-time.Second+d.upTo(2*time.Second)),
			For:   oneOf(d, d.upTo(4*time.Second), d.upTo(s.DeadAfter)),
		})
	}
	// A simulated machine has one pull of a release at a time.
	s.Pulls = slices.DeleteFunc(s.Pulls, func(p Pull) bool { return p.Node < site.Seeds })
	for node := range site.Seeds {
		s.Pulls = append(s.Pulls, Pull{Node: node, At: back})
	}
	return s
}
