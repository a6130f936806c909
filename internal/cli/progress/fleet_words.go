package progress

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/cli/prefetch"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// shownStragglers keeps the table short. The end names them all.
const shownStragglers = 6

// fleetTable is a bar for each site, and the worst stragglers.
func fleetTable(st prefetch.Status, width int) (lines []string) {
	sites := st.Sites
	if len(sites) > 1 {
		sites = append(slices.Clone(sites), allSites(st))
	}
	nameWidth, digits := 0, len(fmt.Sprint(st.Machines))
	for _, s := range sites {
		nameWidth = max(nameWidth, len(s.Name))
	}
	length := max(width-nameWidth-2*digits-42, 4)
	for _, s := range sites {
		text := "waiting: " + s.Waiting
		if s.Waiting == "" {
			filled := int(share(s.Count)) * length / 100
			text = fmt.Sprintf("%s%s %3d%%  %*d of %*d done  %s", strings.Repeat("━", filled), strings.Repeat("·", length-filled),
				share(s.Count), digits, s.Done, digits, s.Machines, pace(s.Count, paceSetter(st, s)))
		}
		lines = append(lines, fmt.Sprintf("%-*s  %s", nameWidth, s.Name, text))
	}
	if st.Waiting != "" && st.Elapsed > time.Second {
		lines = append(lines, "Waiting: "+st.Waiting)
	}
	if len(st.Stragglers) > 0 {
		lines = append(lines, "", english.Plural(len(st.Stragglers), "straggler", "")+":")
	}
	return append(lines, stragglerLines(st.Stragglers, shownStragglers)...)
}

func fleetLog(st prefetch.Status) []string {
	lines := []string{fmt.Sprintf("%3d%%  %s", share(st.Count),
		list(fmt.Sprintf("%d of %s done", st.Done, english.Plural(st.Machines, "machine", "")), pace(st.Count, paceSetter(st, allSites(st))), st.Waiting))}
	return slices.Concat(lines, uncounted(st), stragglerLines(st.Stragglers, shownStragglers))
}

// share reaches 100 only when every machine is done.
func share(c prefetch.Count) int64 {
	if c.Done == c.Machines {
		return 100
	}
	return min(int64(100*float64(c.Held)/float64(max(c.Size, 1))), 99)
}

const allName = "All sites" // No site's name has a space.

func allSites(st prefetch.Status) prefetch.Site {
	return prefetch.Site{Name: allName, Count: st.Count}
}

// paceSetter returns the site itself or, for all of them, the one that will end last.
func paceSetter(st prefetch.Status, s prefetch.Site) prefetch.Count {
	left := func(s prefetch.Site) int64 { return min(s.Rate, 1) * (s.Size - s.Held) / max(s.Rate, 1) }
	if s.Name == allName && len(st.Sites) > 0 {
		s = slices.MaxFunc(st.Sites, func(a, b prefetch.Site) int { return cmp.Compare(left(a), left(b)) })
	}
	return s.Count
}

// pace gives a count's rate, and the time that its pace setter needs.
func pace(c, setter prefetch.Count) string {
	return list(frame{Rate: c.Rate}.speed(), frame{Held: setter.Held, Size: setter.Size, Rate: setter.Rate}.eta())
}

func uncounted(st prefetch.Status) (lines []string) {
	for _, s := range st.Sites {
		if s.Waiting != "" {
			lines = append(lines, fmt.Sprintf("  site %s: %s", s.Name, s.Waiting))
		}
	}
	return lines
}

func stragglerLines(stragglers []prefetch.Straggler, limit int) (lines []string) {
	shown, siteWidth, nameWidth := stragglers[:min(len(stragglers), limit)], 0, 0
	for _, s := range shown {
		siteWidth, nameWidth = max(siteWidth, len(s.Site)), max(nameWidth, len(machineName(s)))
	}
	for _, s := range shown {
		lines = append(lines, fmt.Sprintf("  %-*s  %-*s %3d%%  %s", siteWidth, s.Site, nameWidth, machineName(s), percent(s.Held, s.Size), trouble(s)))
	}
	if len(stragglers) > limit {
		lines = append(lines, fmt.Sprintf("  and %d more", len(stragglers)-limit))
	}
	return lines
}

func machineName(s prefetch.Straggler) string {
	return jobs.Name(wire.Machine{Addr: s.Addr, Name: s.Name})
}

func trouble(s prefetch.Straggler) string {
	switch {
	case s.State == "failed":
		return "failed: " + oneLine(s.Why)
	case s.Why != "":
		return oneLine(s.Why)
	}
	own := prefetch.Count{Held: s.Held, Size: s.Size, Rate: s.Rate}
	return cmp.Or(pace(own, own), "receiving nothing")
}

// unfinished names every machine that failed or is silent. Those that were merely
// still at work may be the whole fleet, so only the slowest are named.
func unfinished(st prefetch.Status) []string {
	var stuck, working []prefetch.Straggler
	for _, s := range st.Unfinished {
		if s.State == "working" {
			working = append(working, s)
		} else {
			stuck = append(stuck, s)
		}
	}
	slices.SortStableFunc(working, func(a, b prefetch.Straggler) int { return cmp.Compare(a.Held, b.Held) })
	lines := append(uncounted(st), stragglerLines(append(stuck, working...), len(stuck)+2*shownStragglers)...)
	if len(lines) == 0 {
		return nil
	}
	return append([]string{"Not finished:"}, lines...)
}
