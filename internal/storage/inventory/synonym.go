package inventory

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// This file is about machines that have pulled only part of a release, and so cannot work out its identifier.

// Synonyms returns a name that such a machine understands for each release that one of some names means whole, by its identifier.
// A bare commit would not do, since forks have it too.
func (s *Snapshot) Synonyms(releases []Release, names []string) (synonyms []string) {
	for _, r := range releases {
		identifies := func(name string) bool { return parse(name).startsAny(s.identifiers(r)) }
		switch {
		case r.anonymous() || !source.IsCommit(r.Version) || r.goesByPart() || !slices.ContainsFunc(names, identifies):
			continue
		case !r.Entire: // The identifier may be that of a part.
			synonyms = append(synonyms, r.alias(r.Paths))
		case r.Private:
			synonyms = append(synonyms, r.alias(nil))
		default:
			synonyms = append(synonyms, r.Name+"@"+r.Version)
		}
		if r.Entire && r.Realm != "" {
			synonyms = append(synonyms, r.aliasOfRealm())
		}
	}
	return synonyms
}

func (r Release) goesByPart() bool { return 0 < r.Identified && r.Identified < len(r.Paths) }

// alias stands for a release without telling its name. Given files, it does so only where just those are listed.
func (r Release) alias(files map[source.Key]string) string {
	keys := slices.SortedFunc(maps.Keys(files), source.Key.Compare)
	return manifest.Hash(sha256.Sum256(fmt.Appendln(nil, "alias", strings.ToLower(r.Name), r.Version, keys))).String()
}

// aliasOfRealm stands for a release under every name that its repository has had.
func (r Release) aliasOfRealm() string {
	r.Name = "realm " + r.Realm
	return r.alias(nil)
}

func (r Release) hasAlias(text string) bool {
	return len(text) == 2*sha256.Size && (text == r.alias(nil) || text == r.alias(r.Paths) || r.Realm != "" && text == r.aliasOfRealm())
}

// MayBeIdentifier reports whether a name has the form of an identifier, or of the start of one.
func MayBeIdentifier(name string) bool {
	_, err := manifest.ParseHash(strings.ToLower(name))
	return err == nil || source.IsShortID(strings.ToLower(name))
}

// InDoubt returns the actions that would end something of a release whose identifier is not known, if one of some names chooses
// nothing and may be that identifier.
func (s *Snapshot) InDoubt(names []string) (actions []Action) {
	unknown := func(name string) bool {
		_, err := s.Select([]string{name}, s.Caller.Operator)
		return MayBeIdentifier(name) && errcode.Is(err, errcode.FileNotFound)
	}
	if !slices.ContainsFunc(names, unknown) {
		return nil
	}
	inPart := func(r Release) bool {
		return (r.ID.IsZero() || r.goesByPart()) && source.IsCommit(r.Version) && s.Has(r)
	}
	for _, r := range where(s.Releases, inPart) {
		if actions = append(actions, Remove); r.Pinned {
			actions = append(actions, Unpin)
		}
		if s.heldByCaller(r) || s.Caller.Operator && len(s.HeldOf([]Release{r})) > 0 {
			actions = append(actions, Unhold)
		}
	}
	return actions
}

// Unidentified is the error for an action that is in doubt on a machine.
func Unidentified(machine string, names ...string) error {
	return errcode.New(errcode.Invalid, "cannot tell whether %s has part of %s, since a release that was pulled in part has no known identifier; "+
		"name it as NAME@COMMIT, which `kettle ls` shows", machine, strings.Join(where(names, MayBeIdentifier), " or "))
}
