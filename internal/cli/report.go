package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func describeReport(request inventory.Request, r inventory.Report) string {
	var b strings.Builder
	switch request.Action {
	case inventory.List:
		describeReleases(&b, r.Releases)
		describeDeliveries(&b, r.Releases)
		fmt.Fprintln(&b, describeUsage(r.Usage))
		describeSpace(&b, r.Space)
	case inventory.Unhold:
		for _, s := range r.Releases {
			fmt.Fprintf(&b, "%s@%.12s: %s\n", s.Name, s.Version, cmp.Or(strings.Join(describeHolds(s.Holds), ", "), "not held any more"))
		}
		if len(r.Releases) == 0 {
			b.WriteString("Nothing of that was held.\n")
		}
		if r.LostHolds > 0 {
			fmt.Fprintf(&b, "But the node has lost the records of %d of its held folders, which stay. If one is yours, ask for it again "+
				"with `kettle path`, and then end it.\n", r.LostHolds)
		}
	case inventory.Pin, inventory.Unpin:
		verb := map[bool]string{true: "Pinned", false: "Unpinned"}
		for _, s := range r.Releases {
			fmt.Fprintf(&b, "%s %s@%.12s: %s\n", verb[s.Pinned], s.Name, s.Version, describeCount(s.Sealed))
			if s.Pinned && s.Sealed.Files < s.Listed.Files {
				fmt.Fprintf(&b, "    That is %d of %d files; the others were never asked for here, and need another `kettle pin` if they are.\n", s.Sealed.Files, s.Listed.Files)
			}
		}
		if len(r.Releases) == 0 {
			b.WriteString("Nothing of that was pinned.\n")
		}
	case inventory.Verify:
		for _, name := range r.Damaged {
			fmt.Fprintln(&b, "Damaged:", name)
		}
		fmt.Fprintf(&b, "Checked %s: %d damaged\n", describeCount(r.Done), len(r.Damaged))
	default:
		describeRemoval(&b, r, request.DryRun)
		if request.Action == inventory.Collect {
			describeSpace(&b, r.Space)
		}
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
		name, used := withRevisions(s.Name, s.Revisions), lastUsed(s.Used)
		fmt.Fprintf(table, "%s\t%.12s\t%d/%d\t%s\t%s\t%s\t%s\n", name, s.Version, s.Sealed.Files, s.Listed.Files,
			progress.Size(s.Sealed.Bytes), progress.Size(s.Frees), used, strings.Join(notes(s), ", "))
	}
	_ = table.Flush() // A Builder does not fail.
	fmt.Fprintln(b)
}

func notes(s inventory.Summary) (notes []string) {
	if s.Unpinned > 0 {
		notes = append(notes, "pinned but for "+count(s.Unpinned, "later file", "later files"))
	} else if s.Pinned {
		notes = append(notes, "pinned")
	}
	for _, uid := range s.Adders {
		notes = append(notes, "added by "+vfs.UserName(uid))
	}
	if s.Published {
		notes = append(notes, "published")
	}
	if s.Ordered {
		notes = append(notes, "ordered")
	}
	notes = append(notes, describeHolds(s.Holds)...)
	if s.InUse && len(s.Holds) == 0 {
		notes = append(notes, "in use")
	}
	if s.Delivered > 0 {
		notes = append(notes, "delivered")
	}
	if s.Private {
		notes = append(notes, "private")
	}
	if s.Unfinished > 0 {
		notes = append(notes, fmt.Sprintf("%d unfinished", s.Unfinished))
	}
	return notes
}

func describeHolds(holds []inventory.Hold) (notes []string) {
	for _, h := range holds {
		var terms []string
		if h.Running {
			terms = append(terms, "for a job")
		}
		if h.Unseen {
			terms = append(terms, "for a killed job, until `kettle unhold`")
		}
		if h.Volumes > 0 {
			terms = append(terms, "for "+count(h.Volumes, "volume", "volumes"))
		}
		if !h.Until.IsZero() {
			terms = append(terms, "until "+h.Until.Local().Format("2 Jan 15:04"))
		}
		notes = append(notes, fmt.Sprintf("held by %s %s", vfs.UserName(h.UID), strings.Join(terms, " and ")))
	}
	return slices.Compact(slices.Sorted(slices.Values(notes)))
}

// describeDeliveries says where to look for the copies that keep a release's blocks on the disk.
func describeDeliveries(b *strings.Builder, releases []inventory.Summary) {
	start := b.Len()
	for _, s := range releases {
		if s.Delivered == 0 {
			continue
		}
		var places []string
		for _, d := range s.Deliveries {
			if len(d.Folders) == 0 {
				places = append(places, vfs.UserName(d.UID))
			}
			for _, folder := range d.Folders {
				places = append(places, vfs.UserName(d.UID)+": "+strings.ReplaceAll(folder, "\n", `\n`))
			}
		}
		if len(places) == 0 {
			places = []string{"no pull is on record; they may be the originals of additions, or links made by hand"}
		}
		fmt.Fprintf(b, "%s shares %s with delivered copies:\n", s.Name, progress.Size(s.Delivered))
		for _, place := range slices.Compact(slices.Sorted(slices.Values(places))) {
			fmt.Fprintln(b, "   ", place)
		}
	}
	if b.Len() > start {
		fmt.Fprintln(b)
	}
}

func describeSpace(b *strings.Builder, space inventory.Space) {
	if obstacles := space.Obstacles(vfs.UserName); obstacles != "" {
		fmt.Fprintln(b, "Eviction cannot free", obstacles)
	}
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

// withRevisions returns a release's name as NAME@REVISION,..., or alone if no revision refers to it.
func withRevisions(name string, revisions []string) string {
	if len(revisions) == 0 {
		return name
	}
	return name + "@" + strings.Join(revisions, ",")
}

func lastUsed(at time.Time) string {
	if at.IsZero() {
		return "never"
	}
	return humanize.Time(at)
}
