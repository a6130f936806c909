package history

import "time"

// Pull is one run of `kettle pull`.
type Pull struct {
	Node   string        `json:"node"`
	Target string        `json:"target"`
	Start  time.Duration `json:"start"` // just before the process started
	End    time.Duration `json:"end"`
	// Request numbers the scenario's requests. A pull that repeats a killed one has the same number.
	Request int `json:"request"`
	// Earlier is how long the user had waited by Start, if this pull repeats one
	// that a fault killed.
	Earlier time.Duration `json:"earlier,omitempty"`
	Ending  Ending        `json:"ending"`
	Exit    int           `json:"exit"` // meaningful when Ending is Exited
	// Output is the end of what the pull wrote to standard error.
	Output string `json:"output,omitempty"`
	Expect Expect `json:"expect,omitempty"`

	// Wanted holds every right answer, by the hub's own account: one for each
	// version that the target named during the pull, filtered as the pull asked.
	Wanted []Release `json:"wanted"`
	// Delivered is what the lab found under the destination once the pull had
	// ended, however it ended, with the lab's own hashes.
	Delivered []Entry `json:"delivered,omitempty"`
	// Hashed is when the lab had read Delivered, if that was later than End.
	Hashed time.Duration `json:"hashed,omitempty"`
	// Sightings are the files seen at the final paths while the pull ran: one
	// for each time that a path appeared or changed.
	Sightings []Sighting `json:"sightings,omitempty"`

	// ID is the identifier that the pull reported for the whole release.
	ID string `json:"id,omitempty"`
	// Held is what the pull told its user, over all its files together.
	Held []Held `json:"held,omitempty"`

	// Floor is the least wait that the site's links allow, and PooledFloor the
	// least with every site's origin link. Zero means that nothing bounds it.
	Floor       time.Duration `json:"floor"`
	PooledFloor time.Duration `json:"pooled_floor,omitempty"`
	// FloorBy names the limit that sets Floor.
	FloorBy string `json:"floor_by,omitempty"`

	Usage Usage `json:"usage"`
}

// Complete reports whether the pull told its user that it had succeeded.
func (p *Pull) Complete() bool { return p.Ending == Exited && p.Exit == 0 }

// Wait returns how long the user waited, from the first request.
func (p *Pull) Wait() time.Duration { return p.Earlier + p.End - p.Start }

// Expect is what a scenario demands of a pull on a healthy node.
type Expect string

// The expectations. The zero value demands success.
const (
	Success Expect = ""
	Failure Expect = "failure" // nothing can supply the files
	Either  Expect = "either"  // it may fail, but not hang
)

// Release is a set of files, as one version of a target names them.
type Release struct {
	Commit string  `json:"commit,omitempty"`
	Files  []Entry `json:"files"`
}

// Size returns the sum of the files' sizes.
func (r Release) Size() (size int64) {
	for _, e := range r.Files {
		size += e.Size
	}
	return size
}

// Entry is a content at a path, relative to the destination of a pull.
type Entry struct {
	Path   string `json:"path"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	// ID is the identifier that Kettle reported for the file, if it did.
	ID string `json:"id,omitempty"`
}

// Sighting is a file found at a final path. Its SHA256 is empty if the lab
// took only its size.
type Sighting struct {
	At time.Duration `json:"at"`
	Entry
}

// Held is a count of bytes reported as verified and durable.
type Held struct {
	At    time.Duration `json:"at"`
	Bytes int64         `json:"bytes"`
}

// Add is a file that a node was given from outside, as by `kettle add`.
type Add struct {
	At   time.Duration `json:"at"`
	Node string        `json:"node"`
	File string        `json:"file"`
	// ID is the identifier that Kettle reported for the file, if it did.
	ID string `json:"id,omitempty"`
}
