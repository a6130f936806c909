// Package meter counts what a node's users feel: how their lookups and pulls end, how long those take, and what the origin
// answers. It affects no decision, and names no release.
package meter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Kind is something that a user waits for.
type Kind string

// The kinds of wait. A request to the endpoint is the pull of one file.
const (
	Lookup Kind = "lookup"
	Pull   Kind = "pull"
)

// Result is how a wait ended.
type Result string

// The results.
const (
	OK          Result = "ok"
	Remembered  Result = "remembered" // A lookup was answered from memory, because the origin is failing.
	NotFound    Result = "not_found"
	Denied      Result = "denied"
	NoSpace     Result = "no_space"
	Unavailable Result = "unavailable"
	Abandoned   Result = "abandoned" // The caller left, or its own time ran out.
	Failed      Result = "failed"
)

var (
	results = []Result{OK, Remembered, NotFound, Denied, NoSpace, Unavailable, Abandoned, Failed}
	// usualStatuses are shown from the start, as all results are. Prometheus sees no increase in a series that begins at one.
	usualStatuses = []int{0, 200, 206, 302, 307, 401, 402, 403, 404, 429, 500, 502, 503, 504}
	seconds       = []float64{0.1, 0.3, 1, 3, 10, 30, 100, 300, 1000, 3000, 10000}
)

// ResultOf classifies the error with which a wait ended, or nil.
func ResultOf(err error) Result {
	if err == nil {
		return OK
	} else if errors.Is(err, context.Canceled) {
		return Abandoned
	}
	switch errcode.From(err).Kind {
	case errcode.RepoNotFound, errcode.RevisionNotFound, errcode.FileNotFound:
		return NotFound
	case errcode.Denied:
		return Denied
	case errcode.NoSpace:
		return NoSpace
	case errcode.Unavailable, errcode.Throttled:
		return Unavailable
	default:
		return Failed
	}
}

// Meter is safe for concurrent use.
type Meter struct {
	waits    map[Kind]*waits
	statuses *metrics.Set
}

// waits are those of one kind.
type waits struct {
	ended, took *metrics.Set

	mu    sync.Mutex
	began map[*time.Time]struct{}
}

// New returns a meter with every count at zero.
func New() *Meter {
	m := &Meter{waits: map[Kind]*waits{}, statuses: metrics.NewSet()}
	for _, kind := range []Kind{Lookup, Pull} {
		m.waits[kind] = &waits{ended: metrics.NewSet(), took: metrics.NewSet(), began: map[*time.Time]struct{}{}}
		m.durations(kind)
		for _, result := range results {
			m.ended(kind, result)
		}
	}
	for _, status := range usualStatuses {
		m.answers(status)
	}
	return m
}

// Begin starts a wait. Only the first call of end counts.
func (m *Meter) Begin(kind Kind) (end func(Result)) {
	w, began := m.waits[kind], new(time.Now())
	w.mu.Lock()
	defer w.mu.Unlock()
	w.began[began] = struct{}{}
	return func(result Result) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if _, open := w.began[began]; open {
			delete(w.began, began)
			m.ended(kind, result).Inc()
			m.durations(kind).UpdateDuration(*began)
		}
	}
}

// Answered counts the status of an origin's answer. Zero stands for a request that got none.
func (m *Meter) Answered(status int) { m.answers(status).Inc() }

func (m *Meter) ended(kind Kind, result Result) *metrics.Counter {
	return m.waits[kind].ended.GetOrCreateCounter(fmt.Sprintf("kettle_%ss_total{result=%q}", kind, result))
}

func (m *Meter) durations(kind Kind) *metrics.PrometheusHistogram {
	return m.waits[kind].took.GetOrCreatePrometheusHistogramExt(fmt.Sprintf("kettle_%s_seconds", kind), seconds)
}

func (m *Meter) answers(status int) *metrics.Counter {
	code := "none"
	if status != 0 {
		code = strconv.Itoa(status)
	}
	return m.statuses.GetOrCreateCounter(fmt.Sprintf("kettle_origin_responses_total{code=%q}", code))
}

// WritePrometheus writes the metrics in Prometheus's text format.
func (m *Meter) WritePrometheus(w io.Writer) {
	describe := func(kind, name, help string) {
		_, _ = fmt.Fprintf(w, "# HELP %s %s\n# TYPE %[1]s %[3]s\n", name, help, kind)
	}
	for _, kind := range []Kind{Lookup, Pull} {
		name, waits := "kettle_"+string(kind), m.waits[kind]
		count, longest := waits.open()
		describe("gauge", name+"s_waiting", "How many are under way.")
		metrics.WriteGaugeUint64(w, name+"s_waiting", uint64(count))
		describe("gauge", name+"_longest_wait_seconds", "How long the oldest that is under way has taken.")
		metrics.WriteGaugeFloat64(w, name+"_longest_wait_seconds", longest.Seconds())
		describe("counter", name+"s_total", "How many have ended, by result.")
		waits.ended.WritePrometheus(w)
		describe("histogram", name+"_seconds", "How long they took, whatever the result.")
		waits.took.WritePrometheus(w)
	}
	describe("counter", "kettle_origin_responses_total", "The node's requests to origins, by the status of the answer.")
	m.statuses.WritePrometheus(w)
}

func (w *waits) open() (count int, longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for began := range w.began {
		longest = max(longest, time.Since(*began))
	}
	return len(w.began), longest
}
