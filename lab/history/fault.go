package history

import "time"

// Fault is one thing that the lab did to the system.
type Fault struct {
	Kind FaultKind     `json:"kind"`
	At   time.Duration `json:"at"`
	// Until is when the fault was lifted: At for one that takes no time, and the
	// end of the run for one that never was.
	Until time.Duration `json:"until"`
	// Victims names the nodes that were hit. For a split they are the smaller side.
	Victims []string `json:"victims,omitempty"`
	// Site is set for a fault that hits a site as a whole.
	Site string `json:"site,omitempty"`
	// File is the SHA-256 of the only file that the fault concerns, if there is just one.
	File string `json:"file,omitempty"`
	// Bytes is the length of the one run of data that a Rot damaged in each file, if known.
	Bytes int64 `json:"bytes,omitempty"`
	// Up is the rate at which each victim of a Throttle could send, if the fault set one.
	Up int64 `json:"up,omitempty"`
	// Recovered is set for a Throttle that was lifted while pulls were running. Resumed is when every victim had since
	// sent what its origin link carries in half a second, or zero if one never did.
	Recovered bool          `json:"recovered,omitempty"`
	Resumed   time.Duration `json:"resumed,omitempty"`
	// Detail is for people to read, such as "coordinator at 50%".
	Detail string `json:"detail,omitempty"`
}

// FaultKind is a class of fault.
type FaultKind string

// Faults of nodes, which have victims.
const (
	Kill       FaultKind = "kill"        // the daemon dies without warning, and may be restarted
	Stop       FaultKind = "stop"        // the daemon leaves in good order, and may be restarted
	PowerLoss  FaultKind = "power-loss"  // a kill that also loses unsynced writes
	Pause      FaultKind = "pause"       // the daemon is frozen
	Throttle   FaultKind = "throttle"    // the node's link is slowed
	Cut        FaultKind = "cut"         // the node is cut off, in one direction or both
	Split      FaultKind = "split"       // the victims reach each other but not the rest of their site
	ClockStep  FaultKind = "clock-step"  // the node's clock jumps
	Cancel     FaultKind = "cancel"      // the node's pulls are interrupted
	Wipe       FaultKind = "wipe"        // the disk is emptied, or put back to an older state
	Rot        FaultKind = "rot"         // stored data or bookkeeping is damaged
	FillDisk   FaultKind = "fill-disk"   // the disk has no room left
	FreezeDisk FaultKind = "freeze-disk" // writes to the disk block
	Tamper     FaultKind = "tamper"      // a user changes a delivered file
	Remove     FaultKind = "remove"      // a file is removed or evicted, until the node has it again
)

// Faults of sites, which have no victims.
const (
	CutSite  FaultKind = "cut-site" // the site cannot reach the other sites
	HubFault FaultKind = "hub"      // the hub misbehaves; its log shows how
)

// DamagesDisk reports whether the fault may destroy data that was durable.
func (k FaultKind) DamagesDisk() bool { return k == Wipe || k == Rot || k == Tamper || k == Remove }

// Concerns reports whether the fault can have touched the file with some SHA-256.
func (f Fault) Concerns(file string) bool { return f.File == "" || f.File == file }

// Silences reports whether the victims cannot be heard while the fault lasts,
// although their daemons live.
func (k FaultKind) Silences() bool { return k == Pause || k == Cut || k == Split }
