package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/job"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/cli/watch"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/wire"
)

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
		Long: `Get the present version of a published name, an alias, a branch, an oci:// tag or
an s3:// prefix, and then each new one. For each, print a line with the version
and a read-only folder, as "kettle path" gives. A name may be watched before its
first tag.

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
	// last is the version of a branch or prefix that was printed last, and complaint the last error since then.
	last      source.Listing
	complaint string
	// owned is set if a library runs the command; see ownedVariable. It then prints a [watch.Failure] when it is stuck, since to exit
	// would take the folder from a program that is using it.
	owned bool
	// endReport, if set, stops telling the daemon that the watcher is stuck.
	endReport func()
}

func runWatch(cmd *cobra.Command, opts watchOptions, argument string) (err error) {
	w := &watcher{watchOptions: opts, cmd: cmd, owned: isOwned()}
	w.printer = watch.NewPrinter(cmd.OutOrStdout(), watch.Options{JSON: opts.asJSON, Skip: opts.skip, Linger: opts.linger})
	defer w.recovered()
	if w.owned {
		defer endWithInput(cmd)()
		defer func() {
			if cmd.Context().Err() != nil { // The program has left its loop.
				err = nil
			}
		}()
	}
	switch w.address, err = opts.readTarget(cmd, argument); {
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
	if w.news, err = w.decisiveNews(); err != nil {
		return err
	}
	follow := w.followOrigin
	if w.news.Published && !w.isAlias(w.news) {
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

// readTarget reads the command's argument as a pull would.
func (o watchOptions) readTarget(cmd *cobra.Command, argument string) (source.Address, error) {
	given, err := o.hub.parse(argument)
	if err != nil || given.Origin() != source.HTTPOrigin {
		return given, err
	}
	settings, _ := config.LoadForClient(cmd.Flags(), func(error) {}) // The call fails or warns.
	return callWhileRead(cmd, func(ctx context.Context, node local.Client, waiting func(string)) (source.Address, error) {
		return locate(ctx, node, settings, given, o.hub.token, waiting)
	})
}

func (w *watcher) isAlias(news orders.News) bool {
	return slices.Contains(news.Aliases, source.ShortRevision(w.address.Revision))
}

// decisiveNews returns the first news that says whether the target is an alias. A site that does not answer may have made one.
func (w *watcher) decisiveNews() (orders.News, error) {
	asked := orders.Watch{Target: w.address.Target, Wants: &w.request.Filter}
	return callWhileRead(w.cmd, func(ctx context.Context, node local.Client, waiting func(string)) (orders.News, error) {
		for began := time.Now(); ; {
			news, err := node.AwaitNews(ctx, asked, waiting)
			isKnown := source.MeansLatest(w.address.Revision) || w.isAlias(news) || news.Live(w.address.Revision)
			if err != nil || isKnown || len(news.Unanswered) == 0 {
				return news, err
			}
			doubt := errcode.New(errcode.Unavailable, "%s did not answer, and may know of the alias %s", pull.NameSites(news.Unanswered), asked.Target)
			if w.timeout > 0 && time.Since(began) >= w.timeout {
				return news, doubt
			}
			if waiting(doubt.Message); sleep(ctx, time.Second) != nil {
				return news, ctx.Err()
			}
		}
	})
}

// callWhileRead waits for the daemon only for as long as somebody reads the command's output.
func callWhileRead[T any](cmd *cobra.Command, call func(context.Context, local.Client, func(string)) (T, error)) (T, error) {
	ctx, cancel := watch.WhileRead(cmd.Context(), cmd.OutOrStdout())
	defer cancel()
	defer cmd.SetContext(cmd.Context())
	cmd.SetContext(ctx)
	return callDaemon(cmd, 0, call)
}

// await is awaitNews for the watcher's target.
func (w *watcher) await(ctx context.Context, interval time.Duration) {
	if news, ok := awaitNews(ctx, w.settings.Data, orders.Watch{Target: w.address.Target, Seen: w.news.Digest}, interval); ok {
		w.news = news
	}
}

// followTags prints the tags of a published name until ctx ends.
func (w *watcher) followTags(ctx context.Context) error {
	if !source.MeansLatest(w.address.Revision) {
		return errcode.New(errcode.Invalid, "%s is not an alias, and a tag never changes; watch %s", w.address.Target, w.address.Repo)
	}
	tags := &watchedName{watcher: w}
	tags.noteDoubt(w.news)
	watch.FollowTags(ctx, tags, w.news, w.skip, w.printer.Lines())
	return ctx.Err()
}

// watchedName implements watch.Source.
type watchedName struct {
	*watcher
	doubt string // of the last news
}

func (w *watchedName) Await(ctx context.Context, seen uint64, from *registry.Step) (orders.News, bool) {
	news, ok := awaitNews(ctx, w.settings.Data, orders.Watch{Target: w.address.Target, Wants: &w.request.Filter, Seen: seen, From: from}, 0)
	if ok {
		w.noteDoubt(news)
	}
	return news, ok
}

func (w *watchedName) noteDoubt(news orders.News) {
	before := w.doubt
	if w.doubt = pull.LaterTagNote(news.Unanswered, news.Caveat); w.doubt != "" && w.doubt != before {
		w.Note(w.doubt)
	}
}

func (w *watchedName) Prepare(tag string) watch.Download {
	display := w.newDisplay(w.cmd)
	return watch.Download{Stuck: display.Stuck, Run: func(ctx context.Context) (watch.Line, error) {
		line, _, err := w.hold(ctx, source.Target{Repo: w.address.Repo, Revision: tag}, display)
		return line, err
	}}
}

func (w *watchedName) Withdraw(tag string) bool { return w.printer.Withdraw(tag) }

func (w *watchedName) Note(text string) { w.cmd.PrintErrln(progress.Printable(text)) }

// followOrigin prints the versions of a branch or a prefix until ctx ends. Only a mistake in the command ends it sooner.
func (w *watcher) followOrigin(ctx context.Context) error {
	for {
		now, err := w.resolve(ctx, w.newDisplay(w.cmd))
		switch {
		case err != nil:
		case w.isNew(now):
			err = w.deliver(ctx, now.Listing)
		case now.Remembered:
			err = errcode.New(errcode.Unavailable, "the origin is failing, so there may be a newer version")
		default:
			w.last.Taken = now.Listing.Taken
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case errors.Is(err, errSuperseded):
			continue
		case errcode.Is(err, errcode.NoSpace), errcode.Is(err, errcode.Changed):
		case err != nil && w.last.Files == nil && !errcode.From(err).Passing():
			return err
		}
		w.Complain(err)
		w.await(ctx, w.interval)
	}
}

func (w *watcher) isNew(now local.Resolved) bool {
	return w.last.Files == nil || supersedes(now, w.last)
}

// resolve asks what the target means now, and ends the display.
func (w *watcher) resolve(ctx context.Context, display *progress.Display) (now local.Resolved, err error) {
	defer display.Close()
	err = withNode(ctx, w.settings, display.Waiting, func(node local.Client) error {
		now, err = resolveOnly(ctx, node, w.address, w.hub.token, display.Waiting)
		return err
	})
	return now, err
}

// errSuperseded ends the download of a version that is stuck, once there is another.
var errSuperseded = errors.New("there is a newer version")

// deliver holds the version that the target was just found to mean, or a later one, and has it printed. It asks by name, so that
// the node remembers what the name meant, for outages and pins.
func (w *watcher) deliver(ctx context.Context, found source.Listing) error {
	display := w.newDisplay(w.cmd)
	getting, stop := context.WithCancelCause(ctx)
	var looking sync.WaitGroup
	looking.Go(func() {
		for moved := time.Now(); sleep(getting, time.Second) == nil; {
			if !display.Stuck() {
				moved = time.Now()
			} else if time.Since(moved) >= orders.StallTime {
				if now, err := w.resolve(getting, progress.ForPeople(io.Discard)); err == nil && supersedes(now, found) {
					stop(errSuperseded)
				}
				w.await(getting, w.interval)
			}
		}
	})
	line, got, err := w.hold(getting, w.address.Target, display)
	stop(err)
	looking.Wait()
	if err != nil {
		return context.Cause(getting)
	}
	if !w.isNew(got) { // The origin has failed since, or gone back.
		return line.Hold.Close()
	}
	select {
	case w.printer.Lines() <- line:
		w.last = got.Listing
	case <-ctx.Done():
	}
	return ctx.Err()
}

// hold gets a target within --timeout, and ends the display.
func (w *watcher) hold(ctx context.Context, target source.Target, display *progress.Display) (watch.Line, local.Resolved, error) {
	opts := w.fetchOptions
	opts.names = job.Names{} // Those of a surrounding job never move.
	limited, cancel, _ := limit(ctx, w.timeout)
	defer cancel()
	began := time.Now()
	held, result, err := fetchShown(limited, w.cmd, opts, target.String(), display)
	if err != nil {
		why := &errcode.Error{Kind: errcode.From(err).Kind, Message: err.Error(), Cause: errors.Join(err, limited.Err())}
		return watch.Line{}, local.Resolved{}, failedDownload{why, began}
	}
	line := watch.Line{Version: wire.SnapshotOf(target, held.Listing).Commit, ID: result.ID, Path: held.Folder, Hold: held.Lock}
	if held.Listing.Published.IsAlias() {
		line.Tag = held.Listing.Published.Tag
	}
	return line, local.Resolved{Listing: held.Listing, Remembered: result.Remembered}, nil
}

// failedDownload is the error of a version that is known to exist.
type failedDownload struct {
	error
	began time.Time
}

func (f failedDownload) Unwrap() error { return f.error }

// Complain reports an error, unless it repeats the last. Nil means that nothing is failing any more.
func (w *watcher) Complain(err error) {
	if err == nil {
		w.complaint = ""
		w.recovered()
		return
	}
	code := exitCode(err)
	machinesFault := code == exitNoSpace || code == exitDisk
	needsHelp := machinesFault || code == exitDenied || errcode.Is(err, errcode.Corrupt)
	failed, isDownload := errors.AsType[failedDownload](err)
	stuck := isDownload && needsHelp && w.printer.Stuck(failed.began)
	// That wait ends by itself, so it fails no program. But the machine is behind, and may lose steps meanwhile.
	lingers := isDownload && code == exitNoSpace && w.printer.Lingers()
	if lingers {
		err = fmt.Errorf("%w; the folders that have been read stay for --linger, which is %s", err, w.linger)
	}
	if err.Error() != w.complaint {
		w.complaint = err.Error()
		complain(w.cmd.ErrOrStderr(), err)
	}
	if stuck && w.owned {
		w.printer.Fail(watch.Failure{Message: err.Error(), Code: code})
	}
	if (stuck && machinesFault || lingers) && w.endReport == nil {
		w.endReport = reportStuck(w.cmd.Context(), local.Client{Data: w.settings.Data})
	}
}

// recovered takes back what Complain has told the program and the daemon.
func (w *watcher) recovered() {
	w.printer.Recover()
	if w.endReport != nil {
		w.endReport()
		w.endReport = nil
	}
}

// reportStuck has a daemon count this watcher as stuck, across its restarts, until end is called.
func reportStuck(ctx context.Context, daemon local.Client) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reporting sync.WaitGroup
	reporting.Go(func() {
		for ctx.Err() == nil {
			_ = daemon.ReportStuck(ctx) // The daemon has gone, or ctx has ended.
			_ = sleep(ctx, redial)
		}
	})
	return func() {
		cancel()
		reporting.Wait()
	}
}
