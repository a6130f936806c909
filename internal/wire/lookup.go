package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Question asks which files a target stands for, when read with one token. Equal questions share an answer.
type Question struct {
	Target source.Target `cbor:"1,keyasint"`
	// Credential is a fingerprint of the token, or zero for none.
	Credential [16]byte `cbor:"2,keyasint,omitzero"`
	// Login is set if the token has a short password, whose Credential differs from node to node. It is a hash of the user's name.
	Login [16]byte     `cbor:"9,keyasint,omitzero"`
	Kind  QuestionKind `cbor:"3,keyasint,omitzero"`
	// Grace is how long the origin's last yes to the token stands in for it in an outage.
	Grace time.Duration `cbor:"4,keyasint,omitzero"`
	// Realm is set for an object store, as in its listings. Other stores may have a bucket of the same name.
	Realm string `cbor:"5,keyasint,omitzero"`
	// Hub is the asker's --hub-name, if the target is on the hub. A node with another hub name knows nothing of the question.
	Hub string `cbor:"8,keyasint,omitzero"`
	// Key and Owner are set for FindOwners and FindReader.
	Key   source.Key   `cbor:"6,keyasint,omitzero"`
	Owner source.Owner `cbor:"7,keyasint,omitzero"`
}

// QuestionKind says what a question is after.
type QuestionKind uint8

// The kinds of question.
const (
	// FindListing asks the origin, or for an identifier the nodes' memory.
	FindListing QuestionKind = iota
	// FindPin follows a refusal, or another answer of the origin's that was of no use. Only a release that an operator has pinned can stand in.
	FindPin
	// AnnouncePin tells every node that a release of the target's name has been pinned. The answer has its other names.
	AnnouncePin
	// FindOwners asks to whom a private file belongs. Its answer is an Ownership.
	FindOwners
	// FindReader asks whether the question's token has ever been granted the scope in Owner. If so, the answer's Ownership has Key.
	// With no Owner, its Sources are the repositories for which the token has a grant.
	FindReader
)

// OfMemory reports whether the question is answered only from what nodes have saved, and is never put to the origin.
func (q Question) OfMemory() bool { return !q.Target.ID.IsZero() || q.Kind != FindListing }

// OfPins reports whether the question is about pins.
func (q Question) OfPins() bool { return q.Kind == FindPin || q.Kind == AnnouncePin }

// Lookup asks the coordinator what a target means. Sent the other way, it tells
// one of the members that asked to put the question to the origin.
type Lookup struct {
	Question Question `cbor:"1,keyasint"`
	// Confirmed is a listing whose files two members have lately read from this member's hub. They need not be read
	// again if the revision still names its commit. For a prefix it is one member's, and gives only the sizes of parts.
	Confirmed *source.Listing `cbor:"60,keyasint,omitzero"`
	// Store is set with ForOthers for a question to an object store. The member only sees whether that address answers.
	Store *string `cbor:"6,keyasint,omitzero"`
	// Stamp tells the sender which of its Lookups an Answer is for. It means nothing to the receiver.
	Stamp int64 `cbor:"2,keyasint,omitzero"`
	// ForOthers has a member put a question that it did not ask, with no token.
	ForOthers bool `cbor:"40,keyasint,omitzero"`
	// Begun is set by a member that was let download the file in an earlier session, and has not failed.
	Begun bool `cbor:"3,keyasint,omitzero"`
	// Download lets an agent download a URL's file, as it has asked to.
	Download bool `cbor:"5,keyasint,omitzero"`
	// Within, if set, asks a member only for the answer of a download that it has finished within that time.
	Within time.Duration `cbor:"9,keyasint,omitzero"`
	// Again is set if the coordinator has had no room for the question before.
	Again bool `cbor:"4,keyasint,omitzero"`
}

// PastGrace begins the problem of a question that memory would answer if its Grace were longer.
const PastGrace = "the origin is failing, and its last yes to this caller is older than "

// PinAway begins the problem of a search for a pin, if one was made and the nodes that may have it were away.
const PinAway = "the origin refuses it, and a machine that may have it pinned does not answer"

// MaxAnswerAge is how long after the origin was asked its answer may be given to a new caller.
const MaxAnswerAge = 5 * time.Second

// Answer replies to a Lookup. If its problem is a temporary one, it says what the asker is waiting for, and another
// Answer follows.
type Answer struct {
	Question Question        `cbor:"1,keyasint"`
	Listing  *source.Listing `cbor:"2,keyasint,omitzero"`
	Problem  *errcode.Error  `cbor:"3,keyasint,omitzero"`
	// Remembered is set if the listing came from a node, not from the origin.
	Remembered bool `cbor:"4,keyasint,omitzero"`
	// GrantAge is set with a remembered private listing. It is how long before the search the origin last let the token in.
	GrantAge time.Duration `cbor:"11,keyasint,omitzero"`
	// Stranger is as in Memory.
	Stranger bool `cbor:"12,keyasint,omitzero"`
	// Ownership is set in place of a listing, for FindOwners.
	Ownership *Ownership `cbor:"13,keyasint,omitzero"`
	// NoRoute is set if a remembered listing is given only because the member seems not to reach the hub at all.
	NoRoute bool `cbor:"9,keyasint,omitzero"`
	// Handed is set by an agent that took the files from Lookup.Confirmed, and did not read them itself.
	Handed bool `cbor:"60,keyasint,omitzero"`
	// Dropped is set, with a temporary problem, if the coordinator has no room for the question. The member asks again.
	Dropped bool `cbor:"8,keyasint,omitzero"`
	// Unknown is set, with a temporary problem, if a search of memory has found nothing while some nodes were away.
	Unknown bool `cbor:"14,keyasint,omitzero"`
	// Aliases are those of all the Memory replies.
	Aliases []Alias `cbor:"70,keyasint,omitempty"`
	// Store is set by an agent whose signed request to an object store has failed for now. It is the address, with no secret.
	Store *string `cbor:"10,keyasint,omitzero"`
	// Stamp is that of the Lookup. Age is how long before that Lookup arrived the origin was asked, and is negative if
	// it was asked afterwards.
	Stamp int64         `cbor:"5,keyasint,omitzero"`
	Age   time.Duration `cbor:"6,keyasint,omitzero"`
	// Lasted is how much later than that the origin was last asked, and still let the caller in. It is negative for
	// a remembered listing that rests on an earlier permission.
	Lasted time.Duration `cbor:"7,keyasint,omitzero"`
	// Asked is what the receiver makes of Stamp and Age: when the origin was asked, by the receiver's clock.
	Asked time.Time `cbor:"-"`
}

// Withdraw says that the member no longer waits for an answer.
type Withdraw struct {
	Question Question `cbor:"1,keyasint"`
}

// Recall asks a member, or another site, for a listing that it remembers.
type Recall struct {
	Question Question `cbor:"1,keyasint"`
}

// Memory replies to a Recall, with the best listing that the sender has saved, if any.
type Memory struct {
	Question Question        `cbor:"1,keyasint"`
	Listing  *source.Listing `cbor:"2,keyasint,omitzero"`
	// Partial is set in a reply to another site if some members did not answer, and by a member that could not read its records.
	Partial bool `cbor:"4,keyasint,omitzero"`
	// Unfounded is set in a reply to another site if the sender's site has had no `kettle init`, and so denies no identifier.
	Unfounded bool `cbor:"130,keyasint,omitzero"`
	// Lacks is set if the listing is for an identifier or a pin, and the sender does not have all its files whole.
	Lacks bool `cbor:"9,keyasint,omitzero"`
	// PinHeard is set in reply to FindPin, if the sender has ever heard that a release of that name was pinned.
	PinHeard bool `cbor:"6,keyasint,omitzero"`
	// Aliases are set in reply to FindPin and AnnouncePin. They are the sender's names for pinned commits.
	// In reply to FindListing for a commit, they are all the names that the commit has had there.
	Aliases []Alias `cbor:"70,keyasint,omitempty"`
	// Access is sent with or without a listing.
	Access Access `cbor:"60,keyasint,omitzero"`
	// Stranger is set if the listing is of a restricted addition, and the token is not known to have read its sources.
	Stranger bool `cbor:"7,keyasint,omitzero"`
	// Ownership is set in reply to FindOwners.
	Ownership *Ownership `cbor:"8,keyasint,omitzero"`
	// Pinned is set if an operator has pinned the listing, so that no refusal counts against it.
	Pinned bool `cbor:"61,keyasint,omitzero"`
}

// Alias says that a branch or a tag named a commit at some time. The node that has pinned the commit may not know that.
type Alias struct {
	Revision string    `cbor:"1,keyasint"`
	Commit   string    `cbor:"2,keyasint"`
	Taken    time.Time `cbor:"3,keyasint,omitzero"`
}

// MaxAliases bounds the aliases in one message.
const MaxAliases = 256

// MergeAliases returns the latest alias of each revision in two lists.
func MergeAliases(a, b []Alias) []Alias {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y Alias) int {
		return cmp.Or(cmp.Compare(x.Revision, y.Revision), y.Taken.Compare(x.Taken), cmp.Compare(x.Commit, y.Commit))
	})
	all = slices.CompactFunc(all, func(x, y Alias) bool { return x.Revision == y.Revision })
	return all[:min(len(all), MaxAliases)]
}

// Probe asks a member to see whether the hub answers at all. The member sends it
// back if the hub does, and otherwise says nothing.
type Probe struct{}

// UsesHub tells the coordinator which hub a member asks. It comes before the session's first Lookup.
type UsesHub struct {
	// Route is the hub's URL, with the proxy through which the member reaches it, if any.
	Route string `cbor:"1,keyasint"`
	// Name is the member's --hub-name.
	Name string `cbor:"2,keyasint"`
	// Cache is how many bytes the member will hold for others. If it is zero, the member is never a helper.
	Cache int64 `cbor:"40,keyasint,omitzero"`
	// Lends is set if it will also be a helper for other sites.
	Lends bool `cbor:"41,keyasint,omitzero"`
}

// LookupProgress says that the hub has just sent a member more of the answer to a question.
type LookupProgress struct {
	Question Question `cbor:"1,keyasint"`
	// Download is set if the lookup can get no further without downloading the file. The agent waits for leave to do so.
	Download bool `cbor:"2,keyasint,omitzero"`
	// Waited is set with Download. It is how long the member has had the question, under any coordinator.
	Waited time.Duration `cbor:"9,keyasint,omitzero"`
}

// Correction tells a member what its hub has just said of a revision, so that the member can forget a false file list
// and stop taking an older commit for the newest.
type Correction struct {
	Target source.Target `cbor:"1,keyasint"`
	Commit string        `cbor:"2,keyasint"`
	// Sum is the listing's source.Listing.Sum.
	Sum   manifest.Hash `cbor:"3,keyasint"`
	Taken time.Time     `cbor:"4,keyasint"`
}

// NewCorrection describes the hub's listing of a target.
func NewCorrection(target source.Target, l *source.Listing) *Correction {
	return &Correction{Target: target, Commit: l.Commit, Sum: l.Sum(), Taken: l.Taken}
}
