package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

type statusOptions struct {
	json    bool
	timeout time.Duration
}

func newStatusCommand() *cobra.Command {
	var opts statusOptions
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show what the daemon is doing",
		Long:  "Show the daemon's view of its site and its files.\n\nExit 0 exactly when a daemon answers, and 5 when none does.",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return runStatus(cmd, opts) },
	}
	// For scripts, which can parse it; off because people read the default. Nothing was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&opts.json, "json", false, "print JSON")
	cmd.Flags().DurationVar(&opts.timeout, "timeout", 3*time.Second, "how long to wait for the answer")
	config.AddClientFlags(cmd.Flags())
	return cmd
}

func runStatus(cmd *cobra.Command, opts statusOptions) error {
	settings, err := clientSettings(cmd, cmd.Flags())
	if err != nil {
		return err
	}
	ctx, cancel, err := limit(cmd.Context(), opts.timeout)
	if err != nil {
		return err
	}
	defer cancel()
	s, err := local.Client{Data: settings.Data}.Status(ctx)
	switch {
	case errors.Is(err, local.ErrUnreachable):
		return errcode.New(errcode.Unavailable, "%w; start one with `kettle serve`, or point --data at its folder", err)
	case errors.Is(err, context.DeadlineExceeded):
		return errcode.New(errcode.Unavailable, "the daemon in %s did not answer within %s; it is starting, frozen or overloaded", settings.Data, opts.timeout)
	case err != nil:
		return err
	}
	if opts.json {
		s.Files = append([]status.File{}, s.Files...) // a list, never null
		return json.NewEncoder(cmd.OutOrStdout()).Encode(s)
	}
	_, err = io.WriteString(cmd.OutOrStdout(), progress.Printable(describeNode(s)))
	return err
}

func describeNode(s status.Node) string {
	var b strings.Builder
	row := func(name, format string, args ...any) {
		fmt.Fprintf(&b, "%-12s %s\n", name, fmt.Sprintf(format, args...))
	}
	role := func(address string) string {
		if address != "" && address == s.Listen {
			return address + " (this node)"
		}
		return cmp.Or(address, "none")
	}
	row("Node", "%s, with %s and %s", s.Listen, count(s.Neighbours, "neighbour", "neighbours"), count(s.Leases, "lease", "leases"))
	if s.Helping > 0 {
		row("Helping", "with %s that only other machines have asked for", count(s.Helping, "file", "files"))
	}
	row("Version", "%s", s.Version)
	row("Site", "%s, %s", s.Site, count(s.Members, "live node", "live nodes"))
	row("Coordinator", "%s", role(s.Coordinator))
	row("Successor", "%s", role(s.Successor))
	if s.Names != nil {
		row("Voters", "%s", s.Names)
	}
	row("Received", "%s from the origin, %s from this site, %s from other sites",
		progress.Size(s.Received.Origin), progress.Size(s.Received.Site), progress.Size(s.Received.Remote))
	if s.Received.Saved > 0 {
		row("Saved", "%s of that, by coding and deltas", progress.Size(s.Received.Saved))
	}
	row("Sent", "%s of pieces, %s of control", progress.Size(s.Sent), progress.Size(s.Control))
	var kept []string
	for _, why := range slices.Sorted(maps.Keys(s.Kept)) {
		kept = append(kept, progress.Size(s.Kept[why])+" "+why)
	}
	if len(kept) > 0 {
		row("Kept", "%s; `kettle ls` says which", strings.Join(kept, ", "))
	}
	underWay := slices.DeleteFunc(slices.Clone(s.Files), func(f status.File) bool { return !f.ID.IsZero() })
	row("Files", "%d under way", len(underWay))
	describeFiles(&b, underWay)
	if s.Diagnosis != "" {
		row("Pace", "%s", s.Diagnosis)
	}
	for _, h := range s.Holdups {
		row("Holdup", "%s is holding up %s: %s", hostName(h.Name, h.Addr), count(h.Waiting, "machine", "machines"), h.Why)
	}
	for _, warning := range s.Warnings {
		row("Warning", "%s", warning)
	}
	return b.String()
}

// describeFiles lists the first few files, starting with those that wait.
func describeFiles(b *strings.Builder, files []status.File) {
	const shown = 12
	slices.SortStableFunc(files, func(x, y status.File) int {
		return cmp.Or(cmp.Compare(min(len(y.Waiting), 1), min(len(x.Waiting), 1)), cmp.Compare(x.Path, y.Path))
	})
	for _, f := range files[:min(shown, len(files))] {
		fmt.Fprintf(b, "  %3d%% of %-8s %s\n", 100*f.Held/max(f.Key.Size, 1), progress.Size(f.Key.Size), cmp.Or(f.Path, f.Key.String()))
		if f.Waiting != "" {
			fmt.Fprintf(b, "       waiting: %s\n", f.Waiting)
		}
	}
	if len(files) > shown {
		fmt.Fprintf(b, "  and %d more; --json lists them all\n", len(files)-shown)
	}
}
