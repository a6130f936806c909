package trial

import (
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/names/quorum"
)

// This file is the part of the model that is about published names and identifiers. A fault may make an answer late, or
// make it name a site that did not answer. Only the loss of disks may make it wrong.

// publications returns the calls, begun by some time, that may have bound a name. Without a tag, any tag will do.
func (r *record) publications(name string, by time.Duration) []*call {
	return slices.DeleteFunc(slices.Clone(r.calls), func(c *call) bool {
		return c.Do != "publish" || c.from > by || !r.entitled(c) || c.Target != name && name != published
	})
}

// unpublished reports whether anybody tried to end a name during a span.
func (r *record) unpublished(name string, during span) bool {
	return r.called(during, func(c *call) bool {
		return c.Do == "unpublish" && r.entitled(c) && (c.Target == name || name == published)
	})
}

// tagLag is how long a change of a published name may take to reach a call. Only the endpoint reuses answers.
func (c *call) tagLag() time.Duration {
	if c.endpoint() {
		return branchLag / 2
	}
	return 0
}

// rightTag holds a name to its publications: a tag is bound once, an unpublished one is gone, and a name without a tag
// means the latest.
func (r *record) rightTag(c *call) bool {
	if !strings.HasPrefix(c.Target, published) || !c.ok() {
		return true
	}
	all := r.publications(c.Target, c.to)
	if c.Do == "publish" {
		return !slices.ContainsFunc(all, func(p *call) bool {
			return p.ok() && p.asked.Commit != c.asked.Commit && r.mustMeet(p, c)
		})
	}
	return c.gave.Files == nil || slices.ContainsFunc(all, func(p *call) bool {
		return slices.Equal(c.wanted(p.asked).Files, c.gave.Files) && !r.called(span{p.to, c.from}, func(later *call) bool {
			return later.ok() && later.to <= c.from-c.tagLag() && r.supersedes(later, p, c) &&
				(!c.unsure || r.calm(c)) && !r.forgotten(later, c.to)
		})
	})
}

// calm reports whether the fleet had had no trouble by the end of a call. Then every daemon knows every name.
func (r *record) calm(c *call) bool { return !r.troubled(span{0, c.to}) }

// heard reports whether a change must have known of an earlier one. A publish that failed may take effect at any time.
func (r *record) heard(earlier, later *call) bool {
	home := r.trial.Machines[earlier.on].Site == r.trial.Machines[later.on].Site
	return earlier.to < later.from &&
		(r.calm(later) || earlier.ok() && (home || !earlier.unsure || !later.unsure) &&
			!r.forgotten(earlier, later.to))
}

// mustMeet reports whether one of two publishes must have known of the other.
func (r *record) mustMeet(a, b *call) bool {
	remembered := a.on == b.on && a.to < b.from && !r.happened(a.on, span{a.from, b.to}, damage...)
	return r.calm(b) || remembered || r.heard(a, b)
}

// supersedes reports whether a later call has put an end to a publish as the meaning of what a call asks for.
func (r *record) supersedes(later, p, c *call) bool {
	return r.heard(p, later) && (later.Do == "unpublish" && later.Target == p.Target ||
		later.Do == "publish" && c.Target == published && len(r.publications(later.Target, c.to)) == 1 &&
			!r.unpublished(later.Target, span{0, c.to}))
}

// notDenied holds that a published name is never said not to exist, whether or not its files have a source.
func (r *record) notDenied(c *call) bool {
	if !strings.HasPrefix(c.Target, published) || c.code != notFound || c.Do != "unpublish" && !verbs[c.Do].gets {
		return true
	}
	// A name without a tag may have meant one that was unpublished under the call, and another tag may lack the file.
	return r.unpublished(c.Target, span{0, c.to}) ||
		!slices.ContainsFunc(r.publications(c.Target, c.from), func(p *call) bool {
			return p.ok() && p.to < c.from-c.tagLag() && !r.forgotten(p, c.to)
		})
}

// forgotten reports whether every machine that saved a change may have lost it by some time. In a calm all of its site save
// it, and otherwise at least half of those that no fault is near.
func (r *record) forgotten(change *call, by time.Duration) bool {
	site := r.trial.Machines[change.on].Site
	lost, unharmed := 0, 0
	for _, i := range r.trial.site(site) {
		if r.happened(i, span{change.from, by}, amnesia...) {
			lost++
		}
		if !slices.ContainsFunc(r.events, func(e *happening) bool {
			return (slices.Contains(e.On, i) || e.Do == "split") && e.overlaps(change.back(r.trial.Silence))
		}) {
			unharmed++
		}
	}
	savers := unharmed
	if r.troubled(change.span) {
		savers = (unharmed + 1) / 2
	}
	return lost >= max(savers, 1)
}

// speaks reports whether a site must have a majority for names. It need not while machines are off, if they went off too many
// at once, or before the site had got over another fault. Only their return or the operator helps then.
func (r *record) speaks(site int, during span) bool {
	members := r.trial.site(site)
	inSite := func(i int) bool { return slices.Contains(members, i) }
	return !slices.ContainsFunc(r.events, func(off *happening) bool {
		if !slices.Contains(power, off.Do) || !off.overlaps(during) || !slices.ContainsFunc(off.On, inSite) {
			return false
		}
		near := span{off.from - grace, off.from + r.trial.Silence + restartGrace}
		left, before := r.on(site, span{off.from, off.from + time.Second}), r.on(site, span{off.from - 2, off.from - 1})
		tooMany := off.Do != "shut-down" && off.Do != "retire" && 2*len(left) <= len(before)
		return tooMany || slices.ContainsFunc(r.events, func(e *happening) bool {
			return e != off && e.overlaps(near) && e.disturbs(members)
		})
	})
}

// awaitsRecovery reports whether a call says that it waits for the operator, and may. That takes too few voters with their disks to
// save a change, or else too few to restart, when so many were down together that no majority stayed caught up.
func (r *record) awaitsRecovery(c *call, during span) bool {
	site, sofar := r.trial.Machines[c.on].Site, span{0, during.to}
	voters := len(slices.DeleteFunc(r.trial.site(site), func(i int) bool { return r.happened(i, during, "retire") }))
	on := r.on(site, during)
	intact := slices.DeleteFunc(slices.Clone(on), func(i int) bool { return r.happened(i, sofar, amnesia...) })
	spare, spareCaughtUp := len(on)-quorum.Write(voters), len(on)-quorum.Majority(voters)
	cannotSave := spare < 0 || r.downTogether(on, spare+1, sofar, amnesia...)
	endings := slices.Concat(restarts, amnesia, []string{"crash", "unplug", "shut-down"})
	cannotRestart := len(intact) < quorum.Read(voters) && r.downTogether(on, spareCaughtUp+1, sofar, endings...)
	return strings.Contains(c.said, "kettle recover") && (cannotSave || cannotRestart)
}

// awaitsFounding reports whether a call says that its site needs `kettle init`, and may: the machines that are on lost their tables together.
func (r *record) awaitsFounding(c *call, during span) bool {
	on := r.on(r.trial.Machines[c.on].Site, during)
	return strings.Contains(c.said, "kettle init") && r.downTogether(on, len(on), span{0, during.to}, "wipe", "damage-records")
}

// downTogether reports whether, during a span, some faults ended the daemons of so many machines before the first had rejoined the rest.
func (r *record) downTogether(machines []int, count int, during span, endings ...string) bool {
	return slices.ContainsFunc(r.events, func(first *happening) bool {
		if !slices.Contains(endings, first.Do) || !first.overlaps(during) || !first.disturbs(machines) {
			return false
		}
		away := span{first.from, first.to + rejoin}
		for _, e := range r.events {
			if e.overlaps(away) && e.disturbs(machines) {
				away.to = max(away.to, e.to+rejoin)
			}
		}
		away.to = min(away.to, during.to)
		return len(slices.DeleteFunc(slices.Clone(machines), func(i int) bool { return !r.happened(i, away, endings...) })) >= count
	})
}

// disturbs reports whether a fault can keep some machines of one site from each other.
func (e *happening) disturbs(machines []int) bool {
	return !strings.HasPrefix(e.Do, "hub-") &&
		(e.Do == overload || e.Do == "split" || slices.ContainsFunc(e.On, func(i int) bool { return slices.Contains(machines, i) }))
}

// mayBeUnknown reports whether a fault can have made an identifier unknown. That takes a machine that has lost its disk. One
// that is away, for however long, makes the failure a temporary one.
func (r *record) mayBeUnknown(c *call) bool {
	during := c.back(memoryLag)
	return r.troubled(during) && slices.ContainsFunc(r.events, func(e *happening) bool {
		refuses := e.Do == "hub-remove-file" || e.Do == "hub-flip-bit"
		return e.overlaps(during.back(r.trial.Silence+restartGrace)) && (refuses || slices.Contains(amnesia, e.Do))
	})
}
