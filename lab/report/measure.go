package report

import (
	"math"
	"net/http"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/history"
)

// Waits describes how long a set of pulls took.
//
// The spreads cover the pulls that succeeded, and healthy ones that hung or failed late, at the time they had waited
// so far. A pull that no link bounds has no floor, and is left out of the ratios. So is the time that promise 3 forced
// a pull to wait.
type Waits struct {
	Pulls      int `json:"pulls"`
	Unfinished int `json:"unfinished"`

	Seconds    Spread `json:"seconds"`
	OverFloor  Spread `json:"over_floor"`
	OverPooled Spread `json:"over_pooled_floor,omitzero"`
	// Forced is the most seconds that promise 3 forced any of the pulls to wait.
	Forced float64 `json:"forced_seconds"`
	// Worst is the pull with the highest wait over floor.
	Worst Wait `json:"worst,omitzero"`
}

// Spread is a distribution, by nearest rank.
type Spread struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Worst float64 `json:"worst"`
}

// Wait is one pull's wait beside its floors, in seconds.
type Wait struct {
	Node        string  `json:"node"`
	Seconds     float64 `json:"seconds"`
	Floor       float64 `json:"floor"`
	PooledFloor float64 `json:"pooled_floor,omitempty"`
	// FloorBy names the limit that sets Floor.
	FloorBy string `json:"floor_by,omitempty"`
	// Forced is the part of the wait that promise 3 forced.
	Forced float64 `json:"forced_seconds,omitempty"`
	// Asked is when the request was made, in seconds since the first.
	Asked      float64 `json:"asked"`
	Unfinished bool    `json:"unfinished,omitempty"`
	// Up and Down are the rates of the node's link.
	Up   int64 `json:"up,omitempty"`
	Down int64 `json:"down,omitempty"`
}

// OverFloor returns the wait, less its forced part, over the floor.
func (w Wait) OverFloor() float64 { return divide(w.Seconds-w.Forced, w.Floor) }

func (r *Report) wait(p *history.Pull) Wait {
	node := r.x.Node(p.Node)
	return Wait{
		Node: p.Node, Up: node.Up, Down: node.Down,
		Asked: r.x.Clock(p.Start - p.Earlier), Seconds: p.Wait().Seconds(), Forced: r.forced[p].Seconds(),
		Floor: p.Floor.Seconds(), FloorBy: p.FloorBy, PooledFloor: p.PooledFloor.Seconds(),
		Unfinished: !p.Complete(),
	}
}

// timed reports whether a pull's wait belongs in the spreads.
func timed(x *history.Index, p *history.Pull) bool {
	late := p.Ending == history.Outlived || p.Wait() > p.Floor
	return p.Complete() || (late && p.Expect == history.Success && x.Healthy(p))
}

func (r *Report) measureWaits(include func(*history.Pull) bool) (w Waits) {
	var seconds, ratios, pooled []float64
	for i := range r.x.Pulls {
		p := &r.x.Pulls[i]
		if !include(p) || r.x.Repeated(p) {
			continue
		}
		w.Pulls++
		if !p.Complete() {
			w.Unfinished++
		}
		if !timed(r.x, p) {
			continue
		}
		wait := r.wait(p)
		seconds = append(seconds, wait.Seconds)
		if wait.Floor > 0 {
			ratios = append(ratios, wait.OverFloor())
		}
		if wait.PooledFloor > 0 {
			pooled = append(pooled, (wait.Seconds-wait.Forced)/wait.PooledFloor)
		}
		w.Forced = max(w.Forced, wait.Forced)
		if compareWaits(wait, w.Worst) > 0 {
			w.Worst = wait
		}
	}
	w.Seconds = spread(seconds)
	w.OverFloor = spread(ratios)
	w.OverPooled = spread(pooled)
	return w
}

func spread(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	rank := func(percent float64) float64 { return values[int(math.Ceil(percent*float64(len(values))/100))-1] }
	return Spread{rank(50), rank(99), rank(100)}
}

func measureTraffic(x *history.Index, sites ...history.Site) Traffic {
	t := Traffic{Requests: map[history.Class]int{}}
	within := func(name string) bool {
		return slices.ContainsFunc(sites, func(s history.Site) bool { return s.Name == name })
	}
	for _, s := range sites {
		t.FromSites += s.FromSites
	}
	wanted := map[history.Cell]int64{}
	for i := range x.Pulls {
		if p := &x.Pulls[i]; within(x.Node(p.Node).Site) {
			for _, e := range sought(p).Files {
				wanted[history.Cell{Site: x.Node(p.Node).Site, File: e.SHA256}] = e.Size
			}
		}
	}
	for _, size := range wanted {
		t.Wanted += size
	}
	for _, r := range x.Hub.Responses {
		if within(r.Site) && r.End >= x.First { // what came earlier only set the scene
			t.Origin += r.Sent
			t.Requests[r.Class]++
			if r.Status == http.StatusTooManyRequests {
				t.Refused++
			}
		}
	}
	for _, life := range x.Lives {
		if within(x.Node(life.Node).Site) {
			got := lastStatus(x, life).Received
			t.Received.Origin += got.Origin
			t.Received.Site += got.Site
			t.Received.Remote += got.Remote
		}
	}
	return t
}

// sought returns the files that a pull got, or else those that it first asked for.
func sought(p *history.Pull) history.Release {
	if p.Complete() || len(p.Wanted) == 0 {
		return history.Release{Files: p.Got()}
	}
	return p.Wanted[0]
}

func lastStatus(x *history.Index, life history.Life) status.Node {
	samples := x.SamplesIn(life)
	if len(samples) == 0 {
		return status.Node{}
	}
	return samples[len(samples)-1].Status
}
