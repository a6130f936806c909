package live

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/lab/runner"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// The colours, as ANSI codes.
const (
	bold   = "1"
	dim    = "2"
	red    = "31"
	green  = "32"
	yellow = "33"
	cyan   = "36"
)

const (
	minColumns = 76
	indent     = "  "
	// A node is a tank that fills: two cells wide, and this many rows high.
	tankRows = 2
	tankGap  = " "
)

// levels are the ways in which one cell can be filled, from the bottom.
var levels = []rune(" ▁▂▃▄▅▆▇█")

// A picture draws snapshots of one plan.
type picture struct {
	plan   *scenario.Plan
	colour bool
	// wants holds the bytes that each node asks for, and release those on the hub.
	wants   []int64
	release int64
}

func newPicture(plan *scenario.Plan) picture {
	p := picture{plan: plan, wants: make([]int64, len(plan.Nodes))}
	for _, pull := range plan.Pulls {
		for _, f := range pull.Files {
			p.wants[pull.Node] += f.Size
		}
	}
	for _, files := range plan.Files {
		for _, f := range files {
			p.release += f.Size
		}
	}
	return p
}

func (p picture) draw(s runner.Snapshot, columns int) []string {
	title := fmt.Sprintf("%s, %v, onto %d nodes", p.plan.Repos[0].Name, scenario.Bytes(p.release), len(p.plan.Nodes))
	lines := []string{"", p.paint(bold, title), ""}
	for site := range p.plan.Sites {
		lines = append(append(lines, p.drawSite(s, site, columns)...), "")
	}
	legend := strings.Join([]string{
		p.paint(yellow, "█") + " fetches from the hub", p.paint(cyan, "█") + " only from peers", p.paint(green, "█") + " verified",
	}, "   ")
	return append(lines, indent+legend, "", p.summary(s))
}

func (p picture) drawSite(s runner.Snapshot, site, columns int) []string {
	var nodes []int
	for i, n := range p.plan.Nodes {
		if n.Site == site {
			nodes = append(nodes, i)
		}
	}
	copies := float64(s.OriginBytes[site]) / float64(p.release)
	lines := []string{fmt.Sprintf("%s %s %s %.2f copies",
		p.paint(bold, fmt.Sprintf("%-8s", p.plan.Sites[site].Name)),
		p.paint(dim, fmt.Sprintf("hub link %9s", p.plan.OriginRate(site).String()+"/s")), p.bar(copies), copies)}
	for row := range slices.Chunk(nodes, max(1, (columns-len(indent)-1)/(2+len(tankGap)))) {
		for height := tankRows - 1; height >= 0; height-- {
			line := indent
			for _, n := range row {
				line += p.tank(s.Nodes[n], p.wants[n], height) + tankGap
			}
			lines = append(lines, line)
		}
	}
	return lines
}

func (p picture) bar(fraction float64) string {
	const width = 18
	full := min(width, int(fraction*width+0.5))
	return p.paint(yellow, strings.Repeat("━", full)) + p.paint(dim, strings.Repeat("─", width-full))
}

// tank draws one row of a node. Only a verified copy fills it to the brim.
func (p picture) tank(n runner.NodeSnapshot, wants int64, height int) string {
	steps := len(levels) - 1
	level := max(1, min(tankRows*steps-1, int(n.Have*int64(tankRows*steps)/max(wants, 1))))
	colour := cyan
	switch {
	case n.Started > 0 && n.Complete == n.Started:
		colour, level = green, tankRows*steps
	case !n.Up:
		colour = red
	case n.Received.Origin > 0:
		colour = yellow
	case n.Have == 0:
		colour = dim
	}
	return p.paint(colour, strings.Repeat(string(levels[max(0, min(steps, level-height*steps))]), 2))
}

func (p picture) summary(s runner.Snapshot) string {
	var complete int
	var fromHub, fromPeers int64
	for _, n := range s.Nodes {
		complete += n.Complete
		fromPeers += n.Received.Site + n.Received.Remote
	}
	for _, bytes := range s.OriginBytes {
		fromHub += bytes
	}
	return fmt.Sprintf("%4.1f s   %d of %d verified   %v from the hub   %v from peers",
		s.Elapsed.Seconds(), complete, len(p.plan.Pulls), scenario.Bytes(fromHub), scenario.Bytes(fromPeers))
}

func (p picture) paint(colour, text string) string {
	if !p.colour {
		return text
	}
	return "\x1b[" + colour + "m" + text + "\x1b[0m"
}
