package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// This file has the standing orders of `kettle keep`. Those of `kettle prefetch`, which end with their command, are in jobs.go.

// Bounds on standing orders.
const (
	// MaxStanding is how many a fleet takes.
	MaxStanding = 256
	// MaxNewest is how many versions one can keep of a repository.
	MaxNewest = 100
	// MinInterval is the least time between two looks at an origin.
	MinInterval = 100 * time.Millisecond
)

// StandingOrder has some machines keep the newest versions of something.
type StandingOrder struct {
	// Target is a [source.Target] or a [source.Organisation], as its method String spells it.
	Target string `json:"target"`
	// A machine must meet all of Sites, Selector and Hosts that are set.
	Sites    []string `json:"sites,omitempty"`
	Selector Selector `json:"selector,omitempty"`
	Hosts    Hosts    `json:"hosts,omitempty"`
	Newest   int      `json:"newest"`
	Include  []string `json:"include,omitempty"`
	Exclude  []string `json:"exclude,omitempty"`
	// Interval spaces a site's looks at the origin.
	Interval time.Duration `json:"interval"`
	// Private is set if the target's name must be kept from ordinary users.
	Private bool `json:"private,omitempty"`
	// By is the user and the machine that gave the order.
	By string `json:"by,omitempty"`
}

// Check reports the first mistake in an order.
func (o StandingOrder) Check() error {
	switch spelt, err := SpellOrderTarget(o.Target); {
	case err != nil:
		return err
	case o.Newest < 1 || o.Newest > MaxNewest:
		return errcode.New(errcode.Invalid, "--newest must be from 1 to %d", MaxNewest)
	case o.Newest > 1 && o.Single().Origin().HasPrefixes():
		return errcode.New(errcode.Invalid, "an object store has only its present version, so --newest must be 1")
	case o.Interval < MinInterval:
		return errcode.New(errcode.Invalid, "--interval must be at least %s", MinInterval)
	case spelt != o.Target || !short(spelt) || !upTo(maxPatterns, o.Include, short) || !upTo(maxPatterns, o.Exclude, short) ||
		!upTo(maxSites, o.Sites, short):
		return errcode.New(errcode.Invalid, "the order is malformed, or has too many or too long patterns")
	}
	return cmp.Or(o.Selector.Check(), o.Hosts.Check())
}

// SpellOrderTarget returns what a user has typed as a StandingOrder's Target.
func SpellOrderTarget(text string) (string, error) {
	if source.IsOrganisation(text) {
		org, err := source.ParseOrganisation(text)
		return org.String(), err
	}
	target, err := source.ParseTarget(text)
	if err == nil && target.Origin() == source.HTTPOrigin {
		err = errcode.New(errcode.Invalid, "a URL has no versions; give a repository as [datasets/]ORG/NAME[@REV], "+
			"or pull this on one machine and keep the identifier that is printed; if the file is private, `kettle publish` it first")
	}
	return target.String(), err
}

// Single returns the order's target, or zero if that is an organisation.
func (o StandingOrder) Single() source.Target {
	target, _ := source.ParseTarget(o.Target)
	return target
}

// Organisation returns the order's target, if it is one.
func (o StandingOrder) Organisation() (_ source.Organisation, ok bool) {
	org, err := source.ParseOrganisation(o.Target)
	return org, err == nil && source.IsOrganisation(o.Target)
}

// Selects reports whether the order is for a machine.
func (o StandingOrder) Selects(site string, m MachineInfo) bool {
	return o.Covers(site) && o.Selector.Match(m.Labels) && (len(o.Hosts) == 0 || o.Hosts.Match(m.Addr, m.Name))
}

// Covers reports whether the order may be for some machines of a site.
func (o StandingOrder) Covers(site string) bool {
	return len(o.Sites) == 0 || slices.Contains(o.Sites, site)
}

// OrderCall is a call about standing orders. It sets one of the fields after Reach.
type OrderCall struct {
	// Reach is ReachSite if the receiver's coordinator must answer, and ReachFleet if that of every site must.
	Reach Reach `cbor:"1,keyasint,omitzero"`
	// Look is the key of an order, about which the receiver is to ask the origin. It is repeated while the reply is pending.
	Look  uint64 `cbor:"3,keyasint,omitzero"`
	Tally bool   `cbor:"4,keyasint,omitzero"`
	// Holders is the key of an order. The coordinator is to name some lasting machines that have met it.
	Holders uint64 `cbor:"5,keyasint,omitzero"`
	// Vouch names an ordered copy, which the receiver is to hash. It is repeated while the reply is pending.
	Vouch uint64 `cbor:"6,keyasint,omitzero"`
	// Waited goes with Vouch, and is how long ago the first such call was made. No hash counts that began earlier.
	Waited time.Duration `cbor:"7,keyasint,omitzero"`
}

func (*OrderCall) returns(OrderReply) {}

// OrderReply answers an OrderCall.
type OrderReply struct {
	// Sightings are the origin's present versions, if they are new. Trouble says why some may be missing.
	Sightings []Snapshot   `cbor:"1,keyasint,omitempty"`
	Trouble   string       `cbor:"2,keyasint,omitzero"`
	Pending   bool         `cbor:"3,keyasint,omitzero"`
	Tallies   []OrderTally `cbor:"4,keyasint,omitempty"`
	// Answered is set if the Trouble is no reason to look again early: the origin has refused, or has listed the organisation.
	Answered bool   `cbor:"5,keyasint,omitzero"`
	Holders  []Addr `cbor:"6,keyasint,omitempty"`
	// Vouched is set if the copy is right, and its machine is not drained.
	Vouched bool `cbor:"7,keyasint,omitzero"`
	// Unanswered are the sites that a call with ReachFleet has not reached.
	Unanswered []string `cbor:"8,keyasint,omitempty"`
}

// Snapshot is one version: what a branch, a published name or an s3:// prefix meant at some time.
type Snapshot struct {
	Target source.Target `cbor:"1,keyasint" json:"-"`
	// Commit is the whole [source.Listing.ObjectsSum] for an object store, and empty for an identifier.
	Commit string `cbor:"2,keyasint,omitzero" json:"commit"`
	// Taken and Private are as in its listing.
	Taken   time.Time `cbor:"3,keyasint,omitzero" json:"taken,omitzero"`
	Private bool      `cbor:"4,keyasint,omitzero" json:"private,omitempty"`
	// Hub is as in an [Order]. The coordinator adds it for the table.
	Hub string `cbor:"-" json:"hub,omitempty"`
}

// SnapshotOf returns the version that a target's listing is of.
func SnapshotOf(target source.Target, l source.Listing) Snapshot {
	v := Snapshot{Target: target, Taken: l.Taken, Private: l.Private}
	switch kind := target.Origin(); {
	case kind.HasRevisions():
		v.Commit = l.Commit
	case kind.HasPrefixes():
		v.Commit = l.ObjectsSum().String()
	}
	return v
}

// Order returns the order to get some files of the version. It has no ID, and selects every machine.
func (v Snapshot) Order(include, exclude []string) Order {
	o := Order{Target: v.Target, Commit: v.Commit, Taken: v.Taken, Private: v.Private, Hub: v.Hub, Include: include, Exclude: exclude}
	if v.Target.Origin().HasPrefixes() {
		sum, _ := manifest.ParseHash(v.Commit) // No listing has the zero sum.
		o.Objects, o.Target, o.Commit = v.Target.URL, source.Target{ID: sum}, ""
	}
	return o
}

// OrderState is how far one machine is with a standing order.
type OrderState struct {
	// Goal is a digest of what the machine takes the order to ask for.
	Goal     uint64 `cbor:"1,keyasint"`
	Progress `cbor:"2,keyasint"`
}

// OrderTally is how far one site is with a standing order.
type OrderTally struct {
	Key  uint64 `cbor:"1,keyasint" json:"-"`
	Site string `cbor:"2,keyasint" json:"site"`
	// Versions counts those that the order asks for now. Trouble says why the origin may have newer ones.
	Versions int    `cbor:"3,keyasint,omitzero" json:"versions"`
	Trouble  string `cbor:"4,keyasint,omitzero" json:"trouble,omitempty"`
	// Machines counts those that are selected, or have not said what they are. Done counts those that have every version.
	Machines int `cbor:"5,keyasint,omitzero" json:"machines"`
	Done     int `cbor:"6,keyasint,omitzero" json:"done"`
	// Behind has the worst of the rest.
	Behind []Machine `cbor:"7,keyasint,omitempty" json:"behind,omitempty"`
}

func (r OrderReply) valid() bool {
	return short(r.Trouble) && validSites(r.Unanswered) && all(r.Sightings, func(v Snapshot) bool { return short(v.Commit) }) &&
		all(r.Tallies, func(t OrderTally) bool { return short(t.Site) && short(t.Trouble) && all(t.Behind, Machine.valid) })
}
