package sweep

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/lab/floor"
	"github.com/kettle-swarm/kettle/lab/report"
	"github.com/kettle-swarm/kettle/lab/scenario"
	"github.com/kettle-swarm/kettle/lab/sim"
)

func all(t *testing.T) []Draw {
	t.Helper()
	draws, err := Select("")
	if err != nil || len(draws) != Count {
		t.Fatalf("%d draws, and error %v", len(draws), err)
	}
	return draws
}

// Results can be compared between builds only while the draws stay the same.
func TestTheDrawsAreFixed(t *testing.T) {
	sum := sha256.New()
	for _, d := range all(t) {
		fmt.Fprintln(sum, d.cells())
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "15ea8908d371fb90" {
		t.Errorf("the draws have changed: their digest is %s", got)
	}
}

// floorOf returns the shortest floor of a plan's pulls, had they all started at once.
func floorOf(p *scenario.Plan) time.Duration {
	site := floor.Site{Origin: int64(p.OriginRate(0)), Sizes: []int64{int64(p.Repos[0].Size)}}
	lacks := site.Sizes
	for _, held := range p.Held {
		site.Copies = append(site.Copies, floor.Copy{Node: held.Node})
		lacks = []int64{0}
	}
	for _, n := range p.Nodes {
		site.Up = append(site.Up, n.Link.Up)
		site.Down = append(site.Down, n.Link.Down)
	}
	for _, pull := range p.Pulls {
		site.Requests = append(site.Requests, floor.Request{Node: pull.Node, Files: []int{0}, SiteLacks: lacks})
	}
	least := time.Duration(math.MaxInt64)
	for _, terms := range site.Floors() {
		longest, _ := terms.Longest()
		least = min(least, longest)
	}
	return least
}

func TestEveryDrawPlansAndHasItsFloor(t *testing.T) {
	for _, d := range all(t) {
		s, err := scenario.Parse(d.Name(), []byte(d.Scenario(3)))
		if err != nil {
			t.Fatalf("%s: %v", d.Name(), err)
		}
		p, err := s.Plan(s.Seed)
		if err != nil {
			t.Fatalf("%s: %v", d.Name(), err)
		}
		if got := floorOf(p); (got - scaledFloor).Abs() > scaledFloor/100 {
			t.Errorf("%s has a floor of %v, want %v", d.Name(), got, scaledFloor)
		}
		if len(p.Pulls)+len(p.Held) != d.Nodes || (len(p.Faults) == 0) != (d.Number <= Healthy) {
			t.Errorf("%s has %d pulls and %d faults", d.Name(), len(p.Pulls), len(p.Faults))
		}
	}
}

func TestEveryDrawHasTheRealNumberOfPieces(t *testing.T) {
	for _, d := range all(t) {
		w := d.Workload()
		pieces := w.Transfers() / len(w.Pulls)
		if d.Fits() {
			pieces = min(pieces, d.Shards*manifest.LayoutOf(scaledSize/int64(d.Shards)).Pieces())
		}
		if pieces < 1500 || len(w.Sites[0].Ports) != d.Old {
			t.Errorf("%s has %d pieces, and %d of its %d old links", d.Name(), pieces, len(w.Sites[0].Ports), d.Old)
		}
	}
}

func TestTheDrawsReachTheEndsOfTheRange(t *testing.T) {
	ends := map[string]func(Draw) bool{
		"10 nodes":       func(d Draw) bool { return d.Nodes == 10 },
		"1,000, cold":    func(d Draw) bool { return d.Nodes == 1000 && !d.Holder },
		"1,000, holder":  func(d Draw) bool { return d.Nodes == 1000 && d.Holder },
		"1 Gbit/s":       func(d Draw) bool { return d.Link == sim.Gigabit },
		"100 Gbit/s":     func(d Draw) bool { return d.Link == 100*sim.Gigabit },
		"0.1 ms":         func(d Draw) bool { return d.RoundTrip == 100*time.Microsecond },
		"1 ms":           func(d Draw) bool { return d.RoundTrip >= 950*time.Microsecond },
		"jumbo packets":  func(d Draw) bool { return d.Packet == 9000 },
		"one file":       func(d Draw) bool { return d.Shards == 1 },
		"weak and old":   func(d Draw) bool { return d.Weak > 0 && d.Old > 0 },
		"real, cold":     func(d Draw) bool { return d.Fits() && !d.Holder },
		"real, holder":   func(d Draw) bool { return d.Fits() && d.Holder },
		"the last piece": func(d Draw) bool { return d.Fault.Progress > 0.99 },
	}
	for _, action := range actions {
		ends[string(action)+", cold"] = func(d Draw) bool { return d.Fault.Do == action && !d.Holder }
		ends[string(action)+", holder"] = func(d Draw) bool { return d.Fault.Do == action && d.Holder }
	}
	for _, d := range all(t) {
		for name, is := range ends {
			if is(d) {
				delete(ends, name)
			}
		}
	}
	for name := range ends {
		t.Errorf("no draw has: %s", name)
	}
}

func TestRunKeepsToTheBudget(t *testing.T) {
	limit := Budget{Nodes: 700, Memory: 1 << 40, Rate: 1 << 40}
	var mu sync.Mutex
	var nodes, together, finished int
	Run(t.Context(), all(t), limit, func(d Draw) Result {
		mu.Lock()
		nodes += d.Nodes
		if nodes > 700 && nodes != d.Nodes {
			t.Errorf("%d nodes run at once", nodes)
		}
		if nodes != d.Nodes {
			together++
		}
		mu.Unlock()
		time.Sleep(5 * time.Millisecond)
		mu.Lock()
		defer mu.Unlock()
		nodes -= d.Nodes
		return Result{Draw: d}
	}, func(Result) { finished++ })
	if finished != Count || together == 0 {
		t.Errorf("%d draws finished, and %d ran beside another", finished, together)
	}
}

func TestSelect(t *testing.T) {
	if draws, err := Select("9,3-5,4"); err != nil || len(draws) != 4 || draws[3].Number != 9 {
		t.Errorf("Select = %v, %v", draws, err)
	}
	for _, list := range []string{"0", "61", "5-3", "x", "1,"} {
		if _, err := Select(list); err == nil {
			t.Errorf("%q was accepted", list)
		}
	}
}

func TestACutOffRunCountsAndAVoidOneIsNamed(t *testing.T) {
	result := func(number int, ratio float64, unfinished int) Result {
		waits := report.Waits{Pulls: 9, Unfinished: unfinished, OverFloor: report.Spread{Worst: ratio}}
		return Result{Draw: New(number), Report: report.Report{Nodes: 9, OK: true, Healthy: waits}}
	}
	results := []Result{
		result(1, 1.1, 0), result(2, 3, 4), result(41, 1.2, 0), {Draw: New(42), Err: errors.New("no room")},
	}
	var out strings.Builder
	if err := errors.Join(WriteTable(&out, results), WriteCSV(&out, results)); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		">3.00", "void: no room", "\n2,100,holder,",
		"result: draws=4 worst/floor=3.000 median=1.200 unfinished=1 broken=1 void=1 overloaded=0\n",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the output lacks %q:\n%s", want, &out)
		}
	}
}
