package hfproxy

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// linger keeps a fetch going while its client follows a redirect or resumes.
	linger = 2 * time.Second
	// stallTimeout frees the file of a client that has stopped reading.
	stallTimeout = 10 * time.Minute
)

var errBetterWhole = errors.New("the file is better fetched whole")

// loanName says which requests can share a fetch.
type loanName struct {
	source.Location
	token   string
	sources files.Sources
}

// transfer is an exchange that sends a file.
type transfer struct {
	*exchange
	target  source.Target
	listing source.Listing
	entry   source.Entry
	span    span
	sent    int64
	// digest is the SHA-256 of the whole file, or zero while that is unknown.
	digest manifest.Hash
	// root is that of the piece hashes by which bytes have been sent.
	root manifest.Hash
	// passed covers what holders have sent of a whole file, in all attempts.
	passed prefixSum
	// names are those that have lately led to the commit, if that is what the request asks for.
	commit question
	names  names
}

func (x *exchange) newTransfer(target source.Target, listing source.Listing, e source.Entry) *transfer {
	t := &transfer{exchange: x, target: target, listing: listing, entry: e, span: spanOf(x.r, etagOf(e), e.Key.Size)}
	t.passed.sum = sha256.New()
	if e.Key.Kind == source.SHA256 {
		t.digest = e.Key.Digest
	}
	return t
}

func (t *transfer) run() error {
	if err := t.checkCondition(); err != nil {
		return err
	}
	switch {
	case t.r.Method == http.MethodHead || t.span.size == 0:
		t.span = whole(t.span.size)
		t.begin()
		return nil
	case t.span.start >= t.span.size:
		t.set("Content-Range", fmt.Sprintf("bytes */%d", t.span.size))
		return refusal{status: http.StatusRequestedRangeNotSatisfiable, message: "the range starts after the end of the file"}
	}
	err := t.respond(time.After(t.timing.hop))
	if errors.Is(err, errSlow) && !t.begun {
		t.askAgain()
		return nil
	}
	return err
}

// respond sends the response. A part of a file that this node lacks comes straight from its holders, and so
// does any file for which there is no room.
func (t *transfer) respond(deadline <-chan time.Time) error {
	if !t.node.Has(t.entry.Key) && !ranges.NearlyAll(t.span.end-t.span.start, t.span.size) {
		if err := t.fromHolders(deadline, false); !errors.Is(err, ranges.ErrNoHolder) && !errors.Is(err, errBetterWhole) {
			return err
		}
	}
	err := t.fromStore(deadline)
	if err == nil || errcode.From(err).Kind != errcode.NoSpace {
		return err
	}
	switch other := t.outwaitHolders(deadline); {
	case errors.Is(other, ranges.ErrHolderAway):
		return errcode.New(errcode.Unavailable, "%s: this machine has no room for it, and %v", t.entry.Path, other)
	case errors.Is(other, ranges.ErrNoHolder):
		return err
	default:
		return other
	}
}

// owesDigest reports whether the client would check the whole file against a SHA-256 that only all its bytes can give.
func (t *transfer) owesDigest() bool { return t.digest.IsZero() && t.r.Header.Get("Want-Digest") != "" }

// fromHolders sends the rest of the response from other machines. Unless it must, it leaves a range to fromStore if the
// whole file is worth fetching.
func (t *transfer) fromHolders(deadline <-chan time.Time, must bool) error {
	loan, leave := t.borrow(files.FromHolders)
	defer leave(linger)
	if err := t.await(loan.ready, nil, deadline); err != nil {
		return err
	} else if loan.err != nil {
		return loan.err
	}
	file, start := loan.value.Holders(), t.span.start+t.sent
	if t.digest = cmp.Or(t.digest, file.Digest()); t.owesDigest() {
		return ranges.ErrNoHolder
	}
	if must {
		file.NoteNoRoom()
	} else {
		if !file.Admit(t.r.Context(), start, t.span.end, t.node.Fetching(t.entry.Key)) {
			return errBetterWhole
		}
		defer func() { file.Forgo(t.span.end - t.span.start - t.sent) }()
	}
	t.saveNames()
	return t.passOn(loan.value)
}

// borrow returns a handle to the file, which the requests of one token share.
func (t *transfer) borrow(sources files.Sources) (_ *share[*files.File], leave func(linger time.Duration)) {
	m, entry, request := t.Mirror, t.entry, files.Request{Target: t.target, Listing: t.listing, Token: t.token(), Sources: sources}
	return t.loans.joinAs(api.Caller(t.r.Context()), loanName{t.listing.Locate(entry), request.Token, sources},
		func(ctx context.Context, offer func(*files.File)) error { return m.lend(ctx, request, entry, offer) })
}

// awaitPart waits for the next bytes. Once the response has begun, it has the usual time to finish if the node stops.
func (t *transfer) awaitPart(ready <-chan struct{}) error {
	if !t.begun {
		return t.await(ready, nil, nil)
	}
	for {
		select {
		case <-ready:
			return nil
		case <-time.After(t.timing.heartbeat):
			t.beat()
		case <-t.r.Context().Done():
			return t.r.Context().Err()
		}
	}
}

// fromStore fetches the whole file, and sends the rest of the response.
func (t *transfer) fromStore(deadline <-chan time.Time) error {
	loan, leave := t.borrow(files.FromStore)
	if err := t.awaitFile(loan, deadline); err != nil {
		leave(linger)
		return err
	}
	// The loan is settled before the last byte goes, since the client may then at once need room for its next file.
	body := &allButLast{to: t, left: t.span.end - t.span.start - t.sent}
	err := t.sendLoan(loan, body, deadline)
	if t.span.end-t.span.start == t.span.size {
		leave(0)
	} else { // Otherwise readers of two files could evict each other's between any two ranges.
		t.node.ExpectRoom(t.timing.nextRange)
		leave(t.timing.nextRange)
	}
	if err == nil {
		_, err = t.Write(body.last)
	}
	return err
}

// allButLast passes on a known number of bytes, except the last.
type allButLast struct {
	to   io.Writer
	left int64
	last []byte
}

func (w *allButLast) Write(p []byte) (int, error) {
	if w.left -= int64(len(p)); w.left > 0 || len(p) == 0 {
		return w.to.Write(p)
	}
	w.last = []byte{p[len(p)-1]}
	n, err := w.to.Write(p[:len(p)-1])
	return n + 1, err
}

func (t *transfer) sendLoan(loan *share[*files.File], body io.Writer, deadline <-chan time.Time) error {
	if loan.err != nil {
		return loan.err
	}
	file, ctx := loan.value, t.r.Context()
	if err := t.keepTo(file); err != nil {
		return err
	}
	t.saveNames()
	t.digest = file.Digest()
	// A repair takes a while. Until the response has begun, the client can be kept waiting for that.
	first := min(t.span.start+t.sent+chunk.MaxLength, t.span.end)
	n, err := file.CopyWaiting(ctx, body, t.span.start+t.sent, first, func(ready <-chan struct{}) error { return t.await(ready, nil, deadline) })
	if t.sent += n; err == nil {
		n, err = copyAhead(body, first, t.span.end, func(w io.Writer, start, end int64) (int64, error) { return file.Copy(ctx, w, start, end) })
		t.sent += n
	}
	if errcode.Is(err, errcode.Corrupt) || errcode.Is(err, errcode.Disk) { // The handle would fail later requests too.
		loan.retire()
	}
	return err
}

// askAgain redirects the client to the same file, which restarts its timeout. The address carries a count, for clients
// that detect redirect loops.
func (t *transfer) askAgain() {
	query := t.r.URL.Query()
	waits, _ := strconv.Atoi(query.Get("wait"))
	query.Set("wait", strconv.Itoa(waits+1))
	t.redirect(t.r.URL.EscapedPath() + "?" + query.Encode())
}

// Write sends checked bytes, beginning the response if need be.
func (t *transfer) Write(p []byte) (int, error) {
	if !t.begun {
		t.logDelivery()
		t.begin()
	}
	if !t.mayGoOn() {
		return 0, errStopping
	}
	if _, err := t.reserve.WriteTo(t.w); err != nil {
		return 0, err
	}
	return t.w.Write(p)
}

func (t *transfer) begin() {
	t.begun = true
	t.noteStart()
	t.describe()
	t.set("ETag", etagOf(t.entry))
	if !t.digest.IsZero() { // RFC 3230. aria2c resumes with no validator, but checks the finished file against this.
		t.set("Digest", "SHA-256="+base64.StdEncoding.EncodeToString(t.digest[:]))
	}
	t.set("Content-Type", "application/octet-stream")
	t.set("Content-Length", strconv.FormatInt(t.span.end-t.span.start, 10))
	status := http.StatusOK
	if t.span.ranged {
		status = http.StatusPartialContent
		t.set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", t.span.start, t.span.end-1, t.span.size))
	} else if t.span.size == 0 && t.r.Header.Get("Range") != "" {
		t.set("Content-Range", "bytes */0") // JavaScript learns sizes only from this.
	}
	t.w.WriteHeader(status)
}
