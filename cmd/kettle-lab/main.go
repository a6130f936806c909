// Command kettle-lab runs Kettle's scenarios on one Linux machine, with real
// processes, and measures them from outside. docs/reference/lab.md is its guide.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit codes.
const (
	exitBroken      = 1
	exitFailed      = 2
	exitInterrupted = 130
)

// errBroken means that the run was made, and the checker found against it.
var errBroken = errors.New("a promise was broken, or a pull that could finish did not")

func main() { os.Exit(execute()) }

func execute() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	err := newRootCommand().ExecuteContext(ctx)
	switch {
	case err == nil:
		return 0
	case ctx.Err() != nil:
		fmt.Fprintln(os.Stderr, "kettle-lab: interrupted")
		return exitInterrupted
	}
	fmt.Fprintln(os.Stderr, "kettle-lab:", err)
	if errors.Is(err, errBroken) {
		return exitBroken
	}
	return exitFailed
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "kettle-lab",
		Short:             "Run many Kettle nodes on this machine, break things, and measure the result",
		SilenceErrors:     true,
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{HiddenDefaultCmd: true},
	}
	root.AddCommand(newDemoCommand(), newSimCommand(), newRunCommand(), newSweepCommand(), newTrialCommand(),
		newBenchCommand(), newSpeedCommand(), newReportCommand(), newTimelineCommand(), newHubCommand(), newVolumeCommand())
	return root
}
