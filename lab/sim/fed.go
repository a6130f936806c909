package sim

import (
	"math"
	"slices"
	"time"
)

// Fed is a site of a few machines that grows tenfold, and takes a release from the other sites that hold it. The first of those
// vanishes once a third of the release has come.
type Fed struct {
	Name string
	// Machines is the size of the site before it grows. Port is the rate of each.
	Machines int
	Port     int64
	// Links are the rates of the links from the other sites. Origin is that of the site's own link, or zero if the hub is down.
	Links  []int64
	Origin int64
	// The release has so many equal Shards, and Size bytes.
	Shards int
	Size   int64
	// Spot marks the newcomers as spot machines. RackSize, if set, puts the site in racks whose uplinks are as fast as a port.
	Spot     bool
	RackSize int
	// CutOff has the site that vanishes lose its link, and not its machines.
	CutOff bool
}

// FedSites returns some such sites. All but the last are scaled down.
func FedSites() []Fed {
	const kB, MB = 1000, 1000_000
	even := func(rate int64) []int64 { return []int64{rate, rate, rate} }
	return []Fed{
		{Name: "slow-hub", Machines: 2, Port: 8 * MB, Links: []int64{1500 * kB, MB, 600 * kB}, Origin: 150 * kB, Shards: 4, Size: 40 * MB},
		{Name: "spot-no-hub", Machines: 3, Port: 7 * MB, Links: []int64{MB, 2 * MB, 500 * kB, 250 * kB}, Shards: 10, Size: 48 * MB, Spot: true},
		{Name: "even-links", Machines: 3, Port: 4 * MB, Links: even(MB), Origin: 250 * kB, Shards: 4, Size: 36 * MB},
		{Name: "racks", Machines: 5, Port: 12 * MB, Links: even(3 * MB), Origin: MB, Shards: 5, Size: 120 * MB, RackSize: 11, CutOff: true},
		{Name: "full-ports", Machines: 6, Port: 8 * MB, Links: even(4 * MB), Origin: 500 * kB, Shards: 5, Size: 120 * MB},
		{Name: "real", Machines: 3, Port: 10 * Gigabit, Links: []int64{2 * Gigabit, Gigabit, Gigabit / 2}, Origin: Gigabit / 10, Shards: 2, Size: 6000 * MB},
	}
}

// fedLossAt is the share of the release that has come when a site is lost, if every link is full from the start.
const fedLossAt = 1.0 / 3

// Scenario returns the run for a seed.
func (f Fed) Scenario(seed uint64) Scenario {
	const growth, feeders = 10, 3
	s := Cold(seed, (1+growth)*f.Machines, 0, max(f.Origin, 1))
	s.Releases[0], s.WANRate = sharded(f.Shards, f.Size/int64(f.Shards)), slices.Max(f.Links)
	start := s.Pulls[0].At
	s.Stagger(time.Second)

	grown := &s.Sites[0]
	grown.Link, grown.Spares, grown.Seeds = f.Port, growth*f.Machines, min(f.Machines, 3)
	if f.Spot {
		grown.Spot = numbers(f.Machines, grown.Nodes)
	}
	for left := grown.Nodes; f.RackSize > 0 && left > 0; left -= f.RackSize {
		grown.Racks = append(grown.Racks, Rack{Nodes: min(left, f.RackSize), In: f.Port, Out: f.Port})
	}
	for _, rate := range f.Links {
		site := Cold(seed, feeders, 0, rate).Sites[0]
		// The uplink of a rack that has the whole site stands for the link between the sites.
		site.Link, site.Holders, site.Racks = f.Port, feeders, []Rack{{Nodes: feeders, In: rate, Out: rate, Untold: true}}
		s.Sites = append(s.Sites, site)
	}

	s.Faults = []Fault{{Kind: PowerOff, Site: 1, Victims: numbers(0, feeders), Delay: start + f.lossAfter(), For: Forever}}
	if f.CutOff {
		s.Faults[0].Kind = Isolate
	}
	if f.Origin == 0 {
		s.Faults = append(s.Faults, Fault{Kind: HubDown, Delay: start + time.Second/2, For: Forever})
	}
	s.Deadline = start + 5*f.Floor()
	return s
}

func (f Fed) inflow() (rate int64) {
	for _, link := range f.Links {
		rate += link
	}
	return rate + f.Origin
}

func (f Fed) lossAfter() time.Duration { return timeFor(fedLossAt*float64(f.Size), f.inflow()) }

// Floor returns the least time in which the links can bring the release into the site, and through a port.
func (f Fed) Floor() time.Duration {
	rest := timeFor((1-fedLossAt)*float64(f.Size), f.inflow()-f.Links[0])
	return max(f.lossAfter()+rest, timeFor(float64(f.Size), f.Port))
}

func timeFor(bytes float64, rate int64) time.Duration {
	return time.Duration(math.Round(bytes / float64(rate) * float64(time.Second)))
}
