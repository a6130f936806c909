package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/history"
)

func newReportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "report HISTORY.json",
		Short: "Check and report a saved run again",
		Long: `Report holds a saved history against the promises, prints its table, and writes
report.html and report.json beside it. Its exit codes are those of run.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			h, err := history.Load(args[0])
			if err != nil {
				return err
			}
			return conclude(h, "kettle", filepath.Dir(args[0]), func(string) {}, cmd.OutOrStdout())
		},
	}
}
