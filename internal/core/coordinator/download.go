package coordinator

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A URL with no ETag is downloaded whole by one member, as part of its lookup. Like a lease, that needs the site's leave to use the
// origin, and is written ahead, so that the next coordinator does not begin another beside a member that is only paused.

// maxDownloads bounds the requests that wait for the witnesses.
const maxDownloads = 1 << 12

// download is a member's request to begin one.
type download struct {
	member   wire.Addr
	question wire.Question
	waited   time.Duration
}

func (c *Coordinator) askToDownload(now time.Time, d download) {
	if len(c.downloads) == maxDownloads {
		c.lookups.PutOffDownload(now, d.member, d.question, "too many downloads are about to begin")
	} else {
		c.downloads = append(c.downloads, d)
	}
	c.answerDownloads(now)
}

func (c *Coordinator) answerDownloads(now time.Time) {
	c.downloads = slices.DeleteFunc(c.downloads, func(d download) bool {
		if blocked := c.roster.Blocked(now); blocked != "" {
			c.lookups.PutOffDownload(now, d.member, d.question, blocked)
			return true
		}
		rather := func(last uint64, inherited bool) bool { return c.turnToLastDownloader(now, d, last, inherited) }
		noted, taken := c.comparisons.NoteDownload(now, d.question.Target.URL, numberOf(d.member), rather, c.routeOf(now, d.member, nil))
		if noted {
			c.lookups.WouldDownload(now, d.member, d.question)
		}
		return noted || taken
	})
}

// turnToLastDownloader reports whether a download has been put off, because the member that last began one may still be at it, or may
// have finished it while either of them was out of touch.
func (c *Coordinator) turnToLastDownloader(now time.Time, d download, last uint64, inherited bool) bool {
	for m := range c.roster.All() {
		switch {
		case numberOf(m.Addr) != last:
		case m.Present():
			return c.lookups.Consult(now, d.member, d.question, m.Addr, d.waited)
		case inherited && m.OutOfTouch():
			c.lookups.PutOffDownload(now, d.member, d.question, m.Addr.String()+" does not answer, and may be downloading it; waiting until it is back or given up")
			return true
		}
	}
	return false
}

func numberOf(member wire.Addr) uint64 {
	sum := source.OwnerOf(member.String())
	return binary.BigEndian.Uint64(sum[:])
}
