package transport

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// slicesPerSecond is how many slices each second's bytes are divided into. Links take slices in turn, so even with
	// 128 peers each gets some data twice a second. If they took whole frames in turn, peers would wait long enough to
	// think that the node had stalled.
	slicesPerSecond = 256
	// burstSlices is how many slices may go at once, to catch up after a timer has fired late.
	burstSlices = 8
)

// throttle shares a rate in one direction between links. A nil throttle sets no limit.
type throttle struct {
	limiter *rate.Limiter
	slice   int
	waited  *atomic.Int64 // nanoseconds, summed over links
}

func newThrottle(bytesPerSecond int64, waited *atomic.Int64) *throttle {
	if bytesPerSecond <= 0 {
		return nil
	}
	slice := int(min(max(bytesPerSecond/slicesPerSecond, 1), 1<<30/burstSlices))
	return &throttle{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), burstSlices*slice), slice: slice, waited: waited}
}

// take waits until the rate allows one slice of at most the given bytes, and returns the slice's length.
func (t *throttle) take(ctx context.Context, bytes int) (int, error) {
	if t == nil {
		return bytes, nil
	}
	n, began := min(bytes, t.slice), time.Now()
	err := t.limiter.WaitN(ctx, n)
	t.waited.Add(int64(time.Since(began)))
	return n, err
}

func (t *throttle) write(ctx context.Context, w io.Writer, p []byte) error {
	for len(p) > 0 {
		n, err := t.take(ctx, len(p))
		if err != nil {
			return err
		}
		if _, err := w.Write(p[:n]); err != nil {
			return err
		}
		p = p[n:]
	}
	return nil
}

// AwaitDownload counts bytes that came from outside the transport against Config.DownloadRate.
// It returns when the rate allows for them, or ctx ends.
func (t *Transport) AwaitDownload(ctx context.Context, bytes int) {
	for bytes > 0 {
		n, err := t.downloadLimit.Load().take(ctx, bytes)
		if err != nil {
			return
		}
		bytes -= n
	}
}

// UploadWait returns how long uploads have waited for Config.UploadRate, summed over links.
func (t *Transport) UploadWait() time.Duration { return time.Duration(t.uploadWait.Load()) }

// SetRates replaces Config.UploadRate and Config.DownloadRate, from each link's next frame on.
func (t *Transport) SetRates(upload, download int64) {
	t.uploadLimit.Store(newThrottle(upload, &t.uploadWait))
	t.downloadLimit.Store(newThrottle(download, new(atomic.Int64)))
}
