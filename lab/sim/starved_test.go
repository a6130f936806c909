package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// For 100 s, every machine runs for only a fiftieth of a second at a time.
func TestASiteThatIsStarvedOfProcessorTimeGoesOn(t *testing.T) {
	const run = 0.02
	for _, pause := range []float64{0.9, 1.5} {
		st := story{nodes: 5, size: 4 * sim.MiB, pulls: map[int]float64{1: 3}}
		for node := range st.nodes {
			for at := 2 + 0.37*float64(node); at < 100; at += pause + run {
				st.faults = append(st.faults, fault(sim.Pause, at, at+pause, node))
			}
		}
		if r := sim.Run(st.scenario(0), nil); r.Err != nil || r.Longest > 45*time.Second {
			t.Errorf("with pauses of %.1f s, the pull took %s; error: %v", pause, r.Longest, r.Err)
		}
	}
}

func TestASiteThatIsBadlyStarvedGoesOn(t *testing.T) {
	if err := starve(t, 0, 4); err != nil {
		t.Error(err)
	}
}

func TestASiteWhosePausesAreHalfOfDeadAfterGoesOn(t *testing.T) { wantNone(t, starve(t, 0, 8)) }

func TestASiteWhosePausesAreAlmostDeadAfterGoesOn(t *testing.T) { wantNone(t, starve(t, 0, 13)) }

func TestASiteWhosePausesPassDeadAfterGoesOn(t *testing.T) {
	knownissue.Expect(t, inAnySeed(func(seed uint64) error { return starve(t, seed, 16) }))
}

func TestAnElectionOnBusyCoresMakesNoStormOfHandshakes(t *testing.T) {
	if r := electOnBusyCores(0, 30*time.Millisecond); r.Err != nil || r.Handshakes > 2000 {
		t.Errorf("%d handshakes, and the pull took %s; error: %v", r.Handshakes, r.Longest, r.Err)
	}
}

func TestAnElectionEndsThoughItsHandshakesTakeTheSuccessorManySeconds(t *testing.T) {
	knownissue.Expect(t, inAnySeed(func(seed uint64) error {
		r := electOnBusyCores(seed, 150*time.Millisecond)
		if r.Err != nil && !strings.Contains(r.Err.Error(), "still wait") {
			t.Fatal(r.Err)
		}
		return r.Err
	}))
}

// electOnBusyCores has a site of 100 lose its coordinator in silence, and gives a pull 50 s.
func electOnBusyCores(seed uint64, handshake time.Duration) sim.Result {
	s := story{nodes: 100, size: tiny, faults: []sim.Fault{fault(sim.PowerOff, 70, 400, 0)}, pulls: map[int]float64{99: 72}}.scenario(seed)
	s.Processors = sim.Processors{Cores: 1, Handshake: handshake, Message: 200 * time.Microsecond}
	s.BootSpread, s.DeadAfter, s.SplitWait, s.Deadline = time.Minute, time.Minute, time.Hour, seconds(122)
	return sim.Run(s, nil)
}

// starve lets every machine run for 0.3 s after each pause, for five minutes. The pull needs half a second of the origin.
func starve(t *testing.T, seed uint64, pause float64) (bug error) {
	t.Helper()
	const run, starved = 0.3, 300
	st := story{nodes: 5, size: 4 * sim.MiB, pulls: map[int]float64{1: 3}}
	for node := range st.nodes {
		for at := 2 + 0.37*float64(node); at < starved; at += pause + run {
			st.faults = append(st.faults, fault(sim.Pause, at, at+pause, node))
		}
	}
	r := sim.Run(st.scenario(seed), nil)
	if r.Err != nil {
		t.Fatal(r.Err)
	}
	if r.Longest > seconds(starved-10) {
		bug = fmt.Errorf("the pull took %s, which is as long as the machines were starved", r.Longest)
	}
	return bug
}

// All are starved until the timeouts have grown. The coordinator and its replicas are then cut off, and stay starved.
func TestAStarvedMinorityStopsUsingTheOrigin(t *testing.T) {
	const run, pause, cut = 0.3, 7.0, 150
	st := story{nodes: 9, size: 2 * sim.MiB, faults: []sim.Fault{fault(sim.Split, cut, 300, 0, 1, 2, 3)}, pulls: map[int]float64{8: cut + 15, 0: cut + 60}}
	for node := range st.nodes {
		for at := 2 + 0.03*float64(node); at < cut || (node < 4 && at < 290); at += pause + run {
			st.faults = append(st.faults, fault(sim.Pause, at, at+pause, node))
		}
	}
	s := st.scenario(0)
	s.SplitWait = time.Hour
	if r := sim.Run(s, nil); r.Err != nil || r.WorstRatio > 1.3 {
		t.Errorf("the origin sent %.2f times the file; error: %v", r.WorstRatio, r.Err)
	}
}
