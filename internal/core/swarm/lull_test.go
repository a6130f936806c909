package swarm

import (
	"testing"
	"time"
)

func TestTheLullFollowsTheFalseAlarms(t *testing.T) {
	r := newRig(2000, 0, 1)
	link := r.meet(1, r.run(0, 2000))
	// noticed returns how long the link must be silent to count as stuck, and ends the silence.
	noticed := func() time.Duration {
		began := r.now
		for !r.starved() {
			r.pass(time.Millisecond, nil)
		}
		silence := r.now.Sub(began)
		link.Bytes++
		r.pass(time.Millisecond, nil)
		return silence
	}
	first, last := noticed(), time.Duration(0)
	for range 10 {
		last = noticed()
	}
	if first > 2*stuckAfter || last < 4*stuckAfter || last >= dropAfter {
		t.Errorf("a link is stuck after %v at first, and after %v once it has often started again", first, last)
	}
	for delivered := 0; delivered < 200; r.Flush() {
		delivered += len(r.answer(link, Stored))
	}
	if again := noticed(); again > first {
		t.Errorf("after 200 prompt pieces a link is stuck after %v, and it was %v at first", again, first)
	}
}
