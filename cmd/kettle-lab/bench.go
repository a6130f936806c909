package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/bench"
	"github.com/kettle-swarm/kettle/lab/report"
	"github.com/kettle-swarm/kettle/lab/runner"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

func newBenchCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bench", Short: "Run the benchmarks, and show their results; use it in the repository's root"}
	cmd.AddCommand(newBenchRunCommand(), &cobra.Command{
		Use:   "publish",
		Short: "Redraw the tables and charts of docs/design/benchmarks.md from the data in benchmarks/",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return publish() },
	})
	return cmd
}

func publish() error {
	files, err := bench.Publish(".")
	if err != nil {
		return err
	}
	for path, text := range files {
		err = errors.Join(err, os.WriteFile(path, []byte(text), 0o644))
	}
	return err
}

type benchOptions struct {
	kettle, baseline, batch string
	others                  []string
	repeats                 int
	overrides               []string
}

// A subject is a program to measure.
type subject struct{ name, commit, client, binary string }

func newBenchRunCommand() *cobra.Command {
	var o benchOptions
	cmd := &cobra.Command{
		Use:   "run [ROW|GROUP]...",
		Short: "Run rows of " + bench.SuiteFile + ", and print a line of data for each run",
		Long: `Run gives each row to each subject in turn, and then repeats that. A run that
fails is a result like any other, and gets its line too.`,
		Example: "  kettle-lab bench run cold-60 --kettle new=bin/kettle --baseline old=/tmp/kettle --others libtorrent",
		RunE: func(cmd *cobra.Command, args []string) error {
			return o.run(cmd.Context(), args, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.kettle, "kettle", "", "the build to measure, as `COMMIT=BINARY`")
	f.StringVar(&o.baseline, "baseline", "", "the build to set beside it, as `COMMIT=BINARY`")
	f.StringSliceVar(&o.others, "others", nil, "other `CLIENTS`, for the rows that list them: http, libtorrent")
	f.IntVar(&o.repeats, "repeats", 3, "runs of each row and subject")
	f.StringVar(&o.batch, "batch", "local", "a `NAME` for the machine and the occasion")
	f.StringArrayVar(&o.overrides, "set", nil, "override `KEY=VALUE` in every scenario; repeatable")
	cmd.MarkFlagsOneRequired("kettle", "baseline", "others")
	return cmd
}

func (o benchOptions) run(ctx context.Context, names []string, stdout, stderr io.Writer) error {
	suite, err := bench.LoadSuite(bench.SuiteFile)
	if err != nil {
		return err
	}
	if suite, err = suite.Select(names...); err != nil {
		return err
	}
	subjects, err := o.subjects()
	if err != nil {
		return err
	}
	for _, row := range slices.Repeat(suite, max(o.repeats, 0)) {
		for _, s := range subjects {
			if s.client != "kettle" && !slices.Contains(row.Others, s.client) {
				continue
			}
			run := bench.Run{Batch: o.batch, Row: row.Name, Subject: s.name, Commit: s.commit}
			if err := o.measure(ctx, row, s, &run); err != nil {
				fmt.Fprintf(stderr, "%s, %s: %v\n", row.Name, s.name, err)
			}
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := run.Write(stdout); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o benchOptions) subjects() (subjects []subject, err error) {
	for _, build := range [][2]string{{bench.Baseline, o.baseline}, {bench.Kettle, o.kettle}} {
		commit, binary, ok := strings.Cut(build[1], "=")
		if ok {
			subjects = append(subjects, subject{build[0], commit, "kettle", binary})
		} else if build[1] != "" {
			return nil, fmt.Errorf("--%s %s: write it as COMMIT=BINARY", build[0], build[1])
		}
	}
	for _, name := range o.others {
		if _, err := chooseClient(name, ""); err != nil {
			return nil, err
		}
		subjects = append(subjects, subject{name: name, client: name})
	}
	return subjects, nil
}

// measure fills in a run, as far as it could be made.
func (o benchOptions) measure(ctx context.Context, row bench.Row, who subject, run *bench.Run) error {
	s, err := scenario.Load(filepath.Join("scenarios", row.Scenario+".toml"), slices.Concat(row.Set, o.overrides)...)
	if err != nil {
		return err
	}
	plan, err := s.Plan(freshSeed())
	if err != nil {
		return err
	}
	client, err := chooseClient(who.client, who.binary)
	if err != nil {
		return err
	}
	h, err := runner.Run(ctx, plan, runner.Options{Client: client})
	if h == nil {
		return err
	}
	r := report.New(h)
	run.Take(r)
	if err = errors.Join(err, judge(r, who.client)); err == nil {
		run.OK = 1
		return nil
	}
	return fmt.Errorf("%w %v", err, r.Checks.Broken())
}
