// Package federation tells one site's coordinator what the other sites have. It polls their coordinators, and finds the
// new one when that changes (remote.go) or will not do (detour.go). It also chooses the members that other sites are told to download from
// (suppliers.go). The sites never have to agree on anything, so none waits for another.
//
// The package does no I/O and reads no clock.
package federation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	busyPoll = 100 * time.Millisecond
	idlePoll = time.Second
	// pollSpacing is the least that each other site adds to the time between two polls of one. A coordinator then sends and answers
	// at most 100 a second, however many sites there are.
	pollSpacing = 10 * time.Millisecond
	// staleAfter is how long a poll may go unanswered before the site counts as unreachable.
	staleAfter = 1500 * time.Millisecond
	// redialAfter is how long it may go unanswered before another node of the site is tried.
	redialAfter = 2500 * time.Millisecond
	retryPause  = 250 * time.Millisecond
)

// Sites are the other sites, in order of name.
type Sites []*Site

// Site is another site.
type Site struct {
	Name string
	// Rate is what its origin link achieves, in bytes a second; zero if unknown.
	Rate int64
	// Borrows, if set, returns what the next poll should ask the site to fetch.
	Borrows func() []wire.Borrow
	// Failing, if set, returns its suppliers whose last import failed.
	Failing func() []wire.Addr

	dialer     wire.Dialer
	seeds      []wire.Addr
	learnt     []wire.Addr  // the successors that its coordinator last named
	caller     wire.Addr    // the node of that site that last polled this one, until it has been dialled
	callers    [2]wire.Addr // the last two that did
	calledBack bool         // the last attempt was at the caller
	attempts   int
	link       wire.Link
	asked      time.Time
	heard      time.Time // when the last poll that it answered was sent, or else the first poll
	pending    bool
	polled     []source.Key
	reachable  bool
	trouble    string
	files      map[source.Key]*Availability
	detour     detour
}

// Availability is what another site has of a file.
type Availability struct {
	Suppliers      []Supplier
	Held, Fetching *bitset.BitSet
	Pooling        bool
	Proving        bool
	Unsure         bool
	Waiting        bool
	Imports        *bitset.BitSet
	doubted        wire.Addr
}

// AcceptDoubted makes a supplier of some pieces out of the site's doubted copy, until the next poll. It reports whether
// there is such a copy. It may be called on nil.
func (a *Availability) AcceptDoubted(pieces *bitset.BitSet) bool {
	if a == nil || !a.doubted.IsValid() {
		return false
	}
	a.Held.InPlaceUnion(pieces)
	a.Suppliers = append(a.Suppliers, Supplier{Addr: a.doubted, Held: pieces.Clone()})
	return true
}

// Sealed reports whether some node of the site has verified the whole file. It may be called on nil.
func (a *Availability) Sealed() bool {
	return a != nil && slices.ContainsFunc(a.Suppliers, func(s Supplier) bool { return s.Sealed })
}

// Supplier is a node of another site, and what it holds.
type Supplier struct {
	Addr   wire.Addr
	Held   *bitset.BitSet
	Sealed bool
}

// New returns the sites with the given seeds. None is reachable yet.
func New(dialer wire.Dialer, seeds map[string][]wire.Addr) Sites {
	var sites Sites
	for _, name := range slices.Sorted(maps.Keys(seeds)) {
		sites = append(sites, &Site{Name: name, dialer: dialer, seeds: seeds[name]})
	}
	return sites
}

// SetSeeds replaces the sites' seeds, which are used from the next connection on.
func (sites Sites) SetSeeds(seeds map[string][]wire.Addr) {
	for _, s := range sites {
		s.seeds = seeds[s.Name]
	}
}

// PolledBy takes a poll from another site. Its sender is that site's coordinator, so a site that can find this one is
// found too, even if all its seeds are gone.
func (sites Sites) PolledBy(link wire.Link) {
	for _, s := range sites {
		if s.Name == link.Site() {
			if s.caller = link.Peer(); s.callers[0] != s.caller {
				s.callers = [2]wire.Addr{s.caller, s.callers[0]}
			}
		}
	}
}

// Contacts returns the known nodes of a site, the most promising first: the one that answers the polls, the successors that it has
// named, the nodes that have polled this site, and the seeds. An address may come twice.
func (sites Sites) Contacts(name string) (addrs []wire.Addr) {
	for _, s := range sites {
		if s.Name != name {
			continue
		}
		if s.reachable {
			addrs = append(addrs, s.link.Peer())
		}
		addrs = slices.Concat(addrs, s.learnt, s.callers[:], s.seeds)
	}
	return slices.DeleteFunc(addrs, func(addr wire.Addr) bool { return !addr.IsValid() })
}

// Reachable reports whether the site answers.
func (s *Site) Reachable() bool { return s.reachable }

// Unknown reports whether the first poll of the site is still under way.
func (s *Site) Unknown() bool { return !s.reachable && s.trouble == "" }

// Silence returns how long the site has answered no poll.
func (s *Site) Silence(now time.Time) time.Duration { return now.Sub(s.heard) }

// Availability returns what a reachable site has of a file, or nil if it has not been asked.
func (s *Site) Availability(key source.Key) *Availability { return s.files[key] }

// Send sends a message to the site's coordinator, and reports whether it could.
func (s *Site) Send(m wire.Message) bool {
	if s.reachable {
		s.link.Send(m)
	}
	return s.reachable
}

// Poll asks about the given files at each site whose next poll is due.
func (sites Sites) Poll(now time.Time, keys []source.Key) {
	for _, s := range sites {
		s.poll(now, keys, time.Duration(len(sites))*pollSpacing)
	}
}

// Answering reports whether some site that answers has yet to answer its last poll.
func (sites Sites) Answering() bool {
	return slices.ContainsFunc(sites, func(s *Site) bool { return s.pending && s.reachable })
}

func (s *Site) poll(now time.Time, keys []source.Key, leastPause time.Duration) {
	waited := now.Sub(s.asked)
	if s.pending {
		if waited > staleAfter {
			s.lose(wire.Broken)
		}
		if waited <= redialAfter {
			return
		}
		s.link.Close()
		s.link = nil
	}
	pause := max(idlePoll, leastPause)
	if s.link == nil {
		pause = retryPause
	} else if len(keys) > 0 {
		pause = max(busyPoll, leastPause)
	}
	if waited < pause {
		return
	}
	if s.link == nil {
		addrs := slices.Concat(s.learnt, s.seeds)
		// The caller gets only every other turn, since its polls may come by a way that does not lead back.
		if s.calledBack = s.caller.IsValid() && (!s.calledBack || len(addrs) == 0); s.calledBack {
			addrs, s.caller = []wire.Addr{s.caller}, wire.Addr{}
		}
		if len(addrs) == 0 {
			s.trouble = fmt.Sprintf("remote site %q: none of its seeds' names resolves", s.Name)
			return
		}
		s.link = s.dialer.Dial(addrs[s.attempts%len(addrs)], s.Name, wire.ForRemote)
		if !s.calledBack {
			s.attempts++
		}
	}
	s.ask(now, keys)
}

func (s *Site) ask(now time.Time, keys []source.Key) {
	poll := &wire.Poll{Keys: keys}
	if s.Borrows != nil {
		poll.Borrows = s.Borrows()
	}
	if s.Failing != nil && len(keys) > 0 {
		failing := s.Failing()
		poll.Shunned = failing[:min(len(failing), wire.MaxShunned)]
	}
	s.link.Send(poll)
	s.asked, s.heard = now, cmp.Or(s.heard, now)
	s.pending = true
	s.polled = keys
}

func (s *Site) lose(cause wire.Cause) {
	s.reachable = false
	s.files = nil
	s.trouble = fmt.Sprintf("remote site %q at %s: %s", s.Name, s.link.Peer(), cause)
}

// On returns the site that a link leads to, or nil.
func (sites Sites) On(link wire.Link) *Site {
	for _, s := range sites {
		if s.link == link {
			return s
		}
	}
	return nil
}

// Redirect handles the reply of a node that is not the site's coordinator, by polling the one that it names.
func (s *Site) Redirect(now time.Time, info *wire.CoordinatorInfo) {
	if s.reachable {
		s.lose(wire.Broken)
	}
	member := s.link.Peer()
	s.link.Close()
	s.link = nil
	s.pending = false
	if info.Coordinator.IsValid() {
		s.link = s.dialCoordinator(now, info.Coordinator, member)
		s.ask(now, s.polled)
	}
}

// Read takes the site's reply to a poll.
func (s *Site) Read(b *wire.SiteStatus) {
	s.pending = false
	s.reachable, s.heard = true, s.asked
	s.trouble = ""
	s.attempts, s.detour.named = 0, wire.Addr{}
	s.Rate = b.Rate
	s.learnt = b.Successors
	s.files = make(map[source.Key]*Availability, len(s.polled))
	for _, key := range s.polled {
		s.files[key] = readAvailability(wire.Availability{Key: key})
	}
	for _, file := range b.Files {
		if s.files[file.Key] != nil {
			s.files[file.Key] = readAvailability(file)
		}
	}
}

func readAvailability(w wire.Availability) *Availability {
	pieces := w.Key.Layout().Pieces()
	file := &Availability{
		Held: bitset.New(uint(pieces)), Fetching: w.Fetching.Unpack(pieces), Pooling: w.Pooling, Proving: w.Proving,
		Unsure: w.Unsure, Waiting: w.Waiting, Imports: w.Imports.Unpack(pieces), doubted: w.Doubted,
	}
	for _, supplier := range w.Suppliers {
		held := supplier.Held.Unpack(pieces)
		file.Held.InPlaceUnion(held)
		file.Suppliers = append(file.Suppliers, Supplier{supplier.Addr, held, supplier.Sealed})
	}
	return file
}

// Closed takes the end of the site's link.
func (s *Site) Closed(cause wire.Cause) {
	s.lose(cause)
	s.link = nil
	s.pending = false
}

// Warnings explains each site that does not answer.
func (sites Sites) Warnings() []string {
	var warnings []string
	for _, s := range sites {
		if s.trouble != "" {
			warnings = append(warnings, s.trouble)
		}
	}
	return warnings
}

// Close ends every link.
func (sites Sites) Close() {
	for _, s := range sites {
		if s.detour.recall(); s.link != nil {
			s.link.Close()
		}
	}
}
