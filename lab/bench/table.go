package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Results are the runs of a suite.
type Results struct {
	Suite Suite
	Runs  []Run
}

var subjects = []string{Kettle, Baseline, "libtorrent", "http"}

// of returns the runs of one row and subject, in the order in which they were made.
func (r Results) of(row, subject string) []Run {
	return where(r.Runs, func(run Run) bool { return run.Row == row && run.Subject == subject })
}

// A column has one cell for the runs of a row by one build.
type column struct {
	head string
	cell func(Row, []Run) string
}

// every shows a number from each run.
func every(head, format string, value func(Run) float64) column {
	return column{head, func(_ Row, runs []Run) string {
		var cells []string
		for _, run := range runs {
			cells = append(cells, number(format, value(run)))
		}
		return strings.Join(cells, " ")
	}}
}

// most shows the highest number of any run.
func most(head, format string, value func(Run) float64) column {
	return column{head, func(_ Row, runs []Run) string {
		return number(format, value(slices.MaxFunc(runs, func(a, b Run) int { return cmp.Compare(value(a), value(b)) })))
	}}
}

func number(format string, value float64) string {
	if value == 0 {
		return "–"
	}
	return fmt.Sprintf(format, value)
}

var (
	seconds   = every("Worst wait, s", "%.1f", func(r Run) float64 { return r.Wait })
	overFloor = every("Worst wait / floor", "%.3f", func(r Run) float64 { return r.OverFloor })
	origin    = every("Origin / size", "%.3f", func(r Run) float64 { return r.Origin })
	cpu       = every("CPU, s/GiB", "%.1f", func(r Run) float64 { return r.CPU })
	tail      = most("Tail, s", "%.2f", func(r Run) float64 { return r.Tail })
	idle      = most("Idle, MiB", "%.0f", func(r Run) float64 { return r.Idle })
	peak      = most("Peak, MiB", "%.0f", func(r Run) float64 { return r.Peak })
	together  = most("With pull, MiB", "%.0f", func(r Run) float64 { return r.Together })
	control   = most("Control", "%.2f%%", func(r Run) float64 { return r.Control })
	sockets   = most("Sockets", "%.0f", func(r Run) float64 { return r.Sockets })
	lookups   = most("Hub lookups", "%.0f", func(r Run) float64 { return r.Lookups })
	verdict   = column{"Verdict (target)", judge}
)

// layouts holds the columns of each kind of table.
var layouts = map[string][]column{
	"waits":  {overFloor, origin, verdict},
	"pooled": {overFloor, every("Over pooled floor", "%.2f", func(r Run) float64 { return r.OverPooled }), origin, verdict},
	"costs":  {cpu, tail, idle, peak, together, control, sockets, lookups},
	"copy":   {every("Wait, s", "%.2f", func(r Run) float64 { return r.Wait }), every("CPU, s/GiB", "%.2f", func(r Run) float64 { return r.CPU }), peak, verdict},
	"sweep":  {overFloor, origin, cpu, every("Coordinator CPU, s", "%.1f", func(r Run) float64 { return r.CoordinatorCPU }), sockets, verdict},
	"large":  {seconds, origin, tail, peak, together, verdict},
}

// judge holds Kettle's builds to the row's targets, and all subjects to the lab's checks.
func judge(row Row, runs []Run) string {
	if failed := len(where(runs, func(r Run) bool { return !r.Sound() })); failed > 0 {
		return fmt.Sprintf("**failed** %d of %d", failed, len(runs))
	}
	if runs[0].Commit == "" || row.Wait+row.Origin == 0 {
		return "correct"
	}
	target := fmt.Sprintf("(%s, %s)", number("%.2f", row.Wait), number("%.2f", row.Origin))
	if missed := len(where(runs, func(r Run) bool { return !row.Met(r) })); missed > 0 {
		return fmt.Sprintf("**missed** %d of %d %s", missed, len(runs), target)
	}
	return "met " + target
}

// Table returns a Markdown table of the named rows and groups.
func (r Results) Table(layout string, names ...string) (string, error) {
	columns := layouts[layout]
	if columns == nil {
		return "", fmt.Errorf("there is no kind of table called %q", layout)
	}
	rows, err := r.Suite.Select(names...)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	line := func(cells ...string) { fmt.Fprintf(&text, "| %s |\n", strings.Join(cells, " | ")) }
	head := []string{"Row", "Program", "Batches"}
	for _, c := range columns {
		head = append(head, c.head)
	}
	line(head...)
	line(slices.Repeat([]string{"---"}, len(head))...)
	for _, row := range rows {
		name := "`" + row.Name + "`"
		for _, runs := range r.groups(row.Name) {
			cells := []string{name, program(runs[0]), batches(runs)}
			for _, c := range columns {
				cells = append(cells, c.cell(row, runs))
			}
			line(cells...)
			name = ""
		}
		if name != "" {
			line(name, "not run")
		}
	}
	return text.String(), nil
}

// groups divides a row's runs by subject and commit.
func (r Results) groups(row string) (groups [][]Run) {
	for _, subject := range subjects {
		for runs := r.of(row, subject); len(runs) > 0; {
			last := runs[len(runs)-1]
			alike := func(run Run) bool { return run.Commit == last.Commit }
			groups = append(groups, where(runs, alike))
			runs = slices.DeleteFunc(runs, alike)
		}
	}
	return groups
}

func program(run Run) string {
	if run.Subject == Kettle {
		return "**Kettle** " + run.Commit
	}
	return strings.TrimSpace(run.Subject + " " + run.Commit)
}

func batches(runs []Run) string {
	var names []string
	for _, run := range runs {
		names = append(names, run.Batch)
	}
	return strings.Join(slices.Compact(names), " ")
}
