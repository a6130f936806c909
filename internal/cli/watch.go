package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/job"
	"github.com/kettle-swarm/kettle/internal/cli/watch"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// watchRetry is the pause before a version that could not be had is tried again.
const watchRetry = 2 * time.Second

type watchOptions struct {
	fetchOptions
	interval, linger time.Duration
	asJSON, skip     bool
}

func newWatchCommand() *cobra.Command {
	var opts watchOptions
	cmd := &cobra.Command{
		Use:   "watch NAME",
		Short: "Print a folder for each new version, once it is here",
		Long: `Get the present version of a published name, a branch, an oci:// tag or an s3://
prefix, and then each new one. For each, print a line with the version and a
read-only folder, as "kettle path" gives. A name may be watched before its first
tag.

A folder stays until the next line has been read and --linger has passed, or until
the command ends. A tag is known at once, and the hub is asked every --interval.
` + exitHelp,
		Example: `  kettle watch team/policy | while read -r version path; do ./load "$path"; done`,
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return runWatch(cmd, opts, args[0]) },
	}
	f := cmd.Flags()
	opts.addFlags(f)
	f.Lookup("timeout").Usage = "stop waiting for one version after this long, and take a later one if there is any (default never)"
	f.DurationVar(&opts.interval, "interval", defaultInterval, "how often to look at the hub")
	f.DurationVar(&opts.linger, "linger", 30*time.Second, "how long a folder stays after the next line has been read")
	// Lets a reader that is slower than the publisher catch up; there is no gain to measure. Off because an evaluator needs every
	// step. Use it for workers that want only the latest weights. See journal/standing-orders.md.
	f.BoolVar(&opts.skip, "skip", false, "leave out a tag if there is a later one already")
	// For scripts, which can parse it; off because people read the default. Nothing was measured, and it has no journal entry.
	f.BoolVar(&opts.asJSON, "json", false, "print each line as JSON")
	return cmd
}

// watcher is one run of the command.
type watcher struct {
	watchOptions
	cmd      *cobra.Command
	settings config.Settings
	address  source.Address
	news     orders.News
	printer  *watch.Printer
	// last is the version that was printed last, and complaint the last error since then.
	last      source.Listing
	complaint string
}

func runWatch(cmd *cobra.Command, opts watchOptions, argument string) (err error) {
	w := &watcher{watchOptions: opts, cmd: cmd, printer: watch.NewPrinter(cmd.OutOrStdout(), opts.asJSON, opts.linger)}
	switch w.address, err = opts.hub.parse(argument); {
	case err != nil:
		return err
	case !w.address.Origin().HasVersions() || w.address.Path != "" || w.address.NamesCommit():
		return errcode.New(errcode.Invalid, "%s has no versions to watch; give a published name, a branch, an oci:// tag or an s3:// prefix", w.address.Target)
	case opts.interval < wire.MinInterval || opts.linger < 0 || opts.timeout < 0:
		return errcode.New(errcode.Invalid, "--interval must be at least %s, and --linger and --timeout cannot be negative", wire.MinInterval)
	}
	w.hub.revision, w.hub.repoType, w.request.Hold = "", "", &hold.Terms{Job: true}
	if w.settings, err = config.LoadForClient(cmd.Flags(), func(error) {}); err != nil { // The next call warns.
		return err
	}
	w.news, err = callDaemon(cmd, 0, func(ctx context.Context, node local.Client, waiting func(string)) (orders.News, error) {
		return node.AwaitNews(ctx, orders.Watch{Target: w.address.Target}, waiting)
	})
	if err != nil {
		return err
	}
	follow := w.followOrigin
	if w.news.Published {
		follow = w.followTags
	}
	group, ctx := errgroup.WithContext(cmd.Context())
	group.Go(func() error { return w.printer.Run(ctx) })
	group.Go(func() error { return follow(ctx) })
	switch err := group.Wait(); {
	case errors.Is(err, watch.ErrNoReader):
		return nil
	case cmd.Context().Err() != nil:
		return errInterrupted
	default:
		return err
	}
}

// await is awaitNews for the watcher's target.
func (w *watcher) await(ctx context.Context, interval time.Duration) {
	if news, ok := awaitNews(ctx, w.settings.Data, orders.Watch{Target: w.address.Target, Seen: w.news.Digest}, interval); ok {
		w.news = news
	}
}

// followTags prints the tags of a published name until ctx ends.
func (w *watcher) followTags(ctx context.Context) error {
	name := w.address.Repo
	if !source.MeansLatest(w.address.Revision) {
		return errcode.New(errcode.Invalid, "a tag never changes; watch %s", name)
	}
	for place := watch.NewPlace(w.news.Tags, w.skip); ctx.Err() == nil; {
		tag, due := place.Next(w.news.Digest, w.news.Tags)
		if !due {
			w.await(ctx, 0)
			continue
		}
		err := w.deliver(ctx, source.Target{Repo: name, Revision: tag}, "")
		w.complain(ctx, err)
		switch {
		case err == nil:
			place.Printed(w.last.Published.Tag)
		case errcode.Is(err, errcode.Corrupt), errcode.Is(err, errcode.FileNotFound): // Trying again would not help.
			place.Skip()
		default:
			if w.await(ctx, watchRetry); errors.Is(err, context.DeadlineExceeded) {
				place.Hurry()
			}
		}
	}
	return ctx.Err()
}

// followOrigin prints the versions of a branch or a prefix until ctx ends. Only a mistake in the command ends it sooner.
func (w *watcher) followOrigin(ctx context.Context) error {
	for ; ctx.Err() == nil; w.await(ctx, w.interval) {
		now, err := w.resolve(ctx)
		switch {
		case err == nil && (w.last.Files == nil || supersedes(now, w.last)):
			if err = w.deliver(ctx, w.address.Target, now.Listing.Commit); err == nil {
				w.last.Taken = now.Listing.Taken
			}
		case err == nil && now.Remembered:
			err = errcode.New(errcode.Unavailable, "the origin is failing, so there may be a newer version")
		}
		if err != nil && w.last.Files == nil && !errcode.From(err).Passing() && !errcode.Is(err, errcode.NoSpace) {
			return err
		}
		w.complain(ctx, err)
	}
	return ctx.Err()
}

func (w *watcher) resolve(ctx context.Context) (now local.Resolved, err error) {
	display := w.newDisplay(w.cmd)
	defer display.Close()
	err = withNode(ctx, w.settings, display.Waiting, func(node local.Client) error {
		now, err = resolveOnly(ctx, node, w.address, w.hub.token, display.Waiting)
		return err
	})
	return now, err
}

// deliver holds a target, at a commit if one is given, and has it printed unless it was the last.
func (w *watcher) deliver(ctx context.Context, target source.Target, commit string) error {
	opts := w.fetchOptions
	opts.names = job.Names{} // Those of a surrounding job never move.
	if commit != "" && target.Repo != "" {
		opts.names.Add(target.Repo, target.Revision, commit)
	}
	limited, cancel, _ := limit(ctx, w.timeout)
	defer cancel()
	held, result, err := fetch(limited, w.cmd, opts, target.String())
	if err != nil {
		return &errcode.Error{Kind: errcode.From(err).Kind, Message: err.Error(), Cause: errors.Join(err, limited.Err())}
	}
	line := watch.Line{Version: wire.SnapshotOf(target, held.Listing).Commit, ID: result.ID, Path: held.Folder, Hold: held.Lock}
	if held.Listing.Published != nil {
		if line.Tag = held.Listing.Published.Tag; w.last.Published != nil && w.last.Published.Tag == line.Tag {
			return held.Lock.Close()
		}
	}
	w.last = held.Listing
	return w.printer.Print(ctx, line)
}

// complain reports an error, unless it repeats the last.
func (w *watcher) complain(ctx context.Context, err error) {
	if err == nil {
		w.complaint = ""
	} else if err.Error() != w.complaint && ctx.Err() == nil {
		w.complaint = err.Error()
		complain(w.cmd.ErrOrStderr(), err)
	}
}
