package sim

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/source"
)

// faults is how far the scenario has come.
type faults struct {
	pending []Fault // those whose site has not come far enough
	awaited int     // the pulls, faults and mendings that are sure to come
	last    time.Duration
}

// await plans something that the run must not end before.
func (w *world) await(d time.Duration, do func()) {
	w.faults.awaited++
	w.after(d, func() {
		w.faults.awaited, w.faults.last = w.faults.awaited-1, w.now
		do()
	})
}

// enter notes that a site has a piece.
func (w *world) enter(s *place, key source.Key, piece int) {
	if entered := s.bill(key).entered; !entered.Test(uint(piece)) {
		entered.Set(uint(piece))
		s.taken += key.Layout().Length(piece)
		w.trigger(s, float64(s.taken)/float64(w.size()))
	}
}

// size returns the bytes of all releases.
func (w *world) size() (total int64) {
	for _, r := range w.releases {
		total += r.size
	}
	return total
}

func (w *world) trigger(s *place, progress float64) {
	w.start(s, func(f Fault) bool { return !f.InRepair && f.Progress <= progress })
}

func (w *world) triggerRepair(s *place) { w.start(s, func(f Fault) bool { return f.InRepair }) }

// start sets off those of a site's pending faults that are ready.
func (w *world) start(s *place, ready func(Fault) bool) {
	w.faults.pending = slices.DeleteFunc(w.faults.pending, func(f Fault) bool {
		due := f.Site == s.index && ready(f)
		if due {
			w.await(f.Delay, func() { w.strike(s, f) })
		}
		return due
	})
}

func (w *world) strike(s *place, f Fault) {
	switch f.Kind {
	case HubErrors, HubThrottles, HubStalls, HubDown, IgnoreRange, WrongBytes:
		w.say("FAULT", "%s in site %s", f.Kind, s.name)
		s.hub.faults[f.Kind]++
		w.mend(f, s.name, func() { s.hub.faults[f.Kind]-- })
	case FlipBit:
		s.hub.faults[FlipBit]++
	case Isolate:
		w.say("FAULT", "%s site %s", f.Kind, s.name)
		w.mend(f, s.name, w.cut(func(from, to *machine) bool { return (from.site == s) != (to.site == s) }))
	case Shatter:
		w.shatter(s, f)
	case Destroy:
		w.destroy(s, w.aim(s, f))
	case Split, Mute, Deafen, Sever:
		w.divide(s, f, w.aim(s, f))
	default:
		for _, m := range w.aim(s, f) {
			w.harm(m, f)
		}
	}
}

// mend plans the end of a fault.
func (w *world) mend(f Fault, whom string, undo func()) {
	if f.For == Forever {
		return
	}
	w.await(f.For, func() {
		w.say("MEND", "%s %s", f.Kind, whom)
		undo()
	})
}

func (w *world) harm(m *machine, f Fault) {
	w.say("FAULT", "%s %s", f.Kind, m.name)
	switch p := m.process; f.Kind {
	case Rot:
		m.rot()
	case ThrottleToken:
		m.site.hub.throttled[m.credential] = max(m.site.hub.throttled[m.credential], w.now+f.For)
		w.mend(f, m.name, func() {})
	case CutFromHub:
		m.hubCuts++
		w.mend(f, m.name, func() { m.hubCuts-- })
	case Throttle, SlowUpload:
		w.throttle(m, f)
	case Pause:
		if p != nil {
			p.pauses++
			w.mend(f, m.name, p.resume)
		}
	default:
		if m.stop(f.Kind); f.Kind == Wipe {
			m.wipe()
			m.restore(f.Backup)
		}
		if m == m.site.machines[0] && f.For == Forever {
			f.For = 2 * w.SplitWait
		}
		m.downs++
		w.mend(f, m.name, func() {
			m.downs--
			m.boot()
		})
	}
}

func (w *world) throttle(m *machine, f Fault) {
	pipes, rate := []*pipe{&m.up, &m.down}, cmp.Or(f.Rate, crawl)
	if f.Kind == SlowUpload {
		pipes = pipes[:1]
	}
	for _, pipe := range pipes {
		pipe.throttles = append(pipe.throttles, rate)
	}
	w.mend(f, m.name, func() {
		for _, pipe := range pipes {
			i := slices.Index(pipe.throttles, rate)
			pipe.throttles = slices.Delete(pipe.throttles, i, i+1)
		}
		m.usage.recovered, m.usage.sentBefore = w.now, m.usage.sent
	})
}

// cut starts losing packets, and returns the way to stop.
func (w *world) cut(loses func(from, to *machine) bool) (heal func()) {
	n, c := &w.network, &cut{loses}
	n.cuts = append(n.cuts, c)
	return func() { n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == c }) }
}

func (w *world) divide(s *place, f Fault, victims []*machine) {
	var names []string
	among := map[*machine]bool{}
	for _, m := range victims {
		names, among[m] = append(names, m.name), true
	}
	running := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.process == nil })
	if 2*len(victims) >= len(running) { // It may be the rest who are given up.
		victims = s.machines
	}
	for _, m := range victims {
		m.life.cuts++
	}
	whom, coordinator := strings.Join(names, ","), s.coordinator()
	w.say("FAULT", "%s %s", f.Kind, whom)
	heal := w.cut(func(from, to *machine) bool {
		switch f.Kind {
		case Mute:
			return among[from] && !among[to]
		case Deafen:
			return among[to] && !among[from]
		case Sever:
			return (among[from] && to == coordinator) || (among[to] && from == coordinator)
		default:
			return among[from] != among[to]
		}
	})
	rift := s.openRift(w.now)
	w.mend(f, whom, func() {
		heal()
		rift.healed = w.now
		for _, m := range victims {
			m.life.cuts--
		}
	})
}

// aim chooses a fault's victims.
func (w *world) aim(s *place, f Fault) (victims []*machine) {
	for _, node := range f.Victims {
		victims = append(victims, s.machines[node])
	}
	if victims == nil {
		victims = w.drawVictims(s, f)
	}
	for _, m := range victims {
		m.struck = true
	}
	return victims
}

// drawVictims chooses a fault's victims by their role.
func (w *world) drawVictims(s *place, f Fault) []*machine {
	coordinator := s.coordinator()
	rank := func(m *machine) uint64 {
		switch {
		case f.Aim == Coordinator && m == coordinator, f.Aim == Seed && slices.Contains(s.seeds, m.addr):
			return 0
		case f.Aim == Holder && slices.ContainsFunc(m.disk.files, func(f *file) bool { return f.sealed }):
			return 0
		case m.process == nil:
		case f.Aim == Coordinator, f.Aim == Successor && m != coordinator:
			return membership.Rank(m.addr)
		case f.Aim == Fetcher && len(m.process.fetches) > 0, f.Aim == Taker && m.process.takes():
			return 0
		case f.Aim == Taker && !m.heldFirst():
			return 1
		}
		return 1<<64 - 1
	}
	victims := slices.Clone(s.machines)
	w.rand.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	slices.SortStableFunc(victims, func(a, b *machine) int { return cmp.Compare(rank(a), rank(b)) })
	return victims[:f.Count]
}

// heldFirst reports whether a machine had the releases from the start.
func (m *machine) heldFirst() bool {
	return slices.Contains(m.site.machines[m.site.Nodes-m.site.Holders:], m)
}

// takes reports whether the hub or one of the first holders is sending to a process.
func (p *process) takes() bool {
	return len(p.fetches) > 0 || slices.ContainsFunc(p.links, func(l *link) bool {
		return l.other != nil && l.other.uploading && l.peer.heldFirst()
	})
}

// coordinator returns the machine with the largest following, or nil.
func (s *place) coordinator() (coordinator *machine) {
	most := 0
	for _, m := range s.machines {
		if m.process == nil {
			continue
		}
		if view := m.process.core.View(); view.Coordinator == m.addr && view.Members > most {
			coordinator, most = m, view.Members
		}
	}
	return coordinator
}

// flaw returns what is wrong with the piece that the hub has just sent, if anything.
func (w *world) flaw(s *place, key source.Key) uint8 {
	if s.hub.faults[WrongBytes] > 0 {
		return math.MaxUint8
	}
	if s.hub.faults[FlipBit] == 0 {
		return 0
	}
	s.hub.faults[FlipBit]--
	s.hub.flaws++
	w.say("FAULT", "%s in %s for site %s", FlipBit, fileName(key), s.name)
	return s.hub.flaws
}
