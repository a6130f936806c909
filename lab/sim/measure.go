package sim

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/lab/floor"
)

// Figures say how close a run of one site came to its floors.
type Figures struct {
	Result
	// Pulls are the finished pulls of the machines that no fault touched, in rising order of wait over floor.
	Pulls []Timed
	// Mute counts the machines on ordinary links that asked, met no fault, and sent under floor.MuteShare of what they
	// received.
	Mute int
	// Origin is what the hub sent, over the size of all releases.
	Origin float64
	// RackCopies is the most that entered any rack, over the size of the files that its machines asked for.
	RackCopies float64
	// Dropped is the share that was lost, of the bytes of pieces that were sent over links that drop.
	Dropped float64
	// Resignations counts the coordinators that gave way after the first pull, though no fault touched them.
	Resignations int
	// Messages is how many were sent while pulls were waiting, for each piece that a machine asked for.
	Messages float64
	// Resumed is the longest that a machine took to upload again after its link recovered, or Forever.
	Resumed time.Duration

	world *world
}

// Timed is one pull's wait and its floor.
type Timed struct {
	Wait, Floor time.Duration
	By          floor.Term
	Urgent      bool
	pull        *pull
}

// Ratio returns the wait over the floor.
func (t Timed) Ratio() float64 { return t.Wait.Seconds() / t.Floor.Seconds() }

// A floor under shortFloor is allowed startTime on top, for the lookup and for the first piece to reach everyone.
const (
	shortFloor = 10 * time.Second
	startTime  = 2 * time.Second
)

// Charged returns the wait over the floor, less what a short floor is allowed on top.
func (t Timed) Charged() float64 {
	if t.Floor < shortFloor && t.Wait > t.Floor {
		t.Wait = max(t.Floor, t.Wait-startTime)
	}
	return t.Ratio()
}

// Measure runs a scenario of one site as Run does, and compares each wait with its floor.
func Measure(s Scenario, trace io.Writer) Figures {
	w := newWorld(s, trace)
	w.meter = newMeter(s)
	f := Figures{Result: w.run(), world: w, Resignations: w.meter.resignations, Pulls: w.timePulls()}
	f.Origin = float64(f.OriginBytes) / float64(w.size())
	f.RackCopies = w.sites[0].rackCopies()
	f.Dropped = float64(w.network.dropped) / float64(max(1, w.network.offered))

	var messages int64
	for _, count := range w.meter.messages {
		messages += count
	}
	f.Messages = float64(messages) / float64(s.Transfers())

	for _, m := range w.machines {
		if m.mute() {
			f.Mute++
		}
		if u := m.usage; u.recovered > u.resumed {
			f.Resumed = Forever
		} else {
			f.Resumed = max(f.Resumed, u.resumed-u.recovered)
		}
	}
	return f
}

// timePulls works out the floors as if the machines that a fault touched had never been there.
func (w *world) timePulls() (timed []Timed) {
	site := w.meter.site
	site.Origin, site.Requests = w.Sites[0].Origin, nil
	for _, m := range w.machines {
		up := m.up.rate
		if m.struck {
			up = 1 // since zero would mean unlimited
		}
		site.Up, site.Down = append(site.Up, up), append(site.Down, m.down.rate)
	}
	for _, r := range w.sites[0].racks {
		site.Racks = append(site.Racks, r.Rack)
	}
	for i, p := range w.meter.pulls {
		if r := w.meter.site.Requests[i]; p.ended > 0 && !p.machine.struck {
			r.End = p.ended
			site.Requests = append(site.Requests, r)
			timed = append(timed, Timed{Wait: p.ended - p.began, Urgent: r.Urgent, pull: p})
		}
	}
	for i, terms := range site.Floors() {
		timed[i].Floor, timed[i].By = terms.Longest()
	}
	slices.SortStableFunc(timed, func(a, b Timed) int { return cmp.Compare(a.Ratio(), b.Ratio()) })
	return timed
}

// ordinary reports whether a machine has its site's usual uplink, and no fault has touched it.
func (m *machine) ordinary() bool { return !m.struck && m.up.rate == m.site.Link }

func (m *machine) mute() bool {
	return m.ordinary() && float64(m.usage.sent) < floor.MuteShare*float64(m.usage.received)
}

// Worst returns the pull with the highest wait over floor. It is empty if none finished.
func (f Figures) Worst() Timed { return f.quantile(len(f.Pulls) - 1) }

// WorstCharged returns the pull that is charged most. It is empty if none finished.
func (f Figures) WorstCharged() (worst Timed) {
	for i, p := range f.Pulls {
		if i == 0 || p.Charged() > worst.Charged() {
			worst = p
		}
	}
	return worst
}

// Median returns the pull in the middle.
func (f Figures) Median() Timed { return f.quantile(len(f.Pulls) / 2) }

func (f Figures) quantile(i int) Timed {
	if len(f.Pulls) == 0 {
		return Timed{}
	}
	return f.Pulls[i]
}

// MeanOverLast returns the mean wait over the longest.
func (f Figures) MeanOverLast() float64 {
	var sum, last time.Duration
	for _, p := range f.Pulls {
		sum, last = sum+p.Wait, max(last, p.Wait)
	}
	return sum.Seconds() / float64(len(f.Pulls)) / last.Seconds()
}
