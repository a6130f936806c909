package main

import (
	"context"
	_ "embed"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/live"
	"github.com/kettle-swarm/kettle/lab/report"
	"github.com/kettle-swarm/kettle/lab/runner"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

//go:embed demo.toml
var demoScenario []byte

func newDemoCommand() *cobra.Command {
	var kettle string
	var overrides []string
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a release reach a few dozen nodes in three sites",
		Long: `Demo builds Kettle, starts a stand-in hub and real nodes on loopback, and shows a
release reaching all of them. It needs no root, and leaves nothing behind.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runDemo(cmd.Context(), kettle, overrides, cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&kettle, "kettle", "", "the kettle `BINARY` (default: build ./cmd/kettle)")
	cmd.Flags().StringArrayVar(&overrides, "set", nil, "override `KEY=VALUE` in the demo's scenario, as for run")
	return cmd
}

func runDemo(ctx context.Context, kettle string, overrides []string, stdout io.Writer) error {
	s, err := scenario.Parse("demo", demoScenario, overrides...)
	if err != nil {
		return err
	}
	plan, err := s.Plan(freshSeed())
	if err != nil {
		return err
	}
	view := live.New(stdout, plan)
	if kettle == "" {
		view.Say("building kettle")
	}
	h, err := runner.Run(ctx, plan, runner.Options{Client: &client.Kettle{Binary: kettle}, Say: view.Say, Watch: view.Watch})
	if err != nil {
		return err
	}
	r := report.New(h)
	if !r.OK {
		_ = r.WriteTable(stdout) // the verdict below matters more than a failure to print
		return errBroken
	}
	_, err = fmt.Fprintf(stdout, `
%d nodes have the release, and the lab's own hashes match the hub's.
Waits         %.1f s at most, and none over %.2f times the least its link allows.
Origin bytes  %.2f copies in the costliest site; without Kettle, one for each node.

Next: go run ./cmd/kettle-lab run scenarios/faults/kill-coordinator.toml
`, r.All.Pulls-r.All.Unfinished, r.All.Seconds.Worst, r.All.OverFloor.Worst, r.WorstOrigin)
	return err
}
