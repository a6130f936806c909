package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/trunk"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// If every member of a large site kept the roster, each join would be sent to all of them, and written by all. And if all
// watched the coordinator closely, it would do little but answer them. So a few stewards do both for the rest: the
// coordinator, the seeds, and the present members that are first in line. The others keep an abridged roster (abridge.go),
// and report seldom. In a small site, every member is a steward.

// stewardship is the coordinator's record of its stewards. It is empty in a small site.
type stewardship struct {
	// stewards are in order of succession, but for the seeds and those that have joined since the last tick.
	stewards []*Entry
	// direct are those that had links of their own at the last briefing, and so can lead groups. It is replaced, and never changed.
	direct       []wire.Addr
	nextBriefing time.Time
	// briefedSize is how many members there were at the last briefing. A rush lasts until some time after many have joined between two,
	// or the coordinator of a crowd has fallen behind.
	briefedSize int
	rushUntil   time.Time
	rush        bool
}

// large reports whether only some of the members are stewards.
func (r *Roster) large() bool { return r.abridged || len(r.members) > r.cfg.head() }

// Interval returns how often the members report that are no stewards.
func (r *Roster) Interval() time.Duration { return r.interval() }

// Large reports whether the site has members that are no stewards.
func (r *Roster) Large() bool { return r.large() }

// Stewards returns the present members that keep the whole roster, the first in line first.
func (r *Roster) Stewards() []*Entry {
	if !r.large() {
		return r.Present(r.present)
	}
	return slices.DeleteFunc(slices.Clone(r.stewards), func(m *Entry) bool { return !m.Present() })
}

func (r *Roster) isSteward(m *Entry) bool { return m.steward || !r.large() }

// usualPulse is the stewards' interval, unless it is stretched.
func (r *Roster) usualPulse() time.Duration { return reportInterval(min(len(r.members), watchedAs)) }

// pulse is how often the stewards have a heartbeat. They are too few to fill a thin
// link, so only starvation stretches it far.
func (r *Roster) pulse() time.Duration {
	if !r.large() {
		return r.interval()
	}
	return min(r.usualPulse()+r.stretch, max(reportInterval(watchedAs), r.strain.interval))
}

// watch is the interval by which the watchers judge the coordinator's silence. In a rush its heartbeats are late, and a successor's
// would be too.
func (r *Roster) watch() time.Duration {
	if r.rush && r.large() {
		return max(r.pulse(), min(4*reportInterval(len(r.members)), maxLag))
	}
	return r.pulse()
}

// keepSteward lets a member that joins with a whole roster keep it until the next tick has compared it with the rest.
// Otherwise a takeover would leave the site with one copy for a moment.
func (r *Roster) keepSteward(m *Entry, join *wire.Join) {
	if r.large() && len(r.stewards) == 0 { // The site has just become large.
		r.appointStewards()
	}
	whole := !join.Abridged && join.Digest != 0 && len(r.stewards) < r.cfg.head()
	if r.large() && !m.steward && (whole || slices.Contains(r.standingStewards(), m.Addr)) {
		m.steward, r.stewards = true, append(r.stewards, m)
	}
}

// standingStewards returns those that are stewards wherever they are in line.
func (r *Roster) standingStewards() []wire.Addr {
	return append([]wire.Addr{r.cfg.Self}, r.cfg.Seeds[:min(len(r.cfg.Seeds), maxMissingSeeds)]...)
}

// appointStewards chooses them afresh, and reports whether any is new.
func (r *Roster) appointStewards() (changed bool) {
	var chosen []*Entry
	if r.large() {
		chosen = firstPresent(r.cfg.stewards(), func(yield func(*Entry) bool) {
			r.all(func(m *Entry) bool { return r.isLeaving(m) || yield(m) })
		})
		for _, addr := range r.standingStewards() {
			if m := r.members[addr]; m != nil && m.Link != nil && !slices.Contains(chosen, m) {
				chosen = append(chosen, m)
			}
		}
		for _, m := range r.stewards { // One that is leaving takes its copy along, since the whole site may be stopping.
			if (m.joining() || m.Link != nil && r.isLeaving(m)) && !slices.Contains(chosen, m) {
				chosen = append(chosen, m)
			}
		}
	}
	changed = slices.ContainsFunc(chosen, func(m *Entry) bool { return !m.steward })
	for _, m := range r.stewards {
		m.steward = false
	}
	for _, m := range chosen {
		m.steward = true
	}
	r.stewards = chosen
	return changed
}

// briefStewards sends each a heartbeat in every pulse. It does not wait for their reports, which may be queued behind those of
// thousands. The abridged roster is renewed only here, so that no member has a later edition than the stewards were sent.
func (r *Roster) briefStewards(now time.Time) {
	if changed := r.appointStewards(); !r.large() {
		r.abridgement, r.nextBriefing = nil, now
		return
	} else if !changed && now.Before(r.nextBriefing) {
		return
	}
	r.nextBriefing = now.Add(r.pulse() - tickMargin)
	if len(r.members) > r.briefedSize+rushSize {
		r.rushUntil = now.Add(rushLife)
	}
	r.briefedSize, r.rush = len(r.members), now.Before(r.rushUntil)
	if a := r.abridgement; a == nil || a.edition != r.edition.Edition || a.digest != r.line.digest {
		r.abridgement = r.abridge()
	}
	r.direct = nil
	for _, m := range r.Stewards() {
		if !trunk.Carries(m.Link) {
			r.direct = append(r.direct, m.Addr)
		}
	}
	r.beginRound(now)
	r.acquaint(now)
	for _, m := range r.watchers() {
		if m.Present() {
			r.beat(now, m)
		}
	}
}

// tellNews sends a heartbeat to some of the other members, for whom there is something that should not wait for their reports.
func (r *Roster) tellNews(now time.Time) {
	if !r.large() {
		return
	}
	left, standing := maxNews, r.standing()
	for m := range r.all {
		if left > 0 && m.Present() && (m.standing != standing || r.needsAbridged(m)) {
			left--
			r.beat(now, m)
		}
	}
}
