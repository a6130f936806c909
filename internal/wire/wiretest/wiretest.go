// Package wiretest gives tests of decision code links that only record, and short
// ways to name nodes and files.
package wiretest

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Addr returns the address of the nth node.
func Addr(n int) wire.Addr {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), 7420)
}

// Key returns the key of the nth file, which has up to 1,024 whole pieces.
func Key(n, pieces int) source.Key {
	return source.Key{
		Kind: source.SHA256, Digest: manifest.Hash{byte(n), byte(n >> 8)},
		Size: int64(pieces) * manifest.MinPieceLength,
	}
}

// Run returns the set of a file's pieces from first up to, and not including, end.
func Run(key source.Key, first, end int) *bitset.BitSet {
	return bitset.New(uint(key.Layout().Pieces())).FlipRange(uint(first), uint(end))
}

// Link is a wire.Link that keeps what it is sent.
type Link struct {
	Hello  wire.Hello // the peer's
	Sent   []wire.Message
	Bytes  int64 // what Progress returns
	Unsent int64 // what Queued returns
	Closed bool
	TCP    wire.Delivery // what Delivery returns
}

// NewLink returns a link to a peer.
func NewLink(peer wire.Addr, site string, purpose wire.Purpose) *Link {
	return &Link{Hello: wire.Hello{From: peer, Site: site, Purpose: purpose}}
}

// Peer implements wire.Link.
func (l *Link) Peer() wire.Addr { return l.Hello.From }

// Site implements wire.Link.
func (l *Link) Site() string { return l.Hello.Site }

// Purpose implements wire.Link.
func (l *Link) Purpose() wire.Purpose { return l.Hello.Purpose }

// Progress implements wire.Link.
func (l *Link) Progress() int64 { return l.Bytes }

// Queued implements wire.Link.
func (l *Link) Queued() int64 { return l.Unsent }

// Delivery implements wire.Link.
func (l *Link) Delivery() wire.Delivery { return l.TCP }

// Close implements wire.Link.
func (l *Link) Close() { l.Closed = true }

// Send implements wire.Link. It panics on a message that a peer would find garbled.
func (l *Link) Send(m wire.Message) {
	received, err := RoundTrip(m)
	if err != nil {
		panic(err)
	}
	if !l.Closed {
		l.Sent = append(l.Sent, received)
	}
}

// RoundTrip returns a message as a peer would receive it.
func RoundTrip(m wire.Message) (wire.Message, error) {
	var buf bytes.Buffer
	if err := wire.Encode(&buf, m); err != nil {
		return nil, err
	}
	return wire.Decode(buf.Bytes()[0], buf.Bytes()[wire.HeaderLength:])
}

// Take removes the sent messages of one type, and returns them.
func Take[M any](l *Link) (taken []*M) {
	l.Sent = slices.DeleteFunc(l.Sent, func(m wire.Message) bool {
		match, ok := m.(*M)
		if ok {
			taken = append(taken, match)
		}
		return ok
	})
	return taken
}

// Dialer is a wire.Dialer that keeps its links.
type Dialer struct{ Links []*Link }

// Dial implements wire.Dialer.
func (d *Dialer) Dial(peer wire.Addr, site string, purpose wire.Purpose) wire.Link {
	l := NewLink(peer, site, purpose)
	d.Links = append(d.Links, l)
	return l
}

// To returns the latest link to a peer, or nil.
func (d *Dialer) To(peer wire.Addr) *Link {
	for _, l := range slices.Backward(d.Links) {
		if l.Peer() == peer {
			return l
		}
	}
	return nil
}
