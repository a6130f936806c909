package sweep

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/kettle-swarm/kettle/lab/report"
	"github.com/kettle-swarm/kettle/lab/sim"
)

// overloaded is the mean load of the lab's machine above which a result may say more of that machine than of Kettle.
const overloaded = 0.85

// Result is how one draw went.
type Result struct {
	Draw
	// Report is empty if the run ended before its pulls began.
	Report report.Report
	// Simulated is set if no real processes ran. Failure is then the check that failed, if any.
	Simulated bool
	Failure   error
	// Err is set if the run could not be made as drawn.
	Err error
}

// waits are those of the machines that no fault touched.
func (r Result) waits() report.Waits { return r.Report.Headline() }

// Ratio returns the worst wait over floor. If pulls were cut off, the true ratio is higher.
func (r Result) Ratio() float64 { return r.waits().OverFloor.Worst }

// Broken reports whether a promise was broken, or a healthy pull did not finish.
func (r Result) Broken() bool {
	return r.Report.Nodes > 0 && (!r.Report.OK || r.waits().Unfinished > 0)
}

func (r Result) ratioText() string {
	if r.waits().Unfinished > 0 {
		return fmt.Sprintf(">%.2f", r.Ratio())
	}
	return fmt.Sprintf("%.3f", r.Ratio())
}

// remarks lists what the numbers do not show.
func (r Result) remarks() string {
	var remarks []string
	if r.Err != nil {
		remarks = append(remarks, "void: "+r.Err.Error())
	}
	if r.Simulated {
		remarks = append(remarks, "simulated")
	}
	if r.Failure != nil {
		summary, _, _ := strings.Cut(r.Failure.Error(), "\n")
		remarks = append(remarks, summary)
	}
	if n := r.waits().Unfinished; n > 0 {
		remarks = append(remarks, fmt.Sprint(n, " unfinished"))
	}
	for _, rule := range r.Report.Checks.Broken() {
		remarks = append(remarks, fmt.Sprint("broke ", rule))
	}
	if forced := r.waits().Forced; forced > 0 {
		remarks = append(remarks, fmt.Sprintf("%.0f s forced", forced))
	}
	if r.Report.Load.Mean > overloaded {
		remarks = append(remarks, "host overloaded")
	}
	return strings.Join(remarks, "; ")
}

// String sums up the result in a line.
func (r Result) String() string {
	line := fmt.Sprintf("%s, %d nodes, %s: %s  %s", r.Name(), r.Nodes, r.Start(), r.ratioText(), r.remarks())
	return strings.TrimSpace(line)
}

// A field is one cell of the data file, with the name of its column.
type field struct {
	name  string
	value any
}

func (r Result) fields() []field {
	w := r.waits()
	return []field{
		{"draw", r.Number},
		{"nodes", r.Nodes},
		{"start", r.Start()},
		{"origin_rate", r.Origin},
		{"link_rate", r.Link},
		{"weak", r.Weak},
		{"weak_first", r.WeakFirst},
		{"old", r.Old},
		{"round_trip_us", r.RoundTrip.Microseconds()},
		{"packet", r.Packet},
		{"spread_s", r.Spread.Seconds()},
		{"congestion", r.Congestion},
		{"size", r.Size},
		{"shards", r.Shards},
		{"fault", r.describeFault()},
		{"ok", r.Err == nil && !r.Broken()},
		{"unfinished", w.Unfinished},
		{"over_floor", r.Ratio()},
		{"p50_over_floor", w.OverFloor.P50},
		{"slowest", w.Worst.Node},
		{"wait_s", w.Worst.Seconds},
		{"floor_s", w.Worst.Floor},
		{"floor_by", w.Worst.FloorBy},
		{"forced_s", w.Forced},
		{"origin_over_size", r.Report.WorstOrigin},
		{"worst_file_over_size", r.Report.WorstFile},
		{"median_intake", r.Report.Copies.Intake.P50},
		{"mute", r.Report.Copies.Mute},
		{"holder_sent", r.Report.Copies.HolderSent},
		{"cpu_s", r.Report.Costs.CPU},
		{"host_load", r.Report.Load.Mean},
		{"host_peak_load", r.Report.Load.Peak},
		{"remarks", r.remarks()},
	}
}

// WriteCSV writes a header, and a line for each result.
func WriteCSV(w io.Writer, results []Result) error {
	lines := make([][]string, 1+len(results))
	for _, f := range (Result{}).fields() {
		lines[0] = append(lines[0], f.name)
	}
	for i, r := range results {
		for _, f := range r.fields() {
			format := "%v"
			if _, isFloat := f.value.(float64); isFloat {
				format = "%.3f"
			}
			lines[1+i] = append(lines[1+i], fmt.Sprintf(format, f.value))
		}
	}
	return csv.NewWriter(w).WriteAll(lines)
}

const drawColumns = "draw\tnodes\tstart\tsize\tshards\tGbit/s\tround trip\tpacket\tweak\told\tspread\ttcp\tfault"

func (d Draw) cells() string {
	weak := fmt.Sprint(d.Weak)
	if d.WeakFirst {
		weak += " first"
	}
	return fmt.Sprintf("%d\t%d\t%s\t%.1f GB\t%d\t%g\t%v\t%d\t%s\t%d\t%v\t%s\t%s", d.Number, d.Nodes, d.Start(),
		float64(d.Size)/1e9, d.Shards, float64(d.Link)/sim.Gigabit, d.RoundTrip, d.Packet,
		weak, d.Old, d.Spread, d.Congestion, d.describeFault())
}

// WriteDraws writes a table of draws.
func WriteDraws(w io.Writer, draws []Draw) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, drawColumns+"\tfits")
	for _, d := range draws {
		fmt.Fprintf(table, "%s\t%t\n", d.cells(), d.Fits())
	}
	return table.Flush()
}

// WriteTable writes a table of results, and then their summary. The last line is for scripts, and keeps its form.
func WriteTable(w io.Writer, results []Result) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, drawColumns+"\tworst/floor\tp50\torigin\tmute\tload\tremarks")
	var healthy, faulty []Result
	for _, r := range results {
		fmt.Fprintf(table, "%s\t%s\t%.3f\t%.2f\t%d\t%.0f%%\t%s\n", r.cells(), r.ratioText(), r.waits().OverFloor.P50,
			r.Report.WorstOrigin, r.Report.Copies.Mute, 100*r.Report.Load.Mean, r.remarks())
		if r.Number <= Healthy {
			healthy = append(healthy, r)
		} else {
			faulty = append(faulty, r)
		}
	}
	if len(healthy) > 0 && len(faulty) > 0 {
		fmt.Fprintf(table, "\nwithout faults: %s\nwith faults: %s\n", summary(healthy), summary(faulty))
	}
	fmt.Fprintf(table, "\nresult: %s\n", summary(results))
	return table.Flush()
}

// summary counts a run that was cut off at the ratio that it had reached, and leaves out only those that are void.
func summary(results []Result) string {
	var ratios []float64
	var cutOff, broken, void, loaded int
	count := func(total *int, condition bool) {
		if condition {
			*total++
		}
	}
	for _, r := range results {
		if r.Err == nil {
			ratios = append(ratios, r.Ratio())
		}
		count(&cutOff, r.waits().Unfinished > 0)
		count(&broken, r.Broken())
		count(&void, r.Err != nil)
		count(&loaded, r.Report.Load.Mean > overloaded)
	}
	var worst, median float64
	if len(ratios) > 0 {
		slices.Sort(ratios)
		worst = ratios[len(ratios)-1]
		median = ratios[len(ratios)/2]
	}
	return fmt.Sprintf("draws=%d worst/floor=%.3f median=%.3f unfinished=%d broken=%d void=%d overloaded=%d",
		len(results), worst, median, cutOff, broken, void, loaded)
}
