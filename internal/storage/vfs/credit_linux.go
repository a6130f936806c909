package vfs

import (
	"fmt"
	"os"
	"strings"
	"time"
)

const (
	// An fsync of a small file takes at most about as long as writing so many bytes, or so much time.
	syncBytes, syncTime = 1 << 20, time.Millisecond
	// slowSyncfs is how much longer than its members' fsyncs a syncfs may take.
	slowSyncfs = 250 * time.Millisecond
	// creditLife is how long a credit outlasts the last group, and dirtyLife how long a count of unwritten bytes is used.
	creditLife, dirtyLife = 2 * time.Second, 100 * time.Millisecond
)

// syncCredit decides whether a group may use syncfs, which also waits for all that other programs have written. The kernel counts
// that only for all disks together. So a run of small files starts with fsync, and tries syncfs once that has cost as much as syncfs
// could. One that turns out slow starts the count again.
type syncCredit struct {
	earned, dirty int64 // in bytes
	last, counted time.Time
}

func (c *syncCredit) allows(now time.Time, members int, dirty func() int64) bool {
	if now.Sub(c.last).Abs() > creditLife {
		c.earned = 0
	}
	if now.Sub(c.counted).Abs() > dirtyLife {
		c.dirty, c.counted = dirty(), now
	}
	c.earned, c.last = c.earned+int64(members)*syncBytes, now
	return c.earned >= c.dirty
}

func (c *syncCredit) took(d time.Duration, members int) {
	if d > slowSyncfs+time.Duration(members)*syncTime {
		*c = syncCredit{}
	}
}

// dirtyBytes returns how much the machine has yet to write to all its disks.
func dirtyBytes() int64 {
	text, _ := os.ReadFile("/proc/meminfo")
	_, rest, _ := strings.Cut(string(text), "\nDirty:")
	var dirty, underWay int64
	if _, err := fmt.Sscanf(rest, "%d kB\nWriteback: %d", &dirty, &underWay); err != nil {
		return unlimited
	}
	return (dirty + underWay) << 10
}
