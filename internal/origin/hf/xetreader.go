package hf

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/hf/xet"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// xetReader carries out a plan, one step after another.
type xetReader struct {
	client *Client
	ctx    context.Context // io.Reader has no room for it.
	loc    source.Location
	token  string

	steps []xet.Step // the first is under way if content is set
	// content gives the step's bytes, of which left have yet to be read. They come from download, if that is set.
	content  io.Reader
	left     int64
	download *download
	err      error // once set, the result of every Read

	delivered, downloaded int64
}

// download is a response that counts what is read of it.
type download struct {
	io.ReadCloser
	total  *int64
	unread int64 // zero once it has broken off
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.ReadCloser.Read(p)
	*d.total += int64(n)
	d.unread -= int64(n)
	if err != nil {
		d.unread = 0
	}
	return n, err
}

// Saved returns how many more bytes the reader has given than it has cost the hub. That can be negative in the middle
// of a chunk, or after a failure.
func (x *xetReader) Saved() int64 { return x.delivered - x.downloaded }

func (x *xetReader) Read(p []byte) (n int, err error) {
	if x.err != nil {
		return 0, x.err
	}
	if len(x.steps) == 0 {
		return 0, io.EOF
	}
	step, began := x.steps[0], time.Now()
	if x.content == nil {
		err = x.begin(step)
	}
	if err == nil {
		n, err = x.content.Read(p[:min(int64(len(p)), x.left)])
	}
	x.delivered += int64(n)
	x.left -= int64(n)
	switch {
	case n > 0 && x.left == 0:
		if step.Term != nil {
			x.client.xetPause.worked()
		}
		x.steps = x.steps[1:]
		x.endStep()
	case err != nil:
		x.err = x.explain(step, began, err)
		x.endStep()
	}
	return n, x.err
}

func (x *xetReader) begin(step xet.Step) error {
	x.left = step.Length
	switch {
	case step.Base != nil:
		x.content = io.NewSectionReader(step.Base, step.BaseOffset, step.Length)
	case step.Term != nil:
		body, err := x.openXorb(step.Term.Download)
		if err != nil {
			return err
		}
		x.download = &download{body, &x.downloaded, step.Term.Download.Length}
		x.content = xet.Decode(x.download, step)
	default:
		body, err := x.client.Open(x.ctx, x.loc, x.token, step.Offset, step.Length)
		if err != nil {
			return err
		}
		x.download = &download{body, &x.downloaded, step.Length}
		x.content = x.download
	}
	return nil
}

func (x *xetReader) openXorb(d xet.Download) (io.ReadCloser, error) {
	address, ok := x.client.xetURL(d.URL)
	r := httpclient.Request{URL: address, Subject: x.loc.Repo + "/" + x.loc.Path, Bare: true}.ForRange(d.Offset, d.Length)
	if !ok {
		return nil, r.Garbled("a link to a xorb that is not safe to follow")
	}
	resp, err := x.client.http.Send(x.ctx, r)
	if err != nil {
		return nil, err
	}
	// Anything of another length is not the range, and a wrong start shows in the first chunk's header or in the digest.
	served := resp.StatusCode == http.StatusPartialContent || resp.StatusCode == http.StatusOK
	if served && (resp.ContentLength == d.Length || resp.ContentLength == httpclient.UnknownLength) {
		return r.Body(resp, d.Length), nil
	}
	httpclient.Discard(resp)
	if served {
		x.downloaded += min(resp.ContentLength, wire.InFlight)
		return nil, r.Garbled("%d bytes of a xorb in place of %d", resp.ContentLength, d.Length)
	}
	return nil, r.Refused(resp)
}

// explain returns the error with which a step's failure ends the reader.
func (x *xetReader) explain(step xet.Step, began time.Time, err error) error {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	switch {
	case step.Base != nil:
		return fmt.Errorf("%w: an older file on this machine cannot be used: %w", ErrXet, err)
	case step.Term != nil:
		return x.client.xetFailed(x.ctx, began, err)
	}
	return err
}

// endStep hangs up. Whatever the hub may have sent already counts as downloaded.
func (x *xetReader) endStep() {
	if x.download != nil {
		x.downloaded += min(x.download.unread, wire.InFlight)
		_ = x.download.Close()
	}
	x.content = nil
	x.download = nil
}

// Close abandons whatever has not been read. As with a plain range, what that costs is for the caller to reckon.
func (x *xetReader) Close() error {
	if x.download == nil {
		return nil
	}
	return x.download.Close()
}
