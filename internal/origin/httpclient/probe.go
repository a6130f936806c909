package httpclient

import (
	"context"
	"io"
	"net/http"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Verdict is what a probe has shown of a caller's access.
type Verdict int

// Only the origin's own word is Yes or No. Unknown must never be stored or shared as either.
const (
	Unknown Verdict = iota
	Yes
	No
)

// Probe returns the verdict of a request for some proof of access. It repeats once a failure that asks for no pause.
func Probe(ctx context.Context, prove func() error) Verdict {
	err := prove()
	if why := errcode.From(err); why != nil && why.Passing() && why.RetryAfter == 0 && ctx.Err() == nil {
		err = prove()
	}
	return VerdictOf(err)
}

// VerdictOf returns what the result of one such request shows.
func VerdictOf(err error) Verdict {
	switch why := errcode.From(err); {
	case why == nil:
		return Yes
	case why.Passing(), why.Local, why.OverAllowance:
		return Unknown
	}
	return No
}

// Prove closes the response to a request for a file's first byte, and returns nil if it is that file's. A redirect to a web
// page is how servers send a caller to log in, and so a refusal.
func (r Request) Prove(resp *http.Response, file source.Entry, redirected bool) error {
	defer Discard(resp)
	size := resp.ContentLength
	if resp.StatusCode == http.StatusPartialContent {
		part, _ := ParseContentRange(resp.Header.Get("Content-Range"))
		size = part.Size
	} else if resp.StatusCode != http.StatusOK {
		return r.Refused(resp)
	}
	page := IsHTML(resp.Header)
	if size == UnknownLength && resp.StatusCode == http.StatusOK { // An error in words is short.
		const long = 16 << 10
		body := Steady(r.Body(resp, UnknownLength))
		defer body.Close()
		read, err := io.Copy(io.Discard, io.LimitReader(body, long))
		if err != nil {
			return err
		} else if read < long || read > file.Key.Size {
			size = read
		}
	}
	switch {
	case size == file.Key.Size, size == UnknownLength && !page:
		return nil
	case redirected && (page || resp.StatusCode == http.StatusOK):
		why := r.Fail(errcode.Denied, "the origin sends this caller to a web page at %s, such as a login, in place of the file; "+
			"use a token that may read it", resp.Request.URL.Host)
		why.MayBeLocal = true
		return why
	case page:
		return r.Garbled(ErrorPage)
	}
	return r.Garbled("%d bytes in place of the file's %d", size, file.Key.Size)
}
