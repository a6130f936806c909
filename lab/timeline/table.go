package timeline

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// lastNamed is how many of the last machines a table names.
const lastNamed = 5

// firstPiece is the share of a release that counts as its first piece. A smaller one may be only a configuration file.
const firstPiece = 1e-4

// A phase ends, on one machine, at the time that its function returns. That is infinite if the phase never ended.
type phase struct {
	name string
	end  func(Record) float64
}

var phases = []phase{
	{"Files listed", func(r Record) float64 { return cmp.Or(r.Listed, math.Inf(1)) }},
	{"First piece", func(r Record) float64 { return r.reached(firstPiece) }},
	{"Half of the bytes", func(r Record) float64 { return r.reached(0.5) }},
	{"All bytes", func(r Record) float64 { return r.reached(1) }},
	{"Verified and placed", Record.wait},
}

func (r Record) wait() float64 {
	if r.Exit != 0 {
		return math.Inf(1)
	}
	return r.Ended
}

// reached returns when a share of the release had arrived.
func (r Record) reached(share float64) float64 {
	for _, s := range r.Samples {
		if s.Arrived >= share {
			return s.At
		}
	}
	return r.wait()
}

// Table sums up at least one record in Markdown. The pulls started together, on links of rate bytes a second,
// and the hardware allowed no shorter wait than floor seconds.
func Table(records []Record, rate, floor float64) string {
	records = slices.SortedFunc(slices.Values(records), func(a, b Record) int { return cmp.Compare(a.wait(), b.wait()) })
	ninety := rank(len(records), 0.9)
	worst, cut := records[len(records)-1].wait(), records[ninety].wait()

	var out strings.Builder
	fmt.Fprintf(&out, "%d pulls. Worst wait %s s, floor %.2f s: %s times the floor. Tail %s s.\n\n",
		len(records), number(worst), floor, number(worst/floor), number(worst-cut))

	out.WriteString("| Phase ended, s | 50% | 90% | 99% | Last |\n|---|---:|---:|---:|---:|\n")
	for _, p := range phases {
		ends := make([]float64, len(records))
		for i, r := range records {
			ends[i] = p.end(r)
		}
		slices.Sort(ends)
		out.WriteString("| " + p.name)
		for _, share := range []float64{0.5, 0.9, 0.99, 1} {
			out.WriteString(" | " + number(ends[rank(len(ends), share)]))
		}
		out.WriteString(" |\n")
	}

	var all, last tally
	for i, r := range records {
		all.add(r, cut, rate)
		if i > ninety {
			last.add(r, r.Ended, rate)
		}
	}
	out.WriteString("\n| Share of the time | All, until 90% had finished | The last tenth, to their end |\n|---|---:|---:|\n")
	row := func(name string, ofAll, ofLast float64) {
		fmt.Fprintf(&out, "| %s | %s | %s |\n", name, percent(ofAll, all.total), percent(ofLast, last.total))
	}
	for a, name := range activityNames {
		row(name, all.seconds[a], last.seconds[a])
	}
	row("*Meanwhile, cores in use*", all.cores, last.cores)
	row("*Meanwhile, uplink in use*", all.uplink, last.uplink)

	out.WriteString("\n| Last machines | Exit | Ended, s | First piece, s | Half, s | All bytes, s | Cores in use | Said that it waited for |\n|---|---:|---:|---:|---:|---:|---:|---|\n")
	for _, r := range slices.Backward(records[max(0, len(records)-lastNamed):]) {
		var own tally
		own.add(r, r.Ended, rate)
		fmt.Fprintf(&out, "| %s | %d | %s | %s | %s | %s | %s | %s |\n", r.Name, r.Exit, number(r.Ended),
			number(phases[1].end(r)), number(r.reached(0.5)), number(r.reached(1)), percent(own.cores, own.total), r.commonestWait())
	}
	return out.String()
}

// rank returns the index, among n sorted values, by which a share of them has passed.
func rank(n int, share float64) int { return int(math.Ceil(share*float64(n))) - 1 }

func (r Record) commonestWait() (reason string) {
	counts := map[string]int{}
	for _, s := range r.Samples {
		if s.Waiting != "" {
			counts[s.Waiting]++
		}
		if counts[s.Waiting] > counts[reason] {
			reason = s.Waiting
		}
	}
	return reason
}

func number(x float64) string {
	if math.IsInf(x, 0) || math.IsNaN(x) {
		return "never"
	}
	return fmt.Sprintf("%.2f", x)
}

func percent(part, whole float64) string {
	if whole == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f%%", 100*part/whole)
}
