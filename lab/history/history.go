// Package history is the record of one lab run: what was asked, what was done
// to the system, and what came back. The runner writes it; the checker and the
// report read nothing else, so a saved history can be judged again later.
//
// Every time in a history is an offset from [History.Start], and every file is
// named by the SHA-256 of its content, in hexadecimal.
package history

import (
	"encoding/json"
	"fmt"
	"os"
	"time"
)

// History is everything that the lab saw in one run.
type History struct {
	Scenario    string        `json:"scenario"`
	Description string        `json:"description,omitempty"`
	Seed        uint64        `json:"seed"`
	Start       time.Time     `json:"start"`
	End         time.Duration `json:"end"`
	// Notes are caveats for the reader, such as links that were not shaped.
	Notes []string `json:"notes,omitempty"`
	Load  HostLoad `json:"load"`

	// WANRate is the bytes a second that each pair of sites may trade, or zero
	// when the sites do not pool their origin links.
	WANRate int64 `json:"wan_rate,omitempty"`
	// DeadAfter is the silence after which the nodes were told to count a peer
	// as dead. Zero means the default.
	DeadAfter time.Duration `json:"dead_after,omitempty"`
	// RestartGrace is likewise the time that they gave a peer whose process had ended.
	RestartGrace time.Duration `json:"restart_grace,omitempty"`
	// SplitWait is how long a minority was told to wait for the rest of its site, or zero for ever.
	SplitWait time.Duration `json:"split_wait,omitempty"`

	Sites []Site `json:"sites"`
	Nodes []Node `json:"nodes"`
	Files []File `json:"files"`

	Pulls   []Pull   `json:"pulls"`
	Adds    []Add    `json:"adds,omitempty"`
	Faults  []Fault  `json:"faults,omitempty"`
	Lives   []Life   `json:"lives"`
	Samples []Sample `json:"samples"`
	Hub     HubLog   `json:"hub"`
}

// Site is a group of nodes behind one origin link.
type Site struct {
	Name string `json:"name"`
	// OriginRate is in bytes a second. Zero means uncapped.
	OriginRate int64 `json:"origin_rate"`
	// FromSites is the payload that reached the site from the others while the clock ran, by the kernel's count. It is
	// zero on loopback.
	FromSites int64 `json:"from_sites,omitempty"`
	// IntoRack is the most that entered any of its racks, counted likewise.
	IntoRack int64 `json:"into_rack,omitempty"`
}

// Node is one machine.
type Node struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// Listen is the node's --listen address, by which other nodes name it.
	Listen string `json:"listen"`
	// IP is the address that the hub sees. It is set only if no other node has it.
	IP string `json:"ip,omitempty"`
	// Spot is set if the daemon ran with --spot.
	Spot bool `json:"spot,omitempty"`
	// Up and Down are the rates of the node's own link, in bytes a second. Zero means uncapped.
	Up   int64 `json:"up,omitempty"`
	Down int64 `json:"down,omitempty"`
	// Received and Sent are the payload that crossed that link while the clock ran, by the kernel's count. They are
	// zero for a node with no link of its own.
	Received int64 `json:"received,omitempty"`
	Sent     int64 `json:"sent,omitempty"`
}

// HostLoad is the share of the lab's own machine that was busy while the clock ran, with any work at all: on average,
// and in the busiest second. Near 1, the run measured that machine and not the links.
type HostLoad struct {
	Mean float64 `json:"mean"`
	Peak float64 `json:"peak"`
}

// File is one content that the origin served, under however many paths.
type File struct {
	SHA256 string `json:"sha256"`
	Size   int64  `json:"size"`
	// Name is where the content first appeared, for people to read.
	Name string `json:"name"`
	// GitOID is the git object name of a file that is kept in git itself.
	GitOID string `json:"git_oid,omitempty"`
	// Bare is set for a file on a plain HTTP server, which gives no digest.
	Bare bool `json:"bare,omitempty"`
	// Unranged is set if a download of the file cannot be resumed.
	Unranged bool `json:"unranged,omitempty"`
	// Unvalidated is set if the server gives no strong validator either, so that
	// nobody can know whether an earlier copy is still current.
	Unvalidated bool `json:"unvalidated,omitempty"`
}

// Save writes the history to a file as JSON.
func (h *History) Save(path string) error {
	data, err := json.Marshal(h)
	if err != nil {
		return fmt.Errorf("encode history: %w", err)
	}
	return os.WriteFile(path, data, 0o644)
}

// Load reads a history that [History.Save] wrote.
func Load(path string) (*History, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var h History
	if err := json.Unmarshal(data, &h); err != nil {
		return nil, fmt.Errorf("%s is not the history of a run: %w", path, err)
	}
	return &h, nil
}
