package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/trial"
)

// trialsPerCore is how many trials run at once unless told otherwise. They mostly wait.
const trialsPerCore = 4

type trialOptions struct {
	trial.Bench
	seed           uint64
	search, shrink time.Duration
	failures       int
}

func newTrialCommand() *cobra.Command {
	var o trialOptions
	cmd := &cobra.Command{
		Use:   "trial [SEED | FILE]",
		Short: "Search random fleets, calls and faults for a broken promise",
		Long: `Trial draws small fleets of real daemons from seeds, with random calls and faults,
and judges every answer against a model. With no argument it searches. With one it
runs that trial and, if it fails, shrinks it. Each failure keeps a folder with its
steps, record, logs and stacks. It needs root. The exit codes are those of run.`,
		Example: `  kettle-lab trial --for 1h
  kettle-lab trial 1234
  kettle-lab trial out/trials/1234/shrunk/trial.toml --shrink 0`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !network.Privileged() {
				return errors.New("trials need root, for their links, disks and users")
			}
			dir, err := os.MkdirTemp("", "kettle-trial-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			if o.Kettle, err = install(cmd.Context(), o.Kettle, dir); err != nil {
				return err
			}
			o.Log = cmd.OutOrStdout()
			if len(args) == 0 {
				return o.runSearch(cmd.Context())
			}
			return o.runOne(cmd.Context(), args[0])
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.Kettle, "kettle", "", "the kettle `BINARY` (default: build ./cmd/kettle)")
	f.DurationVar(&o.search, "for", 10*time.Minute, "how long to start new trials")
	f.IntVar(&o.Parallel, "parallel", trialsPerCore*runtime.NumCPU(), "how many `TRIALS` run at once")
	f.Uint64Var(&o.seed, "from", rand.Uint64N(1e9), "the first `SEED`")
	f.Lookup("from").DefValue = "at random"
	f.IntVar(&o.failures, "max-failures", 20, "start no new trials after this `MANY` have failed")
	f.DurationVar(&o.shrink, "shrink", 10*time.Minute, "how long to shrink the first failure")
	f.StringVar(&o.Out, "out", filepath.Join("out", "trials"), "`DIR` for the folders of failures")
	return cmd
}

// install puts a kettle binary where every user can run it. It builds one if none is given.
func install(ctx context.Context, binary, dir string) (string, error) {
	if err := os.Chmod(dir, 0o755); err != nil || binary == "" {
		built, buildErr := client.Build(ctx, dir)
		return built, errors.Join(err, buildErr)
	}
	installed := filepath.Join(dir, "kettle")
	if out, err := exec.CommandContext(ctx, "install", binary, installed).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return installed, nil
}

func (o trialOptions) runSearch(ctx context.Context) error {
	end := time.Now().Add(o.search)
	ran, failed, err := o.Search(ctx, o.seed, func(_, failed int) bool {
		return time.Now().Before(end) && failed < o.failures
	})
	fmt.Fprintf(o.Log, "%d trials from seed %d, of which %d failed\n", ran, o.seed, len(failed))
	if err != nil || len(failed) == 0 {
		return err
	}
	if o.shrink > 0 {
		err = o.runOne(ctx, filepath.Join(failed[0], "trial.toml"))
	}
	return errors.Join(err, fmt.Errorf("%w: see %s", errBroken, strings.Join(failed, " ")))
}

// runOne replays a trial in a folder beside the record of its first failure, which may not come again.
func (o trialOptions) runOne(ctx context.Context, which string) error {
	seed, err := strconv.ParseUint(which, 10, 64)
	t := trial.Draw(seed)
	if err != nil {
		if t, err = trial.Load(which); err != nil {
			return err
		}
	}
	o.Out = filepath.Join(o.Out, fmt.Sprint(t.Seed))
	again := filepath.Join(o.Out, "again")
	if err := os.RemoveAll(again); err != nil {
		return err
	}
	failures, err := trial.Run(ctx, t, o.Kettle, again)
	for _, failure := range failures {
		fmt.Fprintln(o.Log, failure)
	}
	if err != nil || len(failures) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, o.shrink)
	defer cancel()
	if short := o.Shrink(ctx, t, failures[0].Promise); len(short.Steps) < len(t.Steps) {
		again = filepath.Join(o.Out, "shrunk")
	}
	return fmt.Errorf("%w: see %s", errBroken, again)
}
