package trial

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// This file says what state the fleet was in, as far as that follows from what was done to it.

var (
	// amnesia lists the faults after which a daemon may not know its site, its names or what the hub refused.
	amnesia = []string{"wipe", "old-disk", "damage-records"}
	// damage lists the faults that destroy stored files.
	damage = append([]string{"rot"}, amnesia...)
	// mishaps lists the ways to lose a machine's copy of a published release with no warning.
	mishaps = append([]string{"shut-down", "crash", "unplug"}, damage...)
	// restarts lists the faults that only end a daemon and start it again.
	restarts = []string{"kill", "stop", "restart", "reboot"}
)

// overload is the fault of a lab that has too few cores.
const overload = "overload"

// anyMachine matches a happening wherever it was.
const anyMachine = -1

// happened reports whether a machine suffered one of some faults during a span.
func (r *record) happened(machine int, during span, faults ...string) bool {
	return slices.ContainsFunc(r.events, func(e *happening) bool {
		return slices.Contains(faults, e.Do) && e.overlaps(during) &&
			(machine == anyMachine || slices.Contains(e.On, machine))
	})
}

// formerMemberIsOff reports whether a machine that has ever been on is off during a span.
func (r *record) formerMemberIsOff(during span) bool {
	first := slices.IndexFunc(r.events, func(e *happening) bool { return e.Do == "unplug" && slices.Equal(e.On, r.trial.Absent) })
	return slices.ContainsFunc(r.events, func(e *happening) bool {
		return slices.Contains(power, e.Do) && e.overlaps(during) && (first < 0 || e != r.events[first])
	})
}

// called reports whether a call during a span matches.
func (r *record) called(during span, match func(*call) bool) bool {
	return slices.ContainsFunc(r.calls, func(c *call) bool { return c.overlaps(during) && match(c) })
}

// retired reports whether a machine was told during a span that it may go.
func (r *record) retired(machine int, during span) bool {
	return r.called(during, func(c *call) bool { return c.Do == "retire" && c.on == machine && c.ok() })
}

// mayBeDrained reports whether a machine can have had the mark of a drain during a span. An old disk may bring that back.
func (r *record) mayBeDrained(machine int, during span) bool {
	return r.called(span{0, during.to}, func(c *call) bool {
		return (c.Do == "drain" || c.Do == "retire") && c.on == machine && !slices.ContainsFunc(r.undrains, func(undo *call) bool {
			due := undo.ok() || !r.troubled(undo.back(memoryLag)) && !r.outvoted(undo.span) && r.connected(machine, machine, undo.span)
			return due && undo.on == machine && undo.from >= c.to && undo.to < during.from &&
				!r.happened(machine, span{undo.from, during.to}, "old-disk")
		})
	})
}

// on returns the machines of a site that were never off during a span.
func (r *record) on(site int, during span) []int {
	return slices.DeleteFunc(r.trial.site(site), func(i int) bool { return r.happened(i, during, power...) })
}

// connected reports whether two machines were on, and could find their sites and each other. A daemon finds its own
// site by memory, and another by that one's seeds. With --bootstrap-expect it may wait for its whole site.
func (r *record) connected(a, b int, during span) bool {
	sites := []int{r.trial.Machines[a].Site, r.trial.Machines[b].Site}
	for n, machine := range []int{a, b} {
		all, on := r.trial.site(sites[n]), r.on(sites[n], during)
		seed := slices.ContainsFunc(on, func(i int) bool { return r.trial.Machines[i].Seed })
		joined := slices.Contains(on, machine) && r.hasJoined(machine, during.from)
		if !joined || r.trial.Expect && len(on) < len(all) || sites[0] != sites[1] && !seed {
			return false
		}
	}
	return true
}

// hasJoined reports whether a machine can have reached its site by some time, with the disk that it has then. Until then it waits for the site.
func (r *record) hasJoined(machine int, by time.Duration) bool {
	since, isNew := time.Duration(0), slices.Contains(r.trial.Absent, machine)
	for _, e := range r.events {
		if e.Do == "wipe" && e.to < by && slices.Contains(e.On, machine) && !r.trial.Machines[machine].Seed {
			since, isNew = e.to, true
		}
	}
	return !isNew || slices.ContainsFunc(r.events, func(e *happening) bool {
		on := r.on(r.trial.Machines[machine].Site, span{e.to + 1, e.to + redial})
		return since <= e.to && e.to < by && slices.Contains(on, machine) &&
			slices.ContainsFunc(on, func(i int) bool { return i != machine && r.trial.Machines[i].Seed })
	})
}

// whole reports whether every machine that is on could find every other.
func (r *record) whole(from int, during span) bool {
	for i, m := range r.trial.Machines {
		on := r.on(m.Site, during)
		if len(on) == 0 || slices.Contains(on, i) && !r.connected(from, i, during) {
			return false
		}
	}
	return true
}

// troubles returns the spans in which the fleet may be held up.
//
// A fault is over when it is lifted. A machine that goes off stays off, so the trouble is the time that the others
// take to give it up. That time starts afresh with any fault before it has passed, and with any fault in a site that
// has lost its majority.
func (r *record) troubles() (all []span) {
	var waiting span
	for _, e := range r.events {
		trouble := e.span
		switch {
		case slices.Contains(power, e.Do):
			if e.to < forever {
				all = append(all, span{e.to, e.to + r.patience(e.to)})
			}
			trouble.to = e.from + r.trial.Silence + restartGrace
			waiting = trouble
		case e.Do == overload:
		case waiting.overlaps(e.span) || r.outvoted(e.span):
			trouble.to += r.trial.Silence + restartGrace
			waiting = trouble
		}
		all = append(all, trouble)
	}
	return all
}

// patience returns how long machines that come on at some time may wait for others that are still off.
func (r *record) patience(at time.Duration) time.Duration {
	if r.happened(anyMachine, span{at + time.Second, at + time.Second}, power...) {
		return r.trial.Silence + restartGrace
	}
	return 0
}

// outvoted reports whether half of some site was off.
func (r *record) outvoted(during span) bool {
	return slices.ContainsFunc(r.trial.Machines, func(m Machine) bool { return r.lacksHalf(m.Site, during) })
}

func (r *record) lacksHalf(site int, during span) bool {
	return 2*len(r.on(site, during)) <= len(r.trial.site(site))
}

func (r *record) troubled(during span) bool {
	return slices.ContainsFunc(r.troubles(), during.overlaps)
}

// settled returns when the last trouble ends.
func (r *record) settled() (at time.Duration) {
	for _, trouble := range r.troubles() {
		at = max(at, trouble.to)
	}
	return at
}

// hubFailed reports whether anything but a restart can have kept the hub's answer from a daemon.
func (r *record) hubFailed(during span) bool {
	return slices.ContainsFunc(r.events, func(e *happening) bool {
		return e.overlaps(during) && !slices.Contains(restarts, e.Do) && !slices.Contains(damage, e.Do) &&
			!slices.Contains(power, e.Do)
	})
}

// spoiled reports whether the files that a call was given can have been changed behind Kettle's back. They share
// blocks with the store, and root's share them with root's other deliveries.
func (r *record) spoiled(c *call, during span) bool {
	return r.happened(c.on, during, damage...) || c.User == root && r.called(during, func(other *call) bool {
		return other.Do == "overwrite" && other.on == c.on && other.User == root
	})
}

// floor returns a time in which the links can surely carry a call's files, even if they all use the slowest.
func (r *record) floor(c *call) time.Duration {
	perFile := 10*time.Millisecond + r.trial.Latency
	slowest := min(r.trial.OriginRate, cmp.Or(r.trial.WANRate, r.trial.OriginRate))
	for _, m := range r.trial.Machines {
		slowest = min(slowest, cmp.Or(m.Upload, slowest), cmp.Or(m.Download, slowest))
	}
	if slices.ContainsFunc(r.trial.Flags, func(flag string) bool { return strings.HasPrefix(flag, "--origin-rate") }) {
		slowest = min(slowest, 4)
	}
	return time.Duration(c.size)*time.Second/time.Duration(slowest*mib) + time.Duration(c.files)*perFile
}

// was reports whether a target's head at some moment of a span matches.
func (r *record) was(target string, during span, match func(head) bool) bool {
	heads := r.heads[target]
	for i, h := range heads {
		until := forever
		if i+1 < len(heads) {
			until = heads[i+1].from
		}
		if during.overlaps(span{h.from, until}) && match(h) {
			return true
		}
	}
	return false
}
