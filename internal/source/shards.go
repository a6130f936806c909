package source

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Shards is what one `kettle publish` command knows about the shards that its release must have.
type Shards struct {
	// Named has the paths that the command's index files name, and that are not among the command's own files.
	Named []string `json:"named,omitempty" cbor:"1,keyasint,omitempty"`
	// Filter is the command's choice of files.
	Filter Filter `json:"filter,omitzero" cbor:"2,keyasint,omitzero"`
}

// CheckShards returns an error if a release lacks a shard that an index names, unless every part's filter leaves that shard out.
// A release that is published whole is one part.
func CheckShards(parts []Shards, inRelease func(path string) bool) *errcode.Error {
	var absent []string
	for _, part := range parts {
		absent = append(absent, slices.DeleteFunc(slices.Clone(part.Named), inRelease)...)
	}
	slices.Sort(absent)
	for _, shard := range slices.Compact(absent) {
		if slices.ContainsFunc(parts, func(part Shards) bool { return part.Filter.Match(shard) }) {
			return errcode.New(errcode.Invalid, "an index names the shard %q, which is missing, so nothing was published; "+
				"publish again once the save has finished, or leave out the index or that shard with --exclude (in every part, if there are parts)", shard)
		}
	}
	return nil
}
