package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// MiB is the unit of most sizes and rates.
const MiB = 1 << 20

// Scenario is everything that decides a run. Rates are in bytes a second.
type Scenario struct {
	// Seed decides jitter, the victims among equals, and the members' own draws.
	Seed  uint64
	Sites []Site
	// Releases are the sizes of each release's files.
	Releases [][]int64
	Pulls    []Pull
	Faults   []Fault

	// BootSpread is the time within which the machines start.
	BootSpread time.Duration
	// WANRate, if set, has the sites pool their origin links.
	WANRate int64
	// OriginLimit is the setting --origin-rate.
	OriginLimit int64
	// These define dead; see site.Config.
	DeadAfter, SplitWait, RestartGrace time.Duration
	// GiveUpAfter is as in membership.Config. Zero means for ever.
	GiveUpAfter time.Duration
	// Operator gives the nodes the default --split-wait, which is for ever. If a site is still in trouble SplitWait after
	// the last fault, an operator runs `kettle give-up` there.
	Operator bool
	// Private makes every release private.
	Private bool
	// Tokens is how many tokens the machines of a site use, in turn. Zero means one.
	Tokens int
	// BootstrapExpect and Head are as in membership.Config.
	BootstrapExpect, Head int
	// Ordered puts each site's machines in the line of succession by their numbers. Otherwise Seed decides the line.
	Ordered bool
	// MaxWait, if set, fails a run in which a machine that no fault touched waits longer.
	MaxWait time.Duration
	// OldFiles is how many files each machine stores besides those that it pulls. InventoryPage is as in core.Config.
	OldFiles, InventoryPage int
	// Window, if set, is how many bytes of files a pull wants at once. It always wants one.
	Window int64
	// ThinWindow, if set, raises what a connection keeps in flight on a thin link, as behind a deep queue.
	ThinWindow int64
	// Turn, if set, bounds what a connection sends before the next has its turn. Shorter turns are truer, and slower to simulate.
	Turn int64
	// Packet is the size of the packets on a path with a Rack.Queue. Zero means 1,500.
	Packet int64
	// Processors says what work costs each daemon.
	Processors Processors
	// Deadline, if set, ends the run once no pull waits, and fails it if one still does after so long.
	Deadline time.Duration
	// Encode sends every message through the wire's codec, which is slow.
	Encode bool
}

// Site is a site's machines and links. The first Seeds machines are its seeds.
type Site struct {
	Nodes, Seeds int
	// Link is each machine's rate, each way. Origin is the site's rate from the
	// hub, and Connection what one response gets at most.
	Link, Origin, Connection int64
	// Spares is how many of the Nodes, counted from the last, boot only with their first pull. Spot are the numbers of spot machines.
	Spares int
	Spot   []int
	// Weak is how many machines upload at only WeakUp. They are spread evenly over the site.
	Weak   int
	WeakUp int64
	// Ports gives some machines, by their numbers, another rate than Link.
	Ports map[int]int64
	// Holders is how many machines, counted from the last, have every release from the start.
	Holders int
	// Holds gives other machines, by their numbers, some of the releases from the start.
	Holds map[int][]int
	// Racks take the machines in the order of their numbers. Those that are left over are in no rack.
	Racks []Rack
	// WrongRacks, if set, has the machines take that many names of racks in turn, whichever they are really in.
	WrongRacks int
	// Latency is half of the least round trip between two machines; HubDelay is a request's round trip.
	Latency, HubDelay time.Duration
	// Gateways, if set, is how many machines can reach the hub: the last ones.
	Gateways int
	// HelperCache is what each machine will hold for others; zero means the daemon's default. NoLending keeps that
	// for the site's own use.
	HelperCache int64
	NoLending   bool
}

// IsWeak reports whether a machine is one of those that upload badly. The last never is.
func (s Site) IsWeak(node int) bool { return node*s.Weak%s.Nodes < s.Weak && node < s.Nodes-1 }

// holds reports whether a machine has a release from the start.
func (s Site) holds(node, release int) bool {
	return node >= s.Nodes-s.Holders || slices.Contains(s.Holds[node], release)
}

// Pull is one machine's request for a release. It outlives restarts of its node.
type Pull struct {
	Site, Node, Release int
	At                  time.Duration
	// Files, if set, are the numbers of the only files that it asks for.
	Files []int
	// Cancel, if set, is how long the caller waits before giving up.
	Cancel time.Duration
	// Urgent is as in floor.Request.
	Urgent bool
}

// Fault is one thing that goes wrong in a site.
type Fault struct {
	Kind Kind
	Site int
	// Aim and Count choose the victims, at the moment when the fault begins.
	Aim   Role
	Count int
	// Victims, if set, names them by their numbers instead.
	Victims []int
	// Groups are the sides of a Shatter, by the machines' numbers.
	Groups [][]int
	// The fault begins Delay after the site has taken in this share of all releases.
	Progress float64
	Delay    time.Duration
	// InRepair has Delay count instead from when the site begins its first audit at the hub.
	InRepair bool
	// For is how long it lasts, or Forever.
	For time.Duration
	// Rate, if set, is what Throttle and SlowUpload leave of a link.
	Rate int64
	// Backup, if set, has a wiped machine come back with the roster that it had saved at that time.
	Backup time.Duration
}

// Forever is the length of a fault that is never mended. A site's first seed does
// come back, since a node with an empty disk has no other way in.
const Forever = time.Duration(1 << 62)

// Kind is a kind of fault.
type Kind string

// The faults of machines.
const (
	Kill       Kind = "kill"      // the process dies; its machine refuses connections
	Wipe       Kind = "wipe"      // the same, and it comes back with an empty disk
	PowerOff   Kind = "power-off" // the machine falls silent, and loses its last writes
	Destroy    Kind = "destroy"   // the machine falls silent, and never returns
	Leave      Kind = "leave"     // the process says goodbye and stops
	Pause      Kind = "pause"     // the process freezes; its kernel goes on
	Throttle   Kind = "throttle"  // its link slows to a crawl, both ways
	SlowUpload Kind = "hoard"     // it receives at full speed and sends at a crawl
	Rot        Kind = "rot"       // one piece on its disk goes bad
)

// The faults of the network. None of them keeps a machine from the hub.
const (
	Split   Kind = "split"   // the victims reach only each other
	Shatter Kind = "shatter" // each group reaches only itself
	Mute    Kind = "mute"    // what the victims send to others is lost
	Deafen  Kind = "deafen"  // what others send to the victims is lost
	Sever   Kind = "sever"   // the victims and the coordinator cannot reach each other
	Isolate Kind = "isolate" // the site loses the other sites
)

// The faults of the hub, as one site sees it.
const (
	HubErrors    Kind = "hub-errors"    // half of all requests fail
	HubThrottles Kind = "hub-throttles" // every request is told to retry later
	HubStalls    Kind = "hub-stalls"    // nothing arrives: a dead origin link
	HubDown      Kind = "hub-down"      // responses break and requests are refused
	IgnoreRange  Kind = "ignore-range"  // a range is answered with the whole file
	FlipBit      Kind = "flip-bit"      // the next piece is wrong
	WrongBytes   Kind = "wrong-bytes"   // every piece is wrong, and always in the same way
)

// The faults of the hub that only the victims see.
const (
	ThrottleToken Kind = "throttle-token" // downloads with their tokens are told to wait until the fault ends
	CutFromHub    Kind = "cut-from-hub"   // nothing arrives from the hub, though their peers reach them
)

// Role says whom a fault is aimed at.
type Role string

// The roles. Each is a preference: if too few machines fill it, others are drawn.
const (
	Anyone      Role = "anyone"
	Coordinator Role = "coordinator" // and then its successors
	Successor   Role = "successor"
	Seed        Role = "seed"
	Fetcher     Role = "fetcher"
	Taker       Role = "taker"  // of pieces from the hub, or from a machine that had them from the start
	Holder      Role = "holder" // of a sealed file
)

// String describes the scenario in a few lines.
func (s Scenario) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed %d: dead after %s, give up after %s, split wait %s, restart grace %s, WAN rate %d\n",
		s.Seed, s.DeadAfter, s.GiveUpAfter, s.SplitWait, s.RestartGrace, s.WANRate)
	for i, site := range s.Sites {
		fmt.Fprintf(&b, "site %s: %+v\n", siteName(i), site)
	}
	fmt.Fprintf(&b, "releases: %v, %d pulls\n", s.Releases, len(s.Pulls))
	if s.OldFiles > 0 || s.InventoryPage > 0 {
		fmt.Fprintf(&b, "old files: %d on each machine, listed %d at a time\n", s.OldFiles, s.InventoryPage)
	}
	for _, f := range s.Faults {
		fmt.Fprintf(&b, "fault: %s\n", f)
	}
	return b.String()
}

// String describes the fault.
func (f Fault) String() string {
	length := f.For.String()
	if f.For == Forever {
		length = "ever"
	}
	start := fmt.Sprintf("%.0f%%", 100*f.Progress)
	if f.InRepair {
		start = "the repair"
	}
	whom := fmt.Sprintf("%d × %s", f.Count, f.Aim)
	if f.Groups != nil {
		whom = fmt.Sprint("groups ", f.Groups)
	} else if f.Victims != nil {
		whom = fmt.Sprint("machines ", f.Victims)
	}
	return fmt.Sprintf("%s, site %s, %s, at %s + %s, for %s", f.Kind, siteName(f.Site), whom, start, f.Delay, length)
}

// siteName returns a to z, and then aa, ab and so on.
func siteName(i int) string {
	const letters = 26
	if i < letters {
		return string(rune('a' + i))
	}
	return siteName(i/letters-1) + siteName(i%letters)
}
