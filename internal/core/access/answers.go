package access

import (
	"errors"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// ExtentOf returns how much access an origin's error takes away from the holder of a token, or zero.
func ExtentOf(err error, token string) wire.Extent {
	why, ok := errors.AsType[*errcode.Error](err)
	switch {
	case !ok:
		return 0
	case why.Kind == errcode.RevisionNotFound, why.Kind == errcode.FileNotFound:
		return wire.RevisionRefused
	case why.BadToken && token != "":
		return wire.TokenInvalid
	case why.Kind == errcode.RepoNotFound, why.Kind == errcode.Denied && (why.Gated || token == ""):
		return wire.RepoRefused
	case why.Kind == errcode.Denied:
		return wire.TokenRefused
	default:
		return 0
	}
}

// Revokes reports whether an error is the origin's word that a token may no longer read a repository.
func Revokes(err error, token string) bool {
	extent := ExtentOf(err, token)
	return extent != 0 && extent != wire.RevisionRefused
}

// Prior says which of a node's last words on a name are refusals.
type Prior struct{ CallerRefused, EveryoneRefused bool }

// Lesson is what a node records when it gives a caller a listing.
type Lesson struct {
	// Grant records the caller's grant for the listing's scope. Unless the listing is a showcase, that takes back the caller's refusal.
	Grant bool
	// Admit takes back the caller's refusal with no grant, and Reject records a refusal of the caller.
	Admit, Reject bool
	// Open records that the name is public, and Close that it is not.
	Open, Close bool
}

// Learn returns what a listing that a caller was given shows about access to its name.
func Learn(l source.Listing, remembered bool, prior Prior) Lesson {
	// A signed URL does not show that its file is closed to others, and an unsure origin has not said.
	closes := l.Private && !l.Unsure && !remembered && l.Origin().HasRevisions()
	switch {
	case l.Partial: // A gated repository leaves some files open to all.
		return Lesson{}
	case l.Unproven(): // The origin may be hiding the weights from this token.
		return Lesson{Reject: true, Close: !l.Unsure}
	case l.MayBeOpen() && prior.CallerRefused: // Any login may get such files, so they take back no refusal.
		return Lesson{Close: closes}
	case l.Private: // A remembered grant is copied with its date, so that it outlives the machine that had it.
		return Lesson{Grant: true, Admit: l.Guarded && l.Showcase(), Close: closes}
	case remembered:
		return Lesson{}
	case l.Unsure && prior.EveryoneRefused: // A yes to a token takes back no refusal of a caller with none.
		return Lesson{}
	default:
		return Lesson{Open: true, Admit: prior.CallerRefused}
	}
}
