package registry

import (
	"maps"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Tagged returns the bindings of a tag, unpublished ones included. There are several only after a conflict.
func (t *Table) Tagged(name, tag string) []wire.Binding {
	return slices.DeleteFunc(t.Named(name), func(b wire.Binding) bool { return b.Tag != tag })
}

// Live returns the bindings of a name that are published at present, the latest first.
func (t *Table) Live(name string) []wire.Binding {
	return slices.DeleteFunc(t.Named(name), func(b wire.Binding) bool { return !b.Live() })
}

// Latest returns the latest binding of each name in a namespace that has one, in order of name.
func (t *Table) Latest(namespace string) (latest []wire.Binding) {
	for _, name := range slices.Sorted(maps.Keys(t.byName)) {
		if source.Namespace(name) == strings.ToLower(namespace) {
			live := t.Live(name)
			latest = append(latest, live[:min(len(live), 1)]...)
		}
	}
	return latest
}

// Newest divides Live after the latest few tags. One that has a conflict does not count.
func (t *Table) Newest(name string, tags int) (newest, rest []wire.Binding) {
	live, conflicts := t.Live(name), t.Conflicts(name)
	for i, b := range live {
		if tags == 0 {
			return live[:i:i], live[i:]
		}
		if !slices.Contains(conflicts, b.Tag) {
			tags--
		}
	}
	return live, nil
}

// Conflicts returns the tags of a name that have been bound to more than one content.
func (t *Table) Conflicts(name string) (tags []string) {
	contents := map[string]int{}
	for _, b := range t.Named(name) {
		if contents[b.Tag]++; contents[b.Tag] == 2 {
			tags = append(tags, b.Tag)
		}
	}
	return tags
}

// resolveTag is Resolve for a revision that is no alias.
func (t *Table) resolveTag(target source.Target) (wire.Binding, error) {
	live := t.Live(target.Repo)
	tag := target.Revision
	if source.MeansLatest(tag) && len(live) > 0 {
		tag = live[0].Tag
	}
	switch tagged := t.Tagged(target.Repo, tag); {
	case len(tagged) > 0 && !slices.ContainsFunc(tagged, wire.Binding.Live):
		return wire.Binding{}, errcode.New(errcode.RevisionNotFound,
			"%s has been unpublished; only publishing the same content again brings it back", target)
	case len(tagged) > 1:
		return wire.Binding{}, conflict(tagged)
	case len(tagged) == 1:
		return tagged[0], nil
	case len(live) == 0:
		return wire.Binding{}, errcode.New(errcode.RepoNotFound,
			"nothing is published as %s; check the name, which is in one of the fleet's own namespaces", target.Repo)
	}
	return resolveIdentifier(target, live)
}

// resolveIdentifier is Resolve for a revision that is no tag, given the live bindings of the name.
func resolveIdentifier(target source.Target, live []wire.Binding) (wire.Binding, error) {
	var found []wire.Binding
	for _, b := range live {
		if target.Revision == b.Commit() {
			return b, nil
		}
		if len(target.Revision) >= source.MinShortID &&
			(strings.HasPrefix(b.ID.String(), target.Revision) || strings.HasPrefix(b.Commit(), target.Revision)) {
			found = append(found, b)
		}
	}
	switch {
	case len(found) == 0:
		return wire.Binding{}, errcode.New(errcode.RevisionNotFound,
			"%s has no tag %q; its latest is %s", target.Repo, target.Revision, live[0].Tag)
	case slices.ContainsFunc(found, func(b wire.Binding) bool { return b.ID != found[0].ID }):
		return wire.Binding{}, errcode.New(errcode.Invalid,
			"several identifiers of %s start with %s; give more digits", target.Repo, target.Revision)
	}
	return found[0], nil
}

// conflict explains the bindings of one tag. The error stays for good, because clients may have been given either.
func conflict(tagged []wire.Binding) error {
	ids := make([]string, len(tagged))
	for i, b := range tagged {
		ids[i] = b.ID.String()
	}
	return errcode.New(errcode.Corrupt, "%s was published with different contents while the fleet was split: %s; "+
		"pull the one you mean by its identifier, and publish that under a new tag", tagged[0], strings.Join(ids, " and "))
}

// OrderedByClocks reports whether a binding was made without knowing of all those that come before it.
func (t *Table) OrderedByClocks(b wire.Binding) bool {
	earlier := slices.DeleteFunc(t.Named(b.Name), func(other wire.Binding) bool {
		return other.Sequence > b.Sequence || Key(other) == Key(b)
	})
	return b.Place > 0 && len(earlier) >= b.Place && slices.ContainsFunc(earlier, wire.Binding.Live)
}

// PublishID names one publish.
type PublishID struct {
	Key   uint64 `json:"key"`
	Nonce uint32 `json:"nonce"`
}

// IDOf returns the name of a publish, or of the one that a proposal would be.
func IDOf(b wire.Binding) PublishID { return PublishID{Key(b), b.Nonce} }

// Publish returns the record of a publish.
func (t *Table) Publish(id PublishID) (_ wire.Binding, ok bool) {
	if i := t.findPublish(id.Key, id.Nonce); i >= 0 {
		return t.publishes(id.Key)[i], true
	}
	return wire.Binding{}, false
}

// Publishes returns every publish of some tags, also those that have ended.
func (t *Table) Publishes(name string, tags ...string) (ids []PublishID) {
	for _, b := range t.Entered(name) {
		if !slices.Contains(tags, b.Tag) {
			continue
		}
		key := Key(b)
		for _, publish := range t.publishes(key) {
			ids = append(ids, PublishID{key, publish.Nonce})
		}
	}
	return ids
}

// End returns the bindings of some publishes, and what to merge in order to end those publishes. It leaves out what the table lacks.
func (t *Table) End(ids []PublishID) (bindings, tombstones []wire.Binding) {
	seen := map[uint64]bool{}
	for _, id := range ids {
		publish, ok := t.Publish(id)
		if !ok {
			continue
		}
		if tombstones = append(tombstones, Unpublished(publish)); !seen[id.Key] {
			b, _ := t.Get(id.Key)
			bindings, seen[id.Key] = append(bindings, b), true
		}
	}
	return bindings, tombstones
}

// Unpublished returns a publish as it is after an unpublish.
func Unpublished(b wire.Binding) wire.Binding {
	b.Generation |= 1
	return b
}
