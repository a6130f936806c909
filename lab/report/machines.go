package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/kettle-swarm/kettle/lab/floor"
	"github.com/kettle-swarm/kettle/lab/history"
)

// Copies says how much machines took in and sent, in copies of what they asked for or held. The bytes are the
// kernel's count of payload where nodes have links of their own, so they include TLS, control traffic and all that was
// thrown away. On loopback they are the nodes' own counts of piece bytes.
type Copies struct {
	// Intake is what each machine that no fault touched took in, over the size of what it asked for and lacked.
	Intake Spread `json:"intake"`
	// HolderSent is the most that any machine sent over the size of what it held beforehand, and Holder its name.
	// A machine that asked for other files is left out, since it sent those too.
	HolderSent float64 `json:"holder_sent,omitempty"`
	Holder     string  `json:"holder,omitempty"`
	// Mute counts the machines whose uplinks went unused: they asked, met no fault, have an uplink as fast as the
	// median one, and sent under [floor.MuteShare] of what they asked for.
	Mute int `json:"mute"`
}

func measureCopies(x *history.Index) (c Copies) {
	counted := map[[2]string]bool{}
	count := func(sizes map[string]int64, node, file string) {
		if key := [2]string{node, file}; !counted[key] {
			counted[key] = true
			sizes[node] += x.File(file).Size
		}
	}
	held := map[string]int64{}
	for _, a := range x.Adds {
		count(held, a.Node, a.File)
	}
	asked := map[string]int64{}
	for i := range x.Pulls {
		for _, e := range sought(&x.Pulls[i]).Files {
			count(asked, x.Pulls[i].Node, e.SHA256)
		}
	}
	var intakes []float64
	usual := medianUplink(x.Nodes)
	for _, n := range x.Nodes {
		in, out := exchanged(x, n)
		if asked[n.Name] > 0 && len(x.FaultsOf(n.Name)) == 0 {
			intakes = append(intakes, float64(in)/float64(asked[n.Name]))
			if uplink(n) >= usual && float64(out) < floor.MuteShare*float64(asked[n.Name]) {
				c.Mute++
			}
		}
		if sent := divide(float64(out), float64(held[n.Name])); asked[n.Name] == 0 && sent > c.HolderSent {
			c.HolderSent = sent
			c.Holder = n.Name
		}
	}
	c.Intake = spread(intakes)
	return c
}

func uplink(n history.Node) float64 { return cmp.Or(float64(n.Up), math.Inf(1)) }

func medianUplink(nodes []history.Node) float64 {
	rates := make([]float64, len(nodes))
	for i, n := range nodes {
		rates[i] = uplink(n)
	}
	return spread(rates).P50
}

// exchanged returns the bytes that a node received and sent.
func exchanged(x *history.Index, n history.Node) (in, out int64) {
	if n.Received > 0 {
		return n.Received, n.Sent
	}
	for _, life := range x.LivesOf(n.Name) {
		last := lastStatus(x, life)
		in += total(last.Received)
		out += last.Sent
	}
	return in, out
}

// slowest returns the pulls of [Report.Headline] with the highest wait over floor.
func (r *Report) slowest() []Wait {
	const named = 5
	var waits []Wait
	for i := range r.x.Pulls {
		if p := &r.x.Pulls[i]; r.headlines(p) && timed(r.x, p) {
			waits = append(waits, r.wait(p))
		}
	}
	slices.SortStableFunc(waits, func(a, b Wait) int { return compareWaits(b, a) })
	return waits[:min(named, len(waits))]
}

func compareWaits(a, b Wait) int {
	return cmp.Or(cmp.Compare(a.OverFloor(), b.OverFloor()), cmp.Compare(a.Seconds, b.Seconds))
}

func (r *Report) slowestTable() table {
	t := table{Head: []string{"Slowest machines", "up", "down", "asked at", "wait", "floor", "set by", "wait/floor"}}
	for _, w := range r.Slowest {
		name := w.Node
		if w.Unfinished {
			name += " (unfinished)"
		}
		t.add(name, formatRate(w.Up), formatRate(w.Down), fmt.Sprintf("%.1f s", w.Asked), formatSeconds(w.Seconds),
			formatSeconds(w.Floor), cmp.Or(w.FloorBy, none), formatRatio(w.OverFloor()))
	}
	return t
}

func (r *Report) copiesTable() table {
	c := r.Copies
	return table{
		Head: []string{"Copies", "median node took in", "most taken in", "first holder sent", "mute machines"},
		Rows: [][]string{{
			"", formatRatio(c.Intake.P50), formatRatio(c.Intake.Worst), formatRatio(c.HolderSent), fmt.Sprint(c.Mute),
		}},
	}
}

func (r *Report) loadTable() table {
	return table{
		Head: []string{"Lab host", "busy on average", "in its busiest second"},
		Rows: [][]string{{"", fmt.Sprintf("%.0f%%", 100*r.Load.Mean), fmt.Sprintf("%.0f%%", 100*r.Load.Peak)}},
	}
}
