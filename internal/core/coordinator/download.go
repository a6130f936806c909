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
}

func (c *Coordinator) askToDownload(now time.Time, d download) {
	if len(c.downloads) == maxDownloads {
		c.lookups.PutOffDownload(now, d.member, d.question, "too many downloads are about to begin")
	} else if !slices.Contains(c.downloads, d) {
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
		noted, taken := c.comparisons.NoteDownload(now, d.question.Target.URL, numberOf(d.member), c.mayBeAtWork, c.routeOf(now, d.member, nil))
		if noted {
			c.lookups.WouldDownload(now, d.member, d.question)
		} else if taken {
			c.lookups.PutOffDownload(now, d.member, d.question, "a machine that does not answer may be downloading it; waiting until that is back or given up")
		}
		return noted || taken
	})
}

// mayBeAtWork reports whether the member with some number is silent, and may be running.
func (c *Coordinator) mayBeAtWork(number uint64) bool {
	for m := range c.roster.All() {
		if m.OutOfTouch() && numberOf(m.Addr) == number {
			return true
		}
	}
	return false
}

func numberOf(member wire.Addr) uint64 {
	sum := source.OwnerOf(member.String())
	return binary.BigEndian.Uint64(sum[:])
}
