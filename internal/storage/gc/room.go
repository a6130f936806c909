package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file makes room. Whoever is about to write asks the store to set room aside. If it cannot, cache is evicted and
// the store is asked again. If all the cache would not be enough, none goes, and the error says what takes the room.

const (
	// roomPatience is how long a request waits for neighbours to finish with the files that it has to evict.
	roomPatience = 30 * time.Second
	roomPause    = 100 * time.Millisecond
	// roomTries bounds the evictions for one request, whose room others may take.
	roomTries = 10
)

// ErrUnwanted reports that no room was made for a file, because its pull had ended.
var ErrUnwanted = errcode.New(errcode.NoSpace, "no pull wants the file any more")

// Reserve is [storage.Store.Reserve], but evicts cache if it needs the room. It may also evict the ordered releases that yield
// to this need, and to no other.
func (g *Collector) Reserve(ctx context.Context, need storage.Need, yielding ...inventory.Release) (*storage.Reservation, error) {
	return g.ReserveSaying(ctx, need, nil, yielding...)
}

// ReserveSaying is Reserve, and tells waiting, unless that is nil, of the readers that hold it up. The reason begins as [ErrReadByPeers].
func (g *Collector) ReserveSaying(ctx context.Context, need storage.Need, waiting func(reason string), yielding ...inventory.Release,
) (r *storage.Reservation, _ error) {
	err := g.withRoom(ctx, func() (err error) {
		r, err = g.cfg.Store.Reserve(need)
		return err
	}, func() (storage.Need, []source.Key, error) { return need, nil, nil }, waiting, yielding...)
	return r, err
}

// Open is [storage.Store.Open], but evicts cache if it needs the room. It makes that for all the files that the same
// pull has under way.
func (g *Collector) Open(ctx context.Context, key source.Key) (file *storage.File, _ error) {
	err := g.withRoom(ctx, func() (err error) {
		file, err = g.cfg.Store.Open(ctx, key)
		return err
	}, g.needOfPull(key), nil)
	if err == nil && g.cfg.Store.Kept(key) && g.cfg.Store.Overwritable(key) { // It had lost its data, and has borrowed a twin's.
		offer(g.keptChanged, struct{}{})
	}
	return file, err
}

// Admit makes room as Open does, for a file that is open already.
func (g *Collector) Admit(ctx context.Context, key source.Key, file *storage.File) error {
	return g.withRoom(ctx, file.Admit, g.needOfPull(key), nil)
}

// WithRoomFor calls write, which takes some bytes on the store's disk, and again after making room if it found none.
func (g *Collector) WithRoomFor(ctx context.Context, bytes int64, write func() error) error {
	return retryWithRoom(write, func() error {
		r, err := g.Reserve(ctx, storage.Need{Extra: roomForWrite(bytes)})
		if err == nil {
			r.Release()
		}
		return err
	})
}

func retryWithRoom(write, makeRoom func() error) error {
	err := write()
	for tries := 0; errcode.Is(err, errcode.NoSpace) && tries < roomTries; tries++ {
		if err := makeRoom(); err != nil {
			return err
		}
		err = write()
	}
	return err
}

// roomForWrite is the room for a file that the quota does not count.
func roomForWrite(bytes int64) evict.Room {
	room := storage.Footprint(bytes)
	room.Quota = 0
	return room
}

// demand returns what needs room now, and the files that will need it next.
type demand func() (now storage.Need, next []source.Key, _ error)

func (g *Collector) needOfPull(key source.Key) demand {
	return func() (storage.Need, []source.Key, error) {
		now, later, err := g.host.Companions(key)
		if err == nil && len(now) == 0 {
			err = ErrUnwanted
		}
		return storage.Need{Files: now}, later[:min(len(later), len(now))], err
	}
}

// ExpectRoom says that a file's last user will let go of it after some time, unless it is needed again. A request that finds
// no room meanwhile waits for that, once.
func (g *Collector) ExpectRoom(after time.Duration) {
	g.expected.Store(new(time.Now().Add(after + freeingTime)))
}

// withRoom calls take, which sets room aside, and again after making the room if there was none.
func (g *Collector) withRoom(ctx context.Context, take func() error, wanted demand, waiting func(string), yielding ...inventory.Release) error {
	defer offer(g.nudge, struct{}{})
	if err := take(); !errcode.Is(err, errcode.NoSpace) {
		return err
	}
	return g.untilExpected(func() error { return g.evictFor(ctx, take, wanted, waiting, yielding) })
}

// untilExpected repeats a search for room while it fails, and what [Collector.ExpectRoom] has announced so far may yet come.
func (g *Collector) untilExpected(search func() error) error {
	for expected := g.expected.Load(); ; time.Sleep(roomPause) {
		last := expected == nil || time.Now().After(*expected)
		if err := search(); last || !errcode.Is(err, errcode.NoSpace) || errors.Is(err, ErrUnwanted) || errors.Is(err, ErrReadByPeers) {
			return err
		}
	}
}

func (g *Collector) evictFor(ctx context.Context, take func() error, wanted demand, waiting func(string), yielding []inventory.Release) error {
	for deadline, tries := time.Now().Add(roomPatience), 0; ; time.Sleep(roomPause) {
		var again, soon bool
		err := g.onDuty(ctx, func() (err error) {
			// The files of a pull are refused together, and the first to get here makes room for them all.
			if err = take(); !errcode.Is(err, errcode.NoSpace) {
				return err
			}
			if soon, err = g.makeRoom(ctx, wanted, err, yielding...); err == nil {
				err = take()
				tries++
				again = errcode.Is(err, errcode.NoSpace) && tries < roomTries
			}
			return err
		})
		if late := time.Now().After(deadline); soon && late {
			return errcode.New(errcode.NoSpace, "%v; %w", err, g.readByPeers())
		} else if late || !again && !soon {
			return err
		} else if soon && waiting != nil {
			waiting(g.readByPeers().Error())
			waiting = nil
		}
	}
}

// makeRoom evicts enough for a demand. If it cannot, it evicts nothing and returns refusal with the reason added. It
// then sets soon if there will be room once peers have finished reading some files. The caller is on duty.
func (g *Collector) makeRoom(ctx context.Context, wanted demand, refusal error, yielding ...inventory.Release) (soon bool, _ error) {
	need, next, err := wanted()
	if err != nil {
		return false, err
	}
	g.holds.List() // Holds that have ended may have copies of their own.
	if err := g.host.CloseAbandoned(ctx); err != nil {
		return false, err
	}
	short, err := g.squeezeFor(ctx, func() (evict.Room, error) { return g.cfg.Store.Shortage(need) })
	if err != nil || !short.Any() {
		return false, err
	}
	files, err := g.survey(yielding...)
	if err != nil {
		return false, err
	}
	files = sparing(files, need.Files)
	whole := indivisible(g.cfg.Store.Indivisible())
	whole.protect(files)
	var forced map[source.Key]bool
	if _, lacking := evict.Choose(forEviction(files), short); lacking.Any() {
		forced = g.freeFromReaders(ctx, files, short)
	}
	if _, lacking := evict.Choose(forEviction(files), short); lacking.Any() {
		_, stillLacking := evict.Choose(forEviction(withoutPeers(files)), short)
		return !stillLacking.Any(), g.noRoom(refusal, files, need.Files, short)
	}
	// Each eviction looks at every stored file, so this one makes room for the next files too if it can.
	if more, err := g.cfg.Store.Shortage(storage.Need{Files: slices.Concat(need.Files, next)}); err == nil && len(next) > 0 {
		spared := sparing(files, next)
		whole.protect(spared)
		if _, lacking := evict.Choose(forEviction(spared), more); !lacking.Any() {
			files, short = spared, more
		}
	}
	chosen, err := g.choose(ctx, forEviction(files), short)
	if err != nil && !errors.Is(err, errNoCoordinator) {
		return false, err
	}
	return false, g.evict(ctx, whole.complete(chosen, files), short, forced)
}

// sparing returns a copy of files in which some count as wanted on this machine.
func sparing(files []inventory.File, keys []source.Key) []inventory.File {
	files, spared := slices.Clone(files), setOf(keys)
	for i, f := range files {
		if spared[f.Key] {
			files[i].InUse, files[i].Traded = true, false
		}
	}
	return files
}

// withoutPeers returns a copy of files as they will be once neighbours have finished reading.
func withoutPeers(files []inventory.File) []inventory.File {
	files = slices.Clone(files)
	for i, f := range files {
		files[i].InUse = f.InUse && !f.Traded
	}
	return files
}

func setOf(keys []source.Key) map[source.Key]bool {
	set := make(map[source.Key]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}

// noRoom adds to a refusal what takes the room that eviction could not free for some needed files.
func (g *Collector) noRoom(refusal error, files []inventory.File, needed []source.Key, short evict.Room) error {
	_, lacking := evict.Choose(forEviction(sparing(files, needed)), short)
	space := g.divide(files)
	if lacking.Disk <= 0 { // The quota does not mind users' copies.
		space.Delivered = 0
	}
	text := fmt.Sprintf("eviction would leave it %d inodes short", lacking.Inodes)
	if bytes := max(lacking.Quota, lacking.Disk); bytes > 0 {
		text = "eviction would leave it " + humanize.IBytes(uint64(bytes)) + " short"
	}
	if obstacles := space.Obstacles(vfs.UserName); obstacles != "" {
		text += ", with " + obstacles
	}
	if g.fitsAfterUse(files, needed, short) {
		return errcode.New(errcode.NoSpace, "%v; %s (see `kettle ls`); %w", refusal, text, ErrInUse)
	}
	return errcode.New(errcode.NoSpace, "%v; %s (see `kettle ls`)", refusal, text)
}

// fitsAfterUse reports whether eviction will end a shortage once the files in use have arrived, and been let go. Reserved ones do
// not count, or a pull could wait for its own.
func (g *Collector) fitsAfterUse(files []inventory.File, needed []source.Key, short evict.Room) bool {
	_, unsurveyed := g.cfg.Store.Size() // A file takes its room before it has a record.
	for _, f := range evict.Distinct(forEviction(files)) {
		unsurveyed -= f.Key.Size
	}
	if unsurveyed > 0 {
		short = short.Minus(storage.Footprint(unsurveyed))
	}
	files = slices.Clone(files)
	for i, f := range files {
		if files[i].InUse = f.InUse && g.cfg.Store.Reserved(f.Key); f.InUse && !f.Sealed {
			files[i].Frees = storage.Footprint(f.Key.Size).Disk
		}
	}
	_, lacking := evict.Choose(forEviction(sparing(files, needed)), short)
	return !lacking.Any()
}

const (
	// minCopies is the size below which a delivery's copies are left to take their chance.
	minCopies = 1 << 20
	// maxWindow is how many files a pull works on at once.
	maxWindow = 384
	blockSize = 4 << 10
)

// ReserveDelivery makes room for a pull or a hold of some files. Placed are those that it puts on the store's own disk,
// and copies those of them that will not be links. The room for the files stays reserved until ctx ends. That for the
// copies is only made, since the store does not see them being written.
//
// A pull to another disk reserves nothing here. Its files get their room as it comes to them, and those that have been
// delivered can be evicted for the rest.
func (g *Collector) ReserveDelivery(ctx context.Context, files, placed, copies []source.Entry) error {
	keys, copied := source.Keys(files), source.Keys(copies)
	held := !slices.ContainsFunc(keys, func(key source.Key) bool { return !g.holds.Has(key) })
	if !held && len(placed) == 0 {
		return nil
	}
	forCopies := g.roomForCopies(keys, copied)
	r, err := g.Reserve(ctx, storage.Need{Files: keys, Extra: forCopies})
	for errors.Is(err, ErrReadByPeers) { // A neighbour that makes no progress stops counting.
		r, err = g.Reserve(ctx, storage.Need{Files: keys, Extra: forCopies})
	}
	if err == nil {
		r.Spend(forCopies)
	} else if errcode.Is(err, errcode.NoSpace) && !held && len(keys) > maxWindow {
		if forCopies.Disk == 0 {
			copied = nil
		}
		r, err = g.reservePassage(ctx, source.Keys(placed), copied)
	}
	if err != nil && forCopies.Disk > 0 {
		return fmt.Errorf("making room for these files and %s of copies: %w", humanize.IBytes(uint64(forCopies.Disk)), err)
	} else if err != nil {
		return err
	}
	context.AfterFunc(ctx, r.Release)
	return nil
}

// reservePassage is for a pull whose files can only pass through the store. It makes room on the disk for what they will
// leave there, and for one window of those that are copied. It reserves the room for that window's copies.
func (g *Collector) reservePassage(ctx context.Context, placed, copied []source.Key) (*storage.Reservation, error) {
	slices.SortFunc(copied, func(a, b source.Key) int { return cmp.Compare(b.Size, a.Size) })
	window := blocksOf(copied[:min(len(copied), maxWindow)])
	cushion := evict.Room{Disk: max(0, window-g.keepFree.Load())}
	all, isCopied := storage.Need{Extra: cushion.Plus(evict.Room{Disk: window})}, setOf(copied)
	for key := range setOf(placed) {
		if g.cfg.Store.Has(key) && !isCopied[key] {
			all.Files = append(all.Files, key)
		} else {
			all.Extra = all.Extra.Plus(evict.Room{Disk: blocksOf([]source.Key{key}), Inodes: 1})
		}
	}
	r, err := g.Reserve(ctx, all)
	if err != nil {
		return nil, err
	}
	r.Release()
	return g.Reserve(ctx, storage.Need{Extra: cushion})
}

// roomForCopies returns the room that must be made for copies of some of a delivery's files. Small copies of files that
// are all stored get no blocks, so that a full disk refuses them only if they really do not fit.
func (g *Collector) roomForCopies(files, copied []source.Key) evict.Room {
	room := evict.Room{Disk: blocksOf(copied), Inodes: int64(len(copied))}
	anyLarge := slices.ContainsFunc(copied, func(key source.Key) bool { return key.Size > minCopies })
	anyNew := slices.ContainsFunc(files, func(key source.Key) bool { return !g.cfg.Store.Has(key) })
	if room.Disk < minCopies || !anyLarge && !anyNew {
		room.Disk = 0
	} else if g.hasAmpleRoom(files, room) {
		return room
	} else if short, _ := g.cfg.Store.Shortage(storage.Need{Files: files, Extra: room}); short.Disk > 0 && g.cfg.Store.HasReflinks() {
		room.Disk = 0
	}
	return room
}

func blocksOf(keys []source.Key) (bytes int64) {
	for _, key := range keys {
		bytes += (key.Size + blockSize - 1) / blockSize * blockSize
	}
	return bytes
}
