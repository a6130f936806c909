package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Bounds on the messages about orders and surveys.
const (
	// MaxOrders is how many orders a site takes at once.
	MaxOrders = 16
	// MaxReleases is how many releases a JobReport or a Summary describes.
	MaxReleases = 12
	// MaxOutlined is how many files of a release are outlined: the largest.
	MaxOutlined = 256
	// MaxText bounds a name, a pattern or a sentence, in bytes.
	MaxText = 400
	// MaxProgress bounds the bytes in a Progress, so that their sum over a site cannot overflow. A release may be larger.
	MaxProgress = 1 << 46
	// MaxWarnings bounds the warnings in a Summary.
	MaxWarnings = 256

	maxPatterns = 64
	maxSites    = 256
	maxMachines = 1 << 16
)

// Order asks the machines that it selects to download a release. It goes from a member to its coordinator, and on to
// the other sites that it names. Coordinators forget it within seconds, so its issuer keeps sending it, and gets a
// JobStatus from each site meanwhile.
type Order struct {
	// ID is random, so it outlives any coordinator.
	ID uint64 `cbor:"1,keyasint" json:"id"`
	// Target is a repository or an identifier. Commit is what the repository's
	// revision meant at the time Taken, and is what every machine gets.
	Target source.Target `cbor:"2,keyasint" json:"target"`
	Commit string        `cbor:"3,keyasint,omitzero" json:"commit,omitempty"`
	Taken  time.Time     `cbor:"4,keyasint,omitzero" json:"taken,omitzero"`
	// Private has each machine use its own daemon's token.
	Private bool     `cbor:"5,keyasint,omitzero" json:"private,omitempty"`
	Include []string `cbor:"6,keyasint,omitempty" json:"include,omitempty"`
	Exclude []string `cbor:"7,keyasint,omitempty" json:"exclude,omitempty"`
	// Sites is empty for all sites.
	Sites    []string `cbor:"8,keyasint,omitempty" json:"sites,omitempty"`
	Selector Selector `cbor:"9,keyasint,omitempty" json:"selector,omitempty"`
	// Withdrawn stops the machines, for good.
	Withdrawn bool `cbor:"10,keyasint,omitzero" json:"withdrawn,omitempty"`
	// Objects is set to an s3:// URL for files in an object store, which each machine lists with its daemon's own
	// credentials. Target.ID is then the ObjectsSum that the listing must have.
	Objects string `cbor:"80,keyasint,omitzero" json:"objects,omitempty"`
	// Hosts, if set, limits the order to the machines that it names.
	Hosts Hosts `cbor:"110,keyasint,omitempty" json:"hosts,omitempty"`
	// By is the user and the machine that gave the order.
	By string `cbor:"112,keyasint,omitzero" json:"-"`
	// Hub, if set, is the hub name of the machine that looked the revision up. At another hub the revision may mean another commit.
	Hub string `cbor:"113,keyasint,omitzero" json:"-"`
	// Sent is when the issuer's daemon sent this renewal, on a clock of its own.
	Sent time.Duration `cbor:"111,keyasint,omitzero" json:"-"`
}

// JobStatus is how far one site's machines have come with an order.
type JobStatus struct {
	Order uint64 `cbor:"1,keyasint" json:"order"`
	Site  string `cbor:"2,keyasint" json:"site"`
	// Others are the sites that this one's coordinator can pass orders to.
	Others []string `cbor:"3,keyasint,omitempty" json:"others,omitempty"`
	// Unsure says why the site may have machines that are not listed.
	Unsure   string    `cbor:"4,keyasint,omitzero" json:"unsure,omitempty"`
	Machines []Machine `cbor:"5,keyasint,omitempty" json:"machines,omitempty"`
	// Asked is the Sent of the last renewal that came before the machines were polled.
	Asked time.Duration `cbor:"6,keyasint,omitzero" json:"-"`
}

// JobStatusLife is how long a job status speaks for its site. It allows for the slower rounds of large sites.
func JobStatusLife(machines int) time.Duration {
	return 4*time.Second + time.Duration(machines)*4*time.Millisecond
}

// Machine is one member's progress with an order or a release.
type Machine struct {
	Addr     Addr   `cbor:"1,keyasint" json:"addr"`
	Name     string `cbor:"2,keyasint,omitzero" json:"name,omitempty"`
	Progress `cbor:"3,keyasint" json:"progress"`
}

// Phase is where a machine stands with a job.
type Phase uint8

// The phases of a job. A member reports the first three; only others can say the rest.
const (
	Working Phase = iota
	// Done means that every file is sealed.
	Done
	Failed
	// Silent machines are selected, and do not answer. They may have finished, but nobody can say that they still have the files.
	Silent
	// Unknown machines have not said whether an order selects them.
	Unknown
)

// Progress is how far a machine has come with a job: an order, or its own pulls of a release.
type Progress struct {
	Phase Phase `cbor:"1,keyasint,omitzero" json:"phase"`
	// Held counts the verified, durable bytes. Size is zero until the files are known.
	Held int64 `cbor:"2,keyasint,omitzero" json:"held"`
	Size int64 `cbor:"3,keyasint,omitzero" json:"size"`
	// Rate is recent, in bytes a second.
	Rate    int64         `cbor:"4,keyasint,omitzero" json:"rate"`
	Elapsed time.Duration `cbor:"5,keyasint,omitzero" json:"elapsed"`
	// Why says what the job is waiting for, or why it failed.
	Why string `cbor:"6,keyasint,omitzero" json:"why,omitempty"`
}

// JobPoll asks a member for its JobReport. It is sent only while there is an Order or a Survey.
type JobPoll struct {
	// Orders are those that select the member.
	Orders []Order `cbor:"1,keyasint,omitempty"`
	// Survey asks for the member's releases too, and Outline for the files of some.
	Survey  bool     `cbor:"2,keyasint,omitzero"`
	Outline []uint64 `cbor:"3,keyasint,omitempty"`
}

// JobReport is a member's progress with prefetches and pulls. It is sent as a session starts, in answer to each JobPoll, and when a job ends.
type JobReport struct {
	// Received counts since the daemon started. Rates are recent, in bytes a second.
	Received status.Bytes `cbor:"3,keyasint,omitzero"`
	Rates    status.Bytes `cbor:"4,keyasint,omitzero"`
	Jobs     []Job        `cbor:"5,keyasint,omitempty"`
	Releases []Job        `cbor:"6,keyasint,omitempty"`
	Outlines []Outline    `cbor:"7,keyasint,omitempty"`
}

// Job is a member's progress with the order, or the release, of that ID.
type Job struct {
	ID       uint64 `cbor:"1,keyasint"`
	Progress `cbor:"2,keyasint"`
	Received status.Bytes `cbor:"3,keyasint,omitzero"`
	// Rest is how long ago the job ended.
	Rest time.Duration `cbor:"4,keyasint,omitzero"`
}

// Outline says what a release is made of. A private one has no name, commit or paths.
type Outline struct {
	// ID is keyed with the fleet key, so it does not confirm a guess at the name.
	ID     uint64         `cbor:"1,keyasint"`
	Name   string         `cbor:"2,keyasint,omitzero"`
	Commit string         `cbor:"3,keyasint,omitzero"`
	Files  []OutlinedFile `cbor:"4,keyasint,omitempty"`
}

// OutlinedFile is one file of an Outline.
type OutlinedFile struct {
	Path string     `cbor:"1,keyasint,omitzero"`
	Key  source.Key `cbor:"2,keyasint"`
}

// Valid reports whether peers will accept the order.
func (o Order) Valid() bool {
	if o.Objects != "" && (o.Target.ID.IsZero() || !o.Pinned().Origin().HasPrefixes() || !short(o.Objects)) {
		return false
	}
	target, err := source.ParseTarget(o.Target.String())
	pinned, _ := source.ParseTarget(o.Pinned().String())
	return o.ID != 0 && err == nil && target == o.Target && target.URL == "" && short(target.String()) &&
		pinned == o.Pinned() && short(o.Commit) && short(o.By) && short(o.Hub) && (target.Repo == "") == (o.Commit == "") &&
		upTo(maxPatterns, o.Include, short) && upTo(maxPatterns, o.Exclude, short) &&
		upTo(maxSites, o.Sites, short) && o.Selector.Check() == nil && o.Hosts.Check() == nil
}

// Named returns the target as the order's issuer gave it.
func (o Order) Named() source.Target {
	if o.Objects != "" {
		return source.Target{URL: o.Objects}
	}
	return o.Target
}

// Pinned returns the target with the commit for its revision.
func (o Order) Pinned() source.Target {
	if o.Objects != "" {
		return o.Named()
	}
	return source.Target{Repo: o.Target.Repo, Revision: o.Commit, ID: o.Target.ID}
}

func (t *JobStatus) valid() bool {
	return short(t.Site) && short(t.Unsure) && upTo(maxSites, t.Others, short) &&
		upTo(maxMachines, t.Machines, Machine.valid)
}

func (m Machine) valid() bool { return m.Addr.IsValid() && short(m.Name) && m.Progress.valid() }

func (p Progress) valid() bool {
	return p.Phase <= Unknown && p.Held >= 0 && p.Held <= p.Size && p.Size <= MaxProgress &&
		p.Rate >= 0 && p.Rate <= MaxProgress && p.Elapsed >= 0 && short(p.Why)
}

func (m *JobPoll) valid() bool {
	return upTo(MaxOrders, m.Orders, Order.Valid) && len(m.Outline) <= MaxReleases
}

func (c *JobReport) valid() bool {
	return validBytes(c.Received) && validBytes(c.Rates) &&
		upTo(MaxOrders, c.Jobs, Job.valid) && upTo(MaxReleases, c.Releases, Job.valid) &&
		upTo(MaxReleases, c.Outlines, Outline.valid)
}

func validBytes(s status.Bytes) bool { return min(s.Origin, s.Site, s.Remote, s.Saved) >= 0 }

func (j Job) valid() bool {
	return j.Phase <= Failed && j.Progress.valid() && validBytes(j.Received) && j.Rest >= 0
}

func (o Outline) valid() bool {
	return short(o.Name) && short(o.Commit) &&
		upTo(MaxOutlined, o.Files, func(f OutlinedFile) bool { return short(f.Path) && f.Key.Valid() })
}

func short(text string) bool { return len(text) <= MaxText }

func upTo[T any](limit int, items []T, ok func(T) bool) bool {
	return len(items) <= limit && all(items, ok)
}
