// Package timeline shows where a fleet's time goes. Each machine records one pull beside its own
// processor, link and disk, and [Table] sums the records up.
package timeline

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os/exec"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// interval is the time between samples. A pull reports its progress as often.
const interval = 250 * time.Millisecond

// A Record is one pull on one machine. Its times are seconds since the pull started.
type Record struct {
	Name string
	Exit int
	// Listed is when the pull knew its files, or 0 if it never did.
	Listed float64
	Ended  float64
	// Samples start at time 0, and end at Ended.
	Samples []Sample
}

// A Sample is the state of the pull and of its machine at one time.
type Sample struct {
	At float64
	// Arrived is the share of the release that the machine has, durable or not.
	Arrived float64
	// Waiting is the pull's own account of what holds it up.
	Waiting string `json:",omitempty"`
	Counters
}

// A recorder takes a pull's events and the samples on different goroutines.
type recorder struct {
	mu      sync.Mutex
	start   time.Time
	record  Record
	arrived float64
	waiting string
}

// Run records pull, which must print the events of `kettle pull --json`. The machine's link is the interface named device.
func Run(ctx context.Context, name, device string, pull *exec.Cmd) (Record, error) {
	events, err := pull.StdoutPipe()
	if err != nil {
		return Record{}, err
	}
	r := &recorder{start: time.Now(), record: Record{Name: name}}
	if err := r.sample(device); err != nil {
		return Record{}, err
	}
	if err := pull.Start(); err != nil {
		return Record{}, err
	}
	ended := make(chan struct{})
	go func() {
		r.listen(events)
		_ = pull.Wait() // The record has the exit code.
		close(ended)
	}()
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var trouble error
	for {
		select {
		case <-ticker.C:
			trouble = errors.Join(trouble, r.sample(device))
		case <-ended:
			trouble = errors.Join(trouble, r.sample(device), ctx.Err())
			r.record.Exit, r.record.Ended = pull.ProcessState.ExitCode(), r.record.Samples[len(r.record.Samples)-1].At
			return r.record, trouble
		}
	}
}

func (r *recorder) sample(device string) error {
	counters, err := readCounters(device)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Samples = append(r.record.Samples, Sample{At: r.now(), Arrived: r.arrived, Waiting: r.waiting, Counters: counters})
	return err
}

func (r *recorder) now() float64 { return time.Since(r.start).Round(time.Millisecond).Seconds() }

func (r *recorder) listen(events io.Reader) {
	lines := bufio.NewReader(events)
	for {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		var e struct {
			Event, Waiting string
			Held, Size     int64
			Received       status.Bytes
		}
		if json.Unmarshal(line, &e) != nil {
			continue
		}
		r.mu.Lock()
		switch e.Event {
		case "plan":
			r.record.Listed = r.now()
		case "progress":
			arrived := max(e.Held, e.Received.Origin+e.Received.Site+e.Received.Remote)
			r.arrived, r.waiting = min(1, float64(arrived)/float64(max(1, e.Size))), e.Waiting
		}
		r.mu.Unlock()
	}
}
