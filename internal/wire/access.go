package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Refusal says that the origin has refused a question. A member calls its coordinator with it, and the coordinator sends it on to
// every member and site. Each node records it before it replies to any later [Recall].
type Refusal struct {
	// These are as in the Question. Credential is zero if the caller had no token.
	Target     source.Target `cbor:"1,keyasint"`
	Hub        string        `cbor:"2,keyasint,omitzero"`
	Realm      string        `cbor:"3,keyasint,omitzero"`
	Credential [16]byte      `cbor:"4,keyasint,omitzero"`
	Login      [16]byte      `cbor:"5,keyasint,omitzero"`

	Extent Extent `cbor:"6,keyasint"`
}

// Refusal returns the origin's refusal of the question.
func (q Question) Refusal(extent Extent) Refusal {
	return Refusal{Target: q.Target, Hub: q.Hub, Realm: q.Realm, Credential: q.Credential, Login: q.Login, Extent: extent}
}

func (*Refusal) returns(NoResult) {}

func (Refusal) limit() int { return SmallMessage }

func (r Refusal) valid() bool {
	return r.Extent != 0 && Question{Target: r.Target, Hub: r.Hub, Realm: r.Realm}.Valid()
}

// Extent says how much a refusal has taken away. Zero means nothing.
type Extent uint8

// The extents of a refusal.
const (
	// RevisionRefused means that the caller may still read the repository, but the revision is gone.
	RevisionRefused Extent = 1 + iota
	// TokenRefused means that the origin no longer accepts the token for this target. It says nothing about other callers.
	TokenRefused
	// RepoRefused means that the repository is closed to this caller, and therefore is not public.
	RepoRefused
	// TokenInvalid means that the origin does not know the token, so it opens nothing.
	TokenInvalid
)

// Access is what the sender knows of the origin's word on one question. It has ages and no dates, so that no two machines'
// clocks are compared.
type Access struct {
	// Anyone is the last word on whether the name is public, Caller on whether the question's token may read it, and
	// Revision on whether the revision exists.
	Anyone   *Word `cbor:"1,keyasint,omitzero"`
	Caller   *Word `cbor:"2,keyasint,omitzero"`
	Revision *Word `cbor:"3,keyasint,omitzero"`
	// Grants are those of the question's token under that very name.
	Grants []Grant `cbor:"4,keyasint,omitempty"`
	// Named is Caller under that very name. A token that was found invalid elsewhere still gets what is public.
	Named *Word `cbor:"5,keyasint,omitzero"`
	// Suspensions are the refusals under other names, or on other nodes' fingerprints of the token, that bear on the question.
	Suspensions []Suspension `cbor:"6,keyasint,omitempty"`
}

// Suspension is a refusal that makes every earlier yes void, without being the origin's word on the question's own name.
type Suspension struct {
	// Repository limits it to the listings that have this [source.Listing.Repository]. Zero means any listing.
	Repository source.Owner `cbor:"1,keyasint,omitzero"`
	// Closed is set if the refusal was of callers with no token, so that it voids a public listing and no grant.
	Closed bool          `cbor:"2,keyasint,omitzero"`
	Age    time.Duration `cbor:"3,keyasint,omitzero"`
}

// MaxSuspensions bounds Access.Suspensions. The latest are sent.
const MaxSuspensions = 1 << 10

// LatestSuspensions returns as many of the latest suspensions as a message can have, in a fixed order.
func LatestSuspensions(all []Suspension) []Suspension {
	slices.SortStableFunc(all, func(x, y Suspension) int {
		return cmp.Or(cmp.Compare(x.Age, y.Age), slices.Compare(x.Repository[:], y.Repository[:]))
	})
	return all[:min(len(all), MaxSuspensions)]
}

// Word is a yes or a refusal.
type Word struct {
	Refused bool          `cbor:"1,keyasint,omitzero"`
	Age     time.Duration `cbor:"2,keyasint,omitzero"`
}

// Grant is the origin's yes for the private listings that have one [source.Listing.Scope].
type Grant struct {
	Scope source.Owner  `cbor:"1,keyasint"`
	Age   time.Duration `cbor:"2,keyasint,omitzero"`
}

// MaxGrants bounds Access.Grants.
const MaxGrants = 64

// MaxOwners bounds Piece.Owners and Ownership.Sources.
const MaxOwners = 64

// Ownership answers FindOwners.
type Ownership struct {
	// Owned are files that the question's owner may be given: its own file if that is one, and others of its commit.
	Owned []source.Key `cbor:"1,keyasint,omitempty"`
	// Sources are private repositories that the question's file has come from.
	Sources []FileSource `cbor:"2,keyasint,omitempty"`
	// Partial is set if some who were asked have not replied in time.
	Partial bool `cbor:"3,keyasint,omitzero"`
}

// FileSource is a repository that lists a private file.
type FileSource struct {
	Owner  source.Owner  `cbor:"1,keyasint"`
	Commit source.Target `cbor:"2,keyasint"`
	// Whole is set if the file belongs to it. Otherwise it may have served only some of the bytes, or none.
	Whole bool `cbor:"3,keyasint,omitzero"`
}

func validOwnership(o *Ownership) bool {
	return o == nil || len(o.Sources) <= MaxOwners && all(o.Owned, source.Key.Valid) &&
		all(o.Sources, func(s FileSource) bool { return Question{Target: s.Commit}.Valid() })
}
