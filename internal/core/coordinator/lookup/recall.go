package lookup

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// recallTimeout is how long members have to reply. Other sites, which ask their
// own members in turn, get twice that.
const recallTimeout = time.Second

// recall is a search of the nodes' memories for the newest listing.
type recall struct {
	question wire.Question
	pending  int
	replied  map[wire.Addr]bool
	everyone bool
	deadline time.Time
	newest   *source.Listing
	match    source.Match // of newest, if the question is an identifier
	done     func(now time.Time, l *source.Listing, everyone bool)
}

// Recall searches this site's memory on behalf of another site.
func (d *Desk) Recall(now time.Time, q wire.Question, reply func(*wire.Memory)) {
	if len(d.recalls) < maxQuestions {
		d.recall(now, q, false, func(_ time.Time, l *source.Listing, _ bool) {
			reply(&wire.Memory{Question: q, Listing: l})
		})
	}
}

func (d *Desk) recall(now time.Time, q wire.Question, remote bool, done func(time.Time, *source.Listing, bool)) {
	r := &recall{question: q, deadline: now.Add(recallTimeout), done: done, replied: map[wire.Addr]bool{}}
	if remote {
		r.deadline = r.deadline.Add(recallTimeout)
	}
	r.pending, r.everyone = d.site.Canvass(&wire.Recall{Question: q}, remote)
	d.recalls = append(d.recalls, r)
}

// Remembered takes one reply to a recall.
func (d *Desk) Remembered(now time.Time, from wire.Addr, m *wire.Memory) {
	counted := false
	for _, r := range d.recalls {
		if r.question != m.Question || r.replied[from] {
			continue
		}
		if m.Listing != nil {
			r.consider(m.Listing)
		}
		if !counted && r.pending > 0 {
			r.pending, r.replied[from], counted = r.pending-1, true, true
		}
	}
	d.tickRecalls(now)
}

func (r *recall) consider(l *source.Listing) {
	if id := r.question.Target.ID; !id.IsZero() {
		if match := l.Match(id); match > r.match {
			r.newest, r.match = l, match
		}
	} else if r.newest == nil || l.Taken.After(r.newest.Taken) {
		r.newest = l
	}
}

func (d *Desk) tickRecalls(now time.Time) {
	var over []*recall
	d.recalls = slices.DeleteFunc(d.recalls, func(r *recall) bool {
		// An identifier has only one meaning, so the first proof will do.
		if r.match == source.Proven || r.pending == 0 || now.After(r.deadline) {
			over = append(over, r)
			return true
		}
		return false
	})
	for _, r := range over {
		r.done(now, r.newest, r.everyone && r.pending == 0)
	}
}
