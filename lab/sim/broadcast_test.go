package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// shortBroadcast has 96 pieces and a floor of 6 s, for which the mesh alone needs over 8.
func shortBroadcast(seed uint64) Scenario {
	return broadcast(seed, 48, 4*MiB, sharded(2, 12*MiB), 12, 12, 12, 12)
}

func TestAPlanEndsNearTheFloorAndSendsNothingBackIntoTheHoldersRack(t *testing.T) {
	f := Measure(shortBroadcast(1), nil)
	if f.Err != nil || f.Worst().Ratio() > 1.15 || f.RackCopies > 1.05 {
		t.Errorf("the worst wait is %.2f times its floor, for %.2f copies into a rack; error: %v", f.Worst().Ratio(), f.RackCopies, f.Err)
	}
	if entered := f.world.sites[0].racks[3].entered; entered > MiB {
		t.Errorf("%d bytes entered the holder's rack", entered)
	}
}

func TestAPlanReplacesMachinesThatStop(t *testing.T) {
	for _, kind := range []Kind{Kill, Pause, Destroy} {
		s := shortBroadcast(2)
		s.strikeThree(kind, 0, 0.4)
		wantTarget(t, Workload{Scenario: s, Target: Target{Ratio: 1.05, Slack: 2500 * time.Millisecond}})
	}
}

func TestAPlanReplacesMachinesWhosePullsAreCancelled(t *testing.T) {
	s := shortBroadcast(2)
	for i := 0; i < len(s.Pulls); i += 5 {
		s.Pulls[i].Cancel = 2 * time.Second
	}
	wantTarget(t, Workload{Scenario: s, Target: broadcastTarget})
}

// A tree is as slow as its slowest link, so a slow machine must be found wherever it is.
func TestNoPlaceInAPlanLetsASlowMachineHoldUpTheRest(t *testing.T) {
	for _, kind := range []Kind{SlowUpload, Throttle} {
		for victim := range 11 {
			s := broadcast(3, 12, 16*MiB, sharded(2, 24*MiB), 6, 6)
			s.Sites[0].Racks[0].In, s.Sites[0].Racks[1].Out = 32*MiB, 32*MiB
			s.Faults = []Fault{{Kind: kind, Victims: []int{victim}, Rate: 2 * MiB, Delay: time.Second, For: time.Minute}}
			wantTarget(t, Workload{Scenario: s, Target: Target{Ratio: 1.05, Slack: 6 * time.Second}})
		}
	}
}

// The holder's child has every piece on offer from the start, so it cannot see that it lags.
func TestTheFirstToAskCannotHoldUpAPlanWithASlowPort(t *testing.T) {
	for name, racks := range map[string][]int{
		"no racks": nil, "one rack": {12}, "the holder alone in its rack": {11, 1}, "a rack for each": slices.Repeat([]int{1}, 12),
	} {
		s := broadcast(3, 12, 16*MiB, sharded(2, 24*MiB))
		s.InRacks(1, racks...)
		s.Pulls[0].At -= 100 * time.Millisecond
		s.Faults = []Fault{{Kind: Throttle, Victims: []int{0}, Rate: 2 * MiB, Delay: time.Second, For: time.Minute}}
		t.Run(name, func(t *testing.T) {
			wantTarget(t, Workload{Scenario: s, Target: Target{Ratio: 1.05, Slack: 6 * time.Second}})
		})
	}
}

func TestAPlanSendsEachPieceOnceThroughThinRackLinks(t *testing.T) {
	s := broadcast(4, 48, Gigabit, sharded(2, 32*MiB), 6, 6, 6, 6, 6, 6, 6, 6)
	for i := range s.Sites[0].Racks {
		s.Sites[0].Racks[i].In, s.Sites[0].Racks[i].Out = 8*MiB, 8*MiB
	}
	wantTarget(t, Workload{Scenario: s, Target: broadcastTarget})
}

// Twelve whole copies behind one thin link each used to send the same pieces, which took twice the floor.
func TestTheMeshSendsEachPieceOnceOutOfAThinRack(t *testing.T) {
	s := broadcast(4, 108, Gigabit, sharded(2, 48*MiB), append(slices.Repeat([]int{6}, 16), 12)...)
	for i := range s.Sites[0].Racks {
		s.Sites[0].Racks[i].In, s.Sites[0].Racks[i].Out = 8*MiB, 8*MiB
	}
	s.Sites[0].Holders, s.Pulls = 12, s.Pulls[:96] // too many for a plan
	wantTarget(t, Workload{Scenario: s, Target: Target{Ratio: 1.2, Slack: 2 * time.Second}})
}

func TestPlansKeepThePromisesUnderRandomFaults(t *testing.T) {
	kinds := []Kind{Kill, Wipe, PowerOff, Leave, Pause, Throttle, SlowUpload, Rot, Split, Mute, Deafen, Sever}
	for seed := range uint64(24) {
		d := dice{rand.New(rand.NewPCG(seed, 10))}
		s := broadcast(seed, 12, 4*MiB, sharded(3, 3*MiB), 4, 4, 4)
		s.Encode, s.Window = seed%4 == 0, int64(d.IntN(3))*3*MiB
		for i := range 2 {
			s.Faults = append(s.Faults, Fault{
				Kind: kinds[(int(seed)+5*i)%len(kinds)], Victims: []int{d.IntN(11)},
				Delay: s.Pulls[0].At + d.upTo(s.Floor()), For: d.upTo(5 * time.Second),
			})
		}
		if r := Run(s, nil); r.Err != nil {
			t.Errorf("%v%v", s, r.Err)
		}
	}
}

// beside returns a broadcast of 16 s, into which a release of 2 s from node 12 comes. Some machines want each.
func beside(large, small func(node int) bool) Scenario {
	s := broadcast(5, 24, 16*MiB, sharded(4, 64*MiB), 12, 12)
	s.Releases = append(s.Releases, sharded(1, 32*MiB))
	s.Sites[0].Holders, s.Sites[0].Holds = 0, map[int][]int{23: {0}, 12: {1}}
	pulls := s.Pulls
	s.Pulls = nil
	for _, p := range pulls {
		if p.Node != 12 && large(p.Node) {
			s.Pulls = append(s.Pulls, p)
		}
		if p.Node != 12 && small(p.Node) {
			s.Pulls = append(s.Pulls, Pull{Node: p.Node, Release: 1, At: p.At + 3*time.Second, Urgent: true})
		}
	}
	return s
}

func TestASmallReleaseGoesFirstOnPortsAndRackLinks(t *testing.T) {
	all, even, odd := func(int) bool { return true }, func(n int) bool { return n%2 == 0 }, func(n int) bool { return n%2 == 1 }
	for name, s := range map[string]Scenario{"the same ports": beside(all, all), "the same rack links": beside(even, odd)} {
		f := Measure(s, nil)
		if f.Err != nil {
			t.Fatal(f.Err)
		}
		for _, p := range f.Pulls {
			if limit := map[bool]time.Duration{true: 3200 * time.Millisecond, false: 21 * time.Second}[p.Urgent]; p.Wait > limit {
				t.Fatalf("%s: a pull of %d MiB waited %v", name, p.pull.size/MiB, p.Wait)
			}
		}
	}
}

func TestASmallReleaseThatIsSlowByItselfHoldsALargeOneUpOnlyBriefly(t *testing.T) {
	s := beside(func(int) bool { return true }, func(int) bool { return true })
	s.Sites[0].Ports = map[int]int64{12: MiB}
	for _, p := range Measure(s, nil).Pulls {
		if !p.Urgent && p.Wait > 24*time.Second {
			t.Fatalf("the large release took %v, beside one that takes 32 s by itself", p.Wait)
		}
	}
}

func TestAHolderLeavesAReleaseToItsOtherHolder(t *testing.T) {
	for _, over := range []time.Duration{time.Second / 10, 4 * time.Second} { // with a plan, and in the mesh
		s := Cold(6, 18, 0, RealOrigin)
		s.Sites[0].Link, s.Sites[0].Holds = 16*MiB, map[int][]int{16: {0, 1}, 17: {1}}
		s.Releases, s.Pulls = [][]int64{sharded(4, 64*MiB), sharded(3, 64*MiB)}, s.Pulls[:16]
		for node := 4; node < 16; node++ {
			s.Pulls[node].Release = 1
		}
		s.Stagger(over)
		wantTarget(t, Workload{Scenario: s, Target: broadcastTarget})
	}
}
