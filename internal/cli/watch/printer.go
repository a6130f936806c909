package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// These space the looks at the pipe: while it has a line in it, and otherwise.
const unreadPause, idlePause = 10 * time.Millisecond, time.Second

// stuckAfter is how many downloads must fail in a row, with no folder released in between, for the reader to count as stuck.
// The first may have lacked room that the follower has freed since.
const stuckAfter = 2

// Line is one version.
type Line struct {
	// Version is the commit, as `kettle ls` shows it.
	Version string        `json:"version"`
	Tag     string        `json:"tag,omitempty"`
	ID      manifest.Hash `json:"id,omitzero"`
	Path    string        `json:"path"`
	// Hold keeps the folder until it is closed.
	Hold io.Closer `json:"-"`
}

// Failure is a line that tells a library why its program cannot have the next version.
type Failure struct {
	Message string `json:"error"`
	// Code is the exit code that a pull would have had.
	Code int `json:"code"`
}

// Options say how a Printer writes.
type Options struct {
	JSON bool
	// Skip lets a line replace an earlier one that has not been read.
	Skip bool
	// Linger is how long a hold lasts after the next line has been read.
	Linger time.Duration
}

// Printer writes lines, and ends each one's hold when the reader has moved on.
//
// It puts one line at a time into a pipe. So a reader that has taken a line has finished with the one before, however much
// it buffers, and a line that is out of date can be taken back. Any other output counts as read at once.
type Printer struct {
	options Options
	out     io.Writer
	pipe    *os.File // is out, if that is a pipe
	lines   chan Line

	mu sync.Mutex // guards the rest, and the pipe
	// text is what was written and may still be in the pipe, or nil. It spells offered, or a Failure if offered is zero.
	text    []byte
	offered Line
	// inUse is the version that the reader took last.
	inUse Line
	// freed is when the last hold was released, or will be. Failures counts the downloads that began later, and failed.
	freed    time.Time
	failures int
}

// NewPrinter returns a printer. Run must follow.
func NewPrinter(out io.Writer, options Options) *Printer {
	return &Printer{options: options, out: out, pipe: pipeOf(out), lines: make(chan Line)}
}

// Lines takes a line for Run to write, whenever the last has been read or may be replaced.
func (p *Printer) Lines() chan<- Line { return p.lines }

// Run serves until ctx ends or the reader has gone. The holds that are left end with the process.
func (p *Printer) Run(ctx context.Context) error {
	var next Line
	for {
		lines, pause, err := p.step(&next)
		if err != nil {
			return err
		}
		select {
		case next = <-lines:
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// step writes and clears the next line, if there is one and the pipe can be emptied. It returns what to wait for.
func (p *Printer) step(next *Line) (lines <-chan Line, pause time.Duration, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err = p.noteRead(); err == nil && next.Hold != nil && (p.text == nil || p.retract()) {
		err, *next = p.offer(*next), Line{}
	}
	switch mustBeRead := p.offered.Hold != nil && !p.options.Skip; {
	case next.Hold != nil, mustBeRead:
		return nil, unreadPause, err
	case p.text != nil:
		return p.lines, unreadPause, err
	}
	return p.lines, idlePause, err
}

// noteRead finds out whether the reader has taken what was written, and if so lets go of the version before.
func (p *Printer) noteRead() error {
	left, err := unread(p.pipe)
	if err != nil || left > 0 {
		return err
	}
	if p.offered.Hold != nil {
		p.release(p.inUse, p.options.Linger)
		p.inUse = p.offered
	}
	p.text, p.offered = nil, Line{}
	return nil
}

// retract takes back what was written, and reports whether it could.
func (p *Printer) retract() bool {
	if !takeBack(p.pipe, p.text) {
		return false
	}
	p.release(p.offered, 0)
	p.text, p.offered = nil, Line{}
	return true
}

func (p *Printer) release(line Line, after time.Duration) {
	if line.Hold == nil {
		return
	}
	time.AfterFunc(after, func() { _ = line.Hold.Close() }) // It was only locked.
	if at := time.Now().Add(after); at.After(p.freed) {
		p.freed = at
	}
	p.failures = 0
}

// offer writes a line into an empty pipe.
func (p *Printer) offer(line Line) error {
	p.failures = 0
	if line.Tag == p.inUse.Tag && line.Path == p.inUse.Path { // What came in between was taken back.
		p.release(line, 0)
		return nil
	}
	p.offered = line
	if p.options.JSON {
		return p.writeJSON(line)
	}
	return p.write(fmt.Appendf(nil, "%s\t%s\n", cmp.Or(line.Tag, line.Version), line.Path))
}

func (p *Printer) writeJSON(value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return p.write(append(text, '\n'))
}

func (p *Printer) write(text []byte) error {
	p.text = text
	_, err := p.out.Write(text)
	return err
}

// Withdraw takes back the line of a tag if nothing of it has been read, and reports whether it did.
func (p *Printer) Withdraw(tag string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.offered.Hold != nil && p.offered.Tag == tag && p.retract()
}

// Stuck notes that a download, begun at some time, has failed. It reports whether the reader is stuck: it has no line
// to read, and nothing that this watcher is going to release would help.
func (p *Printer) Stuck(began time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.noteRead() == nil && p.offered.Hold == nil && began.After(p.freed) { // Run reports an error.
		p.failures++
	}
	return p.failures >= stuckAfter
}

// Lingers reports whether the reader has no line to read, while a folder that it has finished with is still held.
func (p *Printer) Lingers() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.noteRead() == nil && p.offered.Hold == nil && time.Now().Before(p.freed)
}

// Fail writes a failure, unless the pipe has a line already. A version that arrives later replaces the failure.
func (p *Printer) Fail(f Failure) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.text == nil {
		_ = p.writeJSON(f) // Run notices a reader that has gone.
	}
}

// Recover forgets the failures, and takes back one that has not been read.
func (p *Printer) Recover() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failures = 0; p.text != nil && p.offered.Hold == nil {
		p.retract()
	}
}
