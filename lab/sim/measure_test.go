package sim_test

import (
	"io"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func TestMeasuringChangesNothingAndLeavesOutStruckMachines(t *testing.T) {
	s := sim.Cold(1, 6, 32*sim.MiB, 4*sim.MiB, sim.Fault{Kind: sim.Throttle, Victims: []int{2}, For: 20 * time.Second})
	f := sim.Measure(s, nil)
	if r := sim.Run(s, nil); f.Err != nil || r.Events != f.Events {
		t.Fatalf("the run took %d events when measured, and %d otherwise; error: %v", f.Events, r.Events, f.Err)
	}
	worst := f.Worst()
	if len(f.Pulls) != 5 || worst.Floor.Round(time.Millisecond) != 8*time.Second || worst.Ratio() < 1 {
		t.Errorf("%d pulls are judged, and the worst is %+v; want 5, with a floor of 8 s", len(f.Pulls), worst)
	}
	if err := f.Explain(io.Discard); err != nil {
		t.Error(err)
	}
}

func TestTheOnlyAskerOfAHolderIsMuteAndHasItsLinkAsItsFloor(t *testing.T) {
	s := sim.Cold(1, 2, 120*sim.MiB, 4*sim.MiB)
	s.StartAtHolder()
	f := sim.Measure(s, nil)
	if f.Err != nil || f.Mute != 1 || f.Origin != 0 || f.Worst().Floor.Round(time.Millisecond) != time.Second {
		t.Errorf("%d mute, origin %.2f, floor %v, error %v", f.Mute, f.Origin, f.Worst().Floor, f.Err)
	}
}
