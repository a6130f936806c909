// Package status is what a node says about itself: the JSON of `kettle status`
// and the progress that a pull shows.
package status

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Node is one node's view of itself and its site.
type Node struct {
	Site   string `json:"site"`
	Listen string `json:"listen"`
	// Version is the daemon's release of Kettle.
	Version string `json:"version"`
	// Protocol is the version of the protocol that it speaks, and OtherProtocols the machines of its site that speak another.
	Protocol       int    `json:"protocol"`
	OtherProtocols []Peer `json:"other_protocols,omitempty"`
	// Members counts the live nodes of the site, this one included.
	Members int `json:"members"`
	// Coordinator is the coordinator's listen address, or empty while there is none.
	Coordinator string `json:"coordinator"`
	// Quorum is set while the node follows a coordinator that has a majority of the site.
	Quorum bool `json:"quorum"`
	// Successor is next in line to coordinate.
	Successor string `json:"successor,omitempty"`
	// Leases counts the leases that this node is working on.
	Leases int `json:"leases"`
	// Helping counts the files that this node is fetching or holding only for others.
	Helping int `json:"helping"`
	// Neighbours counts the peers that it trades pieces with.
	Neighbours int `json:"neighbours"`
	// Received and Sent count piece bytes since the daemon started.
	Received Bytes `json:"received"`
	Sent     int64 `json:"sent"`
	// Control counts all other bytes sent to peers.
	Control  int64    `json:"control"`
	Files    []File   `json:"files"`
	Warnings []string `json:"warnings,omitempty"`
	// Rate is how fast pieces have arrived in the last few seconds, in bytes a second.
	Rate int64 `json:"rate"`
	// Diagnosis says, in a sentence, why pulls are no faster than they are.
	Diagnosis string `json:"diagnosis,omitempty"`
	Counts    Counts `json:"counts"`
	// Kept has the bytes that are never evicted, by the reason: published, pinned, added, ordered or held.
	Kept map[string]int64 `json:"kept,omitempty"`
	// Holdups are the machines of the site that others are waiting for.
	Holdups []Holdup `json:"holdups,omitempty"`
	// Names is set in a fleet that has a namespace or a standing order.
	Names  *Names `json:"names,omitempty"`
	Orders Orders `json:"orders,omitzero"`
}

// Orders counts the standing orders that select a node.
type Orders struct {
	Standing int `json:"standing"`
	// Behind are those of which it lacks something, and Failed those of them whose last attempt failed.
	Behind int `json:"behind"`
	Failed int `json:"failed"`
	// Lacking is the bytes that it is known to lack.
	Lacking int64 `json:"lacking"`
}

// Names describes a site's published names.
type Names struct {
	// Voters are the machines on the site's register. Leader is the coordinator, while enough of them answer it.
	Voters []netip.AddrPort `json:"voters"`
	Leader netip.AddrPort   `json:"leader,omitzero"`
	// Short counts the releases with fewer than two keepers that answer, and Lost those of them with none. Only the
	// coordinator counts them.
	Short int `json:"short,omitzero"`
	Lost  int `json:"lost,omitzero"`
}

// String names the first few voters, and their leader.
func (n Names) String() string {
	const most = 7
	var voters []string
	for _, addr := range n.Voters[:min(len(n.Voters), most)] {
		voters = append(voters, addr.String())
	}
	text := cmp.Or(strings.Join(voters, ", "), "none yet")
	if len(n.Voters) > most {
		text += fmt.Sprintf(" and %d more", len(n.Voters)-most)
	}
	if n.Leader.IsValid() {
		text += ", led by " + n.Leader.String()
	}
	return text
}

// Peer is another machine's release.
type Peer struct {
	Addr     string `json:"addr"`
	Version  string `json:"version"`
	Protocol int    `json:"protocol"`
}

// Holdup is a machine that so many others are waiting for, and why.
type Holdup struct {
	Addr    string `json:"addr"`
	Name    string `json:"name,omitempty"`
	Why     string `json:"why"`
	Waiting int    `json:"waiting"`
}

// Counts are a daemon's failures, evictions and waits since it started. Each is also the metric kettle_KEY_total, where
// KEY is its name in JSON.
type Counts struct {
	// OriginWasted bounds the bytes that the origin sent and that became no piece.
	OriginWasted int64 `json:"origin_wasted_bytes"`
	FailedLeases int64 `json:"failed_leases"`
	WrongPieces  int64 `json:"wrong_pieces"`
	FailedFiles  int64 `json:"failed_files"`
	// FailedDeltas counts the pieces that had to be sent again, because their base was gone or had changed.
	FailedDeltas int64 `json:"failed_deltas"`
	// EvictedLastCopy is the part of Evicted that the node was the site's keeper of.
	Evicted         int64 `json:"evicted_bytes"`
	EvictedLastCopy int64 `json:"evicted_last_copy_bytes"`
	// UploadWait is how long uploads waited for the upload rate, summed over links.
	UploadWait float64 `json:"upload_wait_seconds"`
}

// Bytes divides piece bytes, or their rates, by where they came from. Nodes also
// send it to each other.
type Bytes struct {
	Origin int64 `cbor:"1,keyasint,omitzero" json:"origin"`
	Site   int64 `cbor:"2,keyasint,omitzero" json:"site"`
	Remote int64 `cbor:"3,keyasint,omitzero" json:"remote"`
	// Saved is how many of those bytes never crossed a link, because pieces came coded or as deltas.
	// Of a private file, only the pulls that were let in are told.
	Saved int64 `cbor:"70,keyasint,omitzero" json:"saved,omitzero"`
}

// Since returns what has been added to an earlier count. A counter that has
// started over adds nothing.
func (b Bytes) Since(earlier Bytes) Bytes {
	return Bytes{
		Origin: max(0, b.Origin-earlier.Origin),
		Site:   max(0, b.Site-earlier.Site),
		Remote: max(0, b.Remote-earlier.Remote),
		Saved:  max(0, b.Saved-earlier.Saved),
	}
}

// Plus returns the sum of two counts.
func (b Bytes) Plus(c Bytes) Bytes {
	return Bytes{b.Origin + c.Origin, b.Site + c.Site, b.Remote + c.Remote, b.Saved + c.Saved}
}

// Total is the sum of all sources.
func (b Bytes) Total() int64 { return b.Origin + b.Site + b.Remote }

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
