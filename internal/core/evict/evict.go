// Package evict decides which files to remove from a disk that is short of room.
//
// Every stored file is either kept or cache. Kept files are never chosen. Cache can be fetched again, and the least
// recently used goes first, after any unpublished release ([Order], [Choose]). But one holder of each file in the site has its last copy, and removes
// that only after everything else. Which holder that is depends only on which nodes hold the file ([Rank]). So all the
// nodes of a site can evict at the same time, without locks or saved state, and the site still has one copy of
// everything that it has room for.
//
// The package does no I/O and reads no clock.
package evict

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Room is an amount of space, counted in the three ways that it can run out.
type Room struct {
	// Quota counts files at their full size.
	Quota int64
	// Disk counts only what the filesystem gets back, which is nothing for a file
	// that shares its blocks with a delivered copy.
	Disk   int64
	Inodes int64
}

// Any reports whether some amount is positive.
func (r Room) Any() bool { return r.Quota > 0 || r.Disk > 0 || r.Inodes > 0 }

// Plus returns the sum of two amounts.
func (r Room) Plus(o Room) Room { return Room{r.Quota + o.Quota, r.Disk + o.Disk, r.Inodes + o.Inodes} }

// Minus returns the difference of two amounts.
func (r Room) Minus(o Room) Room {
	return Room{r.Quota - o.Quota, r.Disk - o.Disk, r.Inodes - o.Inodes}
}

// File is a stored file.
type File struct {
	Key source.Key
	// ID is set once the file is sealed. Files with the same ID are called twins here: they are the same content under
	// several keys, and its space is freed only when the last of them is removed.
	ID   manifest.Hash
	Used time.Time
	// Frees is the disk space that removing the file gives back.
	Frees int64
	// Files that are kept or in use are never chosen.
	Kept, InUse bool
	// LastCopy is set if the coordinator has asked this node to remove the file last.
	LastCopy bool
	// Unpublished is set if the file belongs only to releases whose tags have ended. Such files go first, last copies included.
	Unpublished bool
}

// Order returns the files that would help to meet need, the first to go first.
// Twins are next to each other.
func Order(files []File, need Room) []File {
	order := slices.DeleteFunc(unite(files), func(f File) bool { return f.Kept || f.InUse || !f.helps(need) })
	slices.SortFunc(order, func(a, b File) int {
		return cmp.Or(cmp.Compare(a.tier(), b.tier()), a.Used.Compare(b.Used), bytes.Compare(a.ID[:], b.ID[:]), a.Key.Compare(b.Key))
	})
	return order
}

// tier orders files before their age does. The lowest goes first.
func (f File) tier() int {
	switch {
	case f.Unpublished:
		return 0
	case f.LastCopy:
		return 2
	default:
		return 1
	}
}

// unite returns a copy of files in which twins share their protections and their latest use.
func unite(files []File) []File {
	all := map[manifest.Hash]File{}
	for _, f := range files {
		if twin, seen := all[f.ID]; seen {
			f = f.protectedBy(twin)
		}
		all[f.ID] = f
	}
	files = slices.Clone(files)
	for i, f := range files {
		if !f.ID.IsZero() {
			files[i] = f.protectedBy(all[f.ID])
		}
	}
	return files
}

func (f File) protectedBy(twin File) File {
	f.InUse = f.InUse || twin.InUse
	f.Kept = f.Kept || twin.Kept
	f.LastCopy = f.LastCopy || twin.LastCopy
	f.Unpublished = f.Unpublished && twin.Unpublished
	if twin.Used.After(f.Used) {
		f.Used = twin.Used
	}
	return f
}

// Distinct returns files with only one of each set of twins, for adding up sizes.
func Distinct(files []File) []File {
	seen := map[manifest.Hash]bool{}
	return slices.DeleteFunc(unite(files), func(f File) bool {
		again := seen[f.ID]
		seen[f.ID] = !f.ID.IsZero()
		return again
	})
}

// Choose returns the files to remove, and how much room is still lacking once they are gone.
func Choose(files []File, need Room) (chosen []File, lacking Room) {
	for _, f := range Order(files, need) {
		switch {
		case len(chosen) > 0 && !f.ID.IsZero() && f.ID == chosen[len(chosen)-1].ID:
			chosen = append(chosen, f)
			need = need.Minus(Room{Disk: f.Frees, Inodes: f.gives().Inodes})
		case f.helps(need):
			chosen = append(chosen, f)
			need = need.Minus(f.gives())
		}
	}
	return chosen, need
}

// gives returns the room that removing a file makes. Its ledger has an inode, and so has data that is not shared.
func (f File) gives() Room {
	if f.Frees == 0 {
		return Room{Quota: f.Key.Size, Inodes: 1}
	}
	return Room{Quota: f.Key.Size, Disk: f.Frees, Inodes: 2}
}

func (f File) helps(need Room) bool {
	return (need.Quota > 0 && f.Key.Size > 0) || (need.Disk > 0 && f.Frees > 0) || need.Inodes > 0
}

// Rank orders the holders of a file, each given as a hash of its address. The holder with the lowest rank has
// the last copy. The order differs from file to file, because nodes that pulled the same releases evict the same files, and a
// single holder would have no room for them all.
func Rank(holder uint64, key source.Key) uint64 {
	// This is SplitMix64's finaliser. It is one to one, so holders never tie.
	x := holder ^ binary.BigEndian.Uint64(key.Digest[:])
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
