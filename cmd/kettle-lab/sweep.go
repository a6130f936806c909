package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/process"
	"github.com/kettle-swarm/kettle/lab/scenario"
	"github.com/kettle-swarm/kettle/lab/sweep"
)

// What a sweep runs at once for each core, unless told otherwise.
const (
	nodesPerCore = 55
	ratePerCore  = 22 << 20
)

type sweepOptions struct {
	kettle, only, out string
	print, list       bool
	cutOff            float64
	maxNodes          int64
	maxRate           string
}

func newSweepCommand() *cobra.Command {
	var o sweepOptions
	cmd := &cobra.Command{
		Use:   "sweep",
		Short: "Run fixed random draws of sites, links and faults, and report each one's worst wait",
		Long: fmt.Sprintf(`Sweep runs %d scenarios that are drawn from fixed seeds, several at a time. The
first %d have no faults. Those that fit this machine when scaled down run on real
processes, which needs root, and the rest are then simulated. The exit codes are
those of run.`, sweep.Count, sweep.Healthy),
		Example: `  kettle-lab sweep
  kettle-lab sweep --kettle bin/kettle --only 7,41-60
  kettle-lab sweep --only 7 --print >draw.toml`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	cores := int64(runtime.NumCPU())
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.kettle, "kettle", "", "the kettle `BINARY` (default: build ./cmd/kettle)")
	f.StringVar(&o.only, "only", "", "the `DRAWS` to take, such as 7,41-60 (default all)")
	// The next two are for choosing a draw or running it by hand; off because they run nothing, and there is no gain to measure.
	// The sweep is in journal/the-real-range.md.
	f.BoolVar(&o.list, "list", false, "list the draws, and run nothing")
	f.BoolVar(&o.print, "print", false, "print one draw as a scenario file, and run nothing")
	f.StringVar(&o.out, "out", filepath.Join("out", "sweep"), "`DIR` for results.csv and each draw's report")
	f.Float64Var(&o.cutOff, "cut-off", 3, "end a run at this `MULTIPLE` of its floor")
	f.Int64Var(&o.maxNodes, "max-nodes", cores*nodesPerCore, "the most `NODES` to run at once; 1 runs each draw alone")
	f.StringVar(&o.maxRate, "max-rate", scenario.Bytes(cores*ratePerCore).String(),
		"the most `BYTES` a second to move at once")
	cmd.MarkFlagsMutuallyExclusive("list", "print")
	return cmd
}

func (o sweepOptions) run(ctx context.Context, stdout, stderr io.Writer) error {
	draws, err := sweep.Select(o.only)
	switch {
	case err != nil:
		return err
	case o.cutOff <= 1:
		return errors.New("--cut-off must be more than 1")
	case o.list:
		return sweep.WriteDraws(stdout, draws)
	case o.print && len(draws) > 1:
		return errors.New("--print prints one draw: name it with --only")
	case o.print:
		_, err := io.WriteString(stdout, draws[0].Scenario(o.cutOff))
		return err
	case slices.ContainsFunc(draws, sweep.Draw.Fits) && !network.Privileged():
		return errors.New("giving every node a link of its own needs root; `sim table --sweep` does not")
	}
	budget, err := o.budget()
	if err := errors.Join(err, os.MkdirAll(o.out, 0o755)); err != nil {
		return err
	}
	if o.kettle == "" {
		if o.kettle, err = client.Build(ctx, o.out); err != nil {
			return err
		}
	}

	say := narrator(stderr)
	var results []sweep.Result
	finished := func(r sweep.Result) {
		if ctx.Err() != nil {
			return
		}
		results = append(results, r)
		slices.SortFunc(results, func(a, b sweep.Result) int { return cmp.Compare(a.Number, b.Number) })
		say(fmt.Sprintf("%d of %d: %v", len(results), len(draws), r))
		err = o.save(results) // each time, so that an interrupted sweep keeps what it has
	}
	small := slices.DeleteFunc(slices.Clone(draws), func(d sweep.Draw) bool { return !d.Fits() })
	sweep.Run(ctx, small, budget, func(d sweep.Draw) sweep.Result { return o.runDraw(ctx, d) }, finished)
	sweep.Simulate(ctx, slices.DeleteFunc(slices.Clone(draws), sweep.Draw.Fits), finished)
	return errors.Join(err, sweep.WriteTable(stdout, results), ctx.Err(), judgeSweep(results))
}

func (o sweepOptions) budget() (sweep.Budget, error) {
	var rate scenario.Bytes
	if err := rate.UnmarshalText([]byte(o.maxRate)); err != nil {
		return sweep.Budget{}, fmt.Errorf("--max-rate: %w", err)
	}
	room, err := process.MachineRoom()
	return sweep.Budget{Nodes: o.maxNodes, Memory: room.Memory * 3 / 4, Rate: int64(rate)}, err
}

func (o sweepOptions) save(results []sweep.Result) error {
	var text bytes.Buffer
	path := filepath.Join(o.out, "results.csv")
	return errors.Join(sweep.WriteCSV(&text, results), os.WriteFile(path, text.Bytes(), 0o644))
}

// runDraw gives each draw a lab process of its own, so that draws share no heap and no limit on open files.
func (o sweepOptions) runDraw(ctx context.Context, d sweep.Draw) sweep.Result {
	result := sweep.Result{Draw: d}
	dir := filepath.Join(o.out, d.Name())
	path := filepath.Join(dir, d.Name()+".toml")
	self, err := os.Executable()
	result.Err = errors.Join(err, os.RemoveAll(dir), os.Mkdir(dir, 0o755),
		os.WriteFile(path, []byte(d.Scenario(o.cutOff)), 0o644))
	if result.Err != nil {
		return result
	}
	var output bytes.Buffer
	cmd := exec.Command(self, "run", path, "--kettle", o.kettle, "--out", dir, "--keep-logs")
	cmd.Stdout = &output
	cmd.Stderr = &output
	lab, err := process.Start(cmd)
	if err != nil {
		result.Err = err
		return result
	}
	defer context.AfterFunc(ctx, func() { lab.Signal(syscall.SIGINT) })()
	code, _ := lab.Wait()

	numbers, err := os.ReadFile(filepath.Join(dir, "report.json"))
	if err == nil {
		err = json.Unmarshal(numbers, &result.Report)
	}
	result.Err = errors.Join(err, os.WriteFile(filepath.Join(dir, "output.txt"), output.Bytes(), 0o644))
	if code != 0 && code != exitBroken {
		_, complaint, _ := strings.Cut(output.String(), "kettle-lab: ")
		complaint, _, _ = strings.Cut(complaint, "\n")
		result.Err = errors.New(cmp.Or(complaint, fmt.Sprint("the lab exited with code ", code)))
	}
	return result
}

func judgeSweep(results []sweep.Result) error {
	switch {
	case slices.ContainsFunc(results, sweep.Result.Broken):
		return errBroken
	case slices.ContainsFunc(results, func(r sweep.Result) bool { return r.Err != nil }):
		return errors.New("some draws could not be run as described: see the remarks")
	}
	return nil
}
