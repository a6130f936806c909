// Package site decides who is in a site and who coordinates it.
//
// Every member keeps one session with the coordinator, and the coordinator
// keeps the roster. All members have a copy of the roster and rank it the same
// way, so when the coordinator is lost they walk down the same line to the first
// node that answers. There is no vote: several coordinators may arise, but only
// one can have a majority, and the smaller yields when they meet.
//
// The package does no I/O and reads no clock.
package site

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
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

// Defaults for the durations in Config.
const (
	DefaultDeadAfter    = time.Minute
	DefaultSplitWait    = 10 * time.Minute
	DefaultRestartGrace = 10 * time.Second
)

// retryPause spaces the attempts to reach one address.
const retryPause = 250 * time.Millisecond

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

// Rank is an address's place in the line of succession: lowest first. A hash
// scatters the first few over racks, and over the order in which nodes started.
func Rank(addr wire.Addr) uint64 {
	sum := sha256.Sum256([]byte(addr.String()))
	return binary.BigEndian.Uint64(sum[:])
}

// ranked is an address with its rank worked out.
type ranked struct {
	addr wire.Addr
	rank uint64
}

func compareRanks(a, b ranked) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), a.addr.Compare(b.addr))
}

// line is a set of addresses in order of succession.
type line struct {
	order  []ranked
	digest uint64 // the XOR of all ranks
}

func (l *line) find(addr wire.Addr) (r ranked, at int, found bool) {
	r = ranked{addr, Rank(addr)}
	at, found = slices.BinarySearchFunc(l.order, r, compareRanks)
	return r, at, found
}

func (l *line) add(addrs ...wire.Addr) {
	for _, addr := range addrs {
		if r, at, found := l.find(addr); !found {
			l.order = slices.Insert(l.order, at, r)
			l.digest ^= r.rank
		}
	}
}

func (l *line) remove(addrs ...wire.Addr) {
	for _, addr := range addrs {
		if r, at, found := l.find(addr); found {
			l.order = slices.Delete(l.order, at, at+1)
			l.digest ^= r.rank
		}
	}
}

func (l *line) addrs() []wire.Addr {
	addrs := make([]wire.Addr, len(l.order))
	for i, r := range l.order {
		addrs[i] = r.addr
	}
	return addrs
}
