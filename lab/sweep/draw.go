// Package sweep draws scenarios across the range of sites that Kettle must serve, and sums up how they went. A sweep
// looks for the failures that nobody thought of writing a scenario for.
package sweep

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/kettle-swarm/kettle/lab/scenario"
	"github.com/kettle-swarm/kettle/lab/sim"
)

// Draws are numbered from 1, and a draw's number is its seed. The first Healthy have no faults.
const (
	Healthy = 40
	Count   = 60
)

// headStart is how much earlier the weak nodes ask, in the draws in which they ask first.
const headStart = 2 * time.Second

// What matters most is taken in turn and not at random, so that no part of the range is missed. The lengths of these
// lists have no common factor, so their entries meet in ever new combinations.
var (
	siteSizes = []int{10, 100, 20, 250, 50, 12, 1000, 30, 130, 16, 24, 70, 14, 40, 60}
	gigabits  = []float64{10, 2.5, 25, 10, 100, 1, 40}
	actions   = []scenario.Action{scenario.Kill, scenario.Pause, scenario.Throttle, scenario.Split}
	moments   = []float64{0.05, 0.3, 0.6, 0.85, 0.999}
)

// Draw is one scenario of the sweep, at the size and the rates of a real site. Rates are bytes a second.
type Draw struct {
	Number int
	Nodes  int
	// Holder is set if one node has the release beforehand. Otherwise the site starts cold.
	Holder bool

	Origin, Link int64
	// RoundTrip is that inside the site, and Latency that of a request to the hub.
	RoundTrip, Latency time.Duration
	Packet             int
	// Congestion matters only to real processes.
	Congestion string
	// Weak counts the nodes that upload at only WeakUp. Old counts those whose links have only OldLink, both ways.
	Weak, Old       int
	WeakUp, OldLink int64
	WeakFirst       bool

	Size       int64
	Shards     int
	SmallFiles bool
	// Spread is the time over which the nodes ask.
	Spread time.Duration

	// Fault has no action in a healthy draw.
	Fault scenario.Fault
}

// New returns the draw with the given number.
func New(number int) Draw {
	random := rand.New(rand.NewPCG(uint64(number), 0x7377656570))
	turn := number - 1
	d := Draw{
		Number:     number,
		Nodes:      siteSizes[turn%len(siteSizes)],
		Holder:     turn%2 == 1,
		Congestion: []string{"cubic", "bbr"}[turn/2%2],
		Origin:     sim.RealOrigin,
		Link:       int64(gigabits[turn%len(gigabits)] * sim.Gigabit),
		RoundTrip:  time.Duration(logUniform(random, 100, 1000)) * time.Microsecond,
		Latency:    time.Duration(logUniform(random, 10, 80)) * time.Millisecond,
		Packet:     []int{1500, 1500, 9000}[random.IntN(3)],
		SmallFiles: random.IntN(2) == 0,
		Shards:     []int{3, 3, 3, 4, 4, 1}[random.IntN(6)],
		WeakUp:     sim.SickPort,
		OldLink:    sim.Gigabit * 5 / 2,
	}
	// The fewest shards that have 1,500 pieces, or one file that has as many.
	d.Size = int64(d.Shards) * (sim.RealShard - random.Int64N(sim.RealShard/10))
	if d.Shards == 1 {
		d.Size *= 6
	}
	if random.IntN(2) == 0 {
		d.Weak = 1 + random.IntN(d.Nodes/10)
		d.WeakFirst = random.IntN(2) == 0
	}
	if random.IntN(4) == 0 && d.Link > d.OldLink {
		d.Old = d.Nodes / 4
	}
	if random.IntN(3) > 0 {
		d.Spread = time.Duration(random.Float64() * float64(d.Floor()) / 3).Round(time.Millisecond)
	}
	if number > Healthy {
		d.addFault(turn-Healthy, random)
	}
	return d
}

// logUniform draws so that every doubling between the limits is as likely. The limits themselves get a twentieth each.
func logUniform(random *rand.Rand, low, high float64) float64 {
	position := min(1, max(0, (random.Float64()-0.05)/0.9))
	return low * math.Pow(high/low, position)
}

// Floor is about what the rates allow a node on an ordinary link, if all ask at once.
func (d Draw) Floor() time.Duration {
	uplinks := d.Origin + int64(d.Nodes-d.Weak-d.Old)*d.Link + int64(d.Weak)*d.WeakUp + int64(d.Old)*d.OldLink
	rate := min(d.Origin, d.Link, uplinks/int64(d.Nodes))
	if d.Holder {
		rate = min(d.Link, uplinks/int64(d.Nodes-1))
	}
	return time.Duration(float64(d.Size) / float64(rate) * float64(time.Second))
}

func (d *Draw) addFault(turn int, random *rand.Rand) {
	d.Fault = scenario.Fault{
		Do:       actions[(turn+turn/len(actions))%len(actions)], // shifted, so that each meets both kinds of start
		Role:     scenario.Takers,
		Progress: moments[turn%len(moments)],
	}
	d.Fault.Count = 1 + random.IntN(min(3, d.Nodes/5))
	if d.Fault.Do != scenario.Kill || random.IntN(2) == 0 {
		d.Fault.For = time.Duration(5+random.IntN(11)) * time.Second
	}
	if d.Fault.Do == scenario.Throttle {
		d.Fault.Rate = sim.SickPort
	}
}

// Name returns the name of the draw's scenario.
func (d Draw) Name() string { return fmt.Sprintf("draw-%02d", d.Number) }

// Start says how the site starts, in a word.
func (d Draw) Start() string {
	if d.Holder {
		return "holder"
	}
	return "cold"
}
