package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/scan"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

type addOptions struct {
	url     string
	private bool
	repo    string
	timeout time.Duration
}

func newAddCommand() *cobra.Command {
	var opts addOptions
	cmd := &cobra.Command{
		Use:   "add PATH",
		Short: "Offer a file or folder that you already have to the swarm",
		Long: `Copy a file or folder that was got some other way into the store, offer it to
the swarm, and print its identifier. This machine keeps it until kettle rm.

Any user in the fleet can then pull it by that identifier, unless you give
--private or the node knows one of the files from a private repository. Files from
the hub are recognised by their content, and spare the site their download.
Private ones do that only for the repository in --repo, which your token must be
able to read.
` + exitHelp,
		Example: `  kettle add ./my-model
  kettle add ./gated-model --private --repo org/gated-model
  kettle add weights.gguf --url https://example.com/weights.gguf`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return runAdd(cmd, opts, args[0]) },
	}
	cmd.Flags().StringVar(&opts.url, "url", "", "the `URL` that the file came from, so that it serves pulls of that URL")
	// Keeps the file from users whom its origin does not let in; there is no gain to measure. Off because an addition is meant to
	// be pulled by its identifier. Use it for gated or private weights. See journal/bugs/a-private-file-added-again.md.
	cmd.Flags().BoolVar(&opts.private, "private", false, "serve only pulls that the origin allows, and none by identifier")
	cmd.Flags().StringVar(&opts.repo, "repo", "", "the private or gated repository, as `ORG/NAME[@REV]`, that the files are from; implies --private")
	cmd.Flags().DurationVar(&opts.timeout, "timeout", 0, "give up after this long (default never)")
	refuseEmpty(cmd.Flags(), "url", "repo")
	config.AddClientFlags(cmd.Flags())
	return cmd
}

func runAdd(cmd *cobra.Command, opts addOptions, path string) error {
	settings, err := clientSettings(cmd, cmd.Flags())
	if err != nil {
		return err
	}
	ctx, cancel, err := limit(cmd.Context(), opts.timeout)
	if err != nil {
		return err
	}
	defer cancel()
	entries, folder, err := listAdditions(ctx, path, source.Filter{})
	if err != nil {
		return err
	}
	if opts.url != "" {
		if folder {
			return errcode.New(errcode.Invalid, "--url names one file, but %s is a folder", path)
		}
		if _, err = source.NormalizeURL(opts.url); err != nil {
			return err
		}
	}
	var repo source.Target
	var token string
	if opts.repo != "" {
		if repo, err = source.ParseTarget(opts.repo); err != nil || repo.Origin() != source.HubOrigin {
			return errcode.New(errcode.Invalid, "--repo must be a repository of the hub, as [datasets/]ORG/NAME[@REV]")
		}
		opts.private, token = true, origin.Token()
	}
	files, closeFiles, err := openAdditions(entries)
	defer closeFiles()
	if err != nil {
		return err
	}
	for i := range files {
		files[i].URL, files[i].Private = opts.url, opts.private
		files[i].Repo, files[i].Token = repo, token
	}

	display := progress.ForPeople(cmd.ErrOrStderr())
	var id manifest.Hash
	err = withNode(ctx, settings, display.Waiting, func(node local.Client) (err error) {
		display.Waiting("the node is storing and hashing " + path)
		id, err = node.Add(ctx, files, folder, func() error { return checkUnchanged(ctx, path, source.Filter{}, entries) })
		return err
	})
	if lacking := display.Close(); err != nil {
		return explainEnd(ctx, err, opts.timeout, lacking)
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), id)
	return err
}

// checkUnchanged fails unless a path still has the given files. The node checks the bytes of those that it was given,
// but cannot see one come, go or be replaced.
func checkUnchanged(ctx context.Context, path string, filter source.Filter, entries []scan.Entry) error {
	if now, _, _ := listAdditions(ctx, path, filter); !slices.EqualFunc(now, entries, scan.Entry.LooksLike) {
		return errcode.New(errcode.Changed, "%s changed meanwhile; try again once nothing writes to it", path)
	}
	return nil
}

// keptOpen is how many files of an addition are open throughout, so that a usual one goes on while its command is suspended.
const keptOpen = 64

// openAdditions has files opened with the user's permissions: the first few now, and the rest whenever the node asks.
// The caller must call end, even after an error.
func openAdditions(entries []scan.Entry) (files []local.Addition, end func(), err error) {
	files = make([]local.Addition, len(entries))
	for i, e := range entries {
		files[i] = local.Addition{
			Path: e.Path, Size: e.Size, Device: e.Device, Open: func() (*os.File, error) { return vfs.OpenTrusted(e.Location) },
		}
		if i < keptOpen && err == nil {
			files[i].File, err = files[i].Open()
		}
	}
	return files, func() {
		for _, f := range files {
			_ = f.File.Close() // It may be nil.
		}
	}, err
}

func listAdditions(ctx context.Context, path string, filter source.Filter) (entries []scan.Entry, folder bool, _ error) {
	info, err := os.Stat(path)
	switch {
	case os.IsNotExist(err):
		return nil, false, errcode.New(errcode.FileNotFound, "%s does not exist", path)
	case err != nil:
		return nil, false, errcode.New(errcode.Disk, "%w", err)
	case info.Mode().IsRegular() && !filter.Match(filepath.Base(path)):
		return nil, false, errcode.New(errcode.Invalid, "--include and --exclude leave %s out, and %w", path, manifest.ErrNoFiles)
	case info.Mode().IsRegular():
		name := filepath.Base(path)
		if manifest.CheckPath(name) != nil { // a file's name is no part of its identifier
			name = "file"
		}
		return []scan.Entry{{Location: path, Path: name}}, false, nil
	case !info.IsDir():
		return nil, false, errcode.New(errcode.Invalid, "%s is neither a regular file nor a folder", path)
	}
	found, err := scan.Select(ctx, path, filter)
	if errors.Is(err, manifest.ErrNoFiles) && len(filter.Include)+len(filter.Exclude) > 0 {
		return nil, true, errcode.New(errcode.Invalid, "--include and --exclude leave no file of %s, and %w; patterns match whole paths",
			path, manifest.ErrNoFiles)
	} else if err != nil {
		return nil, true, errcode.New(errcode.Invalid, "%w", err)
	}
	return found.Entries, true, nil
}
