// Package sweep draws scenarios across the range of sites that Kettle must serve, and sums up how they went. A sweep
// looks for the failures that nobody thought of writing a scenario for.
package sweep

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// Draws are numbered from 1, and a draw's number is its seed. The first Healthy have no faults.
const (
	Healthy = 60
	Count   = 90
)

const (
	// A draw moves between minTotal and maxTotal bytes to all its nodes together, unless that would make the release
	// smaller than minSize. With fewer pieces than that, the time for one piece to pass from node to node would no
	// longer be small beside the floor, which leaves it out.
	minTotal = 512 << 20
	maxTotal = 2 << 30
	minSize  = 24 << 20
	minShard = 4 << 20
	// maxRate is the most bytes a second that a draw moves. Thin links carry single frames, which costs about 30 s of
	// CPU for each GiB, so this takes half of 32 cores. A draw that would move more gets a longer floor.
	maxRate = 512 << 20

	// weakUpload is the part of the usual rate at which a weak node sends, and to which a throttle slows its victims.
	weakUpload = 0.01
	// headStart is how much earlier the weak nodes ask, in the draws in which they ask first.
	headStart = 2 * time.Second
)

// What matters most is taken in turn and not at random, so that no part of the range is missed. The lengths of these
// lists have no common factor, so their entries meet in ever new combinations.
var (
	siteSizes = []int{10, 100, 20, 250, 50, 12, 1000, 30, 130, 16, 400, 70, 180, 40, 25}
	actions   = []scenario.Action{scenario.Kill, scenario.Pause, scenario.Throttle, scenario.Cut}
	moments   = []float64{0.05, lastPiece, 0.3, 0.6, lastPiece, 0.85, 1}
)

// lastPiece stands for the progress at which the source is sending its last piece.
const lastPiece = -1

// Draw is one scenario of the sweep. Rates are bytes a second.
type Draw struct {
	Number int
	Nodes  int
	// Holder is set if one node has the release beforehand. Otherwise the site starts cold.
	Holder bool

	Origin, Link   int64
	Queue, Latency time.Duration
	Congestion     string
	// Weak counts the nodes that can hardly upload.
	Weak      int
	WeakFirst bool

	Size       int64
	Shards     int
	SmallFiles bool
	// Floor is about what the rates allow those who ask first.
	Floor time.Duration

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
		Queue:      time.Duration(logUniform(random, 10, 2000)) * time.Millisecond,
		Latency:    time.Duration(logUniform(random, 10, 80)) * time.Millisecond,
		SmallFiles: random.IntN(2) == 0,
		Floor:      32*time.Second + time.Duration(random.IntN(3))*time.Second,
	}
	if random.IntN(4) > 0 {
		d.Weak = 1 + random.IntN(d.Nodes*3/10)
		d.WeakFirst = random.IntN(2) == 0
	}
	d.Size = max(minSize, int64(logUniform(random, minTotal, maxTotal))/int64(d.Nodes)) + random.Int64N(1<<20)
	d.Floor = max(d.Floor, time.Duration(d.Size*int64(d.Nodes)/maxRate)*time.Second)
	d.Shards = int(logUniform(random, 1, min(30, float64(d.Size/minShard))))
	d.setRates(logUniform(random, 0.5, 10))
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

// setRates chooses the rates that give the draw its floor, with links of the given multiple of the origin's rate.
func (d *Draw) setRates(multiple float64) {
	// In units of the origin's rate, this is how fast each node can get the release.
	uplinks := 1 + multiple*(float64(d.Nodes-d.Weak)+weakUpload*float64(d.Weak))
	pace := min(1, multiple, uplinks/float64(d.Nodes))
	if d.Holder {
		pace = min(multiple, uplinks/float64(d.Nodes-1))
	}
	origin := float64(d.Size) / d.Floor.Seconds() / pace
	d.Origin = int64(origin)
	d.Link = int64(origin * multiple)
}

func (d *Draw) addFault(turn int, random *rand.Rand) {
	d.Fault = scenario.Fault{
		Do:       actions[(turn+turn/len(actions))%len(actions)], // shifted, so that each meets both kinds of start
		Role:     scenario.Takers,
		Progress: moments[turn%len(moments)],
	}
	d.Fault.Count = 1 + random.IntN(min(3, d.Nodes/5))
	if random.IntN(3) == 0 {
		d.Fault.For = time.Duration(5+random.IntN(11)) * time.Second
	}
	if d.Fault.Do == scenario.Throttle {
		d.Fault.Rate = scenario.Bytes(weakUpload * float64(d.Link))
	}
	piece := float64(manifest.LayoutOf(d.Size/int64(d.Shards)).PieceLength) / float64(d.Size)
	switch {
	case d.Holder && (d.Fault.Progress == lastPiece || d.Fault.Progress == 1):
		// With a holder, progress is that of the pulls, which trail it by a piece for each doubling of the copies.
		d.Fault.Progress = 1 - piece*math.Log2(float64(d.Nodes))
	case d.Fault.Progress == lastPiece:
		d.Fault.Progress = 1 - piece/2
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
