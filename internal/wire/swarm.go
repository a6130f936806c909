package wire

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Bitfield states all that the sender has of a file. It replaces any earlier Bitfield and Have.
type Bitfield struct {
	Key    source.Key `cbor:"1,keyasint"`
	Held   Bits       `cbor:"2,keyasint,omitempty"`
	Sealed bool       `cbor:"3,keyasint,omitzero"`
	// Wants is set while the sender is downloading the file.
	Wants bool `cbor:"4,keyasint,omitzero"`
	// Ask requests a Bitfield or a Decline in return.
	Ask bool `cbor:"5,keyasint,omitzero"`
	// Rack stands for the name of the sender's rack, if it has one. Gateway is set if it takes the file from other racks.
	Rack    uint32 `cbor:"6,keyasint,omitzero"`
	Gateway bool   `cbor:"7,keyasint,omitzero"`
	// Exports says that the sender has the whole file, and has sent pieces to other racks before any mate had them.
	Exports bool `cbor:"8,keyasint,omitzero"`
}

// Bringing lists the pieces that a gateway is now taking from other racks, for another gateway of its own.
type Bringing struct {
	Key    source.Key `cbor:"1,keyasint"`
	Pieces []int      `cbor:"2,keyasint,omitempty"`
	// Bids are those that it will take unless an answer lists them.
	Bids []int `cbor:"3,keyasint,omitempty"`
	// Serial counts the sender's bids, and asks for an answer when it rises. Heard is the receiver's last Serial.
	Serial uint32 `cbor:"4,keyasint,omitzero"`
	Heard  uint32 `cbor:"5,keyasint,omitzero"`
}

// Exported tells the other gateways of the sender's rack that a piece has left it.
type Exported struct {
	Key   source.Key `cbor:"1,keyasint"`
	Index int        `cbor:"2,keyasint,omitzero"`
}

func (m *Exported) valid() bool { return inFile(m.Key, m.Index) }

// MaxBringing bounds each list of a Bringing.
const MaxBringing = 256

func (m *Bringing) valid() bool {
	exists := func(piece int) bool { return inFile(m.Key, piece) }
	return upTo(MaxBringing, m.Pieces, exists) && upTo(MaxBringing, m.Bids, exists)
}

// Decline says that the sender neither holds nor wants a file.
type Decline struct {
	Key source.Key `cbor:"1,keyasint"`
}

// Have adds pieces to the sender's last Bitfield.
type Have struct {
	Key    source.Key `cbor:"1,keyasint"`
	Pieces []int      `cbor:"2,keyasint"`
}

// Request asks for a piece. It ends with one Piece, one Refuse or one Busy.
type Request struct {
	ID    uint32     `cbor:"1,keyasint"`
	Key   source.Key `cbor:"2,keyasint"`
	Index int        `cbor:"3,keyasint,omitzero"`
	// OrAny accepts, instead, any piece that the receiver has yet to pass on.
	OrAny bool `cbor:"4,keyasint,omitzero"`
	// Offset is how much of the piece the sender has already, in whole blocks.
	Offset int64 `cbor:"5,keyasint,omitzero"`
	// Usual is how fast one supplier usually sends to the sender, in bytes a second, or zero if that is unknown.
	Usual int64 `cbor:"6,keyasint,omitzero"`
	// Release is a part of Want.Release, by which a holder shares out its uplink.
	Release uint32 `cbor:"7,keyasint,omitzero"`
	// Planned says that a Plan makes the receiver the sender's parent for this piece, so the request needs no upload slot.
	Planned bool `cbor:"8,keyasint,omitzero"`
	// Ahead says that the receiver has yet to announce the piece, and is to answer once the piece comes.
	Ahead bool `cbor:"10,keyasint,omitzero"`
	// Relayed says that the sender will pass the piece on as it arrives, and so needs its leaves.
	Relayed bool `cbor:"9,keyasint,omitzero"`
	// Starved says that no other peer has lately sent the sender any of the release.
	Starved bool `cbor:"20,keyasint,omitzero"`
	// End, if set, is the start of the first block that the sender does not want.
	End int64 `cbor:"30,keyasint,omitzero"`
	// These are for ForRanges links. Relay asks for a whole piece from the receiver's memory, and Midstates for the piece's midstates.
	Relay     bool `cbor:"31,keyasint,omitzero"`
	Midstates bool `cbor:"32,keyasint,omitzero"`
}

// Busy ends a request for which the sender's link has no room. The sender has put its
// peer in line, and a Ready follows when the peer's turn comes.
type Busy struct {
	ID uint32 `cbor:"1,keyasint"`
}

// Ready says that the sender has reserved an upload slot for one request. The answer is a Request or a Pass.
type Ready struct {
	// Key, if set, is a file with pieces that the sender has not yet passed on to anyone.
	Key source.Key `cbor:"1,keyasint,omitzero"`
	// Pieces, if set, are those of that file that have yet to leave the sender's rack.
	Pieces Bits `cbor:"2,keyasint,omitempty"`
	// Allotted says that the sender has a part of that file to pass on, as in [Lot]. It asks for requests for that file, with OrAny.
	Allotted bool `cbor:"20,keyasint,omitzero"`
}

// Pass gives up the room that a Ready reserved, and the sender's place in line.
type Pass struct{}

// Uplink is a node's verdict on its own uplink. It is in every report, and goes to the neighbours when it changes.
type Uplink struct {
	// Rate is the most that the node has lately been seen to send, in bytes a second, or zero.
	Rate int64 `cbor:"1,keyasint,omitzero"`
	// Proven says that Rate is fast enough for the site. Slow says that it is not, and that the uplink was the limit. A
	// node that has had little to send is neither.
	Proven bool `cbor:"2,keyasint,omitzero"`
	Slow   bool `cbor:"3,keyasint,omitzero"`
	// Limiting says that the uplink has just been the limit for neighbours that could take much more, whether or not it
	// is slow. It only serves to explain a wait.
	Limiting bool `cbor:"4,keyasint,omitzero"`
	// Choked says that all the node's suppliers crawl at once, so that its own link has probably failed. Messages to it
	// wait behind their data.
	Choked bool `cbor:"5,keyasint,omitzero"`
	// Capped says that the node's own limit on uploads has lately held data back.
	Capped bool `cbor:"6,keyasint,omitzero"`
	// Hoards says that the node has brought pieces into its rack faster than it can pass them on.
	Hoards bool `cbor:"7,keyasint,omitzero"`
	// Outruns says that the node gains pieces from its rack, or could send them, much faster than they leave for the other racks that wait.
	Outruns bool `cbor:"8,keyasint,omitzero"`
	// Carries says that the node brings pieces into its rack alone, and that the other gateways should stand by.
	Carries bool `cbor:"9,keyasint,omitzero"`
	// Roomy says that one transfer from a machine nearby is much faster than the node's whole download, so that ports are not the limit.
	Roomy bool `cbor:"10,keyasint,omitzero"`
}

// Cancel asks the receiver to refuse a request if it still can.
type Cancel struct {
	ID uint32 `cbor:"1,keyasint"`
}

// Refuse ends a request without a piece, even part of the way through one.
type Refuse struct {
	ID uint32 `cbor:"1,keyasint"`
	// Checking says that the sender could not read the piece right, and is checking its file.
	Checking bool `cbor:"2,keyasint,omitzero"`
}

// Piece comes before the data frames that answer a request. Hash is the piece's claim: its hash as computed by the node
// that took it from the origin.
type Piece struct {
	ID    uint32        `cbor:"1,keyasint"`
	Key   source.Key    `cbor:"2,keyasint"`
	Index int           `cbor:"3,keyasint,omitzero"`
	Hash  manifest.Hash `cbor:"4,keyasint"`
	// Start is the whole-file hash's chaining state where the piece starts, if known.
	Start [32]byte `cbor:"5,keyasint,omitzero"`
	// Midstates are more such states, from inside the piece. They only make it faster to hash; see manifest.Linker.
	Midstates []byte `cbor:"7,keyasint,omitempty"`
	// Relayed is the request's. Leaves are then the hashes of the piece's blocks, unless the sender could not read them.
	Relayed bool            `cbor:"8,keyasint,omitzero"`
	Leaves  []manifest.Hash `cbor:"9,keyasint,omitempty"`
	// Owners stand for the repositories that the sender knows to keep the file private.
	Owners [][16]byte `cbor:"20,keyasint,omitempty"`
	// Commits are those that the first few Owners stand for, where the origin gives no identifier and the sender knows them.
	Commits []string `cbor:"22,keyasint,omitempty"`
	// From stands for the source whose origin served these very bytes, if the sender knows that.
	From source.Owner `cbor:"21,keyasint,omitzero"`
	// Offset is where in the piece the data starts: zero, or the request's offset.
	Offset int64 `cbor:"6,keyasint,omitzero"`
	// End is the request's.
	End int64 `cbor:"30,keyasint,omitzero"`
}

// DataEnd returns where in the piece the data ends.
func (p *Piece) DataEnd() int64 {
	if p.End > 0 {
		return p.End
	}
	return p.Key.Layout().Length(p.Index)
}

// Complaint says that a piece did not match its hash, so that an honest sender checks its disk.
type Complaint struct {
	Key   source.Key `cbor:"1,keyasint"`
	Index int        `cbor:"2,keyasint,omitzero"`
}

// Layer carries a sealed file's piece hashes. Without hashes, it asks for them.
type Layer struct {
	Key    source.Key      `cbor:"1,keyasint"`
	Hashes []manifest.Hash `cbor:"2,keyasint,omitempty"`
}
