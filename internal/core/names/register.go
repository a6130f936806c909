package names

import (
	"cmp"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/names/quorum"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file chooses the voters. No choice can make an answer wrong, since a change of the register needs quorums of both lists.
// The choice decides which faults the site outlasts.

// preference orders the candidates of one rack.
type preference int

const (
	sitting preference = iota
	newcomer
	sittingButFull
	newcomerButFull
	absent
	// displaced is a voter whose address answers with another disk, or with one that cannot save.
	displaced
)

type candidate struct {
	wire.Voter
	preference preference
	// depth counts the better candidates in its rack.
	depth int
}

// review goes through the members, chooses the voters that the site should have, and decides whom to ask.
func (r *Replica) review() {
	c, l := r.coordinator, r.leader
	c.reviewedAt, c.assessDue, l.reviewDue = r.now, true, false
	c.members, c.unheard = make(map[wire.Addr]bool, len(r.site.Members)), nil
	for _, addr := range r.site.Members {
		if c.members[addr] = true; addr != c.self.addr && !r.hasAllOf(r.peer(addr)) {
			c.unheard = append(c.unheard, addr)
		}
	}
	r.considerInheritance()
	voters := r.latest.Register.Voters
	if l.founding != 0 {
		l.wanted = r.chooseVoters(nil)
	} else if l.wanted = voters; l.inOffice() {
		l.wanted, l.hasChosen = r.chooseVoters(voters), true
	}
	l.askedIDs = map[wire.MachineID]bool{}
	for _, v := range slices.Concat(voters, r.latest.Former, l.wanted) {
		l.askedIDs[v.Machine] = true
	}
	l.asked = slices.DeleteFunc(r.machines(), func(p *peer) bool { return !l.askedIDs[p.follow.Standing.Self.Machine] })
}

// machines returns this machine and its followers.
func (r *Replica) machines() []*peer { return append([]*peer{r.coordinator.self}, r.followers...) }

// chooseVoters returns the register that should follow another.
//
// An absent voter is replaced if another machine can take its place. Otherwise it stays until it is given up, so that a few goodbyes do
// not leave the site's names on a few disks. The register does not grow meanwhile, since that would only raise its quorums.
func (r *Replica) chooseVoters(voters []wire.Voter) []wire.Voter {
	fit, away, allPresent := r.candidates(voters)
	if isLasting := func(c candidate) bool { return !c.Spot }; slices.ContainsFunc(slices.Concat(fit, away), isLasting) {
		isSpot := func(c candidate) bool { return c.Spot }
		fit, away = slices.DeleteFunc(fit, isSpot), slices.DeleteFunc(away, isSpot)
	}
	most := wire.MaxVoters
	if !allPresent {
		most = len(voters)
	}
	roomy := slices.DeleteFunc(slices.Clone(fit), func(c candidate) bool { return c.preference >= sittingButFull })
	if len(roomy) >= 2 && len(roomy) < quorum.Write(min(len(fit), most)) { // Otherwise every change would need a full disk.
		fit = roomy
	}
	chosen := spread(fit, most)
	if len(chosen) < len(voters) {
		if len(fit) >= 2 { // They must have a quorum. Fewer wait for an absent voter, so that no change rests on one disk.
			most = min(most, len(fit)*3/2)
		}
		chosen = spread(append(fit, away...), most)
	}
	if len(chosen) == 0 {
		return []wire.Voter{r.lastVoter(voters)}
	}
	return chosen
}

// lastVoter returns the machine that keeps the table once every machine is drained. It is one that still votes, since the drain of
// any other may have ended, and its disk be wiped.
func (r *Replica) lastVoter(voters []wire.Voter) wire.Voter {
	for _, p := range r.machines() {
		if r.present(p) && seatOf(voters, p.follow.Standing.Self) >= 0 {
			return p.follow.Standing.Self
		}
	}
	return r.cfg.Self
}

// candidates returns the machines that are fit to vote, and the absent voters that have not been given up. A voter that has only just
// gone counts as fit.
func (r *Replica) candidates(voters []wire.Voter) (fit, away []candidate, allPresent bool) {
	c, found, moved := r.coordinator, make([]bool, len(voters)), map[wire.MachineID]bool{}
	for _, p := range r.machines() {
		s := &p.follow.Standing
		if !r.present(p) || !c.members[p.addr] && p != c.self || s.Failing && !s.Drained {
			continue
		}
		preference := newcomer
		if i := slices.IndexFunc(voters, func(v wire.Voter) bool { return samePlace(v, s.Self) }); i >= 0 {
			found[i], preference = true, sitting
		} else if seatOf(voters, s.Self) >= 0 { // It takes the place of the voter with its ID, unless that is present too.
			moved[s.Self.Machine] = true
		}
		if s.Full {
			preference += sittingButFull
		}
		if !s.Drained {
			fit = append(fit, candidate{Voter: s.Self, preference: preference})
		}
	}
	earlier := c.absentSince
	c.absentSince = map[wire.Voter]ticks{}
	for i, v := range voters {
		if found[i] || moved[v.Machine] {
			continue
		}
		since, known := earlier[v]
		if !known {
			since = r.now
		}
		switch c.absentSince[v] = since; {
		case r.isGivenUp(v, since):
		case r.now-since < replaceTime:
			fit = append(fit, candidate{Voter: v, preference: sitting})
		case c.members[v.Addr]:
			away = append(away, candidate{Voter: v, preference: displaced})
		default:
			away = append(away, candidate{Voter: v, preference: absent})
		}
	}
	return fit, away, len(c.absentSince) == 0
}

// isGivenUp reports whether a voter that has been absent since some time should leave the register, even with no successor.
func (r *Replica) isGivenUp(v wire.Voter, since ticks) bool {
	outwaited := r.cfg.GiveUpAfter > 0 && r.now-since >= ticks(r.cfg.GiveUpAfter/TickTime)
	return outwaited || since <= r.coordinator.givenUpAt || slices.Contains(r.site.Barred, v.Machine)
}

// spread chooses up to most voters, evenly from the racks, and returns them in order of address. With three racks or more it chooses
// so few that no rack has over a third of them, since the site must outlast the loss of any rack.
func spread(pool []candidate, most int) (voters []wire.Voter) {
	slices.SortFunc(pool, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.preference, b.preference), a.Addr.Compare(b.Addr), cmp.Compare(a.Machine, b.Machine))
	})
	racks := map[string]int{}
	for i, c := range pool {
		pool[i].depth = racks[c.Rack]
		racks[c.Rack]++
	}
	slices.SortStableFunc(pool, func(a, b candidate) int { return cmp.Compare(a.depth, b.depth) })
	n := min(len(pool), most)
	for len(racks) >= 3 && n > 3 && pool[n-1].depth >= n/3 {
		n--
	}
	for _, c := range pool[:n] {
		voters = append(voters, c.Voter)
	}
	slices.SortFunc(voters, func(a, b wire.Voter) int { return cmp.Or(a.Addr.Compare(b.Addr), cmp.Compare(a.Machine, b.Machine)) })
	return voters
}

// isReady reports whether a machine may be put on the register: it has the whole table, and its disk says so.
func isReady(s *wire.Standing) bool { return s.CaughtUp && s.Enrolled && !s.Failing }

// mayChangeRegister reports whether the register should change, every new voter is ready, and the new register has a quorum.
func (r *Replica) mayChangeRegister() bool {
	voters, wanted := r.latest.Register.Voters, r.leader.wanted
	if slices.Equal(voters, wanted) {
		return false
	}
	t, unready := r.count(wanted, isReady)
	return t.CanWrite() && !slices.ContainsFunc(unready, func(v wire.Voter) bool { return !slices.Contains(voters, v) })
}
