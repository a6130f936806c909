package wire

import (
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Lacks says which of an identifier's files are not whole. It has a bit for each, in the order of their paths, which
// is the same in every listing of that identifier. Bits beyond its end are clear. It is never changed.
type Lacks []byte

// LacksOf marks those of some files that are lacking.
func LacksOf(files []source.Entry, lacking func(source.Entry) bool) Lacks {
	l := make(Lacks, (len(files)+7)/8)
	for i, e := range byPath(files) {
		if lacking(e) {
			l[i/8] |= 1 << (i % 8)
		}
	}
	return l.trimmed()
}

// And returns what is lacking in both.
func (l Lacks) And(other Lacks) Lacks {
	both := make(Lacks, min(len(l), len(other)))
	for i := range both {
		both[i] = l[i] & other[i]
	}
	return both.trimmed()
}

// Any reports whether some file is lacking.
func (l Lacks) Any() bool { return l.trimmed() != nil }

// Rest returns the files that are not lacking.
func (l Lacks) Rest(files []source.Entry) (whole []source.Entry) {
	for i, e := range byPath(files) {
		if i/8 >= len(l) || l[i/8]&(1<<(i%8)) == 0 {
			whole = append(whole, e)
		}
	}
	return whole
}

func (l Lacks) trimmed() Lacks {
	for i, bits := range slices.Backward(l) {
		if bits != 0 {
			return l[:i+1]
		}
	}
	return nil
}

func byPath(files []source.Entry) []source.Entry {
	return slices.SortedFunc(slices.Values(files), func(a, b source.Entry) int { return strings.Compare(a.Path, b.Path) })
}
