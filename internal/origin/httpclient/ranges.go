package httpclient

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// ForRange returns the request for length bytes from offset. Length must be positive.
func (r Request) ForRange(offset, length int64) Request {
	r.Range = fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)
	return r
}

// ReadRange returns the body of a response, if that is the asked range of the asked file. It closes any other.
func (r Request) ReadRange(resp *http.Response, file source.Entry, offset, length int64) (io.ReadCloser, error) {
	if err := checkRange(r, resp, file, offset, length); err != nil {
		Discard(resp)
		return nil, err
	}
	if got, _ := ParseContentRange(resp.Header.Get("Content-Range")); resp.StatusCode == http.StatusPartialContent && got.length < length {
		return shortened{r.Body(resp, got.length), r.Garbled("only the start of %s", r.Range)}, nil
	}
	return r.Body(resp, length), nil
}

// shortened is the body from a server that limits the length of a range. It ends as a cut one does, so that the rest is
// asked for.
type shortened struct {
	io.ReadCloser
	end error
}

func (s shortened) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		err = s.end
	}
	return n, err
}

// mendStatus gives status 206 to a 200 that says that it has only a part of the file. Some proxies lose the status.
func mendStatus(resp *http.Response) {
	got, ok := ParseContentRange(resp.Header.Get("Content-Range"))
	if ok && resp.StatusCode == http.StatusOK && got.length != got.Size && agrees(resp.ContentLength, got.length) {
		resp.StatusCode = http.StatusPartialContent
	}
}

// checkRange decides from its headers whether a response is the asked range of
// the asked file.
func checkRange(r Request, resp *http.Response, file source.Entry, offset, length int64) error {
	switch resp.StatusCode {
	case http.StatusOK:
		return checkWhole(r, resp, file, length)
	case http.StatusPartialContent:
		return checkPart(r, resp, file, offset, length)
	case http.StatusRequestedRangeNotSatisfiable:
		return wrongSize(r, file)
	}
	if resp.StatusCode == http.StatusPreconditionFailed && r.IfMatch != "" {
		return r.Changed()
	}
	return r.Refused(resp)
}

func checkPart(r Request, resp *http.Response, file source.Entry, offset, length int64) error {
	got, ok := ParseContentRange(resp.Header.Get("Content-Range"))
	if IsHTML(resp.Header) && source.IsDataFile(file.Path) && (file.Key.ByAddress() || ok && !agrees(got.Size, file.Key.Size)) {
		return r.Garbled(ErrorPage) // A static page is served in ranges like any file, and its ETag is no sign of change.
	}
	if err := checkVersion(r, resp, file); err != nil {
		return err
	}
	switch {
	case ok && !agrees(got.Size, file.Key.Size):
		return wrongSize(r, file)
	case !ok || got.offset != offset || got.length > length || !agrees(resp.ContentLength, got.length):
		return r.Garbled("another range than %s", r.Range)
	}
	return nil
}

// checkWhole tells apart the two things that a 200 can be in answer to a Range:
// the whole file, and an error page.
func checkWhole(r Request, resp *http.Response, file source.Entry, length int64) error {
	otherSize := !agrees(resp.ContentLength, file.Key.Size)
	unsizedPart := resp.ContentLength == UnknownLength && length < file.Key.Size
	if IsHTML(resp.Header) && (otherSize || unsizedPart) {
		// Such a page may have an ETag of its own, which is no sign of change.
		return r.Garbled(ErrorPage)
	}
	if err := checkVersion(r, resp, file); err != nil {
		return err
	}
	switch {
	case otherSize && r.Bare && !r.Handed && !mutable(file) && resp.ContentLength > file.Key.Size:
		return r.Changed() // It was listed while it was still being copied to the server.
	case otherSize:
		return r.Garbled("%d bytes in place of the file's %d", resp.ContentLength, file.Key.Size)
	case length < file.Key.Size:
		return r.Fail(errcode.Unranged, "the origin ignores Range, so the file can only be fetched whole")
	}
	return nil
}

// checkVersion holds a response against the ETag and the date that a file was listed with.
// Nothing else stops two versions from being stitched together: a URL key has
// no digest, and CDNs may ignore If-Match.
func checkVersion(r Request, resp *http.Response, file source.Entry) error {
	if err := CheckContent(r, resp, file.Path); err != nil || !mutable(file) {
		return err
	}
	switch {
	case StrongETag(resp.Header) == "":
		return r.Garbled("bytes without the ETag that would show their version")
	case IsVersion(resp.Header, file):
		return nil
	}
	return r.ChangedTo(resp.Header, file)
}

// ErrorPage describes, for Garbled, a login form or a notice that came with status 200.
const ErrorPage = "a web page in place of the file"

// CheckContent refuses a body that is plainly not the named file's own bytes.
func CheckContent(r Request, resp *http.Response, name string) error {
	switch {
	case isErrorPage(resp, name):
		return r.Garbled(ErrorPage)
	case IsEncoded(resp.Header) && !r.Presigned: // A store repeats whatever Content-Encoding the uploader set.
		return r.Garbled("compressed bytes, though asked not to")
	}
	return nil
}

// wrongSize reports a file of another size. A URL may change; a commit cannot.
func wrongSize(r Request, file source.Entry) error {
	if mutable(file) || r.Bare && !r.Handed {
		return r.Changed()
	}
	return r.Garbled("a file that is not of the listed %d bytes", file.Key.Size)
}

// mutable reports whether a file was listed with an ETag, because its origin can replace it under the same name.
func mutable(file source.Entry) bool { return file.Key.ByAddress() || file.ETag != "" }

// agrees reports whether a server's figure, if it gave one, is the wanted one.
func agrees(stated, want int64) bool { return stated == UnknownLength || stated == want }
