package sim

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Kinds lists every kind of fault.
func Kinds() []Kind {
	return []Kind{
		Kill, Wipe, PowerOff, Leave, Pause, Throttle, SlowUpload, Rot,
		Split, Mute, Deafen, Sever, Isolate,
		HubErrors, HubThrottles, HubStalls, HubDown, IgnoreRange, FlipBit,
		ThrottleToken, CutFromHub,
	}
}

// DrawPair returns a random scenario in which one fault strikes while a site is dealing with
// another. Draw times its faults independently, so most pairs meet seldom there, and some never.
// Here the seed chooses the pair, and any len(Kinds())² seeds in a row give every ordered pair.
// One scenario in four has both strike during the repair of a flipped bit.
func DrawPair(seed uint64) Scenario {
	d := dice{rand.New(rand.NewPCG(seed, 3))}
	kinds := Kinds()
	count := uint64(len(kinds))
	firstKind, secondKind := kinds[seed%count], kinds[seed/count%count]

	s := d.settings(seed)
	s.Tokens = oneOf(d, 1, 2, 100)
	sites := oneOf(d, 1, 1, 1, 2)
	if firstKind == Isolate || secondKind == Isolate {
		sites = 2
	}
	for range sites {
		s.Sites = append(s.Sites, d.site(sites))
	}
	if sites > 1 && d.oneIn(2) {
		s.WANRate = oneOf[int64](d, 1, 4, 16) * MiB
	}
	s.Releases = [][]int64{d.release()}
	s.Pulls = d.pulls(s.Sites, 0)

	first := d.faultOf(s, firstKind, 0)
	first.Progress = 0.01 + 0.98*d.Float64()
	first.Delay = 0
	second := d.faultOf(s, secondKind, oneOf(d, 0, 0, d.IntN(sites)))
	second.Progress = first.Progress
	// It strikes at once, while the first lasts, or just as the site recovers from it.
	length := min(first.For, s.DeadAfter)
	second.Delay = oneOf(d, d.upTo(10*time.Millisecond), d.upTo(length+1), length+d.upTo(time.Second))
	switch {
	case firstKind == FlipBit && !d.oneIn(3):
		second.InRepair = true
		second.Delay = d.upTo(time.Second)
	case d.oneIn(4):
		s.Faults = append(s.Faults, Fault{Kind: FlipBit, Aim: Anyone, Progress: 0.9 * d.Float64()})
		first.InRepair = true
		second.InRepair = true
	}
	s.Faults = append(s.Faults, first, second)
	return s
}

// faultOf draws a fault of a given kind.
func (d dice) faultOf(s Scenario, kind Kind, site int) Fault {
	nodes := s.Sites[site].Nodes
	f := Fault{
		Kind: kind, Site: site, Aim: oneOf(d, Anyone, Coordinator, Successor, Seed, Fetcher, Fetcher, Fetcher),
		Count: min(nodes, oneOf(d, 1, 1, 1, 2, 1+d.IntN(nodes))),
		For:   oneOf(d, d.upTo(time.Second), d.upTo(4*time.Second), d.upTo(s.DeadAfter), d.upTo(3*s.SplitWait/2)),
	}
	// Every pull can finish without these ever ending.
	if slices.Contains([]Kind{Kill, PowerOff, Leave, IgnoreRange, Isolate}, kind) && d.oneIn(3) {
		f.For = Forever
	}
	return f
}
