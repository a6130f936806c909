// Package wire defines the messages that nodes send each other, and the [Link] that carries them (link.go). It decides
// only how they are encoded (codec.go) and which ones a node accepts (valid.go, limit.go, footprint.go).
//
// The messages are grouped by conversation: between a member and its coordinator (site.go, and inventory.go, lookup.go,
// access.go, help.go, evict.go, jobs.go, command.go and summary.go for one subject each), between neighbours that trade
// pieces (swarm.go, coding.go), between the coordinators of two sites (remote.go), and about published names
// (names.go). A request that gets one reply is a call (call.go).
package wire

import (
	"net/netip"
	"time"
)

// Version is the protocol version. Nodes of different versions do not talk, so it changes only if an addition is not safe
// to ignore. Receivers skip the fields and the kinds of message that they do not know, so those need no new version. They
// refuse a value that is out of range, so a new case of an enumeration goes in a new field.
const Version = 5

// Addr is a node's listen address, which is also its name.
type Addr = netip.AddrPort

// Purpose says which conversation a link carries.
type Purpose uint8

// The purposes of a link.
const (
	// ForSite links find the site's coordinator and report to it. Their handshake has no deadline while the peer's machine
	// holds the connection open, so whoever dials one must close it.
	ForSite Purpose = 1 + iota
	// ForPieces links join two neighbours.
	ForPieces
	// ForRemote links let one site's coordinator question another's.
	ForRemote
	// ForCalls links carry each [Call] that is not [InCore], between any two nodes of the fleet.
	ForCalls
	// ForTable links keep a site's table of names: between its voters, and from each member to the coordinator.
	ForTable
	// Between a member and its coordinator, these two kinds run inside the session; see [Tunnel].

	// ForParcels links carry long listings from one member to another.
	ForParcels
	// ForRanges links carry parts of a sealed file to a member that does not store them.
	ForRanges
)

// Link is an ordered, reliable conversation with one peer. No method blocks,
// so decision code can hold links without doing I/O. What is sent after a
// failure is dropped; the owner hears of a link's end exactly once, whoever ended
// it, and may get messages that were already on their way until then.
type Link interface {
	Peer() Addr
	// Site names the peer's site.
	Site() string
	Purpose() Purpose
	// Send queues a message, which the caller must not change afterwards.
	Send(Message)
	// Progress counts the piece bytes received so far, verified or not, and as they are after decoding. On a ForSite or
	// ForCalls link it counts the bytes of large messages, behind which the peer seems silent.
	Progress() int64
	// Queued counts the piece bytes that have yet to be written to the connection.
	Queued() int64
	// Delivery says what the peer's machine has acknowledged so far.
	Delivery() Delivery
	// Close ends the link once what is queued has been sent.
	Close()
}

// Delivery is what TCP knows of a link. The peer's kernel acknowledges data even while its process is busy or paused,
// so this tells a slow network from a slow peer.
type Delivery struct {
	// Accepted is set once the peer's machine has accepted the connection, which may be long before the handshake ends.
	Accepted bool
	// Established is set once the handshake has ended, which shows that the peer's process was running.
	Established bool
	// Sent counts the bytes that have been written to the connection, and Acknowledged those that have arrived. Both
	// stay zero where the system does not tell.
	Sent, Acknowledged int64
	// Backlogged is set while data waits for the network, and not for the process at either end.
	Backlogged bool
	// Capped is set while it waits for this node's own limit on uploads.
	Capped bool
	// RoundTrip is the shortest that the connection has seen.
	RoundTrip time.Duration
}

// Dialer opens links. A link can be used at once: messages wait for the handshake.
type Dialer interface {
	Dial(peer Addr, site string, purpose Purpose) Link
}

// Cause is why a link ended.
type Cause uint8

// The causes of a link's end.
const (
	// Broken says nothing about the peer.
	Broken Cause = iota
	// Refused means that the peer's machine is up and nothing listens there.
	Refused
	// Stranger means that the peer has another fleet key.
	Stranger
	// OtherSite means that the peer is not in the site it was dialled as.
	OtherSite
	// Garbled means that the peer broke the protocol.
	Garbled
	// OtherProtocol means that the peer has the fleet key, and speaks another version of the protocol.
	OtherProtocol
)

// String says what the cause means to an operator.
func (c Cause) String() string {
	switch c {
	case Refused:
		return "nothing listens there; its daemon is not running, or the address is wrong"
	case Stranger:
		return "it has another fleet key; give every node the same --key-file"
	case OtherProtocol:
		return "it runs a release of Kettle with another protocol; upgrade whichever is older, or stop its daemon"
	case OtherSite:
		return "it belongs to another site; check --site, --join and --remote"
	case Garbled:
		return "it broke the protocol"
	default:
		return "it does not answer; check the address and the firewall"
	}
}

// Hello opens every link, in both directions.
type Hello struct {
	Version int     `cbor:"1,keyasint"`
	From    Addr    `cbor:"2,keyasint"`
	Site    string  `cbor:"3,keyasint"`
	Purpose Purpose `cbor:"4,keyasint"`
	// Build is the sender's version of Kettle. It is for people, and decides nothing.
	Build string `cbor:"5,keyasint,omitzero"`
}

// StrangerAdvice is for a wait on a [Stranger]. It is probably going on as the site, so it should not be given up while it runs.
const StrangerAdvice = "if it has left this fleet, stop it and see `kettle status`"
