package hub

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// The ledger holds every response from the moment that its request arrives, so
// a reading in mid-run includes those still under way.
type ledger struct {
	mu        sync.Mutex // guards what follows, and the responses themselves
	epoch     time.Time
	responses []*history.Response
	accounts  map[string]*account
	sent      int64
	holds     []*hold
}

// An account is one site's totals.
type account struct {
	Counters
	steps []int64
}

// Counters are one site's totals so far.
type Counters struct {
	// Bytes counts file content, abandoned responses included.
	Bytes int64 `json:"bytes"`
	// Files divides Bytes by the SHA-256 of the file.
	Files    map[string]int64      `json:"files"`
	Requests map[history.Class]int `json:"requests"`
}

func (l *ledger) account(site string) *account {
	if l.accounts == nil {
		l.accounts = map[string]*account{}
	}
	if l.accounts[site] == nil {
		l.accounts[site] = &account{Counters: Counters{Files: map[string]int64{}, Requests: map[history.Class]int{}}}
	}
	return l.accounts[site]
}

func (l *ledger) begin(r history.Response) *history.Response {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.Start = time.Since(l.epoch)
	r.End = r.Start
	l.responses = append(l.responses, &r)
	l.account(r.Site).Requests[r.Class]++
	return &r
}

// amend changes a response that has begun.
func (l *ledger) amend(r *history.Response, change func(*history.Response)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(r)
	r.End = time.Since(l.epoch)
}

// count adds file bytes to a response. A negative count takes some back.
func (l *ledger) count(r *history.Response, n int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n > 0 { // what is taken back leaves the step that it was added to
		r.End = time.Since(l.epoch)
	}
	r.Sent += n
	l.sent += n
	a := l.account(r.Site)
	a.Bytes += n
	a.Files[r.File] += n
	step := int(max(0, r.End) / history.LinkStep)
	a.steps = append(a.steps, make([]int64, max(0, step+1-len(a.steps)))...)
	a.steps[step] += n
}

// Log returns every response so far, in the order of their requests.
func (h *Hub) Log() history.HubLog {
	l := &h.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	log := history.HubLog{Links: map[string][]int64{}}
	for _, r := range l.responses {
		log.Responses = append(log.Responses, *r)
	}
	for site, a := range l.accounts {
		log.Links[site] = slices.Clone(a.steps)
	}
	return log
}

// Counters returns a site's totals so far. It is cheap enough to poll.
func (h *Hub) Counters(site string) Counters {
	l := &h.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.account(site).Counters
	c.Files, c.Requests = maps.Clone(c.Files), maps.Clone(c.Requests)
	return c
}

// Sent returns the file bytes sent to a site so far.
func (h *Hub) Sent(site string) int64 { return h.Counters(site).Bytes }
