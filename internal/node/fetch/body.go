package fetch

import (
	"bytes"
	"context"
	"io"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	minPatience = 1500 * time.Millisecond
	maxPatience = 30 * time.Second
	// tinyPatience is longer than a node takes to notice that it is cut off from its peers. That takes longest on a
	// coordinator that can receive but not send, since reports keep arriving for a while.
	tinyPatience = 3 * time.Second
	// crowdedPatience is how long a response that is crowded out may be silent. Hanging up wastes what the origin has queued for it.
	// It outlasts four of TCP's timeouts in a row, and ends before a usual lease is late.
	crowdedPatience = 3200 * time.Millisecond
	// probePatience is how long a failed lease is held back to find out whether the link is down.
	probePatience = 500 * time.Millisecond
	// maxFruitless is how many times in a row a response may be resumed without bringing any bytes.
	maxFruitless = 2
	resumePause  = 50 * time.Millisecond
	// crawlStalls is the number of stalls in one lease at which the origin counts as crawling.
	crawlStalls = 3
	// drainTime is enough to read what a socket's buffers hold.
	drainTime = 100 * time.Millisecond
)

// patience is how long the origin may send nothing. It doubles with each stall,
// and settles at a few times the longest silence of responses that did finish.
type patience struct{ nanos atomic.Int64 }

func (p *patience) get() time.Duration { return max(time.Duration(p.nanos.Load()), minPatience) }

func (p *patience) set(d time.Duration) { p.nanos.Store(int64(min(d, maxPatience))) }

// body reads a range of a file. It resumes a broken response from the very next
// byte, so that a cut costs the origin nothing.
type body struct {
	fetcher *Fetcher
	job     Job
	ctx     context.Context // io.Reader has no room for it.

	server            string // see serverOf
	opened            time.Time
	cuts              int64         // the fetcher's, when it was opened
	latency           time.Duration // until the first byte
	offset, left      int64
	received          int64
	abandoned         int64 // what the origin may have sent of responses that were broken off
	stranded          int64 // what it may have sent into a link that went down, if no byte has come since
	fruitless, stalls int   // since the last byte
	allStalls         int
	crowded           bool // as crowdedOut said of the last response

	response *response // nil between responses
}

// response is one request, cancelled if it is silent for longer than limit.
type response struct {
	io.ReadCloser
	left       int64
	cancel     context.CancelFunc
	watchdog   watchdog
	limit      time.Duration
	longest    time.Duration
	answered   atomic.Bool // its headers have come
	asking     atomic.Bool // it waits for headers: its own, or those of a request that confirms its version
	confirming atomic.Bool // it waits for body.confirm
}

func (f *Fetcher) open(ctx context.Context, job Job, offset, length int64) *body {
	return &body{fetcher: f, job: job, ctx: ctx, server: serverOf(job.Location), opened: time.Now(), cuts: f.cuts.Load(), offset: offset, left: length}
}

// arrival is when some server last sent a byte.
type arrival struct {
	at     time.Time
	server string
}

// serverOf returns what is equal only for files that come from one place.
func serverOf(loc source.Location) string {
	if u, err := url.Parse(loc.URL); err == nil && u.Host != "" {
		return u.Host
	}
	return loc.Repo
}

// crowdedOut reports whether the server is still sending to this node, although this response has been silent since some time. Behind a short
// queue, a connection that has lost a few packets in a row backs off for seconds while the others fill the link. That is no failure of the origin.
func (b *body) crowdedOut(since time.Time) bool {
	heard := b.fetcher.heard.Load()
	return heard != nil && heard.server == b.server && heard.at.After(since) && time.Since(heard.at) < minPatience/2
}

func (b *body) Read(p []byte) (int, error) {
	for {
		n, err := b.readOnce(p[:min(int64(len(p)), b.left)])
		if n > 0 {
			if b.received == 0 {
				b.latency = time.Since(b.opened)
			}
			b.offset, b.left, b.received = b.offset+int64(n), b.left-int64(n), b.received+int64(n)
			b.fruitless, b.stalls = 0, 0
			b.stranded = 0
			b.fetcher.heard.Store(&arrival{time.Now(), b.server})
			if b.fetcher.Pace != nil { // The watchdog is stopped, so this is not taken for a stall.
				b.fetcher.Pace(b.ctx, n)
			}
			if b.job.Audit && b.fetcher.PaceAudit != nil {
				b.fetcher.PaceAudit(b.ctx, n)
			}
			return n, nil
		}
		if b.fruitless++; b.ctx.Err() != nil || !errcode.Is(errcode.From(err), errcode.Unavailable) || !b.worthResuming() {
			return 0, err
		}
		time.Sleep(resumePause * time.Duration(b.fruitless-1))
	}
}

// limit returns how long the next response may be silent. A node's first takes two
// round trips, and the site's lookup has shown how long those are.
func (b *body) limit() time.Duration {
	limit := max(b.fetcher.patience.get(), min(3*b.job.Location.Delay, maxPatience/2))
	if b.job.Key.Tiny() {
		return max(limit, tinyPatience)
	}
	return limit
}

// awaitsHeaders reports whether the wait for headers is left to the HTTP client, which finds out how long a slow server needs. A
// server may answer a request that has been given up, and a tiny file cannot be sent twice within the origin bound.
func (b *body) awaitsHeaders(limit time.Duration) bool {
	return limit >= maxPatience/2 || b.job.Key.Tiny()
}

// worthAwaiting returns how much longer to keep a silent response open. If the network is down, what the origin has sent will
// arrive once it is up again, unless we have hung up. That matters for a tiny file, which cannot be sent twice within
// the origin bound. The network counts as down if the node's peers have been silent too, or if the hub had begun to
// answer and now ignores a probe as well.
//
// A response to a presigned URL may have outlived its signature, and then nothing else can finish its piece. One from an
// origin that ignores Range could only be begun again.
//
// An origin that answers a probe may have woken just then, and be sending the response too.
func (b *body) worthAwaiting(answered bool) time.Duration {
	var brief time.Duration
	if answered && b.job.Location.Unranged {
		return maxPatience
	} else if answered && source.IsPresigned(b.job.Location.URL, b.job.Token) {
		if brief = lastChance; !b.canReopen() {
			return maxPatience
		}
	}
	switch {
	case !b.job.Key.Tiny():
		return brief
	case b.wasCutOff():
		return maxPatience
	case !answered || b.job.Location.URL != "":
		return brief
	case b.hubAnswers(minPatience):
		return lastChance
	}
	return maxPatience
}

func (b *body) wasCutOff() bool { return b.fetcher.cutOff.Load() || b.fetcher.cuts.Load() > b.cuts }

// unconfirmed is [httpclient.Unconfirmed]. It must follow a read that succeeded.
func (b *body) unconfirmed() bool { return httpclient.Unconfirmed(b.response.ReadCloser) }

// confirm is [httpclient.ConfirmSoFar]. It must follow a read that succeeded. The HTTP client bounds its time.
// To insist is to wait for a busy server, and to end the response for it.
func (b *body) confirm(insist bool) error {
	b.response.confirming.Store(true)
	defer b.response.confirming.Store(false)
	defer b.response.watchdog.stop()
	if !insist {
		return httpclient.ConfirmSoFar(b.response.ReadCloser, nil)
	}
	return httpclient.ConfirmSoFar(b.response.ReadCloser, sync.OnceFunc(b.makeWay))
}

// makeWay ends the response early, for a server that answers nothing else meanwhile. What has arrived is kept in memory, and the
// check that follows covers it. If more was to come, some may be lost. So each piece then gets a response of its own, which has
// ended when its version is asked for.
func (b *body) makeWay() {
	r := b.response
	if b.job.Key.Tiny() {
		return
	}
	r.confirming.Store(false)
	r.asking.Store(false)
	defer r.confirming.Store(true)
	r.watchdog.start(r.limit)
	var arrived bytes.Buffer
	var err error
	step, most := make([]byte, wire.MaxData), min(r.left, 2*wire.InFlight)
	for began := time.Now(); err == nil && int64(arrived.Len()) < most && time.Since(began) < drainTime; {
		var n int
		n, err = r.Read(step)
		arrived.Write(step[:n])
	}
	_ = r.Close()
	if lost := r.left - int64(arrived.Len()); lost > 0 {
		b.abandoned += min(lost, wire.MaxData)
		b.fetcher.piecewise.Set(b.job.Key, struct{}{}, time.Hour)
	}
	r.ReadCloser, r.left = io.NopCloser(&arrived), int64(arrived.Len())
}

// nextLength returns how much the next response is asked for.
func (b *body) nextLength() int64 {
	if piece := b.job.Key.Layout().PieceLength; b.fetcher.piecewise.Has(b.job.Key) && !b.job.Location.Unranged && !b.job.Audit {
		return min(b.left, piece-b.offset%piece)
	}
	return b.left
}

// canReopen reports whether the origin answers a new request for the file.
func (b *body) canReopen() bool {
	ctx, cancel := context.WithTimeout(b.ctx, probePatience)
	defer cancel()
	probe, err := b.fetcher.origin.Open(ctx, b.job.Location, b.job.Token, 0, 1)
	if err == nil {
		_ = probe.Close()
	}
	return err == nil
}

// hubAnswers probes the hub, to tell a single hung response from a network that is down. That says nothing about the
// route to any other origin.
func (b *body) hubAnswers(within time.Duration) bool {
	ctx, cancel := context.WithTimeout(b.ctx, within)
	defer cancel()
	return b.job.Location.URL == "" && b.fetcher.origin.Probe(ctx)
}

// worthResuming reports whether to ask again for the rest of a broken response.
func (b *body) worthResuming() bool {
	if key := b.job.Key; key.Tiny() && b.offset%key.Layout().PieceLength > 0 {
		return b.fruitless <= 2*maxFruitless
	}
	if b.crowded && !b.job.Key.Tiny() && !b.job.Location.Unranged { // A new connection does not back off.
		return b.fruitless <= 2*maxFruitless
	}
	// A second stall goes to the coordinator, which may have other sites to turn to.
	return b.received > 0 && b.stalls <= 1 && b.fruitless <= maxFruitless
}

// crawled reports whether the origin has kept stalling, and yet has sent something.
func (b *body) crawled() bool { return b.received > 0 && b.allStalls >= crawlStalls }

// readOnce returns bytes or an error. After an error there is no response.
func (b *body) readOnce(p []byte) (n int, err error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	began := time.Now()
	if b.response != nil && b.response.left == 0 {
		b.hangUp()
	}
	if b.response == nil {
		ctx, cancel := context.WithCancel(b.ctx)
		r := &response{left: b.nextLength(), cancel: cancel, limit: b.limit()}
		r.watchdog = watchdog{bark: cancel, excuse: func() time.Duration { return b.worthAwaiting(r.answered.Load()) }}
		r.watchdog.bounded = func(since time.Time) bool {
			backsOff := time.Since(since) < crowdedPatience && b.crowdedOut(since)
			return backsOff || r.confirming.Load() || r.asking.Load() && b.awaitsHeaders(r.limit)
		}
		ctx = httpclient.WithRequests(ctx, func() { r.asking.Store(true) })
		ctx = httpclient.WithProgress(ctx, func() { r.watchdog.start(r.limit) }) // It is called only during a Read or a confirm.
		b.response = r
		r.asking.Store(true)
		r.watchdog.start(r.limit)
		r.ReadCloser, err = b.fetcher.origin.Open(ctx, b.job.Location, b.job.Token, b.offset, r.left)
		r.answered.Store(err == nil)
		if errcode.Is(err, errcode.Unranged) {
			b.abandoned += min(b.job.Key.Size, wire.MaxData)
			b.fetcher.piecewise.Delete(b.job.Key)
		}
	}
	r := b.response
	if err == nil {
		r.watchdog.start(r.limit)
		r.asking.Store(false)
		n, err = io.ReadAtLeast(r, p, 1)
		r.left -= int64(n)
	}
	stalled := r.watchdog.stop()
	r.longest = max(r.longest, time.Since(began))
	if err == nil {
		return n, nil
	}
	b.hangUp()
	silent := stalled || (b.ctx.Err() != nil && (b.stalls > 0 || time.Since(began) > minPatience))
	b.crowded = silent && b.crowdedOut(began)
	if stalled {
		// If the network was working a moment ago, it may have gone down with bytes in flight. The origin has sent
		// those, so they count against the file's slack. A network that was down already carried none, and one that is
		// up would have delivered them.
		heard := b.fetcher.heard.Load()
		if heard != nil && !b.crowded && began.Sub(heard.at) < minPatience && !b.hubAnswers(probePatience) {
			b.stranded = min(b.left, wire.MaxData)
		}
		b.allStalls++
		if b.stalls++; b.stalls > 1 || b.received == 0 {
			b.fetcher.patience.set(2 * r.limit)
		}
	}
	if silent && (!b.crowded || b.ctx.Err() == nil) {
		return 0, errSilent
	}
	return 0, err
}

func (b *body) hangUp() {
	r := b.response
	if r.ReadCloser != nil {
		if b.ctx.Err() != nil {
			b.abandoned += min(r.left, wire.InFlight)
		}
		_ = r.Close()
	}
	r.cancel()
	b.response = nil
}

// close returns how many bytes the origin may have sent that were never read.
func (b *body) close() int64 {
	if r := b.response; r != nil {
		if b.left == 0 {
			b.fetcher.patience.set(4 * r.longest)
		}
		b.hangUp()
	}
	return b.abandoned + b.stranded
}
