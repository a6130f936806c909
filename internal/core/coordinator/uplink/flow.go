package uplink

import (
	"math"
	"time"
)

// A Flow remembers about flowMemory of a link's time, and at least flowSamples leases.
const (
	flowMemory  = 2 * time.Second
	flowSamples = 8
)

// Flow measures what a link brings in all, however many leases share it. Each moment in which the link works is divided equally among
// the leases that are running. So the rate is known as soon as one lease is back, and a link that lacks work does not seem slow.
type Flow struct {
	bytes, seconds float64
	observed       time.Duration // in all
}

// Observe takes the bytes of a lease that has ended, and its part of the link's time.
func (f *Flow) Observe(bytes int64, part time.Duration) {
	kept := max(math.Exp(-part.Seconds()/flowMemory.Seconds()), 1-1.0/flowSamples)
	f.bytes = kept*f.bytes + float64(bytes)
	f.seconds = kept*f.seconds + part.Seconds()
	f.observed += part
}

// Settled reports whether the rate is of more than the link's first moments.
func (f *Flow) Settled() bool { return f.observed >= flowMemory }

// Rate returns the bytes a second, or zero if no lease has brought any.
func (f *Flow) Rate() float64 {
	if f.seconds == 0 {
		return 0
	}
	return f.bytes / f.seconds
}
