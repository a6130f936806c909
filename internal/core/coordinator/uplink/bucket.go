package uplink

import (
	"math"
	"time"
)

const (
	// burst is how far a route may run ahead of its rate.
	burst = 200 * time.Millisecond
	// catchUp is how much of a delay it may make up for.
	catchUp = time.Second
)

// Bucket is a token bucket that limits a link to a rate. It delays new leases, and never slows one that is under way.
// So the limit holds for the whole site, and does not make any lease look late. A lease may take more than the bucket
// holds, and later leases then wait until that is repaid.
type Bucket struct {
	// Rate is in bytes a second. Zero means no limit.
	Rate int64
	// Working is set while the link has leases, or leases wait for it. What it does not use meanwhile is kept for a while. Otherwise
	// every slow lease, and every delay of a busy coordinator, would be lost to a link that is no faster than Rate.
	Working bool

	tokens   float64 // bytes, at most depth's worth
	drawn    float64 // bytes from Draw that have yet to be earned
	refilled time.Time
}

// SetRate changes the limit. A debt is forgiven, because it was run up under another limit or none, and repaying it at
// the new rate could take hours.
func (b *Bucket) SetRate(rate int64) {
	if rate != b.Rate {
		b.Rate, b.tokens, b.drawn = rate, 0, 0
	}
}

// Refill adds what has been earned since the last call.
func (b *Bucket) Refill(now time.Time) {
	gap, share := now.Sub(b.refilled), b.drawShare()
	earned := float64(b.Rate) * min(gap, b.depth()).Seconds()
	b.add(earned - min(b.drawn, share*earned))
	b.drawn = max(0, b.drawn-share*float64(b.Rate)*gap.Seconds())
	b.refilled = now
}

// drawShare returns how much of the rate goes to draws, however many they are. They leave half to leases that need it.
func (b *Bucket) drawShare() float64 {
	if b.tokens <= 0 {
		return 0.5
	}
	return 1
}

// Draw counts bytes that were read outside any lease, and returns about how long it takes to earn the earlier ones.
func (b *Bucket) Draw(now time.Time, bytes int64) (wait time.Duration) {
	if b.Rate == 0 {
		return 0
	}
	b.Refill(now)
	wait = time.Duration(b.drawn / float64(b.Rate) * float64(time.Second))
	if b.tokens < 0 { // Leases are being repaid too.
		wait *= 2
	}
	b.drawn += float64(bytes)
	return wait
}

// Pieces returns how many pieces of some length a lease may have now.
func (b *Bucket) Pieces(length int64) int {
	if b.Rate == 0 {
		return math.MaxInt
	}
	return max(1, int(b.tokens)/int(length))
}

// Empty reports whether the next lease has to wait.
func (b *Bucket) Empty() bool { return b.Rate > 0 && b.tokens <= 0 }

// Take counts the bytes of a lease.
func (b *Bucket) Take(bytes int64) { b.add(-float64(bytes)) }

// Reserve takes some bytes now, and returns how long it is until all that was taken before them has been repaid.
func (b *Bucket) Reserve(now time.Time, bytes int64) (wait time.Duration) {
	if b.Refill(now); b.Empty() {
		wait = time.Duration(-b.tokens / float64(b.Rate) * float64(time.Second))
	}
	b.Take(bytes)
	return wait
}

// Refund returns the bytes of a lease that were not transferred.
func (b *Bucket) Refund(bytes int64) { b.add(float64(bytes)) }

func (b *Bucket) add(bytes float64) {
	b.tokens = min(b.tokens+bytes, float64(b.Rate)*b.depth().Seconds())
}

func (b *Bucket) depth() time.Duration {
	if b.Working {
		return catchUp
	}
	return burst
}
