package cpu

import (
	"fmt"
	"testing"
	"testing/fstest"
	"time"
)

// settle runs a governor under a steady demand, in cores, and returns the counts
// that it passed through.
func settle(g *Governor, now *time.Time, demand float64) (counts []int) {
	for range 300 {
		*now = now.Add(100 * time.Millisecond)
		if next := g.fit(*now, min(demand/float64(g.now), 1), 0); next != g.now {
			g.now, counts = next, append(counts, next)
		}
	}
	return counts
}

func TestCoresFollowDemandWithoutHunting(t *testing.T) {
	for _, demand := range []float64{0.1, 0.45, 0.55, 0.6, 1, 2.1, 3, 7, 40} {
		g, now := &Governor{most: 32, now: 1}, time.Unix(0, 0)
		settle(g, &now, demand)
		if float64(g.now) < min(demand, 32) || g.now > 32 {
			t.Errorf("a demand of %v cores got %d", demand, g.now)
		}
		if counts := settle(g, &now, demand); counts != nil {
			t.Errorf("a steady demand of %v cores went on changing the count: %v", demand, counts)
		}
		if settle(g, &now, 0); g.now != 1 {
			t.Errorf("after a demand of %v cores, an idle process kept %d", demand, g.now)
		}
	}
}

func TestAQueueAddsCoresOnAnOverloadedMachine(t *testing.T) {
	g := &Governor{most: 2, now: 1}
	if got := g.fit(time.Unix(0, 0), 0.05, 500); got != 2 {
		t.Errorf("with 500 goroutines waiting, got %d cores, want the most allowed", got)
	}
}

func TestCoresThatSufficeAreNotAddedTo(t *testing.T) {
	g, now := &Governor{most: 32, now: 1}, time.Unix(0, 0)
	if settle(g, &now, 3); g.now != 4 {
		t.Errorf("a demand of 3 cores got %d, want 4", g.now)
	}
}

func TestALowPriorityProcessGetsEveryCoreOnABusyMachine(t *testing.T) {
	g := &Governor{background: true, most: 32, now: 1}
	now := time.Unix(0, 0)
	if counts := settle(g, &now, 0.005); counts != nil {
		t.Errorf("an idle process changed its cores: %v", counts)
	}
	// Its one thread has work all the time, but other jobs leave it a tenth of a core.
	if counts := settle(g, &now, 0.1); len(counts) != 1 || g.now != 32 {
		t.Errorf("a starved process went through %v cores, want 32 at once and for good", counts)
	}
	if settle(g, &now, 0.005); g.now != 1 {
		t.Errorf("idle again, the process kept %d cores", g.now)
	}
}

func TestAFastTransferGetsItsCoresAtOnceAndABurstDoesNot(t *testing.T) {
	for waiting, want := range map[int]int{0: 1, 8: 32} {
		s := sample{at: time.Unix(0, 0)}
		g := &Governor{most: 32, now: 1, measured: s, glanced: s}
		for range 2 {
			s = sample{s.at.Add(glance), s.used + time.Duration(g.now)*glance}
			g.now = g.observe(s, func() int { return waiting })
		}
		if g.now != want {
			t.Errorf("with %d goroutines waiting, got %d cores, want %d", waiting, g.now, want)
		}
	}
}

func TestThreadsThatWaitForTheirTurnAreInUse(t *testing.T) {
	for name, c := range map[string]struct {
		ran, waited time.Duration // by each thread, in a window
		want        int
	}{
		"a slow link on an idle machine": {window / 3, 0, 1},
		"a fast link on a busy machine":  {window / 3, 2 * window / 3, 32},
		"a trickle on a busy machine":    {window / 50, window / 2, 1},
	} {
		s, stat := sample{at: time.Unix(0, 0)}, &fstest.MapFile{}
		threads := fstest.MapFS{"1/schedstat": stat, "2/stat": {}}
		g := &Governor{most: 32, now: 1, measured: s, glanced: s, delays: delays{threads: threads}}
		var waited time.Duration
		for range 100 {
			s = sample{s.at.Add(window), s.used + time.Duration(g.now)*c.ran}
			waited += time.Duration(g.now) * c.waited
			stat.Data = fmt.Appendf(nil, "%d %d 7\n", s.used, waited)
			g.now = g.observe(s, func() int { return 1 })
		}
		if g.now != c.want {
			t.Errorf("%s got %d cores, want %d", name, g.now, c.want)
		}
	}
}
