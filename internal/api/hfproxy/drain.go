package hfproxy

import (
	"errors"
	"net/http"
	"sync"
	"time"
)

const (
	// restartPause is how long clients are told to stay away from a node that is stopping. It covers the rest of the
	// drain and the daemon's next start.
	restartPause = 15 * time.Second
	// quietTime is how long the port stays open after the last request from a Python client. Such a client asks for its
	// next file at once, and resumes a response that was cut after a second.
	quietTime = 2 * time.Second
)

// errStopping ends a request for a file when the node is about to stop.
var errStopping = errors.New("the node is stopping")

// traffic counts the requests that are under way, so that a stop can wait for them.
type traffic struct {
	// stopping is closed when the drain begins.
	stopping chan struct{}

	mu     sync.Mutex
	active map[*exchange]bool
	// python is when a Python client last left without having been told to stay away.
	python time.Time
}

func newTraffic() *traffic {
	return &traffic{stopping: make(chan struct{}), active: map[*exchange]bool{}}
}

func (t *traffic) enter(x *exchange) (leave func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.active[x] = true
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.active, x)
		if x.isPython() && !x.sentAway {
			t.python = time.Now()
		}
	}
}

// awaitQuiet waits until no request is under way and none is about to come, or for the limit.
func (t *traffic) awaitQuiet(limit time.Duration) {
	for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(pollPause) {
		t.mu.Lock()
		quiet := len(t.active) == 0 && time.Since(t.python) > quietTime
		t.mu.Unlock()
		if quiet {
			return
		}
	}
}

// cutAll ends the responses that are still being sent.
func (t *traffic) cutAll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for x := range t.active {
		x.cut.Store(true)
		_ = http.NewResponseController(x.w).SetWriteDeadline(time.Now())
	}
}

// Drain prepares the clients for a stop. Call it once, while the server and the node are still running.
//
// Python's huggingface_hub 1.x gives up on a download if its connection is refused, or closes before the headers. So
// every request for a file is told to come back after a pause. Responses that have begun get a few seconds to finish,
// and the port stays open for the requests that follow them.
func (m *Mirror) Drain() {
	close(m.traffic.stopping)
	m.traffic.awaitQuiet(m.timing.drain)
	m.traffic.cutAll()
	m.traffic.awaitQuiet(quietTime)
}

func (m *Mirror) isStopping() bool {
	select {
	case <-m.traffic.stopping:
		return true
	default:
		return false
	}
}

// sendAway tells the client to come back after a restart.
func (x *exchange) sendAway() refusal {
	x.sentAway = true
	x.set("Connection", "close")
	return x.askToWait(restartPause, "restart", "the Kettle node is stopping or restarting; try again soon")
}
