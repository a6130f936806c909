package origin

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Open reads length bytes of a file, from offset. The reader gives exactly that
// many or fails; checking them against a digest is left to the caller. It has no
// timeout of its own: cancel ctx to abandon it.
//
// An origin that ignores Range can only be asked for the whole file. Any other
// request to it fails with problem.Unranged.
func (c *Client) Open(ctx context.Context, loc source.Location, token string, offset, length int64) (io.ReadCloser, error) {
	if offset < 0 || length < 0 || offset > loc.Key.Size || length > loc.Key.Size-offset {
		return nil, errcode.New(errcode.Invalid, "%q has %d bytes, so %d cannot be read from offset %d",
			loc.Path, loc.Key.Size, length, offset)
	}
	r, err := c.fileRequest(loc, token)
	if err != nil {
		return nil, err
	}
	if length == 0 {
		return http.NoBody, nil
	}
	r.bytes = fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)

	var resp *http.Response
	if loc.Key.Kind == source.SHA256 {
		resp, err = c.sendByLink(ctx, r, loc.Key)
	} else {
		resp, err = c.send(ctx, r)
	}
	if err != nil {
		return nil, err
	}
	if err := checkRange(r, resp, loc.Entry, offset, length); err != nil {
		discard(resp)
		return nil, err
	}
	return newBody(r, resp, length), nil
}

// fileRequest returns a GET of a file at its origin.
func (c *Client) fileRequest(loc source.Location, token string) (request, error) {
	if !loc.HasOrigin() {
		return request{}, errcode.New(errcode.FileNotFound,
			"%q has no known origin; start a node that holds it, or pull it by repository or URL", loc.Path)
	}
	if loc.Repo == "" {
		return bareRequest(loc.URL, token, loc.Confined)
	}
	u, err := c.resolveURL(loc.Repo, loc.Commit, loc.Path)
	return request{url: u, token: token, subject: loc.Repo + "/" + loc.Path, missing: errcode.FileNotFound}, err
}

// checkRange decides from its headers whether a response is the asked range of
// the asked file.
func checkRange(r request, resp *http.Response, file source.Entry, offset, length int64) error {
	switch resp.StatusCode {
	case http.StatusOK:
		return checkWhole(r, resp, file, length)
	case http.StatusPartialContent:
		return checkPart(r, resp, file, offset, length)
	case http.StatusRequestedRangeNotSatisfiable:
		return wrongSize(r, file)
	}
	return r.refused(resp)
}

func checkPart(r request, resp *http.Response, file source.Entry, offset, length int64) error {
	if err := checkVersion(r, resp, file); err != nil {
		return err
	}
	got, ok := parseContentRange(resp.Header.Get("Content-Range"))
	switch {
	case ok && !agrees(got.size, file.Key.Size):
		return wrongSize(r, file)
	case !ok || got.offset != offset || got.length != length || !agrees(resp.ContentLength, length):
		return r.garbled("another range than %s", r.bytes)
	}
	return nil
}

// checkWhole tells apart the two things that a 200 can be in answer to a Range:
// the whole file, and an error page.
func checkWhole(r request, resp *http.Response, file source.Entry, length int64) error {
	otherSize := !agrees(resp.ContentLength, file.Key.Size)
	unsizedPart := resp.ContentLength == unknownLength && length < file.Key.Size
	if isHTML(resp.Header) && (otherSize || unsizedPart) {
		// Such a page may have an ETag of its own, which is no sign of change.
		return r.garbled(errorPage)
	}
	if err := checkVersion(r, resp, file); err != nil {
		return err
	}
	switch {
	case otherSize:
		return r.garbled("%d bytes in place of the file's %d", resp.ContentLength, file.Key.Size)
	case length < file.Key.Size:
		return r.fail(errcode.Unranged, "the origin ignores Range, so the file can only be fetched whole")
	}
	return nil
}

// checkVersion holds a response against the ETag that a URL key was made from.
// Nothing else stops two versions from being stitched together: such a key has
// no digest, and CDNs ignore If-Range.
func checkVersion(r request, resp *http.Response, file source.Entry) error {
	if err := checkContent(r, resp, file.Path); err != nil || file.Key.Kind != source.URL {
		return err
	}
	switch strongETag(resp.Header) {
	case "":
		return r.garbled("bytes without the ETag that would show their version")
	case file.ETag:
		return nil
	}
	return r.changed()
}

const errorPage = "a web page in place of the file"

// checkContent refuses a body that is plainly not the named file's own bytes.
func checkContent(r request, resp *http.Response, name string) error {
	switch {
	case isErrorPage(resp, name):
		return r.garbled(errorPage)
	case isEncoded(resp.Header):
		return r.garbled("compressed bytes, though asked not to")
	}
	return nil
}

// wrongSize reports a file of another size. A URL may change; a commit cannot.
func wrongSize(r request, file source.Entry) error {
	if file.Key.Kind == source.URL {
		return r.changed()
	}
	return r.garbled("a file that is not of the listed %d bytes", file.Key.Size)
}

// agrees reports whether a server's figure, if it gave one, is the wanted one.
func agrees(stated, want int64) bool { return stated == unknownLength || stated == want }
