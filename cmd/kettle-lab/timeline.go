package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/timeline"
)

func newTimelineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "timeline", Short: "Show where the time of a release goes, on separate machines"}
	cmd.AddCommand(newTimelineRecordCommand(), newTimelineTableCommand())
	return cmd
}

func newTimelineRecordCommand() *cobra.Command {
	var name, device string
	var at int64
	cmd := &cobra.Command{
		Use:   "record -- kettle pull TARGET --json",
		Short: "Run a pull, and print its phases and this machine's load as JSON",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, start := cmd.Context(), time.Unix(at, 0)
			if at != 0 && time.Now().After(start) {
				return fmt.Errorf("--at passed %s ago, so this pull would not start with the others", time.Since(start).Round(time.Millisecond))
			}
			select {
			case <-time.After(time.Until(start)):
			case <-ctx.Done():
				return ctx.Err()
			}
			pull := exec.CommandContext(ctx, args[0], args[1:]...)
			pull.Stderr = cmd.ErrOrStderr()
			record, err := timeline.Run(ctx, name, device, pull)
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(record)
		},
	}
	host, _ := os.Hostname()
	cmd.Flags().StringVar(&name, "name", host, "the machine's `NAME` in the table")
	cmd.Flags().StringVar(&device, "interface", "eth0", "the network interface, by `NAME`, that is the machine's link")
	cmd.Flags().Int64Var(&at, "at", 0, "start the pull at this Unix `TIME` (default at once)")
	return cmd
}

func newTimelineTableCommand() *cobra.Command {
	var link string
	var floor time.Duration
	cmd := &cobra.Command{
		Use:   "table --link RATE --floor TIME RECORD...",
		Short: "Sum up the records of pulls that started together",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			rate, err := humanize.ParseBytes(link)
			if err != nil || rate == 0 || floor <= 0 {
				return errors.New("give each machine's --link in bytes a second, such as 125MB, and the --floor, such as 8s")
			}
			var records []timeline.Record
			for _, path := range paths {
				text, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				var record timeline.Record
				if err := json.Unmarshal(text, &record); err != nil {
					return fmt.Errorf("%s is no record of a pull: %w", path, err)
				}
				records = append(records, record)
			}
			_, err = io.WriteString(cmd.OutOrStdout(), timeline.Table(records, float64(rate), floor.Seconds()))
			return err
		},
	}
	cmd.Flags().StringVar(&link, "link", "", "`BYTES` a second of each machine's link")
	cmd.Flags().DurationVar(&floor, "floor", 0, "the least time that the hardware allows")
	return cmd
}
