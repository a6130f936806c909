package source

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/safetensors"
)

// Shards is what one `kettle publish` command knows about the shards that its release must have.
type Shards struct {
	// Named has the paths that the command's index files name, and that are not among the command's own files.
	Named []string `json:"named,omitempty" cbor:"1,keyasint,omitempty"`
	// Filter is the command's choice of files.
	Filter Filter `json:"filter,omitzero" cbor:"2,keyasint,omitzero"`
	// Holes has the paths of the command's weights that have holes or are cut, and Zeros those with zeros that may have been holes.
	// Only its own daemon is told.
	Holes []string `json:"holes,omitempty" cbor:"-"`
	Zeros []string `json:"zeros,omitempty" cbor:"-"`

	// Layout is set for tensors from memory, and must be the same for all such parts. Tensors has the names that no other part may have.
	Layout  string   `json:"layout,omitempty" cbor:"3,keyasint,omitempty"`
	Tensors []string `json:"tensors,omitempty" cbor:"4,keyasint,omitempty"`
	// Attempt is set for a rank, which is a part that a Python program publishes. It counts that rank's tries at this tag from 1.
	Attempt int `json:"attempt,omitzero" cbor:"5,keyasint,omitzero"`
	// Failed is set by FailedPart.
	Failed string `json:"failed,omitempty" cbor:"6,keyasint,omitempty"`
	// Next, if set, stands for no part. It says that the rank which has this one has a later tag of the name waiting behind it.
	Next string `json:"next,omitempty" cbor:"7,keyasint,omitempty"`
}

// FailedPart stands for a rank that has failed, and only tells the others why. It names a shard that no release can have, so a daemon
// that takes it for an empty part publishes nothing either.
func FailedPart(reason string) Shards {
	return Shards{Named: []string{"/of a rank that has failed"}, Failed: reason}
}

// Mentions counts the names that it holds.
func (s Shards) Mentions() int { return len(s.Named) + len(s.Tensors) }

// checkRanks returns an error unless the tensors of some parts, which are in order, make one model.
func checkRanks(parts []Shards) *errcode.Error {
	first := slices.IndexFunc(parts, func(part Shards) bool { return part.Layout != "" })
	owners := map[string]int{}
	for i, part := range parts {
		if part.Layout != "" && part.Layout != parts[first].Layout {
			return errcode.New(errcode.Invalid, "parts %d and %d differ about the names, types or shapes of the model's tensors, so nothing was "+
				"published; with divide=True every rank must give the whole model, and ranks with tensors of their own must all leave it out", first+1, i+1)
		}
		for _, name := range part.Tensors {
			if owner, taken := owners[name]; taken {
				return errcode.New(errcode.Invalid, "parts %d and %d both have a tensor %.200q, so nothing was published; "+
					"give each rank's tensors names of their own, or pass divide=True if every rank has the whole model", owner+1, i+1, name)
			}
			owners[name] = i
		}
	}
	return nil
}

// CheckShards returns an error if a release lacks a shard that an index names, a shard that the numbers of others imply, or the index that
// its shards need, unless every part's filter leaves that file out. Paths are the release's files, sorted. A whole release is one part.
// It also refuses ranks whose tensors do not make one model.
func CheckShards(parts []Shards, paths []string) *errcode.Error {
	if problem := checkRanks(parts); problem != nil {
		return problem
	}
	isWanted := func(shard string) bool {
		_, present := slices.BinarySearch(paths, shard)
		return !present && slices.ContainsFunc(parts, func(part Shards) bool { return part.Filter.Match(shard) })
	}
	var named []string
	for _, part := range parts {
		named = append(named, part.Named...)
	}
	slices.Sort(named)
	for _, shard := range slices.Compact(named) {
		if isWanted(shard) {
			return errcode.New(errcode.Invalid, "an index names the shard %q, which is missing, so nothing was published; "+
				"publish again once the save has finished, or leave out the index or that shard with --exclude (in every part, if there are parts)", shard)
		}
	}
	for shard := range safetensors.ImpliedShards(paths) {
		if isWanted(shard) {
			return errcode.New(errcode.Invalid, "the shard %q is missing from its numbered series, so nothing was published; "+
				"publish again once the save has finished, or leave out that shard with --exclude (in every part, if there are parts)", shard)
		}
	}
	for _, index := range safetensors.MissingIndexes(paths) {
		if isWanted(index) {
			return errcode.New(errcode.Invalid, "the index %q is missing, and the shards cannot be loaded without it, so nothing was published; "+
				"publish again once the save has finished, or name that index with --exclude (in every part, if there are parts)", index)
		}
	}
	return nil
}
