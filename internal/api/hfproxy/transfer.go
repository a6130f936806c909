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
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

const (
	// linger keeps a fetch going while its client follows a redirect or resumes.
	linger = 2 * time.Second
	// maxRepairs bounds how many times one response waits for its file to be repaired.
	maxRepairs = 3
	// stallTimeout frees the file of a client that has stopped reading.
	stallTimeout = 10 * time.Minute
)

var errBetterWhole = errors.New("the file is better fetched whole")

// loanName says which requests can share a fetch.
type loanName struct {
	source.Location
	token   string
	doubted bool // as in transfer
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
	// early has the piece hashes by which bytes were sent before the file was sealed.
	early []manifest.Hash
	// passed covers what holders have sent of a whole file, in all attempts.
	passed prefixSum
	// doubted is set once the stored copy has failed a check.
	doubted bool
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
	for range maxRepairs + 2 { // The first failure only has the file opened.
		err := t.attempt(time.After(t.timing.hop))
		if errors.Is(err, errSlow) && !t.begun {
			t.askAgain()
			return nil
		}
		if !errors.Is(err, storage.ErrChanged) {
			return err
		}
		t.doubted = true
	}
	return errcode.New(errcode.Disk, "the node's copy of %s keeps going bad; check its disk, and what else writes to it", t.entry.Path)
}

// attempt sends the rest of the response. A part of a file that this node lacks comes straight from its holders, and so
// does any file for which there is no room.
func (t *transfer) attempt(deadline <-chan time.Time) error {
	if !t.doubted && !t.node.Has(t.entry.Key) && !ranges.NearlyAll(t.span.end-t.span.start, t.span.size) {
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
	loan, leave := t.borrowRemote()
	defer leave(linger)
	if err := t.await(loan.ready, nil, deadline); err != nil {
		return err
	} else if loan.err != nil {
		return loan.err
	}
	file, start := loan.value, t.span.start+t.sent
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
	return t.passOn(file)
}

func (t *transfer) borrowRemote() (_ *share[*ranges.File], leave func(linger time.Duration)) {
	n, target, listing, entry, token := t.node, t.target, t.listing, t.entry, t.token()
	return t.remotes.joinAs(api.Caller(t.r.Context()), loanName{listing.Locate(entry), token, false},
		func(ctx context.Context, offer func(*ranges.File)) error {
			return n.LendRemote(ctx, target, listing, entry, token, offer)
		})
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

// fromStore fetches the whole file, and sends the rest of the response. It fails with storage.ErrChanged if the file has gone
// bad on disk, and fetching it again will repair it.
func (t *transfer) fromStore(deadline <-chan time.Time) error {
	loan, leave := t.loans.joinAs(api.Caller(t.r.Context()), loanName{t.listing.Locate(t.entry), t.token(), t.doubted}, t.borrow())
	if err := t.awaitFile(loan, deadline); err != nil {
		leave(linger)
		return err
	}
	// The loan is settled before the last byte goes, since the client may then at once need room for its next file.
	body := &allButLast{to: t, left: t.span.end - t.span.start - t.sent}
	err := t.sendLoan(loan, body)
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

func (t *transfer) sendLoan(loan *share[storage.Excerpt], body io.Writer) error {
	if loan.err != nil {
		return loan.err
	} else if t.contradicts(loan.value.Layer) {
		return t.errFalseHolder()
	}
	t.saveNames()
	t.digest = t.node.Digest(t.entry.Key)
	err := t.send(body, loan.value)
	if bad, ok := errors.AsType[*storage.BadPieceError](err); ok {
		t.node.Doubt(t.entry.Key, bad.Piece)
		loan.retire()
		return storage.ErrChanged
	}
	return err
}

// send sends the rest of the response from a file.
func (t *transfer) send(body io.Writer, file storage.Excerpt) error {
	n, err := copyAhead(body, file, t.span.start+t.sent, t.span.end)
	t.sent += n
	return err
}

func (t *transfer) borrow() work[storage.Excerpt] {
	lend, target, listing, entry, token := t.node.LendUnread, t.target, t.listing, t.entry, t.token()
	if t.doubted {
		lend = t.node.Lend
	}
	return func(ctx context.Context, offer func(storage.Excerpt)) error {
		return lend(ctx, target, listing, entry, token, func(file storage.Excerpt) {
			offer(file)
			<-ctx.Done()
		})
	}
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
