package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

func describeReport(request inventory.Request, r inventory.Report) string {
	var b strings.Builder
	switch request.Action {
	case inventory.List:
		describeReleases(&b, r.Releases)
		fmt.Fprintln(&b, describeUsage(r.Usage))
	case inventory.Pin, inventory.Unpin:
		verb := map[bool]string{true: "Pinned", false: "Unpinned"}
		for _, s := range r.Releases {
			fmt.Fprintf(&b, "%s %s@%.12s: %s\n", verb[s.Pinned], s.Name, s.Version, describeCount(s.Sealed))
		}
	case inventory.Verify:
		for _, name := range r.Damaged {
			fmt.Fprintln(&b, "Damaged:", name)
		}
		fmt.Fprintf(&b, "Checked %s: %d damaged\n", describeCount(r.Done), len(r.Damaged))
	default:
		describeRemoval(&b, r, request.DryRun)
	}
	return b.String()
}

func describeReleases(b *strings.Builder, releases []inventory.Summary) {
	if len(releases) == 0 {
		return
	}
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tVERSION\tFILES\tSIZE\tFREES\tUSED\tNOTES")
	for _, s := range releases {
		name, used := s.Name, "never"
		if len(s.Revisions) > 0 {
			name += "@" + strings.Join(s.Revisions, ",")
		}
		if !s.Used.IsZero() {
			used = humanize.Time(s.Used)
		}
		fmt.Fprintf(table, "%s\t%.12s\t%d/%d\t%s\t%s\t%s\t%s\n", name, s.Version, s.Sealed.Files, s.Listed.Files,
			progress.Size(s.Sealed.Bytes), progress.Size(s.Frees), used, strings.Join(notes(s), ", "))
	}
	_ = table.Flush() // A Builder does not fail.
	fmt.Fprintln(b)
}

func notes(s inventory.Summary) (notes []string) {
	if s.Pinned {
		notes = append(notes, "pinned")
	}
	if s.InUse {
		notes = append(notes, "in use")
	}
	if s.Private {
		notes = append(notes, "private")
	}
	if s.Unfinished > 0 {
		notes = append(notes, fmt.Sprintf("%d unfinished", s.Unfinished))
	}
	return notes
}

func describeRemoval(b *strings.Builder, r inventory.Report, dryRun bool) {
	removed, kept := "Removed", "Kept"
	if dryRun {
		removed, kept = "Would remove", "Would keep"
	}
	fmt.Fprintf(b, "%s %s, freeing %s", removed, describeCount(r.Done), progress.Size(r.Freed))
	if r.Freed < r.Done.Bytes {
		b.WriteString("; the rest is shared with delivered copies, or was never downloaded")
	}
	b.WriteString("\n")
	for _, why := range slices.Sorted(maps.Keys(r.Spared)) {
		fmt.Fprintf(b, "%s %s: %s\n", kept, describeCount(r.Spared[why]), why)
	}
}

func describeUsage(u inventory.Usage) string {
	text := describeCount(u.Count)
	if u.Quota > 0 {
		text += " of a quota of " + progress.Size(u.Quota)
	}
	return fmt.Sprintf("%s; %s free on the disk", text, progress.Size(u.Free))
}

func describeCount(c inventory.Count) string {
	return count(c.Files, "file", "files") + ", " + progress.Size(c.Bytes)
}

func count(n int, one, many string) string { return english.Plural(n, one, many) }
