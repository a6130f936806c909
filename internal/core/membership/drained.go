package membership

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A retired machine is drained, and keeps nothing. It is about to be switched off, perhaps without a goodbye, so it gives up its
// vote. It stays in the roster and in the directory, and the site denies no identifier while it is absent.
//
// Retired machines without a vote are no part of a group that may go on (minority.go), and only a majority accepts the undo of a
// drain (registrar.go). So they cannot become lasting again behind a cut, where the rest of the site would not know.

// SetRetired says whether this machine is retired. Without a vote, it then coordinates only if no voter does.
func (e *Election) SetRetired(retired bool) { e.retired = retired }

// NobodyToTell reports whether no majority can save this machine's drain, and none needs to. That is so if the machine has never
// had a site, or if every other member is retired, or is a spot machine without a vote.
func (e *Election) NobodyToTell() bool {
	if e.Majority() || e.Abridged() {
		return false
	}
	if e.Siteless() {
		return true
	}
	for _, member := range e.knownLine().order {
		record, _ := e.knownMachines().At(member.addr)
		if stays := !record.Retired() && (!record.Spot || !member.voteless); stays && member.addr != e.cfg.Self {
			return false
		}
	}
	return true
}

// retiredVotes returns how many retired machines should vote. All do if no other lasting machine stays. One does beside exactly two
// others, so that the site outlives either of those.
func (r *Roster) retiredVotes() int {
	if r.tally.retired == 0 {
		return 0
	}
	stays := func(m *Entry) bool {
		return !m.Spot && !m.retired && !r.isLeaving(m) && (m.Present() || m.role == voter)
	}
	switch r.count(stays) {
	case 0:
		return r.tally.retired
	case 2:
		return 1
	default:
		return 0
	}
}

// relieveRetired takes the votes of the present retired machines that should have none, if the others are then still a majority.
func (r *Roster) relieveRetired(now time.Time) {
	surplus := r.tally.retiredVoters - r.retiredVotes()
	if surplus <= 0 || !r.agreed() {
		return
	}
	var relieved []*Entry
	for m := range r.all {
		if m.retired && !m.Spot && m.role == voter && m.Present() {
			relieved = append(relieved, m)
		}
	}
	relieved = relieved[max(len(relieved)-surplus, 0):] // The first in line keeps the vote that remains.
	if 2*(r.tally.presentVoters-len(relieved)) <= r.tally.votes-len(relieved) {
		return
	}
	for _, m := range relieved {
		r.takeVote(now, m, wire.Addr{})
	}
}
