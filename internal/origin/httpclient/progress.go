package httpclient

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"time"
)

type progressKey struct{}

// WithProgress returns a context under which Lookup calls progress whenever the origin sends more of a listing, and a
// body does while it waits for the origin to confirm its version. The calls may come from several goroutines.
func WithProgress(ctx context.Context, progress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, progress)
}

// Progress calls the context's progress function, if it has one.
func Progress(ctx context.Context) {
	if progress, ok := ctx.Value(progressKey{}).(func()); ok {
		progress()
	}
}

// ReportProgress makes a response's body call the context's progress function, if it has one: at its first
// bytes, and after each progressStep. So one that only trickles is taken for stalled.
func ReportProgress(ctx context.Context, body io.Reader) io.Reader {
	if progress, ok := ctx.Value(progressKey{}).(func()); ok {
		return io.TeeReader(body, &progressWriter{progress: progress})
	}
	return body
}

const progressStep = 1 << 10

type progressWriter struct {
	progress func()
	due      int // bytes until the next call
}

func (w *progressWriter) Write(p []byte) (int, error) {
	if w.due -= len(p); w.due <= 0 {
		w.due = progressStep
		w.progress()
	}
	return len(p), nil
}

type requestsKey struct{}

// WithRequests returns a context under which sending is called just before each request. The calls may come from several
// goroutines.
func WithRequests(ctx context.Context, sending func()) context.Context {
	return context.WithValue(ctx, requestsKey{}, sending)
}

func noteRequest(ctx context.Context) {
	if sending, ok := ctx.Value(requestsKey{}).(func()); ok {
		sending()
	}
}

type clockKey struct{}

// WithClock returns a context under which ahead is told how far the clock of each server that answers is ahead of this
// machine's, as [OriginTime] reckons it. The calls may come from several goroutines.
func WithClock(ctx context.Context, ahead func(time.Duration)) context.Context {
	return context.WithValue(ctx, clockKey{}, ahead)
}

func noteClock(ctx context.Context, resp *http.Response) {
	// A cache that gives an age may repeat the old date, or give its own.
	if ahead, ok := ctx.Value(clockKey{}).(func(time.Duration)); ok && resp != nil && resp.Header.Get("Date") != "" {
		local := time.Now().Add(-Seconds(resp.Header.Get("Age")))
		ahead(slices.MinFunc([]time.Duration{OriginTime(resp.Header, local).Sub(local), time.Until(OriginTime(resp.Header, time.Now()))},
			func(a, b time.Duration) int { return cmp.Compare(a.Abs(), b.Abs()) }))
	}
}
