package compare

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// NoteDownload has the witnesses remember that a member is to download a URL that has no ETag, which is the other read outside
// the leases. It reports whether they know by now. If another member was the last to do so, it first calls rather, with whether an
// earlier coordinator allowed that. If rather returns true, it notes nothing and sets taken.
func (t *Table) NoteDownload(now time.Time, url string, member uint64, rather func(last uint64, inherited bool) bool, route Route,
) (noted, taken bool) {
	e := t.entry(now, subject{source.Key{Kind: source.URL, Size: 1}, source.OwnerOf(url)})
	switch {
	case !e.witnessed(now, route):
		return false, false
	case e.progress.Turn == member:
	case e.progress.Begun > 0 && rather(e.progress.Turn, e.progress.Begun > e.noted):
		return false, true
	default:
		e.beginTurn(&wire.Compare{ID: member})
	}
	e.noted = e.progress.Begun
	return e.witnessed(now, route), false
}
