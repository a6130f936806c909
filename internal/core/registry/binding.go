package registry

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A new tag is bound by two decisions. The first makes a tentative record, which takes the tag and its place in the order, and
// which no reader sees. The second, made once that is durable, confirms it. So a record that only one disk had saved when the
// site stopped is either tentative, and loses to whatever was bound since, or has kept its tag from being bound otherwise.

// Lapse is the record that one attempt to bind a publish may no longer succeed. Its keepers need that before they free their copies.
type Lapse struct {
	PublishID
	Attempt uint64 `json:"attempt"`
}

// Propose gives a proposal the next even generation. The publisher fixes that and the nonce, so a request that is delayed
// beyond the publish cannot undo a later unpublish.
func (t *Table) Propose(b wire.Binding) wire.Binding {
	b.Generation = 2
	for _, known := range t.publishes(Key(b)) {
		b.Generation = max(b.Generation, known.Generation+2-known.Generation%2)
	}
	return b
}

// Bind returns the binding that publishing a proposal would make, and does not change the table. If the table has that binding
// already, the result is confirmed.
//
// A new tag comes after all that the table has. The proposal's Sequence, a time, orders it only against tags that the
// table lacks, as those of the other side of a split. So no clock can keep a later tag from being the latest.
//
// Publishing the same content again leaves the tag's place in the order as it was, so that a retry never takes the
// latest tag back.
func (t *Table) Bind(proposal wire.Binding) (wire.Binding, error) {
	entered := t.Entered(proposal.Name)
	switch owners := ownersOfTag(t.contenders(entered), proposal); {
	case t.isFreed(IDOf(proposal)):
		return wire.Binding{}, errcode.New(errcode.Invalid, "this publish of %s seemed abandoned, and a publish of other files "+
			"has claimed the tag; `kettle tags` says whether the tag is still free", proposal)
	case len(t.Abandoned(proposal)) > 0:
		return wire.Binding{}, errcode.New(errcode.Unavailable, "an interrupted publish of other files holds the tag %s, "+
			"until every site has said that it has not confirmed that publish", proposal)
	case len(owners) == 0 && t.IsAlias(source.Target{Repo: proposal.Name, Revision: proposal.Tag}):
		return wire.Binding{}, errcode.New(errcode.Invalid, "%s is an alias; publish under another tag, and move the alias with `kettle alias`", proposal)
	case len(owners) > 1:
		return wire.Binding{}, conflict(owners)
	case len(owners) == 1 && Key(owners[0]) != Key(proposal):
		return wire.Binding{}, errcode.New(errcode.Invalid, "%s is bound to %s for good, and these files are not that; "+
			"publish them under a new tag", owners[0], owners[0].ID)
	case len(owners) == 1:
		bound := owners[0]
		known, _ := t.Publish(IDOf(proposal))
		bound.Nonce, bound.Generation, bound.Tentative = proposal.Nonce, max(proposal.Generation, known.Generation), false
		bound.Division = proposal.Division
		return bound, nil
	}
	proposal.Sequence, proposal.Place = max(proposal.Sequence, 1), len(entered)+1
	if len(entered) > 0 {
		proposal.Sequence = max(proposal.Sequence, entered[0].Sequence+1)
	}
	return proposal, nil
}

// ownersOfTag returns the confirmed bindings of a proposal's tag, or else one that is tentative: its own, if it has one.
func ownersOfTag(entered []wire.Binding, proposal wire.Binding) (confirmed []wire.Binding) {
	var tentative []wire.Binding
	for _, b := range entered {
		switch {
		case b.Tag != proposal.Tag:
		case !b.Tentative:
			confirmed = append(confirmed, b)
		case tentative == nil || Key(b) == Key(proposal):
			tentative = []wire.Binding{b}
		}
	}
	if confirmed == nil {
		return tentative
	}
	return confirmed
}

// Pending returns the tentative bindings of a name that anybody may confirm, the earliest first. They have no rival for their
// tags, and none of their keepers has let go.
func (t *Table) Pending(name string) (pending []wire.Binding) {
	entered := t.contenders(t.Entered(name))
	for _, b := range slices.Backward(entered) {
		rival := func(other wire.Binding) bool { return other.Tag == b.Tag && other != b }
		if b.Tentative && b.Live() && !t.isAbandoned(IDOf(b)) && !slices.ContainsFunc(entered, rival) {
			pending = append(pending, b)
		}
	}
	return pending
}

// Stranded reports whether a binding is tentative and will not be pending again: another content has been confirmed under its tag,
// or some keeper has let go. In the second case only a publisher can confirm it, by an attempt that has not lapsed.
func (t *Table) Stranded(key uint64) bool {
	b, _ := t.Get(key)
	return b.Tentative && (t.isAbandoned(IDOf(b)) || len(t.Tagged(b.Name, b.Tag)) > 0)
}

// mayLapse reports whether a publish is unbound, or waits for its publisher alone.
func (t *Table) mayLapse(id PublishID) bool {
	publish, bound := t.Publish(id)
	return !bound || publish.Tentative && publish.Live() && t.isAbandoned(id)
}

// decideBind also confirms whatever is pending, so that a name's tags appear in their order, and before any refusal on their account.
func (t *Table) decideBind(proposal wire.Binding, now time.Time) (records [][]byte, _ Verdict) {
	id := IDOf(proposal)
	if t.mayLapse(id) && slices.Contains(t.lapses[id], proposal.Attempt) {
		return nil, Verdict{Bound: proposal}
	}
	for _, b := range t.Pending(proposal.Name) {
		if b.Tentative = false; IDOf(b) != id {
			records = append(records, Records(b)...)
		}
	}
	proposal.Sequence, proposal.Attempt = uint64(max(now.UnixMilli(), 0)), 0
	bound, err := t.Bind(proposal)
	if err != nil {
		return records, Verdict{Problem: errcode.From(err)}
	}
	return append(records, Records(bound)...), Verdict{Bound: bound}
}

// decideLapse records nothing if it comes too late.
func (t *Table) decideLapse(proposal wire.Binding) (records [][]byte) {
	if !t.mayLapse(IDOf(proposal)) {
		return nil
	}
	return [][]byte{encode(record{Lapse: &Lapse{IDOf(proposal), proposal.Attempt}})}
}
