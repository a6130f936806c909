package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/job"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/cli/watch"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// restartPatience is how long a job's request waits for a daemon that is away.
const restartPatience = time.Minute

// commandStatus is an exit code that kettle passes on without a message of its own.
type commandStatus int

func (s commandStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

type runOptions struct {
	fetchOptions
	stream bool
}

func newRunCommand() *cobra.Command {
	var opts runOptions
	opts.request.Hold = &hold.Terms{Job: true}
	cmd := &cobra.Command{
		Use:   "run TARGET... -- COMMAND...",
		Short: "Hold releases while a command runs",
		Long: `Get each target as "kettle path" does, run the command, and keep the files from
being evicted until it and all that it started have ended. If a job is killed
whole where the daemon cannot see that, they stay until "kettle unhold".

KETTLE_PATH is the first target's read-only folder, and KETTLE_PATH_1,
KETTLE_PATH_2 and so on are each one's. HF_ENDPOINT and HF_HUB_CACHE are the
command's own, so from_pretrained("ORG/NAME") gets the revision that is held,
online or offline, and never waits for the hub. The cache also shows the other
repositories in your own. One that is in neither is downloaded into it, and
deleted when the command ends.

With --stream, the command starts without the weights, and loads them from the
same commit with kettle.open, "vllm serve --load-format kettle" or SGLang.
KETTLE_STREAM, KETTLE_STREAM_1 and so on name the targets.

Signals are passed on, and the exit code is the command's. If the command is
never started, the code is one of those of "kettle pull", 126 if it cannot be
run, or 127 if it is not found.`,
		Example: `  kettle run org/model -- python train.py
  kettle run org/model datasets/org/data -- sh -c 'train --model $KETTLE_PATH_1 --data $KETTLE_PATH_2'`,
		Args: func(cmd *cobra.Command, args []string) error {
			if dash := cmd.ArgsLenAtDash(); dash < 1 || dash == len(args) {
				return errors.New("give at least one target, then --, then the command")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			return runJob(cmd, opts, args[:cmd.ArgsLenAtDash()], args[cmd.ArgsLenAtDash():])
		},
	}
	opts.addFlags(cmd.Flags())
	// Spares the copy that a pinned or added release costs on a disk without reflinks. Off because processes outside the job, such
	// as Docker's daemon, then see an empty folder. Use it where the job reads the files itself. See journal/jobs-on-pinned-releases.md.
	cmd.Flags().BoolVar(&opts.request.Hold.Mounted, "mount", false,
		"show the files only to the command, by a read-only mount, so that pinned ones need no copy; needs root")
	// Starts the command without the weights, which then need no room on a disk. Off because the command must load them with kettle.open.
	// Use it for vLLM with --load-format kettle, and for SGLang. See journal/engines.md.
	cmd.Flags().BoolVar(&opts.stream, "stream", false, "hold all but the weights, which the command streams into its memory")
	cmd.MarkFlagsMutuallyExclusive("stream", "mount")
	return cmd
}

// newGuardCommand returns the command that `kettle run` puts between itself and a job.
func newGuardCommand() *cobra.Command {
	return &cobra.Command{
		Use: job.GuardCommand, Hidden: true, DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, args []string) error { return job.Guard(args) },
	}
}

func newProbeCommand() *cobra.Command {
	return &cobra.Command{Use: hold.ProbeCommand, Hidden: true, Run: func(*cobra.Command, []string) {
		_ = hold.CallKeyctl() // The question is whether it returns.
	}}
}

func runJob(cmd *cobra.Command, opts runOptions, targets, command []string) error {
	if err := opts.checkSpelling(cmd, targets, command[0]); err != nil {
		return err
	}
	ctx, cancel, err := limit(cmd.Context(), opts.timeout)
	if err != nil {
		return err
	}
	defer cancel()
	// With nobody to read it, the next report would end this command, so it need not wait until then.
	ctx, stop := watch.WhileRead(ctx, opts.reports(cmd))
	defer stop()
	mounts := opts.request.Hold.Mounted
	if mounts {
		if err := job.OwnMounts(); err != nil {
			return err
		}
	}
	if opts.names, err = job.InheritedNames(); err != nil {
		return err
	}
	var holds []pull.Held
	tags := job.InheritedTags()
	var locks []*os.File
	defer func() {
		for _, lock := range locks {
			_ = lock.Close() // it was only locked
		}
	}()
	for _, target := range targets {
		held, err := opts.hold(ctx, cmd, target)
		if err != nil {
			return err
		}
		if holds = append(holds, held); held.Lock != nil {
			locks = append(locks, held.Lock)
		}
		if mounts {
			if err := job.Mount(held.Folder); err != nil {
				return err
			}
		}
		tags.Add(held, opts.names)
		opts.names.Add(held.Target.Repo, held.Target.Revision, held.Listing.Commit) // It may move before the next target.
	}
	hubs, err := jobHubs(ctx, cmd, opts.timeout)
	if stop(); err != nil {
		return err
	}
	variables, cleanUp, err := job.Prepare(holds, opts.names, hubs)
	if err != nil {
		return err
	}
	defer cleanUp()
	// A data folder that was put in the user's cache, for want of a home, must not move with HF_HUB_CACHE. Streams need --data too.
	settings, _ := config.LoadForClient(cmd.Flags(), func(error) {})
	if cache, _ := hf.CacheDir(); filepath.Dir(settings.Data) == cache || opts.stream {
		data, _ := vfs.Abs(settings.Data) // The pulls have found it.
		variables = append(variables, "KETTLE_DATA="+data)
	}
	if opts.stream {
		defer spareSteps(context.WithoutCancel(cmd.Context()), settings, holds, opts.request.Filter)()
	}
	variables = slices.Concat(variables, job.StreamVariables(holds, targets, opts.request.Filter, opts.stream), []string{tags.Variable()})
	if token := opts.hub.token; token != "" && origin.Token() == "" { // The job's endpoint gives a private release only to that token.
		variables = append(variables, "HF_TOKEN="+token)
	}
	child := exec.Command(command[0], command[1:]...)
	child.Env = append(os.Environ(), variables...)
	child.Stdin = cmd.InOrStdin()
	child.Stdout = cmd.OutOrStdout()
	child.Stderr = cmd.ErrOrStderr()
	status, err := job.Run(cmd.Context(), child, locks)
	switch {
	case err != nil && cmd.Context().Err() != nil:
		return errInterrupted
	case err != nil:
		return cannotRun(cmd, err)
	}
	return commandStatus(status)
}

// checkSpelling reports a mistyped target or program now, and not after the downloads.
func (o runOptions) checkSpelling(cmd *cobra.Command, targets []string, program string) error {
	if _, err := exec.LookPath(program); err != nil {
		return cannotRun(cmd, err)
	}
	for _, target := range targets {
		if _, err := o.hub.parse(target); err != nil {
			return err
		}
	}
	return nil
}

// hold gets what the job needs of a target before it starts.
func (o runOptions) hold(ctx context.Context, cmd *cobra.Command, target string) (held pull.Held, err error) {
	if !o.stream {
		held, _, err = fetch(ctx, cmd, o.fetchOptions, target)
		return held, err
	}
	display := o.newDisplay(cmd)
	err = withPull(ctx, cmd, o.fetchOptions, target, display, func(p *pull.Pull, node local.Client) error {
		_, err := p.RunWithoutWeights(ctx, node)
		held = p.Held()
		return err
	})
	if reason := display.Close(); err != nil {
		return held, explainEnd(ctx, err, o.timeout, reason)
	}
	return held, nil
}

// jobHubs says where a job's requests go if they are not for what it holds.
func jobHubs(ctx context.Context, cmd *cobra.Command, timeout time.Duration) (job.Hubs, error) {
	settings, err := config.LoadForClient(cmd.Flags(), func(error) {}) // The pulls have warned.
	ask := func(ctx context.Context, use func(context.Context, local.Client) error) error {
		ctx, cancel := context.WithTimeout(ctx, restartPatience)
		defer cancel()
		return withNode(ctx, settings, func(string) {}, func(node local.Client) error { return use(ctx, node) })
	}
	_, inSite := settings.InSite()
	hubs := job.Hubs{Own: settings.Hub, Setting: settings.Hub}
	hubs.Check = func(ctx context.Context, query string) error {
		if !inSite && len(settings.Namespaces) == 0 {
			return nil
		}
		return ask(ctx, func(ctx context.Context, node local.Client) error {
			_, err := node.HubFor(ctx, query)
			return err
		})
	}
	if err != nil || !inSite {
		return hubs, err
	}
	hubs.Daemon = func(ctx context.Context) (conn net.Conn, err error) {
		err = ask(ctx, func(ctx context.Context, daemon local.Client) (err error) {
			conn, err = daemon.DialEndpoint(ctx)
			return err
		})
		return conn, err
	}
	err = withNode(ctx, settings, func(string) {}, func(daemon local.Client) (err error) {
		hubs.Own, err = daemon.Hub(ctx)
		return err
	})
	if err != nil {
		err = explainEnd(ctx, err, timeout, "the files were ready, but the daemon had not said which hub it uses")
	}
	return hubs, err
}

func cannotRun(cmd *cobra.Command, err error) error {
	cmd.PrintErrln("kettle:", err)
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return commandStatus(exitNoCommand)
	}
	return commandStatus(exitCannotRun)
}
