package main

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func newSimPeakCommand() *cobra.Command {
	var nodes, seeds int
	var replay uint64
	cmd := &cobra.Command{
		Use:   "peak [PATTERN]",
		Short: "Simulate what one silent machine adds to the wait of the others",
		Long: `Peak pauses or powers off one machine at a random moment of a release, and compares
the longest wait of the other machines with that of a run without the fault.
PATTERN is a regular expression that selects rows by name.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			const fewest = 8
			pattern, err := regexp.Compile(append(args, "")[0])
			if err != nil {
				return err
			}
			rows := slices.DeleteFunc(sim.Peaks(nodes), func(p sim.Peak) bool { return !pattern.MatchString(p.Name) })
			switch {
			case nodes < fewest || seeds < 1:
				return fmt.Errorf("give --nodes %d or more, and --seeds 1 or more", fewest)
			case len(rows) == 0:
				return fmt.Errorf("no row matches %q; leave the pattern out to see them all", pattern)
			case replay != 0:
				struck, _ := rows[0].Scenarios(replay)
				return sim.Run(struck, cmd.OutOrStdout()).Err
			}
			return simulatePeaks(cmd.OutOrStdout(), rows, seeds)
		},
	}
	cmd.Flags().IntVar(&nodes, "nodes", 12, "the size of the site; at most 12 machines pull, except where most vanish")
	cmd.Flags().IntVar(&seeds, "seeds", 40, "how many moments to try for each row")
	cmd.Flags().Uint64Var(&replay, "replay", 0, "narrate this seed of the first row instead")
	return cmd
}

func simulatePeaks(out io.Writer, rows []sim.Peak, seeds int) (failure error) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(out, "SIMULATED, not measured on real processes. Times are what the fault adds.")
	fmt.Fprintf(table, "row\tmedian\t90%%\tworst\tits seed\tover %s\torigin / size\t\n", sim.PeakAllowance)
	for _, row := range rows {
		costs := sim.SideBySide(seeds, func(i int) sim.PeakCost { return row.Cost(uint64(i + 1)) })
		order := make([]int, seeds)
		var over int
		var ratio float64
		var broken error
		for i, c := range costs {
			order[i], ratio = i, max(ratio, c.WorstRatio)
			if c.Added > sim.PeakAllowance {
				over++
			}
			if c.Err != nil {
				broken = fmt.Errorf("seed %d: %w", i+1, c.Err)
			}
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(costs[a].Added, costs[b].Added) })
		added := func(place int) float64 { return costs[order[place]].Added.Seconds() }
		fmt.Fprintf(table, "%s\t%.1f s\t%.1f s\t%.1f s\t%d\t%d of %d\t%.2f\t", row.Name,
			added(seeds/2), added(seeds*9/10), added(seeds-1), order[seeds-1]+1, over, seeds, ratio)
		if broken != nil {
			failure = errBroken
			fmt.Fprint(table, "  ", broken)
		}
		fmt.Fprintln(table)
	}
	return cmp.Or(table.Flush(), failure)
}
