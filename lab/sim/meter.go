package sim

import (
	"reflect"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/lab/floor"
)

// usage is what one machine has done with its link.
type usage struct {
	// sent and received count the bytes of pieces, to and from other machines.
	sent, received int64
	// windowBound sums the time for which its connections waited for
	// acknowledgements, with room on the links at both ends.
	windowBound time.Duration
	// recovered is when a throttle last ended, and sentBefore what the machine had sent by then. resumed is when it had
	// since sent what the origin link carries in half a second.
	recovered, resumed time.Duration
	sentBefore         int64
	coordinates        bool // as of the last sample
}

// meter records a run of one site, for Measure. It changes nothing in the run, and a nil meter records nothing.
type meter struct {
	// site is the run as package floor needs it. pulls are its requests, and files numbers its files.
	site  floor.Site
	pulls []*pull
	files map[source.Key]int
	// warm has the files that some machine had from the start.
	warm map[source.Key]bool

	messages     map[reflect.Type]int64
	resignations int
	samples      []sample
}

// sample is the state of a site at one moment. Its durations and bytes count from the start of the run.
type sample struct {
	at      time.Duration
	waiting int
	origin  time.Duration // for which the origin link has worked
	// machines are in the order of the site's.
	machines []machineSample
}

type machineSample struct {
	up, windowBound time.Duration
	received        int64
}

func newMeter(s Scenario) *meter {
	t := &meter{files: map[source.Key]int{}, warm: map[source.Key]bool{}, messages: map[reflect.Type]int64{}}
	site := s.Sites[0]
	for i, sizes := range s.Releases {
		for _, e := range newRelease(i, sizes).listing.Files {
			for node := range site.Nodes {
				if site.holds(node, i) {
					t.site.Copies = append(t.site.Copies, floor.Copy{Node: node, File: len(t.files)})
					t.warm[e.Key] = true
				}
			}
			t.files[e.Key] = len(t.site.Sizes)
			t.site.Sizes = append(t.site.Sizes, e.Key.Size)
		}
	}
	return t
}

// ask notes the start of a pull, and what its site lacks at that moment.
func (t *meter) ask(p *pull, spec Pull) {
	if t == nil {
		return
	}
	r := floor.Request{Node: spec.Node, Start: p.began, Urgent: spec.Urgent, SiteLacks: make([]int64, len(t.files))}
	for _, key := range p.lacks {
		r.Files = append(r.Files, t.files[key])
	}
	for key, file := range t.files {
		if !t.warm[key] {
			r.SiteLacks[file] = key.Size
			if b := p.machine.site.bills[key]; b != nil {
				r.SiteLacks[file] = max(0, key.Size-b.sent)
			}
		}
	}
	t.site.Requests = append(t.site.Requests, r)
	t.pulls = append(t.pulls, p)
}

// seal notes that a machine has a whole file.
func (t *meter) seal(m *machine, key source.Key) {
	if t != nil {
		node := slices.Index(m.site.machines, m)
		t.site.Copies = append(t.site.Copies, floor.Copy{Node: node, File: t.files[key], At: m.world.now})
	}
}

func (t *meter) count(w *world, m wire.Message) {
	if t != nil && w.waiting > 0 {
		t.messages[reflect.TypeOf(m)]++
	}
}

func (t *meter) sample(w *world) {
	if t == nil || len(t.pulls) == 0 {
		return
	}
	s := w.sites[0]
	now := sample{at: w.now, waiting: w.waiting, origin: s.hub.link.workedBy(w.now)}
	for _, m := range s.machines {
		u := &m.usage
		now.machines = append(now.machines, machineSample{m.up.workedBy(w.now), u.windowBound, u.received})
		if u.recovered > u.resumed && u.sent-u.sentBefore >= s.Origin/2 {
			u.resumed = w.now
		}
		if m.process != nil {
			coordinator, _ := m.process.core.Coordinator()
			if u.coordinates && coordinator != m.addr && !m.struck {
				t.resignations++
			}
			u.coordinates = coordinator == m.addr
		}
	}
	t.samples = append(t.samples, now)
}

// workedBy returns for how long the pipe has been carrying bytes.
func (p *pipe) workedBy(now time.Duration) time.Duration { return p.worked - max(0, p.busyUntil-now) }
