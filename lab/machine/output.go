package machine

import (
	"bytes"
	"encoding/json"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/history"
)

// outputLimit is how much of the end of a process's messages is kept.
const outputLimit = 2000

// An event is one line of `kettle pull --json`, as far as the lab reads it.
type event struct {
	Event    string       `json:"event"`
	Held     int64        `json:"held"`
	Size     int64        `json:"size"`
	Received status.Bytes `json:"received"`
	Path     string       `json:"path"`
	ID       string       `json:"id"`
}

// output takes in what a pull prints. Lines that are no events are ignored.
type output struct {
	heard   func(event)
	partial []byte
	errors  tail
}

func (o *output) Write(data []byte) (int, error) {
	o.partial = append(o.partial, data...)
	for {
		line, rest, whole := bytes.Cut(o.partial, []byte("\n"))
		if !whole {
			return len(data), nil
		}
		var e event
		if json.Unmarshal(line, &e) == nil {
			o.heard(e)
		}
		o.partial = rest
	}
}

// A tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(data []byte) (int, error) {
	*t = append(*t, data...)
	*t = (*t)[max(0, len(*t)-outputLimit):]
	return len(data), nil
}

func (t *tail) String() string { return string(bytes.TrimSpace(*t)) }

// Progress is how far a machine's pulls have come, by their own account.
type Progress struct {
	// Have counts bytes that have arrived, durable or not.
	Have     int64
	Received status.Bytes
	// Started and Complete count pulls.
	Started, Complete int
}

func (m *Machine) hear(p *pull, e event) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch e.Event {
	case "progress":
		received := e.Received.Origin + e.Received.Site + e.Received.Remote
		p.progress = Progress{Have: min(max(e.Held, received), e.Size), Received: e.Received}
		if len(p.Held) == 0 || p.Held[len(p.Held)-1].Bytes != e.Held {
			p.Held = append(p.Held, history.Held{At: m.lab.Now(), Bytes: e.Held})
		}
	case "file":
		p.paths.ids[e.Path] = e.ID
	case "done":
		p.ID = e.ID
	}
}

// Progress sums the machine's pulls, but for those that a fault has killed.
func (m *Machine) Progress() (sum Progress) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.pulls {
		if p.Ending == history.Killed {
			continue
		}
		sum.Started++
		if p.Complete() {
			sum.Complete++
			sum.Have += p.Wanted[0].Size()
		} else {
			sum.Have += p.progress.Have
		}
		sum.Received.Origin += p.progress.Received.Origin
		sum.Received.Site += p.progress.Received.Site
		sum.Received.Remote += p.progress.Received.Remote
	}
	return sum
}
