package bench

import (
	"fmt"
	"html"
	"strings"
)

const (
	ink  = "#1f2328"
	grey = "#656d76"
	rule = "#e1e4e8"
	red  = "#cf222e"
	blue = "#0969da"
	gold = "#d4760a"
)

var colours = map[string]string{Kettle: blue, Baseline: "#8c959f", "libtorrent": gold}

// A canvas is an SVG picture. It has a white ground, so that it reads on any page.
type canvas struct{ strings.Builder }

func newCanvas(width, height float64) *canvas {
	c := &canvas{}
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" width="%g" height="%g" viewBox="0 0 %[1]g %[2]g" font-family="sans-serif" font-size="12">`+"\n", width, height)
	c.WriteString(`<rect width="100%" height="100%" fill="#fff"/>` + "\n")
	return c
}

func (c *canvas) svg() string { return c.String() + "</svg>\n" }

func (c *canvas) text(x, y float64, anchor, colour, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(text))
}

func (c *canvas) line(x1, y1, x2, y2, width float64, colour string) {
	fmt.Fprintf(c, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s" stroke-width="%g"/>`+"\n", x1, y1, x2, y2, colour, width)
}

func (c *canvas) dot(x, y float64, colour string) {
	fmt.Fprintf(c, `<circle cx="%.1f" cy="%.1f" r="3.5" fill="%s" fill-opacity=".75"/>`+"\n", x, y, colour)
}

// legend names each series beside a dot, from left to right.
func (c *canvas) legend(x, y float64, all []series) {
	for _, s := range all {
		c.dot(x, y-4, s.colour)
		c.text(x+9, y, "start", ink, s.name)
		x += 32 + 6.5*float64(len(s.name))
	}
}

// A scale maps values onto positions. Values beyond it land on its ends.
type scale struct{ low, high, from, to float64 }

func (s scale) at(value float64) float64 {
	return s.from + (s.to-s.from)*(min(max(value, s.low), s.high)-s.low)/(s.high-s.low)
}
