package swarm

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Waking a neighbour for a message costs more CPU than hashing a small piece, so Have messages are sent in batches. A
// delay matters only if it makes the download end later. So the pause between batches is 1/newsShare of the time that
// the download has taken, and there is none once the file is nearly complete.
const (
	newsShare    = 100
	maxNewsPause = 100 * time.Millisecond
	// Under a plan children are told at once, and the other neighbours need to know little until the plan ends.
	plannedNewsPause = time.Second
)

// sendHaves announces newly gained pieces to the neighbours. If it is too soon for that, it returns when to try again.
func (s *Swarm) sendHaves() (due time.Time) {
	pause := plannedNewsPause
	news := false
	for _, f := range s.order {
		if f.news {
			pause = min(pause, f.newsPause(s.now))
			news = true
		}
	}
	if !news {
		return time.Time{}
	}
	due = s.told.Add(pause)
	if s.now.Before(due) {
		return due
	}
	s.told = s.now
	for _, f := range s.order {
		for _, v := range f.views {
			if f.news && v.needsNews() {
				v.tell()
			}
		}
		f.news = false
	}
	return time.Time{}
}

// nearlyWhole reports whether so few pieces are lacking that every delay counts.
func (f *file) nearlyWhole() bool {
	const lastPieces = 16
	return f.held.Len()-f.held.Count() <= lastPieces
}

func (f *file) newsPause(now time.Time) time.Duration {
	if f.route() != nil {
		return plannedNewsPause
	}
	if f.nearlyWhole() {
		return 0
	}
	return min(now.Sub(f.began)/newsShare, maxNewsPause)
}

// needsNews reports whether the neighbour lacks any of the pieces that it has not been told about. If not, those pieces
// can wait to be announced with the next request to it.
func (v *view) needsNews() bool {
	for _, piece := range v.unannounced[v.checked:] {
		if v.has == nil || (v.wants && !v.has.Test(uint(piece))) {
			return true
		}
	}
	v.checked = len(v.unannounced)
	return false
}

func (v *view) tell() {
	if len(v.unannounced) > 0 {
		v.neighbour.link.Send(&wire.Have{Key: v.file.key, Pieces: v.unannounced})
	}
	v.unannounced = nil
	v.checked = 0
}
