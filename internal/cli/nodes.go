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
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// addSelectionFlags adds the flags by which a command chooses machines.
func addSelectionFlags(f *pflag.FlagSet, s *fleet.Selection) {
	f.StringSliceVar(&s.Sites, "site", nil, "only machines of the site `NAME`; repeatable")
	f.StringSliceVar((*[]string)(&s.Selector), "label", nil,
		"only machines that meet `TERM`: KEY=VALUE, KEY=A|B, KEY!=VALUE, KEY or !KEY; repeatable")
	f.StringSliceVar((*[]string)(&s.Hosts), "host", nil,
		"only the machine of this `NAME` or address, or those that match a pattern such as 'gpu-1*'; repeatable")
	refuseEmpty(f, "site", "label", "host")
	f.Lookup("host").Value = hostPatterns{f.Lookup("host").Value.(nonEmptyList)}
}

func newNodesCommand() *cobra.Command {
	var request fleet.Request
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "nodes",
		Short: "List the machines of the fleet",
		Long: `List the machines of every site, with their labels, build, free disk and health.
A machine that does not answer is "silent", and "gone" once it has left or counts
as dead. "kettle give-up" takes such machines off the list.

Exit 0 if every site has listed its machines, whatever their health, and else 5.`,
		Example: `  kettle nodes
  kettle nodes --site oslo --label gpu=h100`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runNodes(cmd, request, asJSON) },
	}
	f := cmd.Flags()
	f.SortFlags = false
	addSelectionFlags(f, &request.Selection)
	f.DurationVar(&request.Patience, "patience", 3*time.Second, "how long to wait for a machine or site that does not answer")
	// For scripts, which can parse it; off because people read the default. Nothing was measured, and it has no journal entry.
	f.BoolVar(&asJSON, "json", false, "print JSON")
	config.AddClientFlags(f)
	return cmd
}

func runNodes(cmd *cobra.Command, request fleet.Request, asJSON bool) error {
	report, err := askFleet(cmd, request)
	if err != nil {
		return err
	}
	if asJSON {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		_, err = io.WriteString(cmd.OutOrStdout(), progress.Printable(describeMachines(report.Machines)))
	}
	return cmp.Or(unlistedSites(report), err)
}

func askFleet(cmd *cobra.Command, request fleet.Request) (fleet.Report, error) {
	if request.Patience <= 0 {
		return fleet.Report{}, errcode.New(errcode.Invalid, "--patience must be positive")
	}
	settings, err := clientSettings(cmd, clientFlags(cmd))
	if err != nil {
		return fleet.Report{}, err
	}
	daemon := local.Client{Data: settings.Data, Plan: &plan.Plan{}}
	// The request itself may take long, so check first that the daemon is not frozen.
	ctx, cancel := context.WithTimeout(cmd.Context(), request.Patience)
	defer cancel()
	own, err := daemon.Status(ctx)
	switch {
	case errors.Is(err, local.ErrUnreachable):
		return fleet.Report{}, errcode.New(errcode.Unavailable,
			"%w; run this on a machine of the fleet, or point --data at its daemon's folder", err)
	case errors.Is(err, context.DeadlineExceeded):
		return fleet.Report{}, errcode.New(errcode.Unavailable,
			"the daemon in %s did not answer within %s; it is starting, frozen or overloaded", settings.Data, request.Patience)
	}
	report, err := daemon.AskFleet(cmd.Context(), request)
	if err != nil && daemon.Plan.Begun { // Otherwise this command could undo the next.
		cmd.PrintErrf("Some machines may still act on this command. Waiting %s, until none can.\n", fleet.Afterlife)
		time.Sleep(fleet.Afterlife)
	}
	if errors.Is(err, local.ErrUnreachable) {
		return report, errcode.New(errcode.Unavailable, "%w; the outcome is unknown, so run the command again", err)
	} else if err != nil {
		return report, explainEnd(cmd.Context(), err, 0, "")
	}
	addProtocols(report.Machines, own)
	return report, nil
}

// addProtocols fills in what the local daemon knows. A machine that has answered speaks its protocol. One with another cannot
// answer, and its site remembers only the build that it ran before.
func addProtocols(machines []fleet.Machine, own status.Node) {
	for i := range machines {
		m := &machines[i]
		if m.State == fleet.Up {
			m.Protocol = own.Protocol
		} else if j := slices.IndexFunc(own.OtherProtocols, func(p status.Peer) bool { return p.Addr == m.Addr.String() }); j >= 0 {
			m.Build, m.Protocol = own.OtherProtocols[j].Version, own.OtherProtocols[j].Protocol
		}
	}
}

// unlistedSites returns an error that names the sites whose machines may be missing from a report, or nil.
func unlistedSites(report fleet.Report) error {
	var lines []string
	for _, site := range slices.Sorted(maps.Keys(report.Unlisted)) {
		lines = append(lines, fmt.Sprintf("machines of site %s may be missing: %s", site, report.Unlisted[site]))
	}
	if len(lines) == 0 {
		return nil
	}
	return errcode.New(errcode.Unavailable, "%s", strings.Join(lines, "\n"))
}

func describeMachines(machines []fleet.Machine) string {
	if len(machines) == 0 {
		return "No machine is selected.\n"
	}
	var b, notes strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SITE\tNAME\tADDRESS\tHEALTH\tFREE\tSTORED\tBUILD\tLABELS")
	tally := map[string]int{}
	for _, m := range machines {
		free, stored := "-", "-"
		if m.Usage != nil {
			free = progress.Size(m.Usage.Free)
			stored = progress.Size(m.Usage.Bytes)
		}
		health := healthOf(m)
		tally[health]++
		if m.Coordinator {
			health += ", coordinator"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", m.Site, cmp.Or(m.Name, "-"), m.Addr, health, free, stored,
			describeBuild(m), strings.Join(m.Labels, ","))
		if m.Problem != nil {
			fmt.Fprintf(&notes, "%s is not ready: %s\n", machineName(m), m.Problem.Message)
		}
		if m.Holdup != "" {
			fmt.Fprintf(&notes, "%s is holding others up: %s\n", machineName(m), m.Holdup)
		}
	}
	_ = table.Flush() // A Builder does not fail.
	var counts []string
	for _, health := range slices.Sorted(maps.Keys(tally)) {
		counts = append(counts, fmt.Sprintf("%d %s", tally[health], health))
	}
	fmt.Fprintf(&b, "\n%s: %s\n", count(len(machines), "machine", "machines"), strings.Join(counts, ", "))
	return b.String() + notes.String()
}

func healthOf(m fleet.Machine) string {
	switch {
	case m.State != fleet.Up:
		return string(m.State)
	case m.Problem != nil:
		return "not ready"
	case m.Holdup != "":
		return "slow"
	default:
		return "ok"
	}
}

func describeBuild(m fleet.Machine) string {
	if m.Protocol == 0 {
		return cmp.Or(m.Build, "-")
	}
	return fmt.Sprintf("%s, protocol %d", m.Build, m.Protocol)
}

func machineName(m fleet.Machine) string { return hostName(m.Name, m.Addr.String()) }

func hostName(name, addr string) string {
	if name == "" {
		return addr
	}
	return name + " (" + addr + ")"
}
