package report

import (
	"cmp"
	"slices"

	"github.com/kettle-swarm/kettle/lab/history"
)

// Release is the waits of the pulls of one target.
type Release struct {
	Target string `json:"target"`
	Waits  Waits  `json:"waits"`
}

// releases lists the targets in the order in which they were first asked for, if there are several.
func (r *Report) releases() []Release {
	var all []Release
	byStart := func(a, b history.Pull) int { return cmp.Compare(a.Start, b.Start) }
	for _, pull := range slices.SortedFunc(slices.Values(r.x.Pulls), byStart) {
		if !slices.ContainsFunc(all, func(known Release) bool { return known.Target == pull.Target }) {
			waits := r.measureWaits(func(p *history.Pull) bool { return p.Target == pull.Target && r.headlines(p) })
			all = append(all, Release{pull.Target, waits})
		}
	}
	if len(all) == 1 {
		return nil
	}
	return all
}

func (r *Report) releaseTable() table {
	t := table{Head: []string{"Release", "pulls", "longest wait", "p50/floor", "worst/floor", "worst/pooled floor"}}
	for _, release := range r.Releases {
		w := release.Waits
		t.add(release.Target, formatCount(w.Pulls), formatSeconds(w.Seconds.Worst), formatRatio(w.OverFloor.P50),
			formatRatio(w.OverFloor.Worst), formatRatio(w.OverPooled.Worst))
	}
	if !r.Pooled {
		t.drop("worst/pooled floor")
	}
	return t
}
