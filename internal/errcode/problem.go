// Package errcode classifies the errors that cross a process boundary, so that
// a peer can decide whether to retry and a command can choose its exit code.
package errcode

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Kind is the class of a problem.
type Kind string

// The kinds of problem.
const (
	Invalid          Kind = "invalid"            // a malformed request, listing or configuration
	RepoNotFound     Kind = "repo-not-found"     // the hub has no such repository
	RevisionNotFound Kind = "revision-not-found" // the repository has no such revision
	FileNotFound     Kind = "file-not-found"     // no such file, URL or identifier
	Denied           Kind = "denied"             // the caller has no access
	Changed          Kind = "changed"            // the origin now serves other content
	Corrupt          Kind = "corrupt"            // content that cannot be made to match its name
	NoSpace          Kind = "no-space"           // the disk or the quota is full
	Disk             Kind = "disk"               // any other failure to read or write
	Throttled        Kind = "throttled"          // the origin asks for a pause
	Unavailable      Kind = "unavailable"        // a failure that may pass by itself
	Unranged         Kind = "unranged"           // the origin ignored a Range header
)

// Error is a classified error. Its message says what happened and what to do.
type Error struct {
	Kind    Kind   `json:"kind"`
	Message string `json:"message"`
	// RetryAfter is the pause that the origin asked for, if any.
	RetryAfter time.Duration `json:"retry_after,omitempty"`
	// Gated is set on a denial by a repository that lets in only some callers, such as those who have accepted its terms.
	Gated bool `json:"gated,omitempty"`
	// BadToken is set on a denial of the token itself, whatever it asks for.
	BadToken bool `json:"bad_token,omitempty"`
	// OverAllowance is set on a denial of an account that has downloaded all that it may for now.
	OverAllowance bool `json:"over_allowance,omitempty"`
	// Local is set when the cause is one machine's own settings, such as its proxy. It says nothing about the origin,
	// so it ends only that machine's pulls.
	Local bool `json:"local,omitempty"`
	// MayBeLocal is set on a refusal that a proxy, or a block of one machine's address, could have given too, and on a
	// temporary failure that the origin has put down to this machine.
	MayBeLocal bool `json:"may_be_local,omitempty"`
	// Blanket is set on such a refusal if the hub's front page is refused in the same way.
	Blanket bool `json:"blanket,omitempty"`
	// Status is that of a server's denial. It stays in this process.
	Status int `cbor:"-" json:"-"`
	// Dropped is set on a change if the origin no longer has the commit at all.
	Dropped bool `json:"dropped,omitempty"`
	// Redated is set on a change if only the file's date is not the listed one.
	Redated bool `json:"redated,omitempty"`
	// Uncheckable is set on corruption that rests only on an ETag which looks like an MD5. The store may have made that up, so the
	// file may be sound.
	Uncheckable bool `json:"uncheckable,omitempty"`
	// Answered is set on a temporary failure that a server has stated, so that the machine has a route to it.
	Answered bool `json:"answered,omitempty"`
	// Exhausted is set on a temporary failure for which this machine lacked descriptors, memory or ports. It says nothing
	// about the origin, and a user can bring it about. It is also set if the origin answers, but its files are changing.
	// Neither is an outage, for which memory could stand in.
	Exhausted bool `json:"exhausted,omitempty"`
	// Inconclusive is set on a temporary failure in which all who answered have said "no such name", but some did not answer.
	Inconclusive bool `json:"inconclusive,omitempty"`
	// Unpublished is set if the node has heard of the tag or commit that was asked for, and knows that it has ended.
	Unpublished bool `cbor:"-" json:"unpublished,omitempty"`
	// Retired is set if the tag that was asked for has been ended only by `publish --keep`.
	Retired bool `cbor:"-" json:"retired,omitempty"`
	// Source is set when the cause is what one repository or URL serves for a file, and stands for its name. Others may
	// list the same digest, so it ends only the pulls from that source.
	Source [16]byte `cbor:"60,keyasint,omitzero" json:"-"`
	// Subject is the name of the repository or URL that the message is about, if it has one. It stays in this process.
	Subject string `cbor:"-" json:"-"`
	// Cause is the error that led to this one, if any. It stays in this process.
	Cause error `cbor:"-" json:"-"`
}

// New returns a problem with a formatted message. As with fmt.Errorf, the errors that are formatted with %w are its cause.
func New(kind Kind, format string, args ...any) *Error {
	formatted := fmt.Errorf(format, args...)
	problem := &Error{Kind: kind, Message: clip(formatted.Error())}
	switch formatted.(type) { //nolint:errorlint // This asks whether it wraps anything itself.
	case interface{ Unwrap() error }, interface{ Unwrap() []error }:
		problem.Cause = formatted
	}
	return problem
}

// clip shortens a message to what peers accept. One may quote any amount of what an origin or a user has sent, and a node
// that passed it on whole would be taken for a faulty one. The end stays, since it says what to do.
func clip(message string) string {
	const half = 8 << 10
	if len(message) <= 2*half {
		return message
	}
	return strings.ToValidUTF8(message[:half-8]+" … "+message[len(message)-half:], "")
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the cause.
func (e *Error) Unwrap() error {
	if e == nil {
		return nil
	}
	return e.Cause
}

// Passing reports whether the same request may succeed later.
func (e *Error) Passing() bool {
	return e.Kind == Throttled || e.Kind == Unavailable || e.Kind == Unranged
}

// From classifies any error, keeping its whole message and its cause. An error of no known
// kind is taken to be passing. From(nil) is nil.
func From(err error) *Error {
	if err == nil {
		return nil
	}
	out := Error{Kind: Unavailable, Cause: err}
	if known, ok := errors.AsType[*Error](err); ok {
		out = *known
	}
	out.Message = clip(err.Error())
	return &out
}

// Is reports whether err is a problem of the given kind.
func Is(err error, kind Kind) bool {
	known, ok := errors.AsType[*Error](err)
	return ok && known.Kind == kind
}
