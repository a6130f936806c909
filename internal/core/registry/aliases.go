package registry

import (
	"maps"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// An alias is a set of moves that only grows. Each move names those that it replaces, and the alias means what the rest say. So no
// clock orders them, a move that is merged twice or late undoes nothing, and moves on two sides of a split are a conflict that shows.

// Move is the record of one command that makes, moves or removes an alias.
type Move struct {
	// Name is in lower case.
	Name  string `json:"name"`
	Alias string `json:"alias"`
	// Tag is empty for a removal.
	Tag string `json:"tag,omitempty"`
	// ID is drawn by the command, and is never zero.
	ID       uint64   `json:"id"`
	Replaces []uint64 `json:"replaces,omitempty"`
}

func (m Move) valid() bool {
	_, aliasErr := source.ParseNewTag(m.Name + "@" + m.Alias)
	_, tagErr := source.ParsePublished(m.Name + "@" + m.Tag)
	return aliasErr == nil && (tagErr == nil || m.Tag == "") && m.ID != 0 && m.Name == strings.ToLower(m.Name)
}

func (m Move) records() [][]byte { return [][]byte{encode(record{Move: &m})} }

// Alias is what an alias names at present.
type Alias struct {
	Alias string `json:"alias"`
	// Tags has one tag, unless there is a conflict. An empty one among several stands for a removal.
	Tags []string `json:"tags"`
}

// moves is the history of one alias.
type moves struct {
	// seen has each by its ID, and replaced the IDs that any of them replaces.
	seen     map[uint64]Move
	replaced map[uint64]bool
	// last has those that nothing replaces.
	last []Move
}

func (h *moves) add(m Move) {
	put(&h.seen, m.ID, m)
	for _, id := range m.Replaces {
		put(&h.replaced, id, true)
	}
	h.last = slices.DeleteFunc(append(h.last, m), func(m Move) bool { return h.replaced[m.ID] })
}

// tags returns nothing if the alias does not exist.
func (h moves) tags() (tags []string) {
	for _, m := range h.last {
		tags = append(tags, m.Tag)
	}
	slices.Sort(tags)
	if tags = slices.Compact(tags); slices.Equal(tags, []string{""}) {
		return nil
	}
	return tags
}

func (t *Table) addMove(m Move) {
	ofName := t.aliases[m.Name]
	history := ofName[m.Alias]
	history.add(m)
	put(&ofName, m.Alias, history)
	put(&t.aliases, m.Name, ofName)
}

func (t *Table) movesOf(name, alias string) moves { return t.aliases[strings.ToLower(name)][alias] }

// Aliases returns those of a name, sorted.
func (t *Table) Aliases(name string) (aliases []Alias) {
	for _, alias := range slices.Sorted(maps.Keys(t.aliases[strings.ToLower(name)])) {
		if tags := t.movesOf(name, alias).tags(); tags != nil {
			aliases = append(aliases, Alias{alias, tags})
		}
	}
	return aliases
}

// IsAlias reports whether a target's revision is an alias at present.
func (t *Table) IsAlias(target source.Target) bool {
	return t.movesOf(target.Repo, target.Revision).tags() != nil
}

// CountMoves returns how many moves of an alias the table has. Of two tables of one site, the later has no fewer.
func (t *Table) CountMoves(alias source.Target) int {
	return len(t.movesOf(alias.Repo, alias.Revision).seen)
}

// Move returns the record with a move's ID, or zero, and whether a later move has replaced it.
func (t *Table) Move(m Move) (made Move, replaced bool) {
	history := t.movesOf(m.Name, m.Alias)
	return history.seen[m.ID], history.replaced[m.ID]
}

// Spared reports whether an alias or a standing order names a tag. Both tags of a conflict are spared. So is the tag that an alias named before, if the
// alias has lost its present tag to a retirement that did not know of the move.
func (t *Table) Spared(name, tag string) bool {
	for _, history := range t.aliases[strings.ToLower(name)] {
		for _, m := range history.last {
			namedBefore := slices.ContainsFunc(m.Replaces, func(id uint64) bool { return history.seen[id].Tag == tag })
			if m.Tag == tag || namedBefore && slices.ContainsFunc(t.Tagged(name, m.Tag), t.Retired) {
				return true
			}
		}
	}
	return t.isOrdered(name, tag)
}

// isOrdered reports whether an order stands for one tag of a name, by that tag or by its commit.
func (t *Table) isOrdered(name, tag string) bool {
	for _, o := range t.orders {
		repo, revision, _ := strings.Cut(o.Target, "@")
		if o.Ended || !strings.EqualFold(repo, name) {
			continue
		}
		if revision = source.ShortRevision(revision); revision == tag {
			return true
		}
		if len(revision) >= source.MinShortID && !source.MeansLatest(revision) {
			if b, err := t.resolveTag(source.Target{Repo: name, Revision: revision}); err == nil && b.Tag == tag {
				return true
			}
		}
	}
	return false
}

// Replacing returns a move that replaces whatever its alias means now.
func (t *Table) Replacing(m Move) Move {
	m.Replaces = nil
	for _, last := range t.movesOf(m.Name, m.Alias).last {
		m.Replaces = append(m.Replaces, last.ID)
	}
	slices.Sort(m.Replaces)
	return m
}

// CheckMove returns an error unless an alias may be given a tag, or be removed.
func (t *Table) CheckMove(m Move) error {
	alias := source.Target{Repo: m.Name, Revision: m.Alias}
	isTag := slices.ContainsFunc(t.Entered(m.Name), func(b wire.Binding) bool { return b.Tag == m.Alias })
	switch {
	case m.Tag == "" && !t.IsAlias(alias):
		return errcode.New(errcode.RevisionNotFound, "%s is not an alias; `kettle alias %s` lists them", alias, m.Name)
	case m.Tag == "":
		return nil
	case isTag:
		return errcode.New(errcode.Invalid, "%s is a tag, and so names one content for good; give the alias another name", alias)
	case len(t.Tagged(m.Name, m.Tag)) == 0:
		return errcode.New(errcode.RevisionNotFound, "%s has no tag %q; `kettle tags %[1]s` lists them", m.Name, m.Tag)
	}
	_, err := t.resolveTag(source.Target{Repo: m.Name, Revision: m.Tag})
	return err
}

// decideMove refuses a move that has not seen the alias as it is, so a request that was delayed undoes no later command.
func (t *Table) decideMove(m Move) (records [][]byte, _ Verdict) {
	if made, _ := t.Move(m); made.ID != 0 { // It may have come from another site, and be on no voter's disk yet.
		return made.records(), Verdict{}
	}
	if !slices.Equal(m.Replaces, t.Replacing(m).Replaces) {
		return nil, Verdict{Problem: errcode.New(errcode.Unavailable, "another command has just moved %s@%s", m.Name, m.Alias)}
	}
	if err := t.CheckMove(m); err != nil {
		return nil, Verdict{Problem: errcode.From(err)}
	}
	return m.records(), Verdict{}
}

// Sparing keeps a retirement from ending a tag that an alias or an order has come to name since the retirement chose it, or that any of some
// silent sites may have given one. It returns other changes as they are.
func (t *Table) Sparing(c Change, silent []string) Change {
	c.Commit = slices.DeleteFunc(slices.Clone(c.Commit), func(tombstone wire.Binding) bool {
		now, _ := t.Publish(IDOf(tombstone))
		return c.Retires && now.Live() && (t.Spared(now.Name, now.Tag) || t.MayBeAliased(now, silent))
	})
	return c
}

// Resolve returns the binding that a target means. Its revision is a tag, an alias, the start of an identifier, or a word for the
// latest tag.
func (t *Table) Resolve(target source.Target) (wire.Binding, error) {
	tags := t.movesOf(target.Repo, target.Revision).tags()
	switch {
	case tags == nil:
		return t.resolveTag(target)
	case len(t.Tagged(target.Repo, target.Revision)) > 0:
		return wire.Binding{}, errcode.New(errcode.Corrupt, "%s was made both a tag and an alias, by sites that did not know of each other; "+
			"`kettle alias --remove %[1]s` leaves the tag", target)
	case len(tags) > 1:
		return wire.Binding{}, errcode.New(errcode.Corrupt, "%s was moved by sites that did not know of each other, to %s; "+
			"say which tag it names with `kettle alias %[1]s TAG`", target, Alias{Tags: tags}.Meaning())
	case len(t.Tagged(target.Repo, tags[0])) == 0:
		return wire.Binding{}, errcode.New(errcode.Unavailable, "%s names %s, which this machine has yet to hear of; try again", target, tags[0])
	}
	b, err := t.resolveTag(source.Target{Repo: target.Repo, Revision: tags[0]})
	if err != nil {
		return b, errcode.New(errcode.From(err).Kind, "%s is an alias, and %v", target, err)
	}
	return b, nil
}

// Meaning returns the alias's tag, or all sides of its conflict.
func (a Alias) Meaning() string {
	words := slices.Clone(a.Tags)
	if words[0] == "" {
		words[0] = "(removed)"
	}
	return strings.Join(words, " and ")
}
