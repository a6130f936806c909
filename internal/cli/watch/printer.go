package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// These space the looks at the pipe: while it has a line in it, and otherwise.
const unreadPause, idlePause = 10 * time.Millisecond, time.Second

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

// Printer writes lines, and ends each one's hold when the reader has moved on.
//
// It puts one line at a time into a pipe. So a reader that has taken a line has finished with the one before, however much
// it buffers. Any other output counts as read at once.
type Printer struct {
	out    io.Writer
	pipe   *os.File // is out, if that is a pipe
	asJSON bool
	linger time.Duration
	lines  chan Line
}

// NewPrinter returns a printer whose holds last for linger beyond their reader's need. Run must follow.
func NewPrinter(out io.Writer, asJSON bool, linger time.Duration) *Printer {
	return &Printer{out: out, pipe: pipeOf(out), asJSON: asJSON, linger: linger, lines: make(chan Line)}
}

// Lines takes a line for Run to write, whenever the last has been read.
func (p *Printer) Lines() chan<- Line { return p.lines }

// Run serves until ctx ends or the reader has gone. The holds that are left end with the process.
func (p *Printer) Run(ctx context.Context) error {
	var inUse, written io.Closer
	for {
		waiting, err := unread(p.pipe)
		if err != nil {
			return err
		}
		if written != nil && !waiting {
			if done := inUse; done != nil {
				time.AfterFunc(p.linger, func() { _ = done.Close() }) // It was only locked.
			}
			inUse, written = written, nil
		}
		lines, pause := p.lines, idlePause
		if written != nil {
			lines, pause = nil, unreadPause
		}
		select {
		case line := <-lines:
			if err := p.write(line); err != nil {
				return err
			}
			written = line.Hold
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (p *Printer) write(line Line) error {
	if p.asJSON {
		return json.NewEncoder(p.out).Encode(line)
	}
	_, err := fmt.Fprintf(p.out, "%s\t%s\n", cmp.Or(line.Tag, line.Version), line.Path)
	return err
}
