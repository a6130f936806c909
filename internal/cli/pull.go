package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
)

type pullOptions struct {
	filter  source.Filter
	to      string
	copy    bool
	prune   bool
	timeout time.Duration
	json    bool
}

func newPullCommand() *cobra.Command {
	var opts pullOptions
	cmd := &cobra.Command{
		Use:   "pull [datasets/]ORG/NAME[@REV] | URL | s3://BUCKET/PREFIX | ID",
		Short: "Get a verified copy of a repository or a file",
		Long: `Get a repository from the hub, a file from any HTTP server, or a file or release
from peers by its identifier. Print the resulting path.

A URL of the hub, or hf://ORG/NAME[@REV][/PATH], names a repository or a part of
one. Any other URL is checked only if it ends in sha256:HEX or #sha256=HEX.
Presigned URLs of one object share a download, and signatures are never shown.

s3://BUCKET/PREFIX is one object, or all those under PREFIX/. The store and the
credentials are found as the aws command finds them, and stay on this machine.

Without --to, a repository goes into the Hugging Face cache, where
from_pretrained finds it, and anything else into the current folder.

Weights share the node's copy where that is safe, and are then read-only. Root
can write to them all the same, so use --copy if anything will save over them.
Files that an earlier revision left are named, and removed only with --prune.

Exit 0 means complete, verified and durable. Each file appears whole or not at
all, and an interrupted pull resumes where it stopped. The hub's token comes
from HF_TOKEN or from "hf auth login".
` + exitHelp,
		Example: `  kettle pull openai-community/gpt2
  kettle pull org/model@v2 --include '*.safetensors' --include '*.json' --to model
  kettle pull https://example.com/weights.gguf --timeout 10m`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			err := runPull(cmd, opts, args[0])
			if err != nil && opts.json {
				progress.WriteError(cmd.OutOrStdout(), kindOf(err), err.Error(), exitCode(err))
			}
			return err
		},
	}
	f := cmd.Flags()
	f.StringArrayVar(&opts.filter.Include, "include", nil, "pull only paths that match `GLOB`, in which * also matches /; repeatable")
	f.StringArrayVar(&opts.filter.Exclude, "exclude", nil, "leave out paths that match `GLOB`; repeatable")
	f.StringVar(&opts.to, "to", "", "put the files directly under `DIR`")
	f.BoolVar(&opts.copy, "copy", false, "make every file your own and writable, weights included")
	f.BoolVar(&opts.prune, "prune", false, "remove the unmodified files that earlier revisions left")
	f.DurationVar(&opts.timeout, "timeout", 0, "give up after this long (default never)")
	f.BoolVar(&opts.json, "json", false, "print one JSON event a line instead of progress and the path")
	config.AddClientFlags(f)
	return cmd
}

func runPull(cmd *cobra.Command, opts pullOptions, argument string) error {
	given, err := source.ParseAddress(argument)
	if err != nil {
		return err
	}
	settings, err := config.Load(cmd.Flags())
	if err != nil {
		return err
	}
	ctx, cancel, err := limit(cmd.Context(), opts.timeout)
	if err != nil {
		return err
	}
	defer cancel()

	var display *progress.Display
	if opts.json {
		display = progress.ForPrograms(cmd.OutOrStdout())
	} else {
		display = progress.ForPeople(cmd.ErrOrStderr())
	}
	var p *pull.Pull
	var credential *origin.Credential
	var result pull.Result
	err = withNode(ctx, settings, display.Waiting, func(node local.Client) (err error) {
		if p == nil {
			address, err := locate(ctx, node, settings, given, display.Waiting)
			if err != nil {
				return err
			}
			request := pull.Request{Target: address.Target, Filter: opts.filter, To: opts.to}
			request.Copy = opts.copy
			request.Prune = opts.prune
			request.Path = address.Path
			request.SHA256 = address.SHA256
			credential = origin.CredentialFor(address)
			p = pull.New(request, display)
		}
		return credential.Use(ctx, func(token string) error {
			p.SetToken(token)
			result, err = p.Run(ctx, node)
			return err
		})
	})
	if err != nil {
		return explainEnd(ctx, err, opts.timeout, display.Close())
	}
	display.Succeed(result)
	if !opts.json {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), result.Path)
	}
	return err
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
