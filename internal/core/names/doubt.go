package names

import (
	"fmt"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file says why the machines that the coordinator has heard may not be enough to start an epoch.

const orGiveUp = ", or run `kettle give-up` if that is lost for good"

// Unfounded tells the operator of a site that may keep orders, and no names.
const Unfounded = "this site has not been founded, so it neither binds nor denies a tag; if it is new, run `kettle init` once, " +
	"and otherwise bring back the machines that have its names"

// NoLeader is the trouble of a site that lacks no machine, and has yet to finish an election or to start an epoch.
const NoLeader = "the voters on published names have no leader; run `kettle doctor` on them"

func isCopy(s wire.Standing) bool { return s.Provenance >= wire.Copied }
func isHeir(s wire.Standing) bool { return s.Inherited }
func wasLed(s wire.Standing) bool { return s.Led }

// turnout is what has become of the latest voters. During a change, most of either list count as most.
type turnout struct {
	// found are the machines that answer for them.
	found []wire.Standing
	// Nobody answers for the missing, and only a copy of a running disk for the cloned.
	missing, cloned []wire.Incarnation
	// A disk is wiped if it is another one, lost if it is that or a copy, and gone if it is that or has moved.
	mostWiped, mostLost, mostGone bool
	// remembered is set if every majority includes a daemon that has not stopped, so that no later voters can have been chosen unseen.
	remembered bool
}

func (n census) turnout() (t turnout) {
	for _, voters := range [][]wire.Incarnation{n.latest.Voters, n.latest.Outgoing} {
		var wiped, copied, moved, running int
		for _, v := range voters {
			s, ok := n.machineOf(v)
			switch {
			case !ok:
				t.missing = append(t.missing, v)
				continue
			case s.Self.Disk != v.Disk:
				wiped++
			case isCopy(s):
				copied++
			case s.Self.Addr != v.Addr: // A disk that seems to have moved may be a snapshot.
				moved++
			case s.Led:
				running++
			}
			if s.Provenance == wire.Cloned && s.Self.Addr != v.Addr {
				t.cloned = append(t.cloned, v)
			}
			t.found = append(t.found, s)
		}
		most := majority(len(voters))
		t.mostWiped = t.mostWiped || wiped >= most
		t.mostLost = t.mostLost || wiped+copied >= most
		t.mostGone = t.mostGone || wiped+copied+moved >= most
		t.remembered = t.remembered || running > 0 && len(voters)-running < most
	}
	return t
}

// machineOf returns the member that answers for a voter: the one with its disk, which may have moved, or else the one at its address.
func (n census) machineOf(v wire.Incarnation) (wire.Standing, bool) {
	for _, is := range []func(wire.Standing) bool{
		func(s wire.Standing) bool { return s.Self.Disk == v.Disk && s.Self.Addr == v.Addr },
		func(s wire.Standing) bool { return s.Self.Disk == v.Disk && s.Was == v.Addr },
		func(s wire.Standing) bool { return s.Self.Addr == v.Addr },
	} {
		if i := slices.IndexFunc(n.heard, is); i >= 0 {
			return n.heard[i], true
		}
	}
	return wire.Standing{}, false
}

// doubtNextEpoch is for a site that has had voters.
func (r *Replica) doubtNextEpoch(n census, t turnout) (trouble string) {
	if t.mostGone {
		t.missing = append(t.missing, t.cloned...)
	}
	for _, addr := range addrs(t.missing) {
		if r.peer(addr).cause == wire.Stranger {
			return fmt.Sprintf("published names wait for their voters; %s answers, but %s; %s", addr, wire.Stranger, wire.StrangerAdvice)
		}
	}
	if len(t.missing) > 0 {
		return "published names wait for their voters; bring back " + list(addrs(t.missing)) + orGiveUp
	}
	const gone = "most voters on published names have lost their disks, been restored or moved, and "
	if unheard := distinct(append(r.missingSeeds(), n.unheard...)); t.mostGone && len(unheard) > 0 {
		return gone + list(unheard) + " may know more; bring it back" + orGiveUp
	}
	switch absent, witnesses := r.callRegister(n); {
	case t.remembered:
	case len(r.register.disks) == 0:
		return r.doubtRoster(n, !t.mostLost && len(n.heard) >= r.cfg.BootstrapExpect)
	case len(absent) > 0 && t.mostLost:
		return gone + firstFew(absent) + " may know more; bring it back" + orGiveUp
	case len(absent) > 0:
		return "the voters on published names have restarted, perhaps with old disks, and " + firstFew(absent) + " may know more; bring it back" + orGiveUp
	case t.mostWiped && tally(n.heard, wasLed) == 0 && !r.sites.answered && (witnesses == 0 || len(n.latest.Voters) < seats(len(r.register.disks))):
		return "the last machines to vote on published names (" + list(addrs(n.latest.Voters)) + ") have lost their disks, and no other " +
			"may have their last changes; restore them, or run `kettle give-up` to go on with what the others know"
	}
	return ""
}

// callRegister names the disks on the register that have not been heard. It counts as witnesses the others that
// were following the voters to their last moment. One that said goodbye knows nothing of the time since.
func (r *Replica) callRegister(n census) (absent []string, witnesses int) {
	absent, _ = r.register.absent(n.heard)
	return absent, tally(n.heard, func(s wire.Standing) bool { return r.register.has(s.Self) && s.Stayed && !isCopy(s) })
}

// doubtRoster is for a table from a release that kept no register, so that only the membership knows who may have more of it. Two
// machines have saved each change. So if the disks that are heard are sound, one machine may be off.
func (r *Replica) doubtRoster(n census, sound bool) (trouble string) {
	const doubt = "published names come from an earlier release, and "
	absent, spared := distinct(slices.Concat(r.site.Missing, n.unheard)), 0
	if sound && len(n.heard) > 1 {
		spared = 1
	}
	switch {
	case len(r.site.Outdated) > 0:
		return doubt + list(r.site.Outdated) + " still runs that; upgrade it, or stop it and run `kettle give-up`"
	case len(absent) > spared:
		return doubt + list(absent) + " may know more; bring it back" + orGiveUp
	case r.site.Departed+len(n.unheard) > spared, !r.site.Majority:
		return doubt + "others may know more; start the machines that have left the site, or run `kettle give-up` if they are gone for good"
	}
	return ""
}

// doubtFounding is for the operator's word that the site is new, which the machines within reach may yet refute.
func (r *Replica) doubtFounding(n census) (trouble string) {
	const doubt = "this site has not been founded, and may be larger than it seems; "
	switch {
	case !r.site.Majority:
		return doubt + "start most of its machines, or run `kettle give-up` if they are lost for good"
	case len(n.unheard) > 0:
		return doubt + "mend the link from " + list(n.unheard) + ", or stop that machine"
	case !r.sites.asked:
		return doubt + "it is asking the other sites"
	}
	return ""
}

// doubtUnfounded is for the first epoch of a site that nobody has founded, in which it keeps orders. Its machines see the same at a
// first start as when their disks were wiped and the rest of their site is out of reach.
func (r *Replica) doubtUnfounded(n census) (trouble string) {
	const doubt = "this site has not been founded, and may be larger than it seems; start %s, or if the site is new, run `kettle init` once"
	if trouble := r.doubtFounding(n); trouble != "" || r.sites.answered { // Other sites would remember an epoch.
		return trouble
	}
	if len(n.heard) == 1 && r.cfg.BootstrapExpect != 1 {
		return fmt.Sprintf(doubt, "another machine")
	}
	// Most seeds must answer, and so must any that is silent, unless the site's size is known. One that refuses connections
	// counts as not started yet.
	missing := r.missingSeeds()
	silent := slices.ContainsFunc(missing, func(seed wire.Addr) bool { return r.peer(seed).cause != wire.Refused })
	if len(missing) > 0 && 2*len(missing) >= len(r.site.Seeds) || silent && r.cfg.BootstrapExpect < len(r.site.Seeds) {
		return fmt.Sprintf(doubt, "its seed "+missing[0].String())
	}
	return ""
}

// noteAbsent goes through the members once for all the lookups that follow. One that has rejoined is absent until its table is here.
func (r *Replica) noteAbsent() {
	present := func(addr wire.Addr) bool {
		return r.convener == nil || slices.Contains(r.site.Members, addr) && !r.awaitsTable(addr)
	}
	r.absentSeeds, r.absentDisks, r.awaitedTables = slices.DeleteFunc(slices.Clone(r.site.Seeds), present), nil, 0
	if len(r.absentSeeds) < majority(len(r.site.Seeds)) {
		return
	}
	for _, e := range r.register.disks {
		if !present(e.Addr) {
			r.absentDisks = append(r.absentDisks, e.Addr)
		}
	}
	for _, addr := range r.site.Members {
		if r.awaitsTable(addr) {
			r.awaitedTables++
		}
	}
}

// awaitsTable reports whether a member may have brought records that the coordinator lacks.
func (r *Replica) awaitsTable(addr wire.Addr) bool {
	p := r.peers[addr]
	return r.active && addr != r.cfg.Self && (p == nil || p.merged == 0 || p.merged != p.standing.Self.Run)
}

// lostSeeds returns the absent seeds, if they are enough for doubtUnfounded. With empty disks they would take orders as a new site, and
// only this side can know better. Its second machine may be one that this side has never met.
// Those that were drained or given up, or were never members, do not count.
func (r *Replica) lostSeeds() []wire.Addr {
	if len(r.absentSeeds) < majority(len(r.site.Seeds)) {
		return nil
	}
	absent, seeded := 0, len(r.register.disks) == 0
	for _, e := range r.register.disks {
		if slices.Contains(r.absentDisks, e.Addr) {
			absent, seeded = absent+1, seeded || slices.Contains(r.absentSeeds, e.Addr)
		}
	}
	if len(r.register.disks) == 0 || len(r.register.disks) >= maxRegistered { // It does not have every machine.
		absent = max(absent, r.site.Departed+r.awaitedTables)
	}
	if !seeded || absent == 0 {
		return nil
	}
	return r.absentSeeds[:min(len(r.absentSeeds), maxVoters)]
}

// missingSeeds returns those that have not told of their position. A seed may be another address of some member.
func (r *Replica) missingSeeds() []wire.Addr {
	return slices.DeleteFunc(slices.Clone(r.site.Seeds), func(seed wire.Addr) bool {
		return seed == r.cfg.Self || r.peer(seed).standing.Self.Run != 0
	})
}

// cannotSave returns the voters whose disks fail, if the others are too few to make a change durable.
func (r *Replica) cannotSave(p wire.Position) (failing []wire.Addr) {
	for _, voters := range [][]wire.Incarnation{p.Outgoing, p.Voters} {
		failing = slices.DeleteFunc(addrs(voters), func(addr wire.Addr) bool {
			s, _ := r.fresh(addr)
			return !s.Failing
		})
		if len(failing) > 0 && len(voters)-len(failing) < majority(len(voters)) {
			return failing
		}
	}
	return nil
}

// CouldGoOn reports whether so many of a site's lasting machines are likely to be a side of a split that publishes, after the
// operator has given up the rest. That takes two, and a large site always lacks a few.
func CouldGoOn(vanished, of int) bool { return vanished >= fewestVoters && 3*vanished >= of }
