// Package swarm trades pieces with a few other nodes, its neighbours. It decides which nodes to connect to, what to
// tell them, and which piece to request from which.
//
// The coordinator introduces nodes to each other (meet.go), and each pair that connects (neighbour.go) exchanges
// bitfields (view.go). A node that gains a piece announces it to the neighbours that lack it (news.go). One of them
// picks it (picker.go) and requests it (request.go), and the node sends it when its uplink has room (serve.go, slots.go).
// Each node judges its own uplink (uplink.go), and times its suppliers (downlink.go). Pieces from other sites come only
// under a lease (import.go), and those from other racks only through a few gateways (rack.go, owner.go, export.go, holder.go, hoard.go, near.go).
//
// A warm release may instead follow the coordinator's plan (route.go, relay.go, routewatch.go). share.go says which release
// goes first on the node's port, and lots.go which pieces a holder sends when several releases compete for it.
//
// When something goes wrong, a slow transfer is moved to another neighbour (late.go), a peer that sends wrong data is
// banned (offence.go), one that sends nothing is reported to the coordinator (suspect.go), and a file with the wrong
// digest is compared with a neighbour's sealed copy (repair.go). Most constants are in tuning.go.
//
// The package does no I/O and reads no clock.
package swarm

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Host does a swarm's I/O. No method may block or call the Swarm.
type Host interface {
	wire.Dialer
	// Upload sends a piece from its offset on, or refuses its request. The host adds the piece's hashes. For a
	// request under a plan, the piece may still be arriving.
	Upload(to wire.Link, piece wire.Piece)
	// Begun returns how much the host has kept of a piece whose transfer was broken off.
	Begun(key source.Key, piece int) int64
	// AcceptCoded is called before requesting pieces that may be sent coded. The host agrees on the codings with the
	// peer, and decodes what arrives.
	AcceptCoded(from wire.Link, key source.Key)
	// CancelUpload stops an upload and refuses its request, unless the whole piece has been sent already.
	CancelUpload(to wire.Link, request uint32)
	// StopRelaying refuses the uploads of a piece that the host has been passing on, and that may never arrive in full.
	StopRelaying(key source.Key, piece int)
	// SendLayer sends a sealed file's piece hashes.
	SendLayer(to wire.Link, key source.Key)
	// Adopt drops the pieces whose hashes differ from the given ones. Swarm.Load follows.
	Adopt(key source.Key, layer []manifest.Hash)
	// Recheck hashes a piece again. A Load follows if anything was dropped.
	Recheck(key source.Key, piece int)
	// TakesManyWriters reports whether many pieces can be written to a loaded file at the same moment.
	TakesManyWriters(key source.Key) bool
}

// Config is what a swarm needs from its node.
type Config struct {
	Self wire.Addr
	// Rack is empty if the node is in none.
	Site, Rack string
	// DeadAfter is how long a peer that holds needed pieces may send none before it is reported as a suspect.
	DeadAfter time.Duration
	Host      Host
	Rand      *rand.Rand
	// EnsureOpen is called when a peer asks for a file that is not in the swarm. If the node has the file, it must call
	// Add.
	EnsureOpen func(source.Key)
	// Returned is told how a lease from another site ended.
	Returned func(wire.Return)
	// Tell sends the coordinator a message, if the node has one.
	Tell func(wire.Message)
	// ReadStalled, if set, returns for how long the disk has held up an upload of a file, or else all uploads.
	ReadStalled func(source.Key) time.Duration
}

// Swarm is one node's state for trading all of its open files. The link to a neighbour carries every file that either
// end wants from the other.
type Swarm struct {
	*neighbourhood

	files     map[source.Key]*file
	order     []*file
	releases  map[uint64]*release
	imports   []*importJob
	offenders map[wire.Addr]*offender
	// unsettled has the waits that the end of a pull cut short.
	unsettled map[wire.Addr]noProgressTimer
	pursued   time.Time // when the suspects were last asked

	requests uint32    // the last request ID
	wants    uint64    // the last file.place
	told     time.Time // when Have messages were last sent

	// Each of these parts uses only the parts before it, and never the Swarm.
	up      *uplink
	down    *downlink
	slots   *slots
	picker  *picker
	rack    *rack
	lots    *allotment
	sharing *sharing

	// undersupplied is set if, at the last tick, the neighbours had many pieces that the node had not been able to
	// request.
	undersupplied bool
}

// file is a file that the node has open, or is opening.
type file struct {
	key     source.Key
	layout  manifest.Layout
	state   wire.State
	release *release  // that it is wanted for, or nil
	place   uint64    // in the order in which files were wanted
	began   time.Time // when it was last wanted anew
	news    bool      // a piece has been gained since the neighbours were told
	// requested is when a neighbour last asked for a piece, or the file was loaded.
	requested time.Time
	// askedFor is the release that the last such request named, or zero.
	askedFor uint32
	// unchained is set once the node may hold a piece that came without the state of the whole-file SHA-256 at its
	// start. Such a piece cannot be added to that hash until all the earlier pieces are here. So the node then
	// downloads mostly in order, or it would have to read the whole file again at the end.
	unchained bool

	held *bitset.BitSet // nil until loaded
	// arriving are the pieces that the host is passing on as they come.
	arriving bitset.BitSet
	// asked are the pieces with a request that has not been cancelled.
	asked *bitset.BitSet
	// unsent are the pieces that the rest of the site may be able to get only from this node: no good uploader gave
	// them to it, and it has passed them to none.
	unsent     *bitset.BitSet
	allotted   allotted
	views      []*view
	entry      entry
	repair     repair
	noProgress map[wire.Addr]noProgressTimer
}

// wants reports whether the node is waiting for the file.
func (f *file) wants() bool { return f.release != nil && f.state != wire.Sealed }

// New returns a swarm with no files.
func New(cfg Config) *Swarm {
	h := &neighbourhood{Config: cfg, rackID: crc32.ChecksumIEEE([]byte(cfg.Rack))}
	s := &Swarm{
		neighbourhood: h, up: &uplink{neighbourhood: h},
		files: map[source.Key]*file{}, releases: map[uint64]*release{}, offenders: map[wire.Addr]*offender{},
		unsettled: map[wire.Addr]noProgressTimer{},
	}
	s.down = &downlink{neighbourhood: h, up: s.up}
	s.slots = &slots{neighbourhood: h, up: s.up, count: minSlots}
	s.picker = &picker{neighbourhood: h, down: s.down}
	s.rack = &rack{neighbourhood: h, up: s.up, down: s.down, slots: s.slots, picker: s.picker}
	s.lots = &allotment{neighbourhood: h, up: s.up, slots: s.slots}
	s.sharing = &sharing{neighbourhood: h, up: s.up, down: s.down, slots: s.slots, lots: s.lots}
	return s
}

// Wake sets the time for the inputs that follow. That time stands still while the process is paused.
func (s *Swarm) Wake(now time.Time) { s.now = now }

// Add makes a file known. Nothing is traded until it is loaded.
func (s *Swarm) Add(key source.Key) {
	if s.files[key] == nil {
		f := &file{key: key, layout: key.Layout(), noProgress: map[wire.Addr]noProgressTimer{}}
		s.files[key] = f
		s.order = append(s.order, f)
	}
}

// Remove takes a file out of the swarm.
func (s *Swarm) Remove(key source.Key) {
	f := s.files[key]
	if f == nil {
		return
	}
	s.abandon(f)
	for _, v := range slices.Clone(f.views) {
		s.decline(v)
	}
	delete(s.files, key)
	s.order = slices.DeleteFunc(s.order, func(other *file) bool { return other == f })
}

// Load sets the state and the held pieces of a file that has been added.
func (s *Swarm) Load(key source.Key, state wire.State, held *bitset.BitSet) {
	f := s.files[key]
	if f.held == nil {
		f.asked = bitset.New(held.Len())
		f.unsent = held.Clone()
		f.unchained = held.Any()
		f.requested = s.now
	}
	f.state = state
	f.held = held
	f.unsent.InPlaceIntersection(held)
	s.lots.mark(f)
	s.reviewRepair(f)
	s.announce(f)
}

// Want says whether the node is waiting for an added file.
func (s *Swarm) Want(key source.Key, want wire.Want) {
	f := s.files[key]
	before := f.wants()
	f.release = s.releaseOf(want.Release)
	if f.wants() != before {
		s.setWaitsAside(f)
		s.wants++
		f.began, f.place = s.now, s.wants
		s.announce(f)
	}
}

// Fetched adds a piece that came from the origin.
func (s *Swarm) Fetched(key source.Key, piece int) {
	if f := s.files[key]; f != nil && f.held != nil && s.gain(f, piece) {
		f.unsent.Set(uint(piece))
		f.unchained = true
	}
}

// Held returns a file's pieces, or nil if it is not loaded. The caller must not
// change or keep them.
func (s *Swarm) Held(key source.Key) *bitset.BitSet {
	if f := s.files[key]; f != nil {
		return f.held
	}
	return nil
}

// Traded reports whether a file is shared with a neighbour that is getting on with its download, of whichever file. One
// that has frozen goes on wanting it for ever.
func (s *Swarm) Traded(key source.Key) bool {
	return s.Shared(key) && slices.ContainsFunc(s.files[key].views, func(v *view) bool {
		return min(s.now.Sub(v.opened), s.now.Sub(v.neighbour.traded), s.now.Sub(v.neighbour.delivered)) < idleAfter
	})
}

// Shared reports whether this node and any neighbour want a file of each other.
func (s *Swarm) Shared(key source.Key) bool {
	return s.files[key] != nil && len(s.files[key].views) > 0
}

// LastRequest returns when a neighbour last asked for a piece of a loaded file, or else when it was loaded.
func (s *Swarm) LastRequest(key source.Key) time.Time { return s.files[key].requested }

// Neighbours returns how many links the swarm has.
func (s *Swarm) Neighbours() int { return len(s.neighbours) }

// Busy reports whether the swarm is trading, or would like to be.
func (s *Swarm) Busy() bool {
	return slices.ContainsFunc(s.order, func(f *file) bool { return f.wants() || len(f.views) > 0 })
}

// Tick checks the deadlines, and updates the summaries that are too costly to keep current on every input.
func (s *Swarm) Tick() {
	if turnedSlow := s.up.measureUplink(s.rack.outlet.count); turnedSlow {
		s.slots.easeUplink()
	}
	s.rack.reviewHoards(s.order)
	s.rack.reviewLead(s.order)
	s.rack.reviewRounds(s.order)
	s.reviewOwnership()
	s.shareVerdict()
	s.slots.updateSlots(s.order)
	s.lots.review(s.order)
	s.sharing.reviewUplink()
	s.rack.reviewOutlet()
	s.undersupplied = !s.up.resting() && !s.down.crawling && s.Backlog().Unasked >= wellAhead
	for _, n := range slices.Clone(s.neighbours) {
		s.watch(n)
	}
	s.down.updateUsual()
	s.easeDownlink()
	s.addConnections()
	for _, f := range s.order {
		s.pursueRepair(f)
		if f.gateway() { // A promise may have become overdue.
			f.invalidatePicks()
		}
	}
	s.reviewReleases()
	s.reviewRoutes()
	s.sharing.reviewDownlink(s.order, len(s.releases))
	s.pursueSuspects()
	s.expireOffenders()
}

// Flush sends what the inputs since the last call have made worth sending. If it
// holds something back, it returns when to be called again.
func (s *Swarm) Flush() (due time.Time) {
	s.pursueImports()
	s.rack.reviewBids()
	s.followRoutes()
	s.requestPieces()
	s.rack.sendPromises()
	due = s.invite()
	if haves := s.sendHaves(); due.IsZero() || (!haves.IsZero() && haves.Before(due)) {
		due = haves
	}
	return due
}
