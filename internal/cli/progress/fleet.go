package progress

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/mattn/go-runewidth"
	"golang.org/x/term"

	"github.com/kettle-swarm/kettle/internal/cli/prefetch"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Fleet shows a prefetch: as a table that is redrawn on a terminal, as a line now
// and then in a log, or as JSON events. Its methods may be called concurrently.
type Fleet struct {
	w        io.Writer
	terminal *os.File // nil unless w is one
	json     bool

	mu      sync.Mutex // guards the rest
	commit  string
	drawn   int // lines of the table on the terminal
	shown   time.Time
	waiting string
}

// FleetForPeople returns a view that draws a table if w is a terminal, and otherwise lines.
func FleetForPeople(w io.Writer) *Fleet {
	f, _, _ := terminal(w)
	return &Fleet{w: w, terminal: f}
}

// FleetForPrograms returns a view that writes one JSON event a line.
func FleetForPrograms(w io.Writer) *Fleet { return &Fleet{w: w, json: true} }

type fields map[string]any

// say writes an event, or its text in the place of the table. The caller holds mu.
func (v *Fleet) say(event string, values fields, text string) {
	if v.json {
		values["event"] = event
		_ = json.NewEncoder(v.w).Encode(values) // The exit code still tells.
		return
	}
	v.draw(nil)
	if text != "" {
		fmt.Fprintln(v.w, Printable(text))
	}
}

// Note says something that a person should know.
func (v *Fleet) Note(text string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.say("note", fields{"message": text}, text)
}

// Failed reports a failure that does not end the command.
func (v *Fleet) Failed(err error) { v.Note("Not complete: " + err.Error()) }

// Waiting says what holds up the command itself, once. An empty reason means nothing does.
func (v *Fleet) Waiting(reason string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if reason != "" && reason != v.waiting {
		v.say("note", fields{"message": "Waiting: " + reason}, "Waiting: "+reason)
	}
	v.waiting = reason
}

// Planned starts an order.
func (v *Fleet) Planned(order wire.Order, count int, size int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.commit, v.shown = order.Commit, time.Now()
	v.say("plan", fields{"target": order.Named().String(), "commit": order.Commit, "files": count, "size": size},
		fmt.Sprintf("Prefetching %s: %s", order.Named(), list(files(count), Size(size), commit(order.Commit))))
}

// Show shows how an order is going, unless it has just been shown.
func (v *Fleet) Show(st prefetch.Status) {
	v.mu.Lock()
	defer v.mu.Unlock()
	pause := 10 * time.Second
	if v.terminal != nil {
		pause = 200 * time.Millisecond
	} else if v.json {
		pause = time.Second
	}
	if time.Since(v.shown) < pause {
		return
	}
	if v.shown = time.Now(); v.terminal == nil {
		v.say("progress", fields{"standing": st}, strings.Join(fleetLog(st), "\n"))
	} else if width, height, err := term.GetSize(int(v.terminal.Fd())); err == nil {
		lines := fleetTable(st, min(width, maxWidth))
		for i, line := range lines { // A line that wrapped would be left behind.
			lines[i] = runewidth.Truncate(oneLine(line), width-1, "…")
		}
		v.draw(lines[:min(len(lines), max(height-2, 1))])
	}
}

// draw replaces the table on the terminal.
func (v *Fleet) draw(lines []string) {
	if v.drawn+len(lines) == 0 {
		return
	}
	frame := "\r" + strings.Repeat("\x1b[A", v.drawn)
	for _, line := range lines {
		frame += line + "\x1b[K\n"
	}
	v.drawn = len(lines)
	fmt.Fprint(v.w, frame+"\x1b[J")
}

// Ended closes an order, and names every machine that did not finish.
func (v *Fleet) Ended(st prefetch.Status) {
	v.mu.Lock()
	defer v.mu.Unlock()
	text := strings.Join(unfinished(st), "\n")
	if st.Complete() {
		sites := 0
		for _, site := range st.Sites {
			sites += min(site.Machines, 1) // A site is asked even if none of its machines is selected.
		}
		text = fmt.Sprintf("Verified on %s in %s, in %s.", english.Plural(st.Machines, "machine", ""),
			english.Plural(sites, "site", ""), st.Elapsed.Round(100*time.Millisecond))
	}
	v.say("end", fields{
		"commit": v.commit, "complete": st.Complete(), "seconds": st.Elapsed.Seconds(),
		"standing": st, "unfinished": append([]prefetch.Straggler{}, st.Unfinished...),
	}, text)
}
