package jobs

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// holdupGrace is how long others must have waited for a machine before it is named. Most waits end sooner, since
	// the site works around them.
	holdupGrace = 2 * time.Second
	// holdupPause is the time between repeats of a list of holdups that has not changed.
	holdupPause = 3 * time.Second
	// HoldupLife is how long a member believes the last list.
	HoldupLife = 2 * holdupPause
)

// holdups are the machines that others are waiting for.
type holdups struct {
	since map[wire.Addr]time.Time
	named []wire.Holdup
	told  time.Time
}

// reviewHoldups names the machines that others have waited for without a break, and tells the members. They are not
// part of the heartbeat, which is sent far more often.
func (b *Board) reviewHoldups(now time.Time) {
	h := &b.holdups
	since := map[wire.Addr]time.Time{}
	var named []wire.Holdup
	for _, found := range b.cfg.Site.Holdups() {
		since[found.Addr] = cmp.Or(h.since[found.Addr], now)
		if now.Sub(since[found.Addr]) >= holdupGrace && len(named) < wire.MaxHoldups {
			found.Name = b.name(found.Addr)
			named = append(named, found)
		}
	}
	same := slices.EqualFunc(named, h.named, func(x, y wire.Holdup) bool { return x.Addr == y.Addr })
	h.since = since
	h.named = named
	if same && (len(named) == 0 || now.Sub(h.told) < holdupPause) {
		return
	}
	h.told = now
	for _, m := range b.sortedMembers() {
		if m.Link != nil && b.statuses[m.Addr] != nil {
			m.Link.Send(&wire.Holdups{Machines: named})
		}
	}
}
