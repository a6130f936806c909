package hub

import (
	"context"
	"sync"
	"time"
)

const (
	// A chunk is what a response sends at once: about chunkTime of its rate.
	chunkTime = 2 * time.Millisecond
	minChunk  = 4 << 10
	maxChunk  = 256 << 10

	// credit is how long a caller may keep a response waiting without the link
	// going idle, as a router's queue would bridge it.
	credit = 4 * time.Millisecond
	// maxLag bounds how much of its own lateness the hub makes up for.
	maxLag = 250 * time.Millisecond
)

// A link is a site's origin link. Chunks cross it one after another in the
// order in which they ask, which shares it evenly between responses.
type link struct {
	mu   sync.Mutex
	free time.Time // when the last chunk booked will have crossed
}

// book returns when a chunk that is ready at the given time will have crossed.
func (l *link) book(ready time.Time, crossing time.Duration) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = later(l.free, ready).Add(crossing)
	return l.free
}

// A pacer times the chunks of one response.
//
// It keeps to the schedule of an ideal link rather than to the wall clock. When
// the hub wakes late, as it does on a machine that runs a thousand nodes, it
// catches up; when the caller is late, the time is lost, as on a real link. A
// token bucket cannot tell the two apart: a small burst would make the link
// slower than stated, and a large one would forgive an idle fetcher.
type pacer struct {
	link           *link
	connectionRate int64
	// ready is when the next chunk could start, had the hub never been late.
	ready time.Time
	// earliest is the start of the response: no chunk is booked before it.
	earliest time.Time
	// turn is when the cap on the connection admits the next chunk.
	turn time.Time
}

// restart forgets the past, for a response that begins or ends a stall.
func (p *pacer) restart() {
	p.earliest = time.Now()
	p.ready = p.earliest
}

// chunk returns how much to send at once at the given rate of the link.
func (p *pacer) chunk(rate int64) int64 {
	size := int64(maxChunk)
	for _, r := range []int64{rate, p.connectionRate} {
		if r > 0 {
			size = min(size, r/int64(time.Second/chunkTime))
		}
	}
	return max(size, minChunk)
}

// wait returns once n bytes would have crossed the link, or false if the caller
// leaves first.
func (p *pacer) wait(ctx context.Context, n, rate int64) bool {
	p.ready = later(p.ready, time.Now().Add(-maxLag))
	start := later(p.earliest, p.ready.Add(-credit))
	if p.connectionRate > 0 {
		start = later(start, p.turn)
		p.turn = start.Add(crossing(n, p.connectionRate))
		// Booking ahead would hold the link idle for everybody else.
		if !sleepUntil(ctx, start) {
			return false
		}
	}
	if rate > 0 {
		start = p.link.book(start, crossing(n, rate))
	}
	p.ready = later(p.ready, start)
	return sleepUntil(ctx, start)
}

// blocked accounts for the time that the caller took to accept a chunk.
func (p *pacer) blocked(d time.Duration) { p.ready = p.ready.Add(d) }

func crossing(n, rate int64) time.Duration { return time.Duration(n * int64(time.Second) / rate) }

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// sleepUntil reports whether the time came before the context ended.
func sleepUntil(ctx context.Context, t time.Time) bool {
	if d := time.Until(t); d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
