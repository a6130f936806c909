package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/job"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// fetchOptions are the options of every command that pulls.
type fetchOptions struct {
	// request lacks what comes from the target.
	request pull.Request
	// names, if set, replace those of the job that this command is part of.
	names   job.Names
	hub     hubOptions
	timeout time.Duration
	json    bool
}

func (o *fetchOptions) addFlags(f *pflag.FlagSet) {
	filter := &o.request.Filter
	f.StringArrayVar(&filter.Include, "include", nil, "take only paths that match `GLOB`, in which * also matches /; repeatable")
	f.StringArrayVar(&filter.Exclude, "exclude", nil, "leave out paths that match `GLOB`; repeatable")
	f.DurationVar(&o.timeout, "timeout", 0, "stop waiting for the files after this long (default never)")
	o.hub.addFlags(f)
	config.AddClientFlags(f)
}

func newPullCommand() *cobra.Command {
	var opts fetchOptions
	var dryRun bool
	cmd := &cobra.Command{
		Use:     "pull [datasets/]ORG/NAME[@REV] [FILE]... | URL | s3://BUCKET/PREFIX | oci://HOST/REPO[:TAG] | ID",
		Aliases: []string{"download"},
		Short:   "Get a verified copy of a repository or a file",
		Long: `Get a repository from the hub, a file from any HTTP server, or a file or release
from peers by its identifier. Print the resulting path.

A URL of the hub, or hf://ORG/NAME[@REV][/PATH], names a repository or a part of
one. Any other URL is verified if it ends in sha256:HEX or #sha256=HEX, and
otherwise checked against any checksum that its server gives.
Presigned URLs of one object share a download, and signatures are never shown.

oci://HOST/REPO:TAG, or @sha256:DIGEST, is an artifact in a registry with one file
in each layer. The login is the one that "docker login" or "oras login" saved.

s3://BUCKET/PREFIX is one object, or all those under PREFIX/. The store and the
credentials are found as the aws command finds them, and stay on this machine.

Without --to, a repository goes into the Hugging Face cache, where
from_pretrained finds it, and anything else into the current folder. Files that
are already right are left alone. The arguments of "hf download" work here too.

Weights share the node's copy where that is safe, and are then read-only. Root
can write to them all the same, so use --copy if anything will save over them.
Files that an earlier revision left are named, and removed only with --prune.

Exit 0 means complete, verified and durable. Each file appears whole or not at
all, and an interrupted pull resumes where it stopped. The hub's token comes
from HF_TOKEN or from "hf auth login".
` + exitHelp,
		Example: `  kettle pull openai-community/gpt2
  kettle pull org/model@v2 --include '*.safetensors' --include '*.json' --to model
  kettle pull org/model config.json model.safetensors --revision v2 --local-dir model
  kettle pull https://example.com/weights.gguf --timeout 10m`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			opts.request.Filter.Paths = args[1:]
			err := runPull(cmd, opts, args[0], dryRun)
			if err != nil && opts.json {
				progress.WriteError(cmd.OutOrStdout(), kindOf(err), err.Error(), exitCode(err))
			}
			return err
		},
	}
	f := cmd.Flags()
	opts.addFlags(f)
	f.StringVar(&opts.request.To, "to", "", "put the files directly under `DIR`")
	f.StringVar(&opts.request.Cache, "cache-dir", "", "use the Hugging Face cache in `DIR`")
	// Gives files that nobody else's write can reach. Off because a copy of 140 GB takes a minute or more, and the space again.
	// Use it for weights that you or root will change in place. See journal/who-shares-an-inode.md.
	f.BoolVar(&opts.request.Copy, "copy", false, "make every file your own and writable, weights included")
	// Keeps a loader from taking an earlier revision's file; the space that it frees was not measured. Off because a pull deletes
	// nothing unasked. Use it for a folder that follows a branch. See journal/what-a-folder-remembers.md.
	f.BoolVar(&opts.request.Prune, "prune", false, "remove the unmodified files that earlier revisions left")
	// Has the node check its own copies too, and fetch those that it lacks; there is no gain to measure. Off because files that are
	// right need no node. Use it to repair or refill the store. See journal/bugs/a-delivered-file-that-decayed.md.
	f.BoolVar(&opts.request.Force, "force-download", false, "get every file from the node, even one that is there already")
	// For seeing what a pull would cost; off because it delivers nothing. Nothing was measured, and it has no journal entry.
	f.BoolVar(&dryRun, "dry-run", false, "only list the files, and say which are there already")
	// For scripts, which can parse it; off because people read the default. Nothing was measured, and it has no journal entry.
	f.BoolVar(&opts.json, "json", false, "print one JSON event a line instead of progress and the path")
	addDownloadFlags(f, &opts)
	cmd.MarkFlagsMutuallyExclusive("to", "local-dir")
	return cmd
}

func runPull(cmd *cobra.Command, opts fetchOptions, argument string, dryRun bool) error {
	if opts.request.To != "" && opts.request.Cache != "" {
		return errcode.New(errcode.Invalid, "give either --to (or --local-dir) or --cache-dir, not both")
	}
	// No shell expands the ~ of --to=~/model.
	opts.request.To, opts.request.Cache = hf.ExpandHome(opts.request.To), hf.ExpandHome(opts.request.Cache)
	ctx, cancel, err := limit(cmd.Context(), opts.timeout)
	if err != nil {
		return err
	}
	defer cancel()
	if dryRun {
		return runPreview(ctx, cmd, opts, argument)
	}
	_, result, err := fetch(ctx, cmd, opts, argument)
	if err == nil && !opts.json {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), result.Path)
	}
	return err
}

// fetch carries out a pull, and shows its progress.
func fetch(ctx context.Context, cmd *cobra.Command, opts fetchOptions, argument string) (pull.Held, pull.Result, error) {
	return fetchShown(ctx, cmd, opts, argument, opts.newDisplay(cmd))
}

// fetchShown is fetch with the caller's display, which it ends.
func fetchShown(ctx context.Context, cmd *cobra.Command, opts fetchOptions, argument string, display *progress.Display,
) (pull.Held, pull.Result, error) {
	var held pull.Held
	var result pull.Result
	err := withPull(ctx, cmd, opts, argument, display, func(p *pull.Pull, node local.Client) (err error) {
		result, err = p.Run(ctx, node)
		held = p.Held()
		return err
	})
	if err != nil {
		return held, result, explainEnd(ctx, err, opts.timeout, display.Close())
	}
	display.Succeed(result)
	if opts.hub.quiet && !opts.json && result.Doubt != "" { // That is no progress, so it is not hidden.
		cmd.PrintErrln(result.Doubt)
	}
	return held, result, nil
}

func (o fetchOptions) newDisplay(cmd *cobra.Command) *progress.Display {
	if o.json {
		return progress.ForPrograms(cmd.OutOrStdout())
	}
	return progress.ForPeople(o.reports(cmd))
}

// reports returns where progress is shown to people.
func (o fetchOptions) reports(cmd *cobra.Command) io.Writer {
	if o.hub.quiet {
		return io.Discard
	}
	return cmd.ErrOrStderr()
}

// withPull is withNode for a pull of what the user typed. Every call of use gets the same pull.
func withPull(ctx context.Context, cmd *cobra.Command, opts fetchOptions, argument string, display *progress.Display,
	use func(*pull.Pull, local.Client) error,
) error {
	given, err := opts.hub.parse(argument)
	if err != nil {
		return err
	}
	settings, err := clientSettings(cmd, cmd.Flags())
	if err != nil {
		return err
	}
	if opts.names == nil {
		if opts.names, err = job.InheritedNames(); err != nil {
			return err
		}
	}
	var p *pull.Pull
	var noted bool
	var credential *origin.Credential
	attempt := func(node local.Client) error {
		if p == nil {
			if _, inSite := settings.InSite(); !inSite && !noted {
				noted = true
				display.Note("No daemon uses " + settings.Data + ", so this pull goes to the origin alone. " +
					"If this machine runs one, give its folder with --data.")
			}
			address, err := locate(ctx, node, settings, given, opts.hub.token, display.Waiting)
			if err != nil {
				return err
			}
			request := opts.request
			request.Target = address.Target
			request.Commit = opts.names.Commit(address.Target)
			request.Path = address.Path
			request.SHA256 = address.SHA256
			credential = credentialFor(address, opts.hub.token)
			p = pull.New(request, crediting{display, credential})
		}
		return credential.Use(ctx, func(token string) error {
			p.SetToken(token)
			return use(p, node)
		})
	}
	err = withNode(ctx, settings, display.Waiting, attempt)
	unfit := errcode.Is(err, errcode.NoSpace) || errcode.Is(err, errcode.Disk) && p == nil
	if !unfit || opts.request.Hold != nil { // Later commands must find a hold.
		return err
	}
	spare, found := settings.SpareData(cmd.Flags())
	if !found {
		return err
	}
	display.Note(fmt.Sprintf("%v. Trying again with --data %s.", err, spare))
	settings.Data, p, noted = spare, nil, true
	return withNode(ctx, settings, display.Waiting, attempt)
}

// crediting is an observer that also tells a credential what it has brought.
type crediting struct {
	pull.Observer
	credential *origin.Credential
}

func (c crediting) Progress(f status.File) {
	c.credential.Holds(f.Key, f.Held)
	c.Observer.Progress(f)
}

// limit applies --timeout, where zero means none.
func limit(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc, error) {
	switch {
	case timeout < 0:
		return nil, nil, errcode.New(errcode.Invalid, "--timeout cannot be negative")
	case timeout == 0:
		return ctx, func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	return ctx, cancel, nil
}

// explainEnd replaces the errors that follow from a timeout or a signal.
func explainEnd(ctx context.Context, err error, timeout time.Duration, lacking string) error {
	switch {
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return errcode.New(errcode.Unavailable, "timed out after %s: %s", timeout, lacking)
	case ctx.Err() != nil:
		return fmt.Errorf("%w; run the same command to resume", errInterrupted)
	}
	return err
}
