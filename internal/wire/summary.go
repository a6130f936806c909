package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Bounds on a summary.
const (
	// MaxStragglers is how many of a release's stragglers are described.
	MaxStragglers = 16
	// MaxCells is about how many cells the FileMaps of a release have in all. Each file gets at least one.
	MaxCells = 512
)

// Survey asks a coordinator to send its site's Summary for the next few seconds. If the sender is one of its own
// members, the coordinator forwards the other sites' summaries too.
type Survey struct{}

// Summary is a site at a glance. Any local user may see it, so it names nothing
// private. Its size is about one byte for each machine and release, plus the names.
type Summary struct {
	Site        string   `cbor:"1,keyasint" json:"site"`
	Coordinator Addr     `cbor:"2,keyasint" json:"coordinator"`
	Others      []string `cbor:"3,keyasint,omitempty" json:"-"`
	Warnings    []string `cbor:"4,keyasint,omitempty" json:"warnings,omitempty"`
	// Machines names the roster, in order of address. Silent indexes it.
	Machines []string `cbor:"5,keyasint,omitempty" json:"machines,omitempty"`
	Silent   []int    `cbor:"6,keyasint,omitempty" json:"silent,omitempty"`
	// Received and Rates are the sums of the members' statuses.
	Received status.Bytes `cbor:"7,keyasint,omitzero" json:"received"`
	Rates    status.Bytes `cbor:"8,keyasint,omitzero" json:"rates"`
	// Releases start with the most recent.
	Releases []Release `cbor:"9,keyasint,omitempty" json:"releases,omitempty"`
	Holdups  []Holdup  `cbor:"110,keyasint,omitempty" json:"holdups,omitempty"`
}

// Release is how far a site has come with one release.
type Release struct {
	ID uint64 `cbor:"1,keyasint" json:"id,string"`
	// Name is empty if the release is private.
	Name   string `cbor:"2,keyasint,omitzero" json:"name,omitempty"`
	Commit string `cbor:"3,keyasint,omitzero" json:"commit,omitempty"`
	// Size is the most that any one machine wants.
	Size int64 `cbor:"4,keyasint,omitzero" json:"size"`
	// Held, Wanted, Rate and Received are sums over the machines.
	Held     int64        `cbor:"5,keyasint,omitzero" json:"held"`
	Wanted   int64        `cbor:"6,keyasint,omitzero" json:"wanted"`
	Rate     int64        `cbor:"7,keyasint,omitzero" json:"rate"`
	Received status.Bytes `cbor:"8,keyasint,omitzero" json:"received"`
	// Longest is the longest wait so far, and Rest the time since the last one ended.
	Longest time.Duration `cbor:"9,keyasint,omitzero" json:"longest"`
	Rest    time.Duration `cbor:"10,keyasint,omitzero" json:"rest"`
	// Levels has one byte for each of Summary.Machines.
	Levels []byte `cbor:"11,keyasint,omitempty" json:"levels"`
	// Stragglers are the worst few.
	Stragglers []Machine `cbor:"12,keyasint,omitempty" json:"stragglers,omitempty"`
	// Files are mapped while any machine still waits.
	Files []FileMap `cbor:"13,keyasint,omitempty" json:"files,omitempty"`
}

// A machine's level is the percentage that it holds, from 0 to 99, or one of these.
const (
	LevelDone = 100 + iota
	LevelFailed
	LevelSilent
	LevelUninvolved
	// LevelStraggling is added to a percentage.
	LevelStraggling = 128
)

// FileMap is how many copies a site has of a file's pieces.
type FileMap struct {
	Path string `cbor:"1,keyasint,omitzero" json:"path,omitempty"`
	Size int64  `cbor:"2,keyasint" json:"size"`
	// Cells divide the pieces evenly. Each is a number of copies, or CellFetching.
	// 0 and 1 are exact, for the rarest piece; higher counts are of a sample piece.
	Cells []int `cbor:"3,keyasint" json:"cells"`
}

// CellFetching marks missing pieces that are on their way from the origin.
const CellFetching = -1

func (s *Summary) valid() bool {
	listed := func(i int) bool { return i >= 0 && i < len(s.Machines) }
	return short(s.Site) && upTo(maxSites, s.Others, short) && upTo(MaxWarnings, s.Warnings, short) &&
		upTo(maxMachines, s.Machines, short) && upTo(len(s.Machines), s.Silent, listed) &&
		upTo(MaxHoldups, s.Holdups, Holdup.valid) &&
		upTo(MaxReleases, s.Releases, func(r Release) bool { return len(r.Levels) == len(s.Machines) && r.valid() })
}

func (r Release) valid() bool {
	cells := 0
	for _, f := range r.Files {
		cells += len(f.Cells)
	}
	return short(r.Name) && short(r.Commit) && upTo(MaxStragglers, r.Stragglers, Machine.valid) &&
		cells <= MaxCells+MaxOutlined && upTo(MaxOutlined, r.Files, func(f FileMap) bool { return short(f.Path) })
}
