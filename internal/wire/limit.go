package wire

import "github.com/kettle-swarm/kettle/internal/errcode"

// Bounds on what a peer can make a node hold.
const (
	// SmallMessage bounds the messages that hold at most one file's bits, or a text.
	SmallMessage = 64 << 10
	// MaxMessage bounds every frame. It holds a listing of [source.MaxFiles].
	MaxMessage = 256 << 20

	// maxPieces is the number of pieces in the largest file.
	maxPieces = 1 << 18
	// maxString bounds a string that is kept, or passed on in a small message.
	maxString = 16 << 10
)

// CheckListing returns an error unless a list of so many files, whose paths have so many bytes, can be sent to a peer.
func CheckListing(files, pathBytes int) *errcode.Error {
	const entryBytes = 128 // beside the path
	if size := files*entryBytes + pathBytes; size > MaxMessage-SmallMessage {
		return errcode.New(errcode.Invalid, "the list of these %d files takes %d MiB, and machines can pass each other only %d; "+
			"shorten the paths, or divide the folder", files, size>>20+1, MaxMessage>>20)
	}
	return nil
}

// limit returns the longest body that a frame of a type may have. A message with a method limit names its own.
func limit(frame byte) int {
	if frame == DataFrame || frame == CodedFrame {
		return MaxData
	}
	return limitOf(prototype(frame))
}

// limitOf is limit for a message, or for the body of a call.
func limitOf(m any) int {
	switch m := m.(type) {
	case interface{ limit() int }:
		return m.limit()
	case Hello, CoordinatorInfo, Relay, Join, Goodbye, GiveUp, Lease, Revoke, Prove, Introduce, Notice,
		ReplicateAck, Withdraw, Recall, Probe,
		Bitfield, Decline, Request, Cancel, Refuse, Piece, Complaint, Busy, Ready, Pass, Uplink, Bringing, Exported,
		Survey:
		return SmallMessage
	case UsesHub, LookupProgress, Correction, InventoryRequest:
		return SmallMessage
	case Help, Locate, Source, Coding, Reception:
		return SmallMessage
	case MachineQuery, Command, Holdups:
		return SmallMessage
	case CommandResult:
		return MaxResult + SmallMessage
	case Remind, Heartbeat: // They may have a whole directory.
		return MaxDirectoryText + 8<<20
	case Have, Order, JobPoll, JobReport:
		return 2 << 20
	case Layer:
		return SmallMessage + maxPieces*34
	default:
		return MaxMessage
	}
}
