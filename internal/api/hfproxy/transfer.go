package hfproxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

const (
	// linger keeps a fetch going while its client follows a redirect or resumes.
	linger = 2 * time.Second
	// headLinger is shorter, since a client that read a header may want no more.
	headLinger = 100 * time.Millisecond
	// maxRepairs bounds how many times one response waits for its file to be repaired.
	maxRepairs = 3
	// stallTimeout frees the file of a client that has stopped reading.
	stallTimeout = 10 * time.Minute
)

// loanName says which requests can share a fetch.
type loanName struct {
	source.Location
	token string
}

// transfer is an exchange that sends a file.
type transfer struct {
	*exchange
	target  source.Target
	listing source.Listing
	entry   source.Entry
	span    span
	sent    int64
	// careful is set if the client checks hashes itself, so that the ledger need not.
	careful bool
}

func (x *exchange) newTransfer(target source.Target, listing source.Listing, e source.Entry) *transfer {
	return &transfer{exchange: x, target: target, listing: listing, entry: e, span: spanOf(x.r, etagOf(e), e.Key.Size)}
}

func (t *transfer) run() error {
	switch {
	case t.r.Method == http.MethodHead || t.span.size == 0:
		t.begin()
		return nil
	case t.span.start >= t.span.size:
		t.set("Content-Range", fmt.Sprintf("bytes */%d", t.span.size))
		return refusal{status: http.StatusRequestedRangeNotSatisfiable, message: "the range starts after the end of the file"}
	}
	for range maxRepairs + 1 {
		err := t.attempt(time.After(t.timing.hop))
		if errors.Is(err, errSlow) && !t.begun {
			t.askAgain()
			return nil
		}
		if !errors.Is(err, storage.ErrChanged) {
			return err
		}
	}
	return errcode.New(errcode.Disk, "the node's copy of %s keeps going bad; check its disk, and what else writes to it", t.entry.Path)
}

// attempt sends the rest of the response. It fails with storage.ErrChanged if the file has gone bad on disk, and
// fetching it again will repair it.
func (t *transfer) attempt(deadline <-chan time.Time) error {
	loan, leave := t.loans.join(loanName{t.listing.Locate(t.entry), t.token()}, t.borrow())
	if t.readsHead() {
		defer leave(headLinger)
	} else {
		defer leave(linger)
	}
	file, err := t.obtain(loan, deadline)
	if err != nil {
		return err
	}
	n, err := file.Copy(t, t.span.start+t.sent, t.span.end)
	t.sent += n
	if bad, ok := errors.AsType[*storage.BadPieceError](err); ok {
		t.node.Doubt(t.entry.Key, bad.Piece)
		loan.retire()
		return storage.ErrChanged
	}
	return err
}

func (t *transfer) borrow() work[storage.Excerpt] {
	n, target, listing, entry, token := t.node, t.target, t.listing, t.entry, t.token()
	return func(ctx context.Context, offer func(storage.Excerpt)) error {
		return n.Lend(ctx, target, listing, entry, token, func(file storage.Excerpt) {
			offer(file)
			<-ctx.Done()
		})
	}
}

// readsHead reports whether the request may be answered from an unsealed file.
// Formats keep their headers in the first piece, and clients read those from
// files that they may never want.
func (t *transfer) readsHead() bool {
	return !t.careful && t.span.part() == Inner && t.span.end <= t.entry.Key.Layout().PieceLength
}

// obtain waits for a file from which the span may be sent.
//
// Only the first piece can be sent before the file is sealed, so its hash serves as the version in the ledger. If that
// piece turns out to have been wrong, the ledger then keeps a client from completing the file with it.
func (t *transfer) obtain(loan *share[storage.Excerpt], deadline <-chan time.Time) (storage.Excerpt, error) {
	name := t.entry.Key.String()
	if t.readsHead() {
		var head storage.Excerpt
		var held bool
		loc := t.listing.Locate(t.entry)
		if err := t.await(loan.ready, func() bool { head, held = t.node.Head(loc); return held }, deadline); err != nil {
			return head, err
		}
		if held { // If the ledger cannot say yes, the seal is still to come.
			if admitted, _ := t.ledger.Admit(name, head.Layer[0].String(), Inner); admitted {
				return head, nil
			}
		}
	}
	if err := t.await(loan.ready, nil, deadline); err != nil {
		return storage.Excerpt{}, err
	}
	if loan.err != nil || t.careful || t.span.part() != Tail {
		return loan.value, loan.err
	}
	admitted, err := t.ledger.Admit(name, loan.value.Layer[0].String(), Tail)
	switch {
	case err != nil || admitted:
	case t.span.resumes && !t.begun:
		t.span = whole(t.span.size)
	default:
		err = refusal{status: http.StatusConflict, message: "the origin sent a wrong start of this file, which a client may still hold; " +
			"download it whole, or delete all partial downloads and then " + t.ledger.Path(name)}
	}
	return loan.value, err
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
		t.begin()
	}
	_ = http.NewResponseController(t.w).SetWriteDeadline(time.Now().Add(stallTimeout))
	if t.cut.Load() {
		return 0, errStopping
	}
	return t.w.Write(p)
}

func (t *transfer) begin() {
	t.begun = true
	t.describe()
	t.set("ETag", etagOf(t.entry))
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
