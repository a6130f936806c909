package source

import (
	"crypto/sha1"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// MinShortID is the fewest digits of an identifier that stand for it. It keeps a slip of the finger from matching.
const MinShortID = 7

// LatestTag means the same as no tag, in a published name.
const LatestTag = "latest"

// Publication says how a published name was resolved.
type Publication struct {
	Tag string `json:"tag"`
	// Sequence is its place among the tags of the name, as in its binding.
	Sequence uint64 `json:"sequence,omitempty"`
	// Latest is set if the name was asked for without a tag.
	Latest bool `json:"latest,omitempty"`
	// Moves is set if it was asked for by an alias. It counts the moves of that alias, so a later answer has no fewer.
	Moves int `json:"moves,omitempty"`
	// Unanswered are the sites that could not be asked. They may know of a later tag, or of a conflict.
	Unanswered []string `json:"unanswered,omitempty"`
	// Caveat is any other reason why the answer may be behind, with how to rule that out.
	Caveat string `json:"caveat,omitempty"`
}

// IsAlias reports whether the name was asked for by an alias. The receiver may be nil.
func (p *Publication) IsAlias() bool { return p != nil && p.Moves > 0 }

// IsShortID reports whether text could be the start of an identifier, and is not a whole one.
func IsShortID(text string) bool {
	const wholeID = 64
	return len(text) >= MinShortID && len(text) < wholeID && consistsOf(text, hexDigits)
}

// Namespace returns the organisation of a repository's name, or nothing if it has none. It is in lower case, because
// the hub ignores case, and another spelling must not lead there.
func Namespace(repo string) string {
	_, name := SplitRepo(repo)
	if namespace, _, ok := strings.Cut(name, "/"); ok && originOf(repo, "") == HubOrigin {
		return strings.ToLower(namespace)
	}
	return ""
}

// reservedNamespaces start paths that a hub client means as something other than an organisation.
var reservedNamespaces = []string{modelKind, "api", "buckets", "resolve-cache", "v2"}

// CheckNamespace returns an error unless names can be published under a namespace.
func CheckNamespace(namespace string) error {
	lower := strings.ToLower(namespace) // Nodes pass it on in this form, and must accept what they send.
	if !validName(namespace) || Namespace(lower+"/name") == "" || slices.Contains(reservedNamespaces, lower) {
		return errcode.New(errcode.Invalid, "%q cannot be a namespace; use up to %d letters, digits, dots, dashes and "+
			"underscores, and not a word that starts the hub's own paths, such as datasets", namespace, maxNameLength)
	}
	return nil
}

// MeansLatest reports whether a revision of a published name stands for its latest tag.
func MeansLatest(revision string) bool {
	short := ShortRevision(revision)
	return short == DefaultRevision || short == LatestTag
}

// CheckPublishedName returns an error unless text has the form NAMESPACE/NAME.
func CheckPublishedName(text string) error {
	if !validRepo(text) || Namespace(text) == "" {
		return errcode.New(errcode.Invalid, "%q is not NAMESPACE/NAME, such as team/policy", text)
	}
	return nil
}

// ParsePublished reads NAMESPACE/NAME@TAG. The tag becomes the target's revision.
func ParsePublished(text string) (Target, error) {
	repo, tag, _ := strings.Cut(text, "@")
	target := Target{Repo: repo, Revision: tag}
	switch {
	case !validRepo(repo) || Namespace(repo) == "" || !validName(tag):
		return Target{}, errcode.New(errcode.Invalid, "%q is not NAMESPACE/NAME@TAG, such as team/policy@step-900; "+
			"each part is up to %d letters, digits, dots, dashes and underscores", text, maxNameLength)
	case MeansLatest(tag):
		return Target{}, errcode.New(errcode.Invalid,
			"%q always means the tag that was published last; give a tag of its own, such as step-900", tag)
	case target.NamesCommit() && len(tag) == 2*sha1.Size: // A published commit has that length.
		return Target{}, errLikeCommit(tag)
	}
	return target, nil
}

// ParseNewTag is ParsePublished for a tag that is about to be bound. It refuses some that 0.2.0 took, and that must still be read.
func ParseNewTag(text string) (Target, error) {
	target, err := ParsePublished(text)
	if err == nil && target.NamesCommit() {
		return Target{}, errLikeCommit(target.Revision)
	}
	return target, err
}

// ParseAlias reads NAMESPACE/NAME@ALIAS, and checks the tag that it is to name, if there is one. An alias is spelled like a tag.
func ParseAlias(text, tag string) (Target, error) {
	alias, err := ParseNewTag(text)
	if err == nil && tag != "" {
		_, err = ParsePublished(alias.Repo + "@" + tag)
	}
	return alias, err
}

func errLikeCommit(tag string) error {
	return errcode.New(errcode.Invalid,
		"hub clients would take a tag of %d hexadecimal digits for a commit; shorten it, or add a prefix such as git-", len(tag))
}

// MaxParts is the most parts in which a release can be published.
const MaxParts = 4096

// Part is one of the parts in which a release is published. Index counts from 1. The zero value is the whole.
type Part struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// ParsePart reads I/N.
func ParsePart(text string) (Part, error) {
	index, count, _ := strings.Cut(text, "/")
	var p Part
	p.Index, _ = strconv.Atoi(index) // Check refuses what that gives for anything but a number.
	p.Count, _ = strconv.Atoi(count)
	return p, p.Check()
}

// Check returns an error unless the part is within range.
func (p Part) Check() error {
	if p.Index < 1 || p.Index > p.Count || p.Count > MaxParts {
		return errcode.New(errcode.Invalid, "a part is I/N, such as 2/8, where I counts from 1 and N is at most %d", MaxParts)
	}
	return nil
}

// String returns the part as ParsePart reads it.
func (p Part) String() string { return fmt.Sprintf("%d/%d", p.Index, p.Count) }
