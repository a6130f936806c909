package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A round of planning must be short however many files are wanted. While it runs the coordinator sends no heartbeats,
// so after a long one it has to assume that it was replaced, and withdraws what it has just drafted. The files
// therefore take turns when there are too many, and a round grants a limited number of leases.

const (
	// maxPlanned is how many files have a turn at once. It is more than one pull wants at a time.
	maxPlanned = 512
	// turnLength is how long a file keeps its turn if it gets no lease. It outlasts noticePause and a poll of another
	// site, so that the file's pulls learn why they wait.
	turnLength = 2 * time.Second
	// The turns are dealt again after redealPause, or after redealPerFile for each wanted file if that is longer.
	redealPause   = 100 * time.Millisecond
	redealPerFile = 10 * time.Microsecond
	// maxOriginGrants and maxImportSearch bound one round's work on the links. The second is counted in files looked
	// at. Each lease that comes back starts another round.
	maxOriginGrants = 128
	maxImportSearch = 16 * maxPlanned
)

// agenda is the wanted files that a round of planning deals with.
type agenda struct {
	files []*availability.File
	// remaining covers every wanted file, whether or not it has a turn.
	remaining remaining
	// crowded is set if some files have no turn, and redeal is then when to deal again.
	crowded bool
	redeal  time.Time
}

// reviewAgenda brings the agenda up to date.
func (t *Table) reviewAgenda(now time.Time) {
	a := &t.agenda
	if a.crowded && now.Before(a.redeal) {
		a.files = slices.DeleteFunc(a.files, func(f *availability.File) bool {
			return t.cfg.Tracker.File(f.Key) != f || !t.cfg.Tracker.IsWanted(f.Key)
		})
		return
	}
	wanted := t.cfg.Tracker.Wanted()
	maps.DeleteFunc(t.watches, func(key source.Key, _ *watch) bool { return !t.cfg.Tracker.IsWanted(key) })
	*a = agenda{files: wanted, remaining: remainingOf(wanted), crowded: len(wanted) > maxPlanned}
	if a.crowded {
		a.files = t.dealTurns(now, wanted)
		a.redeal = now.Add(max(redealPause, time.Duration(len(wanted))*redealPerFile))
	}
}

// applicant is a file that would like a turn.
type applicant struct {
	file    *availability.File
	watch   *watch
	release uint64
	// waited is lowest for a file whose turn is still running, and next for the one whose last turn was longest ago.
	waited int64
}

// dealTurns returns the files that have leases, and maxPlanned others. Every release gets one of those before any gets
// a second, so a small pull never waits behind large ones.
func (t *Table) dealTurns(now time.Time, wanted []*availability.File) (files []*availability.File) {
	const running, neverHadOne = -1, 0
	applicants := make([]applicant, 0, len(wanted))
	for _, f := range wanted {
		w, tally := t.watch(f.Key), f.Tally()
		switch {
		case len(t.leasesOf[f.Key]) > 0:
			files = append(files, f)
		case len(tally.Wanters) == 0:
			w.unreplicated = unreplicated{}
		default:
			a := applicant{f, w, t.agenda.remaining.leadWant(tally.Wants).Release, neverHadOne}
			if now.Sub(w.turnBegan) < turnLength && !tally.Once.All() {
				a.waited = running
			} else if !w.turnBegan.IsZero() {
				a.waited = w.turnBegan.UnixNano()
			}
			applicants = append(applicants, a)
		}
	}
	slices.SortStableFunc(applicants, func(a, b applicant) int { return cmp.Compare(a.waited, b.waited) })
	byPlace := make([][]applicant, maxPlanned)
	places := map[uint64]int{}
	for _, a := range applicants {
		if place := places[a.release]; place < maxPlanned {
			byPlace[place] = append(byPlace[place], a)
			places[a.release]++
		}
	}
	chosen := slices.Concat(byPlace...)
	for _, a := range chosen[:min(len(chosen), maxPlanned)] {
		if a.waited != running {
			a.watch.turnBegan = now
		}
		files = append(files, a.file)
	}
	return files
}
