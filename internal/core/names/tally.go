package names

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/core/names/quorum"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// NoLeader is the trouble of a site that lacks no voter, and has yet to finish a takeover.
const NoLeader = "the voters on published names have no leader; run `kettle doctor` on them"

// need says whether some voters are enough for something.
type need func(quorum.Tally) bool

var (
	toRead  need = quorum.Tally.CanRead
	toWrite need = quorum.Tally.CanWrite
)

// filter chooses among the asked followers.
type filter func(*wire.Standing) bool

func anyone(*wire.Standing) bool    { return true }
func canSave(s *wire.Standing) bool { return !s.Failing }

func samePlace(a, b wire.Voter) bool { return a.Machine == b.Machine && a.Addr == b.Addr }

// present reports whether a peer follows this machine, answers it, and may be counted.
func (r *Replica) present(p *peer) bool {
	return p.follow != nil && !p.silentFor(answerTime, r.now) && !slices.Contains(r.site.Barred, p.follow.Standing.Self.Machine)
}

// anyAsked reports whether any asked follower that is present matches.
func (r *Replica) anyAsked(match filter) bool {
	return slices.ContainsFunc(r.leader.asked, func(p *peer) bool { return r.present(p) && match(&p.follow.Standing) })
}

// seatOf returns the index of the voter for which a machine answers, or -1. A disk that has moved answers for the one voter with its ID.
// If clones share that ID, nobody can say which has moved.
func seatOf(voters []wire.Voter, machine wire.Voter) int {
	seat, clones := -1, 0
	for i, v := range voters {
		if samePlace(v, machine) {
			return i
		} else if v.Machine == machine.Machine {
			seat, clones = i, clones+1
		}
	}
	if clones > 1 {
		return -1
	}
	return seat
}

// answerer is the best of the disks that answer for one voter.
type answerer int

const (
	nobody answerer = iota
	// A strayCopy is a copied folder at another address, whose original may have gone on: its daemon was running, or is still a seed.
	strayCopy
	copyInPlace
	original
)

func (r *Replica) answererFor(seat wire.Voter, s *wire.Standing) answerer {
	switch {
	case s.Provenance == wire.Original:
		return original
	case s.Self.Addr == seat.Addr, s.Provenance == wire.Copied && !slices.Contains(r.site.Seeds, seat.Addr):
		return copyInPlace
	}
	return strayCopy
}

// count tallies the voters for which a matching follower answers, and returns the others. A voter counts as caught up only at its own
// address, since a clone of its disk may be caught up elsewhere.
func (r *Replica) count(voters []wire.Voter, match filter) (t quorum.Tally, missing []wire.Voter) {
	answers := make([]answerer, len(voters))
	for _, p := range r.leader.asked {
		if !r.present(p) || !p.follow.Standing.Enrolled || !match(&p.follow.Standing) {
			continue
		}
		s := &p.follow.Standing
		if i := seatOf(voters, s.Self); i >= 0 {
			if answers[i] = max(answers[i], r.answererFor(voters[i], s)); s.CaughtUp && p.addr == voters[i].Addr {
				t.CaughtUp++
			}
		}
	}
	var byKind [original + 1]int
	for _, a := range answers {
		byKind[a]++
	}
	t.Size, t.Voters = len(voters), len(voters)-byKind[nobody]
	t.Copies, t.Strays = byKind[copyInPlace]+byKind[strayCopy], byKind[strayCopy]
	for i, v := range voters {
		if answers[i] == nobody || answers[i] == strayCopy && t.RestsOnCopies() {
			missing = append(missing, v)
		}
	}
	return t, missing
}

// enough reports whether the matching followers meet a need: in the register, and in the former one while that is being replaced.
func (r *Replica) enough(meets need, match filter) bool {
	if r.leader.founding != 0 {
		return r.allWanted(match)
	}
	in := func(voters []wire.Voter) bool {
		t, _ := r.count(voters, match)
		return meets(t)
	}
	return in(r.latest.Register.Voters) && (len(r.latest.Former) == 0 || in(r.latest.Former))
}

// allWanted reports whether a matching follower is present for every wanted machine.
func (r *Replica) allWanted(match filter) bool {
	return !slices.ContainsFunc(r.leader.wanted, func(v wire.Voter) bool {
		return !r.anyAsked(func(s *wire.Standing) bool { return s.Self == v && match(s) })
	})
}

// missingVoters returns the addresses of the voters, former ones included, for which no matching follower answers.
func (r *Replica) missingVoters(match filter) []wire.Addr {
	_, missing := r.count(r.latest.Register.Voters, match)
	_, former := r.count(r.latest.Former, match)
	return addrsOf(append(missing, former...))
}

func addrsOf(voters []wire.Voter) (addrs []wire.Addr) {
	for _, v := range voters {
		addrs = append(addrs, v.Addr)
	}
	slices.SortFunc(addrs, wire.Addr.Compare)
	return slices.Compact(addrs)
}

// assess works out whether this machine leads, and what to tell the operator.
func (r *Replica) assess() {
	c, led := r.coordinator, r.coordinator.leads
	c.assessDue, c.reseating = false, r.leader.inOffice() && r.isReseating()
	r.assessDisks()
	if c.leads = r.leader.inOffice() && r.enough(toRead, anyone); c.leads && r.enough(toWrite, canSave) {
		c.healthyAt, c.trouble = r.now, ""
	} else if r.now-c.healthyAt > troubleTime && c.reviewedAt == r.now {
		c.trouble = r.explain()
	}
	if c.leads && !led {
		r.repeatRequests(0)
	}
}

// assessDisks works out which voters cannot save, and whether the next change must go into some voter's reserve.
func (r *Replica) assessDisks() {
	c, absent := r.coordinator, r.missingVoters(anyone)
	c.failing = slices.DeleteFunc(r.missingVoters(canSave), func(addr wire.Addr) bool { return slices.Contains(absent, addr) })
	isFull := func(s *wire.Standing) bool { return s.Full }
	full, _ := r.count(r.latest.Register.Voters, isFull)
	c.full = full.Voters > 0 && full.Size-full.Voters < quorum.Write(full.Size)
}

// explain says why no change can be confirmed.
func (r *Replica) explain() string {
	missing := r.missingVoters(anyone)
	switch {
	case r.leader.founding == 0 && r.latest.Position.Founding == 0:
		return r.explainUnfounded()
	case r.enough(toWrite, canSave) || r.leader.founding != 0:
		return NoLeader
	case len(r.coordinator.failing) > 0:
		remedy := "mend those disks"
		if len(missing) > 0 {
			remedy += ", bring back the disks of " + list(missing)
		}
		return "published names and orders cannot be saved on " + list(r.coordinator.failing) + "; " + remedy + ", or " +
			recovery(r.missingVoters(canSave))
	}
	why := ""
	if t, _ := r.count(r.latest.Register.Voters, anyone); t.RestsOnCopies() {
		why = ", since the data folders of too many are copies, and may be old"
	}
	return "published names and orders wait for their voters" + why + "; bring back the disks of " + list(missing) + ", or " + recovery(missing)
}

// recovery advises the command that goes on without some disks.
func recovery(missing []wire.Addr) string {
	hosts := "HOST..."
	if len(missing) <= maxLost {
		hosts = join(missing, " ")
	}
	return "if they are lost for good, run `kettle recover --lost " + hosts + "`"
}

// list names the first few of some machines.
func list(machines []wire.Addr) string {
	if len(machines) > maxNamed {
		return fmt.Sprintf("%s and %d more", join(machines[:maxNamed], ", "), len(machines)-maxNamed)
	}
	return join(machines, ", ")
}

func join(machines []wire.Addr, separator string) string {
	names := make([]string, len(machines))
	for i, addr := range machines {
		names[i] = addr.String()
	}
	return strings.Join(names, separator)
}
