package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/checker"
	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/report"
	"github.com/kettle-swarm/kettle/lab/runner"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

type runOptions struct {
	kettle, client string
	seed           uint64
	out, dir       string
	keepLogs       bool
	force          bool
	overrides      []string
}

func newRunCommand() *cobra.Command {
	var o runOptions
	cmd := &cobra.Command{
		Use:   "run SCENARIO.toml",
		Short: "Run a scenario, check the promises and report",
		Long: `Run starts a stand-in hub and the scenario's nodes, runs its pulls and faults,
hashes every delivered file, and holds the record against Kettle's promises.

Exit codes:
  0  every promise held, and every pull that could finish did
  1  one did not
  2  the run could not be made as described`,
		Example: `  kettle-lab run scenarios/cold-60.toml
  kettle-lab run scenarios/cold-60.toml --set site.nodes=20 --set repo.size=128MiB
  kettle-lab run scenarios/one-to-one.toml --client libtorrent`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return runScenario(cmd.Context(), args[0], o, cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringArrayVar(&o.overrides, "set", nil, "override `KEY=VALUE` in the scenario, such as site.nodes=20; repeatable")
	f.Uint64Var(&o.seed, "seed", 0, "seed of the content and of every random choice (default fresh)")
	f.StringVar(&o.kettle, "kettle", "", "the kettle `BINARY` (default: build ./cmd/kettle)")
	f.StringVar(&o.client, "client", "kettle", "`NAME` of what the nodes run: kettle, http or libtorrent")
	f.StringVar(&o.out, "out", "", "`DIR` for the report and the history (default out/SCENARIO)")
	// For studying a run that passed; off because the logs are large. Nothing was measured, and it has no journal entry.
	f.BoolVar(&o.keepLogs, "keep-logs", false, "keep the daemons' logs even if all goes well")
	f.StringVar(&o.dir, "dir", "", "`DIR` for the nodes' disks (default /dev/shm, if it has room)")
	// For when you know that the scenario fits; off because it can exhaust the machine. Nothing was measured, and it has no
	// journal entry.
	f.BoolVar(&o.force, "force", false, "run even if the scenario seems too large for this machine")
	return cmd
}

func runScenario(ctx context.Context, path string, o runOptions, stdout, stderr io.Writer) error {
	s, err := scenario.Load(path, o.overrides...)
	if err != nil {
		return err
	}
	plan, err := s.Plan(cmp.Or(o.seed, s.Seed, freshSeed()))
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	options := runner.Options{Dir: o.dir, Force: o.force, Say: narrator(stderr)}
	if options.Client, err = chooseClient(o.client, o.kettle); err != nil {
		return err
	}
	if o.client != "kettle" {
		s.Name += "-" + o.client
	}
	out := cmp.Or(o.out, filepath.Join("out", s.Name))
	if options.Logs, err = freshLogs(out); err != nil {
		return err
	}
	options.Say(fmt.Sprintf("%s, seed %d", s.Name, plan.Seed))

	h, err := runner.Run(ctx, plan, options)
	if h != nil {
		err = errors.Join(err, conclude(h, o.client, out, options.Say, stdout))
	}
	if logs, _ := os.ReadDir(options.Logs); len(logs) == 0 || !o.keepLogs && (err == nil || ctx.Err() != nil) {
		return errors.Join(err, os.RemoveAll(options.Logs))
	}
	if err != nil {
		return fmt.Errorf("%w\n(the logs are in %s, and --seed %d repeats the random choices)", err, options.Logs, plan.Seed)
	}
	return nil
}

// freshSeed is short enough to retype.
func freshSeed() uint64 { return 1 + rand.Uint64N(1e9) }

func chooseClient(name, kettle string) (client.Client, error) {
	switch name {
	case "kettle":
		return &client.Kettle{Binary: kettle}, nil
	case "http":
		return client.HTTP{}, nil
	case "libtorrent":
		return &client.Libtorrent{}, nil
	}
	return nil, fmt.Errorf("there is no client %q: choose kettle, http or libtorrent", name)
}

// freshLogs returns a folder under out that holds no earlier run's logs.
func freshLogs(out string) (string, error) {
	logs := filepath.Join(out, "node-logs")
	return logs, errors.Join(os.RemoveAll(logs), os.MkdirAll(logs, 0o755))
}

// narrator prints each line with the time since it was made.
func narrator(w io.Writer) func(string) {
	start := time.Now()
	return func(text string) { fmt.Fprintf(w, "%6.1f s  %s\n", time.Since(start).Seconds(), text) }
}

// conclude saves and prints the report, and gives the verdict.
func conclude(h *history.History, clientName, out string, say func(string), stdout io.Writer) error {
	if clientName != "kettle" {
		h.Notes = append(h.Notes, "the nodes ran "+clientName+", which makes none of Kettle's promises: only wrong files and failed pulls fail this run")
	}
	r := report.New(h)
	if err := save(h, r, out); err != nil {
		return err
	}
	say("the report with charts is " + filepath.Join(out, "report.html") + "\n")
	if err := r.WriteTable(stdout); err != nil {
		return err
	}
	return judge(r, clientName)
}

// judge holds Kettle to every promise, and another client only to right files.
func judge(r *report.Report, clientName string) error {
	for _, rule := range r.Checks.Broken() {
		if clientName == "kettle" || rule == checker.Identical || rule == checker.Finishes {
			return errBroken
		}
	}
	return nil
}

func save(h *history.History, r *report.Report, out string) error {
	var page, numbers bytes.Buffer
	return errors.Join(
		r.WriteHTML(&page), r.WriteJSON(&numbers),
		os.WriteFile(filepath.Join(out, "report.html"), page.Bytes(), 0o644),
		os.WriteFile(filepath.Join(out, "report.json"), numbers.Bytes(), 0o644),
		h.Save(filepath.Join(out, "history.json")))
}
