package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/cli/watch"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
)

const publisherHelp = `
Only root, the daemon's own user and the users in "kettle serve --publisher" may
run this.
`

// publishOptions are the options of publish, unpublish, drain and give-up.
type publishOptions struct {
	timeout time.Duration
	json    bool
}

func (o *publishOptions) addFlags(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&o.timeout, "timeout", 0, "give up after this long (default never)")
	// For scripts, which can parse it; off because people read the default. Nothing was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&o.json, "json", false, "print the outcome as JSON")
	config.AddClientFlags(cmd.Flags())
}

// releaseOptions are the options of publish alone.
type releaseOptions struct {
	publishOptions
	filter source.Filter
	keep   int
	part   string
}

// releaseReport is the JSON that those commands print.
type releaseReport struct {
	local.Publication
	LeftOut []string `json:"left_out,omitempty"`
	Empty   []string `json:"empty_folders,omitempty"`
	Retired []string `json:"retired,omitempty"`
}

func newPublishCommand() *cobra.Command {
	var opts releaseOptions
	cmd := &cobra.Command{
		Use:   "publish PATH NAMESPACE/NAME@TAG",
		Short: "Give a file or folder a name that the whole fleet can pull",
		Long: `Store a file or folder in the fleet under a name, and print its identifier. Every
user in every site can then read it, with no hub. The namespace must be one that
the operator has listed with "kettle serve --namespace".

Exit 0 means that two machines have it, verified and durable, so PATH may be
deleted. The fleet replaces a copy that is lost, and only "kettle unpublish"
removes them. If the command fails or is interrupted, run it again.

No release can have a file or folder called .git or .cache, or an empty folder.
Those are left out, and the command names each one.

An unfinished checkpoint is refused: weights that are still open for writing, a
.safetensors file that is shorter than its header says or still has its temporary
name, or a shard that is missing and not excluded, though an index names it or the
numbers of other shards imply it. A step with no weights, or with holes in them,
is published, but --keep lets it retire no step that is whole.

A tag names the same content for good. A name without a tag means the tag that
was published last.

With --part, run one command for each part, at the same time, on any machines.
Each waits until the whole is published, and prints the identifier of the whole.
Each part of a large release has its own two machines, so none needs room for all.
` + publisherHelp + exitHelp,
		Example: `  kettle publish checkpoints/900 team/policy@step-900
  kettle publish checkpoints/901 team/policy@step-901 --keep 3 --exclude 'optimizer*'
  kettle publish checkpoints/902 team/policy@step-902 --part $((RANK + 1))/$WORLD_SIZE`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return runPublish(cmd, opts, args[1], savedFiles{args[0], opts.filter}.open)
		},
	}
	f := cmd.Flags()
	f.StringArrayVar(&opts.filter.Include, "include", nil, "take only paths that match `GLOB`, in which * also matches /; repeatable")
	f.StringArrayVar(&opts.filter.Exclude, "exclude", nil, "leave out paths that match `GLOB`; repeatable")
	opts.addFlags(cmd)
	return cmd
}

func (o *releaseOptions) addFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.StringVar(&o.part, "part", "", "PATH is part `I/N` of the release, and other commands have the rest")
	f.Var((*config.Count)(&o.keep), "keep", "then unpublish all but the latest `N` tags of the name, and those with an alias or an order (default all stay)")
	o.publishOptions.addFlags(cmd)
}

func newUnpublishCommand() *cobra.Command {
	var opts publishOptions
	cmd := &cobra.Command{
		Use:   "unpublish NAMESPACE/NAME@TAG",
		Short: "End a published tag, and remove its two copies",
		Long: `End a published tag in the whole fleet. The machines that keep it remove its files,
unless they are in use or part of another release. Other machines' copies are left
to eviction, and delivered copies stay. The tag can never name other content.
` + publisherHelp + exitHelp,
		Example: "  kettle unpublish team/policy@step-100",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return runUnpublish(cmd, opts, args[0]) },
	}
	opts.addFlags(cmd)
	return cmd
}

func newDrainCommand() *cobra.Command {
	var opts publishOptions
	var undo bool
	cmd := &cobra.Command{
		Use:   "drain",
		Short: "Hand this machine's published releases to others, before it is retired",
		Long: `Have two other machines keep each published release that depends on this one.
Exit 0 means that this machine may be switched off and wiped. If too few others
answer, the command waits and says so. It is safe to run on many machines at once.

Pins and additions are not handed over. While there are any, the command names
them and exits 2: pin them elsewhere, and end them here. So it does for an
ordered identifier, unless a lasting machine that stays meets the same order.

The machine goes on pulling and serving. It adds, pins and publishes nothing from
now on, even after a restart, until "kettle drain --undo". Only root and the
daemon's own user may run this.
` + exitHelp,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runDrain(cmd, opts, undo) },
	}
	// Takes a drained machine back into service; off because it is the opposite of a drain, and there is no gain to measure. Use
	// it when a retirement is called off. Draining is in journal/never-losing-a-release.md.
	cmd.Flags().BoolVar(&undo, "undo", false, "let this machine keep published releases again")
	opts.addFlags(cmd)
	return cmd
}

func runPublish(cmd *cobra.Command, opts releaseOptions, name string, open func(context.Context, source.Part) (offer, error)) error {
	target, err := source.ParseNewTag(name)
	if err != nil {
		return err
	}
	if cmd.Flags().Changed("keep") && opts.keep < 1 {
		return errcode.New(errcode.Invalid, "--keep counts the new tag too, so it must be at least 1")
	}
	defer endWithProgram(cmd)()
	var part source.Part
	if cmd.Flags().Changed("part") {
		if part, err = source.ParsePart(opts.part); err != nil {
			return err
		}
		// The part of a trainer that has been killed must not wait on for the parts of its next run.
		ctx, cancel := watch.WhileRead(cmd.Context(), cmd.OutOrStdout())
		defer cancel()
		cmd.SetContext(ctx)
	}
	offered, err := open(cmd.Context(), part)
	if err != nil {
		return err
	}
	defer offered.close()
	offered.shards.Attempt, _ = strconv.Atoi(os.Getenv(attemptVariable)) // It is 0 for a command that is no rank.
	var report releaseReport
	retired, err := callDaemon(cmd, opts.timeout, func(ctx context.Context, node local.Client, waiting func(string),
	) (retired local.Publication, err error) {
		earlier := *node.Plan
		if report.Bindings == nil { // Otherwise the daemon went away while it was retiring tags.
			report.Publication, err = node.Publish(ctx, target, part, offered.shards, offered.files, offered.folder, waiting,
				func() error { return offered.confirm(ctx, &report) })
		}
		if err != nil || opts.keep == 0 {
			return retired, afterRestart(err, earlier, target)
		}
		return node.Retire(ctx, target, opts.keep, waiting)
	})
	if err != nil && report.Bindings != nil {
		return fmt.Errorf("%s is published, but the older tags may be too: %w", target, err)
	} else if err != nil {
		return err
	}
	report.Retired, report.Caveat = tagsOf(retired.Bindings), cmp.Or(retired.Caveat, report.Caveat)
	report.Unanswered = slices.Compact(slices.Sorted(slices.Values(append(report.Unanswered, retired.Unanswered...))))
	return opts.announce(cmd, target, report)
}

// afterRestart keeps a failure to store the files a second time from saying that the tag is still free.
func afterRestart(err error, planned plan.Plan, target source.Target) error {
	storing := slices.Contains([]errcode.Kind{errcode.Changed, errcode.NoSpace, errcode.Disk, errcode.FileNotFound}, kindOf(err))
	if storing && (planned.Generation > 0 || planned.Met) {
		return errcode.New(errcode.Unavailable, "%s may have been bound before this failure; `kettle tags` says: %v", target, err)
	}
	return err
}

// announce prints the outcome of a publish.
func (o releaseOptions) announce(cmd *cobra.Command, target source.Target, report releaseReport) error {
	where := fmt.Sprintf("It is kept on %s and %s", report.Keepers[0], report.Keepers[1])
	if len(report.Keepers) > registry.Copies {
		where = fmt.Sprintf("Each part is kept on two of %d machines", len(report.Keepers))
	}
	cmd.PrintErrf("Published %s. Every user of the fleet can read it. %s.\n", target, where)
	if len(report.Retired) > 0 {
		cmd.PrintErrf("Unpublished %s.\n", english.WordSeries(report.Retired, "and"))
	}
	for _, skipped := range report.LeftOut {
		cmd.PrintErrf("Warning: %q was left out, since no release can have that name. "+
			"If you need it, keep it, or rename it and publish a new tag.\n", skipped)
	}
	for _, empty := range report.Empty {
		cmd.PrintErrf("Warning: the empty folder %q was left out, since a release has only files.\n", empty)
	}
	if err := o.report(cmd, report); err != nil || o.json {
		return err
	}
	_, err := fmt.Fprintln(cmd.OutOrStdout(), report.Bindings[0].ID)
	return err
}

func runUnpublish(cmd *cobra.Command, opts publishOptions, name string) error {
	target, err := source.ParsePublished(name)
	if err != nil {
		return err
	}
	outcome, err := callDaemon(cmd, opts.timeout, func(ctx context.Context, node local.Client, waiting func(string),
	) (local.Publication, error) {
		return node.Unpublish(ctx, target, waiting)
	})
	if err != nil {
		return err
	}
	for _, b := range outcome.Bindings {
		fmt.Fprintf(cmd.ErrOrStderr(), "Unpublished %s, which was %s.\n", b, b.ID)
	}
	noteOrphans(cmd, target, outcome)
	return opts.report(cmd, releaseReport{Publication: outcome})
}

func runDrain(cmd *cobra.Command, opts publishOptions, undo bool) error {
	outcome, err := callDaemon(cmd, opts.timeout, func(ctx context.Context, node local.Client, waiting func(string),
	) (local.Publication, error) {
		if own, err := node.Status(ctx); err != nil {
			return local.Publication{}, err
		} else if own.Protocol == 0 && !undo {
			return local.Publication{}, errcode.New(errcode.Invalid,
				"the daemon is too old to say whether an addition depends on this machine; restart it with this kettle, and drain again")
		}
		return node.Drain(ctx, undo, waiting)
	})
	if err != nil {
		return err
	}
	for _, b := range outcome.Bindings {
		fmt.Fprintf(cmd.ErrOrStderr(), "Two other machines keep %s.\n", b)
	}
	if !undo {
		fmt.Fprintln(cmd.ErrOrStderr(), "Drained. No published, pinned or added release depends on this machine.")
	}
	return opts.report(cmd, releaseReport{Publication: outcome})
}

// callDaemon calls the daemon, and again if that restarts. The client's plan keeps a change from being made twice.
func callDaemon[T any](cmd *cobra.Command, timeout time.Duration,
	call func(ctx context.Context, node local.Client, waiting func(string)) (T, error),
) (outcome T, _ error) {
	settings, err := clientSettings(cmd, clientFlags(cmd))
	if err != nil {
		return outcome, err
	}
	ctx, cancel, err := limit(cmd.Context(), timeout)
	if err != nil {
		return outcome, err
	}
	defer cancel()
	display := progress.ForPeople(cmd.ErrOrStderr())
	err = withNode(ctx, settings, display.Waiting, func(node local.Client) (err error) {
		outcome, err = call(ctx, node, display.Waiting)
		return err
	})
	if reason := display.CloseWait(); err != nil {
		return outcome, explainEnd(ctx, err, timeout, cmp.Or(reason, "the daemon had not finished"))
	}
	return outcome, nil
}

// report names the sites that have not heard, and prints the JSON if that was asked for.
func (o publishOptions) report(cmd *cobra.Command, outcome releaseReport) error {
	noteUnheard(cmd, outcome.Unanswered)
	if outcome.Caveat != "" {
		fmt.Fprintf(cmd.ErrOrStderr(), "Note that %s.\n", progress.Printable(outcome.Caveat))
	}
	if o.json {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(outcome)
	}
	return nil
}

func noteUnheard(cmd *cobra.Command, sites []string) {
	if len(sites) > 0 {
		cmd.PrintErrf("%s did not answer, and will hear of this later.\n", progress.Printable(pull.NameSites(sites)))
	}
}
