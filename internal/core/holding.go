package core

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// holding is a file that the node has on disk, or wants.
type holding struct {
	key   source.Key
	state wire.State
	id    manifest.Hash
	// bits are the pieces of a closed, partial file. The swarm has an open one's.
	bits    wire.Bits
	want    wire.Want
	audited int // while it is doubted

	helping wire.Helping
	storing bool // its cached pieces are moving into the store
	copying bool // it is taking the whole file from its peers, as Help.Store asks

	open    bool
	queued  bool // to be opened for another node
	sealing bool
	used    time.Time
	waiting string // the coordinator's last notice

	vouch   func() // see Member.Vouch
	vouchBy time.Time

	changed bool      // since it was last reported
	listed  bool      // the coordinator has been told of it in this session
	pleaded time.Time // when it was last reported lonely or starved
}

func (m *Member) holding(key source.Key) *holding {
	if m.holdings[key] == nil {
		m.holdings[key] = &holding{key: key, state: wire.Partial}
	}
	return m.holdings[key]
}

// Stored says what the disk has of a file that is not open: Unproven, Sealed or Gone.
func (m *Member) Stored(key source.Key, state wire.State, id manifest.Hash) {
	h := m.holding(key)
	if h.helping == wire.Cached && state != wire.Gone {
		m.stopHelping(h)
	}
	if !h.open {
		h.state, h.id, h.bits = state, id, nil
		m.touch(h, true)
	}
}

// Want says how the node wants a file. Each call with a wish ends in the file's
// being sealed anew, or in Host.Failed.
func (m *Member) Want(key source.Key, want wire.Want) {
	if !want.Any() && m.holdings[key] == nil {
		return
	}
	h := m.holding(key)
	if h.state == wire.Gone && want.Any() {
		h.state = wire.Partial
	}
	if h.want.Any() {
		m.wanted--
	}
	if want.Any() {
		m.wanted++
	}
	h.want, h.used = want, m.now
	h.vouch = nil // A new wish needs a new seal.
	// The end of the node's last download is reported at once. The next pull may evict, and keepers are chosen among
	// the copies that the coordinator knows to be sealed.
	m.touch(h, h.state != wire.Sealed || m.wanted == 0)
	if want.Any() && h.helping == wire.Cached {
		m.storeCached(h)
	} else if want.Any() {
		m.openFile(h, true)
	}
	m.tellSwarm(h)
	if want.Any() && h.state == wire.Sealed && m.swarm.Held(key) != nil {
		m.seal(h)
	}
}

// Hasten says that somebody waits for the first piece of a wanted file.
func (m *Member) Hasten(key source.Key) { m.swarm.Hasten(key) }

func (m *Member) openFile(h *holding, create bool) {
	h.used = m.now
	if !h.open {
		h.open, m.open = true, append(m.open, h)
		m.swarm.Add(h.key)
		m.host.Open(h.key, create)
	}
}

// Loaded says what an open file now holds: the state is Partial, Doubted or
// Sealed, or Gone if it could not be kept open. Proven is set if this is the
// result of Host.Seal. The member keeps held.
func (m *Member) Loaded(key source.Key, state wire.State, held *bitset.BitSet, id manifest.Hash, proven bool) {
	h := m.holdings[key]
	if h == nil || !h.open {
		return
	}
	// A download that ends is no news to hurry with: its pieces have been reported.
	// But the coordinator has to compare the identifiers of a URL key.
	finished := h.state == wire.Partial && state == wire.Sealed
	m.touch(h, !finished || key.Kind == source.URL)
	h.state, h.id, h.bits, h.used = state, id, nil, m.now
	if state != wire.Sealed {
		h.vouch = nil
	}
	h.sealing = h.sealing && !proven
	if state != wire.Doubted {
		h.audited = 0
	}
	if state == wire.Gone {
		m.closeFile(h)
		if h.want.Any() { // It was wanted while being opened only for others.
			m.Want(key, h.want)
		}
		return
	}
	m.swarm.Load(key, state, held)
	if h.storing {
		h.storing = false
		m.tellSwarm(h)
	}
	if !h.sealing && !proven && state == wire.Sealed && h.want.Any() {
		m.seal(h)
	}
	m.sealIfWhole(h)
	m.startLeases(h)
}

// Fetched says that a piece from the origin is held.
func (m *Member) Fetched(key source.Key, piece int) {
	if slices.ContainsFunc(m.leases, func(l *lease) bool { return l.Key == key && l.Lent }) {
		m.noteLent(key, piece)
	}
	m.swarm.Fetched(key, piece)
	m.gained(key)
}

// Audited says that an audit has found no difference before a piece.
func (m *Member) Audited(key source.Key, before int) {
	if h := m.holdings[key]; h != nil {
		h.audited = before
		m.touch(h, false)
	}
}

// Saved says what coding did for the piece that answers a request. It comes before Arrived.
func (m *Member) Saved(link wire.Link, request uint32, saving swarm.Saving) {
	m.swarm.Saved(link, request, saving)
}

// Arrived says what became of a piece from a peer.
func (m *Member) Arrived(link wire.Link, piece *wire.Piece, outcome swarm.Outcome) {
	m.swarm.Arrived(link, piece, outcome)
	if outcome == swarm.Stored {
		m.gained(piece.Key)
	}
}

func (m *Member) gained(key source.Key) {
	if h := m.holdings[key]; h != nil && h.open {
		m.touch(h, false)
		m.sealIfWhole(h)
	}
}

func (m *Member) sealIfWhole(h *holding) {
	if h.helping == wire.Cached || h.storing {
		return
	}
	if held := m.swarm.Held(h.key); held != nil && h.state == wire.Partial && !h.sealing && held.All() {
		m.seal(h)
	}
}

func (m *Member) seal(h *holding) {
	h.sealing = true
	m.host.Seal(h.key)
}

// Use says who is using a file: a caller on this machine, or the swarm.
func (m *Member) Use(key source.Key) (wanted, traded bool) {
	h := m.holdings[key]
	if h == nil {
		return false, false
	}
	return h.want.Any(), h.open && (h.sealing || m.swarm.Held(key) == nil || m.swarm.Shared(key))
}

// Close closes a file now, unless it is wanted, so that it can be removed from
// the disk. It reports whether the file is closed.
func (m *Member) Close(key source.Key) bool {
	h := m.holdings[key]
	if h != nil && h.open && !h.want.Any() {
		m.stopHelping(h)
		if h.open {
			m.closeFile(h)
		}
	}
	return h == nil || !h.open
}

func (m *Member) closeFile(h *holding) {
	for _, l := range slices.Clone(m.leases) {
		if l.Key == h.key {
			m.revoke(l.ID)
		}
	}
	h.open, h.sealing = false, false
	h.helping = wire.NotHelping
	h.storing = false
	h.copying = false
	m.open = slices.DeleteFunc(m.open, func(other *holding) bool { return other == h })
	m.swarm.Remove(h.key)
	m.host.Close(h.key)
}

func (m *Member) notice(n *wire.Notice) {
	h := m.holdings[n.Key]
	switch {
	case h == nil || !h.want.Any():
	case n.Problem != nil:
		h.vouch = nil
		m.host.Failed(n.Key, n.Problem)
	case !n.Agreed.IsZero():
		if n.Agreed == h.id {
			h.vouched()
		}
	default:
		h.waiting = n.Waiting
	}
}

// Waiting says why a wanted file is not moving, or nothing.
func (m *Member) Waiting(key source.Key) string {
	h := m.holdings[key]
	switch {
	case h == nil || !h.want.Any():
		return ""
	case m.swarm.Held(key) == nil && h.state != wire.Partial:
		return "checking the copy on this machine's disk"
	case h.state == wire.Sealed:
		return ""
	case m.Adrift() != "":
		return m.Adrift()
	default:
		return h.waiting
	}
}
