package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

const nameHelp = `

A NAME is a repository or URL, which means every version of it on this machine;
ORG/NAME@REV; or the first seven or more digits of a version or an identifier,
if only one starts with them. An addition goes by its identifier alone.`

const operatorHelp = "\nOnly root and the daemon's own user may run this."

// manageOptions are the options of the commands that manage stored files.
type manageOptions struct {
	request inventory.Request
	json    bool

	// These choose other machines.
	selection fleet.Selection
	all       bool
	patience  time.Duration
}

func newManageCommands() []*cobra.Command {
	ls, _ := newManageCommand(inventory.List, "[NAME]...", "List the releases on this machine", `, the most recently used first.

FREES is the disk space that their files would give back. A file that was
delivered by hard link or reflink frees nothing until that copy is deleted too.
NOTES says why a release is kept, and whose copies share its blocks. All else is
cache, and may be evicted.
Only root and the daemon's own user see the names of private releases.`+nameHelp)
	rm, rmOpts := newManageCommand(inventory.Remove, "NAME...", "Remove releases from this machine's store", `.

Delivered copies stay, and so do files that are held, in use by a pull on this
machine or part of another release. Unlike eviction, this neither waits for
neighbours that are reading a file nor spares the site's last copy.`+nameHelp+`
Users other than root and the daemon's own may remove only what they have added.`)
	pin, _ := newManageCommand(inventory.Pin, "NAME...", "Keep releases from being evicted", `.

A pin keeps the files that have been pulled of the commits that NAME means now.
It does not follow a branch, and it downloads nothing: it fails if files that
were pulled have since gone.`+nameHelp+operatorHelp)
	unpin, _ := newManageCommand(inventory.Unpin, "NAME...", "Let pinned releases be evicted again", "."+nameHelp+operatorHelp)
	unhold, _ := newManageCommand(inventory.Unhold, "NAME...", "End the holds of kettle path, and those of killed jobs", `.

Their folders go, unless a running job or a mounted volume still has them. Root
and the daemon's own user end everyone's holds, and other users their own.`+nameHelp)
	verify, _ := newManageCommand(inventory.Verify, "[NAME]...", "Hash stored files again", `, and drop the pieces that have gone bad.

Exit 8 if any had. A pull with --force-download fetches just those pieces.`+nameHelp+operatorHelp)
	gc, gcOpts := newManageCommand(inventory.Collect, "", "Remove abandoned downloads, unpublished releases, and whatever is over the limits", `.

Files that are pinned, added, published, ordered, held or in use stay.`+operatorHelp)

	gc.Flags().Var((*config.Age)(&gcOpts.request.UnusedFor), "unused-for", "also remove files not pulled for this long, such as 36h or 30d, last copies included")
	// Both are for looking before you remove; off because they free nothing. Nothing was measured, and they have no journal entry.
	gc.Flags().BoolVar(&gcOpts.request.DryRun, "dry-run", false, "only say how much would be removed")
	rm.Flags().BoolVar(&rmOpts.request.DryRun, "dry-run", false, "only say how much would be removed")
	return []*cobra.Command{ls, rm, pin, unpin, unhold, verify, gc}
}

func newManageCommand(action inventory.Action, arguments, short, more string) (*cobra.Command, *manageOptions) {
	opts := &manageOptions{request: inventory.Request{Action: action}}
	cmd := &cobra.Command{
		Use:               strings.TrimSpace(string(action) + " " + arguments),
		Short:             short,
		Long:              short + more,
		ValidArgsFunction: completeRelease,
		RunE:              func(cmd *cobra.Command, args []string) error { return runManage(cmd, *opts, args) },
	}
	switch arguments {
	case "":
		cmd.Args, cmd.ValidArgsFunction = cobra.NoArgs, cobra.NoFileCompletions
	case "NAME...":
		cmd.Args = cobra.MinimumNArgs(1)
	}
	// For scripts, which can parse it; off because people read the default. Nothing was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&opts.json, "json", false, "print JSON")
	if action != inventory.Verify {
		addFleetFlags(cmd, opts)
	}
	config.AddClientFlags(cmd.Flags())
	return cmd, opts
}

func runManage(cmd *cobra.Command, opts manageOptions, names []string) error {
	for _, name := range names {
		if address, err := source.ParseAddress(name); err == nil && address.Origin() == source.HTTPOrigin {
			name = address.Stating(address.SHA256).URL // A signature is a secret, and no part of the name.
		}
		opts.request.Names = append(opts.request.Names, name)
	}
	if opts.all || opts.selection.Any() {
		return runManageFleet(cmd, opts)
	}
	settings, err := clientSettings(cmd, clientFlags(cmd))
	if err != nil {
		return err
	}
	report, err := manage(cmd.Context(), settings, opts.request)
	if err != nil {
		return explainEnd(cmd.Context(), err, 0, "")
	}
	if opts.json {
		report.Releases = append([]inventory.Summary{}, report.Releases...) // a list, never null
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		_, err = io.WriteString(cmd.OutOrStdout(), progress.Printable(describeReport(opts.request, report)))
	}
	held := report.Spared[inventory.OnHold]
	switch inUse := report.Spared[inventory.InUse]; {
	case len(report.Damaged) > 0:
		return errcode.New(errcode.Corrupt,
			"%s gone bad; pull again with --force-download to repair, which also replaces delivered copies; "+
				"add again what was added, and have the user of a held folder run `kettle path` or `kettle run` again",
			count(len(report.Damaged), "file has", "files have"))
	case held.Files > 0 && opts.request.Action == inventory.Remove:
		return errcode.New(errcode.Unavailable, "%s held; `kettle ls` says by whom, and `kettle unhold` ends a hold's time",
			count(held.Files, "file is", "files are"))
	case inUse.Files > 0 && opts.request.Action == inventory.Remove:
		return errcode.New(errcode.Unavailable, "%s in use by a pull on this machine; try again when it ends", count(inUse.Files, "file is", "files are"))
	}
	return err
}

// manage sends a request to this machine's node. Unlike a pull, it does not wait for a daemon that is down, since the
// command is easy to repeat.
func manage(ctx context.Context, settings config.Settings, request inventory.Request) (report inventory.Report, err error) {
	ask := func(node local.Client) (err error) {
		report, err = node.Manage(ctx, request)
		return err
	}
	if _, inSite := settings.InSite(); !inSite {
		err = withNode(ctx, settings, func(string) {}, ask)
	} else if err = ask(local.Client{Data: settings.Data}); errors.Is(err, local.ErrUnreachable) {
		err = errcode.New(errcode.Unavailable, "%w; start one with `kettle serve`, or point --data at its folder", err)
	}
	return report, err
}

// completeRelease asks a daemon, and never starts a node.
func completeRelease(cmd *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	settings, err := config.LoadForClient(clientFlags(cmd), func(error) {})
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	report, _ := local.Client{Data: settings.Data}.Manage(cmd.Context(), inventory.Request{Action: inventory.List})
	for _, r := range report.Releases {
		if r.Version != "" {
			names = append(names, r.Name)
		}
		for _, revision := range r.Revisions {
			names = append(names, fmt.Sprintf("%s@%s", r.Name, revision))
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
