package sim

import (
	"math/rand/v2"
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

// A tree is as slow as its slowest link, so a slow machine must end the plan wherever it is.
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

func TestAPlanSendsEachPieceOnceThroughThinRackLinks(t *testing.T) {
	s := broadcast(4, 48, Gigabit, sharded(2, 32*MiB), 6, 6, 6, 6, 6, 6, 6, 6)
	for i := range s.Sites[0].Racks {
		s.Sites[0].Racks[i].In, s.Sites[0].Racks[i].Out = 8*MiB, 8*MiB
	}
	wantTarget(t, Workload{Scenario: s, Target: broadcastTarget})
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
