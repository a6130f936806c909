package sim

import (
	"slices"
	"testing"
	"time"
)

// threeRacks has three racks of eight, whose links carry a third more than one machine's. The floor is 10 s from a
// holder, and 13 s from the origin.
func threeRacks() Scenario {
	s := Cold(1, 24, 0, 12*MiB)
	s.Sites[0].Link, s.Releases[0] = 16*MiB, sharded(4, 40*MiB)
	s.InRacks(6, 8, 8, 8)
	return s
}

func wantTarget(t *testing.T, w Workload) {
	t.Helper()
	f := Measure(w.Scenario, nil)
	if misses := w.Misses(f); len(misses) > 0 {
		t.Errorf("%vmisses %v: the worst wait is %v on a floor of %v, for %.2f copies into a rack and %.3f into the site; error: %v",
			w.Scenario, misses, f.Worst().Wait, f.Worst().Floor, f.RackCopies, f.Origin, f.Err)
	}
}

func TestEachPieceEntersARackOnce(t *testing.T) {
	for name, change := range map[string]func(*Scenario){
		"cold":              func(*Scenario) {},
		"from a holder":     (*Scenario).StartAtHolder,
		"two files at once": func(s *Scenario) { s.Window = 80 * MiB },
		"late askers":       func(s *Scenario) { s.Stagger(20 * time.Second) },
		"a thin link in":    func(s *Scenario) { s.Sites[0].Racks[1].In = 6 * MiB },
		"gateways killed":   func(s *Scenario) { s.strikeFirstAskers(Kill, numbers(8, 12)) },
		"all six killed":    func(s *Scenario) { s.strikeFirstAskers(Kill, numbers(8, 14)) },
		"from a holder that another rack reaches first": func(s *Scenario) {
			s.StartAtHolder()
			for node := range 8 {
				s.Pulls[node].At -= time.Second / 2
			}
		},
		"uneven racks, and machines in none": func(s *Scenario) {
			s.Sites[0].Racks = nil
			s.InRacks(1, 1, 2, 17)
		},
		"the first to ask want only one file": func(s *Scenario) {
			for node := range 6 {
				s.Pulls[node].Files = []int{0}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := threeRacks()
			change(&s)
			wantTarget(t, Workload{name, s, rackTarget})
		})
	}
}

func TestARackGoesOnWithoutAllItsGateways(t *testing.T) {
	for _, kind := range []Kind{Pause, Throttle} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			for i, victims := range []int{4, 6, 6, 6, 6} {
				s := threeRacks()
				s.Seed = uint64(max(i, 1))
				s.strikeFirstAskers(kind, numbers(8, 8+victims))
				s.Faults[0].Rate = MiB / 8
				wantTarget(t, Workload{string(kind), s, silentTarget})
			}
		})
	}
}

func TestRacksKeepThePromisesUnderRandomFaults(t *testing.T) {
	scenario := func(i int) Scenario { return Draw(uint64(i)).WithRacks() }
	for i, r := range RunAll(60, scenario) {
		if r.Err != nil {
			t.Errorf("%v%v", scenario(i), r.Err)
		}
	}
}

func TestSpotMachinesTakeNoPiecesWithThem(t *testing.T) {
	wantTarget(t, massLoss(1)[0])
}

func TestAHolderSharesItsUplinkBetweenReleasesAndNotAskers(t *testing.T) {
	s := Cold(1, 18, 0, MiB)
	s.Sites[0].Link, s.Releases = 16*MiB, slices.Repeat([][]int64{{100 * MiB}}, 2)
	s.StartAtHolder()
	s.Releases[1], s.Pulls[0].Release = []int64{40 * MiB}, 1
	f := Measure(s, nil)
	for _, p := range f.Pulls {
		if limit := 6500 * time.Millisecond; p.pull.size == 40*MiB && p.Wait > limit {
			t.Errorf("the only asker of a release waited %v, where half of the uplink would take 5 s", p.Wait)
		}
	}
	if f.Err != nil {
		t.Error(f.Err)
	}
}

func TestFilesFinishInOrderWithoutIdlingALoneHolder(t *testing.T) {
	for _, nodes := range []int{2, 16} {
		s := Cold(1, nodes, 0, MiB)
		s.Sites[0].Link, s.Releases[0] = 16*MiB, slices.Repeat([]int64{64 * MiB}, 3)
		s.StartAtHolder()
		f := Measure(s, nil)
		if f.Err != nil {
			t.Fatal(f.Err)
		}
		for _, c := range f.world.meter.site.Copies {
			if floor := s.Pulls[0].At + time.Duration(c.File+1)*4*time.Second; c.At > floor+2*time.Second {
				t.Errorf("of %d machines, one had file %d at %v, where the holder needs until %v", nodes, c.File, c.At, floor)
			}
		}
	}
}

// Through the holder's mates, the first takes 1.17 times its floor. Without the trial, the second takes 2.2.
func TestAHolderServesOtherRacksItselfIfItsRacksLinkKeepsUp(t *testing.T) {
	for link, ratio := range map[int64]float64{21 * MiB: 1.14, 9 * MiB: 1.35} {
		s := Cold(1, 32, 0, MiB)
		s.Sites[0].Link, s.Releases[0] = 16*MiB, sharded(4, 40*MiB)
		s.Sites[0].Racks = slices.Repeat([]Rack{{Nodes: 8, In: link, Out: link}}, 4)
		s.StartAtHolder()
		wantTarget(t, Workload{Scenario: s, Target: Target{Ratio: ratio, RackCopies: 1.25}})
	}
}

func TestGatewaysDoNotCrowdAVeryThinLink(t *testing.T) {
	s := Cold(1, 24, 0, 3*MiB)
	s.Sites[0].Link, s.Releases[0] = 4*MiB, sharded(2, 32*MiB)
	s.InRacks(4, 8, 8, 8)
	s.Sites[0].Racks[2].In, s.Sites[0].Racks[2].Out = MiB, MiB
	s.Ordered = true // A coordinator behind that link would rightly step down.
	wantTarget(t, Workload{Scenario: s, Target: Target{Ratio: 1.3, Slack: 3 * time.Second, RackCopies: 1.25}})
}

func TestWrongNamesOfRacksCostLittleMoreThanNone(t *testing.T) {
	wait := func(names int) time.Duration {
		s := Cold(1, 32, 0, MiB)
		s.Sites[0].Link, s.Releases[0], s.Sites[0].WrongRacks = 16*MiB, sharded(2, 40*MiB), names
		s.InRacks(7, 8, 8, 8, 8)
		s.StartAtHolder()
		f := Measure(s, nil)
		if f.Err != nil {
			t.Error(f.Err)
		}
		return f.Worst().Wait
	}
	if wrong, none := wait(4), wait(1); wrong > none*5/4 {
		t.Errorf("the release took %v with wrong names, and %v with one name for all", wrong, none)
	}
}
