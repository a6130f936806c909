package cli

import (
	"cmp"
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

	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

const fleetHelp = `

With --site, --label, --host or --all, it acts on the selected machines instead
of this one, and only root and the daemon's user may run it. Exit 0 then means
that every one of them has done it; the others are named.`

// maxNamed bounds a list of machines.
const maxNamed = 20

// addFleetFlags lets a command that manages a store act on other machines.
func addFleetFlags(cmd *cobra.Command, opts *manageOptions) {
	cmd.Long += fleetHelp
	addSelectionFlags(cmd.Flags(), &opts.selection)
	// Reaches the whole fleet in one command; there is no gain to measure. Off so that no slip acts on every machine. Use it for
	// what must hold everywhere. See journal/commands-to-the-fleet.md.
	cmd.Flags().BoolVar(&opts.all, "all", false, "every machine of every site")
	cmd.Flags().DurationVar(&opts.patience, "patience", 15*time.Second,
		"how long to wait for a machine or site that does not answer")
}

func runManageFleet(cmd *cobra.Command, opts manageOptions) error {
	if opts.all && opts.selection.Any() {
		return errcode.New(errcode.Invalid, "choose the machines with --site, --label and --host, or else with --all")
	}
	given := len(opts.request.Names)
	if err := completeAcrossFleet(cmd, &opts); err != nil {
		return err
	}
	report, err := askFleet(cmd, fleet.Request{Selection: opts.selection, Manage: &opts.request, Patience: opts.patience})
	if err != nil {
		return err
	}
	if opts.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		_, err = io.WriteString(cmd.OutOrStdout(), progress.Printable(describeFleetReport(opts.request, report.Machines)))
	}
	for i, m := range report.Gone {
		if i == maxNamed {
			fmt.Fprintf(cmd.ErrOrStderr(), "Nor were %d more, which `kettle nodes` lists.\n", len(report.Gone)-i)
			break
		}
		fmt.Fprint(cmd.ErrOrStderr(), progress.Printable(fmt.Sprintf(
			"%s  %s was not asked, since it has left its site. If it comes back, run this again.\n", m.Site, machineName(m))))
	}
	verdict := fleetVerdict(opts.request, report)
	if synonyms := opts.request.Names[given:]; verdict != nil && len(synonyms) > 0 {
		return fmt.Errorf("%w; when you run it again, name %s instead of its identifier, which no machine may know any more", verdict, strings.Join(synonyms, " "))
	}
	return cmp.Or(verdict, err)
}

// sureStart is how many digits name a private release on several machines. Their versions are not reported, so they cannot be compared.
const sureStart = 12

// completeAcrossFleet writes out the starts of versions in a request that changes stores. No machine can tell by itself that such a
// start means another release on the next one. A request that ends something also gets a synonym of each identifier, for the machines
// that have only part of the release.
func completeAcrossFleet(cmd *cobra.Command, opts *manageOptions) error {
	names := opts.request.Names
	ends := opts.request.Action != inventory.Pin
	unsure := func(name string) bool {
		return source.IsShortID(strings.ToLower(name)) || ends && inventory.MayBeIdentifier(name)
	}
	if !opts.request.Changes() || !slices.ContainsFunc(names, unsure) {
		return nil
	}
	list := inventory.Request{Action: inventory.List, Names: names}
	report, err := askFleet(cmd, fleet.Request{Selection: opts.selection, Manage: &list, Patience: opts.patience})
	var versions, synonyms []string
	for _, r := range mergeReleases(answering(report.Machines)) {
		versions = append(versions, r.Version)
	}
	for _, m := range answering(report.Machines) {
		versions, synonyms = append(versions, m.Store.Meant...), append(synonyms, m.Store.Synonyms...)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		names[i], err = inventory.Complete(names[i], versions)
		if err == nil && len(versions) > 0 && source.IsShortID(strings.ToLower(names[i])) && len(names[i]) < sureStart {
			err = errcode.New(errcode.Invalid, "%s may mean another release on each machine, and none has said which; give at least %d digits", names[i], sureStart)
		}
	}
	if slices.Sort(synonyms); ends {
		opts.request.Names = slices.Concat(names, slices.Compact(synonyms))
	}
	return err
}

// answering returns the machines that have reported on their stores.
func answering(machines []fleet.Machine) []fleet.Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m fleet.Machine) bool { return m.Store == nil })
}

// shortfall says why a machine has not done all that it was asked, or nothing.
func shortfall(request inventory.Request, m fleet.Machine) string {
	switch {
	case m.State == fleet.Gone:
		return "it has left its site; run this again once it is back, or after `kettle give-up` if it never will be"
	case m.State == fleet.Silent:
		return "it does not answer"
	case m.Problem != nil:
		return m.Problem.Message
	case m.Store == nil:
		return "its answer is empty"
	case request.Action == inventory.Pin && len(m.Missing) > 0:
		return "it has nothing of " + strings.Join(m.Missing, ", ") + "; prefetch that first"
	case request.Action == inventory.Remove && m.Store.Spared[inventory.OnHold].Files > 0:
		return "some files are held; `kettle ls` there says by whom"
	case request.Action == inventory.Remove && m.Store.Spared[inventory.InUse].Files > 0:
		return "some files are in use by a pull; try again when it ends"
	}
	return ""
}

// fleetVerdict is nil exactly if every selected machine has done what it was asked.
func fleetVerdict(request inventory.Request, report fleet.Report) error {
	short := 0
	for _, m := range report.Machines {
		if shortfall(request, m) != "" {
			short++
		}
	}
	if err := unlistedSites(report); err != nil {
		return err
	}
	if len(report.Machines) == 0 {
		return errors.New("no machine is selected; `kettle nodes` lists them, with their labels")
	}
	for _, name := range request.Names {
		if !slices.ContainsFunc(report.Machines, func(m fleet.Machine) bool { return !slices.Contains(m.Missing, name) }) {
			if i := slices.IndexFunc(report.Machines, func(m fleet.Machine) bool { return m.Unsure }); i >= 0 && inventory.MayBeIdentifier(name) {
				return inventory.Unidentified(machineName(report.Machines[i]), name)
			}
			return errcode.New(errcode.FileNotFound, "no selected machine has anything of %s", name)
		}
	}
	if short > 0 {
		return errcode.New(errcode.Unavailable, "`kettle %s` is not complete on %d of %s",
			request.Action, short, count(len(report.Machines), "machine", "machines"))
	}
	return nil
}

func describeFleetReport(request inventory.Request, machines []fleet.Machine) string {
	var b strings.Builder
	answered := answering(machines)
	switch request.Action {
	case inventory.List:
		describeFleetReleases(&b, answered, len(request.Names) > 0)
	case inventory.Remove, inventory.Collect:
		describeFleetRemoval(&b, answered, request)
	case inventory.Unhold:
		describeFleetUnhold(&b, mergeReleases(answered))
	default:
		verb := map[inventory.Action]string{inventory.Pin: "Pinned", inventory.Unpin: "Unpinned"}[request.Action]
		for _, r := range mergeReleases(answered) {
			fmt.Fprintf(&b, "%s %s@%.12s on %s\n", verb, r.Name, r.Version, count(r.machines, "machine", "machines"))
			if request.Action == inventory.Pin && r.whole < r.machines {
				fmt.Fprintf(&b, "    On %d of them it was only ever pulled in part.\n", r.machines-r.whole)
			}
		}
	}
	for _, m := range machines {
		if why := shortfall(request, m); why != "" {
			fmt.Fprintf(&b, "%s  %s: %s\n", m.Site, machineName(m), why)
		} else if m.Omitted > 0 {
			fmt.Fprintf(&b, "%s  %s: %d older releases are left out; name them to see them\n", m.Site, machineName(m), m.Omitted)
		}
	}
	return b.String()
}

// fleetRelease is one release on many machines.
type fleetRelease struct {
	inventory.Title
	// whole counts the machines that have every file, and size is the most that any has.
	machines, whole, pinned, held int
	places                        []string
	size                          int64
	used                          time.Time
}

// mergeReleases returns the machines' releases, the most recently used first.
func mergeReleases(machines []fleet.Machine) []*fleetRelease {
	merged := map[[2]string]*fleetRelease{}
	for _, m := range machines {
		for _, s := range m.Store.Releases {
			key := [2]string{s.Name, s.Version}
			if merged[key] == nil {
				merged[key] = &fleetRelease{Title: s.Title}
			}
			r := merged[key]
			r.machines++
			r.size = max(r.size, s.Sealed.Bytes)
			if s.Sealed.Files == s.Listed.Files {
				r.whole++
			}
			r.held += min(len(s.Holds), 1)
			r.places = append(r.places, m.Site+"  "+machineName(m))
			if s.Pinned {
				r.pinned++
			}
			if s.Used.After(r.used) {
				r.used = s.Used
			}
		}
	}
	return slices.SortedFunc(maps.Values(merged), func(a, b *fleetRelease) int {
		return cmp.Or(b.used.Compare(a.used), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version))
	})
}

func describeFleetReleases(b *strings.Builder, machines []fleet.Machine, named bool) {
	if releases := mergeReleases(machines); len(releases) > 0 {
		table := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tVERSION\tSIZE\tWHOLE ON\tIN PART ON\tPINNED ON\tUSED")
		for _, r := range releases {
			name, used := withRevisions(r.Name, r.Revisions), lastUsed(r.used)
			fmt.Fprintf(table, "%s\t%.12s\t%s\t%d\t%d\t%d\t%s\n",
				name, r.Version, progress.Size(r.size), r.whole, r.machines-r.whole, r.pinned, used)
		}
		_ = table.Flush() // A Builder does not fail.
		fmt.Fprintln(b)
		for _, r := range releases {
			if named && len(r.places) <= maxNamed {
				fmt.Fprintf(b, "%s@%.12s is on:\n    %s\n", r.Name, r.Version, strings.Join(r.places, "\n    "))
			}
		}
	}
	fmt.Fprintf(b, "%s answered; --json has each one's list\n", count(len(machines), "machine", "machines"))
}

func describeFleetUnhold(b *strings.Builder, releases []*fleetRelease) {
	for _, r := range releases {
		fmt.Fprintf(b, "%s@%.12s: not held any more on %s\n", r.Name, r.Version, count(r.machines-r.held, "machine", "machines"))
		if r.held > 0 {
			fmt.Fprintf(b, "    On %d more, a job or a volume still has it.\n", r.held)
		}
	}
	if len(releases) == 0 {
		b.WriteString("Nothing of that was held on the machines that answered.\n")
	}
}

func describeFleetRemoval(b *strings.Builder, machines []fleet.Machine, request inventory.Request) {
	add := func(a, b inventory.Count) inventory.Count {
		return inventory.Count{Files: a.Files + b.Files, Bytes: a.Bytes + b.Bytes}
	}
	if len(machines) == 0 { // Every machine has failed, and the caller says why.
		return
	}
	sum := inventory.Report{Spared: map[inventory.Reason]inventory.Count{}}
	had := 0
	for _, m := range machines {
		had += min(len(m.Store.Releases), 1)
		sum.Done = add(sum.Done, m.Store.Done)
		sum.Freed += m.Store.Freed
		for why, spared := range m.Store.Spared {
			sum.Spared[why] = add(sum.Spared[why], spared)
		}
	}
	if request.Action == inventory.Remove {
		fmt.Fprintf(b, "Found on %d of %s\n", had, count(len(machines), "machine", "machines"))
	}
	describeRemoval(b, sum, request.DryRun)
}
