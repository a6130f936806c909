package progress

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Size spells a number of bytes.
func Size(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }

// Printable replaces the characters by which text from elsewhere could command
// a terminal. Line breaks stay.
func Printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\n' {
			return ' '
		}
		return r
	}, text)
}

// Sources says what share of some bytes came from where, or nothing of none.
func Sources(b status.Bytes) string {
	all := b.Total()
	if all == 0 {
		return ""
	}
	// Rounding the running sum makes the shares add up to 100.
	upTo := func(n int64) int64 { return (200*n + all) / (2 * all) }
	text := fmt.Sprintf("%d%% from peers, %d%% from the origin", upTo(b.Site), upTo(b.Site+b.Origin)-upTo(b.Site))
	if b.Remote > 0 {
		text += fmt.Sprintf(", %d%% from other sites", 100-upTo(b.Site+b.Origin))
	}
	if b.Saved > 0 {
		text += fmt.Sprintf(", %s saved by coding", Size(b.Saved))
	}
	return text
}

func files(n int) string { return english.Plural(n, "file", "") }

func percent(held, size int64) int64 {
	if size == 0 {
		return 100
	}
	return 100 * held / size
}

// list joins the parts that are not empty.
func list(parts ...string) string {
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ", ")
}

func commit(hash string) string {
	if hash == "" {
		return ""
	}
	return "commit " + hash
}

func (f frame) amount() string { return Size(f.Held) + " of " + Size(f.Size) }

func (f frame) speed() string {
	if f.Rate == 0 {
		return ""
	}
	return Size(f.Rate) + "/s"
}

func (f frame) eta() string {
	if f.Rate == 0 {
		return ""
	}
	const longest = 1000 * 3600 // seconds
	return "ETA " + (time.Duration(min((f.Size-f.Held)/f.Rate+1, longest)) * time.Second).String()
}

func plannedLine(plan pull.Plan, size int64) string {
	return fmt.Sprintf("Pulling %s: %s", plan.Target, list(files(len(plan.Files)), Size(size)))
}

func doneLine(r pull.Result, f frame, took time.Duration) string {
	sources := cmp.Or(Sources(f.Received), "nothing to download")
	summary := fmt.Sprintf("%s, %s in %s (%s)", files(f.Placed), Size(f.Size), took.Round(10*time.Millisecond), sources)
	names := list(commit(r.Commit), "id "+r.ID.String())
	if !r.Verified {
		return fmt.Sprintf("Downloaded %s, with no digest to check it against: %s", summary, names)
	}
	return fmt.Sprintf("Verified %s: %s", summary, names)
}

// lacking says what an unfinished pull still needs, and why.
func (f frame) lacking() string {
	const shown = 8
	if len(f.Pending) == 0 {
		return cmp.Or(f.Waiting, "the node had not listed the files yet")
	}
	text := fmt.Sprintf("%s in %s still missing", Size(f.Size-f.Held), files(len(f.Pending)))
	if f.Waiting != "" {
		text += ": " + f.Waiting
	}
	for _, p := range f.Pending[:min(shown, len(f.Pending))] {
		text += fmt.Sprintf("\n  %s lacks %s of %s", p.Path, Size(p.Size-p.Held), Size(p.Size))
		if p.Waiting != "" && p.Waiting != f.Waiting {
			text += ": " + p.Waiting
		}
	}
	if len(f.Pending) > shown {
		text += fmt.Sprintf("\n  and %d more", len(f.Pending)-shown)
	}
	return text
}
