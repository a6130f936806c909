package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Refusal says how much the hub took away when it refused a question.
type Refusal uint8

// The kinds of refusal.
const (
	// RevisionRefused means that the caller may still read the repository, but the revision is gone.
	RevisionRefused Refusal = 1 + iota
	// TokenRefused means that the hub no longer accepts the token. It says nothing about other callers.
	TokenRefused
	// RepoRefused means that the repository is closed to this caller, and therefore is not public.
	RepoRefused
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
}

// MaxOwners bounds Piece.Owners.
const MaxOwners = 8

// ProofQuery asks the coordinator whether a repository has shown that it really has a file that is private elsewhere.
// With an Outcome, it reports the member's own attempt instead, and gets no reply.
type ProofQuery struct {
	ID uint64 `cbor:"1,keyasint"`
	// Owner stands for the repository.
	Owner   [16]byte     `cbor:"2,keyasint"`
	Key     source.Key   `cbor:"3,keyasint"`
	Outcome ProofOutcome `cbor:"4,keyasint,omitzero"`
}

// ProofOutcome is how a member's attempt at a proof ended.
type ProofOutcome uint8

// The outcomes.
const (
	ProofPassed ProofOutcome = 1 + iota
	ProofFailed
)

// ProofReply answers a ProofQuery. With neither flag set, another member is at work and this one asks again shortly.
type ProofReply struct {
	ID     uint64 `cbor:"1,keyasint"`
	Proven bool   `cbor:"2,keyasint,omitzero"`
	// YourTurn tells the member to ask the origin for the proof.
	YourTurn bool `cbor:"3,keyasint,omitzero"`
}
