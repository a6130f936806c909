package httpclient

import (
	"errors"
	"io"
	"net/http"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// UnknownLength stands for a length that a server did not state.
const UnknownLength = -1

// body is a response's content, held to a length and with classified errors.
type body struct {
	request Request
	resp    *http.Response
	want    int64 // or UnknownLength
	got     int64
	err     error // once set, the result of every Read
}

// Body returns a response's content, which must be want bytes long unless that is UnknownLength.
func (r Request) Body(resp *http.Response, want int64) io.ReadCloser {
	return &body{request: r, resp: resp, want: want}
}

// Read withholds the last bytes of a body that goes on past them, so that a
// caller who reads just what it asked for still learns of the fault.
func (b *body) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.want != UnknownLength {
		p = p[:min(int64(len(p)), b.want-b.got)]
	}
	n, err := b.resp.Body.Read(p)
	b.got += int64(n)
	if b.got == b.want && err == nil {
		var extra [1]byte
		if _, err = io.ReadFull(b.resp.Body, extra[:]); err == nil {
			b.err = b.request.Garbled("more than the %d bytes asked for", b.want)
			return 0, b.err
		}
	}
	b.err = b.classify(err)
	if b.got == b.want && !errors.Is(b.err, io.EOF) {
		n = 0
	}
	return n, b.err
}

func (b *body) classify(err error) error {
	ctx := b.resp.Request.Context()
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.EOF) && agrees(b.want, b.got):
		return io.EOF
	case ctx.Err() != nil:
		return ctx.Err()
	}
	return b.request.Fail(errcode.Unavailable,
		"the origin's answer broke off after %d bytes (%s); if this lasts, check the network and any proxy",
		b.got, b.request.scrub(b.resp.Request.URL, err))
}

// Close abandons whatever has not been read.
func (b *body) Close() error { return b.resp.Body.Close() }

// ReadLinked is ReadRange for a request by a link that is kept. It calls barren if that brings nothing of use, since the
// origin may know of another host by now.
func (r Request) ReadLinked(resp *http.Response, file source.Entry, offset, length int64, barren func()) (io.ReadCloser, error) {
	const smallestPiece = 256 << 10
	body, err := r.ReadRange(resp, file, offset, length)
	if err == nil {
		return &watched{body, smallestPiece, barren}, nil
	}
	if !errcode.Is(err, errcode.Unranged) {
		barren()
	}
	return nil, err
}

type watched struct {
	io.ReadCloser
	owed   int
	barren func()
}

func (w *watched) Read(p []byte) (int, error) {
	n, err := w.ReadCloser.Read(p)
	if w.owed -= n; w.owed > 0 && err != nil && !errors.Is(err, io.EOF) {
		w.barren()
	}
	return n, err
}

// EndsByClosing reports whether only the end of its connection marks the end of a response's body. A cut then looks like the end.
func EndsByClosing(resp *http.Response) bool {
	return resp.ContentLength == UnknownLength && len(resp.TransferEncoding) == 0
}
