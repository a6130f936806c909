package transport

import (
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A sender cannot see that a receiver's port is full: many senders share it, and what one is asked for fits in its
// socket. The receiver can. A frame is written in one call, so the time from its header to its last byte is the
// network's alone, however slow either end's processor is. See journal/when-to-code.md.

const (
	// receptionWindow is how long one sample lasts.
	receptionWindow = 100 * time.Millisecond
	// fullShare is the share of a sample that must be spent in the midst of frames, for the network to have been the limit.
	fullShare = 0.75
	// fullSamples is how many such samples in a row show that. One pause of the process looks like a single one.
	fullSamples = 3
	// fullFor is how long that verdict lasts. Coding empties the port, and so would otherwise prevent a second look.
	fullFor = time.Minute
)

// receptionGauge measures the frames that come from inside the site, or from all other sites. It is safe for concurrent use.
type receptionGauge struct {
	mu sync.Mutex // guards what follows
	// The sample under way has the frames that ended from began to last.
	began, last time.Time
	bytes       int
	// waited is the time that links spent in the midst of them, and worked the time that they spent decoding.
	waited, worked time.Duration
	// limited counts the samples in a row that the network has limited, and fastest is their highest rate.
	limited int
	fastest float64
	// rate is what fastest was when the port was last found full, or that of any faster sample since.
	rate float64
	full time.Time

	decoding cost
}

// received counts the body of a frame, which took from began until now to arrive.
func (g *receptionGauge) received(bytes int, began, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if began.Sub(g.last) > receptionWindow {
		g.beginSample(began)
		g.limited, g.fastest = 0, 0
	}
	g.last, g.bytes, g.waited = now, g.bytes+bytes, g.waited+now.Sub(began)
	elapsed := now.Sub(g.began)
	if elapsed < receptionWindow {
		return
	}
	rate := float64(g.bytes) / elapsed.Seconds()
	g.rate, g.fastest, g.limited = max(g.rate, rate), max(g.fastest, rate), g.limited+1
	// On a machine that is short of CPU, the mere reads of many links add up to a whole sample.
	if g.waited.Seconds() < fullShare*elapsed.Seconds() || g.waited < g.worked {
		g.limited, g.fastest = 0, 0
	} else if g.limited == fullSamples {
		g.rate, g.full, g.limited, g.fastest = g.fastest, now, 0, 0
	}
	g.beginSample(now)
}

func (g *receptionGauge) beginSample(now time.Time) {
	g.began, g.bytes, g.waited, g.worked = now, 0, 0, 0
}

// decoded counts a frame that took from began until now to decode to so many bytes.
func (g *receptionGauge) decoded(bytes int, began, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.worked += now.Sub(began)
	g.decoding.observe(bytes, began, now)
}

func (g *receptionGauge) read(now time.Time) wire.Reception {
	g.mu.Lock()
	defer g.mu.Unlock()
	return wire.Reception{Rate: int64(g.rate), Full: now.Sub(g.full) < fullFor, Decoding: int64(g.decoding.perByte(now) * wire.DecodingUnit)}
}

// Reception returns what the peer of one of this transport's links should know, to choose how to code.
func Reception(from wire.Link) wire.Reception {
	if l, ok := from.(*link); ok {
		return l.reception().read(time.Now())
	}
	return wire.Reception{}
}

func (l *link) reception() *receptionGauge {
	if l.inSite() {
		return &l.transport.siteReception
	}
	return &l.transport.remoteReception
}

// fillTimed is fill for the body of a data frame or a coded one.
func (r *reader) fillTimed(body []byte) error {
	began := time.Now()
	err := r.fill(body)
	if err == nil {
		r.link.reception().received(len(body), began, time.Now())
	}
	return err
}
