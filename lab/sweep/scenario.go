package sweep

import (
	"fmt"
	"strings"
	"time"
)

// Scenario returns the draw as a scenario file, whose run ends at the given multiple of the floor.
func (d Draw) Scenario(cutOff float64) string {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	deadline := time.Duration(cutOff * float64(d.Floor)).Round(time.Second)
	line(`about = "Draw %d of the sweep, with a floor of about %v."`, d.Number, d.Floor)
	line("seed = %d\ndeadline = %q\ntimeout = %q", d.Number, deadline, 2*deadline)
	line("\n[links]\norigin = \"%d\"\nnode = \"%d\"", d.Origin, d.Link)
	line("queue = %q\ncongestion = %q", d.Queue, d.Congestion)
	line("\n[hub]\nlatency = %q", d.Latency)
	line("\n[[site]]\nname = \"main\"\nnodes = %d", d.Nodes)
	if d.Weak > 0 {
		line("\n[[link]]\nname = \"weak\"\ncount = %d\nup = \"%.0f\"", d.Weak, weakUpload*float64(d.Link))
	}
	line("\n[[repo]]\nname = \"lab/model\"\nsize = \"%d\"\nshards = %d\nskew = 0.3", d.Size, d.Shards)
	if d.SmallFiles {
		line(`files = { "config.json" = "1KiB", "tokenizer.json" = "200KiB" }`)
	}
	if d.Holder {
		line("\n[[hold]]\ncount = 1")
	}
	if d.Holder && d.Weak > 0 {
		line(`except = "weak"`)
	}
	if d.WeakFirst {
		line("\n[[ask]]\ngroup = \"weak\"\n\n[[ask]]\nat = %q", headStart)
	} else {
		line("\n[[ask]]")
	}
	line(`spread = "1s"`)
	if f := d.Fault; f.Do != "" {
		line("\n[[fault]]\ndo = %q\nrole = %q\ncount = %d\nprogress = %.5f", f.Do, f.Role, f.Count, f.Progress)
		if f.For > 0 {
			line("for = %q", f.For)
		}
		if f.Rate > 0 {
			line(`rate = "%d"`, int64(f.Rate))
		}
	}
	return text.String()
}

// describeFault says in a few words what strikes, and when.
func (d Draw) describeFault() string {
	f := d.Fault
	if f.Do == "" {
		return ""
	}
	text := fmt.Sprintf("%s %d at %.1f%%", f.Do, f.Count, 100*f.Progress)
	if f.For > 0 {
		text += fmt.Sprint(" for ", f.For)
	}
	return text
}
