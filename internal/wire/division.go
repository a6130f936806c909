package wire

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// MaxShares bounds the shares of a release, which count from 1.
	MaxShares = 64
	// MaxRuns bounds the runs of a Division, which every node remembers for good.
	MaxRuns = 512
)

// Division cuts a release into shares, each of which has two keepers of its own. It goes through the list of files in runs:
// "1:3,2:1" gives the first three files to share 1, and the fourth to share 2. It is empty for a release that is kept whole.
type Division string

type run struct{ share, files int }

// Divide returns the division that gives each file its share, or false if that takes over MaxRuns.
func Divide(shares []int) (_ Division, ok bool) {
	var runs []string
	for rest := shares; len(rest) > 0; {
		length := slices.IndexFunc(rest, func(share int) bool { return share != rest[0] })
		if length < 0 {
			length = len(rest)
		}
		runs, rest = append(runs, fmt.Sprintf("%d:%d", rest[0], length)), rest[length:]
	}
	return Division(strings.Join(runs, ",")), len(runs) <= MaxRuns
}

// runs returns nil for a division that is empty or malformed.
func (d Division) runs() (runs []run) {
	for text := range strings.SplitSeq(string(d), ",") {
		shareText, filesText, _ := strings.Cut(text, ":")
		share, _ := strconv.Atoi(shareText) // It is out of range after an error.
		files, err := strconv.ParseInt(filesText, 10, 32)
		if share < 1 || share > MaxShares || err != nil || files < 1 || len(runs) == MaxRuns {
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

// FilesOf returns those of a release's files that are in a share. Share 0 has all. So has every share of a division that does not cover them.
func (d Division) FilesOf(share int, files []source.Entry) (own []source.Entry) {
	if share == 0 || !d.Covers(len(files)) {
		return files
	}
	for _, r := range d.runs() {
		if r.share == share {
			own = append(own, files[:r.files]...)
		}
		files = files[r.files:]
	}
	return own
}
