package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// defaultInterval spaces the looks at an origin, for a standing order or a watch.
const defaultInterval = 30 * time.Second

type keepOptions struct {
	publishOptions
	selection fleet.Selection
	all       bool
	since     config.Age
	// request lacks the target and the machines.
	request orders.Request
}

func newKeepCommand() *cobra.Command {
	var opts keepOptions
	cmd := &cobra.Command{
		Use:   "keep [TARGET]",
		Short: "Have machines always keep the newest versions of something",
		Long: `Store a standing order, and exit. The selected machines get the newest versions of
the target and never evict them. Older versions become cache. Machines that join,
lose their disks or change their labels follow by themselves.

With no target, list the orders, and the machines that are behind.

TARGET is a repository or a branch, a published name, an oci:// tag, an s3://
prefix or an identifier. As ORG/ or 'ORG/NAME-*' it is each repository that appears
from now on. Giving the same target and machines again changes that order.

Only root and the daemon's user may give an order. Your token only checks that the
target exists: for a private one, each selected machine uses its daemon's own.
` + exitHelp,
		Example: `  kettle keep team/policy --label role=rollout --newest 2
  kettle keep org/model@nightly --site paris --exclude 'original/'
  kettle keep`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return runListOrders(cmd, opts)
			}
			return runKeep(cmd, opts, args[0])
		},
	}
	f, order := cmd.Flags(), &opts.request.Order
	f.SortFlags = false
	addSelectionFlags(f, &opts.selection)
	// Reaches the whole fleet; there is no gain to measure. Off so that no slip fills every machine. Use it for a release that
	// every site needs. See journal/standing-orders.md.
	f.BoolVar(&opts.all, "all", false, "every machine of every site")
	order.Newest = 1
	f.Var((*config.Count)(&order.Newest), "newest", "keep the newest `N` versions")
	f.StringArrayVar(&order.Include, "include", nil, "only paths that match `GLOB`, in which * also matches /; repeatable")
	f.StringArrayVar(&order.Exclude, "exclude", nil, "leave out paths that match `GLOB`; repeatable")
	f.DurationVar(&order.Interval, "interval", defaultInterval, "how often each site looks at the hub")
	f.Var(&opts.since, "since", "of an organisation, also take the repositories created within this long, such as 2d")
	opts.addFlags(cmd)
	return cmd
}

func newUnkeepCommand() *cobra.Command {
	opts := keepOptions{request: orders.Request{End: true, Order: wire.StandingOrder{Newest: 1, Interval: defaultInterval}}}
	cmd := &cobra.Command{
		Use:   "unkeep TARGET",
		Short: "End the standing orders for something",
		Long: `End every standing order for a target, or only the one that was given with the same
--site, --label and --host. What the machines have becomes cache.

Only root and the daemon's user may run this.
` + exitHelp,
		Example: "  kettle unkeep team/policy",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return runKeep(cmd, opts, args[0]) },
	}
	addSelectionFlags(cmd.Flags(), &opts.selection)
	// Ends the order for every machine, and leaves narrower ones; there is no gain to measure. See journal/standing-orders.md.
	cmd.Flags().BoolVar(&opts.all, "all", false, "only the order that was given with --all")
	opts.addFlags(cmd)
	return cmd
}

// runKeep is keep with a target, and unkeep.
func runKeep(cmd *cobra.Command, opts keepOptions, argument string) (err error) {
	r := opts.request
	if r.Order.Target, err = wire.SpellOrderTarget(argument); err != nil {
		return err
	}
	r.Order.Sites, r.Order.Selector, r.Order.Hosts = opts.selection.Sites, opts.selection.Selector, opts.selection.Hosts
	r.Since, r.Everywhere = time.Duration(opts.since), r.End && !opts.selection.Any() && !opts.all
	if r.Order.Single().Origin().TakesHubToken() {
		r.Token = origin.Token()
	}
	switch err := r.Order.Check(); {
	case err != nil:
		return err
	case opts.selection.Any() == opts.all && !r.Everywhere:
		return errcode.New(errcode.Invalid, "choose the machines with --site, --label and --host, or else with --all")
	case r.Since != 0 && !source.IsOrganisation(argument):
		return errcode.New(errcode.Invalid, "--since is for an organisation, given as ORG/")
	}
	report, err := callDaemon(cmd, opts.timeout, func(ctx context.Context, node local.Client, waiting func(string)) (orders.Report, error) {
		if short := strings.ToLower(argument); source.IsShortID(short) {
			id, err := node.Expand(ctx, short, r.Token, waiting)
			if err != nil {
				return orders.Report{}, err
			}
			r.Order.Target = id.String()
		}
		return node.ChangeOrder(ctx, r, waiting)
	})
	if err != nil {
		return err
	}
	for _, o := range report.Orders {
		cmd.PrintErrln(progress.Printable(describeChange(o.StandingOrder, r.End)))
	}
	noteUnheard(cmd, report.Unanswered)
	if opts.json {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	}
	return nil
}

func describeChange(o wire.StandingOrder, ended bool) string {
	switch {
	case ended:
		return "No longer keeping " + describeOrder(o) + "."
	case o.Private:
		return "Keeping " + describeOrder(o) + ". It is private, so each machine uses its own daemon's credentials, and not yours. " +
			"`kettle keep` shows how far they are."
	}
	return "Keeping " + describeOrder(o) + ". `kettle keep` shows how far the machines are."
}

// describeOrder spells an order as the arguments that give it.
func describeOrder(o wire.StandingOrder) string {
	words := []string{strings.TrimSuffix(o.Target, "@"+source.DefaultRevision), orders.Machines(o)}
	if o.Newest > 1 {
		words = append(words, fmt.Sprint("--newest ", o.Newest))
	}
	for _, pattern := range o.Include {
		words = append(words, "--include "+pattern)
	}
	for _, pattern := range o.Exclude {
		words = append(words, "--exclude "+pattern)
	}
	return strings.Join(words, " ")
}

func runListOrders(cmd *cobra.Command, opts keepOptions) error {
	if slices.ContainsFunc([]string{"site", "label", "host", "all", "newest", "include", "exclude", "interval", "since"}, cmd.Flags().Changed) {
		return errcode.New(errcode.Invalid, "say what to keep; `kettle keep` alone lists the orders")
	}
	report, err := callDaemon(cmd, opts.timeout, func(ctx context.Context, node local.Client, waiting func(string)) (orders.Report, error) {
		return node.ListOrders(ctx, waiting)
	})
	switch {
	case err != nil:
		return err
	case opts.json:
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	default:
		_, err = io.WriteString(cmd.OutOrStdout(), progress.Printable(describeOrders(report.Orders)))
	}
	if err == nil && report.Caveat != "" {
		err = errcode.New(errcode.Unavailable, "the list may be incomplete: %s", report.Caveat)
	}
	if err == nil && len(report.Unanswered) > 0 {
		err = errcode.New(errcode.Unavailable, "%s did not answer, so the list may be incomplete; `kettle status` there says why",
			pull.NameSites(report.Unanswered))
	}
	return err
}

func describeOrders(all []orders.Standing) string {
	var b strings.Builder
	for _, o := range all {
		fmt.Fprintf(&b, "%s, from %s\n", describeOrder(o.StandingOrder), o.By)
		selected := slices.DeleteFunc(o.Progress, func(t wire.OrderTally) bool { return t.Machines == 0 })
		for _, tally := range selected {
			describeTally(&b, tally)
		}
		if len(selected) == 0 {
			b.WriteString("  no machine is selected\n")
		}
	}
	return cmp.Or(b.String(), "There are no standing orders.\n")
}

func describeTally(b *strings.Builder, t wire.OrderTally) {
	const shown = 10
	if t.Versions == 0 {
		fmt.Fprintf(b, "  %s: no version yet, for %s\n", t.Site, count(t.Machines, "machine", "machines"))
	} else {
		fmt.Fprintf(b, "  %s: %s, on %d of %s\n", t.Site, count(t.Versions, "version", "versions"), t.Done, count(t.Machines, "machine", "machines"))
	}
	if t.Trouble != "" {
		fmt.Fprintf(b, "    there may be a newer one; %s\n", t.Trouble)
	}
	behind := t.Behind[:min(len(t.Behind), shown)]
	for _, m := range behind {
		if m.Phase == wire.Working {
			m.Why = strings.TrimSuffix(fmt.Sprintf("it has %d%%; %s", 100*m.Held/max(m.Size, 1), m.Why), "; ")
		}
		fmt.Fprintf(b, "    %s: %s\n", hostName(m.Name, m.Addr.String()), m.Why)
	}
	if more := t.Machines - t.Done - len(behind); more > 0 {
		fmt.Fprintf(b, "    and %d more\n", more)
	}
}
