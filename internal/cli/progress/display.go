package progress

import (
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// view is one way of showing a pull. Its methods are never called concurrently.
type view interface {
	// period is the time between calls of draw.
	period() time.Duration
	draw(frame)
	note(text string)
	planned(plan pull.Plan, size int64)
	placed(pull.File)
	// done is the last call, with a nil result if the pull failed.
	done(r *pull.Result, f frame, took time.Duration)
}

// Display is a pull.Observer that shows what it hears. It must be ended with
// either Succeed or Close.
type Display struct {
	began   time.Time
	stop    chan struct{}
	drawing sync.WaitGroup

	mu    sync.Mutex // guards the rest
	meter meter
	view  view
}

// ForPeople returns a display of bars if w is a terminal, and otherwise of lines.
func ForPeople(w io.Writer) *Display {
	if f, width, height := terminal(w); f != nil {
		return start(newBars(f, width, height))
	}
	return start(&lines{w: w})
}

// terminal returns w and its size if it can be drawn on, and otherwise nil.
func terminal(w io.Writer) (_ *os.File, width, height int) {
	if f, ok := w.(*os.File); ok && os.Getenv("TERM") != "dumb" {
		if width, height, err := term.GetSize(int(f.Fd())); err == nil && width > 0 {
			return f, width, height
		}
	}
	return nil, 0, 0
}

// ForPrograms returns a display that writes one JSON event a line.
func ForPrograms(w io.Writer) *Display { return start(&events{w: w}) }

func start(v view) *Display {
	d := &Display{began: time.Now(), stop: make(chan struct{}), view: v}
	d.drawing.Go(func() {
		tick := time.NewTicker(v.period())
		defer tick.Stop()
		for {
			select {
			case <-d.stop:
				return
			case <-tick.C:
				d.mu.Lock()
				v.draw(d.meter.frame(time.Now()))
				d.mu.Unlock()
			}
		}
	})
	return d
}

// Waiting implements pull.Observer.
func (d *Display) Waiting(reason string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.meter.waiting = reason
}

// Note implements pull.Observer.
func (d *Display) Note(text string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.view.note(text)
}

// Planned implements pull.Observer.
func (d *Display) Planned(plan pull.Plan) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.meter.start(plan)
	d.view.planned(plan, d.meter.frame(time.Now()).Size)
}

// Progress implements pull.Observer.
func (d *Display) Progress(f status.File) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.meter.update(f)
}

// Placed implements pull.Observer.
func (d *Display) Placed(f pull.File) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.meter.placed[f.Path] = true
	d.view.placed(f)
}

// Stuck reports whether the pull has received nothing lately, and says that it is waiting for something.
func (d *Display) Stuck() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.meter.frame(time.Now())
	return f.Rate == 0 && f.Waiting != ""
}

// Succeed ends the display of a finished pull.
func (d *Display) Succeed(r pull.Result) { d.end(&r) }

// Close ends the display without a result, and says what the pull lacks and why.
func (d *Display) Close() (lacking string) { return d.end(nil).lacking() }

// CloseWait is Close for a command that moves no files. It returns the last reason for waiting, if there was one.
func (d *Display) CloseWait() (reason string) { return d.end(nil).Waiting }

func (d *Display) end(r *pull.Result) frame {
	close(d.stop)
	d.drawing.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.meter.frame(time.Now())
	d.view.done(r, f, time.Since(d.began))
	return f
}
