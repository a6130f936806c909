// Package progress shows how a pull is going: as bars on a terminal, as sparse
// lines elsewhere, or as JSON events for programs.
package progress

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// rateWindow is how far back the rate looks.
const rateWindow = 5 * time.Second

// meter adds up a pull's events. It has no clock and draws nothing.
type meter struct {
	plan    pull.Plan
	waiting string
	content map[source.Key]status.File
	placed  map[string]bool
	// received survives restarts of the daemon, whose counters start over.
	received status.Bytes
	samples  []sample
}

type sample struct {
	at       time.Time
	received int64
}

// frame is the state of a pull at one moment.
type frame struct {
	Held     int64        `json:"held"`
	Size     int64        `json:"size"`
	Received status.Bytes `json:"received"`
	// Rate is in bytes a second.
	Rate    int64  `json:"rate"`
	Waiting string `json:"waiting,omitempty"`
	Placed  int    `json:"placed"`
	// Pending lists the files that are not yet placed.
	Pending []pending `json:"pending"`
}

type pending struct {
	Path    string `json:"path"`
	Held    int64  `json:"held"`
	Size    int64  `json:"size"`
	Waiting string `json:"waiting,omitempty"`
}

func (m *meter) start(plan pull.Plan) {
	*m = meter{plan: plan, content: map[source.Key]status.File{}, placed: make(map[string]bool, len(plan.Files))}
}

func (m *meter) update(f status.File) {
	old := m.content[f.Key]
	m.content[f.Key] = f
	if f.Received.Total() < old.Received.Total() {
		old.Received = status.Bytes{}
	}
	m.received = m.received.Plus(f.Received.Since(old.Received))
}

func (m *meter) frame(now time.Time) frame {
	f := frame{Received: m.received, Rate: m.rate(now), Waiting: m.waiting, Placed: len(m.placed), Pending: make([]pending, 0, max(len(m.plan.Files)-len(m.placed), 0))}
	for _, e := range m.plan.Files {
		f.Size += e.Key.Size
		if m.placed[e.Path] {
			f.Held += e.Key.Size
			continue
		}
		c := m.content[e.Key]
		f.Held += c.Held
		f.Pending = append(f.Pending, pending{e.Path, c.Held, e.Key.Size, c.Waiting})
		// While other files move, one file's wait is not the pull's.
		if f.Waiting == "" && f.Rate == 0 {
			f.Waiting = c.Waiting
		}
	}
	return f
}

func (m *meter) rate(now time.Time) int64 {
	m.samples = append(m.samples, sample{now, m.received.Total()})
	for len(m.samples) > 2 && now.Sub(m.samples[1].at) >= rateWindow {
		m.samples = m.samples[1:]
	}
	oldest := m.samples[0]
	if !now.After(oldest.at) {
		return 0
	}
	return int64(float64(m.received.Total()-oldest.received) / now.Sub(oldest.at).Seconds())
}
