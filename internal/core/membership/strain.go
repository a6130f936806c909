package membership

import "time"

// A coordinator that is starved of processor time is paused again and again. Each long pause is a gap, and recovering from
// one takes a few round trips, so it would never get to grant a lease. Its successor would do no better if the whole site is
// starved. So it has its members report less often, which lengthens every timeout until its pauses fit in them.

const (
	// Two long pauses show starvation if the coordinator ran for less than strainGap between them.
	strainGap = time.Second
	// strainLife is how long the longer interval is kept after the last pause that needed it.
	strainLife = 5 * time.Second
	// maxStrainedInterval bounds the interval that starvation may ask for, as does Config.DeadAfter. A member refuses one of over a minute.
	maxStrainedInterval = time.Minute - maxUsualInterval
)

// strain is what a coordinator knows of its own starvation.
type strain struct {
	paused time.Time // when its last long pause ended
	// interval is the report interval that its pauses need, until a time.
	interval time.Duration
	until    time.Time
}

// notePause takes a pause of the coordinator's.
func (r *Roster) notePause(now time.Time, pause time.Duration) {
	s, usual := &r.strain, r.usualPulse()
	if pause <= silenceTimeout(usual)/2 {
		return
	}
	if now.Sub(s.paused) < strainGap || now.Before(s.until) {
		s.interval = max(s.leastInterval(now), min(pause, maxStrainedInterval, r.cfg.DeadAfter))
		s.until = now.Add(strainLife)
		// The members' timeouts follow only with their next heartbeats, so it takes steps.
		r.stretch = max(r.stretch, min(s.interval-usual, r.stretch+r.interval()/2))
	}
	s.paused = now
}

// leastInterval returns the least report interval that starvation calls for, or zero.
func (s *strain) leastInterval(now time.Time) time.Duration {
	if now.Before(s.until) {
		return s.interval
	}
	return 0
}
