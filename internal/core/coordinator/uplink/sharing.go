package uplink

import "time"

const (
	// A window of measurement lasts at least minWindow. It goes on until windowPieces have come, so that one more or
	// less hardly matters, but no longer than maxWindow.
	minWindow    = time.Second
	maxWindow    = 5 * time.Second
	windowPieces = 16
	// judgedWindows is how many windows are averaged before imports are paused.
	judgedWindows = 3
	// importPause is how long they then stay paused, before they get another try.
	importPause = 5 * time.Minute
	// minShare is how much of the total imports must bring, and how much the origin must have lost, to stand
	// out from noise.
	minShare = 0.15
	// minGain is by how much imports must raise the total to be worth the crowding.
	minGain = 1.1
	// doubtfulGain stands in for minGain until the first pause. Before that, the origin may have had the link to itself
	// only while its own connections were starting.
	doubtfulGain = 1.35
)

// Intake counts the bytes that have entered a site, as they are after decoding.
type Intake struct{ Origin, Imported int64 }

// rates are those of one window, in bytes a second.
type rates struct{ origin, total float64 }

// Sharing detects that imports from other sites only take bandwidth away from the origin, as happens where one link
// carries both. Imports then gain nothing, and their distant connections lose to the near ones and stall.
//
// The sign of it is a total rate that is no higher than the origin has delivered by itself. A hub that has slowed down
// looks the same, so imports are paused as a test, and stay paused only while the origin makes up for them.
type Sharing struct {
	began time.Time // of this window; zero if none is open
	start Intake
	// best is the highest rate that the origin has kept up for several windows.
	best float64
	// measured is set once a pause has shown what the origin delivers by itself.
	measured bool
	recent   []rates

	pausedUntil time.Time
	// owed is the rate that the origin has to deliver during the pause, and missed counts the windows in a
	// row without it.
	owed   float64
	missed int
}

// Paused reports whether imports should leave to the origin whatever it can bring.
func (s *Sharing) Paused(now time.Time) bool { return now.Before(s.pausedUntil) }

// Idle says that the origin link has no work waiting, so that its rate means nothing.
func (s *Sharing) Idle() {
	s.began = time.Time{}
	s.recent = nil
}

// Due reports whether Observe has any use for a count now.
func (s *Sharing) Due(now time.Time) bool { return now.Sub(s.began) >= minWindow }

// Observe takes the site's count, while the origin link has work waiting.
func (s *Sharing) Observe(now time.Time, count Intake, pieceLength int64) {
	origin := float64(count.Origin - s.start.Origin)
	total := origin + float64(count.Imported-s.start.Imported)
	elapsed := now.Sub(s.began)
	if elapsed < maxWindow && total < float64(windowPieces*pieceLength) {
		return
	}
	latest := rates{origin: origin / elapsed.Seconds(), total: total / elapsed.Seconds()}
	switch {
	case s.began.IsZero():
	case s.Paused(now):
		s.judgePause(latest)
	default:
		s.judgeImports(now, latest)
	}
	s.began = now
	s.start = count
}

func (s *Sharing) judgeImports(now time.Time, latest rates) {
	s.recent = append(s.recent[max(0, len(s.recent)-judgedWindows+1):], latest)
	var mean rates
	for _, r := range s.recent {
		mean.origin += r.origin / float64(len(s.recent))
		mean.total += r.total / float64(len(s.recent))
	}
	if len(s.recent) > 1 { // Members report pieces in batches, so a single window can be far too high.
		s.best = max(s.best, mean.origin)
	}
	if first := s.recent[0]; len(s.recent) < judgedWindows || first.origin >= (1-minShare)*first.total {
		return // The imports have not been at work for long enough.
	}
	gain := doubtfulGain
	if s.measured {
		gain = minGain
	}
	if mean.total < gain*s.best && mean.origin < (1-minShare)*min(s.best, mean.total) {
		s.pausedUntil = now.Add(importPause)
		s.owed = mean.total / minGain
		s.recent = nil
		s.missed = 0
	}
}

// judgePause goes by the total, since the imports that were under way take a while to end.
func (s *Sharing) judgePause(latest rates) {
	if latest.total >= s.owed {
		s.missed = 0
		return
	}
	s.missed++
	if s.missed == 2 { // One window may be chance.
		s.pausedUntil = time.Time{}
		s.best = latest.total
		s.measured = true
	}
}
