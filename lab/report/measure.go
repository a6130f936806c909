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
// The spreads cover the pulls that succeeded, and healthy ones that hung, at the
// time they had waited so far. A pull that no link bounds has no floor, and is
// left out of the ratios.
type Waits struct {
	Pulls      int `json:"pulls"`
	Unfinished int `json:"unfinished"`

	Seconds    Spread `json:"seconds"`
	OverFloor  Spread `json:"over_floor"`
	OverPooled Spread `json:"over_pooled_floor,omitzero"`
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
}

// timed reports whether a pull's wait belongs in the spreads.
func timed(x *history.Index, p *history.Pull) bool {
	return p.Complete() || (p.Ending == history.Outlived && p.Expect == history.Success && x.Healthy(p))
}

func overFloor(p *history.Pull) float64 { return divide(p.Wait().Seconds(), p.Floor.Seconds()) }

func measureWaits(x *history.Index, include func(*history.Pull) bool) (w Waits) {
	var seconds, ratios, pooled []float64
	var worst *history.Pull
	for i := range x.Pulls {
		p := &x.Pulls[i]
		if !include(p) || x.Repeated(p) {
			continue
		}
		w.Pulls++
		if !p.Complete() {
			w.Unfinished++
		}
		if !timed(x, p) {
			continue
		}
		seconds = append(seconds, p.Wait().Seconds())
		if p.Floor > 0 {
			ratios = append(ratios, overFloor(p))
		}
		if p.PooledFloor > 0 {
			pooled = append(pooled, p.Wait().Seconds()/p.PooledFloor.Seconds())
		}
		if worst == nil || overFloor(p) > overFloor(worst) || (overFloor(p) == overFloor(worst) && p.Wait() > worst.Wait()) {
			worst = p
		}
	}
	w.Seconds, w.OverFloor, w.OverPooled = spread(seconds), spread(ratios), spread(pooled)
	if worst != nil {
		w.Worst = Wait{worst.Node, worst.Wait().Seconds(), worst.Floor.Seconds(), worst.PooledFloor.Seconds()}
	}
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
