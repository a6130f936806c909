package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/speed"
)

func newSpeedCommand() *cobra.Command {
	var cfg speed.Config
	var size string
	cmd := &cobra.Command{
		Use:   "speed",
		Short: "Time one machine's pull from holders that are not the limit, beside curl and bare writes",
		Example: `  kettle-lab speed
  kettle-lab speed --shards 1 --dir /var/tmp --against plain,mapped,direct
  kettle-lab speed --against '' --neighbour cpu --flag=--background`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			bytes, err := humanize.ParseBytes(size)
			if err != nil {
				return fmt.Errorf("--size %s: %w", size, err)
			}
			cfg.Size = int64(bytes)
			if len(cfg.Builds) == 0 {
				cfg.Builds = []string{""} // The lab builds one.
			}
			var results []speed.Result
			err = speed.Run(cmd.Context(), cfg, func(r speed.Result) {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s took %.2f s\n", r.Subject, r.Elapsed.Seconds())
				results = append(results, r)
			})
			printSpeeds(cmd.OutOrStdout(), cfg, results)
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&size, "size", "8GiB", "`SIZE` of the release")
	f.IntVar(&cfg.Shards, "shards", 16, "files in the release")
	f.IntVar(&cfg.Holders, "holders", 3, "nodes that have it")
	f.StringVar(&cfg.Dir, "dir", "/dev/shm", "`FOLDER` on the disk to write to")
	f.StringSliceVar(&cfg.Builds, "kettle", nil, "`BINARIES` to measure in turn (default: build one)")
	f.StringArrayVar(&cfg.Flags, "flag", nil, "a `FLAG` for the puller's daemon; repeatable")
	f.StringSliceVar(&cfg.References, "against", []string{"curl"}, "`WAYS` to compare with: curl, plain, mapped, direct")
	f.StringVar(&cfg.Neighbour, "neighbour", "", "run a `JOB` beside each pull: cpu or disk")
	f.IntVar(&cfg.Repeats, "repeats", 5, "runs of each")
	return cmd
}

// printSpeeds prints a line for each subject, with every run in order. A build's median time is given
// over that of the fastest reference.
func printSpeeds(w io.Writer, cfg speed.Config, results []speed.Result) {
	var subjects []string
	runs := map[string][]speed.Result{}
	for _, r := range results {
		if runs[r.Subject] == nil {
			subjects = append(subjects, r.Subject)
		}
		runs[r.Subject] = append(runs[r.Subject], r)
	}
	var references []float64
	for _, name := range subjects {
		column := func(value func(speed.Result) float64) (text string, median float64) {
			var values []float64
			for _, r := range runs[name] {
				values = append(values, value(r))
			}
			text = strings.Trim(fmt.Sprintf("%.2f", values), "[]")
			slices.Sort(values)
			return text, values[len(values)/2]
		}
		times, median := column(func(r speed.Result) float64 { return r.Elapsed.Seconds() })
		fmt.Fprintf(w, "%s: %s s, %.1f GB/s", name, times, float64(cfg.Size)/median/1e9)
		if slices.Contains(cfg.References, name) {
			references = append(references, median)
			fmt.Fprintln(w)
			continue
		}
		if len(references) > 0 {
			fmt.Fprintf(w, ", ratio %.2f", median/slices.Min(references))
		}
		_, cpu := column(func(r speed.Result) float64 { return r.CPU.Seconds() / float64(cfg.Size) * (1 << 30) })
		peak := slices.MaxFunc(runs[name], func(a, b speed.Result) int { return int(a.PeakMemory - b.PeakMemory) })
		fmt.Fprintf(w, ", CPU %.1f s/GiB, peak %d MiB", cpu, peak.PeakMemory>>20)
		if cfg.Neighbour != "" {
			speeds, _ := column(func(r speed.Result) float64 { return r.NeighbourSpeed })
			fmt.Fprintf(w, ", neighbour's speed %s", speeds)
		}
		fmt.Fprintln(w)
	}
}
