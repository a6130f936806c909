package sim

import (
	"slices"
	"testing"
	"time"
)

// thinRacks has 18 racks of four, whose links are a hundredth of a port. The holder is in the last, and the floor is 12 s.
func thinRacks(seed uint64) Scenario {
	s := broadcast(seed, 72, 400*MiB, sharded(3, 16*MiB))
	s.Sites[0].Racks = slices.Repeat([]Rack{{Nodes: 4, In: 4 * MiB, Out: 4 * MiB}}, 18)
	s.Stagger(time.Second / 4)
	return s
}

// The first of a rack to ask becomes its owner, and in the holder's rack its exporter.
func TestAThinLinkStaysFullWhateverHappensToItsOwner(t *testing.T) {
	const coordinator, owner, exporter = 0, 8, 68
	strike := func(kind Kind, victim int) func(*Scenario) {
		return func(s *Scenario) {
			at := slices.MinFunc(s.Pulls, func(a, b Pull) int { return int(a.At - b.At) }).At
			s.Ordered = true
			s.Pulls[victim].At = at - time.Second/20
			s.Faults = []Fault{{Kind: kind, Victims: []int{victim}, Rate: MiB / 2, Delay: at + 4*time.Second, For: time.Minute}}
		}
	}
	for name, c := range map[string]struct {
		change func(*Scenario)
		slack  time.Duration
	}{
		"healthy":                             {func(*Scenario) {}, 0},
		"an owner is killed":                  {strike(Kill, owner), time.Second},
		"an owner is paused":                  {strike(Pause, owner), 3 * time.Second},
		"an owner's port falls":               {strike(Throttle, owner), 5 * time.Second},
		"an owner's uplink falls":             {strike(SlowUpload, owner), 3 * time.Second},
		"the exporter is killed":              {strike(Kill, exporter), 2 * time.Second},
		"the exporter is paused":              {strike(Pause, exporter), 4 * time.Second},
		"the exporter's uplink falls":         {strike(SlowUpload, exporter), 4 * time.Second},
		"an owner that coordinates is paused": {strike(Pause, coordinator), 3 * time.Second},
		"the whole rack holds it": {func(s *Scenario) {
			s.Sites[0].Holders, s.Pulls = 4, s.Pulls[:exporter]
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := thinRacks(1)
			c.change(&s)
			wantTarget(t, Workload{name, s, Target{Ratio: 1.3, Slack: c.slack, RackCopies: 1.2}})
		})
	}
}

// Members that are not gateways may reach a new coordinator first, which then knows of no gateway in their racks.
func TestATakeoverGivesNoRackASecondOwner(t *testing.T) {
	s := broadcast(1, 170, 400*MiB, sharded(3, 16*MiB))
	s.Sites[0].Racks = slices.Repeat([]Rack{{Nodes: 10, In: 4 * MiB, Out: 4 * MiB}}, 17)
	s.Faults = []Fault{{Kind: Kill, Aim: Coordinator, Count: 1, Delay: s.Pulls[0].At + 3*time.Second, For: Forever}}
	wantTarget(t, Workload{Scenario: s, Target: Target{Ratio: 1.3, Slack: 4 * time.Second, RackCopies: 1.2}})
}
