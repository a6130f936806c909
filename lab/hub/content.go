package hub

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// cutAfter is the most that a body sends before CutBody applies to it.
const cutAfter = 1 << 20

const errorPage = `<!DOCTYPE html><html><head><title>Service unavailable</title></head>
<body><h1>We'll be back soon</h1><p>The service is undergoing maintenance.</p></body></html>`

var buffers = sync.Pool{New: func() any { return new([maxChunk]byte) }}

// serveContent sends a blob, or the range of it that the request names.
func (x *exchange) serveContent(b *blob, ranged bool) {
	get := x.r.Method != http.MethodHead
	if get && x.spoil(ErrorPage) != nil {
		clear(x.w.Header())
		x.reply(http.StatusOK, "text/html", []byte(errorPage))
		return
	}
	status, from, to := http.StatusOK, int64(0), b.size
	if ranged {
		x.set("Accept-Ranges", "bytes")
		start, end, ok := parseRange(x.r.Header.Get("Range"), b.size)
		if ok && (!get || x.spoil(IgnoreRange) == nil) {
			if start >= end {
				x.set("Content-Range", fmt.Sprintf("bytes */%d", b.size))
				x.reply(http.StatusRequestedRangeNotSatisfiable, "text/plain", nil)
				return
			}
			status, from, to = http.StatusPartialContent, start, end
			x.set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, to-1, b.size))
		}
	}
	x.set("Content-Type", "application/octet-stream")
	x.set("Content-Length", strconv.FormatInt(to-from, 10))
	x.status(status)
	if get {
		firstByte := b.size > 1 && x.r.Header.Get("Range") == "bytes=0-0"
		x.amend(func(r *history.Response) {
			r.File, r.Offset, r.Length, r.FirstByte = b.sha256, from, to-from, firstByte
		})
		(&body{exchange: x, blob: b, from: from, at: from, to: to}).send()
	}
}

// parseRange reads one byte range as a half-open interval within a file. It
// reports false for a header that a server must ignore.
func parseRange(header string, size int64) (from, to int64, ok bool) {
	spec, isBytes := strings.CutPrefix(header, "bytes=")
	first, last, isRange := strings.Cut(spec, "-")
	a, errFirst := strconv.ParseUint(first, 10, 62)
	b, errLast := strconv.ParseUint(last, 10, 62)
	switch {
	case !isBytes || !isRange:
		return 0, 0, false
	case first == "" && errLast == nil:
		return max(0, size-int64(b)), size, true
	case errFirst == nil && last == "":
		return int64(a), size, true
	default:
		return int64(a), min(int64(b)+1, size), errFirst == nil && errLast == nil && a <= b
	}
}

// A body is file content on its way to a caller. Faults are looked for before
// every chunk, so they also hit bodies that began earlier.
type body struct {
	*exchange
	blob         *blob
	from, at, to int64
	pacer        pacer
	flipped      bool
}

func (b *body) send() {
	buf := buffers.Get().(*[maxChunk]byte)
	defer buffers.Put(buf)
	b.pacer = pacer{link: &b.site.link, connectionRate: b.site.ConnectionRate}
	b.pacer.restart()
	flusher := http.NewResponseController(b.w)
	half := min(cutAfter, (b.to-b.from)/2)

	for b.at < b.to && flusher.Flush() == nil {
		if b.spoil(Outage) != nil || (b.at-b.from >= half && b.spoil(CutBody) != nil) {
			panic(http.ErrAbortHandler)
		}
		if f := b.spoil(Stall); f != nil {
			f.wait(b.r.Context())
			b.pacer.restart()
		}
		b.awaitHolds(b.r.Context())
		rate := b.rate()
		n := min(b.pacer.chunk(rate), b.to-b.at)
		if left := b.from + half - b.at; left > 0 {
			n = min(n, left) // so that even a short body can be cut
		}
		if !b.pacer.wait(b.r.Context(), n, rate) || !b.write(buf[:n], flusher) {
			return
		}
	}
}

func (b *body) rate() int64 {
	if f := b.site.faults.hit(ChangeRate, b.path); f != nil {
		return f.Rate
	}
	return b.site.Rate
}

// write sends the next chunk. It counts first, so that whoever has read a byte
// finds it in the log, and takes back what the caller did not accept.
func (b *body) write(chunk []byte, flusher *http.ResponseController) bool {
	b.blob.fill(chunk, b.at)
	b.damage(chunk)
	b.hub.ledger.count(b.record, int64(len(chunk)))

	began := time.Now()
	n, err := b.w.Write(chunk)
	if err != nil {
		b.hub.ledger.count(b.record, int64(n-len(chunk)))
		return false
	}
	b.at += int64(n)
	err = flusher.Flush()
	b.pacer.blocked(time.Since(began))
	return err == nil
}

// damage flips a bit of the next chunk, if a fault says so. A body gets one
// wrong bit at most, and uses up a fault's count only when it sends that bit.
func (b *body) damage(chunk []byte) {
	if b.flipped {
		return
	}
	target := func(f Fault) int64 { return cmp.Or(f.Offset, b.at+int64(len(chunk))/2) }
	f := b.spoil(FlipBit, func(f Fault) bool { return target(f) >= b.at && target(f) < b.at+int64(len(chunk)) })
	if f != nil {
		b.flipped = true
		chunk[target(f.Fault)-b.at] ^= 1
		b.amend(func(r *history.Response) { r.Flipped = true })
	}
}

// wait returns when the fault ends or the caller leaves.
func (a *activeFault) wait(ctx context.Context) {
	if !a.until.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, a.until)
		defer cancel()
	}
	select {
	case <-a.lifted:
	case <-ctx.Done():
	}
}
