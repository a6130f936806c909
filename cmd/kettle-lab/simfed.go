package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func newSimFedCommand() *cobra.Command {
	var seeds int
	cmd := &cobra.Command{
		Use:   "fed",
		Short: "Simulate a site that grows tenfold, and takes a release from other sites",
		Long: `Fed has a few machines joined by ten times as many, which boot with their first
pull. Other sites hold the release, and one of them vanishes at a third of it.
The target is 1.2 times the floor.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if seeds < 1 {
				return errors.New("--seeds must be 1 or more")
			}
			return simulateFed(cmd.OutOrStdout(), seeds)
		},
	}
	cmd.Flags().IntVar(&seeds, "seeds", 3, "how many runs to make of each")
	return cmd
}

func simulateFed(out io.Writer, seeds int) (failure error) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(out, "SIMULATED, not measured on real processes.")
	fmt.Fprintln(table, "site\tseed\tfloor\tworst wait\tover the floor\t")
	sites := sim.FedSites()
	for i, r := range sim.RunAll(len(sites)*seeds, func(i int) sim.Scenario { return sites[i/seeds].Scenario(uint64(i%seeds + 1)) }) {
		site := sites[i/seeds]
		floor, wait := site.Floor().Seconds(), r.Longest.Seconds()
		fmt.Fprintf(table, "%s\t%d\t%.1f s\t%.1f s\t%.2f\t", site.Name, i%seeds+1, floor, wait, wait/floor)
		if r.Err != nil {
			failure = errBroken
			fmt.Fprint(table, "  ", r.Err)
		}
		fmt.Fprintln(table)
	}
	return cmp.Or(table.Flush(), failure)
}
