package main

import (
	"fmt"
	"io"
	"maps"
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
		Short: "Time one machine's pulls, additions, holds and downloads, beside plain tools",
		Long: `Time works on a release of fresh bytes, and print each build's ratio to plain tools.

  late        a pull from holders that are not the limit   curl
  hub         a pull from a hub that is not the limit      curl
  again       a second pull, into another folder           cp-stored
  in-place    a second pull, into the same folder          the faster of read and read-direct
  step        a pull of a successor with 2% changed        curl
  add         kettle add                                   the slower of cp and sha256
  publish     kettle publish, in a site of two             the same
  path        kettle path of a stored release              the faster of read and read-direct
  path8       eight of those at once                       the same
  run         kettle run of a release that is held         the same
  endpoint    a stored release over one HTTP connection    http
  endpoint8   the same over eight                          http8`,
		Example: `  kettle-lab speed --kettle old/kettle,bin/kettle
  kettle-lab speed --work late --shards 1 --dir /var/tmp --against plain,mapped,direct
  kettle-lab speed --work late,add --size 1GiB --shards 50000 --against cp
  kettle-lab speed --work late --against '' --neighbour cpu --flag=--background`,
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
			results := map[string][]speed.Result{}
			err = speed.Run(cmd.Context(), cfg, func(r speed.Result) {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s by %s took %.2f s\n", r.Work, r.Subject, r.Elapsed.Seconds())
				results[r.Work] = append(results[r.Work], r)
			})
			for _, work := range cfg.Works {
				printSpeeds(cmd.OutOrStdout(), cfg, work, results[work])
			}
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringSliceVar(&cfg.Works, "work", slices.Sorted(maps.Keys(speed.Works)), "`WORKS` to time")
	f.StringVar(&size, "size", "8GiB", "`SIZE` of the release")
	f.IntVar(&cfg.Shards, "shards", 16, "files in the release")
	f.IntVar(&cfg.Holders, "holders", 3, "nodes that have it")
	f.StringVar(&cfg.Dir, "dir", "/dev/shm", "`FOLDER` on the disk to write to")
	f.StringSliceVar(&cfg.Builds, "kettle", nil, "`BINARIES` to measure in turn (default: build one)")
	f.StringArrayVar(&cfg.Flags, "flag", nil, "a `FLAG` for the daemon that is timed; repeatable")
	f.StringSliceVar(&cfg.References, "against", nil, "other `WAYS` to compare with: any of the above, plain, mapped, direct, nginx or nginx8")
	f.StringVar(&cfg.Neighbour, "neighbour", "", "run a `JOB` beside each work: cpu or disk")
	f.BoolVar(&cfg.Warm, "warm", false, "touch free memory before each run, on a virtual machine that gives it back to its host")
	f.IntVar(&cfg.Repeats, "repeats", 5, "runs of each")
	return cmd
}

// printSpeeds prints a line for each subject, with every run in order. A build's median time is given
// over that of the work's reference.
func printSpeeds(w io.Writer, cfg speed.Config, work string, results []speed.Result) {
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
			text = strings.Trim(fmt.Sprintf("%.3f", values), "[]")
			slices.Sort(values)
			return text, values[len(values)/2]
		}
		times, median := column(func(r speed.Result) float64 { return r.Elapsed.Seconds() })
		fmt.Fprintf(w, "%-9s %s: %s s, %.1f GB/s", work, name, times, float64(cfg.Size)/median/1e9)
		if _, isReference := speed.References[name]; isReference {
			references = append(references, median)
			fmt.Fprintln(w)
			continue
		}
		if len(references) > 0 && speed.Works[work].NeedsAll {
			fmt.Fprintf(w, ", ratio %.2f", median/slices.Max(references))
		} else if len(references) > 0 {
			fmt.Fprintf(w, ", ratio %.2f", median/slices.Min(references))
		}
		_, cpu := column(func(r speed.Result) float64 { return r.CPU.Seconds() / float64(cfg.Size) * (1 << 30) })
		peak := slices.MaxFunc(runs[name], func(a, b speed.Result) int { return int(a.PeakMemory - b.PeakMemory) })
		_, holders := column(func(r speed.Result) float64 { return r.HoldersCPU.Seconds() / float64(cfg.Size) * (1 << 30) })
		fmt.Fprintf(w, ", CPU %.2f s/GiB (holders %.2f), peak %d MiB", cpu, holders, peak.PeakMemory>>20)
		if cfg.Neighbour != "" {
			speeds, _ := column(func(r speed.Result) float64 { return r.NeighbourSpeed })
			fmt.Fprintf(w, ", neighbour's speed %s", speeds)
		}
		fmt.Fprintln(w)
	}
}
