package main

import (
	"bufio"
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
	var pause bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a release reach a few dozen nodes in three sites",
		Long: `Demo builds Kettle, starts a stand-in hub and real nodes on loopback, and shows a
release reaching all of them. It says where the nodes serve their live page.
It needs no root, and leaves nothing behind.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var keys io.Reader
			if pause {
				keys = cmd.InOrStdin()
			}
			return runDemo(cmd.Context(), kettle, overrides, keys, cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&kettle, "kettle", "", "the kettle `BINARY` (default: build ./cmd/kettle)")
	cmd.Flags().StringArrayVar(&overrides, "set", nil, "override `KEY=VALUE` in the demo's scenario, as for run")
	// For showing the demo to somebody; off so that it ends by itself. Nothing was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&pause, "pause", false, "wait for Enter before and after the release, to leave time for the page")
	return cmd
}

// awaitEnter returns once a line has been typed, the input has ended, or ctx has.
func awaitEnter(ctx context.Context, keys io.Reader) {
	typed := make(chan struct{})
	go func() { // A read cannot be interrupted, and the process ends soon after ctx does.
		defer close(typed)
		bufio.NewScanner(keys).Scan()
	}()
	select {
	case <-typed:
	case <-ctx.Done():
	}
}

// runDemo waits for Enter before and after the release, unless keys is nil.
func runDemo(ctx context.Context, kettle string, overrides []string, keys io.Reader, stdout io.Writer) error {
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
	options := runner.Options{Client: &client.Kettle{Binary: kettle}, Say: view.Say, Watch: view.Watch}
	options.Ready = func(nodes []client.Node) {
		advice := "--pause leaves more time for it"
		if keys != nil {
			advice = "press Enter to start the release"
		}
		_, _ = fmt.Fprintf(stdout, "The live page is at http://%s/ (%s)\n", client.Endpoint(nodes[0]), advice)
		if keys != nil {
			awaitEnter(ctx, keys)
		}
	}
	if keys != nil {
		options.Done = func([]client.Node) {
			view.Say("press Enter to stop the nodes")
			awaitEnter(ctx, keys)
		}
	}
	h, err := runner.Run(ctx, plan, options)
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
Waits         %.1f s at most, and within %.2f times what the links allow.
Origin bytes  %.2f copies a site at most; without Kettle, one for each node.

Next: go run ./cmd/kettle-lab run scenarios/faults/kill-coordinator.toml
`, r.All.Pulls-r.All.Unfinished, r.All.Seconds.Worst, r.All.OverFloor.Worst, r.WorstOrigin)
	return err
}
