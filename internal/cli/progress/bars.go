package progress

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mattn/go-runewidth"
	"github.com/vbauerster/cupwriter"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
)

const (
	// maxFileBars keeps a release of hundreds of files readable.
	maxFileBars = 6
	maxWidth    = 110
	// steps is the length of every bar. None reaches it, since mpb would take
	// a full bar for a finished one, and held bytes can fall again.
	steps = 1000
)

// bars is the view for terminals: a bar for each of a few files under way, one
// for the whole pull, and a line about its rate or what it waits for.
type bars struct {
	out       io.Writer
	container *mpb.Progress
	nameWidth int
	room      int // for file bars
	whole     *bar
	files     map[string]*bar
	last      *mpb.Bar     // shows the footer
	footer    atomic.Value // string
}

// bar is a bar with the text on its right, which mpb's goroutines read.
type bar struct {
	*mpb.Bar
	text atomic.Value // string
}

func newBars(out *os.File, width, height int) *bars {
	width = min(width, maxWidth)
	b := &bars{out: out, nameWidth: width * 2 / 5, room: min(maxFileBars, height-6), files: map[string]*bar{}}
	console := cupwriter.New(fromMargin{out}, false)
	console.SetTermFd(int(out.Fd()))
	b.container = mpb.New(mpb.WithConsoleWriter(console), mpb.WithWidth(width), mpb.WithRefreshRate(b.period()))
	// Add fails only on a container that has ended.
	b.last, _ = b.container.Add(0, b.footerLine(0, ""), mpb.BarFillerTrim(), mpb.BarPriority(1<<30),
		mpb.BarBtmExtender(b.footerLine(1, "\n"), b.footerLine(2, "\n")))
	return b
}

// fromMargin starts every frame at the left margin, wherever an echoed ^C or
// any other key has left the cursor.
type fromMargin struct{ io.Writer }

func (w fromMargin) Write(frame []byte) (int, error) {
	n, err := w.Writer.Write(append([]byte{'\r'}, frame...))
	return max(0, n-1), err
}

// footerLine draws one line of the wrapped footer, if it has that many.
func (b *bars) footerLine(n int, end string) mpb.BarFillerFunc {
	return func(w io.Writer, stat decor.Statistics) (err error) {
		text, _ := b.footer.Load().(string)
		if lines := strings.Split(runewidth.Wrap(text, stat.AvailableWidth), "\n"); n < len(lines) {
			_, err = io.WriteString(w, lines[n]+end)
		}
		return err
	}
}

func (*bars) period() time.Duration { return 125 * time.Millisecond }

func (b *bars) draw(f frame) {
	if f.Waiting != "" {
		b.footer.Store("Waiting: " + oneLine(f.Waiting))
	} else {
		b.footer.Store(list(f.speed(), f.eta(), Sources(f.Received)))
	}
	if b.whole == nil {
		return
	}
	b.whole.set(f.Held, f.Size)
	if f.Placed+len(f.Pending) == 1 {
		return
	}
	for _, p := range f.Pending {
		if b.files[p.Path] == nil && p.Held > 0 && len(b.files) < b.room {
			b.files[p.Path] = b.add(p.Path, "─")
		}
		if file := b.files[p.Path]; file != nil {
			file.set(p.Held, p.Size)
		}
	}
}

func (b *bars) add(name, stroke string, options ...mpb.BarOption) *bar {
	name = oneLine(name)
	if over := runewidth.StringWidth(name) - b.nameWidth; over > 0 {
		name = runewidth.TruncateLeft(name, over+1, "…") // shards differ at the end
	}
	added := new(bar)
	added.text.Store("")
	style := mpb.BarStyle().Lbound("").Filler(stroke).Tip(stroke).Padding("·").Rbound("")
	added.Bar = b.container.New(steps, style, append(options,
		mpb.PrependDecorators(decor.Name(runewidth.FillRight(name, b.nameWidth))),
		mpb.AppendDecorators(decor.Any(func(decor.Statistics) string {
			text, _ := added.text.Load().(string)
			return text
		})))...)
	return added
}

func (b *bar) set(held, size int64) {
	b.text.Store(fmt.Sprintf("%3d%% %8s of %-8s", percent(held, size), Size(held), Size(size)))
	b.SetCurrent(min(steps-1, steps*held/max(size, 1)))
}

func (b *bars) note(text string) { fmt.Fprintln(b.container, Printable(text)) }

func (b *bars) planned(plan pull.Plan, size int64) {
	b.note(plannedLine(plan, size))
	for path := range b.files {
		b.placed(pull.File{Path: path})
	}
	if b.whole == nil {
		name := "Total"
		if len(plan.Files) == 1 {
			name = plan.Files[0].Path
		}
		b.whole = b.add(name, "━", mpb.BarPriority(1<<29))
	}
	b.whole.set(0, size)
}

func (b *bars) placed(f pull.File) {
	if file := b.files[f.Path]; file != nil {
		file.Abort(true)
		delete(b.files, f.Path)
	}
}

func (b *bars) done(r *pull.Result, f frame, took time.Duration) {
	for path := range b.files {
		b.placed(pull.File{Path: path})
	}
	if b.whole != nil {
		b.whole.Abort(true)
	}
	b.last.Abort(true)
	b.container.Wait()
	(&lines{w: b.out}).done(r, f, took)
}

func oneLine(text string) string { return strings.ReplaceAll(Printable(text), "\n", " ") }
