package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func newSimScaleCommand() *cobra.Command {
	var sizes []int
	var oldFiles, dearer int
	var narrate bool
	cmd := &cobra.Command{
		Use:   "scale [EVENT...]",
		Short: "Simulate what a whole site does at once, in ever larger sites",
		Long: `Scale has every node of a site pull 8 MiB over an origin link of 256 KiB/s: in a
settled site, as the nodes boot, and while the coordinator or other nodes are lost.
Handshakes and messages cost what they cost a real daemon, and each node's decisions
take the processor time that they take here. So two runs differ a little.`,
		RunE: func(cmd *cobra.Command, events []string) error {
			return simulateScale(cmd.OutOrStdout(), sizes, oldFiles, dearer, narrate, events)
		},
	}
	cmd.Flags().IntSliceVar(&sizes, "nodes", []int{100, 1000, 10_000}, "the sizes of site")
	cmd.Flags().IntVar(&oldFiles, "old-files", 0, "how many other files each node stores; each takes about 300 bytes here")
	cmd.Flags().IntVar(&dearer, "dearer", 1, "multiply the cost of handshakes and messages, as on machines that are busy")
	cmd.Flags().BoolVar(&narrate, "narrate", false, "print a line for each fault, election and lease")
	return cmd
}

func simulateScale(out io.Writer, sizes []int, oldFiles, dearer int, narrate bool, events []string) error {
	const fewest = 20
	if slices.Min(sizes) < fewest {
		return fmt.Errorf("a site of %d cannot lose one node in %d; give --nodes %[2]d or more", slices.Min(sizes), fewest)
	}
	costs := sim.RealProcessors()
	costs.Timed = true
	for _, cost := range []*time.Duration{&costs.Handshake, &costs.Message, &costs.Kilobyte} {
		*cost *= time.Duration(max(dearer, 1))
	}
	var trace io.Writer
	if narrate {
		trace = out
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(out, "SIMULATED, not measured on real processes. The floor is %s.\n", sim.CrowdFloor)
	fmt.Fprintln(table, "nodes\tevent\tworst wait\torigin / size\torigin starts\torigin idle\tformed in\tsessions / node\thandshakes / node\tmessages / s\t")
	var failure error
	for _, nodes := range sizes {
		for _, crowd := range sim.Crowds(nodes, costs) {
			if len(events) > 0 && !slices.Contains(events, crowd.Name) {
				continue
			}
			crowd.OldFiles = oldFiles
			r := sim.Run(crowd.Scenario, trace)
			fmt.Fprintf(table, "%d\t%s\t%.1f s\t%.3f\t%.1f s\t%.1f s\t%.1f s\t%.3f\t%.1f\t%.0f\t", nodes, crowd.Name,
				r.Longest.Seconds(), r.WorstRatio, r.OriginStart.Seconds(), r.OriginIdle.Seconds(), r.Formed.Seconds(),
				float64(r.Sessions)/float64(nodes),
				float64(r.Handshakes)/float64(nodes), float64(r.CoordinatorMessages)/r.Busy.Seconds())
			if r.Err != nil {
				failure = errBroken
				fmt.Fprint(table, "  ", r.Err)
			}
			fmt.Fprintln(table)
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return failure
}
