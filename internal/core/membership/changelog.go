package membership

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// noCursor is the cursor of a member that needs the whole roster.
const noCursor = -1

// changelog lists the addresses that have lately joined the line or left it, so that a heartbeat can carry the changes
// instead of the whole roster. A cursor counts all entries ever made, including those that have been dropped.
type changelog struct {
	entries []wire.Addr
	dropped int
}

func (c *changelog) add(addr wire.Addr) {
	if len(c.entries) == maxChangelog {
		c.dropped += maxChangelog / 2
		c.entries = slices.Delete(c.entries, 0, maxChangelog/2)
	}
	c.entries = append(c.entries, addr)
}

// end returns the cursor of a member that is up to date.
func (c *changelog) end() int { return c.dropped + len(c.entries) }

// since returns the entries after a cursor, unless some have been dropped.
func (c *changelog) since(cursor int) (entries []wire.Addr, complete bool) {
	if cursor < c.dropped {
		return nil, false
	}
	return c.entries[cursor-c.dropped:], true
}
