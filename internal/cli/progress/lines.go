package progress

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
)

// lines is the view for log files: a line when the pull starts to wait or for
// another reason, and otherwise one now and then.
type lines struct {
	w io.Writer
	// quiet counts the draws since the last line of progress or waiting.
	quiet int
	// said is the reason in the last such line, if it had one.
	said string
	// known holds the gist of every reason said so far.
	known []string
}

const (
	// drawsPerLine is the least distance between two lines, except for news.
	drawsPerLine = 20
	// maxNews bounds the reasons that are said at once.
	maxNews = 16
)

func (*lines) period() time.Duration { return 500 * time.Millisecond }

func (l *lines) draw(f frame) {
	l.quiet++
	due := l.quiet >= drawsPerLine
	switch {
	case f.Waiting != "" && f.Waiting != l.said && (l.learn(f.Waiting) || due):
		l.note("Waiting: " + f.Waiting)
	case f.Waiting == "" && len(f.Pending) > 0 && due:
		l.note(fmt.Sprintf("%3d%%  %s", percent(f.Held, f.Size), list(f.amount(), f.speed(), f.eta(), Sources(f.Received))))
	default:
		return
	}
	l.quiet, l.said = 0, f.Waiting
}

// learn reports whether a reason is news: new in more than its numbers.
func (l *lines) learn(reason string) bool {
	gist := strings.Join(strings.FieldsFunc(reason, unicode.IsDigit), "")
	if len(l.known) == maxNews || slices.Contains(l.known, gist) {
		return false
	}
	l.known = append(l.known, gist)
	return true
}

func (l *lines) note(text string) { fmt.Fprintln(l.w, Printable(text)) }

func (l *lines) planned(plan pull.Plan, size int64) { l.note(plannedLine(plan, size)) }

func (*lines) placed(pull.File) {}

func (l *lines) done(r *pull.Result, f frame, took time.Duration) {
	if r != nil {
		l.note(doneLine(*r, f, took))
	}
}
