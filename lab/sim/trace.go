package sim

import (
	"fmt"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// say adds a line to the trace.
func (w *world) say(who, format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%8.3f %-5s %s\n", w.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

func (w *world) nameOf(addr wire.Addr) string {
	if m := w.network.machines[addr]; m != nil {
		return m.name
	}
	return "nobody"
}

func (p *process) traceCoordinator() {
	if now := p.core.View().Coordinator; now != p.follows {
		p.follows = now
		p.world.say(p.name, "follows %s", p.world.nameOf(now))
	}
}

// observe counts a message, and traces those that decide something.
func (w *world) observe(l *link, m wire.Message) {
	w.meter.count(w, m)
	if l.purpose == wire.ForPieces {
		return
	}
	w.result.count(m)
	if w.waiting > 0 {
		w.result.CoordinatorMessages++
	}
	if w.trace == nil {
		return
	}
	from, to := l.owner.name, l.peer.name
	switch m := m.(type) {
	case *wire.Lease:
		w.say(from, "leases %s: %s", to, w.describe(m))
	case *wire.Revoke:
		w.say(from, "revokes #%04x from %s", uint16(m.ID), to)
	case *wire.Plan:
		var parents []string
		for _, addr := range m.Parents {
			parents = append(parents, w.nameOf(addr))
		}
		w.say(from, "plans for %s: parents %v, depth %d, to confirm: %v", to, parents, m.Depth, m.Confirm)
	case *wire.Pause:
		w.say(from, "pauses release %d at %s for %v", m.Release, to, m.For)
	case *wire.PlanFailing:
		w.say(from, "says that its plan is failing; trouble %d, laggard %s, rate %d", m.Trouble, w.nameOf(m.Laggard), m.Rate)
	case *wire.Notice:
		w.say(from, "tells %s of %s: %q", to, fileName(m.Key), m.Waiting)
	case *wire.Heartbeat:
		for _, addr := range m.Gone {
			if from == to {
				w.say(from, "gives up %s", w.nameOf(addr))
			}
		}
	case *wire.Report:
		if verdict := m.Uplink; verdict.Slow != l.owner.uplink.Slow || verdict.Proven != l.owner.uplink.Proven {
			l.owner.uplink = verdict
			w.say(from, "reports its uplink as %+v", verdict)
		}
		for _, ret := range m.Returns {
			w.say(from, "returns #%04x to %s: %d bytes, %d wasted, problem: %v", uint16(ret.ID), to, ret.Bytes, ret.Wasted, ret.Problem)
		}
	}
}

func (w *world) describe(l *wire.Lease) string {
	text := fmt.Sprintf("#%04x %s pieces %d-%d", uint16(l.ID), fileName(l.Key), l.First, l.First+l.Count-1)
	if l.Site != "" {
		text += " from " + w.nameOf(l.From)
	}
	if l.Lent {
		text += ", for another site"
	}
	if l.Audit {
		text += ", to audit"
	}
	return text
}
