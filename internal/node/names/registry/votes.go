package registry

import (
	"cmp"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A change to the table counts once a majority of the site's electorate has saved it, so any majority knows of it. That
// holds only for voters that forget nothing. A node cannot tell whether its disk is an old one, so a vote belongs to one
// run of a daemon, and a node that has restarted must be admitted again.
//
// The electorate follows the roster, but only when the old one has been heard. So the roster cannot shrink past the
// nodes that know, on the word of others that have lost their disks.

// reset is how far an operator's decision moves the epoch, so that it outranks what the lost machines may have counted.
const reset = 1 << 24

// presumed is the epoch of an electorate that no registrar has made.
const presumed = 1

// Presume returns what stands for a site's electorate on a disk that has its roster and no electorate, as one from before an
// upgrade. Any of those members may have voted since. None has a run, so all must answer. The disk's own machine
// was at former, and is at self.
func Presume(site string, roster []wire.Addr, former, self wire.Addr) wire.Electorate {
	e := wire.Electorate{Site: site, Epoch: presumed}
	for _, addr := range sorted(roster, []wire.Addr{self}) {
		e.Voters = append(e.Voters, wire.Voter{Addr: addr, Left: addr == former && former != self})
	}
	return e
}

// Founded reports whether a site is known to have had an electorate.
func Founded(e wire.Electorate) bool { return e.Epoch > presumed }

// Majority reports whether some answers include those of most of an electorate's runs, or of half with the chair.
func Majority(e wire.Electorate, answers []wire.Voter) bool {
	with, without := match(e, answers, identity)
	return len(with) > len(without) ||
		len(with) == len(without) && slices.ContainsFunc(with, func(v wire.Voter) bool { return v.Addr == e.Chair })
}

// Absent returns the voters that are not among some answers, by address or, if they have moved, by disk. Without a
// majority, a site has caught up only once none is: any one of them may be the last that remembers a change.
func Absent(e wire.Electorate, answers []wire.Voter) (absent []wire.Addr) {
	present := byAddr(answers)
	former := make([]wire.Voter, len(answers))
	for i, v := range answers {
		former[i].Run = v.Disk | original
	}
	_, missing := match(e, former, func(v wire.Voter) uint32 { return v.Run })
	for _, v := range missing {
		if _, ok := present[v.Addr]; !ok {
			absent = append(absent, v.Addr)
		}
	}
	return absent
}

// original is set in the number of every run, and of every disk but a copy.
const original = 1

// CopyOf returns the number for a copy of a disk. It stands for the same voter, but does not show that it is the latest.
func CopyOf(disk uint32) uint32 { return disk &^ original }

// MayHaveGoneOn reports whether the voters that do not answer with their original disks are a majority. They may then have
// admitted machines of which no answer knows.
func MayHaveGoneOn(e wire.Electorate, answers []wire.Voter) bool {
	disks := map[uint32]bool{}
	for _, v := range answers {
		disks[v.Disk] = true
	}
	kept := func(v wire.Voter) bool { // It may have crashed before it heard that it was admitted.
		return disks[v.Run] || v.Disk&original != 0 && disks[v.Disk]
	}
	if Serving(e) == 0 { // All have left at once, so half of them may have been enough.
		present := byAddr(answers)
		lost := slices.DeleteFunc(slices.Clone(e.Voters), func(v wire.Voter) bool { return present[v.Addr].Addr != v.Addr || kept(v) })
		return len(lost) > 0 && 2*len(lost) >= len(e.Voters)
	}
	return Founded(e) && Majority(e, slices.DeleteFunc(serving(e), kept))
}

// AllWiped reports whether there are voters, and none answers with its disk or a copy of it. Then no answer has heard from the
// site since those voters were alone in it.
func AllWiped(e wire.Electorate, answers []wire.Voter) bool {
	return Founded(e) && Serving(e) > 0 && !slices.ContainsFunc(serving(e), func(v wire.Voter) bool { return hasDisk(v, answers) })
}

func hasDisk(v wire.Voter, answers []wire.Voter) bool {
	return slices.ContainsFunc(answers, func(a wire.Voter) bool {
		return a.Disk|original == v.Run || v.Disk != 0 && a.Disk|original == v.Disk|original
	})
}

// Recall returns an electorate in which a machine serves again, if all have left and that answers with an empty disk. It is
// for the one that could have started the site by itself. When machines stop at once, their disks may not say that it stayed last.
func Recall(e wire.Electorate, last wire.Addr, answers []wire.Voter) wire.Electorate {
	answer, here := byAddr(answers)[last]
	listed, known := byAddr(e.Voters)[last]
	if !here || answer.Left || answer.Disk&original == 0 || len(e.Voters) == 0 || Serving(e) > 0 || known && hasDisk(listed, answers) {
		return e
	}
	return MergeElectorates(e, wire.Electorate{Epoch: e.Epoch, Voters: []wire.Voter{{Addr: last}}})
}

// Succeed returns the electorate that follows another, and whether that is a change. It has the admitted runs, and the
// other voters that are still in the roster, whose first member is the coordinator. Call it only after a Majority, or
// if nobody is Absent.
func Succeed(e wire.Electorate, roster []wire.Addr, admitted []wire.Voter) (next wire.Electorate, changed bool) {
	known := byAddr(slices.Concat(e.Voters, admitted))
	answered, disks := byAddr(admitted), map[uint32]bool{}
	for _, v := range admitted {
		disks[v.Disk|original] = true
	}
	for _, v := range e.Voters {
		// Its disk is about to stand for a run at another address, so nothing could answer for it any more.
		if _, here := answered[v.Addr]; !here && !v.Left && disks[v.Run] {
			delete(known, v.Addr)
		}
		// A run that has left stays listed while the roster has it, or an answer from before that would admit it again.
		if v.Left && identity(known[v.Addr]) == identity(v) {
			known[v.Addr] = v
		}
	}
	next = wire.Electorate{Site: e.Site, Epoch: max(e.Epoch, presumed) + 1, Chair: roster[0]}
	for _, addr := range sorted(roster) {
		if v, ok := known[addr]; ok {
			next.Voters = append(next.Voters, v)
		}
	}
	next = Lose(next, e.Lost)
	return next, next.Chair != e.Chair || !slices.Equal(next.Voters, e.Voters)
}

// Dissolve returns an electorate that outranks another, and waits for none of its voters.
func Dissolve(e wire.Electorate) wire.Electorate {
	return wire.Electorate{Site: e.Site, Epoch: e.Epoch + reset, Lost: e.Lost}
}

// Lose returns an electorate that no longer waits for those of some seeds that are not among its voters.
func Lose(e wire.Electorate, seeds []wire.Addr) wire.Electorate {
	voters := byAddr(e.Voters)
	e.Lost = slices.DeleteFunc(sorted(e.Lost, seeds), func(seed wire.Addr) bool { return voters[seed].Addr == seed })
	return e
}

func sorted(lists ...[]wire.Addr) []wire.Addr {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(lists...)), wire.Addr.Compare))
}

// SetLeft returns an electorate in which a run, if it is a voter, has or has not left.
func SetLeft(e wire.Electorate, run wire.Voter, left bool) wire.Electorate {
	e.Voters = slices.Clone(e.Voters)
	for i, v := range e.Voters {
		if identity(v) == identity(run) {
			e.Voters[i].Left = left
		}
	}
	return e
}

// MergeElectorates returns the later of two. If two registrars have each made one with the same epoch, it has the voters
// of both. A run that has left in either has left.
func MergeElectorates(a, b wire.Electorate) wire.Electorate {
	merged := wire.Electorate{Site: cmp.Or(a.Site, b.Site), Epoch: max(a.Epoch, b.Epoch)}
	left := map[wire.Voter]bool{}
	for _, e := range []wire.Electorate{a, b} {
		for _, v := range e.Voters {
			left[identity(v)] = left[identity(v)] || v.Left
		}
		if e.Epoch == merged.Epoch {
			merged.Voters = append(merged.Voters, e.Voters...)
			merged.Lost = sorted(merged.Lost, e.Lost)
			merged.Chair = slices.MaxFunc([]wire.Addr{merged.Chair, e.Chair}, wire.Addr.Compare)
		}
	}
	slices.SortFunc(merged.Voters, func(v, w wire.Voter) int {
		return cmp.Or(v.Addr.Compare(w.Addr), cmp.Compare(v.Run, w.Run), cmp.Compare(v.Disk, w.Disk))
	})
	merged.Voters = slices.CompactFunc(merged.Voters, func(v, w wire.Voter) bool { return v.Addr == w.Addr })
	for i, v := range merged.Voters {
		merged.Voters[i].Left = left[identity(v)]
	}
	return merged
}

// DigestElectorate is the same for equal electorates, and zero for none.
func DigestElectorate(e wire.Electorate) uint64 {
	if e.Epoch == 0 {
		return 0
	}
	return hash(e.Site, e.Epoch, e.Chair, e.Voters, e.Lost)
}

// Serving counts the voters that have not left.
func Serving(e wire.Electorate) (n int) {
	for _, v := range e.Voters {
		n += int(count(!v.Left))
	}
	return n
}

// serving returns the voters that have not left. One that has left gave its table to whoever knows of that.
func serving(e wire.Electorate) []wire.Voter {
	return slices.DeleteFunc(slices.Clone(e.Voters), func(v wire.Voter) bool { return v.Left })
}

func identity(v wire.Voter) wire.Voter {
	v.Left = false
	return v
}

// byAddr keeps the last of each address.
func byAddr(voters []wire.Voter) map[wire.Addr]wire.Voter {
	found := make(map[wire.Addr]wire.Voter, len(voters))
	for _, v := range voters {
		found[v.Addr] = v
	}
	return found
}

// match divides the voters by whether there is an answer with the same key. No answer stands for two.
func match[K comparable](e wire.Electorate, answers []wire.Voter, key func(wire.Voter) K) (with, without []wire.Voter) {
	unused := make(map[K]int, len(answers))
	for _, v := range answers {
		unused[key(v)]++
	}
	for _, v := range serving(e) {
		if unused[key(v)] > 0 {
			unused[key(v)]--
			with = append(with, v)
		} else {
			without = append(without, v)
		}
	}
	return with, without
}
