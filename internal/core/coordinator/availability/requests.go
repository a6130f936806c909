package availability

import (
	"math"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// These bound the pages of inventories that are on their way. The coordinator asks for only a few more than arrived in
// the last tick, so on a slow link they do not queue up in front of reports. On a fast one they take 10 MB a second.
const (
	minPagesAtOnce = 4
	maxPagesAtOnce = 32
)

// requests is the state of the coordinator's questions about stored files. Their IDs rise, and a member answers them in
// order, so one number for each member says which files it has answered for.
type requests struct {
	// lastRequest is the ID of the latest InventoryRequest, and lastAsked that of the latest to name a new file.
	lastRequest, lastAsked uint64
	pagesArrived           int // since the last call of RequestPages

	// These wait for the next call of SendRequests.
	unasked             []*File
	joined, identifying []*Member
}

// ask has the members whose inventories are incomplete asked about a file, unless they have been.
func (c *Census) ask(f *File) {
	if f.asked == 0 {
		f.asked = math.MaxUint64 // until SendRequests gives it an ID
		c.unasked = append(c.unasked, f)
	}
}

func (c *Census) wantIdentifier(m *Member, key source.Key) {
	if len(m.identify) == 0 {
		c.identifying = append(c.identifying, m)
	}
	m.identify = append(m.identify, key)
}

// SendRequests sends the requests that have become due since the last call.
func (c *Census) SendRequests(send func(wire.Addr, wire.Message)) {
	c.askAboutNewFiles(send)
	c.askNewMembers(send)
	for _, m := range c.identifying {
		c.request(send, m.identify, m)
		m.identify = nil
	}
	c.identifying = nil
}

func (c *Census) askAboutNewFiles(send func(wire.Addr, wire.Message)) {
	if len(c.unasked) == 0 {
		return
	}
	c.request(send, keysOf(c.unasked), c.learning...)
	for _, f := range c.unasked {
		f.asked = c.lastRequest
	}
	c.lastAsked = c.lastRequest
	c.unasked = nil
}

// askNewMembers asks the members whose sessions have just begun about every file that the others have been asked about.
func (c *Census) askNewMembers(send func(wire.Addr, wire.Message)) {
	if len(c.joined) == 0 {
		return
	}
	keys := keysOf(c.active)
	c.request(send, keys, c.joined...)
	for _, m := range c.joined {
		m.firstRequest = c.lastRequest
		if len(keys) == 0 {
			m.firstRequest++ // Nothing was sent, so it is the next request.
		}
	}
	c.joined = nil
}

// keysOf returns the keys of those files that members are asked about.
func keysOf(files []*File) (keys []source.Key) {
	for _, f := range files {
		if f.asked != 0 {
			keys = append(keys, f.Key)
		}
	}
	return keys
}

func (c *Census) request(send func(wire.Addr, wire.Message), keys []source.Key, to ...*Member) {
	for chunk := range slices.Chunk(keys, wire.MaxInventoryKeys) {
		c.lastRequest++
		request := &wire.InventoryRequest{ID: c.lastRequest, Keys: chunk}
		for _, m := range to {
			send(m.Addr, request)
		}
	}
}

// RequestPages asks some members for the next page of their inventories. Call it once a tick. Those that are not
// covered come first, because their silence would hold up every file.
func (c *Census) RequestPages(send func(wire.Addr, wire.Message)) {
	c.SendRequests(send) // An answer to a page also stands for all the requests before it.
	room := min(minPagesAtOnce+c.pagesArrived, maxPagesAtOnce)
	c.pagesArrived = 0
	for _, m := range c.learning {
		if m.present && m.lastPage > m.answered {
			room--
		}
	}
	for _, covered := range []bool{false, true} {
		for _, m := range c.learning {
			if room > 0 && m.present && m.lastPage <= m.answered && c.covered(m) == covered {
				room--
				c.lastRequest++
				m.lastPage = c.lastRequest
				send(m.Addr, &wire.InventoryRequest{ID: m.lastPage, NextPage: true})
			}
		}
	}
}
