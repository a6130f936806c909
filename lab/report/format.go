package report

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/lab/history"
)

// none stands for a number that has no meaning in a run.
const none = "–"

func formatBytes(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }

func formatCount(n int) string { return humanize.Comma(int64(n)) }

func formatRate(rate int64) string {
	if rate == 0 {
		return "uncapped"
	}
	return formatBytes(rate) + "/s"
}

func formatRatio(r float64) string {
	if r == 0 {
		return none
	}
	return fmt.Sprintf("%.3f×", r)
}

func formatSeconds(s float64) string {
	if s == 0 {
		return none
	}
	return fmt.Sprintf("%.2f s", s)
}

func formatPercent(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) }

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return formatCount(n) + " " + noun + "s"
}

// describeFault says what a fault did, and to whom.
func (r *Report) describeFault(f history.Fault) string {
	const few = 4
	text := cmp.Or(f.Detail, string(f.Kind))
	switch {
	case len(f.Victims) > few:
		text += " (" + plural(len(f.Victims), "node") + ")"
	case len(f.Victims) > 0:
		text += " (" + strings.Join(f.Victims, ", ") + ")"
	case f.Site != "":
		text += " in " + f.Site
	}
	switch lasted := f.Until - f.At; {
	case f.Until >= r.x.Last && lasted > 0:
		text += " to the end"
	case lasted >= history.LinkStep:
		text += fmt.Sprintf(" for %.1f s", lasted.Seconds())
	}
	switch {
	case f.Resumed > 0:
		text += fmt.Sprintf("; uploading again %.1f s later", (f.Resumed - f.Until).Seconds())
	case f.Recovered:
		text += "; not uploading again by the end"
	}
	return text
}
