package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The release of every [Crowd], and the least time that it can take.
const (
	crowdRelease = 8 * MiB
	crowdOrigin  = 256 << 10
	CrowdFloor   = crowdRelease / crowdOrigin * time.Second
)

// Crowd is something that a whole large site does at once.
type Crowd struct {
	Name string
	Scenario
}

// Crowds returns the events that strain a site of some size. In each, every machine pulls one release.
func Crowds(nodes int, costs Processors) []Crowd {
	base := func(faults ...Fault) Scenario {
		s := Cold(1, nodes, crowdRelease, crowdOrigin, faults...)
		s.Processors, s.BootstrapExpect, s.Deadline = costs, 4, 3*time.Minute
		return s
	}
	lose := func(kind Kind, aim Role, count int) Scenario {
		return base(Fault{Kind: kind, Aim: aim, Count: count, Progress: 0.4, For: Forever})
	}
	cold, joining := base(), base()
	joining.Sites[0].Spares = nodes * 3 / 4
	for node := range nodes {
		cold.Pulls[node].At = 0
		if node >= nodes-joining.Sites[0].Spares {
			joining.Pulls[node].At += 10*time.Second + time.Second*time.Duration(node)/time.Duration(nodes)
		}
	}
	replace := func(kind Kind) Scenario {
		victims := numbers(nodes/5, nodes)
		s := Cold(1, nodes+len(victims), crowdRelease, crowdOrigin, Fault{Kind: kind, Victims: victims, Progress: 0.2, For: Forever})
		s.Processors, s.BootstrapExpect, s.Deadline, s.Sites[0].Spares = costs, 4, 3*time.Minute, len(victims)
		for i := range victims {
			s.Pulls[nodes+i].At += 10*time.Second + 5*time.Second*time.Duration(i)/time.Duration(len(victims))
		}
		return s
	}
	spot := replace(Destroy)
	spot.Sites[0].Spot = numbers(nodes/5, spot.Sites[0].Nodes)
	rush := cold
	rush.BootSpread = 6 * time.Second
	// withCoordinator also loses the first in line, and has the rest fall silent over three seconds.
	withCoordinator := func(s Scenario) Scenario {
		loss := s.Faults[0]
		s.Faults = []Fault{{Kind: Destroy, Aim: Coordinator, Count: 1, Progress: loss.Progress, For: Forever}}
		for wave := range slices.Chunk(loss.Victims, len(loss.Victims)/4+1) {
			s.Faults = append(s.Faults, Fault{Kind: Destroy, Victims: wave, Progress: loss.Progress, Delay: loss.Delay, For: Forever})
			loss.Delay += time.Second
		}
		return s
	}
	return []Crowd{
		{"settled", base()},
		{"cold-start", cold},
		{"rush", rush},
		{"three-quarters-join", joining},
		{"coordinator-killed", lose(Kill, Coordinator, 1)},
		{"coordinator-silent", lose(PowerOff, Coordinator, 1)},
		{"and-its-heir", lose(PowerOff, Coordinator, 2)},
		{"one-in-twenty-silent", lose(PowerOff, Anyone, nodes/20)},
		{"most-killed-and-replaced", replace(Kill)},
		{"most-silent-and-replaced", replace(Destroy)},
		{"spot-silent-and-replaced", spot},
		{"most-and-coordinator", withCoordinator(replace(Destroy))},
		{"spot-and-coordinator", withCoordinator(spot)},
	}
}

// Turmoil is how a run's first site fared as a whole.
type Turmoil struct {
	// Formed is how long after the last first boot one coordinator had every running machine. It is negative if none had.
	Formed time.Duration
	// Sessions counts the times that a machine joined a coordinator, and Handshakes all links that were made to find one.
	Sessions, Handshakes int
	// OriginIdle is the longest that the origin link was idle, between its first byte and its last.
	OriginIdle time.Duration
	// OriginStart is how long after the first pull that first byte came.
	OriginStart time.Duration

	originBusyUntil time.Duration
}

// count is called for each message that is sent.
func (t *Turmoil) count(m wire.Message) {
	if _, joins := m.(*wire.Join); joins {
		t.Sessions++
	}
}

// sample is called once in each watchPause.
func (t *Turmoil) sample(w *world) {
	s := w.sites[0]
	if until := s.hub.link.busyUntil; until != t.originBusyUntil {
		if t.originBusyUntil > 0 {
			t.OriginIdle = max(t.OriginIdle, w.now-t.originBusyUntil)
		} else {
			t.OriginStart = w.now - slices.MinFunc(w.Pulls, func(a, b Pull) int { return cmp.Compare(a.At, b.At) }).At
		}
		t.originBusyUntil = until
	}
	if t.Formed > 0 {
		return
	}
	t.Formed = -1
	var lastBoot time.Duration
	running, most := 0, 0
	for _, m := range s.machines {
		if !m.booted {
			return
		}
		if lastBoot = max(lastBoot, m.bootedAt); m.process != nil {
			running++
			most = max(most, len(m.process.core.Present()))
		}
	}
	if most >= running {
		t.Formed = w.now - lastBoot
	}
}
