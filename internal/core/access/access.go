// Package access decides whether one caller may be given one release now.
//
// [Decide] has the rules. Its callers only gather [Evidence], and act on the [Decision]:
//
//	a pull, a hold, a range or the endpoint  has a permission, and asks whether that is still good
//	the coordinator                          has remembered listings, and asks which may stand in for a failing origin
//	a node that is cut off from its site     asks the same of its own memory
//
// A [History] is what the nodes remember of the origin's answers, and [Learn] says what a new answer adds to that.
//
// The package does no I/O and reads no clock.
package access

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// A permission's age runs from when the origin was asked, so access that the origin has taken away ends within a minute.
const (
	// RenewAfter is the age at which the origin is asked again, in the background.
	RenewAfter = 30 * time.Second
	// MaxAge is the age at which a permission is too old to deliver a file with.
	MaxAge = 45 * time.Second
	// sharedAge is how long the origin's yes on one machine serves the same token on machines that cannot ask. It is less
	// than MaxAge, so that the permission which follows from it can still be used.
	sharedAge = 40 * time.Second
	// clockSkew is how far the origin's clock, which dates a listing, may be ahead of the clock that dates a refusal.
	clockSkew = 30 * time.Minute
)

// Permission is the basis on which one caller was given a listing. The listing itself is the same for every caller. The times
// are by this process's clock, and never later than the truth.
type Permission struct {
	// Allowed is when the origin let the caller in, or when memory stood in for the origin.
	Allowed time.Time
	// Granted is when the origin itself last let the caller in. It differs from Allowed only if Remembered is set.
	Granted time.Time
	// Remembered is set if the listing came from a node's memory or from a pin.
	Remembered bool
}

// Release is what the rules need to know of a listing.
type Release struct {
	// Unrestricted is set if no origin can take the files away: they were added or published, or come from a bare URL.
	Unrestricted bool
	Private      bool
	// Pinned is set if an operator pinned the release while it was public.
	Pinned bool
	// Scope and Repository are as the listing's methods give them. Only a private release has a Scope.
	Scope, Repository source.Owner
	// Listed is when the origin gave the listing, by the origin's clock. It is zero if that is not known.
	Listed time.Time
}

// ReleaseOf describes a listing that is not pinned.
func ReleaseOf(l source.Listing) Release {
	r := Release{Unrestricted: len(l.Permissions()) == 0, Private: l.Private, Repository: l.Repository(), Listed: l.Taken}
	if l.Private {
		r.Scope = l.Scope()
	}
	return r
}

// Origin is what is known of the release's origin at present.
type Origin uint8

// In every state but Available, the origin has failed the caller's lookup.
const (
	// Available means that the origin can be asked. Memory then counts for nothing.
	Available Origin = iota
	// Down means that the origin fails a majority of the site, for its own sake.
	Down
	// AnswersOthers means that the origin answers other machines or other tokens.
	AnswersOthers
	// Unknown means that the machines at hand cannot tell which of those two is so, as when they are a minority.
	Unknown
)

// Evidence is all that a decision rests on. Its zero value allows nothing.
type Evidence struct {
	Release Release
	Origin  Origin

	// These count while the origin is Available.

	// Allowed is the caller's latest [Permission.Allowed] for the release on this node, or zero.
	Allowed time.Time
	// Within, if set, takes the place of MaxAge for a caller that needs a younger permission.
	Within time.Duration
	// Refused is when this node last heard that the origin refused the caller this release, or zero.
	Refused time.Time
	// Unanswered is when the caller last gave up waiting for the origin to renew the permission, or zero.
	Unanswered time.Time

	// These count while it is not.

	History History
	// Hidden is set if the origin has just kept the release from another machine that asked with no token.
	Hidden bool
	// Grace is how long a grant lasts while the origin is Down.
	Grace time.Duration
}

// Verdict says what becomes of a caller.
type Verdict uint8

// The verdicts.
const (
	// Wait means that the evidence is too little or too old. The origin's next answer settles the matter.
	Wait Verdict = iota
	// Allow means that the caller may have the release now.
	Allow
	// Refuse means that the origin's last word is no. Only a new yes from the origin changes that.
	Refuse
)

// Reason names the rule behind a verdict.
type Reason string

// The reasons to allow.
const (
	Unrestricted Reason = "no origin controls these files"
	Permitted    Reason = "the origin has just let the caller in"
	Excused      Reason = "the release was public, and the origin is slow to confirm that"
	Pinned       Reason = "an operator has pinned the release"
	Public       Reason = "the release was public when the origin last answered"
	WithinGrace  Reason = "the origin is down, and its last yes is within the grace"
	SharedGrant  Reason = "the origin has just let this token in on another machine"
)

// The reasons to wait.
const (
	Expired Reason = "the origin has to confirm the caller's access again"
	// ExpiredPublic is Expired for a caller that will be Excused if the origin does not answer soon.
	ExpiredPublic Reason = "the origin has to confirm again that the release is public"
	NoGrant       Reason = "no node knows that the origin has let this token in"
	PastGrace     Reason = "the origin is down, and its last yes is older than the grace"
	Unconfirmed   Reason = "the origin is not known to be down, and has not lately let this token in"
)

// The reasons to refuse.
const (
	Gone         Reason = "the origin no longer has this revision"
	Closed       Reason = "the origin has refused a caller with no token"
	TokenRefused Reason = "the origin has refused this token"
	Suspended    Reason = "the origin has refused the same files under another name, or this login on another machine"
	Hidden       Reason = "the origin has just hidden the release from another machine"
)

// Decision is a verdict with its reason.
type Decision struct {
	Verdict Verdict
	Reason  Reason
	// Granted is the date of the grant behind WithinGrace and SharedGrant. A permission that rests on SharedGrant has this date too.
	Granted time.Time
}

// Decide says whether a caller may be given a release now.
func Decide(e Evidence, now time.Time) Decision {
	switch {
	case e.Origin == Available:
		return byPermission(e, now)
	case e.Release.Pinned:
		return Decision{Verdict: Allow, Reason: Pinned}
	case e.History.revision.refusedSince(e.Release.Listed):
		return Decision{Verdict: Refuse, Reason: Gone}
	case e.Release.Private:
		return byGrant(e, now)
	default:
		return byPublicMemory(e)
	}
}

// byPermission decides for a caller who can have the origin asked. A refusal ends no permission early: the next renewal finds it.
func byPermission(e Evidence, now time.Time) Decision {
	within := func(at time.Time, limit time.Duration) bool { return !at.IsZero() && source.Elapsed(at, now) < limit }
	switch {
	case e.Release.Unrestricted:
		return Decision{Verdict: Allow, Reason: Unrestricted}
	case within(e.Allowed, cmp.Or(e.Within, MaxAge)):
		return Decision{Verdict: Allow, Reason: Permitted}
	case e.Release.Private, within(e.Refused, MaxAge):
		return Decision{Verdict: Wait, Reason: Expired}
	case within(e.Unanswered, RenewAfter):
		return Decision{Verdict: Allow, Reason: Excused}
	default:
		return Decision{Verdict: Wait, Reason: ExpiredPublic}
	}
}

// byPublicMemory decides on a remembered listing that was public. It needs no grant, but any later refusal overrules it.
func byPublicMemory(e Evidence) Decision {
	h, listed := e.History, e.Release.Listed
	// A refusal of one token, or under another name, counts until the origin next shows this name to everyone.
	overrules := func(w word) bool { return w.refusedSince(listed) && w.at.After(h.everyone.at) }
	switch {
	case h.everyone.refusedSince(listed):
		return Decision{Verdict: Refuse, Reason: Closed}
	case overrules(h.named):
		return Decision{Verdict: Refuse, Reason: TokenRefused}
	case overrules(h.suspension(e.Release.Repository, true)):
		return Decision{Verdict: Refuse, Reason: Suspended}
	case e.Hidden:
		return Decision{Verdict: Refuse, Reason: Hidden}
	default:
		return Decision{Verdict: Allow, Reason: Public}
	}
}

// byGrant decides on a remembered listing that is private.
func byGrant(e Evidence, now time.Time) Decision {
	granted := e.History.grants[e.Release.Scope]
	switch {
	case e.History.caller.refused:
		return Decision{Verdict: Refuse, Reason: TokenRefused}
	case granted.IsZero():
		return Decision{Verdict: Wait, Reason: NoGrant}
	case e.History.suspension(e.Release.Repository, false).at.After(granted):
		return Decision{Verdict: Refuse, Reason: Suspended}
	}
	age := source.Elapsed(granted, now)
	// An origin that may be down gives no more than the grace, however short that is.
	shareable := age <= sharedAge && (e.Origin == AnswersOthers || age <= e.Grace)
	switch {
	case e.Origin == Down && age <= e.Grace:
		return Decision{Verdict: Allow, Reason: WithinGrace, Granted: granted}
	case e.Origin == Down:
		return Decision{Verdict: Wait, Reason: PastGrace}
	case shareable:
		return Decision{Verdict: Allow, Reason: SharedGrant, Granted: granted}
	default:
		return Decision{Verdict: Wait, Reason: Unconfirmed}
	}
}
