package uplink

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// FailingAfter is how many leases in a row must fail before a source is given only one at a time.
	FailingAfter = 3
	// DownAfter is how long it may fail before other sites are asked instead.
	DownAfter = 2 * time.Second
	// LongPause is the longest pause, at the source's request, that the site waits out before it asks other sites.
	LongPause  = 5 * DownAfter
	maxBackoff = 2 * time.Second
	// unrangedWait is how long a source that has begun to ignore Range is given to recover.
	unrangedWait = 30 * time.Second
)

// Health is how a source of pieces, the origin or another site, has behaved lately. The zero value is healthy.
type Health struct {
	// These describe the failures since the last delivery.
	failures int
	since    time.Time
	backoff  time.Duration
	problem  *errcode.Error

	// until is when the source may be given leases again. A successful lease does not bring that forward.
	until time.Time
	// silent is set by Silence, which may be well before any lease fails.
	silent bool
	// crawling is set if its last delivery kept stalling.
	crawling bool
	// unranged is when it last ignored the Range header while it was failing. The delivery of a whole file does not
	// clear this, since that needs no Range.
	unranged time.Time
	// unrangedSince is when it first ignored Range after the last range that it served.
	unrangedSince time.Time

	habits
}

// habits are what a delivery does not disprove.
type habits struct {
	// refusals grows with each request that the source turns away, up to maxRefusals, and falls with each that it serves.
	refusals int
	// longest is the longest wait for a first byte, in vain or not. It halves with each that is over sooner.
	longest time.Duration
}

const maxRefusals = 8

func (h *habits) record(ret wire.Return) {
	switch why := ret.Problem; {
	case ret.Bytes > 0:
		h.refusals, h.longest = max(h.refusals-1, 0), max(h.longest/2, min(ret.Latency, ret.Elapsed))
	case why == nil:
	case why.Answered || why.Kind == errcode.Throttled:
		h.refusals = min(h.refusals+1, maxRefusals)
	default:
		h.longest = max(h.longest, ret.Elapsed)
	}
}

// Stretch returns how many times as long as usual a lease should be. A server that limits requests gives more to those that ask for more.
func (h *habits) Stretch() int { return 1 << h.refusals }

// Patience returns how long the source may need to begin an answer.
func (h *habits) Patience() time.Duration { return 2 * h.longest }

// Record learns from how a lease ended.
func (h *Health) Record(now, granted time.Time, l wire.Lease, ret wire.Return) {
	h.record(ret)
	switch {
	case ret.Problem != nil:
		h.failed(now, granted, ret)
	case !h.unrangedSince.IsZero() && h.failures > 0 && granted.Before(h.since):
		// This response began before the source ignored Range. Taking it for a recovery would fill every slot with
		// another request, and each one that is ignored costs the file some of its slack.
	case ret.Bytes > 0 && l.Whole():
		*h = Health{habits: h.habits, until: h.until, crawling: ret.Crawled, unranged: h.unranged, unrangedSince: h.unrangedSince}
	case ret.Bytes > 0:
		*h = Health{habits: h.habits, until: h.until, crawling: ret.Crawled}
	}
}

func (h *Health) failed(now, granted time.Time, ret wire.Return) {
	if h.failures == 0 {
		h.since = granted
	}
	h.failures++
	h.problem = ret.Problem
	h.crawling = h.crawling || ret.Crawled
	if ret.Problem.Kind == errcode.Unranged && h.unrangedSince.IsZero() {
		h.unrangedSince = now
	}
	if ret.Problem.Kind == errcode.Unranged && h.Failing() {
		h.unranged = now
	}
	wait := ret.Problem.RetryAfter
	if h.Failing() && !now.Before(h.until) {
		// The backoff grows slowly, because the whole site waits for whatever is left of it when the outage ends.
		h.backoff = min(max(h.backoff*5/4, 100*time.Millisecond), maxBackoff)
		if ret.Problem.Kind == errcode.Unranged { // Unlike other failures, each try costs bytes.
			h.backoff = min(2*h.backoff, maxBackoff)
		}
		wait = max(wait, h.backoff)
	}
	if until := now.Add(wait); until.After(h.until) {
		h.until = until
	}
}

// Silence says that the source is out of reach, or that all its leases are overdue by DownAfter. It counts as silent
// until a lease delivers.
func (h *Health) Silence() { h.silent = true }

// Silent reports whether no lease has delivered since Silence was called.
func (h *Health) Silent() bool { return h.silent }

// Failing reports whether the source's last few leases all failed.
func (h *Health) Failing() bool { return h.failures >= FailingAfter }

// Wastes reports whether the source has ignored Range since it last delivered. Each such try costs a file some of its slack.
func (h *Health) Wastes() bool { return h.failures > 0 && !h.unrangedSince.IsZero() }

// Down reports whether the source cannot be counted on for some time to come.
func (h *Health) Down(now time.Time) bool {
	return h.silent || h.until.Sub(now) > LongPause || (h.Failing() && now.Sub(h.since) > DownAfter)
}

// Crawling reports whether the source delivers, but keeps stalling.
func (h *Health) Crawling() bool { return h.crawling }

// Allows reports whether the source may have another lease beside those running.
func (h *Health) Allows(now time.Time, running int) bool {
	return !now.Before(h.until) && (!h.Failing() || running == 0)
}

// Obstacle returns the error because of which the source gets few or no leases, or nil.
func (h *Health) Obstacle(now time.Time) *errcode.Error {
	if h.Failing() || now.Before(h.until) {
		return h.problem
	}
	return nil
}

// IgnoresRange reports whether the source has lately ignored Range, so that whole files must be requested. That
// expires, because whole files are slower to spread and cost more when a fetcher fails.
func (h *Health) IgnoresRange(now time.Time) bool { return now.Sub(h.unranged) < unrangedWait }

// Unrecovered reports whether the source has ignored Range for so long that the site should stop waiting for it to
// recover. The time is kept for the source and not for each file, so a release of many files waits only once.
func (h *Health) Unrecovered(now time.Time) bool {
	return !h.unrangedSince.IsZero() && now.Sub(h.unrangedSince) > unrangedWait
}
