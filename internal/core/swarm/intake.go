package swarm

import "time"

// intake is how fast pieces come in while the node is waiting for some.
//
// A node behind a slow link waits long for every piece, so its last few can crawl
// for seconds before they look late. That its link has gone nearly idle shows at once.
type intake struct {
	bytes         int64 // since measured
	measured      time.Time
	waiting       bool    // requests were outstanding when it was measured
	recent, usual float64 // bytes a second
}

func (in *intake) measure(now time.Time, waiting bool) {
	if elapsed := now.Sub(in.measured); in.waiting && waiting && elapsed > 0 {
		rate := float64(in.bytes) / elapsed.Seconds()
		in.recent, in.usual = smooth(in.recent, rate, 2), smooth(in.usual, rate, 32)
	} else {
		in.recent = in.usual
	}
	in.bytes, in.measured, in.waiting = 0, now, waiting
}

// ebbed reports whether the node's link has room to spare.
func (in *intake) ebbed() bool { return in.recent < in.usual/3 }
