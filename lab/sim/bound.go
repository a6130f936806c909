package sim

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/source"
)

// bound is the most origin bytes that a site may take for a byte of a file.
const bound = 1.3

// A coordinator counts a silence from the last report before it to the first one
// after it, so the silence that it sees is longer than the fault by these margins.
const (
	silenceMargin = 3 * time.Second
	restartMargin = time.Second
	spotMargin    = time.Second
)

// spotSilence is how long a spot machine may be wholly silent, by promise 3.
const spotSilence = 3 * time.Second

// bill is what the origin has sent a site of one file, and what promise 3 does
// not hold against it. Each excuse says why the promise does not apply,
// or why no system could keep it.
type bill struct {
	key           source.Key
	sent, excused int64
	// entered are the pieces that the site has ever had.
	entered *bitset.BitSet
	// begun are the pieces that the hub has ever started to send.
	begun *bitset.BitSet
	// lost are the pieces whose last live holder has gone. Each may be sent once more.
	lost *bitset.BitSet
	// stored are the pieces that have ever been on a disk of the site, and loans those that it has lent.
	stored *bitset.BitSet
	loans  map[int]*loan
}

func (s *place) bill(key source.Key) *bill {
	if s.bills[key] == nil {
		pieces := uint(key.Layout().Pieces())
		s.bills[key] = &bill{
			key: key, entered: bitset.New(pieces), begun: bitset.New(pieces), lost: bitset.New(pieces),
			stored: bitset.New(pieces), loans: map[int]*loan{},
		}
	}
	return s.bills[key]
}

// beginPiece notes that the hub is about to send a piece. A lost one is excused,
// unless this is its first sending, or a holder was back in good time before the lease.
func (f *fetch) beginPiece(piece int) {
	b, known := f.site.bill(f.Key), f.began-silenceMargin
	again := b.begun.Test(uint(piece))
	b.begun.Set(uint(piece))
	if f.lapsedLoan(piece) {
		b.lost.Set(uint(piece))
	}
	delete(b.loans, piece)
	if f.Lent {
		b.loans[piece] = &loan{helper: f.process, at: f.world.now, offered: f.world.now}
	}
	if again && b.lost.Test(uint(piece)) && !slices.ContainsFunc(f.site.machines, func(m *machine) bool {
		own := m.copyOf(f.Key)
		return m.holds(f.Key, uint(piece)) && max(m.life.revived, own.contents[piece].written) < min(known, m.life.heard-silenceMargin)
	}) {
		b.lost.Clear(uint(piece))
		b.excused += f.Key.Layout().Length(piece)
	}
}

// holds reports whether a machine is alive and has a piece right.
func (m *machine) holds(key source.Key, piece uint) bool {
	f := m.copyOf(key)
	return !m.life.dead && f != nil && f.held.Test(piece) && f.contents[piece].sound()
}

// ignoredRange excuses a response that was dropped unread. Nobody can know that the
// hub will ignore a range without asking for one.
func (b *bill) ignoredRange(sent int64) {
	b.sent, b.excused = b.sent+sent, b.excused+sent
}

// unavoidable reports whether a fetch that is starting has to read pieces that the
// site holds. An audit must, while no live node has the file right: every claim is
// in doubt. So must a download without ranges, to reach a piece that no live node
// has. Neither is excused while a healthy node is doing the same work.
func (f *fetch) unavoidable() bool {
	whole := f.Count == f.Key.Layout().Pieces()
	if !f.Audit && !(whole && f.site.hub.unranged) {
		return false
	}
	held := bitset.New(uint(f.Key.Layout().Pieces()))
	for _, m := range f.site.machines {
		own := m.disk.file(f.Key)
		if own == nil || (m != f.machine && (m.life.dead || f.site.estranged())) {
			continue
		}
		if own.right() || (m.process != nil && !m.struck && slices.ContainsFunc(m.process.fetches, f.repeats)) {
			return false
		}
		held.InPlaceUnion(own.held)
	}
	return f.Audit || !held.All()
}

func (f *fetch) repeats(other *fetch) bool { return other != f && other.Key == f.Key && other.excused }

// charge bills the site for bytes of a piece that the hub has sent.
func (f *fetch) charge(piece int, bytes int64) {
	b := f.site.bill(f.Key)
	b.sent += bytes
	if f.excused && b.entered.Test(uint(piece)) {
		b.excused += bytes
		return
	}
	if d := f.copyOfSide; d != nil && d.excused[f.Key] < f.Key.Size {
		d.excused[f.Key] += bytes
		b.excused += bytes
		return
	}
	if f.atHand.Test(uint(piece)) {
		return
	}
	for _, r := range f.site.rifts {
		if r.long && (r.healed == 0 || f.began < r.healed+silenceMargin) && r.excused[f.Key] < f.Key.Size {
			r.excused[f.Key] += bytes
			b.excused += bytes
			return
		}
	}
}

// ownSide returns the pieces that have long been with the running machines that follow the fetcher's coordinator, and
// that nothing has parted from either. No cut excuses those.
func (f *fetch) ownSide() *bitset.BitSet {
	w, pieces := f.world, bitset.New(f.file.held.Len())
	leader := w.network.machines[f.core.View().Coordinator]
	if len(f.site.rifts) == 0 || leader == nil {
		return pieces
	}
	for _, m := range f.site.machines {
		own, l := m.disk.file(f.Key), &m.life
		if own == nil || !own.trusted || l.follows != leader || w.now-l.followed < silenceMargin || w.network.parts(m, f.machine) {
			continue
		}
		for piece := range own.held.EachSet() {
			if c := own.contents[piece]; c.sound() && w.now-c.written > silenceMargin {
				pieces.Set(piece)
			}
		}
	}
	return pieces
}

// noteFollowing notes since when a machine has been running and in touch with one coordinator.
func (m *machine) noteFollowing() {
	var leader *machine
	if p := m.process; p != nil && p.running() && p.core.WhyNoCoordinator() == "" {
		leader = m.world.network.machines[p.core.View().Coordinator]
	}
	if l := &m.life; leader == nil || leader != l.follows || m.world.network.parts(m, leader) {
		l.follows, l.followed = leader, m.world.now
	}
}

// amnesiac reports whether a seed is starting a site that has a past, and cannot
// know it: its disk is empty, every other seed refuses connections or knows no
// more, and nobody who remembers the site can come looking. That is just what a
// first boot looks like, so a system that waited here could never start.
func (m *machine) amnesiac() bool {
	seeds := m.site.machines[:m.site.Seeds]
	informed := func(seed *machine) bool { return seed.off || (seed.process != nil && seed.disk.listed() > 0) }
	if !slices.Contains(seeds, m) || m.disk.listed() > 0 || slices.ContainsFunc(seeds, func(s *machine) bool { return s != m && informed(s) }) {
		return false
	}
	return m.site.hidden() && !slices.ContainsFunc(m.site.machines, func(other *machine) bool {
		return other.process != nil && other.process.running() && other.disk.listed() > 1 && !m.world.network.parts(m, other)
	})
}

// hidden reports whether some member of the site may be out of a new node's sight.
func (s *place) hidden() bool {
	cut := slices.ContainsFunc(s.rifts, func(r *rift) bool { return r.healed == 0 && !r.amnesia })
	return slices.ContainsFunc(s.machines, func(m *machine) bool {
		return m.disk.listed() > 0 && (cut || (!m.life.dead && (m.process == nil || !m.process.running())))
	})
}

// lose notes that some copies of pieces no longer count.
func (s *place) lose(key source.Key, pieces *bitset.BitSet) {
	lost := s.bill(key).lost
	for piece := range pieces.EachSet() {
		if !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.holds(key, piece) }) {
			lost.Set(piece)
		}
	}
}

// rift is a cut within a site. Once the site has been divided for longer than the
// silence, the nodes on one side are dead to the other, which may fetch a copy.
type rift struct {
	long           bool
	amnesia        bool // it is no cut, but a second site founded by an amnesiac seed
	opened, healed time.Duration
	excused        map[source.Key]int64
	tenures        map[*machine]tenure
}

// openRift starts a rift. The silence runs on from any other that is still open.
func (s *place) openRift(now time.Duration) *rift {
	r := &rift{opened: now, excused: map[source.Key]int64{}, tenures: map[*machine]tenure{}}
	for _, other := range s.rifts {
		if other.healed == 0 && !other.amnesia {
			r.opened = min(r.opened, other.opened)
		}
	}
	s.rifts = append(s.rifts, r)
	return r
}

// estranged reports whether the sides of a cut are dead to each other.
func (s *place) estranged() bool {
	return slices.ContainsFunc(s.rifts, func(r *rift) bool { return r.long && r.healed == 0 })
}

// life is whether a machine is alive in the sense of promise 3.
type life struct {
	cuts int // that it is on the far side of
	// heard is when it last ran, unpaused and with no cut; ran is when it last had a process.
	heard, ran time.Duration
	reached    time.Duration // when its machine could last accept a connection
	revived    time.Duration // when it last came back from the dead
	// died is when its pieces were last written off; lasted is when its last process ended.
	died, lasted time.Duration
	exited       bool // its last process ended on a running machine
	left         bool // it has said goodbye, and not been heard since
	dead         bool
	// A paused machine stays a known holder for as long as the coordinator that it was paused under leads a whole site,
	// or is sure to have handed that on.
	// spared is set while that keeps its pieces from being written off.
	under             *process
	disturbed, spared bool
	hadFiles          bool
	// follows is its coordinator, if it has one, and followed is since when.
	follows  *machine
	followed time.Duration
}

// reviewLives declares dead those who have been silent for long enough.
func (w *world) reviewLives(s *place) {
	for _, m := range s.machines {
		l, p := &m.life, m.process
		l.hadFiles = l.hadFiles || len(m.disk.files) > 0
		if len(s.rifts) > 0 {
			m.noteFollowing()
		}
		if p != nil || (m.off && !l.exited) {
			l.ran = w.now
		}
		vanished := m.vanished()
		if p != nil && p.running() && l.cuts == 0 && !vanished {
			if l.dead {
				l.revived = w.now
			}
			l.heard, l.dead, l.left = w.now, false, false
			l.under, l.disturbed, l.spared = nil, false, false
		} else {
			l.disturbed = l.disturbed || vanished
			m.watchPause()
		}
		// A leaver that restarts behind a cut has not returned.
		if !l.dead && (w.overdue(l.heard, l.ran) || (l.left && w.overdue(l.heard, l.heard)) || vanished) {
			m.die()
		}
		if p != nil {
			l.lasted = w.now
		} else if l.dead && l.died < l.lasted && w.overdue(l.lasted, l.ran) {
			m.dieAgain()
		}
	}
	// Short cuts that overlap add up to a long one only if somebody is behind them throughout.
	parted := slices.ContainsFunc(s.machines, func(m *machine) bool { return m.life.dead && m.life.cuts > 0 })
	for _, r := range s.rifts {
		if r.amnesia && r.healed == 0 && !s.hidden() {
			r.healed = w.now
		}
		r.long = r.long || (parted && r.healed == 0 && w.now-r.opened > w.DeadAfter-silenceMargin)
		if r.healed == 0 && !r.long {
			r.noteTenures(s)
			r.long = w.now-r.opened > w.RestartGrace-restartMargin && slices.ContainsFunc(s.machines, r.wentOnWithNewcomers)
		}
	}
}

// overdue reports whether a machine has been silent, or refused connections, for long enough to be dead.
func (w *world) overdue(heard, ran time.Duration) bool {
	return w.now-heard > w.DeadAfter-silenceMargin || w.now-ran > w.RestartGrace-restartMargin
}

// vanished reports whether a spot machine has been wholly silent for long enough to be dead. The site cannot tell a
// machine that is off from one that is cut off from the majority.
func (m *machine) vanished() bool {
	l := &m.life
	beyondACut := func(other *machine) bool {
		return other.process != nil && other.process.core.Majority() && m.world.network.parts(m, other)
	}
	if !m.spot || !m.off && (len(m.world.network.cuts) == 0 || !slices.ContainsFunc(m.site.machines, beyondACut)) {
		l.reached = m.world.now
	}
	return m.world.now-l.reached > spotSilence-spotMargin
}

// dieAgain writes off what a machine took while it counted as dead behind a cut,
// once it is dead to its own side too. A piece that any process still has is not lost.
func (m *machine) dieAgain() {
	for _, f := range m.disk.files {
		gone := bitset.New(f.held.Len())
		for piece := range f.held.EachSet() {
			gone.SetTo(piece, f.contents[piece].written > m.life.died && !slices.ContainsFunc(m.site.machines, func(other *machine) bool {
				own := other.disk.file(f.key)
				return other.process != nil && own != nil && own.held.Test(piece)
			}))
		}
		m.site.lose(f.key, gone)
	}
	m.life.died = m.world.now
}

// watchPause notes whether anything but its own pause keeps a machine from its site.
func (m *machine) watchPause() {
	l := &m.life
	if !l.disturbed {
		c := m.site.coordinator()
		if l.under == nil && c != nil {
			l.under = c.process
		}
		cut := slices.ContainsFunc(m.site.rifts, func(r *rift) bool { return r.healed == 0 || r.healed > l.heard-silenceMargin })
		led := c != nil && c.process == l.under && c.process.running() && c.process.core.Majority() && len(c.up.throttles) == 0
		l.disturbed = m.process == nil || cut || len(m.up.throttles) > 0 || (!led && !m.namedToSuccessor()) ||
			m.world.InventoryPage > 0 // It may not have listed its files yet.
	}
	if w := m.world; w.GiveUpAfter != 0 && w.now-l.heard > w.GiveUpAfter-silenceMargin {
		l.disturbed = true
	}
	if l.disturbed && l.spared {
		m.die()
	}
}

// namedToSuccessor reports whether any next coordinator must know what a paused machine holds. The replicas are told
// of one holder of each file, so no other holder may have failed, and too little else to lose the replicas or the majority.
func (m *machine) namedToSuccessor() bool {
	struck := 0
	for _, other := range m.site.machines {
		if other == m || !other.struck {
			continue
		}
		struck++
		if other.life.hadFiles {
			return false
		}
	}
	return m.life.heard > m.world.BootSpread+silenceMargin && struck <= 1 && 2*(1+struck) < len(m.site.machines)
}

func (m *machine) die() {
	m.life.dead, m.life.died, m.life.spared = true, m.world.now, !m.life.disturbed
	for _, f := range m.disk.files {
		lost := f.held.Clone()
		// A file with no slack is fetched again, and so is what the coordinator has not been told of.
		if m.life.spared && !f.key.Tiny() && f.trusted {
			for piece := range f.held.EachSet() {
				lost.SetTo(piece, f.contents[piece].written > m.life.heard-silenceMargin)
			}
		}
		m.site.lose(f.key, lost)
	}
	if m.process != nil {
		m.process.loseCaches()
		for _, f := range m.process.fetches {
			m.site.lose(f.Key, bitset.New(f.file.held.Len()).FlipRange(uint(f.First), uint(f.First+f.Count)))
		}
	}
}

func (w *world) checkBound() {
	for _, s := range w.sites {
		for _, r := range w.releases {
			for _, e := range r.listing.Files {
				b, size := s.bill(e.Key), float64(e.Key.Size)
				w.result.OriginBytes += b.sent
				w.result.WorstRatio = max(w.result.WorstRatio, float64(b.sent)/size)
				if float64(b.sent-b.excused) > bound*size {
					w.fail("origin bound: site %s took %.2f times %s (%d pieces), of which %.2f is excused",
						s.name, float64(b.sent)/size, e.Path, e.Key.Layout().Pieces(), float64(b.excused)/size)
				}
			}
		}
	}
}
