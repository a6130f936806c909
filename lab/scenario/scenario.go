// Package scenario reads the files that describe a lab run, and turns one and a
// seed into a [Plan]: every node, file, pull and fault, with nothing left to
// chance. docs/reference/lab.md describes the format.
package scenario

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/lab/weights"
)

// Scenario is a scenario file. Rates are bytes a second, and zero is unlimited.
type Scenario struct {
	// Name comes from the file's name.
	Name string `toml:"-"`
	// About says in a sentence what the scenario shows.
	About string `toml:"about"`
	// Seed fixes the run's random choices. Zero means a fresh seed every time.
	Seed uint64 `toml:"seed"`
	// Timeout is the --timeout of every pull.
	Timeout time.Duration `toml:"timeout"`
	// Deadline, if set, ends the run that long after the clock started, whatever pulls are still running.
	Deadline time.Duration `toml:"deadline"`
	// AskAtBoot starts the clock with the daemons, rather than once every node
	// sees its whole site.
	AskAtBoot bool `toml:"ask_at_boot"`
	// Remote tells every site about the others.
	Remote bool `toml:"remote"`
	// WANRate is the daemons' --wan-rate. It implies Remote.
	WANRate Bytes `toml:"wan_rate"`
	// DeadAfter is the daemons' --dead-after, which the checker must know too.
	DeadAfter time.Duration `toml:"dead_after"`
	// ServeFlags are added to every `kettle serve`.
	ServeFlags []string `toml:"serve_flags"`
	// Dedupe, if set, puts all disks in one volume that stores equal blocks once,
	// and has room for so many bytes of distinct ones.
	Dedupe Bytes `toml:"dedupe"`

	Links     Links   `toml:"links"`
	Overrides []Link  `toml:"link"`
	Hub       Hub     `toml:"hub"`
	Sites     []Site  `toml:"site"`
	Repos     []Repo  `toml:"repo"`
	Holds     []Hold  `toml:"hold"`
	Asks      []Ask   `toml:"ask"`
	Faults    []Fault `toml:"fault"`
}

// Links holds the rates that apply where nothing overrides them.
type Links struct {
	Origin  Bytes `toml:"origin"`  // from the hub to each site
	Node    Bytes `toml:"node"`    // each node's own link, each way
	Between Bytes `toml:"between"` // each pair of sites, each way
	// Up and Down override one direction of Node.
	Up   Bytes `toml:"up"`
	Down Bytes `toml:"down"`
	// Queue is how much traffic a node's link holds before it drops any.
	Queue time.Duration `toml:"queue"`
	// Congestion is TCP's congestion control. The default is the machine's own.
	Congestion string `toml:"congestion"`
	// SiteRoundTrip is the round trip between two nodes of one site.
	SiteRoundTrip time.Duration `toml:"site_round_trip"`
	// Packet is the MTU of every link. The default is 1,500, or that of loopback if nothing else needs links.
	Packet int `toml:"packet"`
	// Path describes the way between each pair of sites.
	Path
	// Shared makes each site's traffic with other sites cross its origin link too.
	Shared bool `toml:"shared"`
}

// Path is what a link between two sites does to packets, beside limiting their rate.
type Path struct {
	RoundTrip time.Duration `toml:"round_trip"`
	// Loss is the share of packets that vanish at random, each way.
	Loss float64 `toml:"loss"`
}

// Shape is a change to a node's link. What is zero stays as it was.
type Shape struct {
	// Rate sets both directions, unless Up or Down overrides one.
	Rate  Bytes         `toml:"rate"`
	Up    Bytes         `toml:"up"`
	Down  Bytes         `toml:"down"`
	Queue time.Duration `toml:"queue"`
}

// Apply returns a link with the change made.
func (s Shape) Apply(link NodeLink) NodeLink {
	return NodeLink{
		Up:    cmp.Or(int64(s.Up), int64(s.Rate), link.Up),
		Down:  cmp.Or(int64(s.Down), int64(s.Rate), link.Down),
		Queue: cmp.Or(s.Queue, link.Queue),
	}
}

// Link overrides the link between two sites, or else the links of some nodes.
type Link struct {
	Selection
	// Name lets holds, asks and faults select the same nodes, as a group.
	Name    string   `toml:"name"`
	Between []string `toml:"between"`
	Shape
	Path
}

// Selection picks nodes: those named, or else those of a site, or else all. If
// Count is set, that many of them are drawn at random.
type Selection struct {
	Nodes []string `toml:"nodes"`
	Site  string   `toml:"site"`
	Count int      `toml:"count"`
	// Group, if set, narrows the selection to the nodes of the [[link]] with that name. Except leaves such nodes out.
	Group  string `toml:"group"`
	Except string `toml:"except"`
}

// Hub says how the stand-in hub behaves.
type Hub struct {
	// Identifiers is as in hub.Config.
	Identifiers bool `toml:"identifiers"`
	// ConnectionRate caps each response.
	ConnectionRate Bytes `toml:"connection_rate"`
	// Latency delays each response.
	Latency time.Duration `toml:"latency"`
	// Quota is the number of API requests that a site may make in QuotaWindow.
	Quota       int           `toml:"quota"`
	QuotaWindow time.Duration `toml:"quota_window"`
	// LinkLife is how long a signed link lasts.
	LinkLife time.Duration `toml:"link_life"`
	// Token, if set, is required by the hub and given to every pull.
	Token string `toml:"token"`
}

// Site is a group of nodes behind one origin link. Its nodes are called NAME-0,
// NAME-1 and so on.
type Site struct {
	Name  string `toml:"name"`
	Nodes int    `toml:"nodes"`
	// Origin overrides the rate of the site's origin link.
	Origin Bytes `toml:"origin"`
	Racks  Racks `toml:"racks"`
}

// Racks puts a site's nodes, in order, into racks of Size. Shape is the link of each to the rest of the site.
type Racks struct {
	Size uint `toml:"size"`
	Shape
}

// Repo is a repository on the hub.
type Repo struct {
	// Name is ORG/NAME, or ORG/NAME@BRANCH for another commit of an earlier repository.
	Name string `toml:"name"`
	// Size is divided among Shards files, whose sizes differ from their mean by
	// up to about the fraction Skew.
	Size   Bytes   `toml:"size"`
	Shards int     `toml:"shards"`
	Skew   float64 `toml:"skew"`
	// Period, if set, makes each file's content repeat after that many bytes.
	Period Bytes `toml:"period"`
	// Weights fills the shards with generated BF16 tensors, rather than random bytes.
	Weights bool `toml:"weights"`
	// From makes the weights a successor of an earlier repository's, with the Change, if there is one. They are in as
	// many shards as before, unless Shards is set.
	From   string         `toml:"from"`
	Change weights.Change `toml:"change"`
	// Metadata is the length of a text in the header of each shard of weights.
	Metadata Bytes `toml:"metadata"`
	// Files are further files, by path.
	Files map[string]Bytes `toml:"files"`
	// Bare makes nodes ask for the repository's one file by a plain URL.
	Bare bool `toml:"bare"`
	// ETag is a bare file's validator: strong by default, or "weak" or "none".
	ETag string `toml:"etag"`
	// Release is added to the time of every ask for the repository.
	Release time.Duration `toml:"release"`
	// Popularity weighs the repository when an ask names none. The default is 1.
	Popularity float64 `toml:"popularity"`
}

// Hold gives nodes a repository before the clock starts.
type Hold struct {
	Selection
	Repo string `toml:"repo"`
	// Pull gets it by `kettle pull`. Otherwise the lab writes the files and runs `kettle add`.
	Pull bool `toml:"pull"`
}

// Ask has nodes pull a repository. A node that holds it already, or has been
// given the same ask, is passed over unless it is named.
type Ask struct {
	Selection
	// Repo, if empty, is drawn for each node by popularity.
	Repo string `toml:"repo"`
	// Each node asks at a random time between At and At+Spread.
	At      time.Duration `toml:"at"`
	Spread  time.Duration `toml:"spread"`
	Include []string      `toml:"include"`
	Exclude []string      `toml:"exclude"`
	// Timeout overrides the scenario's.
	Timeout time.Duration `toml:"timeout"`
	// Fails says that the pull has no source, and so must fail.
	Fails bool `toml:"fails"`
	// Urgent gives the pull the floor that it would have if only urgent pulls were made.
	Urgent bool `toml:"urgent"`
}
