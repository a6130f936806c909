// Package live shows a run on the terminal as it happens.
package live

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"github.com/kettle-swarm/kettle/lab/runner"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// linePeriod is how often progress is printed where it cannot be redrawn.
const linePeriod = 2 * time.Second

// View redraws a picture of the sites in place or, off a terminal, prints a line
// now and then. Its methods may be called from any goroutine.
type View struct {
	out     io.Writer
	picture picture
	// size returns that of the terminal, and is nil if there is none.
	size func() (columns, rows int, err error)

	mu sync.Mutex // guards what follows, and out
	// drawn counts the lines of the picture on the screen.
	drawn    int
	lastLine time.Duration
}

// New returns a view of a plan.
func New(out io.Writer, plan *scenario.Plan) *View {
	v := &View{out: out, picture: newPicture(plan)}
	if file, ok := out.(*os.File); ok && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb" {
		v.size = func() (int, int, error) { return term.GetSize(int(file.Fd())) }
		v.picture.colour = os.Getenv("NO_COLOR") == ""
	}
	return v
}

// Say prints a line. A picture that is on the screen stays, and the next starts below.
func (v *View) Say(text string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.drawn > 0 {
		fmt.Fprintln(v.out)
	}
	v.drawn = 0
	fmt.Fprintln(v.out, v.picture.paint(dim, text))
}

// Watch shows a moment of the run.
func (v *View) Watch(s runner.Snapshot) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.size != nil {
		columns, rows, err := v.size()
		if lines := v.picture.draw(s, columns); err == nil && columns >= minColumns && len(lines) < rows {
			v.redraw(lines)
			return
		}
	}
	if s.Elapsed-v.lastLine >= linePeriod {
		v.lastLine, v.drawn = s.Elapsed, 0
		fmt.Fprintln(v.out, v.picture.summary(s))
	}
}

// redraw replaces the picture in one write, so that it does not flicker.
func (v *View) redraw(lines []string) {
	const up, clearToEnd = "\x1b[A", "\x1b[K"
	fmt.Fprint(v.out, strings.Repeat(up, v.drawn)+"\r"+strings.Join(lines, clearToEnd+"\n")+clearToEnd+"\n")
	v.drawn = len(lines)
}
