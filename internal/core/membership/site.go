// Package membership decides who is in a site and who coordinates it.
//
// Every member keeps one session with the coordinator, and the coordinator
// keeps the roster. All members have a copy of the roster and rank it the same
// way, so when the coordinator is lost they walk down the same line to the first
// node that answers. There is no vote: several coordinators may arise, but only
// one can have a majority, and the smaller yields when they meet.
//
// Every node has an [Election], and the coordinator's has a [Roster]. What keeps two
// coordinators from paying for one piece is a handful of rules, each with its file:
//
//	majority.go   only a majority uses the origin, or adds to the roster
//	term.go       a coordinator that may have missed a term asks witnesses
//	gathering.go  a new coordinator waits for its site, and a founder to be found
//	remind.go     the site finds a seed that has forgotten it
//	death.go      when a member is given up
//	rival.go      which of two coordinators yields
//
// The package does no I/O and reads no clock.
package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config is a node's place in its site, and the site's definition of dead.
type Config struct {
	// Self is unset for an embedded node, which is a site of one.
	Self  wire.Addr
	Name  string
	Rack  string
	Seeds []wire.Addr

	// DeadAfter is the silence after which a majority gives a member up.
	DeadAfter time.Duration
	// SplitWait is the silence after which a minority gives the others up.
	SplitWait time.Duration
	// RestartGrace is how long a member is awaited once its machine says that its
	// process is gone.
	RestartGrace time.Duration
}

func (c *Config) isSeed(addr wire.Addr) bool { return slices.Contains(c.Seeds, addr) }

// Defaults for the durations in Config.
const (
	DefaultDeadAfter    = time.Minute
	DefaultSplitWait    = 10 * time.Minute
	DefaultRestartGrace = 10 * time.Second
)

const (
	// retryPause spaces the attempts to reach one address.
	retryPause = 250 * time.Millisecond
	// maxMembers bounds the roster that other nodes can make this one keep.
	maxMembers = 1 << 16
)

// interval is how often each member reports. It grows with the site, so that
// the coordinator hears a bounded number of reports a second.
func interval(members int) time.Duration {
	return min(max(250*time.Millisecond, time.Duration(members)*time.Millisecond), 10*time.Second)
}

// silence is how long either end of a session waits before it works around the
// other. That is cheap to undo, unlike declaring it dead.
func silence(interval time.Duration) time.Duration { return 2*interval + 600*time.Millisecond }

// patience is how long a node has to answer when asked for its standing. A
// successor is asked by the whole site at once.
func patience(members int) time.Duration {
	return 600*time.Millisecond + time.Duration(members)*2*time.Millisecond
}
