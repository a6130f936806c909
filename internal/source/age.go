package source

import "time"

// Elapsed returns the time from one reading of this process's clock to another, pauses included. The monotonic clock
// stands still while a machine is suspended and the wall clock can be set back, so the longer of their two spans counts.
func Elapsed(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}
