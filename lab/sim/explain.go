package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"text/tabwriter"
	"time"
)

// Explain writes where a run's time went: how busy the links were from moment to moment, which machines waited
// longest or sent least, and which messages were sent.
func (f Figures) Explain(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	f.explainLinks(table)
	f.explainMachines(table)
	f.explainMessages(table)
	return table.Flush()
}

// explainLinks divides the time in which the judged pulls waited into equal steps.
func (f Figures) explainLinks(out io.Writer) {
	const steps = 24
	var end time.Duration
	for _, p := range f.Pulls {
		end = max(end, p.pull.ended)
	}
	w := f.world
	samples := slices.DeleteFunc(slices.Clone(w.meter.samples), func(s sample) bool { return s.at > end+watchPause })
	fmt.Fprintln(out, "\nHow busy the links were. Uplinks and bytes are those of healthy machines on ordinary links.")
	fmt.Fprintln(out, "An uplink is idle under 10%. Window-bound is how many of its connections only wait for acks.")
	fmt.Fprintln(out,
		"until s\twaiting\torigin\tholder\tuplinks: mean\tidle\twindow-bound\tMB received: least\tmedian\tmost\t")
	stride := len(samples)/steps + 1
	for i := 0; i < len(samples)-1; i += stride {
		from, to := samples[i], samples[min(i+stride, len(samples)-1)]
		share := func(d time.Duration) float64 { return d.Seconds() / (to.at - from.at).Seconds() }
		var holder, busy, bound float64
		var received []int64
		idle := 0
		for node, m := range w.machines {
			before, after := from.machines[node], to.machines[node]
			switch up := share(after.up - before.up); {
			case m.heldFirst():
				holder += up / float64(m.site.Holders)
			case m.ordinary():
				busy += up
				bound += share(after.windowBound - before.windowBound)
				received = append(received, after.received/1e6)
				if up < 0.1 {
					idle++
				}
			}
		}
		if n := len(received); n > 0 {
			slices.Sort(received)
			fmt.Fprintf(out, "%.1f\t%d\t%.0f%%\t%.0f%%\t%.0f%%\t%d\t%.2f\t%d\t%d\t%d\t\n", to.at.Seconds(), to.waiting,
				100*share(to.origin-from.origin), 100*holder, 100*busy/float64(n), idle, bound/float64(n),
				received[0], received[n/2], received[n-1])
		}
	}
}

func (f Figures) explainMachines(out io.Writer) {
	const shown = 5
	worst := slices.Clone(f.Pulls)
	slices.Reverse(worst)
	quiet := slices.DeleteFunc(slices.Clone(f.Pulls), func(p Timed) bool { return !p.pull.machine.ordinary() })
	slices.SortStableFunc(quiet, func(a, b Timed) int {
		return cmp.Compare(a.pull.machine.usage.sent, b.pull.machine.usage.sent)
	})
	list := func(title string, pulls []Timed) {
		fmt.Fprintf(out,
			"\n%s\tasked at s\twait s\tfloor s\tby\tcopies: sent\tfrom peers\twindow-bound s\t\n", title)
		for _, p := range pulls[:min(shown, len(pulls))] {
			u, size := p.pull.machine.usage, float64(p.pull.size)
			fmt.Fprintf(out, "%s\t%.2f\t%.2f\t%.2f\t%s\t%.3f\t%.3f\t%.2f\t\n",
				p.pull.machine.name, p.pull.began.Seconds(), p.Wait.Seconds(), p.Floor.Seconds(), p.By,
				float64(u.sent)/size, float64(u.received)/size, u.windowBound.Seconds())
		}
	}
	list("waited longest", worst)
	list("sent least", quiet)
}

func (f Figures) explainMessages(out io.Writer) {
	counts := f.world.meter.messages
	var total int64
	for _, count := range counts {
		total += count
	}
	fmt.Fprint(out, "\nMessages for each piece:")
	for _, kind := range slices.SortedFunc(maps.Keys(counts), func(a, b reflect.Type) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a.String(), b.String()))
	}) {
		if each := f.Messages * float64(counts[kind]) / float64(total); each >= 0.01 {
			fmt.Fprintf(out, " %s %.2f", kind.Elem().Name(), each)
		}
	}
	fmt.Fprintln(out)
}
