package sim

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	diskDelay = time.Millisecond
	hashRate  = 1 << 30
	// syncDelay is how long a piece takes to become durable.
	syncDelay = time.Second
)

// disk is a machine's data folder.
type disk struct {
	machine  wire.MachineID // or zero until its first start
	files    []*file
	roster   membership.Record
	receipts map[source.Key]int64
	loans    []core.Loan
	paused   *wire.ReplicateBudget

	acquaintances wire.PackedAddrs
	listings      map[wire.Question]*source.Listing
}

func newDisk() disk { return disk{listings: map[wire.Question]*source.Listing{}} }

// listed returns how many members the saved roster has.
func (d *disk) listed() int { return len(d.roster.Members) + len(d.roster.Voteless) }

// file is a file on a disk.
type file struct {
	key      source.Key
	held     *bitset.BitSet
	contents []content // of the held pieces
	sealed   bool
	trusted  bool // no unclean stop has come since it was last hashed
}

// content stands for a piece's bytes and the claim that goes with them.
type content struct {
	// flaw is zero for the origin's true bytes. Others match their claim, and spoil the digest.
	flaw uint8
	// rotten bytes no longer match their claim.
	rotten bool
	// chained is set if the piece comes with the state of the whole-file hash, as those of a sealed file do.
	chained bool
	written time.Duration
}

func (c content) sound() bool { return c.flaw == 0 && !c.rotten }

func (c content) hash() manifest.Hash { return manifest.Hash{c.flaw} }

func (d *disk) file(key source.Key) *file {
	for _, f := range d.files {
		if f.key == key {
			return f
		}
	}
	return nil
}

// hold puts a sealed copy of every release on the disk.
func (d *disk) hold(releases []*release) {
	for _, r := range releases {
		for _, e := range r.listing.Files {
			f := newFile(e.Key)
			f.held.SetAll()
			f.sealed = true
			d.files = append(d.files, f)
		}
	}
}

func newFile(key source.Key) *file {
	pieces := key.Layout().Pieces()
	return &file{key: key, held: bitset.New(uint(pieces)), contents: make([]content, pieces), trusted: true}
}

func (d *disk) distrust() {
	for _, f := range d.files {
		f.trusted = false
	}
}

// drop removes the held pieces that match, and returns them.
func (f *file) drop(match func(piece int, c content) bool) *bitset.BitSet {
	dropped := bitset.New(f.held.Len())
	for piece := range f.held.EachSet() {
		dropped.SetTo(piece, match(int(piece), f.contents[piece]))
	}
	f.held.InPlaceDifference(dropped)
	f.sealed = f.sealed && dropped.None()
	return dropped
}

// verify hashes the file again, and reports whether it was sound.
func (f *file) verify() bool {
	f.trusted = true
	return f.drop(func(_ int, c content) bool { return c.rotten }).None()
}

// right reports whether the file has the origin's digest.
func (f *file) right() bool {
	return f.held.All() && !slices.ContainsFunc(f.contents, func(c content) bool { return !c.sound() })
}

func (m *machine) store(f *file, piece int, c content) {
	c.written = m.world.now
	f.held.Set(uint(piece))
	f.contents[piece] = c
	if f == m.disk.file(f.key) {
		m.site.bill(f.key).stored.Set(uint(piece))
	}
	m.world.enter(m.site, f.key, piece)
}

func (m *machine) loseLastWrites() {
	for _, f := range m.disk.files {
		if !f.sealed {
			m.site.lose(f.key, f.drop(func(_ int, c content) bool { return m.world.now-c.written < syncDelay }))
		}
	}
}

func (m *machine) wipe() {
	files := m.disk.files
	m.disk = newDisk()
	for _, f := range files {
		m.site.lose(f.key, f.held)
	}
}

// rot spoils one piece of each file.
func (m *machine) rot() {
	for _, f := range m.disk.files {
		if piece, ok := f.held.NextSet(m.world.rand.UintN(f.held.Len())); ok {
			f.contents[piece].rotten = true
			m.site.lose(f.key, bitset.New(f.held.Len()).Set(piece))
		}
	}
}

// slot is one opening of a file.
type slot struct {
	key     source.Key
	file    *file
	loaded  bool
	doubted bool
	spoiled []manifest.Hash // the piece hashes from when it was first doubted
	cached  bool            // the file is in memory, and not on the disk
	// begun is how much has arrived of the pieces that are partly here.
	begun  map[int]int64
	relays map[int]*relay
	// busyUntil orders the operations on the file.
	busyUntil time.Duration
}

func (p *process) reportStored() {
	for _, f := range p.disk.files {
		state := wire.Unproven
		if f.sealed && f.trusted {
			state = wire.Sealed
		}
		var id manifest.Hash
		if f.sealed {
			id = manifest.Hash{1}
		}
		p.core.Stored(f.key, state, id)
	}
	p.storeOldFiles()
}

// operate runs an operation on an open file, unless it is closed first.
func (p *process) operate(key source.Key, takes time.Duration, op func(*slot)) {
	sl, now := p.slots[key], p.world.now
	sl.busyUntil = max(sl.busyUntil, now) + takes
	p.later(sl.busyUntil-now, func() {
		if p.slots[key] == sl {
			op(sl)
		}
	})
}

func (p *process) load(sl *slot, proven bool) {
	state := wire.Partial
	if sl.doubted = sl.doubted && sl.file.held.All() && !sl.file.sealed; sl.doubted {
		state = wire.Doubted
	} else if sl.file.sealed {
		state = wire.Sealed
	}
	p.core.Loaded(sl.key, state, sl.file.held.Clone(), manifest.Hash{}, proven)
}

// Open implements core.Host.
func (p *process) Open(key source.Key, create bool) {
	if p.slots[key] != nil {
		p.storeCached(key)
		return
	}
	p.slots[key] = &slot{key: key, begun: map[int]int64{}}
	takes := diskDelay
	if f := p.disk.file(key); f != nil && !f.trusted {
		takes += time.Duration(float64(key.Size) / hashRate * float64(time.Second))
	}
	p.operate(key, takes, func(sl *slot) {
		switch sl.file = p.disk.file(key); {
		case sl.file == nil && !create:
			p.core.Loaded(key, wire.Gone, nil, manifest.Hash{}, false)
			return
		case sl.file == nil:
			sl.file = newFile(key)
			p.disk.files = append(p.disk.files, sl.file)
		case !sl.file.trusted:
			sl.file.verify()
		}
		sl.loaded = true
		p.load(sl, false)
	})
}

// Close implements core.Host.
func (p *process) Close(key source.Key) {
	for _, f := range slices.Clone(p.fetches) {
		if f.Key == key {
			p.Abort(f.ID)
		}
	}
	if sl := p.slots[key]; sl.cached {
		p.DropCached(key, sl.file.held.Clone())
	}
	delete(p.slots, key)
}

// Seal implements core.Host.
func (p *process) Seal(key source.Key) {
	p.operate(key, diskDelay, func(sl *slot) {
		f := sl.file
		f.verify()
		f.sealed = f.right()
		sl.doubted = !f.sealed
		if sl.doubted && f.held.All() && sl.spoiled == nil {
			sl.spoiled = f.layer()
		} else if f.sealed && sl.spoiled != nil {
			p.core.Mended(key, sl.spoiled, f.layer())
			sl.spoiled = nil
		}
		p.load(sl, true)
		if sl.doubted {
			p.world.say(p.name, "doubts %s", fileName(key))
		}
		if f.sealed {
			p.deliver(key)
		}
	})
}

// SendLayer implements swarm.Host.
func (p *process) SendLayer(to wire.Link, key source.Key) {
	to.Send(&wire.Layer{Key: key, Hashes: p.slots[key].file.layer()})
}

func (f *file) layer() (hashes []manifest.Hash) {
	for _, c := range f.contents {
		hashes = append(hashes, c.hash())
	}
	return hashes
}

// Adopt implements swarm.Host.
func (p *process) Adopt(key source.Key, layer []manifest.Hash) {
	p.operate(key, diskDelay, func(sl *slot) {
		p.site.lose(key, sl.file.drop(func(piece int, c content) bool { return c.hash() != layer[piece] }))
		p.load(sl, false)
	})
}

// Recheck implements swarm.Host.
func (p *process) Recheck(key source.Key, piece int) {
	p.operate(key, diskDelay, func(sl *slot) {
		if sl.file.contents[piece].rotten && !sl.file.verify() {
			p.load(sl, false)
		}
	})
}
