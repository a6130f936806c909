package gc

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A pull works on a window of files at a time, and room is made for one window at a time. Invariant: nothing is evicted
// for a window unless there can be room for all the later ones too.

// peak is some files that a pull will have in the store at once, and the room that the store lacks for them.
type peak struct {
	keys []source.Key
	need evict.Room
}

// peaks returns the moments at which a pull will need most of the quota, and most of the disk. A file that has been
// delivered can make room for a later one, unless it is held, reserved or pinned. One that has been delivered to the
// store's own disk gives back only its share of the quota.
func (g *Collector) peaks(window, later []source.Key) ([]peak, error) {
	if len(later) == 0 {
		return nil, nil
	}
	all := slices.Concat(window, later)
	uses, err := g.host.Uses(all)
	if err != nil {
		return nil, err
	}
	// The files of the window are wanted in any case, and are taken to stay if all the later ones do.
	allStay := !slices.ContainsFunc(uses[len(window):], func(u Use) bool { return !u.Wanted })
	stays := func(i int) bool {
		return uses[i].Wanted && (allStay || i >= len(window)) || g.Pinned(all[i]) || g.cfg.Store.Kept(all[i])
	}
	forQuota := fullest(all, len(window), stays)
	forDisk := fullest(all, len(window), func(i int) bool { return g.deliveries.underWay(all[i]) || stays(i) })
	quota, err := g.after(window, forQuota)
	if err != nil {
		return nil, err
	}
	disk, err := g.after(window, forDisk)
	quota.need.Disk, disk.need.Quota = 0, 0
	return []peak{quota, disk}, err
}

// after returns the peak at which some files are stored, and the rest of the present window has come and gone.
func (g *Collector) after(window, stored []source.Key) (peak, error) {
	keys := slices.Concat(window, stored)
	need, err := g.shortage(keys...)
	staying := setOf(stored)
	for key := range setOf(window) {
		if !staying[key] {
			need.Quota -= key.Size
			need.Disk -= key.Size + blockSize // for its ledger
		}
	}
	return peak{keys, need}, err
}

// fullest returns the files that are stored when most are: a window of some length, and those before it that stay.
func fullest(keys []source.Key, length int, stays func(i int) bool) (stored []source.Key) {
	staying := make([]bool, len(keys))
	var bytes, most int64
	var last int
	for i, key := range keys {
		staying[i] = stays(i)
		if bytes += key.Size; i >= length && !staying[i-length] {
			bytes -= keys[i-length].Size
		}
		if bytes >= most {
			most, last = bytes, i
		}
	}
	for i, key := range keys[:last+1] {
		if staying[i] || i > last-length {
			stored = append(stored, key)
		}
	}
	return stored
}

// checkRoom fails unless eviction could make the room for a peak. It sets soon if it could once peers have finished
// reading some files.
func (g *Collector) checkRoom(files []evict.File, traded map[source.Key]bool, p peak, refusal error) (soon bool, _ error) {
	own := setOf(p.keys)
	files = sparing(files, own)
	_, lacking := evict.Choose(files, p.need)
	if !lacking.Any() {
		return false, nil
	}
	why := g.noRoom(refusal, files, lacking)
	for i, f := range files {
		files[i].InUse = f.InUse && (own[f.Key] || !traded[f.Key])
	}
	_, lacking = evict.Choose(files, p.need)
	return !lacking.Any(), why
}

// sparing returns a copy of files in which some count as in use.
func sparing(files []evict.File, keys map[source.Key]bool) []evict.File {
	files = slices.Clone(files)
	for i, f := range files {
		files[i].InUse = f.InUse || keys[f.Key]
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

const (
	// minCopies is the size below which a pull's copies are left to take their chance.
	minCopies = 1 << 20
	// maxWindow is how many files a pull works on at once.
	maxWindow = 384
	blockSize = 4 << 10
)

// MakeRoomForCopies prepares for a pull or a hold that keeps some files on the store's disk, and also makes copies of
// some of them there. A copy takes no notice of the room that was made for a window, so this evicts for all at once. If
// that is too much, it lets the copied files pass through the store until ctx ends, or else fails. A pull of small files
// that are all stored takes its chance. Supplied is false if some of the files may never come.
func (g *Collector) MakeRoomForCopies(ctx context.Context, files, copies []source.Entry, supplied bool) error {
	keys, copied := source.Keys(files), source.Keys(copies)
	bytes := blocksOf(copied)
	anyLarge := slices.ContainsFunc(copied, func(key source.Key) bool { return key.Size > minCopies })
	if bytes < minCopies || !anyLarge && !slices.ContainsFunc(keys, func(key source.Key) bool { return !g.cfg.Store.Has(key) }) {
		return nil
	}
	if need, err := g.shortage(keys...); err != nil || need.Disk+bytes <= 0 || g.cfg.Store.HasReflinks() {
		return err
	}
	refusal := errcode.New(errcode.NoSpace, "the disk that holds %s must take these files beside any --keep-free, "+
		"and %s more for copies of them", g.cfg.Data, humanize.IBytes(uint64(bytes)))
	return g.onDuty(ctx, func() error {
		if err := g.tidy(ctx); err != nil {
			return err
		}
		err := g.evictForCopies(ctx, keys, bytes, true, supplied, refusal)
		if !errcode.Is(err, errcode.NoSpace) || errors.Is(err, errUnsupplied) || len(copied) <= maxWindow || g.holds.Has(copied[0]) {
			return err
		}
		// The store then needs one window of the copied files, and must leave room for the copies of another.
		slices.SortFunc(copied, func(a, b source.Key) int { return cmp.Compare(b.Size, a.Size) })
		passing := setOf(copied[maxWindow:])
		cushion := max(0, blocksOf(copied[:maxWindow])-g.keepFree.Load())
		keys = slices.DeleteFunc(keys, func(key source.Key) bool { return passing[key] && !g.Pinned(key) })
		if err = g.evictForCopies(ctx, keys, bytes+cushion, false, supplied, refusal); err == nil {
			context.AfterFunc(ctx, g.cfg.Store.AddMargin(cushion))
		}
		return err
	})
}

// evictForCopies fails unless eviction can make room for some files and so many more bytes. It evicts only if now is set.
func (g *Collector) evictForCopies(ctx context.Context, keys []source.Key, bytes int64, now, supplied bool, refusal error) error {
	files, traded, err := g.survey()
	if err != nil {
		return err
	}
	need, err := g.shortage(keys...)
	if err != nil {
		return err
	}
	need = evict.Room{Disk: need.Disk + bytes}
	peaks, err := g.peaks(keys[:1], keys[1:]) // for the quota
	for _, p := range append(peaks, peak{keys, need}) {
		if soon, why := g.checkRoom(files, traded, p, refusal); !soon {
			err = cmp.Or(err, why)
		}
	}
	if err != nil || !now {
		return err
	}
	chosen, err := g.choose(ctx, sparing(files, setOf(keys)), need)
	if err != nil && !errors.Is(err, errNoCoordinator) {
		return err
	}
	if !supplied && mayBeLast(chosen, err) {
		return g.holdBack(chosen)
	}
	return g.evict(ctx, chosen, need)
}

func blocksOf(keys []source.Key) (bytes int64) {
	for _, key := range keys {
		bytes += (key.Size + blockSize - 1) / blockSize * blockSize
	}
	return bytes
}
