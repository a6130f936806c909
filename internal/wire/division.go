package wire

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// MaxShares bounds the shares of a release, which count from 1.
const MaxShares = 64

// Division cuts a release into shares, each of which has two keepers of its own. It goes in runs through the list of files in
// [ShareOrder]: "1:3,2:1" gives the first three files to share 1, and the fourth to share 2. It is empty for a release that is kept whole.
// Every node remembers it for good, so it has at most MaxText bytes.
type Division string

type run struct{ share, files int }

// ShareOrder returns a list of files in the one order in which a Division counts them: by the bytes of their paths. Lists also come
// in the order of the file tree. The result may be the list itself.
func ShareOrder(files []source.Entry) []source.Entry {
	return manifest.InOrder(files, func(a, b source.Entry) int { return strings.Compare(a.Path, b.Path) })
}

// Divide returns the division that gives each file, in [ShareOrder], its share. It reports false if that is too long to be sent.
func Divide(shares []int) (_ Division, ok bool) {
	var runs []string
	for rest := shares; len(rest) > 0; {
		length := slices.IndexFunc(rest, func(share int) bool { return share != rest[0] })
		if length < 0 {
			length = len(rest)
		}
		runs, rest = append(runs, fmt.Sprintf("%d:%d", rest[0], length)), rest[length:]
	}
	d := Division(strings.Join(runs, ","))
	return d, d.valid()
}

// runs returns nil for a division that is empty or malformed.
func (d Division) runs() (runs []run) {
	for text := range strings.SplitSeq(string(d), ",") {
		shareText, filesText, _ := strings.Cut(text, ":")
		share, _ := strconv.Atoi(shareText) // It is out of range after an error.
		files, err := strconv.ParseInt(filesText, 10, 32)
		if share < 1 || share > MaxShares || err != nil || files < 1 {
			return nil
		}
		runs = append(runs, run{share, int(files)})
	}
	return runs
}

func (d Division) valid() bool { return d == "" || short(string(d)) && d.runs() != nil }

// Shares returns those that have any file, in order.
func (d Division) Shares() (shares []int) {
	for _, r := range d.runs() {
		shares = append(shares, r.share)
	}
	slices.Sort(shares)
	return slices.Compact(shares)
}

// Covers reports whether the division gives a share to exactly so many files.
func (d Division) Covers(files int) bool {
	for _, r := range d.runs() {
		files -= r.files
	}
	return files == 0
}

// FilesOf returns those of a release's files, which may be in any order, that are in a share. Share 0 has all. So has every share of
// a division that does not cover them.
func (d Division) FilesOf(share int, files []source.Entry) []source.Entry {
	if share == 0 || !d.Covers(len(files)) {
		return files
	}
	return d.atPositionsOf(share, ShareOrder(files))
}

func (d Division) atPositionsOf(share int, files []source.Entry) (own []source.Entry) {
	for _, r := range d.runs() {
		if r.share == share {
			own = append(own, files[:r.files]...)
		}
		files = files[r.files:]
	}
	return own
}

// MistakenFor returns the other shares of which a node has files, if it has counted a share's files in a list as that is ordered.
func (d Division) MistakenFor(share int, files []source.Entry) (others []int) {
	if share == 0 || !d.Covers(len(files)) {
		return nil
	}
	counted := map[string]bool{}
	for _, e := range d.atPositionsOf(share, files) {
		counted[e.Path] = true
	}
	files = ShareOrder(files)
	return slices.DeleteFunc(d.Shares(), func(other int) bool {
		return other == share || !slices.ContainsFunc(d.atPositionsOf(other, files), func(e source.Entry) bool { return counted[e.Path] })
	})
}
