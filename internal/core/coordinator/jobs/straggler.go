package jobs

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// A machine lags if it is heading for lagFactor times the median wait, plus
	// lagGrace. None is judged before it has had lagGrace to get going.
	lagFactor = 2
	lagGrace  = 3 * time.Second
)

// Stragglers returns the indexes of the machines that hold a release up, worst
// first: those that failed, do not answer, say what they wait for, or lag.
func Stragglers(machines []wire.Machine) (indexes []int) {
	var waits []float64
	for _, m := range machines {
		if m.Phase == wire.Working || m.Phase == wire.Done {
			waits = append(waits, expectedWait(m.Progress))
		}
	}
	limit := math.Inf(1)
	slices.Sort(waits)
	if len(waits) > 0 {
		limit = lagFactor*waits[(len(waits)-1)/2] + lagGrace.Seconds()
	}
	for i, m := range machines {
		lags := m.Elapsed > lagGrace && (m.Why != "" || expectedWait(m.Progress) > limit)
		if m.Phase != wire.Done && (m.Phase != wire.Working || lags) {
			indexes = append(indexes, i)
		}
	}
	severity := map[wire.Phase]int{wire.Failed: 2, wire.Silent: 1, wire.Unknown: 1}
	slices.SortStableFunc(indexes, func(i, j int) int {
		a := machines[i]
		b := machines[j]
		return cmp.Or(cmp.Compare(severity[b.Phase], severity[a.Phase]), cmp.Compare(b.Size-b.Held, a.Size-a.Held))
	})
	return indexes
}

// expectedWait is a job's whole length in seconds, should it keep its rate.
func expectedWait(p wire.Progress) float64 {
	if p.Phase == wire.Done || (p.Size > 0 && p.Held == p.Size) {
		return p.Elapsed.Seconds()
	}
	if p.Rate == 0 {
		return math.Inf(1)
	}
	return p.Elapsed.Seconds() + float64(p.Size-p.Held)/float64(p.Rate)
}

// Name is what people know a machine by.
func Name(m wire.Machine) string {
	if m.Name == "" {
		return m.Addr.String()
	}
	return m.Name + " (" + m.Addr.String() + ")"
}
