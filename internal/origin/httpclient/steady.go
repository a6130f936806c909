package httpclient

import (
	"io"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// A body has no deadline, since no length of time suits every size and link. It only has to keep coming.
const (
	// stallLimit is how long a body may bring nothing.
	stallLimit = 30 * time.Second
	// Each stride of it may take strideLimit, so that one that trickles ends too.
	stride      = 64 << 10
	strideLimit = 75 * time.Second
	// steadyBeat is the unit in which those times are counted. A pause of this process counts as one, however long.
	steadyBeat = time.Second
)

// steady is a body that is closed if it stalls or trickles.
type steady struct {
	body io.ReadCloser

	mu    sync.Mutex
	timer *time.Timer
	// waited is the time in this stride for which a Read has been seen to wait, and silent that since the last byte.
	waited, silent   time.Duration
	got              int // of this stride
	reading, stopped bool
	failure          error
}

// Steady returns a body whose Read fails if the origin stalls or trickles. It must be closed.
func Steady(body io.ReadCloser) io.ReadCloser {
	s := &steady{body: body}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(steadyBeat, s.beat)
	return s
}

func (s *steady) beat() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reading {
		s.waited += steadyBeat
		s.silent += steadyBeat
	}
	switch {
	case s.stopped:
	case s.silent < stallLimit && s.waited < strideLimit:
		s.timer.Reset(steadyBeat)
	default:
		s.failure = errcode.New(errcode.Unavailable,
			"the origin's answer has stalled, or only trickles; if this lasts, check the network and any proxy")
		_ = s.body.Close()
	}
}

func (s *steady) Read(p []byte) (int, error) {
	s.mu.Lock()
	s.reading = true
	s.mu.Unlock()
	n, err := s.body.Read(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reading = false; s.failure != nil {
		return 0, s.failure
	}
	if n > 0 {
		s.silent = 0
	}
	if s.got += n; s.got >= stride {
		s.got, s.waited = 0, 0
	}
	return n, err
}

func (s *steady) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopped = true
	s.timer.Stop()
	return s.body.Close()
}
