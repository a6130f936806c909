// Package status is what a node says about itself: the JSON of `kettle status`
// and the progress that a pull shows.
package status

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Node is one node's view of itself and its site.
type Node struct {
	Site   string `json:"site"`
	Listen string `json:"listen"`
	// Members counts the live nodes of the site, this one included.
	Members int `json:"members"`
	// Coordinator is the coordinator's listen address, or empty while there is none.
	Coordinator string `json:"coordinator"`
	// Successor is next in line to coordinate.
	Successor string `json:"successor,omitempty"`
	// Leases counts the leases that this node is working on.
	Leases int `json:"leases"`
	// Neighbours counts the peers that it trades pieces with.
	Neighbours int `json:"neighbours"`
	// Received and Sent count piece bytes since the daemon started.
	Received Bytes `json:"received"`
	Sent     int64 `json:"sent"`
	// Control counts all other bytes sent to peers.
	Control  int64    `json:"control"`
	Files    []File   `json:"files"`
	Warnings []string `json:"warnings,omitempty"`
}

// Bytes divides piece bytes by where they came from.
type Bytes struct {
	Origin int64 `json:"origin"`
	Site   int64 `json:"site"`
	Remote int64 `json:"remote"`
}

// Since returns what has been added to an earlier count. A counter that has
// started over adds nothing.
func (b Bytes) Since(earlier Bytes) Bytes {
	return Bytes{max(0, b.Origin-earlier.Origin), max(0, b.Site-earlier.Site), max(0, b.Remote-earlier.Remote)}
}

// File is a node's progress on one file.
type File struct {
	Key  source.Key `json:"key"`
	Path string     `json:"path,omitempty"`
	// Held counts the bytes that are both verified and durable.
	Held int64 `json:"held"`
	// Received counts verified bytes, durable or not yet, since the file was opened;
	// in a pull's progress, since that pull asked for it.
	Received Bytes `json:"received"`
	// ID is set once the file is sealed.
	ID manifest.Hash `json:"id,omitzero"`
	// Waiting says, in a sentence, why the file is not moving.
	Waiting string `json:"waiting,omitempty"`
}
