package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/prefetch"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
)

type prefetchOptions struct {
	selection                   fleet.Selection
	all, follow, json           bool
	filter                      source.Filter
	expect                      int
	timeout, patience, interval time.Duration
	since                       config.Age
}

func newPrefetchCommand() *cobra.Command {
	var opts prefetchOptions
	cmd := &cobra.Command{
		Use:   "prefetch [datasets/]ORG/NAME[@REV] | s3://BUCKET/PREFIX | oci://HOST/REPO[:TAG] | ID",
		Short: "Get a release onto many machines",
		Long: `Have the daemons of many machines get one commit of a repository, so that a pull
there finds it at once. Show their progress, and name those that hold it up.

Exit 0 means that every selected machine has every chosen file, verified and
durable. Otherwise the machines that do not are listed, and the code is 5 if
trying again may help, else 1. Interrupting the command stops the machines, and
running it again resumes them.

"kettle keep" does the same for every later version, with no command left running.
With --follow, the target may also be an organisation, as ORG/ or 'ORG/NAME-*'.
Each repository that appears there is prefetched, and so are its later commits.

Only root and the daemon's user may run it. Your token is not sent to other
machines: for a private repository, each daemon uses its own. For s3:// and
oci://, each daemon uses its own settings and credentials, and yours are not used.`,
		Example: `  kettle prefetch org/model --site paris
  kettle prefetch org/model@v2 --label 'gpu=h100|b200' --exclude 'original/'
  kettle prefetch org/model@nightly --all --follow
  kettle prefetch org/ --label gpu --follow`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			err := runPrefetch(cmd, opts, args[0])
			if err != nil && opts.json {
				progress.WriteError(cmd.OutOrStdout(), kindOf(err), err.Error(), exitCode(err))
			}
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	addSelectionFlags(f, &opts.selection)
	// Reaches the whole fleet in one command; there is no gain to measure. Off so that no slip acts on every machine. Use it for a
	// release that every site needs. See journal/commands-to-the-fleet.md.
	f.BoolVar(&opts.all, "all", false, "every machine of every site")
	f.StringArrayVar(&opts.filter.Include, "include", nil, "only paths that match `GLOB`, in which * also matches /; repeatable")
	f.StringArrayVar(&opts.filter.Exclude, "exclude", nil, "leave out paths that match `GLOB`; repeatable")
	f.Var((*config.Count)(&opts.expect), "expect", "fail unless at least `N` machines are selected")
	f.DurationVar(&opts.patience, "patience", time.Minute, "how long to wait for a machine or site that does not answer")
	f.DurationVar(&opts.timeout, "timeout", 0, "give up on a commit after this long (default never)")
	// Has each new commit on the machines before anybody asks; the time that this saves was not measured. Off because the command
	// then never ends. Use it as a service, for repositories that you always need. See journal/commands-to-the-fleet.md.
	f.BoolVar(&opts.follow, "follow", false, "keep running, and prefetch each new commit or repository")
	f.DurationVar(&opts.interval, "interval", time.Minute, "how often --follow looks at the hub")
	f.Var(&opts.since, "since",
		"when following an organisation, also take the repositories created within this long, such as 2d")
	// For scripts, which can parse it; off because people read the default. Nothing was measured, and it has no journal entry.
	f.BoolVar(&opts.json, "json", false, "print one JSON event a line")
	config.AddClientFlags(f)
	return cmd
}

func (o prefetchOptions) check(target source.Target) error {
	var mistake string
	switch {
	case target.Origin() == source.HTTPOrigin:
		mistake = "a URL cannot be pinned to one version; give a repository as [datasets/]ORG/NAME[@REV], " +
			"or pull this on one machine and prefetch the identifier that is printed; if the file is private, `kettle publish` it first"
	case o.selection.Any() == o.all:
		mistake = "choose the machines with --site, --label and --host, or else with --all"
	case o.follow && target.Origin() == source.NoOrigin:
		mistake = "--follow needs a branch of a repository, or an s3:// prefix"
	case o.interval <= 0 || o.patience < 0 || o.timeout < 0 || o.expect < 0:
		mistake = "--interval must be positive, and --patience, --timeout and --expect cannot be negative"
	default:
		return o.selection.Check()
	}
	return errcode.New(errcode.Invalid, "%s", mistake)
}

// parse returns the argument's target. For an organisation, that is only a stand-in for its repositories.
func (o prefetchOptions) parse(argument string) (target source.Target, org *prefetch.Organisation, err error) {
	switch isOrganisation := source.IsOrganisation(argument); {
	case isOrganisation && !o.follow:
		return target, nil, errcode.New(errcode.Invalid, "%s is many repositories; name one, or add --follow to "+
			"prefetch those that appear from now on", argument)
	case isOrganisation:
		org, err = prefetch.NewOrganisation(argument, time.Duration(o.since))
		return source.Target{Repo: argument, Revision: source.DefaultRevision}, org, err
	case o.since != 0:
		return target, nil, errcode.New(errcode.Invalid, "--since is for following an organisation, given as ORG/")
	}
	target, err = source.ParseTarget(argument)
	return target, nil, err
}

func runPrefetch(cmd *cobra.Command, opts prefetchOptions, argument string) error {
	target, org, err := opts.parse(argument)
	if err != nil {
		return err
	}
	if err := opts.check(target); err != nil {
		return err
	}
	settings, err := clientSettings(cmd, clientFlags(cmd))
	if err != nil {
		return err
	}
	p := &prefetcher{prefetchOptions: opts, target: target, settings: settings, view: progress.FleetForPeople(cmd.ErrOrStderr())}
	if opts.json {
		p.view = progress.FleetForPrograms(cmd.OutOrStdout())
	}
	ctx := cmd.Context()
	if org != nil {
		return p.followOrganisation(ctx, org)
	}
	pinning, cancel, _ := limit(ctx, opts.timeout)
	defer cancel()
	if short := strings.ToLower(argument); source.IsShortID(short) {
		if err := p.expand(pinning, short); err != nil {
			return explainEnd(pinning, err, opts.timeout, "the daemon had not completed the identifier yet")
		}
	}
	resolved, err := p.pin(pinning)
	switch {
	case err != nil:
		return explainEnd(pinning, err, opts.timeout, "the daemon had not listed the files yet")
	case opts.follow:
		return p.followBranch(ctx, resolved)
	}
	for {
		err := p.deploy(pinning, resolved) // The listing has had its share of the timeout.
		if err == nil || !p.isUnpublished(pinning, resolved.Listing) {
			return err
		}
		p.view.Note("Starting over, because " + resolved.Listing.Published.Tag + " was unpublished meanwhile.")
		if resolved, err = p.pin(pinning); err != nil {
			return explainEnd(pinning, err, opts.timeout, "the daemon had not listed the files yet")
		}
	}
}

// isUnpublished reports whether a listing was the latest of a published name, and is gone now.
func (p *prefetcher) isUnpublished(ctx context.Context, listing source.Listing) bool {
	if listing.Published == nil || !listing.Published.Latest {
		return false
	}
	commit := source.Target{Repo: p.target.Repo, Revision: listing.Commit}
	_, err := local.Client{Data: p.settings.Data}.ResolveOrder(ctx, commit, "", p.view.Waiting)
	return pull.IsUnpublished(err)
}

// clientFlags leaves out --site and --label, which here are not the settings of those names.
func clientFlags(cmd *cobra.Command) *pflag.FlagSet {
	flags := pflag.NewFlagSet("client", pflag.ContinueOnError)
	config.AddClientFlags(flags)
	cmd.Flags().Visit(func(f *pflag.Flag) { _ = flags.Set(f.Name, f.Value.String()) }) // Unknown ones are refused.
	return flags
}

// prefetcher is one run of the command.
type prefetcher struct {
	prefetchOptions
	target   source.Target
	settings config.Settings
	view     *progress.Fleet
	// stallLimit, if set, ends an order on which no machine has made progress for so long.
	stallLimit time.Duration
}

// withDaemon calls use again whenever the daemon has gone away, until ctx ends.
func (p *prefetcher) withDaemon(ctx context.Context, use func(local.Client) error) error {
	for {
		err := use(local.Client{Data: p.settings.Data})
		if !errors.Is(err, local.ErrUnreachable) {
			return err
		}
		if _, inSite := p.settings.InSite(); !inSite {
			return errcode.New(errcode.Unavailable, "%w; run prefetch on a machine of the fleet, or point --data at its daemon's folder", err)
		}
		p.view.Waiting("no daemon answers in " + p.settings.Data)
		if err := sleep(ctx, redial); err != nil {
			return err
		}
	}
}

// expand makes the target the identifier that starts with a prefix.
func (p *prefetcher) expand(ctx context.Context, prefix string) error {
	return p.withDaemon(ctx, func(daemon local.Client) error {
		id, err := daemon.Expand(ctx, prefix, origin.Token(), p.view.Waiting)
		if err != nil {
			return err
		}
		p.target = source.Target{ID: id}
		return p.check(p.target)
	})
}

func (p *prefetcher) pin(ctx context.Context) (resolved local.Resolved, err error) {
	var token string
	if p.target.Origin().TakesHubToken() {
		token = origin.Token()
	}
	err = p.withDaemon(ctx, func(daemon local.Client) error {
		resolved, err = daemon.ResolveOrder(ctx, p.target, token, p.view.Waiting)
		return err
	})
	return resolved, err
}

// followBranch deploys the branch's commit, and then each later one. Failures are reported and do not end it, since the
// next attempt may succeed.
//
// A new commit starts at once. If that keeps happening before all machines are done, one older commit at a time goes on beside it.
// Otherwise a machine that is slower than the publisher would finish none. The older one may have taken the room, so if the
// newest fails, the older is ended and the newest tried again.
func (p *prefetcher) followBranch(ctx context.Context, resolved local.Resolved) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	var older errgroup.Group
	older.SetLimit(1)
	defer func() { _ = older.Wait() }() // Only the newest commit is reported on.
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var endOlder context.CancelFunc
	for behind := false; ctx.Err() == nil; {
		current, supersede := context.WithCancel(ctx)
		next := make(chan local.Resolved, 1)
		deployed := resolved
		watcher.Go(func() {
			next <- p.awaitCommit(ctx, deployed.Listing)
			supersede()
		})
		err := p.deploy(current, deployed)
		if err != nil && current.Err() == nil && endOlder != nil {
			endOlder()
			_, endOlder = older.Wait(), nil
			err = p.deploy(current, deployed)
		}
		overtaken := err != nil && current.Err() != nil
		switch {
		case ctx.Err() != nil:
		case errcode.Is(err, errcode.Invalid):
			return err
		case overtaken && behind:
			quiet := *p
			quiet.view, quiet.stallLimit = progress.FleetForPrograms(io.Discard), orders.StallTime
			beside, end := context.WithCancel(ctx)
			if older.TryGo(func() error { defer end(); return quiet.deploy(beside, deployed) }) {
				endOlder = end
			} else {
				end()
			}
		case err != nil && !overtaken:
			p.view.Failed(err)
		}
		if behind = overtaken; current.Err() == nil {
			p.view.Note(fmt.Sprintf("Looking at %s every %s.", p.target, p.interval))
		}
		resolved = <-next
	}
	return errInterrupted
}

// awaitCommit returns when the branch has moved on from the deployed listing, or ctx ends.
func (p *prefetcher) awaitCommit(ctx context.Context, deployed source.Listing) local.Resolved {
	from, interval := stepOf(deployed), p.interval
	for news := (orders.News{}); ; {
		if heard, ok := awaitNews(ctx, p.settings.Data, orders.Watch{Target: p.target, Seen: news.Digest, From: from}, interval); ok {
			news = heard
		}
		resolved, err := p.pin(ctx)
		if interval = p.interval; from != nil && err == nil {
			interval = 0 // The news has every tag, and may take longer than an interval.
		}
		switch listing := resolved.Listing; {
		case ctx.Err() != nil:
			return local.Resolved{}
		case err != nil:
			p.view.Waiting(err.Error())
			continue
		case resolved.Remembered:
			p.view.Waiting("the origin is failing, and the newest version that any node remembers is " +
				cmp.Or(listing.Commit, listing.Files[0].ETag))
		default:
			p.view.Waiting("")
			deployed.Taken = listing.Taken
		}
		if to := stepOf(resolved.Listing); supersedes(resolved, deployed) && (from == nil || to == nil || news.Supersedes(*to, *from)) {
			return resolved
		}
	}
}

// stepOf returns the place of a listing among the tags of its name, or nil if it has none. An alias may move to any.
func stepOf(l source.Listing) *registry.Step {
	if l.Published == nil || l.Published.Sequence == 0 || l.Published.IsAlias() {
		return nil
	}
	return &registry.Step{Tag: l.Published.Tag, Sequence: l.Published.Sequence}
}
