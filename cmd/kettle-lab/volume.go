package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/dedupe"
)

// newVolumeCommand returns the process that scratch.Dir.Deduplicate starts.
func newVolumeCommand() *cobra.Command {
	var size int64
	cmd := &cobra.Command{
		Use:    "volume DIR",
		Short:  "Serve deduplicating storage at a folder, until interrupted",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			debug.SetGCPercent(25) // the heap is gigabytes, and nearly all of it stays
			server, err := dedupe.Mount(args[0], size)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "mounted")
			<-cmd.Context().Done()
			return server.Unmount()
		},
	}
	cmd.Flags().Int64Var(&size, "size", 1<<30, "the most `BYTES` of distinct blocks")
	return cmd
}
