package bench

import (
	"fmt"
)

// A series is one entry of the legend.
type series struct{ name, colour string }

// latest returns the runs of the last commit that a row and subject were run at.
func (r Results) latest(row, subject string) []Run {
	runs := r.of(row, subject)
	return where(runs, func(run Run) bool { return run.Commit == runs[len(runs)-1].Commit })
}

// rowChart has a dot for each run of each row that aims near the floor.
func (r Results) rowChart() string {
	const width, left, top, pitch, limit = 760, 190, 56, 26, 1.7
	rows := where(r.Suite, func(row Row) bool { return row.Wait >= 1 && len(r.of(row.Name, Kettle)) > 0 })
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
