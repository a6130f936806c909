package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// dice draws the parts of a scenario.
type dice struct{ *rand.Rand }

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d dice) upTo(limit time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(limit))).Truncate(time.Millisecond)
}

// Draw returns the random scenario with the given seed. Sites are small and the
// silences short, because what breaks a protocol is the order of events, and a
// small run tries more orders in a second.
func Draw(seed uint64) Scenario {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	s := d.settings(seed)
	sites := oneOf(d, 1, 1, 1, 2, 3)
	for range sites {
		s.Sites = append(s.Sites, d.site(sites))
	}
	if sites > 1 && d.oneIn(2) {
		s.WANRate = oneOf[int64](d, 1, 4, 16) * MiB
	}
	for i := range oneOf(d, 1, 1, 2) {
		s.Releases = append(s.Releases, d.release())
		s.Pulls = append(s.Pulls, d.pulls(s.Sites, i)...)
	}
	for range 1 + d.IntN(6) {
		s.Faults = append(s.Faults, d.fault(s))
	}
	if sites > 1 && d.oneIn(4) {
		s.killOriginLink(d)
	}
	return s
}

func (d dice) settings(seed uint64) Scenario {
	return Scenario{
		Seed: seed, BootSpread: oneOf(d, 0, 10*time.Millisecond, time.Second), Encode: d.oneIn(16),
		DeadAfter: 15 * time.Second, SplitWait: 40 * time.Second, RestartGrace: 5 * time.Second,
	}
}

func (d dice) site(sites int) Site {
	nodes := 1 + d.IntN(6)
	if sites == 1 {
		nodes = oneOf(d, 2, 3, 4, 5, 6, 7, 8, 10, 14)
	}
	return Site{
		Nodes: nodes, Seeds: min(nodes, 1+d.IntN(3)),
		Link: oneOf[int64](d, 12, 120) * MiB, Origin: oneOf[int64](d, 2, 4, 8) * MiB, Connection: oneOf[int64](d, 1, 50) * MiB,
		Latency:  oneOf(d, 100*time.Microsecond, 2*time.Millisecond),
		HubDelay: oneOf(d, 2*time.Millisecond, 80*time.Millisecond),
	}
}

func (d dice) release() []int64 {
	var sizes []int64
	shards := oneOf[int64](d, 1, 1, 2, 4)
	for range shards {
		sizes = append(sizes, (12*MiB+d.Int64N(20*MiB))/shards)
	}
	for range oneOf(d, 0, 0, 1, 3) {
		sizes = append(sizes, oneOf(d, 1+d.Int64N(4096), 1+d.Int64N(2*MiB)))
	}
	return sizes
}

func (d dice) pulls(sites []Site, release int) []Pull {
	var pulls []Pull
	begin := oneOf(d, 0, 3*time.Second, 3*time.Second+d.upTo(5*time.Second))
	for i, site := range sites {
		for node := range site.Nodes {
			p := Pull{Site: i, Node: node, Release: release, At: begin + d.upTo(100*time.Millisecond)}
			switch d.IntN(12) {
			case 0:
				continue
			case 1:
				p.At += d.upTo(20 * time.Second)
			case 2:
				p.Cancel = time.Millisecond + d.upTo(5*time.Second)
			}
			pulls = append(pulls, p)
		}
	}
	return pulls
}

func (d dice) fault(s Scenario) Fault {
	f := Fault{
		Kind: oneOf(d, Kill, Kill, Wipe, PowerOff, PowerOff, Leave, Pause, Pause, Throttle, SlowUpload, Rot,
			Split, Split, Mute, Deafen, Sever, Isolate,
			HubErrors, HubThrottles, HubStalls, HubDown, IgnoreRange, FlipBit),
		Site:     d.IntN(len(s.Sites)),
		Aim:      oneOf(d, Anyone, Coordinator, Coordinator, Successor, Seed, Fetcher, Fetcher),
		Progress: oneOf(d, 0, 0.01, 0.5, 0.5, d.Float64(), d.Float64(), 0.99),
		Delay:    oneOf(d, 0, d.upTo(10*time.Millisecond), d.upTo(2*time.Second), d.upTo(8*time.Second)),
		For:      oneOf(d, d.upTo(time.Second), d.upTo(4*time.Second), d.upTo(s.DeadAfter), d.upTo(s.DeadAfter), d.upTo(3*s.SplitWait/2)),
	}
	nodes := s.Sites[f.Site].Nodes
	f.Count = min(nodes, oneOf(d, 1, 1, 1, 2, (nodes+1)/2, 1+d.IntN(nodes)))
	if slices.Contains([]Kind{Kill, PowerOff, Leave}, f.Kind) && d.oneIn(3) {
		f.For = Forever
	}
	return f
}

// killOriginLink leaves the first site with no source but the others, and makes
// sure that one of them gets everything.
func (s *Scenario) killOriginLink(d dice) {
	s.Faults = append(s.Faults, Fault{Kind: oneOf(d, HubStalls, HubDown), Aim: Anyone, Progress: oneOf(d, 0, d.Float64()), For: Forever})
	// It must keep what it got, too.
	s.Faults = slices.DeleteFunc(s.Faults, func(f Fault) bool { return f.Site == 1 && (f.Kind == Wipe || f.Kind == Rot || f.Kind == PowerOff) })
	for release := range s.Releases {
		s.Pulls = slices.DeleteFunc(s.Pulls, func(p Pull) bool { return p.Site == 1 && p.Node == 0 && p.Release == release })
		s.Pulls = append(s.Pulls, Pull{Site: 1, Release: release})
	}
}
