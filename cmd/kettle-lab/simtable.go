package main

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/sim"
	"github.com/kettle-swarm/kettle/lab/sweep"
)

// quickTransfers is about what a core simulates in half a minute.
const quickTransfers = 250_000

type tableOptions struct {
	skip             string
	first, seeds     uint64
	list, why, trace bool
	large, sweep     bool
}

func newSimTableCommand() *cobra.Command {
	var o tableOptions
	cmd := &cobra.Command{
		Use:   "table [PATTERN]",
		Short: "Simulate workloads at real sizes and rates, and compare each wait with its floor",
		Long: `Table runs the workloads whose names match a regular expression, side by side. It
exits 1 if any misses its target. docs/design/simulation.md explains the columns.`,
		Example: `  kettle-lab sim table --skip 'cold|100g'
  kettle-lab sim table 'rollout|busy' --seeds 8
  kettle-lab sim table holder-10g-60-staggered$ --why`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			rows, err := o.choose(strings.Join(args, ""))
			if err != nil {
				return err
			}
			return o.run(cmd.OutOrStdout(), rows)
		},
	}
	f := cmd.Flags()
	f.StringVar(&o.skip, "skip", "", "leave out the workloads that match this `PATTERN`")
	f.Uint64Var(&o.first, "first", 1, "the first seed")
	f.Uint64Var(&o.seeds, "seeds", 1, "how many seeds to run each workload with")
	// The next two cover more sizes and links than the usual table; what that finds was not counted. Off because they take
	// minutes. Use them after a change to flow control. See journal/the-real-range.md.
	f.BoolVar(&o.large, "large", false, "include the workloads that take minutes each: hundreds of askers, or 60 GB")
	f.BoolVar(&o.sweep, "sweep", false, "take the draws of the sweep, which are called draw-01 and so on")
	// The next three are for choosing a workload or explaining a slow one; off because they replace or bury the table. Nothing was
	// measured, and they have no journal entry.
	f.BoolVar(&o.list, "list", false, "describe the workloads, and run nothing")
	f.BoolVar(&o.why, "why", false, "also show how busy the links were, and who waited longest or sent least")
	f.BoolVar(&o.trace, "trace", false, "print each fault, election and lease of a single run")
	cmd.MarkFlagsMutuallyExclusive("sweep", "seeds")
	cmd.MarkFlagsMutuallyExclusive("sweep", "first")
	return cmd
}

func (o tableOptions) choose(pattern string) (rows []sim.Workload, err error) {
	only, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	skip, err := regexp.Compile(cmp.Or(o.skip, "^$"))
	if err != nil {
		return nil, err
	}
	if o.sweep {
		for i := range sweep.Count {
			rows = append(rows, sweep.New(1+i).Workload())
		}
	} else {
		for i := range o.seeds {
			rows = append(rows, sim.Workloads(o.first+i)...)
		}
	}
	rows = slices.DeleteFunc(rows, func(w sim.Workload) bool {
		return !only.MatchString(w.Name) || skip.MatchString(w.Name) || (w.Transfers() > quickTransfers && !o.large)
	})
	switch {
	case len(rows) == 0:
		return nil, fmt.Errorf("no workload matches %q; --list --large shows them all", pattern)
	case o.trace && len(rows) > 1:
		return nil, fmt.Errorf("--trace follows one run, and %d match; end the pattern with $", len(rows))
	}
	return rows, nil
}

func (o tableOptions) run(out io.Writer, rows []sim.Workload) error {
	if o.list {
		for _, w := range rows {
			fmt.Fprintf(out, "%s, with the target %+v\n%v\n", w.Name, w.Target, w.Scenario)
		}
		return nil
	}
	var trace io.Writer
	if o.trace {
		trace = out
	}
	// The largest start first, so that the others fill the time beside them.
	queue := make([]int, len(rows))
	for i := range queue {
		queue[i] = i
	}
	slices.SortStableFunc(queue, func(a, b int) int { return cmp.Compare(rows[b].Transfers(), rows[a].Transfers()) })
	results := sim.SideBySide(len(rows), func(i int) tableRow { return o.measure(rows[queue[i]], trace) })

	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table,
		"SIMULATED\tseed\tfloor s\tworst\tmedian\tmute\torigin\tresigned\tmsgs/piece\ttook s\tmisses\tremarks")
	var why strings.Builder
	var worst []float64
	missed := 0
	for i := range rows {
		r := results[slices.Index(queue, i)]
		fmt.Fprintln(table, r.cells)
		why.WriteString(r.why)
		worst = append(worst, r.worst)
		if r.missed {
			missed++
		}
	}
	slices.Sort(worst)
	fmt.Fprintf(table, "\nresult: runs=%d missed=%d worst/floor=%.3f median=%.3f (less 2 s for floors under 10 s)\n",
		len(rows), missed, worst[len(worst)-1], worst[len(worst)/2])
	err := table.Flush()
	fmt.Fprint(out, why.String())
	if err == nil && missed > 0 {
		return errBroken
	}
	return err
}

// tableRow is all that is kept of a run, whose world may take gigabytes.
type tableRow struct {
	cells, why string
	worst      float64
	missed     bool
}

func (o tableOptions) measure(w sim.Workload, trace io.Writer) tableRow {
	began := time.Now()
	f := sim.Measure(w.Scenario, trace)
	misses, worst := w.Misses(f), f.Worst()
	var why strings.Builder
	if o.why {
		fmt.Fprintf(&why, "\n== %s, %v", w.Name, w.Scenario)
		_ = f.Explain(&why) // A Builder never fails.
	}
	cells := fmt.Sprintf("%s\t%d\t%.1f\t%.3f\t%.3f\t%d\t%.3f\t%d\t%.1f\t%.0f\t%s\t%s",
		w.Name, w.Seed, worst.Floor.Seconds(), worst.Ratio(), f.Median().Ratio(), f.Mute, f.Origin, f.Resignations,
		f.Messages, time.Since(began).Seconds(), cmp.Or(strings.Join(misses, ","), "-"), remark(w, f))
	return tableRow{cells, why.String(), f.WorstCharged().Charged(), len(misses) > 0}
}

// remark gives the figure that only this workload is judged by, or the check that failed.
func remark(w sim.Workload, f sim.Figures) string {
	switch {
	case f.Err != nil:
		summary, _, _ := strings.Cut(f.Err.Error(), "\n")
		return summary
	case w.Target.Resumed > 0 && f.Resumed == sim.Forever:
		return "never uploads again"
	case w.Target.Resumed > 0:
		return fmt.Sprintf("uploads again after %.1f s", f.Resumed.Seconds())
	case f.Dropped > 0:
		return fmt.Sprintf("%.2f copies into a rack, %.0f%% dropped", f.RackCopies, 100*f.Dropped)
	case f.RackCopies > 0:
		return fmt.Sprintf("%.2f copies into a rack", f.RackCopies)
	case w.Target.MeanOverLast > 0:
		return fmt.Sprintf("mean wait over the last: %.2f", f.MeanOverLast())
	default:
		return ""
	}
}
