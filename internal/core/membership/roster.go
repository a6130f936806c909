package membership

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Roster is the coordinator's record of its site. It lasts for one time in office.
type Roster struct {
	// Warnings and Intake are passed on to every member.
	Warnings []string
	Intake   wire.Intake

	cfg Config
	membership
	sessions map[wire.Link]*Member

	start  start
	quorum quorum
	terms  terms
	gap    *gap      // nil while no term can have been missed
	thawed time.Time // until when, after a freeze, what it reads may be from before

	probes     probes
	tombstones tombstones
	rival      rival
	rejection  rejection
}

// newRoster takes office, with what the node remembers and the session that it has lost.
func newRoster(now time.Time, cfg Config, dialer wire.Dialer, known *memory, last *session) *Roster {
	r := &Roster{
		cfg: cfg, membership: membership{members: map[wire.Addr]*Member{}}, sessions: map[wire.Link]*Member{},
		start: newStart(now, cfg, known.line.size(), last), probes: newProbes(cfg, dialer),
	}
	for _, addr := range known.line.addrs() {
		r.admit(now, addr)
	}
	r.openGap(last.vacantSince(now))
	if r.start.bootstrapping {
		r.presumeSeeds(now)
	}
	r.receive(now, cfg.Self)
	r.enfranchise(now)
	r.probeMissing(now)
	r.tombstones = slices.Clone(known.tombstones)
	return r
}

// Member returns the member with the given address, or nil.
func (r *Roster) Member(addr wire.Addr) *Member { return r.members[addr] }

// Present returns up to limit present members in order of succession.
func (r *Roster) Present(limit int) []*Member {
	var found []*Member
	for m := range r.all {
		if len(found) == limit {
			break
		}
		if m.Present() {
			found = append(found, m)
		}
	}
	return found
}

// All yields the members in line, which guests are not, and whether each is present.
func (r *Roster) All() iter.Seq2[*Member, bool] {
	return func(yield func(*Member, bool) bool) {
		for m := range r.all {
			if m.nonVoter || !yield(m, m.Present()) {
				return
			}
		}
	}
}

// Size returns how many members are present, and how many are not dead.
func (r *Roster) Size() (present, all int) { return r.present, len(r.members) }

// Changes returns the changes of presence since the last call.
func (r *Roster) Changes() []Change {
	changes := r.changes
	r.changes = nil
	return changes
}

// Blocked says why this coordinator may not use the origin, or nothing if it may.
func (r *Roster) Blocked(now time.Time) string {
	switch {
	case !r.majority() && now.Sub(r.rejection.at) < r.cfg.DeadAfter:
		return fmt.Sprintf("only %d of the site's %d nodes can be reached; %s answers, but %s",
			r.votes(), r.electorate(), r.rejection.by, r.rejection.cause)
	case !r.majority():
		return fmt.Sprintf("only %d of the site's %d nodes can be reached, and the rest may be fetching; "+
			"this side waits for them, or for --split-wait to pass", r.votes(), r.electorate())
	case !r.start.gathered || now.Before(r.thawed) || !r.majorityHeardLately(now):
		return "the coordinator is gathering the site"
	default:
		return ""
	}
}

func (r *Roster) standing() *wire.CoordinatorInfo {
	return &wire.CoordinatorInfo{
		Coordinator: r.cfg.Self, Members: max(r.present, 1), Eligible: true,
		Syncing: r.syncing(), Roster: r.awaitedDigest(),
	}
}

func (r *Roster) tick(now time.Time) {
	r.recount(now)
	r.judgeSilences(now)
	r.review(now)
	r.probeMissing(now)
}

// review draws the consequences of a change in who is present, or alive.
func (r *Roster) review(now time.Time) {
	r.recount(now)
	r.enfranchise(now)
	r.start.gathered = r.start.gathered || r.mayEndSyncing(now)
}

// woke takes a pause of the coordinator's, during which its members may have turned to another.
func (r *Roster) woke(now time.Time, pause time.Duration) {
	if pause > silence(r.interval())/2 {
		r.thawed = now.Add(retryPause)
		r.openGap(now)
	}
	if r.gap != nil {
		r.gap.since = r.gap.since.Add(-pause)
	}
	// Seeds that were dead before the pause may have come back, and declared this node dead in turn.
	if pause > r.cfg.DeadAfter {
		r.presumeSeeds(now)
	}
	// The members have gone without heartbeats, so the next report of each is answered.
	for _, m := range r.members {
		if m.nextBeat.After(now) {
			m.nextBeat = now
		}
	}
}
