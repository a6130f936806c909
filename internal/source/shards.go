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
}

// CheckShards returns an error if a release lacks a shard that an index names, a shard that the numbers of others imply, or the index that
// its shards need, unless every part's filter leaves that file out. Paths are the release's files, sorted. A whole release is one part.
func CheckShards(parts []Shards, paths []string) *errcode.Error {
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
