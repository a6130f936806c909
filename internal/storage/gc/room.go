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
	const ledger = 4 << 10
	keys := slices.Concat(window, stored)
	need, err := g.shortage(keys...)
	staying := setOf(stored)
	for key := range setOf(window) {
		if !staying[key] {
			need.Quota -= key.Size
			need.Disk -= key.Size + ledger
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

// minCopies is the size below which a pull's copies are left to take their chance.
const minCopies = 1 << 20

// MakeRoomForCopies prepares for a pull or a hold that keeps its files on the store's disk, and also makes so many bytes
// of copies there. Those take no notice of the room that was made for a window, so it evicts for all at once, or fails.
// A pull of files that are all stored needs no room.
func (g *Collector) MakeRoomForCopies(ctx context.Context, entries []source.Entry, copies int64) error {
	keys := source.Keys(entries)
	if copies < minCopies || !slices.ContainsFunc(keys, func(key source.Key) bool { return !g.cfg.Store.Has(key) }) {
		return nil
	}
	lacking := func() (evict.Room, error) {
		need, err := g.shortage(keys...)
		return evict.Room{Disk: need.Disk + copies}, err
	}
	if need, err := lacking(); err != nil || !need.Any() || g.cfg.Store.HasReflinks() {
		return err
	}
	refusal := errcode.New(errcode.NoSpace, "the disk that holds %s must take these files beside any --keep-free, "+
		"and %s more for copies of them", g.cfg.Data, humanize.IBytes(uint64(copies)))
	return g.onDuty(ctx, func() error {
		if err := g.host.CloseAbandoned(ctx); err != nil {
			return err
		}
		files, traded, err := g.survey()
		if err != nil {
			return err
		}
		need, err := lacking()
		if err != nil {
			return err
		}
		peaks, err := g.peaks(keys[:1], keys[1:]) // for the quota
		for _, p := range append(peaks, peak{keys, need}) {
			if soon, why := g.checkRoom(files, traded, p, refusal); !soon {
				err = cmp.Or(err, why)
			}
		}
		if err != nil {
			return err
		}
		chosen, err := g.choose(ctx, sparing(files, setOf(keys)), need)
		if err != nil && !errors.Is(err, errNoCoordinator) {
			return err
		}
		return g.evict(ctx, chosen, need)
	})
}
