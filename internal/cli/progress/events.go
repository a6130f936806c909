package progress

import (
	"bytes"
	"encoding/json"
	"io"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
)

// events is the view for programs. docs/reference/cli.md describes its output.
type events struct {
	w io.Writer
	// last is the latest progress event, which is not repeated.
	last []byte
}

// event starts every line.
type event struct {
	Event string `json:"event"`
}

func (*events) period() time.Duration { return 250 * time.Millisecond }

func (e *events) draw(f frame) {
	line := encode(struct {
		event
		frame
	}{event{"progress"}, f})
	if !bytes.Equal(line, e.last) {
		e.last = line
		e.write(line)
	}
}

func (e *events) note(text string) {
	e.write(encode(struct {
		event
		Message string `json:"message"`
	}{event{"note"}, text}))
}

func (e *events) planned(plan pull.Plan, size int64) {
	e.write(encode(struct {
		event
		Commit     string `json:"commit,omitempty"`
		Remembered bool   `json:"remembered,omitempty"`
		Files      int    `json:"files"`
		Size       int64  `json:"size"`
	}{event{"plan"}, plan.Commit, plan.Remembered, len(plan.Files), size}))
}

func (e *events) placed(f pull.File) {
	e.write(encode(struct {
		event
		pull.File
	}{event{"file"}, f}))
}

func (e *events) done(r *pull.Result, f frame, took time.Duration) {
	e.draw(f)
	if r != nil {
		e.write(encode(struct {
			event
			pull.Result
			Seconds float64 `json:"seconds"`
		}{event{"done"}, *r, took.Seconds()}))
	}
}

// WriteError writes the event that ends the JSON output of a failed pull.
func WriteError(w io.Writer, kind errcode.Kind, message string, exitCode int) {
	(&events{w: w}).write(encode(struct {
		event
		Kind    errcode.Kind `json:"kind,omitempty"`
		Message string       `json:"message"`
		Exit    int          `json:"exit"`
	}{event{"error"}, kind, message, exitCode}))
}

// write ignores errors: the exit code, not the display, carries the outcome.
func (e *events) write(line []byte) { _, _ = e.w.Write(line) }

func encode(v any) []byte {
	line, _ := json.Marshal(v) // events hold only strings, finite numbers and hashes
	return append(line, '\n')
}
