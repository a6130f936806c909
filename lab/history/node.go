package history

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Life is one run of a node's daemon, from its start to its exit.
type Life struct {
	Node   string        `json:"node"`
	Start  time.Duration `json:"start"`
	End    time.Duration `json:"end"`
	Ending Ending        `json:"ending"`
	Usage  Usage         `json:"usage"`
	// IdleRSS is the daemon's resident memory just before the first pull.
	IdleRSS int64 `json:"idle_rss,omitempty"`
	// Sockets is the most that the daemon was seen to have open, listeners
	// included. In a large run only some nodes are counted.
	Sockets int `json:"sockets,omitempty"`
	// LinkIn and LinkPackets count the bytes and packets that entered the node's link during
	// this life, by the kernel's count. They are zero for a node with no link of its own.
	LinkIn      int64 `json:"link_in,omitempty"`
	LinkPackets int64 `json:"link_packets,omitempty"`
}

// Ending is how a process came to its end.
type Ending string

// The endings.
const (
	Exited   Ending = "exited"   // by itself, which a daemon must never do
	Killed   Ending = "killed"   // by a fault, without warning
	Stopped  Ending = "stopped"  // by a fault that asked it to stop
	Outlived Ending = "outlived" // it was still running when the run ended
)

// Usage is what a process cost. A daemon's CPU counts from the first pull on.
type Usage struct {
	CPU     time.Duration `json:"cpu"` // user and system together
	PeakRSS int64         `json:"peak_rss"`
}

// Sample is one answer to `kettle status`. Progress is drawn from samples, and
// a node's last sample before a crash is what it is held to afterwards. Byte
// totals need one last sample of every node, taken before it is stopped.
type Sample struct {
	At     time.Duration `json:"at"` // when the answer arrived
	Node   string        `json:"node"`
	Status status.Node   `json:"status"`
}
