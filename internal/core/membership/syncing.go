package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A new coordinator gathers its site before it uses the origin. A successor waits for
// the members to find it. A founder, which has no running site to take over, also waits
// to be found by one: it cannot tell a first boot from having been away. So does a
// successor that was away for long enough to be dead: the site may have gone on
// without it, among members that its roster does not name.

// foundingWait lets a running site find a founder; see remind.go.
const foundingWait = 600 * time.Millisecond

// start is how a coordinator came to its office, and whether it has gathered its site.
type start struct {
	at            time.Time
	predecessor   wire.Addr
	bootstrapping bool
	// stranger is set for a founder that remembered no more nodes than there are seeds.
	stranger bool
	// firstBoot is set for one that remembered none, until it hears of an earlier
	// roster or from every seed.
	firstBoot bool
	// outdated is set if its last word from a coordinator is older than --dead-after.
	outdated bool
	gathered bool
}

func newStart(now time.Time, cfg Config, remembered int, last *session) start {
	bootstrapping := cfg.Self.IsValid() && (!last.coordinator.IsValid() || remembered == 0)
	return start{
		at: now, predecessor: last.coordinator, bootstrapping: bootstrapping, outdated: now.Sub(last.vacantSince(now)) > cfg.DeadAfter,
		stranger: bootstrapping && remembered <= len(cfg.Seeds), firstBoot: bootstrapping && remembered == 0,
	}
}

// syncing reports whether the roster may still lack members that others know of.
func (r *Roster) syncing() bool { return !r.start.gathered || r.start.firstBoot }

// admit takes in a member of some earlier roster. Unlike a newcomer it counts at
// once: it may be on the other side of a split.
func (r *Roster) admit(now time.Time, addr wire.Addr) *Member {
	m := r.receive(now, addr)
	if m.presumed = false; m.nonVoter {
		r.list(m)
	}
	if r.gap != nil {
		r.gap.members = max(r.gap.members, r.line.size())
	}
	return m
}

// presumeSeeds gives a founder's seeds a vote each. The real site may be wherever they are.
func (r *Roster) presumeSeeds(now time.Time) {
	for _, addr := range r.cfg.Seeds {
		if r.members[addr] == nil {
			r.admit(now, addr).presumed = addr != r.cfg.Self && addr != r.start.predecessor
		}
	}
}

// mayEndSyncing reports whether everyone who can be expected has reported, or has had time to.
func (r *Roster) mayEndSyncing(now time.Time) bool {
	if now.Before(r.thawed) || !r.majority() || r.mayBeSought(now) {
		return false
	}
	expected := r.electorate()
	if m := r.members[r.start.predecessor]; m != nil && !m.Present() && !m.exited() {
		expected--
	}
	// A majority that came late may mean a split that is healing, with a rival behind it.
	waited := min(now.Sub(r.start.at), now.Sub(r.quorum.lacked))
	return r.votes() >= expected || waited > patience(len(r.members))
}

// mayBeSought reports whether a running site may yet come looking for this coordinator.
// Other seeds that are all here would know of one, unless they have forgotten it too,
// which only a founder that remembers more than the seeds can rule out.
func (r *Roster) mayBeSought(now time.Time) bool {
	waited := now.Sub(r.start.at)
	switch {
	case waited >= foundingWait:
		return false
	case r.start.outdated: // The seeds may have been away with it.
		return true
	case !r.start.bootstrapping:
		return false
	}
	others := without(slices.Clone(r.cfg.Seeds), r.cfg.Self)
	vouched := len(others) > 0 && !slices.ContainsFunc(others, func(seed wire.Addr) bool { return !r.isPresent(seed) })
	return !vouched || (r.start.stranger && waited < foundingWait/2)
}
