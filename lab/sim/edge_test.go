package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// fourRacks has 192 pieces and a floor of 6 s, for which the mesh needs about 7.5.
func fourRacks(seed uint64) Scenario {
	s := broadcast(seed, 20, 8*MiB, sharded(2, 24*MiB))
	s.InRacks(3, 5, 5, 5, 5)
	return s
}

// wantPlanToLast fails a test if a plan ends, if a wait exceeds so many floors, or if more than 1.1 copies enter a rack.
func wantPlanToLast(t *testing.T, s Scenario, ratio float64) {
	t.Helper()
	var trace strings.Builder
	f := Measure(s, &trace)
	if _, cause, ended := strings.Cut(trace.String(), "ends a plan: "); ended {
		cause, _, _ = strings.Cut(cause, "\n")
		t.Errorf("the plan ended: %s", cause)
	}
	if f.Err != nil || f.Worst().Ratio() > ratio || f.RackCopies > 1.1 {
		t.Errorf("the worst wait is %.2f times its floor, for %.2f copies into a rack; error: %v", f.Worst().Ratio(), f.RackCopies, f.Err)
	}
}

func TestOneSlowMachineEndsNoPlanWhereverItIs(t *testing.T) {
	for _, kind := range []Kind{SlowUpload, Throttle} {
		for victim := 0; victim < 19; victim += 3 {
			t.Run(fmt.Sprint(kind, victim), func(t *testing.T) {
				s := fourRacks(1)
				s.Faults = []Fault{{Kind: kind, Victims: []int{victim}, Rate: 2 * MiB, Delay: s.Pulls[0].At + time.Second, For: 10 * time.Second}}
				wantPlanToLast(t, s, 1.35)
			})
		}
	}
}

func TestHiccupsThatAreFarApartEndNoPlan(t *testing.T) {
	s := broadcast(1, 12, 4*MiB, sharded(2, 32*MiB))
	s.InRacks(3, 4, 4, 4)
	for i, victim := range []int{1, 5, 2} {
		s.Faults = append(s.Faults, Fault{
			Kind: SlowUpload, Victims: []int{victim}, Rate: MiB / 2, Delay: s.Pulls[0].At + time.Duration(1+5*i)*time.Second, For: 2 * time.Second,
		})
	}
	wantPlanToLast(t, s, 1.25)
}

func TestAPlanEndsEarlyIfAskersTrickleIn(t *testing.T) {
	s := broadcast(1, 24, 16*MiB, sharded(3, 40*MiB))
	s.Stagger(s.Floor() / 2)
	var trace strings.Builder
	if f := Measure(s, &trace); f.Err != nil || f.Worst().Ratio() > 1.2 || strings.Contains(trace.String(), "asked late") {
		t.Errorf("the worst wait is %.2f times its floor, or the plan ran until an asker was late; error: %v", f.Worst().Ratio(), f.Err)
	}
}

// Racks that nobody has named look the same, when the trees cross their links many times.
func TestAPlanWithoutRacksEndsIfPortsStayIdle(t *testing.T) {
	s := broadcast(1, 12, 16*MiB, sharded(1, 12*MiB))
	s.Sites[0].Ports = map[int]int64{11: 3 * MiB}
	var trace strings.Builder
	if f := Measure(s, &trace); f.Err != nil || !strings.Contains(trace.String(), "ends a plan: ports were mostly idle") {
		t.Errorf("the plan ran to the end; error: %v", f.Err)
	}
}

func TestOneLateAskerEndsNoPlan(t *testing.T) {
	for _, late := range []int{2, 8, 16} {
		s := fourRacks(2)
		s.Pulls[late].At += 2 * time.Second
		wantPlanToLast(t, s, 1.1)
	}
}

func TestTheTreesFeedSeveralSlowUplinksEvenly(t *testing.T) {
	s := broadcast(3, 32, 8*MiB, sharded(2, 24*MiB))
	s.Sites[0].Weak, s.Sites[0].WeakUp = 3, 2*MiB
	wantPlanToLast(t, s, 1.22)
}

func TestAPlanPassesOverABusyHolderAndReplacesALostOne(t *testing.T) {
	for name, holders := range map[string][2]int{"in other racks": {2, 7}, "in one rack": {6, 7}, "the other way round": {7, 2}} {
		for _, divisor := range []int64{2, 5} {
			t.Run(fmt.Sprint(name, divisor), func(t *testing.T) {
				s := fourRacks(4)
				s.Ordered = true // The coordinator is no holder.
				s.troubleHolders(holders[0], holders[1], divisor)
				wantPlanToLast(t, s, 1.25)
			})
		}
	}
}

// The whole release reaches the slow machine within a tick, so it has no intake left to compare its links with.
func TestAMachineThatHasFinishedStillReportsItsSlowUplink(t *testing.T) {
	for victim := range 7 {
		s := broadcast(6, 8, 400*MiB, sharded(2, 12*MiB))
		s.Faults = []Fault{{Kind: SlowUpload, Victims: []int{victim}, Rate: 2 * MiB, Delay: time.Second, For: time.Minute}}
		if f := Measure(s, nil); f.Err != nil || f.Worst().Wait > 2*time.Second {
			t.Errorf("machine %d held the others up for %v; error: %v", victim, f.Worst().Wait, f.Err)
		}
	}
}

// The new coordinator knows nothing of the trees, and the machines below a slow link do not know that they wait for it.
func TestASlowUplinkEndsThePlanOfAnEarlierCoordinator(t *testing.T) {
	for victim := 5; victim < 10; victim++ {
		s := fourRacks(5)
		s.Ordered, s.Pulls = true, s.Pulls[1:]
		s.Faults = []Fault{
			{Kind: Kill, Victims: []int{0}, Delay: s.Pulls[0].At + time.Second/2, For: time.Minute},
			{Kind: SlowUpload, Victims: []int{victim}, Rate: 3 * MiB, Delay: s.Pulls[0].At + 2*time.Second, For: time.Minute},
		}
		wantTarget(t, Workload{Scenario: s, Target: Target{Ratio: 1.15, Slack: 2 * time.Second}})
	}
}
