package compare

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// NoteDownload has the witnesses remember that a member is to download a URL that has no ETag, which is the other read outside
// the leases. It reports whether they know by now. If an earlier coordinator has let another member do so, which mayBeReading
// says may still be at it, it notes nothing and sets taken.
func (t *Table) NoteDownload(now time.Time, url string, member uint64, mayBeReading func(member uint64) bool, route Route,
) (noted, taken bool) {
	e := t.entry(now, subject{source.Key{Kind: source.URL, Size: 1}, source.OwnerOf(url)})
	inherited := e.progress.Begun > e.noted
	switch {
	case !e.witnessed(now, route):
		return false, false
	case e.progress.Turn == member:
	case inherited && mayBeReading(e.progress.Turn):
		return false, true
	default:
		e.beginTurn(&wire.Compare{ID: member})
	}
	e.noted = e.progress.Begun
	return e.witnessed(now, route), false
}
