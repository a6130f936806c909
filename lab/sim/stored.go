package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// DrawStored returns a random scenario of a kind that Draw seldom finds. A few machines pull a release and stop using
// it, so that the coordinator has it only in its index. Then machines fail, above all those that store the release and
// the coordinator, and the others ask for it. Every machine also stores old files, and takes seconds to list them.
func DrawStored(seed uint64) Scenario {
	d := dice{rand.New(rand.NewPCG(seed, 4))}
	// After 45 s the first pulls' files are closed and indexed. Before that they may be at any step on the way.
	idle := oneOf(d, 45*time.Second, 5*time.Second+d.upTo(20*time.Second))
	s := d.settings(seed)
	s.OldFiles = oneOf(d, 0, 20, 60, 150)
	s.InventoryPage = oneOf(d, 1, 1, 8, 0)
	sites := oneOf(d, 1, 1, 1, 2)
	for range sites {
		s.Sites = append(s.Sites, d.site(1))
	}
	if sites > 1 {
		s.WANRate = oneOf[int64](d, 0, 16) * MiB
	}
	s.Releases = [][]int64{{4*MiB + d.Int64N(4*MiB), 1 + d.Int64N(4096)}, {2*MiB + d.Int64N(4*MiB)}}
	asked := idle + oneOf(d, d.upTo(time.Second), d.upTo(4*time.Second), d.upTo(12*time.Second), 12*time.Second)
	var holders int
	for i, site := range s.Sites {
		early := oneOf(d, 1, 1, 2, 1+d.IntN(site.Nodes))
		if i == 0 {
			holders = early
		}
		for place, node := range d.Perm(site.Nodes) {
			if place < early {
				s.Pulls = append(s.Pulls, Pull{Site: i, Node: node, At: 3 * time.Second})
			} else if !d.oneIn(3) {
				s.Pulls = append(s.Pulls, Pull{Site: i, Node: node, At: asked + d.upTo(time.Second)})
			}
			if d.oneIn(4) { // a release that nobody stores
				s.Pulls = append(s.Pulls, Pull{Site: i, Node: node, Release: 1, At: asked})
			}
		}
	}
	for range 1 + d.IntN(5) {
		f := Fault{
			Kind:  oneOf(d, Kill, Kill, Wipe, PowerOff, Leave, Pause, Pause, Split, Mute, Deafen, Sever),
			Aim:   oneOf(d, Holder, Holder, Coordinator, Coordinator, Successor, Anyone),
			Count: oneOf(d, 1, 1, 1, 2, s.Sites[0].Nodes),
			Delay: idle + oneOf(d, 0, d.upTo(time.Second), d.upTo(4*time.Second), d.upTo(10*time.Second)),
			For:   oneOf(d, d.upTo(time.Second), d.upTo(4*time.Second), d.upTo(s.DeadAfter), d.upTo(s.SplitWait)),
		}
		if f.Aim == Holder {
			f.Count = holders
		}
		s.Faults = append(s.Faults, f)
	}
	// Seeds that return with empty disks to a site in trouble are the subject of DrawAmnesia.
	s.Faults = slices.DeleteFunc(s.Faults, func(f Fault) bool { return f.Kind == Wipe && f.Count > 1 })
	return s
}

// storeOldFiles tells a member of files that nobody will ask for. They sort before the releases' files, which are
// therefore listed last. Each machine lacks a different eighth of the site's.
func (p *process) storeOldFiles() {
	machine := slices.Index(p.site.machines, p.machine)
	for i, stored := 0, 0; stored < p.world.OldFiles; i++ {
		if (i+machine)%8 != 0 {
			p.core.Stored(source.Key{Kind: source.SHA256, Size: int64(i)}, wire.Sealed, manifest.Hash{1})
			stored++
		}
	}
}
