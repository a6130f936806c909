package swarm

import "time"

// lull is how long a link may owe pieces and send nothing before it counts as stuck.
//
// On thin, full links TCP often leaves a healthy one silent for seconds, and asking
// twice only fills them further. So the lull grows with each stuck link that delivers
// after all, and shrinks with each piece that comes in time. It settles where about
// one request in forty is a false alarm.
type lull struct{ extra time.Duration }

func (l *lull) length() time.Duration { return stuckAfter + l.extra }

func (l *lull) grow() { l.extra = min(l.length()*3/2, dropAfter/2) - stuckAfter }

func (l *lull) shrink() { l.extra = max(0, l.extra-l.length()/100) }
