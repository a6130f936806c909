package jobs

import (
	"math"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Job tracks a member's progress with one order, or with all of its own pulls of one release.
type Job struct {
	id           uint64
	files        map[string]*part // by path
	open         int              // files that are not sealed
	began, ended time.Time
	failed       bool
	why          string
	meter        Meter
}

type part struct {
	size, held int64
	sealed     bool
	waiting    string
	received   status.Bytes
}

// NewJob returns a job whose files are not known yet.
func NewJob(now time.Time, id uint64) *Job {
	return &Job{id: id, files: map[string]*part{}, began: now}
}

// Want adds files. A job that had ended starts again if any is new to it.
func (j *Job) Want(now time.Time, files []source.Entry) {
	for _, e := range files {
		if j.files[e.Path] == nil {
			j.files[e.Path] = &part{size: e.Key.Size}
			j.open++
		}
	}
	j.why = ""
	j.failed = false
	if j.open > 0 && !j.ended.IsZero() {
		j.began = now
		j.ended = time.Time{}
	}
}

// Wait says what holds up the whole job.
func (j *Job) Wait(reason string) { j.why = reason }

// Update takes the progress of one file.
func (j *Job) Update(now time.Time, f status.File) {
	p := j.files[f.Path]
	if p == nil {
		return
	}
	if p.sealed && f.Held > 0 && f.Held < p.size { // The copy was lost, and is being fetched again.
		p.sealed = false
		j.open++
		j.Want(now, nil)
	}
	if !p.sealed {
		p.held = min(f.Held, p.size)
		p.waiting = f.Waiting
		p.received = f.Received
	}
}

// Sealed says that a file is complete, verified and durable.
func (j *Job) Sealed(now time.Time, path string) {
	if p := j.files[path]; p != nil && !p.sealed {
		p.sealed = true
		p.held = p.size
		p.waiting = ""
		j.open--
		if j.open == 0 {
			j.ended = now
		}
	}
}

// Lose says that some file is no longer whole. Each must be sealed again.
func (j *Job) Lose(now time.Time) {
	for _, p := range j.files {
		p.sealed = false
	}
	j.open = len(j.files)
	j.Want(now, nil)
}

// Fail ends the job.
func (j *Job) Fail(now time.Time, why string) {
	j.failed = true
	j.why = why
	j.ended = now
}

// Describe returns the job's entry in the member's JobReport.
func (j *Job) Describe(now time.Time) wire.Job {
	d := wire.Job{ID: j.id}
	var waiting string
	for _, p := range j.files {
		d.Held += p.held
		d.Size += p.size
		d.Received = d.Received.Plus(p.received)
		waiting = max(waiting, p.waiting) // any, but always the same one
	}
	d.Held, d.Size = min(d.Held, wire.MaxProgress), min(d.Size, wire.MaxProgress)
	d.Why = Clip(j.why)
	if j.ended.IsZero() {
		if d.Why == "" {
			d.Why = Clip(waiting)
		}
		d.Elapsed = max(now.Sub(j.began), 0)
		d.Rate = j.meter.Read(now, d.Received.Total())
		return d
	}
	d.Phase = wire.Done
	d.Elapsed = max(j.ended.Sub(j.began), 0)
	d.Rest = max(now.Sub(j.ended), 0)
	if j.failed {
		d.Phase = wire.Failed
	}
	return d
}

// Meter turns readings of a counter, taken at any pace, into a recent rate.
type Meter struct {
	read, moved time.Time
	count       int64
	// bytes and seconds decay at the same rate, so their ratio is right from the second reading on.
	bytes, seconds float64
}

// Read takes a reading, and returns the rate a second.
func (m *Meter) Read(now time.Time, count int64) int64 {
	const memory = 2 * time.Second
	if elapsed := now.Sub(m.read); elapsed > 30*memory {
		*m = Meter{}
	} else if elapsed > 0 {
		fade := math.Exp(-elapsed.Seconds() / memory.Seconds())
		m.bytes = fade*m.bytes + float64(max(count-m.count, 0))
		m.seconds = fade*m.seconds + elapsed.Seconds()
	}
	if count != m.count {
		m.moved = now
	}
	// The decay alone would never bring the rate to zero.
	m.read = now
	m.count = count
	if m.seconds < memory.Seconds()/10 || now.Sub(m.moved) > 5*memory {
		return 0
	}
	return int64(m.bytes / m.seconds)
}
