package membership

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A group that has gone on is a smaller site, and a third of that could go on in turn. So groups are measured against the largest
// size of the last hour.

const (
	sizeStep  = 10 * time.Minute
	sizeSteps = 7 // The oldest makes up for the part of the latest that has yet to pass.
)

// sizeWindow has the largest size that was noted in each of the latest steps of time.
type sizeWindow [sizeSteps]struct {
	began time.Time
	size  wire.SiteSize
}

func (w *sizeWindow) note(now time.Time, size wire.SiteSize) {
	if w[0].began.IsZero() || now.Sub(w[0].began) >= sizeStep {
		copy(w[1:], w[:])
		w[0].began, w[0].size = now, wire.SiteSize{}
	}
	w[0].size = larger(w[0].size, size)
}

func (w *sizeWindow) largest(now time.Time) (size wire.SiteSize) {
	for _, step := range w {
		if now.Sub(step.began) < sizeSteps*sizeStep {
			size = larger(size, step.size)
		}
	}
	return size
}

func larger(a, b wire.SiteSize) wire.SiteSize {
	return wire.SiteSize{Voters: max(a.Voters, b.Voters), Seeds: max(a.Seeds, b.Seeds), Machines: max(a.Machines, b.Machines)}
}

// agreedSize is the size of a roster that has a majority.
func (r *Roster) agreedSize() wire.SiteSize {
	var size wire.SiteSize
	unconfirmed := r.line.newVoters() // They may be the replacements of machines that have yet to be missed.
	for m := range r.all {
		if m.role == nonVoter || m.role == presumedVoter || unconfirmed[m.Addr] {
			continue
		}
		size.Machines++
		// While spot machines vote, one that has not joined yet is probably another of them.
		if m.role == voter && !m.Spot && (m.Present() || r.tally.presentSpotVoters == 0) {
			size.Voters++
		}
	}
	for _, seed := range r.cfg.Seeds {
		if m := r.members[seed]; m != nil && r.isAgreedSeed(m) {
			size.Seeds++
		}
	}
	return size
}

// isAgreedSeed goes by the coordinator's seeds. If each machine went by its own, each could be its own only seed.
func (r *Roster) isAgreedSeed(m *Entry) bool {
	return m.role != presumedVoter && !m.Spot && r.cfg.isSeed(m.Addr)
}

// noteSize is called on every tick. A size that is still the agreed one never grows old.
func (m *memory) noteSize(now time.Time) {
	m.sizes.note(now, m.edition.Size)
	m.tenure.Largest = m.sizes.largest(now)
}
