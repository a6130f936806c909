// Package membership decides who is in a site, which node coordinates it, and whether that coordinator may use the
// origin.
//
// Every member keeps one session with the coordinator. The coordinator keeps the roster, which lists the members that
// are not dead, and sends them copies. All nodes sort the roster into the same line of succession, so when the
// coordinator is lost they all turn to the first node in line that answers. There is no vote. Several coordinators
// may exist for a while, but at most one of them has a quorum, and the smaller one yields when two meet.
//
// When a coordinator freezes or dies, its members notice the silence (follower.go, with the timeouts in tuning.go), and
// call the nodes in the line of succession (line.go) until one answers (search.go).
//
// Every node runs an [Election], and the coordinator's election also has a [Roster]. These files hold the rules that
// keep two coordinators from fetching the same piece:
//
//	quorum.go    only a coordinator with a quorum uses the origin, and only a majority changes who votes
//	unconfirmed.go  why that quorum must also hold in the rosters from before the latest changes
//	saving.go    why a node's word on its roster counts only once that is on its disk
//	coverage.go  whether the coordinator's budget covers the leases that other coordinators have granted
//	startup.go   what a new coordinator waits for before it grants its first lease
//	remind.go    how a running site finds a seed that has come back with an empty or old disk
//	death.go     when a member is declared dead
//	goodbye.go   how a member gives up its vote, and how the operator takes it
//	minority.go  when a group without a majority goes on by itself, and size.go what it is measured against
//	spot.go      why spot machines have no vote
//	drained.go   why drained machines have none either
//	edition.go   which of two rosters is the later
//	registrar.go how the directory of machines follows the roster, and announce.go when the site is sure to remember a change of it
//	prober.go    how a coordinator looks for the absent, and for rivals
//	rival.go     which of two coordinators yields
//
// These keep the cost of a join, a report or a takeover from growing faster than the site:
//
//	steward.go   which few members of a large site keep the whole roster, and watch the coordinator
//	abridge.go   what the others keep, and how their votes confirm changes
//	acquaint.go  how they find each other when the head of the line is lost
//	leader.go    how they reach the coordinator in groups, and trunks.go its end of that
//	memo.go      how often the roster is counted
//	admission.go what happens when the site is full
//
// A coordinator whose link cannot carry its sessions hands over to another node; see uplink.go.
//
// The package does no I/O and reads no clock. The time that it is given stands still while the process is paused.
package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config is a node's place in its site, and the site's definition of dead.
type Config struct {
	// Self is unset for an embedded node, which is a site of one.
	Self wire.Addr
	// Machine is the ID of this node's data folder.
	Machine wire.MachineID
	Name    string
	Rack    string
	Seeds   []wire.Addr
	// Description is what the site lists this machine as.
	Description wire.Description
	// Contacts are further nodes through which the site may be found, once the seeds have gone. They count for nothing.
	Contacts []wire.Addr
	// Spot marks a machine that may be taken away at any time. The others are lasting.
	Spot bool

	// DeadAfter is how long a member may be silent before a coordinator with a majority declares it dead.
	DeadAfter time.Duration
	// GiveUpAfter is how long a large enough minority waits for the rest, and a pull for a holder that supplies nothing.
	GiveUpAfter time.Duration
	// SplitWait is how long a member may be silent before a coordinator without a majority uses the origin without it.
	SplitWait time.Duration
	// RestartGrace is how long a member has to restart once it has said goodbye, or its machine refuses connections.
	RestartGrace time.Duration
	// BootstrapExpect is how many nodes the roster must list before a node that starts the site uses the origin.
	BootstrapExpect int
	// MaxMembers, if set, is how many members this node can coordinate. It is never more than LargestSite.
	MaxMembers int
	// Head is how many members an abridged roster lists, and so the size above which a site is large. Zero means the default.
	// A simulation makes it small, and it is then also the size of a crowd, so that a dozen nodes act as thousands do.
	Head int
	// Acquaintances are the members of a large site as of some time after this node joined it. KeepAcquaintances, if set, saves them.
	Acquaintances     wire.PackedAddrs
	KeepAcquaintances func(wire.PackedAddrs)
	// Carry sends a long message on a session. Unset, it is sent like any other.
	Carry func(session wire.Link, m wire.Message)
	// Session, if set, is told of each session that begins, at either end, and with a nil link of each that ends. It must not call back.
	Session func(peer wire.Addr, link wire.Link)
}

func (c *Config) head() int { return cmp.Or(c.Head, defaultHead) }

// crowd is the size above which a site's new sessions go through leaders.
func (c *Config) crowd() int { return cmp.Or(c.Head, defaultCrowd) }

// stewards is how many of the first in line keep a large site's whole roster.
func (c *Config) stewards() int { return max(c.head()*defaultStewards/defaultHead, heirs) }

func (c *Config) isSeed(addr wire.Addr) bool { return slices.Contains(c.Seeds, addr) }

// isDoor reports whether a node is one of a few seeds, and so has a large share of all newcomers to answer.
func (c *Config) isDoor(addr wire.Addr) bool {
	return len(c.Seeds) <= maxMissingSeeds && c.isSeed(addr)
}

func (c *Config) tellSession(peer wire.Addr, link wire.Link) {
	if c.Session != nil && peer != c.Self {
		c.Session(peer, link)
	}
}
