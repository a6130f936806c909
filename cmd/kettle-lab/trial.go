package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/trial"
)

type trialOptions struct {
	trial.Bench
	seed           uint64
	search, shrink time.Duration
	failures       int
}

func newTrialCommand() *cobra.Command {
	var o trialOptions
	cmd := &cobra.Command{
		Use:   "trial [SEED | FILE]...",
		Short: "Search random fleets, calls and faults for a broken promise",
		Long: `Trial draws small fleets of real daemons from seeds, with random calls and faults,
and judges every answer against a model. It searches, or else replays the trials
that are named. Each failure keeps a folder with its steps, record, logs and stacks,
and the first is shrunk. It needs root. The exit codes are those of run.`,
		Example: `  kettle-lab trial --for 1h
  kettle-lab trial 1234
  kettle-lab trial trial.toml --shrink 0`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if !network.Privileged() {
				return errors.New("trials need root, for their links, disks and users")
			}
			dir, err := os.MkdirTemp("", "kettle-trial-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			if o.Kettle, err = trial.Install(cmd.Context(), o.Kettle, dir); err != nil {
				return err
			}
			o.Log = cmd.OutOrStdout()
			// Each run has a folder of its own, so that a replay which passes does not remove the failure's record.
			o.Out = filepath.Join(o.Out, time.Now().Format("20060102-150405"))
			return o.run(cmd.Context(), args)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.Kettle, "kettle", "", "the kettle `BINARY` (default: build ./cmd/kettle)")
	f.DurationVar(&o.search, "for", 10*time.Minute, "how long to start new trials")
	f.IntVar(&o.Parallel, "parallel", trial.PerCore*runtime.NumCPU(), "how many `TRIALS` run at once")
	f.Uint64Var(&o.seed, "from", rand.Uint64N(1e9), "the first `SEED`")
	f.Lookup("from").DefValue = "at random"
	f.IntVar(&o.failures, "max-failures", 20, "start no new trials after this `MANY` have failed")
	f.DurationVar(&o.shrink, "shrink", 10*time.Minute, "how long to shrink the first failure")
	f.StringVar(&o.Out, "out", filepath.Join("out", "trials"), "`DIR` for the folders of failures")
	return cmd
}

// run searches, or replays the trials that are named, and shrinks the first failure.
func (o trialOptions) run(ctx context.Context, names []string) error {
	var named []trial.Trial
	for _, name := range names {
		seed, err := strconv.ParseUint(name, 10, 64)
		t := trial.Draw(seed)
		if err != nil {
			if t, err = trial.Load(name); err != nil {
				return err
			}
		}
		named = append(named, t)
	}
	ran, end := 0, time.Now().Add(o.search)
	found := o.Search(ctx, func(failed int) (trial.Trial, bool) {
		switch {
		case ran < len(named):
			ran++
			return named[ran-1], true
		case len(named) == 0 && time.Now().Before(end) && failed < o.failures:
			ran++
			return trial.Draw(o.seed + uint64(ran-1)), true
		}
		return trial.Trial{}, false
	})
	fmt.Fprintf(o.Log, "%d of %d trials failed\n", len(found), ran)
	if len(found) == 0 {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, o.shrink)
	defer cancel()
	o.Shrink(ctx, found[0])
	return fmt.Errorf("%w: see %s", errBroken, o.Out)
}
