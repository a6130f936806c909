package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// PartCall says that one part of a release is waiting for the others. It is repeated until the tag is safe.
type PartCall struct {
	Name string      `cbor:"1,keyasint"`
	Tag  string      `cbor:"2,keyasint"`
	Part source.Part `cbor:"3,keyasint"`
	// Sum is that of the part's files, which are sent only when a reply has asked for them.
	Sum   manifest.Hash  `cbor:"4,keyasint"`
	Files []source.Entry `cbor:"5,keyasint,omitempty"`
	// Waited comes with the files, and is then never zero. It is how long ago the first call was made.
	Waited time.Duration `cbor:"6,keyasint,omitzero"`
	// Joining is the sum of the whole that the sender is publishing, if it has the first part.
	Joining manifest.Hash `cbor:"7,keyasint,omitzero"`
	// Withdrawn says that the command has ended. Problem, if set, then ends those of the other parts.
	Withdrawn bool           `cbor:"8,keyasint,omitzero"`
	Problem   *errcode.Error `cbor:"9,keyasint,omitzero"`
	// Company repeats that of the last reply, which shows that the command was running after all others had come.
	Company uint64 `cbor:"10,keyasint,omitzero"`
	// Shards comes with the files. So does Holder, which is the machine that has them.
	Shards source.Shards `cbor:"11,keyasint,omitzero"`
	Holder Keeper        `cbor:"12,keyasint,omitzero"`
}

func (*PartCall) returns(PartReply) {}

// PartReply answers a PartCall.
type PartReply struct {
	NeedsFiles bool `cbor:"1,keyasint,omitzero"`
	// Lacking counts the parts that are not waiting, and Missing has the numbers of the first few.
	Lacking int   `cbor:"2,keyasint,omitzero"`
	Missing []int `cbor:"3,keyasint,omitempty"`
	// Whole has the files of all parts. Only the first part gets it, unless that is joining them already.
	Whole []source.Entry `cbor:"4,keyasint,omitempty"`
	// Company is set once no part is lacking, and changes whenever one is replaced.
	Company uint64 `cbor:"5,keyasint,omitzero"`
	// Marks comes with Whole, and has the start of each part's Sum, in order.
	Marks []byte `cbor:"6,keyasint,omitempty"`
	// So does Division, with the holder of each share's first part, by share. Holders is empty if the shares do not follow the parts.
	Division Division `cbor:"7,keyasint,omitzero"`
	Holders  []Keeper `cbor:"8,keyasint,omitempty"`
}

func (c *PartCall) valid() bool {
	return short(c.Name) && short(c.Tag) && c.Part.Check() == nil && validProblem(c.Problem) && unsetOrValidKeeper(c.Holder) &&
		validListing(&source.Listing{Files: c.Files})
}

func (r *PartReply) valid() bool {
	return validListing(&source.Listing{Files: r.Whole}) && r.Division.valid() && upTo(MaxShares, r.Holders, unsetOrValidKeeper)
}

func unsetOrValidKeeper(k Keeper) bool { return unsetOrValid(k.Addr) && short(k.Site) && short(k.Rack) }
