package wire

import (
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Refusal says how much the hub took away when it refused a question.
type Refusal uint8

// The kinds of refusal.
const (
	// RevisionRefused means that the caller may still read the repository, but the revision is gone.
	RevisionRefused Refusal = 1 + iota
	// TokenRefused means that the origin no longer accepts the token for this target. It says nothing about other callers.
	TokenRefused
	// RepoRefused means that the repository is closed to this caller, and therefore is not public.
	RepoRefused
	// TokenInvalid means that the hub does not know the token, so it opens no repository.
	TokenInvalid
	// Unusable means that the origin's answer was of no use, and said nothing about access. It only asks for a pin.
	Unusable
	// PinMade is no refusal, but travels as one. It says that some node has pinned a release of the target's name.
	PinMade
)

// Verdict is the hub's last answer to one question of access: allowed or refused. The zero value means that none is
// known.
type Verdict struct {
	Refused bool `cbor:"1,keyasint,omitzero"`
	// At is when a node learnt of it, by that node's clock.
	At time.Time `cbor:"2,keyasint,omitzero"`
}

// Verdicts are the latest verdicts that bear on one question.
type Verdicts struct {
	// Anyone is whether the repository is public, and Caller whether the question's token may read it.
	Anyone Verdict `cbor:"1,keyasint,omitzero"`
	Caller Verdict `cbor:"2,keyasint,omitzero"`
	// Revision is whether the revision exists.
	Revision Verdict `cbor:"3,keyasint,omitzero"`
	// Latest is the last refusal of the question's token, under any name, or of its S3 prefix by any store.
	Latest Verdict `cbor:"4,keyasint,omitzero"`
}

// These revisions, which git does not allow, ask memory about the other names of a repository or an S3 prefix.
const (
	// NamesOf, followed by a realm, asks for its names. Alone it asks what the question's own name stands for. For a prefix it
	// asks for those above it, within one that the credential has had, and for the verdict on whether that realm's store still has it.
	NamesOf = "^names "
	// VerdictOn asks for the verdict on the credential under one name, and what that name stands for.
	VerdictOn = "^verdict"
	// MaxNames is how many other names are looked into.
	MaxNames = 16
)

// NameAlias says, in reply to those, that a name stood for a listing's repository when that was taken.
func NameAlias(name string, l source.Listing) Alias {
	return Alias{Revision: name, Commit: l.Realm + " " + l.Commit, Taken: l.Taken}
}

// Named returns what NameAlias was given.
func (a Alias) Named() (name, realm, commit string) {
	realm, commit, _ = strings.Cut(a.Commit, " ")
	return a.Revision, realm, commit
}

// MaxOwners bounds Piece.Owners.
const MaxOwners = 8

// ProofQuery asks the coordinator whether a repository has shown that it really has a file that is private elsewhere.
// With an Outcome, it reports the member's own attempt instead, and gets no reply. Sent the other way, it has a helper
// make the attempt.
type ProofQuery struct {
	ID uint64 `cbor:"1,keyasint"`
	// Owner stands for the repository.
	Owner   [16]byte     `cbor:"2,keyasint"`
	Key     source.Key   `cbor:"3,keyasint"`
	Outcome ProofOutcome `cbor:"4,keyasint,omitzero"`
	// Sample is set if the repository is public, so that a helper can ask for it.
	Sample *Sample `cbor:"5,keyasint,omitzero"`
}

func (q *ProofQuery) valid() bool { return q.Sample == nil || q.Key.Valid() && q.Sample.Valid() }

// Sample says what a repository has to serve: the ranges that follow from Seed, whose digests together have the digest Sum.
type Sample struct {
	Repo   string   `cbor:"1,keyasint"`
	Commit string   `cbor:"2,keyasint"`
	Path   string   `cbor:"3,keyasint"`
	Seed   [16]byte `cbor:"4,keyasint"`
	Sum    [32]byte `cbor:"5,keyasint"`
}

// Valid reports whether peers accept the sample in a message.
func (s *Sample) Valid() bool {
	return s.Repo != "" && len(s.Repo)+len(s.Commit)+len(s.Path) <= maxString
}

// ProofOutcome is how a member's attempt at a proof ended.
type ProofOutcome uint8

// The outcomes.
const (
	ProofPassed ProofOutcome = 1 + iota
	ProofFailed
	// ProofAbandoned means that a helper could not find out.
	ProofAbandoned
	// ProofUnderWay is no end. It renews the turn of a member that has a whole file to read.
	ProofUnderWay
)

// ProofReply answers a ProofQuery. With no flag set, another member is at work and this one asks again shortly.
type ProofReply struct {
	ID     uint64 `cbor:"1,keyasint"`
	Proven bool   `cbor:"2,keyasint,omitzero"`
	// YourTurn tells the member to ask the origin for the proof.
	YourTurn bool `cbor:"3,keyasint,omitzero"`
	// Failed says that the origin did not serve the sample to a helper that asked for this member.
	Failed bool `cbor:"4,keyasint,omitzero"`
}
