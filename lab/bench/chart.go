package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// A series holds every value that was found at each size of site.
type series struct {
	name, colour string
	values       map[float64][]float64
}

// A panel plots one quantity, from low up, against the size of the site.
type panel struct {
	title  string
	low    float64
	series []series
}

// Charts returns each chart's SVG by the name of its file.
func (r Results) Charts() map[string]string {
	return map[string]string{
		"bench-rows.svg": r.rowChart(),
		"bench-sweep.svg": drawPanels("Measured on real processes. Every node pulls 48 MiB at 1.5 MiB/s.",
			r.sweep("Worst wait / floor", 1, func(r Run) float64 { return r.OverFloor }),
			r.sweep("CPU, s per GiB delivered", 0, func(r Run) float64 { return r.CPU }),
			r.sweep("Coordinator's CPU, s", 0, func(r Run) float64 { return r.CoordinatorCPU })),
		"bench-simulated.svg": drawPanels("SIMULATED: the real decisions, with no processor or disk to wait for.",
			r.simulated("Worst wait / floor", 1, func(s Simulated) float64 { return s.OverFloor }),
			r.simulated("Coordinator's messages a second", 0, func(s Simulated) float64 { return s.Messages })),
	}
}

// latest returns the runs of the last commit that a row and subject were run at.
func (r Results) latest(row, subject string) []Run {
	runs := r.of(row, subject)
	return where(runs, func(run Run) bool { return run.Commit == runs[len(runs)-1].Commit })
}

// rowChart has a dot for each run of each row that aims near the floor.
func (r Results) rowChart() string {
	const width, left, top, pitch, limit = 760, 190, 56, 26, 1.7
	rows := where(r.Suite, func(row Row) bool { return row.Wait >= 1 })
	bottom := top + pitch*float64(len(rows))
	c, x := newCanvas(width, bottom+30), scale{1, limit, left, width - 30}
	c.text(16, 20, "start", ink, "Worst wait / floor, with a dot for each run. Left is better; what lies beyond the scale is drawn at its end.")
	c.legend(left, 42, []series{{name: Kettle, colour: blue}, {name: Baseline, colour: colours[Baseline]}, {name: "libtorrent", colour: gold}, {name: "target", colour: red}})
	for tenths := 10.0; tenths <= 10*limit; tenths++ {
		c.line(x.at(tenths/10), top, x.at(tenths/10), bottom, 1, rule)
		c.text(x.at(tenths/10), bottom+16, "middle", grey, fmt.Sprintf("%.1f", tenths/10))
	}
	for i, row := range rows {
		y := top + pitch*(float64(i)+0.5)
		c.text(left-12, y+4, "end", ink, row.Name)
		c.line(x.from, y+pitch/2, x.to, y+pitch/2, 1, rule)
		c.line(x.at(row.Wait), y-10, x.at(row.Wait), y+10, 2, red)
		for j, subject := range []string{Kettle, Baseline, "libtorrent"} {
			for _, run := range r.latest(row.Name, subject) {
				if !run.Sound() {
					run.OverFloor = limit
				}
				c.dot(x.at(run.OverFloor), y+6*float64(j-1), colours[subject])
			}
		}
	}
	return c.svg()
}

func (r Results) sweep(title string, low float64, value func(Run) float64) panel {
	p := panel{title: title, low: low}
	for _, subject := range []string{Kettle, Baseline, "libtorrent"} {
		s := series{subject, colours[subject], map[float64][]float64{}}
		for _, row := range where(r.Suite, func(row Row) bool { return row.Group == "sweep" || row.Name == "site-1000" }) {
			for _, run := range where(r.latest(row.Name, subject), func(run Run) bool { return run.Sound() && value(run) > 0 }) {
				s.values[run.Nodes] = append(s.values[run.Nodes], value(run))
			}
		}
		p.series = append(p.series, s)
	}
	return p
}

func (r Results) simulated(title string, low float64, value func(Simulated) float64) panel {
	healthy := series{"healthy", blue, map[float64][]float64{}}
	faulty := series{"losing the coordinator and a fetcher", red, map[float64][]float64{}}
	for _, s := range r.Simulated {
		if s.Faults == 0 {
			healthy.values[s.Nodes] = []float64{value(s)}
		} else {
			faulty.values[s.Nodes] = []float64{value(s)}
		}
	}
	return panel{title, low, []series{healthy, faulty}}
}

// drawPanels sets panels side by side, under the legend of the first.
func drawPanels(title string, panels ...panel) string {
	const width, height = 900, 320
	c := newCanvas(width, height)
	c.text(16, 20, "start", ink, title)
	c.legend(20, 42, panels[0].series)
	each := width / float64(len(panels))
	for i, p := range panels {
		p.draw(c, each*float64(i)+52, each*float64(i+1)-26, 84, height-44)
	}
	return c.svg()
}

// draw has a dot for each value, and a line through the medians.
func (p panel) draw(c *canvas, left, right, top, bottom float64) {
	high, sizes := p.low, []float64{}
	for _, s := range p.series {
		for size, values := range s.values {
			high, sizes = max(high, slices.Max(values)), append(sizes, size)
		}
	}
	if len(sizes) == 0 {
		return
	}
	slices.Sort(sizes)
	x := scale{math.Log(sizes[0]), math.Log(sizes[len(sizes)-1] + 1), left, right}
	y, ticks := roundScale(p.low, high, bottom, top)
	c.text(left, top-14, "start", ink, p.title)
	c.text((left+right)/2, bottom+34, "middle", grey, "nodes in the site")
	for _, tick := range ticks {
		c.line(left, y.at(tick), right, y.at(tick), 1, rule)
		c.text(left-8, y.at(tick)+4, "end", grey, fmt.Sprint(tick))
	}
	for _, size := range slices.Compact(sizes) {
		c.text(x.at(math.Log(size)), bottom+18, "middle", grey, fmt.Sprint(size))
	}
	for _, s := range slices.Backward(p.series) {
		var lastX, lastY float64
		for i, size := range slices.Sorted(maps.Keys(s.values)) {
			values := slices.Sorted(slices.Values(s.values[size]))
			atX, atY := x.at(math.Log(size)), y.at(values[len(values)/2])
			if i > 0 {
				c.line(lastX, lastY, atX, atY, 1.5, s.colour)
			}
			lastX, lastY = atX, atY
			for _, value := range values {
				c.dot(atX, y.at(value), s.colour)
			}
		}
	}
}
