package pack

import (
	"hash/fnv"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Files are taken in the order of their paths, and cut into groups. Whether a cut follows a file depends on its path and size, as in
// content-defined chunking. So a revision that changes, adds or removes a few files leaves the other groups as they were, and so
// does a pull of one subfolder.

const (
	// MinFiles is how many files of a release must fit in packs for it to have any. Fewer are all under way at once anyway.
	MinFiles = 256

	// A group's weight is at least minWeight, and then on average meanExtra more.
	minWeight, meanExtra = 3 * manifest.MinPieceLength, 3 * manifest.MinPieceLength / 2
	// minFileWeight bounds the number of files in a group.
	minFileWeight = 4 << 10
)

// File is what decides a file's group.
type File struct {
	Path string
	Size int64
}

// Divide returns the indexes of the files in each group, and those of the files that are in none. It calls describe for each
// index below count, and that says whether the file may be packed.
func Divide(count int, describe func(index int) (_ File, fits bool)) (groups [][]int, rest []int) {
	var small []int
	files := make([]File, count)
	for i := range files {
		var fits bool
		if files[i], fits = describe(i); fits {
			small = append(small, i)
		} else {
			rest = append(rest, i)
		}
	}
	if len(small) < MinFiles {
		rest = append(rest, small...)
		slices.Sort(rest)
		return nil, rest
	}
	small = manifest.InOrder(small, func(a, b int) int { return manifest.ComparePaths(files[a].Path, files[b].Path) })
	first, weight := 0, int64(0)
	for i, index := range small {
		own := max(files[index].Size+int64(2*rowLength), minFileWeight)
		weight += own
		full := weight > MaxSize-MaxFileSize-int64(2*(rowLength+countLength))
		if full || i == len(small)-1 || weight >= minWeight && draw(files[index].Path) < own {
			groups = append(groups, small[first:i+1:i+1])
			first, weight = i+1, 0
		}
	}
	return groups, rest
}

// draw returns a number below meanExtra that depends only on a path.
func draw(path string) int64 {
	sum := fnv.New64a()
	_, _ = sum.Write([]byte(path))
	x := sum.Sum64()
	x = (x ^ x>>32) * 0x9e3779b97f4a7c15 // Paths that differ only at their ends need the mixing.
	return int64(x >> 32 % meanExtra)
}

// Seen has the files of the groups so far. A file that a release has under several paths is only in the first one's pack.
type Seen map[source.Key]bool

// Table returns the table of the next group's pack, given its files' keys. It may be empty.
func (s Seen) Table(keys []source.Key) Table {
	t := make(Table, 0, len(keys))
	for _, key := range keys {
		if !s[key] {
			s[key], t = true, append(t, key)
		}
	}
	return t
}

// WorthHaving reports whether a machine should get a pack, and not just the files that it lacks.
func (t Table) WorthHaving(has func(source.Key) bool) bool {
	const minFiles = 4
	var lacking int64
	for _, key := range t {
		if !has(key) {
			lacking += key.Size
		}
	}
	return len(t) >= minFiles && 4*lacking >= 3*t.Bytes()
}
