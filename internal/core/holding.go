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

// holding is this node's record of a file that it has on disk, or wants.
type holding struct {
	key   source.Key
	state wire.State
	id    manifest.Hash
	// bits are the pieces held of a partial file while it is closed. While it is open, the swarm keeps track of them.
	bits     wire.Bits
	want     wire.Want
	audited  int       // in state Doubted, how many pieces from the start an audit has confirmed
	arrived  int       // as in wire.Holding
	replaced wire.Bits // the pieces that were wrong, until that is reported

	helping wire.Helping
	storing bool // its cached pieces are moving into the store
	copying bool // it is taking the whole file from its peers, as Help.Store asks

	recovering bool // see Node.SetRecovering

	open    bool
	queued  bool // it is waiting to be opened for another node
	sealing bool
	used    time.Time
	waiting string // why the file is not moving, as the coordinator last said

	onAgreed func() // set by Node.AwaitAgreement, and called at agreeBy at the latest
	agreeBy  time.Time

	changed       bool      // it has changed since it was last reported
	listed        bool      // the coordinator has been told of it in this session
	starved       bool      // as last reported
	askedForPeers time.Time // when a report last asked for more peers for it
}

func (n *Node) holding(key source.Key) *holding {
	if n.holdings[key] == nil {
		n.holdings[key] = &holding{key: key, state: wire.Partial}
	}
	return n.holdings[key]
}

// Stored says what the disk has of a file that is not open: Unproven, Sealed or Gone.
func (n *Node) Stored(key source.Key, state wire.State, id manifest.Hash) {
	h := n.holding(key)
	if h.helping == wire.Cached && state != wire.Gone {
		n.stopHelping(h)
	}
	if !h.open {
		h.state = state
		h.id = id
		h.bits = nil
		n.touch(h, true)
	}
}

// Want says whether and how this machine wants a file. Each call that wants the file ends either with a new seal, even
// if the file was sealed before, or with Host.Failed.
func (n *Node) Want(key source.Key, want wire.Want) {
	if !want.Any() && n.holdings[key] == nil {
		return
	}
	h := n.holding(key)
	if h.state == wire.Gone && want.Any() {
		h.state = wire.Partial
	}
	if h.want.Any() {
		n.wanted--
	}
	if want.Any() {
		n.wanted++
	}
	h.want = want
	h.used = n.now
	h.onAgreed = nil // The caller must wait for the new seal.
	if h.state == wire.Partial && n.opening(h) {
		n.touchOpening(h)
	} else {
		// The end of the node's last download is reported at once. The next pull may evict files, and the coordinator
		// chooses who keeps each file among the copies that it knows to be sealed.
		n.touch(h, h.state != wire.Sealed || n.wanted == 0)
	}
	if want.Any() && h.helping == wire.Cached {
		n.storeCached(h)
	} else if want.Any() {
		n.openFile(h, true)
	}
	n.tellSwarm(h)
	if want.Any() && h.state == wire.Sealed && n.swarm.Held(key) != nil {
		n.seal(h)
	} else if want.Any() {
		n.sealIfWhole(h) // The last seal may have failed.
	}
}

func (n *Node) openFile(h *holding, create bool) {
	h.used = n.now
	if !h.open {
		h.open = true
		n.open = append(n.open, h)
		n.swarm.Add(h.key)
		n.host.Open(h.key, create)
	}
}

// Loaded says what an open file now holds. The state is Partial, Doubted or Sealed, or Gone if the file could not be
// kept open. Proven is set if this is the result of Host.Seal. The node takes ownership of held.
func (n *Node) Loaded(key source.Key, state wire.State, held *bitset.BitSet, id manifest.Hash, proven bool) {
	h := n.holdings[key]
	if h == nil || !h.open {
		return
	}
	if h.state == wire.Partial && state == wire.Partial && n.opening(h) {
		n.touchOpening(h)
	} else {
		// A finished download need not be reported at once, since its pieces have been reported already. The exception is a
		// file with a URL key, whose identifier the coordinator has to compare with those of the other copies.
		finished := h.state == wire.Partial && state == wire.Sealed
		n.touch(h, !finished || key.Kind == source.URL)
	}
	h.state = state
	h.id = id
	h.bits = nil
	h.used = n.now
	if state != wire.Sealed {
		h.onAgreed = nil
	}
	h.sealing = h.sealing && !proven
	if state != wire.Doubted {
		h.audited = 0
	}
	if state == wire.Gone {
		n.closeFile(h)
		if h.want.Any() { // It was wanted while being opened only for others.
			n.Want(key, h.want)
		}
		return
	}
	n.swarm.Load(key, state, held)
	if h.storing {
		h.storing = false
		n.tellSwarm(h)
	}
	if !h.sealing && !proven && state == wire.Sealed && h.want.Any() {
		n.seal(h)
	}
	n.sealIfWhole(h)
	n.startLeases(h)
}

// Fetched says that a piece from the origin has been stored.
func (n *Node) Fetched(key source.Key, piece int) {
	if slices.ContainsFunc(n.leases, func(l *lease) bool { return l.Key == key && l.Lent }) {
		n.noteLent(key, piece)
	}
	n.swarm.Fetched(key, piece)
	n.gained(key)
	n.endOverrun(key, piece)
}

// TakeLayer returns the piece hashes that another site has given for the audit that is starting, or nil.
func (n *Node) TakeLayer(key source.Key) []manifest.Hash { return n.swarm.TakeLayer(key) }

// Audited says that an audit has compared all the pieces before the given one with the origin, and found them equal.
func (n *Node) Audited(key source.Key, before int) {
	if h := n.holdings[key]; h != nil {
		h.audited = before
		n.touch(h, false)
	}
}

// ReadAhead says that a lease of a whole file has read all the pieces before the given one, and may not hold them yet.
func (n *Node) ReadAhead(key source.Key, before int) {
	if h := n.holdings[key]; h != nil && h.arrived != before {
		h.arrived = before
		n.touch(h, false)
	}
}

// Mended says that a doubted file has been sealed, and gives its piece hashes from before and after.
func (n *Node) Mended(key source.Key, doubted, sealed []manifest.Hash) {
	var replaced bitset.BitSet
	for piece, hash := range doubted {
		replaced.SetTo(uint(piece), hash != sealed[piece])
	}
	if h := n.holdings[key]; h != nil {
		h.replaced = wire.Pack(&replaced)
		n.touch(h, true)
	}
}

// Saved says how many bytes coding saved on the piece that answers a request. Call it before Arrived.
func (n *Node) Saved(link wire.Link, request uint32, saving swarm.Saving) {
	n.swarm.Saved(link, request, saving)
}

// Relaying says that a piece from a peer has begun to arrive, and that the host can pass it on already.
func (n *Node) Relaying(link wire.Link, piece *wire.Piece) { n.swarm.Relaying(link, piece) }

// Arrived says what became of a piece from a peer.
func (n *Node) Arrived(link wire.Link, piece *wire.Piece, outcome swarm.Outcome) {
	n.swarm.Arrived(link, piece, outcome)
	if outcome != swarm.Stored {
		return
	}
	n.gained(piece.Key)
	if h, held := n.holdings[piece.Key], n.swarm.Held(piece.Key); h != nil && held != nil && held.All() {
		n.endNeedless(h, true)
	}
}

func (n *Node) gained(key source.Key) {
	if h := n.holdings[key]; h != nil && h.open {
		n.touch(h, false)
		n.sealIfWhole(h)
	}
}

func (n *Node) sealIfWhole(h *holding) {
	if h.helping == wire.Cached || h.storing {
		return
	}
	if held := n.swarm.Held(h.key); held != nil && h.state == wire.Partial && !h.sealing && held.All() {
		n.seal(h)
	}
}

func (n *Node) seal(h *holding) {
	h.sealing = true
	n.host.Seal(h.key)
}

// SealFailed says that Host.Seal has left a file as it was, with all its pieces.
func (n *Node) SealFailed(key source.Key) { n.holdings[key].sealing = false }

// SetRecovering says whether the disk has failed to read a file that was whole, and may soon work again. Meanwhile the file is
// reported as Unproven, so that the site does not fetch it again.
func (n *Node) SetRecovering(key source.Key, recovering bool) {
	if h := n.holdings[key]; h != nil && h.recovering != recovering {
		h.recovering = recovering
		n.touch(h, true)
	}
}

// Use reports whether a caller on this machine wants a file, and whether it is being opened, sealed or traded.
func (n *Node) Use(key source.Key) (wanted, traded bool) {
	h := n.holdings[key]
	if h == nil {
		return false, false
	}
	return h.want.Any(), h.open && (h.sealing || n.swarm.Held(key) == nil || n.swarm.Traded(key))
}

// Close closes a file now, unless it is wanted, so that it can be removed from
// the disk. It reports whether the file is closed.
func (n *Node) Close(key source.Key) bool {
	h := n.holdings[key]
	if h != nil && h.open && !h.want.Any() {
		n.stopHelping(h)
		if h.open {
			n.closeFile(h)
		}
	}
	return h == nil || !h.open
}

func (n *Node) closeFile(h *holding) {
	for _, l := range slices.Clone(n.leases) {
		if l.Key == h.key {
			n.revoke(l.ID)
		}
	}
	h.open = false
	h.sealing = false
	h.helping = wire.NotHelping
	h.storing = false
	h.copying = false
	n.open = slices.DeleteFunc(n.open, func(other *holding) bool { return other == h })
	n.swarm.Remove(h.key)
	n.host.Close(h.key)
}

func (n *Node) notice(msg *wire.Notice) {
	h := n.holdings[msg.Key]
	switch {
	case h == nil || !h.want.Any():
	case msg.Problem != nil:
		h.onAgreed = nil
		n.host.Failed(msg.Key, msg.Problem)
	case !msg.Agreed.IsZero():
		if msg.Agreed == h.id {
			h.agreed()
		}
	default:
		h.waiting = msg.Waiting
	}
}

// Waiting says why a wanted file is not moving. It returns an empty string if no reason is known.
func (n *Node) Waiting(key source.Key) string {
	h := n.holdings[key]
	switch {
	case h == nil || !h.want.Any():
		return ""
	case n.swarm.Held(key) == nil && h.state != wire.Partial:
		return "checking the copy on this machine's disk"
	case h.state == wire.Sealed:
		return ""
	case n.WhyNoCoordinator() != "":
		return n.WhyNoCoordinator()
	default:
		return h.waiting
	}
}
