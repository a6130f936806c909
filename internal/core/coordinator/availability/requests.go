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
func (t *Tracker) ask(f *File) {
	if f.asked == 0 {
		f.asked = math.MaxUint64 // until SendRequests gives it an ID
		t.unasked = append(t.unasked, f)
	}
}

func (t *Tracker) wantIdentifier(m *Member, key source.Key) {
	if len(m.identify) == 0 {
		t.identifying = append(t.identifying, m)
	}
	m.identify = append(m.identify, key)
}

// SendRequests sends the requests that have become due since the last call.
func (t *Tracker) SendRequests(send func(wire.Addr, wire.Message)) {
	t.askAboutNewFiles(send)
	t.askNewMembers(send)
	for _, m := range t.identifying {
		t.request(send, m.identify, m)
		m.identify = nil
	}
	t.identifying = nil
}

func (t *Tracker) askAboutNewFiles(send func(wire.Addr, wire.Message)) {
	if len(t.unasked) == 0 {
		return
	}
	t.request(send, keysOf(t.unasked), t.learning...)
	for _, f := range t.unasked {
		f.asked = t.lastRequest
	}
	t.lastAsked = t.lastRequest
	t.unasked = nil
}

// askNewMembers asks the members whose sessions have just begun about every file that the others have been asked about.
func (t *Tracker) askNewMembers(send func(wire.Addr, wire.Message)) {
	if len(t.joined) == 0 {
		return
	}
	keys := keysOf(t.active)
	t.request(send, keys, t.joined...)
	for _, m := range t.joined {
		m.firstRequest = t.lastRequest
		if len(keys) == 0 {
			m.firstRequest++ // Nothing was sent, so it is the next request.
		}
	}
	t.joined = nil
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

func (t *Tracker) request(send func(wire.Addr, wire.Message), keys []source.Key, to ...*Member) {
	for chunk := range slices.Chunk(keys, wire.MaxInventoryKeys) {
		t.lastRequest++
		request := &wire.InventoryRequest{ID: t.lastRequest, Keys: chunk}
		for _, m := range to {
			send(m.Addr, request)
		}
	}
}

// RequestPages asks some members for the next page of their inventories. Call it once a tick. Those that are not
// covered come first, because their silence would hold up every file.
func (t *Tracker) RequestPages(send func(wire.Addr, wire.Message)) {
	t.SendRequests(send) // An answer to a page also stands for all the requests before it.
	room := min(minPagesAtOnce+t.pagesArrived, maxPagesAtOnce)
	t.pagesArrived = 0
	for _, m := range t.learning {
		if m.present && m.lastPage > m.answered {
			room--
		}
	}
	for _, covered := range []bool{false, true} {
		for _, m := range t.learning {
			if room > 0 && m.present && m.lastPage <= m.answered && t.covered(m) == covered {
				room--
				t.lastRequest++
				m.lastPage = t.lastRequest
				send(m.Addr, &wire.InventoryRequest{ID: m.lastPage, NextPage: true})
			}
		}
	}
}
