package lookup

import (
	"slices"
	"time"
)

// Every member of a hub is sent a Correction for each new answer. In a site of thousands, a hundred names that are looked up together
// would keep the coordinator busy for so long that it would be replaced. So corrections have a bounded rate. The askers never wait
// for theirs, and meanwhile the broker's own history outranks what the others remember.

const (
	// correctionCost is the time that each message books, and correctionBurst how far ahead time may be booked.
	correctionCost  = 100 * time.Microsecond
	correctionBurst = 400 * time.Millisecond
)

// corrector has the observations that some members have yet to be told of.
type corrector struct {
	waiting []correctionDue // oldest first, and at most one for each observation
	booked  time.Time
}

// correctionDue is an observation, as it will be when its turn comes, for the members after the first so many arrivals.
type correctionDue struct {
	*observation
	skip int
}

// correct tells the members, but for the first so many arrivals, what a hub has just said in answer to a question.
func (b *Broker) correct(now time.Time, q *query, news *observation, skip int) {
	a := &b.corrector
	if i := slices.IndexFunc(a.waiting, func(due correctionDue) bool { return due.observation == news }); i >= 0 {
		a.waiting[i].skip = min(a.waiting[i].skip, skip)
	} else if skip < b.hubs.arrivals {
		a.waiting = append(a.waiting[max(len(a.waiting)+1-maxQuestions, 0):], correctionDue{news, skip})
	}
	b.sendCorrections(now)
	if slices.ContainsFunc(a.waiting, func(due correctionDue) bool { return due.observation == news }) {
		correction := new(news.Correction)
		for _, member := range q.waiting {
			b.site.Send(member, correction)
		}
	}
}

// sendCorrections sends as many of the waiting corrections as the rate allows.
func (b *Broker) sendCorrections(now time.Time) {
	a := &b.corrector
	if a.booked.Before(now) {
		a.booked = now
	}
	for ; len(a.waiting) > 0 && a.booked.Sub(now) < correctionBurst; a.waiting = a.waiting[1:] {
		due := a.waiting[0]
		correction := new(due.Correction)
		for _, member := range b.hubs.users(due.hub, due.skip) {
			b.site.Send(member, correction)
			a.booked = a.booked.Add(correctionCost)
		}
	}
}
