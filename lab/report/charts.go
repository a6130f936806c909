package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// The sizes of charts, and how much detail they keep.
const (
	fullWidth = 1040
	halfWidth = 500
	maxLines  = 200
	maxPoints = 150
	// palette is the number of site colours in the style sheet.
	palette = 8
)

func (r *Report) siteClass(name string) string {
	return fmt.Sprint("site", max(0, slices.IndexFunc(r.Sites, func(s Site) bool { return s.Name == name }))%palette)
}

// timePlot returns an empty chart over the time of the pulls, with the faults marked.
func (r *Report) timePlot(height float64, y axis) *plot {
	end := r.x.Clock(r.x.Last) * 1.02
	p := newPlot(fullWidth, height, newAxis(0, end, " s").upTo(end), y)
	for i, f := range r.x.Faults {
		at := p.X.position(r.x.Clock(f.At))
		p.Marks = append(p.Marks, mark{i + 1, r.describeFault(f), at, max(0, p.X.position(r.x.Clock(f.Until))-at)})
	}
	return p
}

// progressChart draws a line for each pull, and the floor of the worst.
func (r *Report) progressChart() *plot {
	chart := r.timePlot(320, newAxis(0, 100, "%"))
	var healthy, hit []*history.Pull
	for i := range r.x.Pulls {
		if p := &r.x.Pulls[i]; r.headlines(p) {
			healthy = append(healthy, p)
		} else {
			hit = append(hit, p)
		}
	}
	slices.SortStableFunc(healthy, func(a, b *history.Pull) int {
		return cmp.Or(cmp.Compare(r.wait(a).OverFloor(), r.wait(b).OverFloor()), cmp.Compare(a.Wait(), b.Wait()))
	})
	title := func(p *history.Pull) string {
		w := r.wait(p)
		return fmt.Sprintf("%s: %s, %s of its floor", p.Node, formatSeconds(w.Seconds), formatRatio(w.OverFloor()))
	}
	for _, p := range thin(hit, maxLines/4) {
		chart.add("pull hit", title(p), r.progress(p)...)
	}
	for _, p := range thin(healthy, maxLines) {
		chart.add("pull "+r.siteClass(r.x.Node(p.Node).Site), title(p), r.progress(p)...)
	}
	if len(healthy) > 0 {
		worst := healthy[len(healthy)-1]
		for _, floor := range []time.Duration{worst.Floor, worst.PooledFloor} {
			if floor > 0 {
				start := r.x.Clock(worst.Start - worst.Earlier)
				end := start + floor.Seconds()
				visible := min(end, chart.X.Max)
				chart.add("limit", "floor of "+worst.Node, point{start, 0}, point{visible, 100 * (visible - start) / (end - start)})
			}
		}
	}
	return chart
}

// progress returns the percentage of its files that a pull held over time.
func (r *Report) progress(p *history.Pull) []point {
	release, held := sought(p), p.Held
	if len(held) == 0 {
		held = r.heldBySamples(p, release)
	}
	var points []point
	if p.Earlier == 0 {
		points = append(points, point{r.x.Clock(p.Start), 0})
	}
	for _, h := range thin(held, maxPoints) {
		points = append(points, point{r.x.Clock(h.At), 100 * divide(float64(h.Bytes), float64(release.Size()))})
	}
	if p.Complete() {
		points = append(points, point{r.x.Clock(p.End), 100})
	}
	return points
}

func (r *Report) heldBySamples(p *history.Pull, release history.Release) (held []history.Held) {
	copies := map[string]int64{}
	for _, e := range release.Files {
		copies[e.SHA256]++
	}
	for _, s := range r.x.SamplesOf(p.Node) {
		if s.At < p.Start || s.At > p.End {
			continue
		}
		h := history.Held{At: s.At}
		for _, progress := range s.Status.Files {
			f, _ := r.x.FileOf(progress.Key)
			h.Bytes += progress.Held * copies[f.SHA256]
		}
		held = append(held, h)
	}
	return held
}

// linkChart draws the rate of each site's origin link, under its cap.
func (r *Report) linkChart() *plot {
	const mebibyte = 1 << 20
	first := int(max(r.x.First, 0) / history.LinkStep)
	steps := int(r.x.Last/history.LinkStep) + 1 - first
	stride := max(2, (steps+maxPoints-1)/maxPoints)
	width := (time.Duration(stride) * history.LinkStep).Seconds()

	var top float64
	lines := make([][]point, len(r.Sites))
	for i, s := range r.Sites {
		sent := make([]int64, steps)
		log := r.x.Hub.Links[s.Name]
		copy(sent, log[min(first, len(log)):])
		at := r.x.Clock(time.Duration(first) * history.LinkStep)
		for bucket := range slices.Chunk(sent, stride) {
			var sum int64
			for _, n := range bucket {
				sum += n
			}
			rate := float64(sum) / mebibyte / width
			lines[i] = append(lines[i], point{at, rate}, point{at + width, rate})
			at += width
			top = max(top, rate, float64(s.OriginRate)/mebibyte)
		}
	}
	chart := r.timePlot(220, newAxis(0, top*1.1, " MiB/s").upTo(top*1.1))
	for i, s := range r.Sites {
		chart.add("rate "+r.siteClass(s.Name), s.Name, lines[i]...)
	}
	for _, s := range r.Sites {
		if limit := float64(s.OriginRate) / mebibyte; limit > 0 {
			chart.add("limit", "cap of "+s.Name, point{chart.X.Min, limit}, point{chart.X.Max, limit})
		}
	}
	return chart
}

// waitChart ranks each site's pulls by their wait over floor. It returns nil if
// no pull has a floor.
func (r *Report) waitChart() *plot {
	const hit = "" // no site has this name
	ratios := map[string][]float64{}
	low, high := 1.0, 1.05
	for i := range r.x.Pulls {
		p := &r.x.Pulls[i]
		if !timed(r.x, p) || p.Floor == 0 {
			continue
		}
		group := hit
		if r.headlines(p) {
			group = r.x.Node(p.Node).Site
		}
		ratios[group] = append(ratios[group], r.wait(p).OverFloor())
		low, high = min(low, r.wait(p).OverFloor()), max(high, r.wait(p).OverFloor())
	}
	if len(ratios) == 0 {
		return nil
	}
	chart := newPlot(halfWidth, 260, newAxis(0, 100, "%"), newAxis(low, high, "×"))
	chart.add("limit", "the floor", point{0, 1}, point{100, 1})
	chart.add("rate hit", "nodes hit by a fault", ranked(ratios[hit])...)
	for _, s := range r.Sites {
		chart.add("rate "+r.siteClass(s.Name), s.Name, ranked(ratios[s.Name])...)
	}
	return chart
}

// ranked returns a staircase of values in rising order, over a width of 100.
func ranked(values []float64) (points []point) {
	slices.Sort(values)
	width := divide(100, float64(len(values)))
	for i, value := range values {
		points = append(points, point{float64(i) * width, value}, point{float64(i+1) * width, value})
	}
	return points
}
