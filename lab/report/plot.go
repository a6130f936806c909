package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// A plot is the geometry of a line chart, in the units of its SVG. The page's
// template draws it, and its style sheet colours it.
type plot struct {
	X, Y  axis
	Lines []line
	Marks []mark
	// Width and Height include the margins.
	Width, Height float64
}

// An axis maps values from Min to Max onto positions From to To.
type axis struct {
	Min, Max, From, To float64
	step               float64
	unit               string
}

type point struct{ x, y float64 }

type line struct{ Class, Title, Points string }

// A mark is a numbered moment or span on the horizontal axis.
type mark struct {
	Number   int
	Title    string
	X, Width float64
}

type tick struct {
	At    float64
	Label string
}

// newAxis returns an axis that covers a range and ends on round numbers.
func newAxis(low, high float64, unit string) axis {
	const ticks = 6
	if high <= low {
		high = low + 1
	}
	step := math.Pow(10, math.Floor(math.Log10((high-low)/ticks)))
	for _, factor := range []float64{1, 2, 2.5, 5, 10} {
		if (high-low)/(step*factor) <= ticks {
			step *= factor
			break
		}
	}
	return axis{Min: math.Floor(low/step) * step, Max: math.Ceil(high/step) * step, step: step, unit: unit}
}

// upTo ends the axis at a value that need not be round.
func (a axis) upTo(high float64) axis {
	if high > a.Min {
		a.Max = high
	}
	return a
}

func (a axis) position(value float64) float64 {
	share := (min(max(value, a.Min), a.Max) - a.Min) / (a.Max - a.Min)
	return math.Round(10*(a.From+share*(a.To-a.From))) / 10
}

// Ticks returns the round values on the axis.
func (a axis) Ticks() (ticks []tick) {
	for value := a.Min; value <= a.Max+a.step/1e6; value += a.step {
		ticks = append(ticks, tick{a.position(value), strconv.FormatFloat(math.Round(value*1e6)/1e6, 'f', -1, 64) + a.unit})
	}
	return ticks
}

func newPlot(width, height float64, x, y axis) *plot {
	const left, right, top, bottom = 64, 20, 26, 26
	x.From, x.To = left, width-right
	y.From, y.To = height-bottom, top
	return &plot{X: x, Y: y, Width: width, Height: height}
}

func (p *plot) add(class, title string, points ...point) {
	var text strings.Builder
	for _, pt := range points {
		fmt.Fprintf(&text, "%g,%g ", p.X.position(pt.x), p.Y.position(pt.y))
	}
	p.Lines = append(p.Lines, line{class, title, text.String()})
}

// InnerHeight is the height of the area within the axes.
func (p *plot) InnerHeight() float64 { return p.Y.From - p.Y.To }

// thin returns at most limit of the values, evenly spaced, with the first and last.
func thin[T any](values []T, limit int) []T {
	if len(values) <= limit {
		return values
	}
	kept := make([]T, limit)
	for i := range kept {
		kept[i] = values[i*(len(values)-1)/(limit-1)]
	}
	return kept
}
