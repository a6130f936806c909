// Package trunk carries many sessions over one link, between a group's leader and its coordinator. Each session is a numbered
// channel. What they send is gathered into a few [wire.Bundle] messages, so a busy coordinator reads and writes few packets.
//
// The package does no I/O and reads no clock.
package trunk

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// bundleWeight is about how much goes into one bundle. A heavier message goes alone.
	bundleWeight = 256 << 10
	// window is how many bundles may be unacknowledged. The rest wait here, since a link that has too much queued is closed.
	window = 4
	// maxQueued bounds the weight of those.
	maxQueued = 128 << 20
)

// Trunk is one end.
type Trunk struct {
	// Heard is for its owner: when the last bundle came.
	Heard time.Time

	link wire.Link
	// ends has, for each open channel, the link that stands for it at this end.
	ends map[uint64]wire.Link

	queue  []weighed
	queued int
	// sent and taken count the bundles that each end has yet to acknowledge.
	sent, taken int

	// told and heard are the listings that have gone each way; see repeat.go. Greeted is set once a bundle has been sent,
	// and mayRepeat once the other end has said that it remembers.
	told, heard        answers
	greeted, mayRepeat bool
}

type weighed struct {
	wire.Item
	weight int
}

// New returns a trunk over a link.
func New(link wire.Link) *Trunk { return &Trunk{link: link, ends: map[uint64]wire.Link{}} }

// Link returns the link that the trunk runs over.
func (t *Trunk) Link() wire.Link { return t.link }

// Attach opens a channel, with the link that stands for it.
func (t *Trunk) Attach(channel uint64, end wire.Link) { t.ends[channel] = end }

// End returns the link of a channel, or nil if it is not open.
func (t *Trunk) End(channel uint64) wire.Link { return t.ends[channel] }

// Ends returns the links of all open channels, in order.
func (t *Trunk) Ends() (ends []wire.Link) {
	for _, channel := range slices.Sorted(maps.Keys(t.ends)) {
		ends = append(ends, t.ends[channel])
	}
	return ends
}

// Len returns how many channels are open.
func (t *Trunk) Len() int { return len(t.ends) }

// Send queues a message on a channel, if that is open.
func (t *Trunk) Send(channel uint64, m wire.Message) {
	if t.ends[channel] == nil {
		return
	}
	m = t.shorten(m)
	item := weighed{wire.Item{Channel: channel, Message: m}, wire.Weight(m)}
	if t.queued+item.weight > maxQueued {
		t.queue, t.queued = nil, maxQueued // No later message may pass the one that is lost.
		t.link.Close()
		return
	}
	t.queue, t.queued = append(t.queue, item), t.queued+item.weight
}

// Close ends a channel at both ends.
func (t *Trunk) Close(channel uint64) {
	t.Send(channel, nil)
	t.Closed(channel)
}

// Closed forgets a channel that the other end has closed.
func (t *Trunk) Closed(channel uint64) { delete(t.ends, channel) }

// Take acknowledges a bundle from the other end, and makes its answers whole. The caller then deals with the items.
func (t *Trunk) Take(bundle *wire.Bundle) {
	t.mayRepeat = t.mayRepeat || bundle.Remembers
	t.restore(bundle.Items)
	t.sent = max(t.sent-bundle.Taken, 0)
	if bundle.Items != nil {
		t.taken++
	}
}

// Flush sends what is queued, as far as the window allows.
func (t *Trunk) Flush() {
	for ; len(t.queue) > 0 && t.sent < window; t.sent++ {
		bundle, weight := t.newBundle(), 0
		for len(t.queue) > 0 && len(bundle.Items) < wire.MaxItems && (weight == 0 || weight+t.queue[0].weight <= bundleWeight) {
			bundle.Items, weight = append(bundle.Items, t.queue[0].Item), weight+t.queue[0].weight
			t.queue[0], t.queue = weighed{}, t.queue[1:]
		}
		t.queued -= weight
		t.link.Send(bundle)
	}
	if t.taken >= window/2 {
		t.link.Send(t.newBundle())
	}
}

// newBundle returns an empty bundle, which the caller must send.
func (t *Trunk) newBundle() *wire.Bundle {
	bundle := &wire.Bundle{Taken: t.taken, Remembers: !t.greeted}
	t.taken, t.greeted = 0, true
	return bundle
}

// Open opens a channel that the other end has begun, and returns it as a link to its member. Nobody is told of the end of such a
// link when it is closed here.
func (t *Trunk) Open(channel uint64, member wire.Addr) wire.Link {
	end := &session{Link: t.link, trunk: t, channel: channel, member: member}
	t.Attach(channel, end)
	return end
}

// Carries reports whether a link is a channel of some trunk.
func Carries(link wire.Link) bool {
	_, carried := link.(*session)
	return carried
}

// session is a channel as a link. It has the site and the purpose of its trunk.
type session struct {
	wire.Link
	trunk   *Trunk
	channel uint64
	member  wire.Addr
}

func (s *session) Peer() wire.Addr       { return s.member }
func (s *session) Send(m wire.Message)   { s.trunk.Send(s.channel, m) }
func (s *session) Close()                { s.trunk.Close(s.channel) }
func (*session) Progress() int64         { return 0 }
func (*session) Delivery() wire.Delivery { return wire.Delivery{Accepted: true, Established: true} }
