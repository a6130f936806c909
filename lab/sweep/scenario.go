package sweep

import (
	"fmt"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/lab/scenario"
)

// A draw is scaled down for real processes so that it keeps its proportions: as many pieces, and as many bytes in
// flight on a link. It fits one machine only within these limits.
const (
	// scaledSize has 1,536 pieces of the least length, if it is in two files or more.
	scaledSize  = 384 << 20
	scaledFloor = 30 * time.Second
	// maxScaledNodes is as many as the lab can carry every packet of.
	maxScaledNodes = 30
	// maxScaledRoundTrip is where a small piece starts to take far less time than its request, as a real one does not.
	maxScaledRoundTrip = 25 * time.Millisecond
)

// scaled returns the draw as real processes run it.
func (d Draw) scaled() Draw {
	stretch := float64(scaledFloor) / float64(d.Floor())
	slower := stretch * float64(d.Size) / scaledSize
	d.Size = scaledSize
	for _, rate := range []*int64{&d.Origin, &d.Link, &d.WeakUp, &d.OldLink} {
		*rate = int64(float64(*rate) / slower)
	}
	d.Fault.Rate = scenario.Bytes(float64(d.Fault.Rate) / slower)
	d.RoundTrip = time.Duration(float64(d.RoundTrip) * slower).Round(100 * time.Microsecond)
	d.Spread = time.Duration(float64(d.Spread) * stretch).Round(time.Millisecond)
	return d
}

// Fits reports whether real processes on one machine can run the draw.
func (d Draw) Fits() bool {
	return d.Nodes <= maxScaledNodes && d.Shards > 1 && d.scaled().RoundTrip <= maxScaledRoundTrip
}

// Scenario returns the draw, scaled down, as a scenario file. Its run ends at the given multiple of the longest floor.
func (d Draw) Scenario(cutOff float64) string {
	d = d.scaled()
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	longest := scaledFloor
	if d.Old > 0 {
		longest = max(longest, time.Duration(d.Size/d.OldLink)*time.Second)
	}
	deadline := time.Duration(cutOff * float64(longest)).Round(time.Second)
	line(`about = "Draw %d of the sweep, with a floor of about %v."`, d.Number, scaledFloor)
	line("seed = %d\ndeadline = %q\ntimeout = %q", d.Number, deadline, 2*deadline)
	line("\n[links]\norigin = \"%d\"\nnode = \"%d\"", d.Origin, d.Link)
	line("site_round_trip = %q\npacket = %d\ncongestion = %q", d.RoundTrip, d.Packet, d.Congestion)
	line("\n[hub]\nlatency = %q", d.Latency)
	line("\n[[site]]\nname = \"main\"\nnodes = %d", d.Nodes)
	if d.Weak > 0 {
		line("\n[[link]]\nname = \"weak\"\nnodes = %s\nup = \"%d\"", d.names(d.isWeak), d.WeakUp)
	}
	if d.Old > 0 {
		line("\n[[link]]\nnodes = %s\nrate = \"%d\"", d.names(d.isOld), d.OldLink)
	}
	line("\n[[repo]]\nname = \"lab/model\"\nsize = \"%d\"\nshards = %d\nskew = 0.1", d.Size, d.Shards)
	if d.SmallFiles {
		line(`files = { "config.json" = "1KiB", "tokenizer.json" = "200KiB" }`)
	}
	if d.Holder {
		line("\n[[hold]]\nnodes = [\"main-%d\"]", d.Nodes-1)
	}
	if d.WeakFirst {
		line("\n[[ask]]\ngroup = \"weak\"\n\n[[ask]]\nat = %q", headStart)
	} else {
		line("\n[[ask]]")
	}
	line("spread = %q", d.Spread)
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

// names lists some of the nodes, as a TOML array.
func (d Draw) names(is func(node int) bool) string {
	var names []string
	for node := range d.Nodes {
		if is(node) {
			names = append(names, fmt.Sprintf(`"main-%d"`, node))
		}
	}
	return "[" + strings.Join(names, ", ") + "]"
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
