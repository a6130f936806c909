package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func newSimSitesCommand() *cobra.Command {
	var counts []int
	var rates []int64
	var seeds, shards int
	var narrate bool
	cmd := &cobra.Command{
		Use:   "sites",
		Short: "Simulate ever more sites that pool their origin links",
		Long: `Sites has six machines in each site pull one release, which takes all the origin
links together ten seconds. --wan-rate is three times the fastest origin link.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(counts) == 0 || len(rates) == 0 || min(slices.Min(counts), int(slices.Min(rates)), seeds, shards) < 1 {
				return errors.New("--sites, --origin, --seeds and --shards must be 1 or more")
			}
			for i := range rates {
				rates[i] *= sim.MiB
			}
			scenario := func(sites, seed int) sim.Scenario { return sim.Pooled(uint64(seed+1), sites, shards, rates...) }
			if narrate {
				return sim.Run(scenario(counts[0], 0), cmd.OutOrStdout()).Err
			}
			return simulateSites(cmd.OutOrStdout(), counts, seeds, scenario)
		},
	}
	cmd.Flags().IntSliceVar(&counts, "sites", []int{5, 20, 50}, "the numbers of sites")
	cmd.Flags().Int64SliceVar(&rates, "origin", []int64{1}, "the rates of their origin links in MiB/s, taken in turn")
	cmd.Flags().IntVar(&seeds, "seeds", 3, "how many runs to make of each")
	cmd.Flags().IntVar(&shards, "shards", 1, "how many files the release has")
	cmd.Flags().BoolVar(&narrate, "narrate", false, "print a line for each lease of the first run instead")
	return cmd
}

func simulateSites(out io.Writer, counts []int, seeds int, scenario func(sites, seed int) sim.Scenario) (failure error) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(out, "SIMULATED, not measured on real processes. The floor is %s.\n", sim.PooledFloor)
	fmt.Fprintln(table, "sites\tseed\tworst wait\torigin / size, all sites\tmessages / s, each coordinator\t")
	for _, sites := range counts {
		for seed, r := range sim.RunAll(seeds, func(seed int) sim.Scenario { return scenario(sites, seed) }) {
			var size int64
			for _, shard := range scenario(sites, seed).Releases[0] {
				size += shard
			}
			fmt.Fprintf(table, "%d\t%d\t%.1f s\t%.2f\t%.0f\t", sites, seed+1, r.Longest.Seconds(),
				float64(r.OriginBytes)/float64(size), float64(r.CoordinatorMessages)/r.Busy.Seconds()/float64(sites))
			if r.Err != nil {
				failure = errBroken
				fmt.Fprint(table, "  ", r.Err)
			}
			fmt.Fprintln(table)
		}
	}
	return cmp.Or(table.Flush(), failure)
}
