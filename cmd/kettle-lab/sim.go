package main

import (
	"cmp"
	"fmt"
	"os/signal"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/sim"
)

func newSimCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sim",
		Short: "Run the nodes' real decisions on a simulated clock, network and disk",
		// Runs make much garbage and keep little.
		PersistentPreRun: func(*cobra.Command, []string) {
			debug.SetGCPercent(400)
			signal.Reset() // Runs leave nothing to clean up, so a signal may end the process at once.
		},
	}
	cmd.AddCommand(newSimSearchCommand(), newSimReplayCommand(), newSimScaleCommand(), newSimPeakCommand(), newSimSitesCommand(),
		newSimFedCommand(), newSimTableCommand())
	return cmd
}

// drawFlag adds the flag that chooses what a seed stands for, and returns the choice.
func drawFlag(cmd *cobra.Command) func(seed uint64) sim.Scenario {
	// Each of these six aims the search at one kind of schedule, which the general draw reaches seldom or never; how much sooner
	// that finds a bug was not measured. They are off because each leaves the other kinds out. Use the one that covers what you
	// have changed. See, in their order, journal/finding-a-forgetful-seed.md, journal/pairs-of-faults.md,
	// journal/first-independent-checks.md, journal/four-ways-back-to-the-origin.md, journal/the-real-range.md and
	// journal/who-may-use-the-origin.md.
	amnesia := cmd.Flags().Bool("amnesia", false, "draw only schedules in which --join nodes return to a site that is cut or frozen")
	pairs := cmd.Flags().Bool("pairs", false, "draw every pair of faults in turn, the second striking during the first")
	stored := cmd.Flags().Bool("stored", false, "draw only schedules in which a release that the site stores is pulled under faults")
	helpers := cmd.Flags().Bool("helpers", false, "draw members that fetch for others: gateways, and sites that lend their links")
	realSize := cmd.Flags().Bool("real-size", false, "draw shards of 5 GB, an origin link of 2 Gbit/s and the default timers")
	loss := cmd.Flags().Bool("loss", false, "draw sites that lose most of their machines, or are cut into several sides")
	cmd.MarkFlagsMutuallyExclusive("amnesia", "stored", "pairs", "helpers", "real-size", "loss")
	// These two put the rules for mass loss under any of those draws. They are off so that a seed means what it has always meant.
	// Use them after a change to votes. See journal/who-may-use-the-origin.md.
	spot := cmd.Flags().Bool("spot", false, "mark about half of the machines as spot")
	giveUpAfter := cmd.Flags().Duration("give-up-after", 0, "give the nodes this --give-up-after, such as 25s")
	// Tries the step by which a site goes on without its majority; its yield was not measured. Off because the general draw covers
	// a finite --split-wait. Use it after a change to votes. See journal/bugs/only-a-majority-decides.md.
	operator := cmd.Flags().Bool("operator", false, "give the nodes no --split-wait, and have an operator give up a lost majority")
	// Found a breach of 1.47 copies that shallow queues hid. Off because about one schedule in 2,000 then fails, when the queue
	// keeps a holder silent until it is dead. Use it after a change to who counts as alive. See
	// journal/bugs/a-holder-on-its-way-back.md.
	deep := cmd.Flags().Bool("deep-queues", false, "keep 64 KiB in flight on a thin link, as behind a deep queue")
	// Has a dozen nodes act as thousands do, with stewards and abridged rosters. Off because the other draws would then leave out
	// what small sites do. Use it, with 4 to 8, after any change to membership. See journal/ten-thousand-members.md.
	head := cmd.Flags().Int("head", 0, "have sites of more than so many nodes abridge their rosters")
	// Tries gateways under every fault; its yield was not measured. Off so that a seed keeps its schedule. Use it after a change
	// to the swarm or to introductions. See journal/one-copy-into-a-rack.md.
	racks := cmd.Flags().Bool("racks", false, "put the machines in racks of random sizes")
	draw := func(seed uint64) sim.Scenario {
		switch {
		case *loss:
			return sim.DrawLoss(seed)
		case *amnesia:
			return sim.DrawAmnesia(seed)
		case *realSize:
			return sim.DrawRealSize(seed)
		case *helpers:
			return sim.DrawHelpers(seed)
		case *stored:
			return sim.DrawStored(seed)
		case *pairs:
			return sim.DrawPair(seed)
		default:
			return sim.Draw(seed)
		}
	}
	return func(seed uint64) sim.Scenario {
		s := draw(seed)
		s.Head = *head
		s.Operator = s.Operator || *operator
		s.GiveUpAfter = cmp.Or(*giveUpAfter, s.GiveUpAfter)
		if *spot {
			s = s.WithSpot()
		}
		if *racks {
			s = s.WithRacks()
		}
		if *deep {
			s.ThinWindow = 64 << 10
		}
		return s
	}
}

func newSimSearchCommand() *cobra.Command {
	var draw func(uint64) sim.Scenario
	var first uint64
	var count int
	cmd := &cobra.Command{
		Use:   "search",
		Short: "Run random fault schedules, and list the seeds that fail",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			failed := 0
			for i, result := range sim.RunAll(count, func(i int) sim.Scenario { return draw(first + uint64(i)) }) {
				if result.Err != nil {
					failed++
					summary, _, _ := strings.Cut(result.Err.Error(), "\n")
					fmt.Fprintf(cmd.OutOrStdout(), "seed %d %s\n", first+uint64(i), summary)
				}
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%d of %d schedules failed\n", failed, count)
			if failed > 0 {
				return errBroken
			}
			return nil
		},
	}
	draw = drawFlag(cmd)
	cmd.Flags().Uint64Var(&first, "first", 1, "the first seed")
	cmd.Flags().IntVar(&count, "count", 10_000, "how many seeds to try")
	return cmd
}

func newSimReplayCommand() *cobra.Command {
	var draw func(uint64) sim.Scenario
	cmd := &cobra.Command{
		Use:   "replay SEED",
		Short: "Run one fault schedule, and print what happens",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			seed, err := strconv.ParseUint(args[0], 10, 64)
			if err != nil {
				return fmt.Errorf("%q is not a seed; give the number that a failure printed", args[0])
			}
			scenario := draw(seed)
			fmt.Fprintln(cmd.OutOrStdout(), scenario)
			if sim.Run(scenario, cmd.OutOrStdout()).Err != nil {
				return errBroken
			}
			return nil
		},
	}
	draw = drawFlag(cmd)
	return cmd
}
