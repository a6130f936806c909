package lease

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
)

// A machine that has fallen silent is missed only after a second or more. If it were sent a lease meanwhile, nobody could tell
// afterwards whether it had asked the origin, and those pieces would cost slack or a wait. So a draft on the origin is sent only to
// a fetcher that has just been heard. The coordinator asks for a report while the replicas confirm the draft, which adds no
// round trip. A draft whose fetcher does not answer is withdrawn when that counts as silent, and costs nothing.

const (
	// sameMoment allows for the report that set off the round, which may have come in the batch of inputs before it.
	sameMoment = 10 * time.Millisecond
	// staleAfter is how old that report may be when the replicas have answered.
	staleAfter = 250 * time.Millisecond

	// maxWatched bounds the members that are watched in one round, and watchedCopies those that are watched for one file's sake.
	maxWatched, watchedCopies = 64, 4
)

// awaitsFetcher reports whether a lease is a draft whose fetcher has to show that it is running.
func (l *lease) awaitsFetcher(now time.Time) bool {
	heard := l.to.Reported
	return l.draft() && l.fetches() && (l.granted.Sub(heard) > sameMoment || now.Sub(heard) > staleAfter)
}

// UnheardFetchers calls ask for each member that must report before its drafts can be sent.
func (t *Table) UnheardFetchers(now time.Time, ask func(*availability.Member)) {
	for _, l := range t.leases {
		if l.awaitsFetcher(now) {
			ask(l.to)
		}
	}
}

// Watched returns the members whose silence would hold up a pull: the fetchers, those that are alone with what
// they have fetched, and a few holders of each file that is wanted.
func (t *Table) Watched() (members []*availability.Member) {
	add := func(m *availability.Member) {
		if len(members) < maxWatched && !slices.Contains(members, m) {
			members = append(members, m)
		}
	}
	for _, l := range t.leases {
		add(l.to)
	}
	wanted := t.cfg.Tracker.Wanted() // A file that is stuck is soon among the oldest.
	for _, f := range wanted[:min(len(wanted), maxPlanned)] {
		tally := f.Tally()
		if w := t.watches[f.Key]; w != nil {
			for _, run := range w.unreplicated.lone {
				add(run.by)
			}
		}
		holders := tally.Sealed
		if !tally.Once.IsSuperSet(tally.Paid) {
			holders = f.SilentHolders()
		}
		for _, h := range holders[:min(len(holders), watchedCopies)] {
			add(h.Member)
		}
	}
	return members
}
