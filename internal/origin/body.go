package origin

import (
	"errors"
	"io"
	"net/http"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// unknownLength stands for a length that a server did not state.
const unknownLength = -1

// body is a response's content, held to a length and with classified errors.
type body struct {
	request request
	resp    *http.Response
	want    int64 // or unknownLength
	got     int64
	err     error // once set, the result of every Read
}

func newBody(r request, resp *http.Response, want int64) *body {
	return &body{request: r, resp: resp, want: want}
}

// Read withholds the last bytes of a body that goes on past them, so that a
// caller who reads just what it asked for still learns of the fault.
func (b *body) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.want != unknownLength {
		p = p[:min(int64(len(p)), b.want-b.got)]
	}
	n, err := b.resp.Body.Read(p)
	b.got += int64(n)
	if b.got == b.want && err == nil {
		var extra [1]byte
		if _, err = io.ReadFull(b.resp.Body, extra[:]); err == nil {
			b.err = b.request.garbled("more than the %d bytes asked for", b.want)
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
	return b.request.fail(errcode.Unavailable,
		"the origin's answer broke off after %d bytes (%s); if this lasts, check the network and any proxy",
		b.got, b.request.scrub(b.resp.Request.URL, err))
}

// Close abandons whatever has not been read.
func (b *body) Close() error { return b.resp.Body.Close() }
