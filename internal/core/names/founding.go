package names

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A founding makes a register without a quorum of any earlier one. So it needs the operator's word, or else every disk on which an
// earlier release may have confirmed a change. When two foundings meet, the later one stays, and the tables are joined.

// Unfounded is the trouble of a site in which no member knows of a founding.
const Unfounded = "this site has not been founded, so it takes no order, and neither binds nor denies a tag; " +
	"if it is new, run `kettle init` once, and otherwise bring back the machines that have its names"

// inheritedFounding is that of a converted site. Any word of the operator's outranks it.
const inheritedFounding = 1

func foundingAt(t time.Time) uint64 { return uint64(max(t.UnixMilli(), inheritedFounding+1)) }

// FoundedSince reports whether the site's founding is no older than an operator's command. It is for messages only.
func (s Status) FoundedSince(command time.Time) bool { return s.Founding >= foundingAt(command) }

// found starts a new attempt to lead, which makes a founding.
func (r *Replica) found(founding uint64) {
	r.leader = newLeader()
	r.leader.founding = max(founding, r.latest.Position.Founding+1)
}

// proposeFounding waits until the first voters count as such, so that a crash cannot leave a register of empty disks.
func (r *Replica) proposeFounding() {
	if l := r.leader; r.allWanted(isReady) {
		first := wire.Proposal{
			Position: wire.Position{Founding: l.founding}, Register: wire.Register{ID: r.draw(), Voters: l.wanted},
			Records: r.latest.Records, Chain: r.draw(),
		}
		l.founding = 0
		r.propose(first)
	}
}

// considerFounding takes the operator's `kettle init` or `kettle recover`, which is repeated until it is answered.
func (r *Replica) considerFounding(m *wire.TableRequest) (refusal string) {
	c, recovering := r.coordinator, len(m.Lost) > 0
	c.askedAt = r.now
	r.voteForSelf()
	r.review()
	awaited, inherited := r.awaitedHeirs()
	founded := inherited || r.latest.Position.Founding > 0
	settled := r.now-c.began > troubleTime // Until then a machine that runs may not have found this coordinator.
	fetching := slices.ContainsFunc(r.followers, func(p *peer) bool { return r.present(p) && !r.hasAllOf(p) })
	switch {
	case r.leader.founding != 0, fetching, r.mayRunOnEarlierRelease():
	case !recovering:
		if !founded && r.site.Majority && len(c.unheard) == 0 {
			r.found(m.Founding)
		}
	case !settled, r.enough(toWrite, canSave):
	case !founded:
		return "nothing was recovered, since " + Unfounded
	default:
		if refusal = r.checkLost(m.Lost, append(awaited, r.missingVoters(canSave)...)); refusal == "" {
			r.found(m.Founding)
		}
	}
	return refusal
}

// mayRunOnEarlierRelease reports whether machines that have yet to be upgraded may still be keeping the site's names. Their tables
// cannot be fetched, and a founding beside them would make a second site.
func (r *Replica) mayRunOnEarlierRelease() bool {
	return r.latest.Position.Founding == 0 && len(r.site.Outdated) > 0
}

// checkLost says why the operator's list of lost disks will not do. It must have every disk that is missing or cannot save, and no sound one.
func (r *Replica) checkLost(lost, missing []wire.Addr) (refusal string) {
	isNamed := func(addr wire.Addr) bool {
		return slices.ContainsFunc(lost, func(host wire.Addr) bool { return host == addr || host.Port() == 0 && host.Addr() == addr.Addr() })
	}
	if unnamed := slices.DeleteFunc(slices.Clone(missing), isNamed); len(unnamed) > 0 {
		return "nothing was recovered, since more disks are missing or cannot save; bring them back, " +
			"or if they are lost for good, add them to --lost: " +
			join(unnamed[:min(len(unnamed), maxLost)], " ")
	}
	for _, v := range r.latest.Register.Voters {
		sharesHost := func(addr wire.Addr) bool {
			return addr == v.Addr || addr.Addr() == v.Addr.Addr() && !slices.Contains(lost, v.Addr)
		}
		if isNamed(v.Addr) && !slices.ContainsFunc(missing, sharesHost) {
			return "nothing was recovered, since the disk of " + v.Addr.String() + " is not lost, and answers; leave it out of --lost"
		}
	}
	return ""
}

// awaitedHeirs returns the machines for which a converted site waits, and whether the site is one that has yet to be founded.
// An heir is a machine whose table is from an earlier release. Every machine that any heir lists must be one, and have been heard.
func (r *Replica) awaitedHeirs() (awaited []wire.Addr, inherited bool) {
	if r.latest.Position.Founding > 0 {
		return nil, false
	}
	listed := map[wire.Voter]bool{}
	heirs := slices.DeleteFunc(r.machines(), func(p *peer) bool { return !p.follow.Standing.Inherited })
	for _, p := range heirs {
		for _, v := range p.follow.Awaited {
			listed[v] = true
		}
	}
	ids, addrs := map[wire.MachineID]bool{}, map[wire.Addr]bool{}
	for _, p := range heirs {
		if r.present(p) && r.hasAllOf(p) {
			ids[p.follow.Standing.Self.Machine], addrs[p.addr] = true, true
		}
	}
	maps.DeleteFunc(listed, func(v wire.Voter, _ bool) bool { return ids[v.Machine] || v.Machine == 0 && addrs[v.Addr] })
	return addrsOf(slices.Collect(maps.Keys(listed))), len(heirs) > 0
}

// unlistedHeirs counts the lasting machines that the old site has had beyond the heirs that have been heard. A roster forgets a machine
// that leaves, and those that left may have confirmed a change by themselves. A site whose size no disk gives has had at least two.
func (r *Replica) unlistedHeirs() int {
	peak, lasting, heard := 0, map[wire.Addr]bool{}, map[wire.Addr]bool{}
	for _, p := range r.machines() {
		if !p.follow.Standing.Inherited {
			continue
		}
		peak, heard[p.addr] = max(peak, p.follow.Peak), r.present(p) && r.hasAllOf(p)
		lasting[p.addr] = lasting[p.addr] || !p.follow.Standing.Self.Spot
		for _, v := range p.follow.Awaited { // In a site of only spot machines, those count as lasting.
			lasting[v.Addr] = true
		}
	}
	maps.DeleteFunc(heard, func(addr wire.Addr, whole bool) bool { return !whole || !lasting[addr] })
	return max(cmp.Or(peak, 2)-max(len(heard), 1), 0)
}

// considerInheritance founds a converted site once it awaits nobody. The leader has done nothing yet, since the site has no register.
func (r *Replica) considerInheritance() {
	if r.leader.founding != 0 {
		return
	}
	if awaited, inherited := r.awaitedHeirs(); inherited && len(awaited) == 0 && r.unlistedHeirs() == 0 {
		r.leader.founding = inheritedFounding
	}
}

// explainUnfounded is explain for a site with no register.
func (r *Replica) explainUnfounded() string {
	const (
		converted = "published names and orders come from an earlier release, and "
		larger    = "this site has not been founded, and may be larger than it seems; "
	)
	c := r.coordinator
	awaited, inherited := r.awaitedHeirs()
	outdated := slices.DeleteFunc(slices.Clone(awaited), func(addr wire.Addr) bool { return !slices.Contains(r.site.Outdated, addr) })
	switch operatorWaits := r.now-c.askedAt < requestLife; {
	case r.mayRunOnEarlierRelease() && (operatorWaits || len(awaited) == 0):
		return "this site cannot be founded while " + list(r.site.Outdated) + " runs an earlier release, which may have names and orders; " +
			"upgrade it, or stop its daemon and wait a minute"
	case len(outdated) > 0:
		return converted + list(outdated) + " still runs that; upgrade it"
	case len(awaited) > 0:
		return converted + "wait for all its voters; bring back the disks of " + list(awaited) + ", or " + recovery(awaited)
	case inherited && r.unlistedHeirs() > 0:
		return converted + fmt.Sprintf("may also be on %d lasting machines that had left this site before the upgrade; ", r.unlistedHeirs()) +
			"start those with this release, or if they are lost for good, run `kettle recover --lost HOST...` with their addresses"
	case operatorWaits && !r.site.Majority:
		return larger + "start most of its machines, or run `kettle give-up` if they are lost for good"
	case operatorWaits && len(c.unheard) > 0:
		return larger + "mend the link from " + list(c.unheard) + ", or stop that machine"
	}
	return Unfounded
}
