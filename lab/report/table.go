package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/kettle-swarm/kettle/lab/checker"
)

// A table is shown both in a terminal and on the page. Its first column is text
// and the others are numbers.
type table struct {
	Head []string
	Rows [][]string
}

func (t *table) add(cells ...string) { t.Rows = append(t.Rows, cells) }

func (t table) String() string {
	lines := append([][]string{t.Head}, t.Rows...)
	widths := make([]int, len(t.Head))
	for _, line := range lines {
		for i, cell := range line {
			widths[i] = max(widths[i], utf8.RuneCountInString(cell))
		}
	}
	var text strings.Builder
	for _, line := range lines {
		fmt.Fprintf(&text, "%-*s", widths[0], line[0])
		for i := 1; i < len(line); i++ {
			fmt.Fprintf(&text, "  %*s", widths[i], line[i])
		}
		text.WriteByte('\n')
	}
	return text.String()
}

// WriteTable writes the report for a terminal.
func (r *Report) WriteTable(w io.Writer) error {
	const fewFaults, fewFiles = 8, 3
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s\n", r.Scenario, r.summary())
	for _, note := range r.Notes {
		fmt.Fprintf(&text, "Note: %s\n", note)
	}
	for i, f := range r.x.Faults {
		if i == fewFaults {
			fmt.Fprintf(&text, "and %s more\n", plural(len(r.x.Faults)-i, "fault"))
			break
		}
		fmt.Fprintf(&text, "Fault at %.1f s: %s\n", r.x.Clock(f.At), r.describeFault(f))
	}
	for _, t := range []table{
		r.waitTable(), r.slowestTable(), r.releaseTable(), r.siteTable(), r.trafficTable(), r.fileTable(fewFiles),
	} {
		if len(t.Rows) > 0 {
			fmt.Fprintf(&text, "\n%s", t)
		}
	}
	text.WriteByte('\n')
	for _, t := range r.costTables() {
		text.WriteString(t.inline())
	}
	if _, err := fmt.Fprintln(w, text.String()); err != nil {
		return err
	}
	if err := r.Checks.WriteText(w); err != nil {
		return err
	}
	// The last line is for scripts, and keeps its form.
	_, err := fmt.Fprintf(w, "\nresult: worst/floor=%.3f origin/size=%.3f cpu/GiB=%.2f wait=%.2f unfinished=%d ok=%t\n",
		r.Headline().OverFloor.Worst, r.WorstOrigin, r.Costs.CPUPerGiB, r.Headline().Seconds.Worst, r.Headline().Unfinished, r.OK)
	return err
}

func (r *Report) summary() string {
	var racks string
	if r.WorstRack > 0 {
		racks = fmt.Sprintf(", at most %.2f copies into a rack", r.WorstRack)
	}
	return fmt.Sprintf("%s in %s, %s, %s delivered%s, seed %d",
		plural(r.Nodes, "node"), plural(len(r.Sites), "site"), plural(r.All.Pulls, "pull"), formatBytes(r.Costs.Delivered), racks, r.Seed)
}

func (r *Report) waitTable() table {
	t := table{Head: []string{"Wait", "finished", "p50", "p99", "worst"}}
	add := func(name string, w Waits) {
		row := func(name, finished string, s Spread, format func(float64) string) {
			t.add(name, finished, format(s.P50), format(s.P99), format(s.Worst))
		}
		row(name, fmt.Sprintf("%d of %d", w.Pulls-w.Unfinished, w.Pulls), w.Seconds, formatSeconds)
		row("  over floor", "", w.OverFloor, formatRatio)
		if w.Forced > 0 {
			t.add("  forced by promise 3, and left out", "", "", "", formatSeconds(w.Forced))
		}
		if r.Pooled {
			row("  over pooled floor", "", w.OverPooled, formatRatio)
		}
	}
	if r.Healthy.Pulls != r.All.Pulls && r.Healthy.Pulls > 0 {
		add("healthy nodes", r.Healthy)
	}
	add("all nodes", r.All)
	return t
}

func (r *Report) siteTable() table {
	t := table{Head: []string{"Site", "nodes", "origin link", "worst pull", "floor", "pooled floor", "wait/floor", "origin/size"}}
	for _, s := range r.Sites {
		worst := s.Waits.Worst
		t.add(s.Name, formatCount(s.Nodes), formatRate(s.OriginRate), formatSeconds(worst.Seconds), formatSeconds(worst.Floor),
			formatSeconds(worst.PooledFloor), formatRatio(s.Waits.OverFloor.Worst), fmt.Sprintf("%.3f×", s.OverSize()))
	}
	if !r.Pooled {
		t.drop("pooled floor")
	}
	return t
}

func (t *table) drop(column string) {
	i := slices.Index(t.Head, column)
	t.Head = slices.Delete(t.Head, i, i+1)
	for j, row := range t.Rows {
		t.Rows[j] = slices.Delete(row, i, i+1)
	}
}

func (r *Report) trafficTable() table {
	t := table{Head: []string{
		"Traffic", "from origin", "own site", "other sites", "on the wire", "hub lookups", "downloads", "429s",
	}}
	add := func(name string, s Traffic) {
		t.add(name, formatBytes(s.Origin), formatBytes(s.Received.Site), formatBytes(s.Received.Remote),
			formatBytes(s.FromSites), formatCount(s.Lookups()), formatCount(s.Downloads()), formatCount(s.Refused))
	}
	for _, s := range r.Sites {
		add(s.Name, s.Traffic)
	}
	if len(r.Sites) > 1 {
		add("total", r.Total)
	}
	if r.Total.FromSites == 0 {
		t.drop("on the wire")
	}
	return t
}

// fileTable lists the files that cost a site the most for their size.
func (r *Report) fileTable(limit int) table {
	t := table{Head: []string{"Costliest files", "site", "size", "origin/size", "allowed"}}
	budgets := slices.SortedStableFunc(slices.Values(r.Checks.Budgets), func(a, b checker.Budget) int {
		return cmp.Or(cmp.Compare(b.Ratio(), a.Ratio()), cmp.Compare(b.Size, a.Size))
	})
	for _, b := range budgets[:min(limit, len(budgets))] {
		t.add(b.Name, b.Site, formatBytes(b.Size), formatRatio(b.Ratio()), fmt.Sprintf("%.2f×", divide(float64(b.Allowed()), float64(b.Size))))
	}
	return t
}

func (r *Report) costTables() []table {
	c := r.Costs
	return []table{r.copiesTable(), {
		Head: []string{"CPU", "per GiB delivered", "median daemon", "coordinator"},
		Rows: [][]string{{"", formatSeconds(c.CPUPerGiB), formatSeconds(c.MedianCPU), formatSeconds(c.CoordinatorCPU)}},
	}, {
		Head: []string{"Memory", "idle daemon", "peak daemon", "peak pull", "together"},
		Rows: [][]string{{"", formatBytes(c.Idle), formatBytes(c.PeakDaemon), formatBytes(c.PeakPull), formatBytes(c.PeakTogether)}},
	}, {
		Head: []string{"Network", "control traffic", "most sockets", "at a coordinator"},
		Rows: [][]string{{"", formatPercent(c.ControlShare), formatCount(c.Sockets), formatCount(c.CoordinatorSockets)}},
	}, r.loadTable()}
}

// inline writes a table of one row on one line.
func (t table) inline() string {
	var parts []string
	for i := 1; i < len(t.Head); i++ {
		parts = append(parts, t.Head[i]+" "+t.Rows[0][i])
	}
	return fmt.Sprintf("%-9s  %s\n", t.Head[0], strings.Join(parts, ", "))
}
